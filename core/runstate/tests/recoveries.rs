//! A recovered guest knows nothing of the commands that its lost copy took.

mod common;

use common::*;
use stillpoint_runstate::*;

fn cancel(pause: &str) -> Command {
    Command::CancelPause { request_id: pause.into() }
}

/// The pause "kept" was granted before the copy was saved.
fn recovered() -> Guest {
    let mut guest = Guest::new();
    guest.submit(&Request::new("kept", pause(None))).unwrap();
    let (attempt, _) = guest.begin();
    guest.seal(attempt);
    let (state, receipts) = (guest.state().clone(), guest.authority.receipts_since(0));
    let generation = recovered_generation(state.generation, state.generation + 1);
    guest.authority = Authority::recovered(state, receipts, Vec::new(), generation).unwrap();
    guest
}

#[test]
fn no_resume_succeeds_for_a_hold_that_may_have_gone_with_the_lost_copy() {
    let mut guest = recovered();
    for _ in 0..2 {
        assert!(matches!(guest.send(cancel("lost")), Err(Refusal::TooOld(_))));
        let withdrawal = delivered("tried", 1 << 64, Command::Withdraw);
        assert!(matches!(guest.submit(&withdrawal), Err(Refusal::TooOld(_))));
        guest.migrate();
    }
    assert_eq!(guest.submit(&Request::new("lost", pause(None))), Err(Refusal::Cancelled));
    guest.submit(&Request::new("later", pause(None))).unwrap();
    for known in ["kept", "later", "kept"] {
        guest.send(cancel(known)).unwrap();
    }
    assert!(guest.runs());
}

#[test]
fn no_resume_of_a_lost_hold_succeeds_on_a_guest_that_was_booted_afresh() {
    let mut guest = Guest::remembering(4);
    guest.authority.replace_lost_guest();
    for round in 0..DIGESTED_WINDOWS {
        let (lost, later) = (format!("lost-{round}"), format!("later-{round}"));
        assert!(matches!(guest.send(cancel(&lost)), Err(Refusal::TooOld(_))));
        assert_eq!(guest.submit(&Request::new(lost, pause(None))), Err(Refusal::Cancelled));
        guest.migrate();
        guest.submit(&Request::new(&later, pause(None))).unwrap();
        guest.send(cancel(&later)).unwrap();
    }
    assert!(guest.runs());
}

#[test]
fn a_recovered_guest_still_hears_that_a_snapshot_was_taken() {
    let (mut guest, next_try) = (recovered(), "backup, after epoch 1");
    guest.submit(&Request::new(format!("no {next_try}"), cancel(next_try))).unwrap();
    let snapshot = Request::new(next_try, Command::Snapshot { host: "a".into() });
    assert_eq!(guest.submit(&snapshot), Err(Refusal::Cancelled));
}

#[test]
fn no_resume_succeeds_for_a_hold_that_an_earlier_guest_of_the_name_may_have_had() {
    let mut guest = Guest::new();
    guest.authority = Authority::owner_from(1 << 40);
    assert!(matches!(guest.send(cancel("earlier")), Err(Refusal::TooOld(_))));
    assert_eq!(guest.submit(&Request::new("earlier", pause(None))), Err(Refusal::Cancelled));
    guest.submit(&Request::new("own", pause(None))).unwrap();
    guest.send(cancel("own")).unwrap();
    assert!(guest.runs());
}

#[test]
fn an_inherited_hold_is_its_owners_and_no_later_stamp_repeats_one_of_the_lost_guest() {
    let by = |caller: &str, id: &str, command| Request {
        caller: Some(caller.into()),
        ..Request::new(id, command)
    };
    let mut lost = Authority::owner_from(1 << 41);
    lost.submit(&by("desk", "abuse", pause(None))).unwrap();
    let resume = Command::Resume { epoch: lost.state().epoch };
    let mut heir = Authority::owner_from(1 << 40).inheriting(lost.state().stops());
    assert!(heir.state().epoch >= lost.state().epoch + (1 << 32));
    let anothers = heir.submit(&by("tenant", "one", resume.clone()));
    assert!(matches!(anothers, Err(Refusal::HeldByAnother(_))));
    let ended = heir.submit(&by("desk", "two", resume));
    assert_eq!(ended, Err(Refusal::HoldLapsed(lost.state().epoch)));
    assert_eq!(heir.state().admission(), Admission::Open);
}

#[test]
fn a_copy_that_was_saved_while_it_was_off_is_reset_if_its_guest_was_started_later() {
    let mut saved = recovered().authority;
    saved.halted(HoldKind::PowerOff).unwrap();
    let heir = saved.inheriting(Stops { epoch: 9, ..Stops::default() });
    assert_eq!(heir.state().admission(), Admission::Reset);
}
