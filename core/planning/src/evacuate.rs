//! Plans that empty whole hosts: by a choice for each guest, by making room, and at last by search.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use crate::backlog::micros;
use crate::choice::{Fit, Terms};
use crate::fleet::{Fleet, Mobility, Standing};
use crate::refusal::Refusal;
use crate::rules::Breach;
use crate::search::{Goal, MAX_HOSTS, TooLarge};

/// How often a guest that is moved aside may need room made for it in turn.
const LEVELS: u32 = 3;

/// The hosts on which room is sought for a guest, at each level.
const HOLES: usize = 12;

/// The choices that one host's plan may spend on making room.
const EFFORT: u32 = 2000;

/// Of the hosts in one call that need room made and get none. Later ones will fare no better.
const VAIN_EFFORTS: u32 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Step {
    pub guest: usize,
    pub from: usize,
    pub to: usize,
}

/// Made in their order, the steps keep every rule. Those from other hosts make room.
#[derive(Clone, Debug)]
pub struct Plan {
    pub host: usize,
    pub steps: Vec<Step>,
    /// If every page crosses once, one guest after another.
    pub time: Duration,
    /// Each link must carry its steps in their order, and those may empty other hosts too.
    pub is_schedule: bool,
    /// The room that it frees, which no other plan may count on until it is finished.
    freed: Vec<(usize, u64, u32)>,
}

pub type Outcome = Result<Plan, Vec<Refusal>>;

impl Fleet {
    /// For each of these hosts, which must be closed, a place for every guest that is free to move,
    /// or none. If there is not room for all the hosts, the earlier ones get it.
    pub fn evacuate(&mut self, hosts: &[(usize, &Terms)]) -> Vec<Outcome> {
        // Small guests that are placed for speed may take the last holes that large ones fit.
        for fit in [Fit::Idlest, Fit::Loosest, Fit::Tightest] {
            if let Some(steps) = self.place_together(hosts, fit) {
                let plans = hosts.iter().zip(steps);
                return plans.map(|((host, _), steps)| Ok(self.adopt(*host, steps))).collect();
            }
        }
        let mut outcomes = self.most_hosts(hosts);
        self.free_domains(hosts, &mut outcomes);
        outcomes
    }

    fn most_hosts(&mut self, hosts: &[(usize, &Terms)]) -> Vec<Outcome> {
        let fast = self.host_by_host(hosts, Fit::Idlest);
        let emptied = |outcomes: &[Outcome]| outcomes.iter().flatten().count();
        if emptied(&fast) == hosts.len() || hosts.len() == 1 {
            return fast;
        }
        let after_fast = self.clone();
        fast.iter().rev().flatten().for_each(|plan| self.withdraw(plan));
        let tight = self.host_by_host(hosts, Fit::Tightest);
        if emptied(&tight) > emptied(&fast) {
            return tight;
        }
        *self = after_fast;
        fast
    }

    /// A member of a spread group keeps the others out of its domain, also from a host that is
    /// refused. So that member may leave for another host's sake.
    fn free_domains(&mut self, hosts: &[(usize, &Terms)], outcomes: &mut [Outcome]) {
        let refused = Vec::from_iter((0..hosts.len()).filter(|it| outcomes[*it].is_err()));
        if refused.len() >= MAX_HOSTS {
            return;
        }
        // One that gives up a guest gets no plan now: that could not be carried out alone.
        let mut givers = Vec::new();
        for &number in &refused {
            let (host, terms) = hosts[number];
            let others = refused.iter().filter(|it| **it != number && outcomes[**it].is_err());
            let is_of_use = |other: &usize| {
                self.hosts[*other].drain == self.hosts[host].drain
                    && self.leavers(*other).iter().any(|it| self.guests[*it].spread.is_some())
            };
            let blocked = Vec::from_iter(others.map(|it| hosts[*it].0).filter(is_of_use));
            if !blocked.is_empty()
                && !givers.contains(&host)
                && let Ok(Some((steps, _))) = self.search(&[host], &blocked, terms, Goal::FewMoves)
            {
                givers.extend(steps.iter().map(|step| step.from));
                outcomes[number] = Ok(self.adopt(host, steps));
            }
        }
    }

    /// Takes back the latest plan.
    pub fn withdraw(&mut self, plan: &Plan) {
        self.release(plan);
        self.undo(&mut plan.steps.clone(), 0);
    }

    /// The plan has been carried out.
    pub fn finish(&mut self, plan: &Plan) {
        self.release(plan);
        for step in &plan.steps {
            let bytes = self.guests[step.guest].wire_bytes();
            self.change(step.to, |host| host.inbound_bytes -= bytes);
            self.clear_disks(step.guest, step.from);
        }
    }

