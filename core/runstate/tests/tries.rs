//! A caller's own name for a try, which it may send any number of times.

mod common;

use std::time::Duration;

use common::*;
use stillpoint_runstate::*;

const WINDOW: usize = 4;

fn send(
    guest: &mut Guest,
    group: u128,
    trip: u128,
    ttl: Option<Duration>,
) -> Result<Answer, Refusal> {
    guest.submit(&Request { needs_hold: true, ..delivered("p", group << 64 | trip, pause(ttl)) })
}

/// Trip 0 is the caller's withdrawal, and any other a daemon's.
fn withdraw(guest: &mut Guest, group: u128, trip: u128) -> Result<(), Refusal> {
    guest.submit(&delivered("p", group << 64 | trip, Command::Withdraw)).map(drop)
}

fn keep_hot(guest: &mut Guest, windows: usize) {
    for _ in 0..windows * WINDOW / 2 {
        let id = automatic_id(guest.state().epoch.into());
        let hold = stamp(guest.submit(&Request::new(id, pause(None))));
        guest.resume(hold).unwrap();
    }
}

#[test]
fn a_callers_withdrawal_succeeds_only_if_the_hold_has_lasted_until_then() {
    let mut guest = Guest::new();
    let hold = stamp(send(&mut guest, 1, 1, Some(SECOND)));
    send(&mut guest, 2, 1, Some(SECOND)).unwrap();
    withdraw(&mut guest, 1, 0).unwrap();
    guest.authority.advance(SECOND);
    for _ in 0..2 {
        assert_eq!(withdraw(&mut guest, 1, 0), Ok(()));
        assert_eq!(withdraw(&mut guest, 2, 0), Err(Refusal::HoldLapsed(hold)));
        assert_eq!(withdraw(&mut guest, 2, 1), Ok(()), "a daemon sends it until it succeeds");
        guest.migrate();
    }

    let mut guest = Guest::remembering(WINDOW);
    let hold = stamp(send(&mut guest, 1, 1, None));
    guest.resume(hold).unwrap();
    assert_eq!(withdraw(&mut guest, 1, 0), Err(Refusal::StaleEpoch(hold)));
    keep_hot(&mut guest, 2);
    assert!(matches!(withdraw(&mut guest, 1, 0), Err(Refusal::TooOld(_))));
}

#[test]
fn a_try_is_withdrawn_whole_however_often_and_long_ago_it_was_sent() {
    for (trips, windows) in [(300, 0), (20, 2), (20, 2 * DIGESTED_WINDOWS)] {
        let mut guest = Guest::remembering(if windows == 0 { RECEIPT_WINDOW } else { WINDOW });
        for (group, trip) in (1..=trips).flat_map(|trip| [(1, trip), (2, trip)]) {
            send(&mut guest, group, trip, None).unwrap();
        }
        keep_hot(&mut guest, windows);
        guest.migrate();
        withdraw(&mut guest, 1, 0).unwrap();
        // What its daemons still owe must not count against the other try.
        (1..=trips).for_each(|trip| withdraw(&mut guest, 1, trip).unwrap());
        assert!(!guest.runs());
        withdraw(&mut guest, 2, 0).unwrap();
        assert!(guest.runs(), "{trips} trips, {windows} windows ago");
    }
}

#[test]
fn a_withdrawn_try_never_takes_a_hold_for_12_hours() {
    for windows in [2, 2 * DIGESTED_WINDOWS] {
        let mut guest = Guest::remembering(WINDOW);
        send(&mut guest, 1, 1, None).unwrap();
        withdraw(&mut guest, 1, 0).unwrap();
        keep_hot(&mut guest, windows);
        guest.migrate();
        assert!(matches!(send(&mut guest, 1, 2, None), Err(Refusal::TooOld(_))));
        assert!(guest.runs());
    }
}

#[test]
fn only_so_many_tries_stand_at_once() {
    let mut guest = Guest::new();
    (1..=4096).for_each(|group| drop(send(&mut guest, group, 1, None).unwrap()));
    assert_eq!(send(&mut guest, 4097, 1, None), Err(Refusal::TooManyHolds));
    // A try that stands, and a delivery that belongs to none.
    [1, 0].into_iter().for_each(|group| drop(send(&mut guest, group, 2, None).unwrap()));
    withdraw(&mut guest, 1, 0).unwrap();
    send(&mut guest, 4097, 2, None).unwrap();
}

#[test]
fn a_job_ends_the_hold_of_its_earlier_runs_however_many() {
    let mut guest = Guest::new();
    for run in 1..=16 {
        guest.submit(&Request { needs_hold: true, ..delivered("job", run, pause(None)) }).unwrap();
    }
    let done = Request { with_earlier_tries: true, ..delivered("job", 16, Command::Withdraw) };
    guest.submit(&done).unwrap();
    assert!(guest.runs(), "an earlier run's hold stays");
}
