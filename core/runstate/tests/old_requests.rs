//! Requests that are older than the window of receipts.

mod common;

use common::*;
use stillpoint_runstate::*;

const WINDOW: usize = 4;

/// Files about this many receipts.
fn keep_busy(guest: &mut Guest, receipts: usize) {
    for _ in 0..receipts / 2 {
        let hold = guest.pause();
        guest.resume(hold).unwrap();
    }
}

fn cancel(pause: &str) -> Command {
    Command::CancelPause { request_id: pause.into() }
}

#[test]
fn a_repeat_whose_answer_is_forgotten_is_too_old_even_after_a_move() {
    for (between, moves) in (WINDOW + 2..60).flat_map(|between| [(between, 0), (between, 2)]) {
        let mut guest = Guest::remembering(WINDOW);
        let mut sent = Vec::new();
        let mut send = |guest: &mut Guest, command| {
            sent.push(Request::new(sent.len().to_string(), command));
            guest.submit(sent.last().unwrap())
        };
        let hold = stamp(send(&mut guest, pause(None)));
        send(&mut guest, Command::Resume { epoch: hold }).unwrap();
        let sleep = stamp(send(&mut guest, Command::Suspend));
        send(&mut guest, Command::Wake { epoch: sleep }).unwrap();
        send(&mut guest, Command::Reboot).unwrap();
        guest.authority.reset_finished();
        keep_busy(&mut guest, between);
        (0..moves).for_each(|_| guest.migrate());
        for request in &sent {
            assert_eq!(guest.submit(request), Err(Refusal::TooOld(guest.state().epoch)));
            assert!(guest.runs());
        }
        guest.pause();
    }
}

#[test]
fn a_resume_is_never_called_stale_for_want_of_memory() {
    let mut guest = Guest::remembering(WINDOW);
    let resume = Request::new("resume", Command::Resume { epoch: guest.pause() });
    guest.submit(&resume).unwrap();
    keep_busy(&mut guest, 1000 * WINDOW);
    guest.migrate();
    assert_eq!(guest.submit(&resume), Err(Refusal::TooOld(guest.state().epoch)));
    let recent = guest.pause();
    guest.resume(recent).unwrap();
    assert_eq!(guest.resume(recent), Err(Refusal::StaleEpoch(recent)));
}

#[test]
fn a_resume_by_request_id_fails_if_a_hold_that_outlived_its_receipt_did_not_last() {
    for between in [2 * WINDOW, 1000 * WINDOW] {
        let mut guest = Guest::remembering(WINDOW);
        let lapsing = stamp(guest.submit(&Request::new("lapses", pause(Some(SECOND)))));
        let broken = stamp(guest.submit(&Request::new("breaks", pause(None))));
        keep_busy(&mut guest, between);
        guest.authority.advance(SECOND);
        assert_eq!(guest.send(cancel("lapses")), Err(Refusal::HoldLapsed(lapsing)));
        guest.resume(broken).unwrap();
        assert_eq!(guest.send(cancel("breaks")), Err(Refusal::StaleEpoch(broken)));
        keep_busy(&mut guest, 2 * WINDOW);
        assert!(matches!(guest.send(cancel("lapses")), Err(Refusal::TooOld(_))));
    }
}

#[test]
fn a_hold_that_lives_is_ended_however_old_its_resume_is() {
    let mut guest = Guest::remembering(WINDOW);
    let hold = stamp(guest.submit(&Request::new("long", pause(None))));
    keep_busy(&mut guest, 2 * WINDOW);
    let resume = Request { seen_epoch: Some(hold), ..Request::new("end", cancel("long")) };
    guest.submit(&resume).unwrap();
    assert!(guest.runs());
}

#[test]
fn a_pause_that_comes_long_after_it_was_taken_back_takes_no_hold() {
    let mut guest = Guest::remembering(WINDOW);
    guest.submit(&delivered("withdrawn", 1, Command::Withdraw)).unwrap();
    guest.send(cancel("cancelled")).unwrap();
    keep_busy(&mut guest, 2 * WINDOW);
    guest.submit(&delivered("withdrawn", 1, pause(None))).unwrap_err();
    guest.submit(&delivered("cancelled", 2, pause(None))).unwrap_err();
    assert!(guest.runs());
}

// Known issue: old-repeat-acts-again-on-a-hot-guest.
#[test]
#[should_panic(expected = "it acted again")]
fn a_repeat_never_acts_however_old_it_is() {
    let mut guest = Guest::remembering(WINDOW);
    let reboot = Request::new("once", Command::Reboot);
    guest.submit(&reboot).unwrap();
    guest.authority.reset_finished();
    keep_busy(&mut guest, (DIGESTED_WINDOWS + 2) * WINDOW);
    drop(guest.submit(&reboot));
    assert!(guest.runs(), "it acted again");
}

#[test]
fn the_final_pause_carries_no_digests_however_long_the_history() {
    let mut guest = Guest::remembering(WINDOW);
    keep_busy(&mut guest, 1000 * WINDOW);
    let (attempt, _) = guest.begin();
    let ahead = guest.authority.receipts_since(0);
    guest.seal(attempt);
    let parcel = guest.authority.parcel(ahead.end()).unwrap();
    assert!(!format!("{ahead:?}").contains("runs: []"));
    assert!(format!("{parcel:?}").contains("entries: [], runs: []"));
}
