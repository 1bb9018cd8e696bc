//! Who gets a last resort, and which.

use std::time::Duration;

use stillpoint_api::{IfStuck, LastResort, Progress};
use stillpoint_protocol::Release;
use stillpoint_protocol::Shortfall;
use stillpoint_state::records::AttemptRecord;

use super::*;
use crate::drains::last_resort::is_as_gentle;
use crate::drains::setbacks::Setbacks;

const SECOND: Duration = Duration::from_secs(1);

fn outwrites(record: &mut AttemptRecord) {
    record.reason = Some("it missed its blackout limit, and needs a max_blackout of 1000ms".into());
    record.shortfall = Some(Shortfall::Writes(SECOND));
}

fn stalls(record: &mut AttemptRecord) {
    record.reason = Some("the final pause overran the blackout limit of 300ms".into());
    record.shortfall = Some(Shortfall::Overrun);
}

fn restarting() -> DrainRecord {
    DrainRecord { if_stuck: IfStuck::Restart, ..DrainRecord::default() }
}

/// A drain of the host `a`, which has the guest.
struct Night {
    fleet: Fleet,
    setbacks: Setbacks,
    drain: DrainId,
    guest: GuestId,
}

impl Night {
    fn new(order: DrainRecord) -> Self {
        let mut fleet = Fleet::new(&[("a", 8), ("b", 8), ("c", 8)]);
        ["a", "b", "c"].into_iter().for_each(|name| fleet.install(name, Release::CURRENT));
        let guest = fleet.add_guest("a", 1);
        Self { drain: fleet.drain(&["a"], order), fleet, setbacks: Setbacks::default(), guest }
    }

    fn try_to(&mut self, to: &str) -> Attempt {
        self.fleet.last_id += 1;
        let (id, case) = (AttemptId(self.fleet.last_id), (self.drain, self.guest));
        self.fleet.edit(|edit| {
            let step = self.setbacks.next_move(edit.view, case, to, id, Vec::new());
            record(edit, step, (1, Duration::ZERO), None, 0).attempt
        })
    }

    /// The source says why only after the abort. Returns the resort that the try had.
    fn fail(&mut self, to: &str, why: impl FnOnce(&mut AttemptRecord)) -> Option<LastResort> {
        let (attempt, now) = (self.try_to(to), Instant::now());
        let Self { fleet, setbacks, .. } = self;
        fleet.abort(&attempt);
        setbacks.note_abort(&fleet.view, &fleet.view.attempts[&attempt.ticket.attempt], now);
        fleet.edit(|edit| amend(edit, &attempt, 0, why)).unwrap();
        fleet.hear(&attempt, Side::Source, Mark::Kept);
        fleet.hear(&attempt, Side::Destination, Mark::Dropped);
        let record = &fleet.view.attempts[&attempt.ticket.attempt];
        setbacks.note_cause(&fleet.view, record, now);
        record.terms.as_ref().unwrap().last_resort
    }
}

impl Fleet {
    pub(super) fn install(&mut self, name: &str, release: Release) {
        let mut record = self.host(name).record.as_ref().unwrap().record.clone();
        record.facts.release = Some(release);
        record.facts.keeps_stops = release >= Release(0, 5, 0);
        self.edit(|edit| edit.put(Key::Host(name.into()), &record));
    }
}

#[test]
fn a_destination_that_stalls_gets_no_guest_restarted() {
    let mut night = Night::new(restarting());
    (0..5).for_each(|_| assert_eq!(night.fail("b", stalls), None));
    assert_eq!(night.fail("b", outwrites), None);
    assert_eq!(night.fail("b", stalls), Some(LastResort::Restart));
}

#[test]
fn only_stalls_that_persist_raise_the_limit() {
    let mut night = Night::new(DrainRecord { blackout_ceiling: Some(SECOND), ..restarting() });
    let tries = [(); 4].map(|()| night.fail("b", stalls));
    assert_eq!(tries, [None, None, None, Some(LastResort::RaisedBlackout)]);
}

