//! Which step of its evacuation a host takes next.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stillpoint_handoff::GuestId;
use stillpoint_planning::links::{Admission, Copy, fits_queue};
use stillpoint_state::attempts::is_movable;
use stillpoint_state::drains::evacuation::Step;
use stillpoint_state::drains::progress::DEPTH;
use stillpoint_state::drains::record::DrainRecord;
use stillpoint_state::key::Key;
use stillpoint_state::placement::Demand;
use stillpoint_state::records::{AttemptRecord, DrainId, GuestRecord};
use stillpoint_state::view::{HostEntry, View};
use tokio::time::Instant;

use super::model::PINNED;
use super::planner::is_sound;
use super::setbacks::Setbacks;
use super::stuck;
use super::traffic::Traffic;
use crate::config::Limits;

/// On a link under 1 Gb/s, a copy that takes this long has only one other queued behind it. That
/// fills the link, and more would lengthen the stalls on a host that is short of CPU.
const SLOW_BYTES_S: u64 = 125_000_000;
const LONG_COPY: Duration = Duration::from_millis(250);

pub enum Choice<'v> {
    Move {
        guest: &'v GuestRecord,
        to: &'v HostEntry,
    },
    /// It has as many attempts as it should. The end of one is the time to look again.
    Full,
    /// A link or a destination will be free shortly.
    Busy,
    /// None of its guests can be started now.
    Idle,
}

/// What keeps a host's guests on it.
#[derive(Default)]
pub struct Hindrances {
    pub blockers: BTreeMap<GuestId, String>,
    /// Nothing can be started until something changes.
    pub stalled: bool,
    pub retry_at: Option<Instant>,
}

impl Hindrances {
    /// `reason` is for the guests that have none of their own.
    pub fn block_all(&mut self, source: &HostEntry, reason: &str) {
        for (_, id) in source.guests.iter() {
            self.blockers.entry(*id).or_insert_with(|| reason.to_owned());
        }
        self.stalled = true;
    }
}

pub struct Chooser<'a> {
    pub view: &'a View,
    pub setbacks: &'a Setbacks,
    pub limits: Limits,
    pub is_claimed: &'a dyn Fn(&Key) -> bool,
    pub now: Instant,
}

impl<'a> Chooser<'a> {
    pub fn hindrances(&self, source: &HostEntry) -> Hindrances {
        let (view, now) = (self.view, self.now);
        let refused = view.evacuations.plans.get(&source.name).map(|plan| &plan.refused);
        let mut found = Hindrances::default();
        let (mut retries, mut is_refused) =
            (vec![self.setbacks.rests_until(&source.name, now)], false);
        let (dead_end, is_on_trial) =
            (self.setbacks.pace.dead_ends.of(source), self.is_on_trial(source));
        retries.push(dead_end.and_then(|streak| streak.rests_until(now)));
        let cut_off = dead_end.and_then(|streak| streak.blocker(is_on_trial, now));
        let leaving = || source.guests.iter().filter(|(_, id)| !view.stays_on(source, *id));
        for guest in leaving().map(|(_, id)| &view.guests[id].record) {
            let (id, setback) = (guest.facts.id, self.setbacks.of(view, guest.facts.id));
            retries.push(setback.map(|setback| setback.retry_at).filter(|due| *due > now));
            let refusal = refused.and_then(|refused| refused.get(&id)).cloned();
            is_refused |= refusal.is_some();
            let retry =
                view.open_attempts(id).find(|it| it.is_undecided() && !it.decision.is_over());
            let goes_well_at = retry.and_then(|retry| match dead_end {
                Some(streak) => Some(streak.goes_well_at(retry.since)),
                None => Some(retry.since + setback?.doubted_for(view)?),
            });
            retries.push(goes_well_at.filter(|due| *due > now));
            let stuck =
                || stuck::of_guest(view, source, id, now).filter(|_| !is_movable(view, guest));
            let reason = (view.rules.of(id).pinned.then(|| PINNED.to_owned()))
                .or_else(|| Demand::of(view, &guest.facts).err().map(|doubt| doubt.detail))
                .or(refusal)
                .or_else(stuck)
                .or_else(|| stuck::of_peer(view, id, now))
                .or_else(|| {
                    let own = setback.and_then(|setback| setback.blocker(now));
                    let is_doubted = goes_well_at.is_none_or(|at| now < at);
                    own.or_else(|| cut_off.clone()).filter(|_| is_doubted)
                });
            found.blockers.extend(reason.map(|reason| (id, reason)));
        }
        found.retry_at = retries.into_iter().flatten().min();
        found.stalled =
            source.outbound == 0 && (is_refused || found.blockers.len() == leaving().count());
        found
    }

