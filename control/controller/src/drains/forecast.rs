//! What a drain would do, and how long it will take.

use std::collections::{BTreeMap, BTreeSet};

use stillpoint_api::{Blocker, Drain, DrainState, DrainedHost};
use stillpoint_handoff::{GuestId, Side};
use stillpoint_ledger::Member;
use stillpoint_planning::{Mobility, Refusal, Standing, Step, Terms, Why};
use stillpoint_state::drains::blockers::last_copy;
use stillpoint_state::drains::record::DrainRecord;
use stillpoint_state::records::DrainId;
use stillpoint_state::view::{HostEntry, View};

use super::inspection::Findings;
use super::model::Model;
use super::report::add_blockers;
use crate::hosts::majority;

/// Bound the time that a dry run takes: its last tries, and the refused hosts in each earlier turn.
const MAX_ROUNDS: u32 = 4;
const RETRIED: usize = 8;

/// Bound the time that a dry run's estimate takes, and a report's.
pub const MAX_TIMED_MOVES: usize = 4096;
const MAX_TIMED_SOURCES: usize = 64;

pub const TIGHT: &str = "room is so tight that the outcome can depend on the order of the moves";

pub fn doubt_of_moves(view: &View) -> Option<String> {
    let mut steps = view.evacuations.plans.values().flat_map(|plan| &plan.steps);
    let is_busy = view.open.iter().any(|(_, id)| view.attempts[id].is_undecided())
        || steps.any(|step| step.is_pending(view));
    is_busy.then(|| "other moves are under way, and are taken to land first".into())
}

/// No plan foresees that a move fails, but a drain that runs may have seen it.
fn doubt_of_failures(view: &View, order: &DrainRecord, foreseen: &[Blocker]) -> Option<String> {
    let foreseen = BTreeSet::from_iter(foreseen.iter().map(|blocker| &blocker.guest));
    let hosts = order.hosts.iter().filter_map(|name| view.hosts.get(name));
    let mut blocked = hosts.filter(|it| it.drain().is_some()).flat_map(|it| &it.status.blockers);
    blocked.find_map(|(id, reason)| {
        let name = &view.guests.get(id)?.facts.name;
        (!foreseen.contains(name)).then(|| format!("{name} blocks a drain now: {reason}"))
    })
}

/// In seconds, if every page of the guests that are not blocked crosses once and no link idles.
pub fn time_left(view: &View, order: &DrainRecord, sources: &[&HostEntry]) -> Option<f64> {
    let sending = sources.iter().filter(|it| !it.guests.is_empty()).take(MAX_TIMED_SOURCES);
    let spent = sending.clone().map(|source| time_spent(view, source)).reduce(f64::min);
    let plans = sending.filter_map(|source| view.evacuations.plans.get(&source.name));
    let steps = plans.flat_map(|plan| &plan.steps).filter(|step| step.is_pending(view));
    let moves = steps.map(|it| (&*it.from, &*it.to, view.bytes_to_expect(&view.guests[&it.guest])));
    let whole = time_of_sources(view, order, sources)?.max(time_of_moves(view, moves));
    Some((whole - spent.unwrap_or(0.0)).max(0.0))
}

/// How long the source has been at its present copy. Only hosts know how far a copy has got, so at
/// most nine tenths of it count.
fn time_spent(view: &View, source: &HostEntry) -> f64 {
    let spent = || {
        let steps = &view.evacuations.plans.get(&source.name)?.steps;
        let (pending, taken): (Vec<_>, Vec<_>) = steps.iter().partition(|it| it.is_pending(view));
        let attempts = pending.iter().flat_map(|step| view.open_attempts(step.guest));
        let oldest = attempts.filter(|it| it.is_undecided()).min_by_key(|it| it.since)?;
        // It may have been prepared while the link was still busy.
        let departures =
            taken.iter().filter_map(|step| Some(view.guests.get(&step.guest)?.written));
        let began = departures.fold(oldest.since, Ord::max);
        let bytes = view.bytes_to_expect(view.guests.get(&oldest.attempt.guest.id)?);
        Some(began.elapsed().as_secs_f64().min(0.9 * bytes as f64 / source.link_bytes_s()? as f64))
    };
    spent().unwrap_or(0.0)
}

