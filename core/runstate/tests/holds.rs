//! Holds, suspension, reboots and times to live.

mod common;

use common::*;
use proptest::prelude::*;
use stillpoint_runstate::*;

proptest! {
    #[test]
    fn a_guest_runs_exactly_after_its_last_hold_in_any_order(
        order in Just((0..6).collect::<Vec<usize>>()).prop_shuffle(),
    ) {
        let mut guest = Guest::new();
        let holds: Vec<_> = order.iter().map(|_| guest.pause()).collect();
        for (ended, index) in (1..).zip(order) {
            prop_assert!(!guest.runs());
            let state = if ended == 6 { RunState::Running } else { RunState::Paused };
            let (epoch, holds_left) = (6 + u64::from(ended), 6 - ended);
let released = Answer::released(epoch, state, holds_left);
            prop_assert_eq!(guest.resume(holds[index]), Ok(released));
        }
        prop_assert!(guest.runs());
    }
}

#[test]
fn a_used_resume_ends_no_newer_hold() {
    let mut guest = Guest::new();
    let first = guest.pause();
    guest.resume(first).unwrap();
    guest.pause();
    let before = guest.state().clone();
    assert_eq!(guest.resume(first), Err(Refusal::StaleEpoch(first)));
    assert_eq!(guest.state(), &before);
}

#[test]
fn callers_and_the_engine_cannot_end_each_others_holds() {
    let mut guest = Guest::new();
    let callers = guest.pause();
    let reboots = stamp(guest.send(Command::Reboot));
    let engines = stamp(guest.order(Order::HoldForChecksum));
    for epoch in [reboots, engines] {
        assert_eq!(guest.resume(epoch), Err(Refusal::StaleEpoch(epoch)));
    }
    for epoch in [reboots, callers] {
        assert_eq!(guest.order(Order::Release(epoch)), Err(Refusal::StaleEpoch(epoch)));
    }
    assert_eq!(guest.state().holds.len(), 3);
}

#[test]
fn only_a_wake_that_names_the_suspension_ends_it() {
    let mut guest = Guest::new();
    let hold = guest.pause();
    let sleep = stamp(guest.send(Command::Suspend));
    assert_eq!(guest.resume(sleep), Err(Refusal::Suspended(sleep)));
    assert_eq!(guest.send(Command::Wake { epoch: hold }), Err(Refusal::StaleEpoch(hold)));
    guest.resume(hold).unwrap();
    guest.fail_to_migrate();
    guest.migrate();
    assert_eq!(guest.state().run_state(), RunState::Suspended);
    assert!(!guest.runs());
    guest.send(Command::Wake { epoch: sleep }).unwrap();
    assert!(guest.runs());
}

#[test]
fn overlapping_reboots_share_one_reset_that_waits_for_other_stops() {
    let mut guest = Guest::new();
    let hold = guest.pause();
    assert_eq!(stamp(guest.send(Command::Reboot)), stamp(guest.order(Order::Reboot)));
    assert_eq!(guest.state().admission(), Admission::Closed);
    guest.resume(hold).unwrap();
    assert_eq!(guest.state().admission(), Admission::Reset);
    guest.authority.reset_finished();
    assert_eq!((guest.runs(), guest.state().reboots), (true, 1));
}

#[test]
fn a_finished_reset_ends_no_other_hold() {
    let mut guest = Guest::new();
    guest.order(Order::Reboot).unwrap();
    let hold = guest.pause();
    guest.authority.reset_finished();
    assert!(!guest.runs());
    guest.resume(hold).unwrap();
}

#[test]
fn a_hold_lapses_on_time_and_its_holder_is_told() {
    let mut guest = Guest::new();
    let request = Request::new("lease", pause(Some(2 * SECOND)));
    let epoch = stamp(guest.submit(&request));
    guest.authority.advance(SECOND);
    assert_eq!(guest.state().next_lapse(), Some(SECOND));
    assert!(!guest.runs());
    guest.authority.advance(SECOND);
    assert!(guest.runs());

    let lapsed = Err(Refusal::HoldLapsed(epoch));
    assert_eq!(guest.resume(epoch), lapsed);
    assert_eq!(guest.send(Command::Renew { epoch, ttl: None }), lapsed);
    assert_eq!(guest.send(Command::CancelPause { request_id: "lease".into() }), lapsed);
    assert_eq!(guest.submit(&request), lapsed);
}

#[test]
fn a_renewal_counts_from_now_and_its_repeat_does_not() {
    let mut guest = Guest::new();
    let epoch = stamp(guest.send(pause(Some(2 * SECOND))));
    let renew = Request::new("renew", Command::Renew { epoch, ttl: Some(2 * SECOND) });
    for _ in 0..2 {
        guest.authority.advance(SECOND);
        guest.submit(&renew).unwrap();
    }
    assert_eq!(guest.state().next_lapse(), Some(SECOND));
}

#[test]
fn the_engines_holds_end_with_it_and_no_others() {
    let mut guest = Guest::new();
    let callers = guest.pause();
    let snapshots = stamp(guest.send(Command::Snapshot { host: "a".into() }));
    guest.order(Order::EngineGone).unwrap();
    assert_eq!(guest.order(Order::Release(snapshots)), Err(Refusal::HoldLapsed(snapshots)));
    guest.resume(callers).unwrap();
    assert!(guest.runs());
}