    /// Those that are free to move, largest first.
    pub(crate) fn leavers(&self, host: usize) -> Vec<usize> {
        let mut guests = self.residents[host].clone();
        guests.retain(|guest| self.guests[*guest].mobility == Mobility::Free);
        let size = |guest: &usize| (self.guests[*guest].bytes, self.guests[*guest].disks.bytes);
        guests.sort_by_key(|guest| (Reverse(size(guest)), *guest));
        guests
    }

    fn place_together(&mut self, hosts: &[(usize, &Terms)], fit: Fit) -> Option<Vec<Vec<Step>>> {
        let mut rest = vec![0; hosts.len()];
        let mut guests = Vec::new();
        for (number, (host, _)) in hosts.iter().enumerate() {
            for guest in self.leavers(*host) {
                rest[number] += self.guests[guest].bytes;
                guests.push((number, guest));
            }
        }
        if fit != Fit::Idlest {
            guests.sort_by_key(|(_, guest)| Reverse(self.guests[*guest].bytes));
        }
        let (mut all, mut steps) = (Vec::new(), vec![Vec::new(); hosts.len()]);
        for (number, guest) in guests {
            let Some(to) = self.choose(guest, hosts[number].1, fit, &steps[number], rest[number])
            else {
                self.undo(&mut all, 0);
                return None;
            };
            rest[number] -= self.guests[guest].bytes;
            self.take_step(&mut all, guest, to);
            steps[number].extend(all.last());
            // Nothing says that this move is made before another host's.
            self.set_member(guest, (self.guests[guest].id, hosts[number].0), true);
        }
        Some(steps)
    }

    fn host_by_host(&mut self, hosts: &[(usize, &Terms)], fit: Fit) -> Vec<Outcome> {
        let mut vain_efforts = 0;
        let mut plan = |(host, terms): &(usize, &Terms)| {
            let tries_hard = vain_efforts < VAIN_EFFORTS;
            let outcome = self.plan(*host, terms, fit, tries_hard);
            let is_unproved = |refusals: &Vec<Refusal>| !refusals.iter().any(Refusal::is_proved);
            vain_efforts += u32::from(outcome.as_ref().is_err_and(is_unproved));
            outcome
        };
        hosts.iter().map(&mut plan).collect()
    }

    pub(crate) fn plan(
        &mut self,
        host: usize,
        terms: &Terms,
        fit: Fit,
        tries_hard: bool,
    ) -> Outcome {
        debug_assert_eq!(self.hosts[host].standing, Standing::Closed);
        let mut homeless = Vec::new();
        for fit in [fit, Fit::Tightest] {
            match self.place_all(host, terms, fit, 0) {
                Ok(steps) => return Ok(self.adopt(host, steps)),
                Err(guests) => homeless = guests,
            }
        }
        let mut refusals = self.explain(host, &homeless, terms);
        if !tries_hard || refusals.iter().any(Refusal::is_proved) {
            return Err(refusals);
        }
        for (fit, levels) in [(fit, 1), (Fit::Tightest, 1), (Fit::Tightest, LEVELS)] {
            if let Ok(steps) = self.place_all(host, terms, fit, levels) {
                return Ok(self.adopt(host, steps));
            }
        }
        if homeless.iter().any(|guest| self.is_shut_out(*guest, terms)) {
            return Err(refusals);
        }
        match self.search(&[host], &[], terms, Goal::FewMoves) {
            Ok(Some((steps, _))) => return Ok(self.adopt(host, steps)),
            Ok(None) => refusals.iter_mut().for_each(Refusal::note_proof),
            Err(TooLarge) => {}
        }
        Err(refusals)
    }

    /// The steps, or the guests that found no place.
    fn place_all(
        &mut self,
        host: usize,
        terms: &Terms,
        fit: Fit,
        levels: u32,
    ) -> Result<Vec<Step>, Vec<usize>> {
        let guests = self.leavers(host);
        let mut rest = guests.iter().map(|guest| self.guests[*guest].bytes).sum();
        let (mut steps, mut homeless, mut effort) = (Vec::new(), Vec::new(), EFFORT);
        for guest in guests {
            match self.choose(guest, terms, fit, &steps, rest) {
                Some(to) => self.take_step(&mut steps, guest, to),
                None if self.make_room(guest, terms, levels, &mut steps, &mut effort) => {}
                None => homeless.push(guest),
            }
            rest -= self.guests[guest].bytes;
        }
        if homeless.is_empty() {
            return Ok(steps);
        }
        self.undo(&mut steps, 0);
        Err(homeless)
    }

