//! What recent aborts teach: when to try a guest again, and where not to send it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stillpoint_handoff::{AttemptId, GuestId, Side, Verdict};
use stillpoint_ledger::Revision;
use stillpoint_state::attempts::Move;
use stillpoint_state::attempts::terms::occasion;
use stillpoint_state::drains::changes::Bookmark;
use stillpoint_state::drains::evacuation::Step;
use stillpoint_state::key::Seat;
use stillpoint_state::records::{AttemptRecord, DrainId};
use stillpoint_state::view::{HostEntry, Stored, View};
use tokio::time::Instant;

use super::last_resort::{self, Evidence, Resort};
use super::pace::Pace;

const FIRST_WAIT: Duration = Duration::from_millis(50);
const LONGEST_WAIT: Duration = Duration::from_secs(30);

/// A destination that was at fault is a last resort for this long.
const SHUN_FOR: Duration = Duration::from_secs(5);

/// A source that could not send is probably restarting, and would fail its other guests too.
const SOURCE_REST: Duration = Duration::from_millis(250);

/// A guest blocks its drain once it has failed this often, for longer than a host takes to restart
/// or to be found silent.
const BLOCKING_FAILURES: u32 = 3;
const BLOCKING_TIME: Duration = Duration::from_secs(6);

/// A guest that has used up its deadline this often, with nothing else wrong, is left alone: each try
/// throttles it. The rest doubles with each further one.
const VAIN_TRIES: u32 = 3;
const FIRST_REST: Duration = Duration::from_secs(600);
const LONGEST_REST: Duration = Duration::from_secs(4 * 3600);

/// A guest's next try is taken for progress once it has lasted this long, but not after so many
/// failures.
const GOING_WELL: Duration = Duration::from_secs(1);
const HOPELESS_FAILURES: u32 = 10;

pub struct Setback {
    /// A change of either gives the guest a fresh start.
    occasion: (DrainId, u64),
    noted: Revision,
    /// Of the last attempt that it counts.
    recorded_ms: u64,
    vain_tries: u32,
    failures: u32,
    since: Instant,
    pub retry_at: Instant,
    /// Newest first.
    pub tried: Vec<String>,
    /// It may have failed for want of the whole link, so its next try has that.
    goes_alone: bool,
    pub reason: String,
    /// Of its last try.
    lasted: Duration,
    destination_boot: Option<u64>,
    /// A host or a link was at fault in that.
    is_of_path: bool,
    evidence: Evidence,
    /// The last attempt was aborted before its source had said why.
    awaits_source: bool,
}

impl Setback {
    /// How long the guest's next try must last to be taken for progress, if it ever is.
    pub fn doubted_for(&self, view: &View) -> Option<Duration> {
        let has_restarted = |host: &HostEntry| host.boot() != self.destination_boot;
        let may_have_passed = self.is_of_path || view.host_is(&self.tried[0], has_restarted);
        let doubt = if may_have_passed { GOING_WELL } else { GOING_WELL.max(self.lasted * 2) };
        (self.failures < HOPELESS_FAILURES).then_some(doubt)
    }

    pub fn blocker(&self, now: Instant) -> Option<String> {
        let is_left_alone = self.vain_tries >= VAIN_TRIES;
        let blocks = self.failures >= BLOCKING_FAILURES && now >= self.since + BLOCKING_TIME;
        (blocks || is_left_alone).then(|| {
            let rest = if is_left_alone { "; it is left alone for now" } else { "" };
            format!(
                "{} attempts have failed; the last because {}{rest}",
                self.failures, self.reason
            )
        })
    }
}

/// Every controller keeps its own, and learns the guests' from the ledger's attempts.
#[derive(Default)]
pub struct Setbacks {
    guests: BTreeMap<GuestId, Setback>,
    /// A drain shuts a guest down once, whatever gives it a fresh start.
    restarted: BTreeSet<(DrainId, GuestId)>,
    /// Until when each host is left alone.
    resting: BTreeMap<String, (Instant, Revision)>,
    pub pace: Pace,
    /// The view whose inherited attempts it has taken in.
    recalled: Bookmark,
}

/// A rollout's host keeps its guests' setbacks while it waits for another turn.
fn goes_on(view: &View, guest: GuestId, (drain, then): (DrainId, u64)) -> bool {
    view.guests.get(&guest).is_some_and(|guest| {
        view.drains.get(&drain).is_some_and(|order| order.ended.is_none())
            && view.host_is(&guest.host, |host| host.drain().is_none_or(|it| it == drain))
            && occasion(view, guest) == then
    })
}

