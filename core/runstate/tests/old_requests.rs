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
    keep_hot(&mut guest, 1000 * WINDOW);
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
        keep_hot(&mut guest, between);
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

/// Long enough for all digests but those of callers' own ids to go.
const AGES: usize = (DIGESTED_WINDOWS + 4) * WINDOW;

const HALF_A_DAY: std::time::Duration = std::time::Duration::from_secs(12 * 3600);

/// Files about this many receipts, under ids that no caller chose.
fn keep_hot(guest: &mut Guest, receipts: usize) {
    for _ in 0..receipts / 2 {
        let id = automatic_id(guest.state().epoch.into());
        let hold = stamp(guest.submit(&Request::new(id, pause(None))));
        guest.resume(hold).unwrap();
    }
}

#[test]
fn a_repeat_never_acts_for_12_hours_however_many_came_between() {
    for (between, moves) in [(AGES, 0), (AGES, 2), (10 * AGES + 2, 0), (10 * AGES + 2, 2)] {
        let mut guest = Guest::remembering(WINDOW);
        let kept = guest.pause();
        let commands = [
            Command::Reboot,
            Command::Suspend,
            pause(Some(SECOND)),
            Command::Renew { epoch: kept, ttl: None },
        ];
        let sent = commands.map(|command| Request::new(format!("{command:?}"), command));
        let stamps = sent.each_ref().map(|request| stamp(guest.submit(request)));
        guest.send(Command::Wake { epoch: stamps[1] }).unwrap();
        guest.authority.reset_finished();
        guest.authority.advance(SECOND);
        guest.send(cancel("cancelled")).unwrap();
        keep_hot(&mut guest, between);
        guest.authority.advance(SECOND);
        (0..moves).for_each(|_| guest.migrate());
        guest.authority.advance(HALF_A_DAY - 2 * SECOND);
        let late = Request::new("cancelled", pause(None));
        let resume = Request::new("resume", cancel(&sent[2].id));
        for request in sent.iter().chain([&late, &resume]) {
            let outcome = guest.submit(request);
            assert!(matches!(outcome, Err(Refusal::TooOld(_))), "{request:?} got {outcome:?}");
        }
    }
}

#[test]
fn a_move_carries_every_callers_id_however_far_apart_its_rounds_are() {
    for gap in (0..3 * WINDOW).chain(AGES - 6 * WINDOW..AGES + WINDOW).step_by(2) {
        let (mut guest, mut sent) = (Guest::remembering(WINDOW), Vec::new());
        let mut go_on = |guest: &mut Guest, receipts| {
            sent.push(Request::new(sent.len().to_string(), pause(None)));
            let hold = stamp(guest.submit(sent.last().unwrap()));
            guest.resume(hold).unwrap();
            keep_hot(guest, receipts);
        };
        go_on(&mut guest, AGES);
        let ((attempt, mut destination), mut position) = (guest.begin(), 0);
        for _ in 0..3 {
            let batch = guest.authority.receipts_since(position);
            position = batch.end();
            destination.absorb_receipts(batch).unwrap();
            go_on(&mut guest, gap);
        }
        guest.seal(attempt);
        guest.commit(attempt, destination, position);
        keep_hot(&mut guest, AGES);
        for request in &sent {
            assert!(matches!(guest.submit(request), Err(Refusal::TooOld(_))), "{gap}: {request:?}");
        }
    }
}

#[test]
fn a_full_memory_refuses_only_new_ids_of_callers_and_only_for_12_hours() {
    let mut guest = Guest::remembering(WINDOW);
    let long = stamp(guest.submit(&Request::new("long", pause(None))));
    let mut served = 0;
    while let Ok(Answer::Held { epoch, .. }) = guest.send(pause(None)) {
        guest.resume(epoch).unwrap();
        served += 1;
        assert!(served < 3 * AGES, "its memory has no bound");
    }
    assert!(served >= DIGESTED_WINDOWS * WINDOW);
    guest.authority.advance(SECOND);
    guest.send(Command::Reboot).unwrap_err();
    keep_hot(&mut guest, 2 * AGES);
    let renewal = Command::Renew { epoch: long, ttl: None };
    guest.submit(&Request::new(automatic_id(u128::MAX), renewal)).unwrap();
    guest.send(cancel("long")).unwrap();
    assert!(guest.runs());
    let snapshot = stamp(guest.send(Command::Snapshot { host: "a".into() }));
    guest.order(Order::Release(snapshot)).unwrap();
    guest.authority.advance(HALF_A_DAY);
    guest.pause();
}

#[test]
fn a_resume_by_an_automatic_id_that_may_be_forgotten_never_succeeds() {
    let (mut guest, id) = (Guest::remembering(WINDOW), automatic_id(u128::MAX));
    guest.send(cancel(&automatic_id(u128::MAX - 1))).unwrap();
    guest.submit(&Request::new(&id, pause(Some(SECOND)))).unwrap();
    guest.authority.advance(SECOND);
    keep_hot(&mut guest, AGES);
    for _ in 0..2 {
        assert!(matches!(guest.send(cancel(&id)), Err(Refusal::TooOld(_))));
    }
    guest.submit(&Request::new(&id, pause(None))).unwrap_err();
}

#[test]
fn the_final_pause_carries_no_digests_however_long_the_history() {
    let mut guest = Guest::remembering(WINDOW);
    keep_busy(&mut guest, DIGESTED_WINDOWS * WINDOW / 2);
    keep_hot(&mut guest, 1000 * WINDOW);
    let (attempt, _) = guest.begin();
    let ahead = guest.authority.receipts_since(0);
    guest.seal(attempt);
    let parcel = guest.authority.parcel(ahead.end()).unwrap();
    assert!(!format!("{ahead:?}").contains("runs: []"));
    assert!(format!("{parcel:?}").contains("entries: [], runs: []"));
}