#[test]
fn a_guest_full_of_holds_refuses_more_but_can_still_reboot_and_move() {
    let mut guest = Guest::new();
    let holds: Vec<_> = (0..MAX_HOLDS).map(|_| guest.pause()).collect();
    let one_more = Request::new("one more", pause(None));
    assert_eq!(guest.submit(&one_more), Err(Refusal::TooManyHolds));
    guest.send(Command::Reboot).unwrap();
    guest.migrate();
    guest.resume(holds[0]).unwrap();
    guest.resume(holds[1]).unwrap();
    guest.submit(&one_more).unwrap();
}

#[test]
fn only_its_owner_or_an_administrator_ends_a_hold_even_after_a_move() {
    let by = |caller: &str, id: &str, command| Request {
        caller: Some(caller.into()),
        ..Request::new(id, command)
    };
    let mut guest = Guest::new();
    let [epoch, other] =
        ["one", "two"].map(|id| stamp(guest.submit(&by("backup", id, pause(None)))));
    guest.migrate();
    for command in [
        Command::Resume { epoch },
        Command::Renew { epoch, ttl: Some(SECOND) },
        Command::CancelPause { request_id: "one".into() },
    ] {
        assert_eq!(guest.submit(&by("cron", "id", command)), Err(Refusal::HeldByAnother(epoch)));
    }
    guest.submit(&by("backup", "id", Command::Resume { epoch })).unwrap();
    guest.resume(other).unwrap();
    assert!(guest.runs());
}

#[test]
fn the_history_keeps_the_latest_changes_and_travels() {
    let mut guest = Guest::new();
    for _ in 0..HISTORY_LENGTH {
        guest.send(pause(Some(SECOND))).unwrap();
        guest.authority.advance(SECOND);
    }
    guest.migrate();
    let history = guest.authority.history();
    assert_eq!(history.len(), HISTORY_LENGTH);
    assert!(history.is_sorted_by(|earlier, later| earlier.epoch < later.epoch));
    let changes: Vec<_> = history.into_iter().map(|event| event.change).collect();
    assert!(matches!(changes[..], [.., Change::Lapsed(_), Change::Held(_), Change::MovedFrom(_)]));
}

#[test]
fn a_resume_by_request_id_succeeds_only_if_nothing_else_ended_the_hold() {
    let cancel = || Command::CancelPause { request_id: "job".into() };
    let by = |caller: Option<&str>, id: &str, command| Request {
        caller: caller.map(Into::into),
        ..Request::new(id, command)
    };
    let (owner, administrator) = (Some("backup"), None);
    for (caller, ending, has_lasted) in [
        (owner, cancel(), true),
        (administrator, cancel(), false),
        (administrator, Command::Resume { epoch: 1 }, false),
        // An operator may use the job's own token.
        (owner, Command::Resume { epoch: 1 }, false),
    ] {
        let mut guest = Guest::new();
        guest.submit(&by(owner, "job", pause(None))).unwrap();
        guest.submit(&by(caller, "first", ending)).unwrap();
        let refusal = guest.submit(&by(owner, "last", cancel())).err();
        assert_eq!(refusal, (!has_lasted).then_some(Refusal::StaleEpoch(1)));
    }
}

#[test]
fn only_a_reboot_starts_a_guest_that_has_stopped_itself() {
    for kind in [HoldKind::PowerOff, HoldKind::Panic] {
        let mut guest = Authority::owner();
        guest.halted(kind).unwrap();
        let epoch = guest.state().epoch;
        let resume = guest.submit(&Request::new("resume", Command::Resume { epoch }));
        assert_eq!(resume, Err(Refusal::StaleEpoch(epoch)));
        assert_eq!(guest.state().run_state(), RunState::Stopped);
        guest.submit(&Request::new("reboot", Command::Reboot)).unwrap();
        // The old boot's last word, which crossed the reboot.
        guest.halted(kind).unwrap();
        assert_eq!(guest.state().admission(), Admission::Reset);
    }
}

#[test]
fn a_disk_error_outlasts_a_pause_and_ends_by_its_own_resume() {
    let mut guest = Authority::owner();
    let pause = Command::Pause { ttl: None, holder: "test".into() };
    guest.submit(&Request::new("pause", pause)).unwrap();
    guest.halted(HoldKind::DiskError).unwrap();
    guest.submit(&Request::new("first", Command::Resume { epoch: 1 })).unwrap();
    assert_eq!(guest.state().run_state(), RunState::Paused);
    guest.submit(&Request::new("second", Command::Resume { epoch: 2 })).unwrap();
    assert_eq!(guest.state().admission(), Admission::Open);
}

#[test]
fn only_an_administrator_ends_the_hold_of_a_disk_error() {
    let mut guest = Guest::new();
    guest.authority.halted(HoldKind::DiskError).unwrap();
    let epoch = guest.state().epoch;
    let resume = Request::new("resume", Command::Resume { epoch });
    let by_a_job = Request { caller: Some("job".into()), ..resume.clone() };
    assert_eq!(guest.submit(&by_a_job), Err(Refusal::HeldByAnother(epoch)));
    guest.submit(&resume).unwrap();
    assert!(guest.runs());
}
