//! One schedule for all the hosts of a small drain, where plans for each would block or be slow.

use crate::choice::Terms;
use crate::evacuate::{Outcome, Plan, Step};
use crate::fleet::Fleet;
use crate::search::{Goal, MAX_HOSTS};

/// In a schedule, a move that hangs holds up those behind it. So it must save this much.
const LEAST_SAVED_MICROS: u64 = 1_000_000;
const LEAST_SAVED_SHARE: u64 = 12;

impl Fleet {
    /// As [`evacuate`](Self::evacuate), for hosts that all start now, on the same terms. One plan
    /// may then have the steps of all.
    pub fn evacuate_together(&mut self, hosts: &[usize], terms: &Terms) -> Vec<Outcome> {
        let is_small = hosts.len() + self.by_room.len() <= MAX_HOSTS;
        let before = is_small.then(|| self.clone());
        let apart = self.evacuate(&Vec::from_iter(hosts.iter().map(|host| (*host, terms))));
        let found = before.and_then(|before| before.schedule(hosts, terms, &apart));
        let Some((fleet, steps)) = found else { return apart };
        *self = fleet;
        // A plan ends when its host is empty.
        let last = steps.iter().rev().map(|step| step.from).find(|from| hosts.contains(from));
        let plan = |host: &usize| {
            let steps = if last == Some(*host) { steps.clone() } else { Vec::new() };
            let mut plan = self.adopt(*host, steps);
            plan.is_schedule = true;
            Ok(plan)
        };
        hosts.iter().map(plan).collect()
    }

    /// With the fleet that it leaves.
    fn schedule(
        &self,
        hosts: &[usize],
        terms: &Terms,
        apart: &[Outcome],
    ) -> Option<(Self, Vec<Step>)> {
        let search = |goal| {
            let mut fleet = self.clone();
            let (steps, cost) = fleet.search(hosts, &[], terms, goal).ok()??;
            Some(((fleet, steps), cost))
        };
        let (mut best, mut time) = (None, u64::MAX);
        if apart.iter().all(Result::is_ok) {
            // The search knows nothing of wishes, nor of slow hosts.
            let shuns = self.guests.iter().any(|it| it.shuns.len() + it.suspects.len() > 0);
            let wishes = [&terms.preferred, &terms.shunned, &terms.last_resort];
            let has_slow_hosts = self.by_load.iter().any(|((_, is_slow), ..)| *is_slow);
            if shuns || has_slow_hosts || wishes.iter().any(|hosts| !hosts.is_empty()) {
                return None;
            }
            time = self.micros_at_worst(&Vec::from_iter(apart.iter().flatten()));
        } else {
            let leavers = hosts.iter().flat_map(|host| self.leavers(*host));
            let needed: u64 = leavers.map(|guest| self.guests[guest].bytes).sum();
            if hosts.len() == 1 || needed > self.by_room.iter().map(|(_, room, _)| room).sum() {
                return None;
            }
            best = Some(search(Goal::FewMoves)?.0);
        }
        // The first search is the smaller, and bounds the second.
        for makes_room in [false, true] {
            let micros = time.saturating_sub(LEAST_SAVED_MICROS.max(time / LEAST_SAVED_SHARE));
            if let Some((found, cost)) = search(Goal::Within { micros, makes_room }) {
                (best, time) = (Some(found), cost);
            }
        }
        best
    }

    /// Of the slowest plan, if it waits for all that the others send over its links.
    fn micros_at_worst(&self, plans: &[&Plan]) -> u64 {
        let time = |plan: &&Plan| {
            let meets =
                |it: &&Step| plan.steps.iter().any(|own| own.from == it.from || own.to == it.to);
            let steps = plans.iter().flat_map(|plan| &plan.steps);
            steps.filter(meets).map(|step| self.micros(step)).sum()
        };
        plans.iter().map(time).max().unwrap_or(0)
    }
}