/// Of the busiest link or uplink that these moves cross. Each is a source, a destination and bytes.
fn time_of_moves<'a>(view: &View, moves: impl Iterator<Item = (&'a str, &'a str, u64)>) -> f64 {
    let (mut hosts, mut racks) = (BTreeMap::<_, f64>::new(), BTreeMap::<_, f64>::new());
    for (from, to, bytes) in moves.take(MAX_TIMED_MOVES) {
        let Some((source, destination)) = view.hosts.get(from).zip(view.hosts.get(to)) else {
            continue;
        };
        let time = |rate: Option<u64>| rate.map_or(0.0, |rate| bytes as f64 / rate.max(1) as f64);
        *hosts.entry((from, true)).or_default() += time(view.path_bytes_s(source, destination));
        *hosts.entry((to, false)).or_default() += time(destination.link_bytes_s());
        for (rack, side) in view.racks_between(from, to) {
            *racks.entry((rack, side == Side::Source)).or_default() += time(view.uplink(rack));
        }
    }
    hosts.into_values().chain(racks.into_values()).fold(0.0, f64::max)
}

/// What is known before any guest has a destination.
fn time_of_sources(view: &View, order: &DrainRecord, sources: &[&HostEntry]) -> Option<f64> {
    let mut times = Vec::new();
    for source in sources.iter().filter(|source| source.is_up()) {
        let blocked = source.status.blockers.keys().filter_map(|id| view.guests.get(id));
        let blocked_bytes: u64 = blocked.map(|guest| view.bytes_to_expect(guest)).sum();
        let unsent = blocked_bytes + view.stopped_bytes(source);
        let bytes = (source.used_bytes + source.used_disk_bytes()).saturating_sub(unsent);
        if bytes > 0 {
            times.push(bytes as f64 / source.link_bytes_s()?.max(1) as f64);
        }
    }
    // Before a drain is recorded, its own hosts still count as open.
    let destinations =
        view.openings.len() - sources.iter().filter(|host| host.takes_guests()).count();
    let seats = order.max_in_flight.map(|seats| seats.div_ceil(order.per_host.unwrap_or(1)));
    let limits = [seats, order.max_hosts_at_once].into_iter().flatten().map(|limit| limit as usize);
    let links = limits.fold(destinations, usize::min).max(1);
    let longest = times.iter().copied().fold(0.0, f64::max);
    Some(longest.max(times.iter().sum::<f64>() / links as f64))
}

/// A dry run. It copies what it needs, so that planning does not hold the view.
pub struct Rehearsal {
    drain: Drain,
    model: Model,
    hosts: Vec<usize>,
    terms: Terms,
    is_together: bool,
    at_once: usize,
    steps: Vec<Step>,
    is_tight: bool,
}

impl Rehearsal {
    pub fn new(
        view: &View,
        mut model: Model,
        id: DrainId,
        order: &DrainRecord,
        members: &[Member],
    ) -> Self {
        let sources: Vec<&HostEntry> = order.hosts.iter().map(|name| &view.hosts[name]).collect();
        let (up, down): (Vec<&HostEntry>, Vec<_>) = sources.iter().partition(|host| host.is_up());
        let hosts: Vec<usize> = up.iter().filter_map(|host| model.index(&host.name)).collect();
        hosts.iter().for_each(|host| model.fleet.set_standing(*host, Standing::Closed));
        hosts.iter().for_each(|host| model.fleet.try_again(*host));
        let mut blockers =
            Vec::from_iter(up.iter().filter_map(|host| majority::blocker(view, host, members)));
        blockers.extend(up.iter().filter_map(|host| last_copy(view, host)));
        for host in down.iter().filter(|host| !host.intent.retired) {
            add_blockers(view, host, &mut blockers);
        }
        let describe = |host: &&HostEntry| DrainedHost {
            name: host.name.clone(),
            guests_left: host.guests.len() as u32,
            notices: view.to_be_told(host, false).count() as u32,
            emptied: false,
            retired: host.intent.retired,
            cordoned: false,
            safe_to_reboot: host.is_safe_to_reboot(view.incarnation),
        };
        let drain = Drain {
            id: id.to_string(),
            state: DrainState::Done,
            dry_run: true,
            hosts: sources.iter().map(describe).collect(),
            blockers,
            doubts: Vec::from_iter(doubt_of_moves(view)),
            domains: None,
            slow_hosts: Vec::new(),
            lost: Vec::new(),
            in_flight: 0,
            moved_guests: 0,
            moved_bytes: 0,
            remaining_bytes: sources.iter().map(|host| host.used_bytes).sum(),
            elapsed_s: 0.0,
            time_left_s: time_of_sources(view, order, &sources),
        };
        let is_together = order.empties_all_at_once();
        Self {
            drain,
            terms: model.terms(view, order),
            model,
            hosts,
            is_together,
            at_once: order.max_hosts_at_once.map_or(usize::MAX, |hosts| hosts.max(1) as usize),
            steps: Vec::new(),
            is_tight: false,
        }
    }