impl Setbacks {
    /// The source's figures may come after the verdict, so this is for the settling too.
    pub fn note_figures(&mut self, view: &View, record: &Stored<AttemptRecord>, now: Instant) {
        self.pace.dead_ends.note_end(view, record, now);
        self.pace.note(view, record, now);
        self.note_if_restart(record);
    }

    pub fn note_abort(&mut self, view: &View, record: &AttemptRecord, now: Instant) {
        if let Some(side) = record.blame {
            let rest = if side == Side::Source { SOURCE_REST } else { SHUN_FOR };
            self.resting.insert(record.host(side).to_owned(), (now + rest, view.revision));
        }
        self.note_if_restart(record);
        // One that a restart of the ledger has ended says nothing against its guest or its step.
        if !record.decision.is_orphan(view.incarnation) {
            self.note_failure(view, record, view.revision, now);
        }
    }

    /// Takes in the aborts that were recorded while this controller did not watch.
    pub fn recall(&mut self, view: &View, now: Instant, wall_ms: u64) {
        if !view.progress.changes.is_new_view(&mut self.recalled) {
            return;
        }
        let unseen = view.attempts.values().filter(|it| it.inherited);
        unseen.clone().filter(|it| !it.is_undecided()).for_each(|it| self.note_if_restart(it));
        let mut aborts: Vec<_> =
            unseen.filter(|it| it.decision.verdict() == Some(Verdict::Aborted)).collect();
        aborts.sort_by_key(|it| it.recorded_ms);
        for record in aborts {
            let is_newer = |it: &Setback| it.recorded_ms < record.recorded_ms;
            if self.guests.get(&record.attempt.guest.id).is_none_or(is_newer) {
                let age = Duration::from_millis(wall_ms.saturating_sub(record.recorded_ms));
                let age = age.saturating_sub(record.elapsed.unwrap_or_default()).min(LONGEST_REST);
                let ended = now.checked_sub(age).unwrap_or(now);
                self.note_failure(view, record, record.revision, ended);
            }
        }
    }

    fn note_if_restart(&mut self, record: &AttemptRecord) {
        if last_resort::may_have_restarted(record) {
            self.restarted.extend(record.drain().map(|drain| (drain, record.attempt.guest.id)));
        }
    }

    /// Call it at each change of an aborted attempt. A guest starts afresh under a new resort.
    pub fn note_cause(&mut self, view: &View, record: &AttemptRecord, now: Instant) {
        let id = record.attempt.guest.id;
        let Some(setback) = self.guests.get_mut(&id).filter(|it| {
            it.awaits_source
                && it.recorded_ms == record.recorded_ms
                && record.decision.has_finished(Side::Source)
                && goes_on(view, id, it.occasion)
        }) else {
            return;
        };
        let case = (setback.occasion.0, id);
        let was_restarted = self.restarted.contains(&case);
        let before = setback.evidence.resort(view, case, was_restarted);
        setback.awaits_source = false;
        setback.evidence.add(view, record);
        if setback.evidence.resort(view, case, was_restarted) != before {
            (setback.failures, setback.vain_tries) = (1, 0);
            (setback.since, setback.retry_at) = (now, now + FIRST_WAIT);
            setback.tried.truncate(1);
        }
        if let Some(obstacle) = setback.evidence.obstacle(view, case, was_restarted) {
            setback.reason += &format!("; {obstacle}");
        }
    }

    fn note_failure(&mut self, view: &View, record: &AttemptRecord, noted: Revision, now: Instant) {
        let id = record.attempt.guest.id;
        let occasion = record.drain().zip(record.terms.as_ref().map(|terms| terms.occasion));
        let Some(occasion) = occasion.filter(|it| goes_on(view, id, *it)) else { return };
        let old = self.guests.remove(&id).filter(|old| old.occasion == occasion);
        let mut vain_tries = old.as_ref().map_or(0, |old| old.vain_tries);
        let reason = record.reason.clone().unwrap_or_else(|| "a host ended it".into());
        let evidence = old.as_ref().map(|old| old.evidence).unwrap_or_default();
        let (failures, since, mut tried) =
            old.map_or((1, now, Vec::new()), |old| (old.failures + 1, old.since, old.tried));
        // It goes to one that it has tried only if no other will do. Each then gets another turn.
        if tried.contains(&record.ticket().to) {
            tried.clear();
        }
        tried.insert(0, record.ticket().to.clone());
        let times = record.elapsed.zip(record.terms.as_ref());
        let was_slow = times.is_some_and(|(elapsed, terms)| elapsed >= terms.deadline / 2);
        let goes_alone = record.blame.is_none() && (was_slow || failures > 1);
        let had_link = |it: &stillpoint_api::Progress| it.sent_bytes > 0 && it.link_retries == 0;
        let was_vain = was_slow && goes_alone && record.progress.as_ref().is_some_and(had_link);
        vain_tries += u32::from(was_vain);
        let doubled = |first: Duration, times| first.saturating_mul(2u32.saturating_pow(times));
        let wait = match vain_tries.checked_sub(VAIN_TRIES).filter(|_| was_vain) {
            Some(further) => doubled(FIRST_REST, further).min(LONGEST_REST),
            None => doubled(FIRST_WAIT, failures - 1).min(LONGEST_WAIT),
        };
        let setback = Setback {
            occasion,
            noted,
            recorded_ms: record.recorded_ms,
            vain_tries,
            failures,
            since,
            retry_at: now + wait,
            tried,
            goes_alone,
            evidence,
            awaits_source: true,
            reason,
            lasted: record.elapsed.unwrap_or_default(),
            destination_boot: record.terms.as_ref().map(|terms| terms.destination_boot),
            is_of_path: record.blame.is_some()
                || record.progress.as_ref().is_some_and(|it| it.link_retries > 0),
        };
        self.guests.insert(id, setback);
        self.note_cause(view, record, now);
    }