    /// Moves smaller guests off some host, and then this one to it.
    fn make_room(
        &mut self,
        guest: usize,
        terms: &Terms,
        levels: u32,
        steps: &mut Vec<Step>,
        effort: &mut u32,
    ) -> bool {
        if levels == 0 || *effort == 0 {
            return false;
        }
        let (bytes, start) = (self.guests[guest].bytes, steps.len());
        for host in self.holes_for(guest, terms) {
            let standing = self.hosts[host].standing;
            self.set_standing(host, Standing::Closed);
            let mut aside = self.leavers(host);
            aside.retain(|other| {
                self.guests[*other].bytes < bytes && steps.iter().all(|step| step.guest != *other)
            });
            while self.check(guest, host).is_err() && !aside.is_empty() && *effort > 0 {
                *effort -= 1;
                // The smallest that opens the hole, or else the largest.
                let hole = &self.hosts[host];
                let lack = (bytes + hole.excess_bytes).saturating_sub(hole.free_bytes);
                let enough = aside.iter().rposition(|other| self.guests[*other].bytes >= lack);
                let other = aside.remove(enough.unwrap_or(0));
                match self.choose(other, terms, Fit::Tightest, &[], 0) {
                    Some(to) => self.take_step(steps, other, to),
                    None => _ = self.make_room(other, terms, levels - 1, steps, effort),
                }
            }
            self.set_standing(host, standing);
            if self.check(guest, host).is_ok() {
                self.take_step(steps, guest, host);
                return true;
            }
            self.undo(steps, start);
        }
        false
    }

    /// Hosts that lack only room for the guest, those that lack least first.
    fn holes_for(&self, guest: usize, terms: &Terms) -> Vec<usize> {
        let could_take = |host: &usize| {
            *host != self.guests[guest].host
                && self.is_allowed(*host, terms)
                && self.hosts[*host].memory_bytes >= self.guests[guest].bytes
                && !self.residents[*host].is_empty()
                && matches!(self.check(guest, *host), Err(Breach::Memory | Breach::Vcpus))
        };
        // In a large fleet, most hosts' guests are not known here.
        let roomiest = |waits: bool| {
            self.roomiest(waits).filter(|it| !self.residents[*it].is_empty()).take(HOLES * HOLES)
        };
        let mut holes: Vec<usize> = match self.labelled_for(guest) {
            Some(labelled) => labelled.iter().copied().filter(could_take).collect(),
            None => roomiest(false).chain(roomiest(true)).filter(could_take).collect(),
        };
        holes.sort_by_key(|host| Reverse(self.hosts[*host].free_bytes));
        holes.truncate(HOLES);
        holes
    }

    pub(crate) fn take_step(&mut self, steps: &mut Vec<Step>, guest: usize, to: usize) {
        let bytes = self.guests[guest].wire_bytes();
        steps.push(Step { guest, from: self.guests[guest].host, to });
        self.shift(guest, to);
        self.change(to, |host| host.inbound_bytes += bytes);
    }

    /// Takes back all but the first `kept` steps.
    fn undo(&mut self, steps: &mut Vec<Step>, kept: usize) {
        for step in steps.drain(kept..).rev() {
            let bytes = self.guests[step.guest].wire_bytes();
            self.change(step.to, |host| host.inbound_bytes -= bytes);
            self.shift(step.guest, step.from);
        }
    }

    /// Keeps other plans from counting on steps that have not been made.
    pub(crate) fn adopt(&mut self, host: usize, steps: Vec<Step>) -> Plan {
        // For each host, its change of room so far, and the lowest that this has been.
        let mut changes: BTreeMap<usize, [(i128, i128); 2]> = BTreeMap::new();
        for step in &steps {
            let guest = &mut self.guests[step.guest];
            guest.mobility = Mobility::Moving;
            let (id, amounts) = (guest.id, [guest.bytes, guest.vcpus.into()]);
            for (host, sign) in [(step.to, -1), (step.from, 1)] {
                let changes = changes.entry(host).or_default();
                for ((change, lowest), amount) in changes.iter_mut().zip(amounts) {
                    *change += sign * i128::from(amount);
                    *lowest = (*change).min(*lowest);
                }
                self.set_member(step.guest, (id, host), true);
            }
        }
        let mut freed = Vec::new();
        for (index, changes) in changes {
            let [bytes, vcpus] = changes.map(|(change, lowest)| change - lowest);
            if bytes > 0 || vcpus > 0 {
                self.change(index, |host| host.take(bytes as u64, vcpus as u32));
                freed.push((index, bytes as u64, vcpus as u32));
            }
        }
        let time = Duration::from_micros(steps.iter().map(|step| self.micros(step)).sum());
        Plan { host, steps, time, is_schedule: false, freed }
    }

    /// If every page crosses once, with the path to itself.
    pub(crate) fn micros(&self, step: &Step) -> u64 {
        micros(self.guests[step.guest].wire_bytes(), self.path_bytes_s(step.from, step.to))
    }

    fn release(&mut self, plan: &Plan) {
        for (index, bytes, vcpus) in &plan.freed {
            self.change(*index, |host| host.give_back(*bytes, *vcpus));
        }
        for step in &plan.steps {
            let guest = &mut self.guests[step.guest];
            guest.mobility = Mobility::Free;
            let (id, is_there) = (guest.id, guest.host == step.from);
            self.set_member(step.guest, (id, step.from), is_there);
        }
    }
}