    /// The guests that would stay.
    pub fn plan(&mut self) -> Vec<Refusal> {
        let fleet = &self.model.fleet;
        let hosts = BTreeSet::from_iter(&self.hosts);
        let pinned =
            fleet.guests().iter().enumerate().filter(|(_, guest)| {
                guest.mobility == Mobility::Pinned && hosts.contains(&guest.host)
            });
        let mut refusals: Vec<_> =
            pinned.map(|(guest, _)| Refusal { guest, why: Why::Pinned }).collect();
        // As in the real run, a host is planned when its turn comes, with no regard for later ones.
        // One without a plan is tried again once the others' guests have moved.
        let (hosts, mut left) = (self.hosts.clone(), Vec::new());
        let mut turns = hosts.chunks(self.at_once).peekable();
        while let Some(turn) = turns.next_if(|it| it.last() != hosts.last()) {
            let retried = left.drain(..left.len().min(RETRIED)).map(|(host, _)| host);
            let asked = Vec::from_iter(turn.iter().copied().chain(retried));
            left.extend(self.empty(&asked));
        }
        let mut asked = turns.next().unwrap_or_default().to_vec();
        for _ in 0..MAX_ROUNDS {
            let steps = self.steps.len();
            asked.extend(left.into_iter().map(|(host, _)| host));
            left = self.empty(&std::mem::take(&mut asked));
            if left.is_empty() || self.steps.len() == steps {
                break;
            }
        }
        refusals.extend(left.into_iter().flat_map(|(_, refusals)| refusals));
        refusals
    }

    /// Plans these hosts together, and carries the plans out. Returns those that got none.
    fn empty(&mut self, hosts: &[usize]) -> Vec<(usize, Vec<Refusal>)> {
        let fleet = &mut self.model.fleet;
        let outcomes = match self.is_together {
            true => fleet.evacuate_together(hosts, &self.terms),
            false => fleet.evacuate(&Vec::from_iter(hosts.iter().map(|it| (*it, &self.terms)))),
        };
        self.steps.extend(outcomes.iter().flatten().flat_map(|plan| &plan.steps));
        self.is_tight =
            self.is_tight || outcomes.iter().any(|it| fleet.is_tight(it.as_ref(), &self.terms));
        outcomes.iter().flatten().for_each(|plan| fleet.finish(plan));
        hosts.iter().zip(outcomes).filter_map(|(host, it)| Some((*host, it.err()?))).collect()
    }

    pub fn moves(&self, order: &DrainRecord) -> Vec<(GuestId, &String)> {
        self.model.moves(&self.steps, order)
    }

    pub fn finish(
        mut self,
        view: &View,
        order: &DrainRecord,
        refusals: &[Refusal],
        findings: Findings,
    ) -> Drain {
        self.drain
            .doubts
            .extend(self.is_tight.then(|| TIGHT.into()).into_iter().chain(findings.doubts));
        self.drain.blockers.extend(findings.blockers);
        self.drain.domains = findings.domains;
        self.drain.blockers.extend(self.model.blockers(view, refusals, order));
        self.drain.doubts.extend(doubt_of_failures(view, order, &self.drain.blockers));
        let (name, guests) = (|host| self.model.name(host).as_str(), self.model.fleet.guests());
        let moves =
            self.steps.iter().map(|it| (name(it.from), name(it.to), guests[it.guest].wire_bytes()));
        self.drain.time_left_s =
            self.drain.time_left_s.map(|it| it.max(time_of_moves(view, moves)));
        let hosts = order.hosts.iter().filter_map(|name| view.hosts.get(name));
        let told = hosts.flat_map(|host| view.to_be_told(host, false)).filter(|_| !order.is_urgent);
        if let Some(wait) = told.filter_map(|id| Some(view.rules.of(id).notice?.0)).max() {
            self.drain.time_left_s =
                Some(self.drain.time_left_s.unwrap_or(0.0) + wait.as_secs_f64());
        }
        if !self.drain.blockers.is_empty() {
            self.drain.state = DrainState::Blocked;
        }
        self.drain
    }
}