    /// Whether no room is kept for the guest until its next try.
    pub fn is_left_alone(&self, view: &View, guest: GuestId, now: Instant) -> bool {
        self.of(view, guest).is_some_and(|it| it.retry_at > now && it.blocker(now).is_some())
    }

    /// Whether its guest or its destination has done badly since the step was planned.
    pub fn outdates(&self, view: &View, step: &Step, now: Instant) -> bool {
        let blamed = self.resting.get(&step.to).filter(|(until, _)| *until > now);
        let cuts = &self.pace.dead_ends.cuts;
        let setbacks = [
            self.of(view, step.guest).map(|setback| setback.noted),
            blamed.map(|(_, revision)| *revision),
            self.pace.slow_since(view, &step.from, &step.to, now),
            view.hosts.get(&step.from).and_then(|it| cuts.found_at(it, &step.to)),
        ];
        // A revision that is yet to come is of a ledger that has been lost.
        setbacks.into_iter().flatten().any(|noted| step.planned < noted && noted <= view.revision)
    }

    pub fn resting(&self, now: Instant) -> impl Iterator<Item = &String> {
        self.resting.iter().filter(move |(_, (until, _))| *until > now).map(|(name, _)| name)
    }

    pub fn of(&self, view: &View, guest: GuestId) -> Option<&Setback> {
        self.guests.get(&guest).filter(|setback| goes_on(view, guest, setback.occasion))
    }

    /// The next try of a drain, rollout or rebalance, with the last resort that the guest gets.
    pub fn next_move<'v>(
        &self,
        view: &'v View,
        (drain, guest): (DrainId, GuestId),
        to: &str,
        id: AttemptId,
        seats: Vec<Seat>,
    ) -> Move<'v> {
        let (order, to) = (&view.drains[&drain], &view.hosts[to]);
        let was_restarted = self.restarted.contains(&(drain, guest));
        let setback = self.of(view, guest).filter(|it| it.occasion.0 == drain);
        let resort = setback.and_then(|it| it.evidence.resort(view, (drain, guest), was_restarted));
        Move {
            id,
            guest: &view.guests[&guest],
            to,
            boot: None,
            drain: Some(drain),
            deadline: order.deadline,
            max_blackout: resort.map(Resort::max_blackout).or(order.max_blackout),
            last_resort: resort.map(Resort::kind),
            shares_link: order.per_host.is_some_and(|copies| copies > 1),
            seats,
        }
    }

    /// Whether its limit has proved too low, and no resort is left.
    pub fn is_hopeless(&self, view: &View, guest: GuestId) -> bool {
        self.of(view, guest).is_some_and(|it| {
            let case = (it.occasion.0, guest);
            it.evidence.is_stuck()
                && it.evidence.resort(view, case, self.restarted.contains(&case)).is_none()
        })
    }

    pub fn goes_alone(&self, view: &View, guest: GuestId) -> bool {
        self.of(view, guest).is_some_and(|setback| setback.goes_alone)
    }

    pub fn rests_until(&self, host: &str, now: Instant) -> Option<Instant> {
        self.resting.get(host).map(|(until, _)| *until).filter(|until| *until > now)
    }

    pub fn forget_the_past(&mut self, view: &View, now: Instant) {
        self.guests.retain(|id, setback| goes_on(view, *id, setback.occasion));
        self.restarted.retain(|(id, _)| view.drains.get(id).is_some_and(|it| it.ended.is_none()));
        self.resting.retain(|_, (until, _)| *until > now);
        self.pace.forget_the_past(now);
    }
}