#[test]
fn a_missed_deadline_raises_the_limit_only_if_the_guest_outwrote_the_link() {
    for (dirty_bytes_s, resort) in [(GIB, Some(LastResort::RaisedBlackout)), (1 << 20, None)] {
        let mut night = Night::new(DrainRecord { blackout_ceiling: Some(SECOND), ..restarting() });
        night.fail("b", |record| {
            let figures = Progress { dirty_bytes_s, rate_bytes_s: GIB, ..Progress::default() };
            (record.reason, record.progress) = (Some("the deadline passed".into()), Some(figures));
            record.shortfall = Some(Shortfall::Deadline);
        });
        assert_eq!(night.fail("b", stalls), resort);
    }
}

#[test]
fn a_guest_that_only_makes_room_gets_none_of_the_drains_resorts() {
    let mut night = Night::new(DrainRecord { blackout_ceiling: Some(SECOND), ..restarting() });
    night.guest = night.fleet.add_guest("b", 1);
    (0..4).for_each(|_| assert_eq!(night.fail("c", outwrites), None));
}

#[test]
fn a_drain_with_a_higher_ceiling_is_not_as_gentle() {
    let higher = DrainRecord { blackout_ceiling: Some(20 * SECOND), ..restarting() };
    assert!(!is_as_gentle(&higher, &restarting()) && is_as_gentle(&restarting(), &higher));
}

#[test]
fn the_ledger_keeps_a_failed_restart_for_as_long_as_its_drain_runs() {
    let mut night = Night::new(restarting());
    let tries = [(); 3].map(|()| night.fail("b", outwrites));
    assert_eq!(tries, [None, Some(LastResort::Restart), None]);
    night.fleet.edit(|edit| crate::trim::trim(edit, KEEP, Instant::now() + 100 * KEEP));
    let kept = night.fleet.view.attempts.values().map(|it| it.terms.as_ref().unwrap().last_resort);
    assert_eq!(Vec::from_iter(kept), [Some(LastResort::Restart)]);
}

#[test]
fn no_number_of_stalls_or_of_far_destinations_brings_a_restart() {
    for shortfall in [Shortfall::Overrun, Shortfall::Distance(SECOND)] {
        let mut night = Night::new(restarting());
        for to in ["b", "c"].repeat(5) {
            assert_eq!(night.fail(to, |record| record.shortfall = Some(shortfall)), None);
        }
        let setback = night.setbacks.of(&night.fleet.view, night.guest).unwrap();
        assert!(setback.reason.contains("only a guest that writes too fast"), "{}", setback.reason);
    }
}

#[test]
fn a_guest_that_a_restart_has_moved_gets_no_second_one_on_its_next_host() {
    let mut night = Night::new(DrainRecord::default());
    night.drain = night.fleet.drain(&["b", "c"], restarting());
    night.guest = night.fleet.add_guest("b", 1);
    night.fail("c", outwrites);
    let attempt = night.try_to("c");
    night.fleet.complete(&attempt);
    let record = &night.fleet.view.attempts[&attempt.ticket.attempt];
    assert_eq!(record.terms.as_ref().unwrap().last_resort, Some(LastResort::Restart));
    night.setbacks.note_figures(&night.fleet.view, record, Instant::now());
    (0..3).for_each(|_| assert_eq!(night.fail("b", outwrites), None));
}

// Known issue: a restart is only for a guest that writes too fast.
#[test]
#[should_panic(expected = "the drain stays blocked")]
fn a_limit_that_is_always_missed_brings_a_restart_even_with_one_destination() {
    let mut night = Night::new(restarting());
    (0..6).for_each(|_| assert_eq!(night.fail("b", stalls), None));
    assert_eq!(night.fail("b", stalls), Some(LastResort::Restart), "the drain stays blocked");
}