    /// Whether a source from which nothing has got through has a try that may fail like the others.
    fn is_on_trial(&self, source: &HostEntry) -> bool {
        self.setbacks.pace.dead_ends.of(source).is_some_and(|streak| {
            let mut tries = self.view.attempts_of(source).filter(|it| it.is_undecided());
            tries.any(|it| {
                it.ticket().from == source.name && self.now < streak.goes_well_at(it.since)
            })
        })
    }

    /// The first step whose links are free. A source shares a link only rather than idle.
    pub fn choose(&self, drain: DrainId, source: &'a HostEntry) -> Choice<'a> {
        let (view, order) = (self.view, &self.view.drains[&drain].record);
        let rest = self.setbacks.pace.dead_ends.of(source).and_then(|it| it.rests_until(self.now));
        if rest.is_some() || stuck::of_seats(view, drain, self.now).is_some() {
            return Choice::Idle;
        }
        let plan = view.evacuations.plans.get(&source.name).filter(|plan| plan.drain == drain);
        let (mut left, mut moved, mut groups) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        let (mut otherwise, mut is_full) = (Choice::Idle, self.is_full(drain, source));
        // A second copy to a slow host would take the place of one that fills the source's link.
        let feeds_a_slow_host =
            self.sending(source).any(|it| self.is_slow(&source.name, &it.ticket().to));
        let (mut spare, mut awaits_better) = (None, false);
        let pending = || plan.iter().flat_map(|plan| &plan.steps).filter(|it| it.is_pending(view));
        for (number, step) in pending().enumerate() {
            let guest = &view.guests[&step.guest].record;
            let is_first_of_guest = moved.insert(step.guest);
            let is_first_of_group =
                view.spread_of(step.guest).is_none_or(|spread| groups.insert(spread.group));
            left.insert(&step.from);
            let must_wait = match step.scheduled {
                Some(_) => pending().take(number).any(|earlier| step.must_follow(earlier, view)),
                None => left.contains(&step.to),
            };
            if !is_first_of_guest
                || must_wait
                || !is_first_of_group && left.len() > 1
                || is_full && step.from == source.name
                || !self.is_ready(drain, step, guest)
            {
                continue;
            }
            let (from, to) = (&view.hosts[&step.from], &view.hosts[&step.to]);
            let is_own = from.name == source.name;
            let is_slow = self.is_slow(&from.name, &to.name);
            match self.admit(order, guest, from, to) {
                _ if !is_own && self.is_full(drain, from) => otherwise = otherwise.or(Choice::Busy),
                Way::Open | Way::Shared if is_own && is_slow && feeds_a_slow_host => {
                    spare = spare.or(Some(Choice::Move { guest, to }));
                }
                Way::Open => return Choice::Move { guest, to },
                Way::Shared => otherwise = otherwise.or(Choice::Move { guest, to }),
                Way::Queued if is_own => is_full = true,
                Way::Queued | Way::Busy => {
                    awaits_better |= !is_slow;
                    otherwise = otherwise.or(Choice::Busy);
                }
            }
        }
        if let Some(spare) = spare.filter(|_| !awaits_better && !is_full) {
            return otherwise.or(spare);
        }
        if is_full && matches!(otherwise, Choice::Idle) { Choice::Full } else { otherwise }
    }

    fn sending(&self, source: &'a HostEntry) -> impl Iterator<Item = &'a AttemptRecord> + use<'a> {
        let attempts = self.view.attempts_of(source).map(|it| &it.record);
        attempts.filter(|it| it.is_undecided() && it.ticket().from == source.name)
    }

    fn is_slow(&self, from: &str, to: &str) -> bool {
        self.setbacks.pace.host_slow_since(self.view, from, to, self.now).is_some()
    }

    fn is_ready(&self, drain: DrainId, step: &Step, guest: &GuestRecord) -> bool {
        let (view, now) = (self.view, self.now);
        guest.generation == step.generation
            && is_movable(view, guest)
            && !view.host_is(&step.from, |from| view.awaits_notice(from, step.guest))
            && self.setbacks.of(view, step.guest).is_none_or(|setback| setback.retry_at <= now)
            && self.setbacks.rests_until(&step.from, now).is_none()
            && !step.is_under_way(view)
            && stuck::of_peer(view, step.guest, now).is_none()
            && is_sound(view, self.setbacks, drain, step, now)
    }

    fn is_full(&self, drain: DrainId, source: &HostEntry) -> bool {
        let has_link = |record: &AttemptRecord| {
            record.is_undecided() && self.setbacks.goes_alone(self.view, record.attempt.guest.id)
        };
        source.outbound >= self.depth(drain)
            || self.is_on_trial(source)
            || source.outbound > 0 && self.setbacks.pace.dead_ends.is_searching(source)
            || self.view.attempts_of(source).any(|it| has_link(it))
    }

    fn depth(&self, drain: DrainId) -> u32 {
        // When seats are few, each should go to a link that is idle, not to a queue.
        let order = &self.view.drains[&drain];
        let sources = self.view.progress.of(drain).map_or(1, |progress| progress.sources);
        let sources = sources.min(order.max_hosts_at_once.unwrap_or(u32::MAX)).max(1);
        let seats = order.max_in_flight.unwrap_or(u32::MAX).min(self.limits.fleet);
        order.per_host.unwrap_or(DEPTH.min(seats.div_ceil(sources))).min(self.limits.per_source)
    }

    /// Whether the links would let this move begin.
    pub fn has_a_way(
        &self,
        order: &DrainRecord,
        guest: &GuestRecord,
        from: &HostEntry,
        to: &HostEntry,
    ) -> bool {
        matches!(self.admit(order, guest, from, to), Way::Open | Way::Shared)
    }

    fn admit(
        &self,
        order: &DrainRecord,
        guest: &GuestRecord,
        from: &HostEntry,
        to: &HostEntry,
    ) -> Way {
        let (view, bytes) = (self.view, self.view.bytes_to_move(guest));
        let traffic = Traffic { view, pace: &self.setbacks.pace, now: self.now };
        let deadline = order.deadline.unwrap_or_else(|| view.default_deadline(bytes, from, to));
        let copy = traffic.copy(from, to, bytes, deadline);
        let goes_alone = self.setbacks.goes_alone(view, guest.facts.id);
        if goes_alone && from.outbound > 0
            || order.per_host.is_none() && !may_queue(from, &copy, &traffic.leaving(from))
        {
            return Way::Queued;
        }
        let asked = order.per_destination.or(order.per_host);
        let guards = [from, to].map(|host| Key::HostGuard(host.name.clone()));
        if to.inbound >= asked.unwrap_or(u32::MAX).min(self.limits.per_destination)
            || guards.iter().any(self.is_claimed)
            || view.check_now(guest, to).is_err()
            || view.must_await_group(guest)
        {
            return Way::Busy;
        }
        let is_alone = |it: &AttemptRecord| self.setbacks.goes_alone(view, it.attempt.guest.id);
        let must_be_alone =
            || goes_alone || view.attempts_of(to).any(|it| it.is_undecided() && is_alone(it));
        let [link, uplinks] = traffic.admit(&copy, to);
        let may_share = |it, is_idle| it == Admission::Free || it == Admission::Shared && is_idle;
        // Copies to slow hosts leave much of the source's link idle.
        let has_link_left =
            || self.sending(from).all(|it| self.is_slow(&from.name, &it.ticket().to));
        match link.max(uplinks) {
            Admission::Free => Way::Open,
            Admission::Late => Way::Busy,
            _ if must_be_alone() => Way::Busy,
            _ if may_share(uplinks, from.outbound == 0)
                && (asked.is_some() || may_share(link, has_link_left())) =>
            {
                Way::Shared
            }
            Admission::Shared | Admission::Crowded => Way::Busy,
        }
    }
}

/// How a step's path stands.
enum Way {
    Open,
    Shared,
    /// Its source must first finish a copy.
    Queued,
    Busy,
}

impl Choice<'_> {
    /// The first move, or else the later choice.
    fn or(self, later: Self) -> Self {
        if matches!(self, Self::Move { .. }) { self } else { later }
    }
}

/// An attempt's deadline runs from its recording, so it must not wait too long for its turn.
fn may_queue(source: &HostEntry, copy: &Copy, queued: &[Copy]) -> bool {
    let is_long = source.link_bytes_s().is_some_and(|rate| {
        let ahead: u64 = queued.iter().map(|copy| copy.bytes).sum();
        rate < SLOW_BYTES_S && ahead as f64 >= LONG_COPY.as_secs_f64() * rate as f64
    });
    let has_place = !is_long || source.outbound == 1;
    queued.is_empty() || has_place && fits_queue(copy, queued)
}
