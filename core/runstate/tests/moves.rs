//! How the right to run moves, and what travels with it.

mod common;

use common::*;
use stillpoint_runstate::*;

#[test]
fn a_command_during_the_final_pause_survives_either_verdict() {
    for commits in [true, false] {
        let mut guest = Guest::new();
        let before = guest.pause();
        let (attempt, destination) = guest.begin();
        let hold = stamp(guest.order(Order::HoldForMigration(attempt)));
        guest.resume(before).unwrap();
        let during = guest.pause();
        guest.send(Command::Reboot).unwrap();
        guest.order(Order::Seal { attempt, hold }).unwrap();
        match commits {
            true => guest.commit(attempt, destination, 0),
            false => drop(guest.order(Order::Unseal(attempt)).unwrap()),
        }
        assert!(guest.state().epoch > during);
        guest.resume(during).unwrap();
        assert_eq!(guest.state().admission(), Admission::Reset);
    }
}

#[test]
fn a_sealed_authority_is_frozen_with_its_timers() {
    let mut guest = Guest::new();
    let epoch = stamp(guest.send(pause(Some(SECOND))));
    let (attempt, destination) = guest.begin();
    guest.seal(attempt);
    let sealed = guest.state().clone();

    for command in [pause(None), Command::Resume { epoch }, Command::Withdraw, Command::Reboot] {
        assert_eq!(guest.send(command), Err(Refusal::SwitchingOver));
    }
    for order in [Order::Delete, Order::Reboot, Order::Abandon(attempt)] {
        assert_eq!(guest.order(order), Err(Refusal::SwitchingOver));
    }
    assert_eq!(guest.order(Order::Unseal(AttemptId(0))), Err(Refusal::WrongAttempt));
    guest.order(Order::EngineGone).unwrap();
    guest.authority.advance(60 * SECOND);
    assert_eq!(guest.state(), &sealed);

    guest.commit(attempt, destination, 0);
    assert_eq!(guest.state().next_lapse(), Some(SECOND));
}

#[test]
fn a_final_pause_that_was_broken_cannot_be_sealed() {
    let mut guest = Guest::new();
    let (attempt, _) = guest.begin();
    let hold = stamp(guest.order(Order::HoldForMigration(attempt)));
    guest.order(Order::EngineGone).unwrap();
    assert!(guest.runs());
    guest.order(Order::HoldForMigration(attempt)).unwrap();
    assert_eq!(guest.order(Order::Seal { attempt, hold }), Err(Refusal::HoldLapsed(hold)));
}

#[test]
fn a_capture_and_the_final_pause_exclude_each_other() {
    let mut guest = Guest::new();
    let snapshot = || Command::Snapshot { host: "a".into() };
    let (attempt, _) = guest.begin();
    let capture = stamp(guest.send(snapshot()));
    assert_eq!(guest.order(Order::HoldForMigration(attempt)), Err(Refusal::Capturing));
    guest.order(Order::Release(capture)).unwrap();
    guest.order(Order::HoldForMigration(attempt)).unwrap();
    assert_eq!(guest.send(snapshot()), Err(Refusal::SwitchingOver));
}

#[test]
fn an_attempt_that_was_abandoned_never_begins() {
    let mut guest = Guest::new();
    let ticket = guest.ticket();
    guest.order(Order::Abandon(ticket.attempt)).unwrap();
    assert_eq!(guest.order(Order::Begin(ticket)), Err(Refusal::WrongAttempt));
}

#[test]
fn an_attempt_that_was_abandoned_under_anothers_seal_never_begins() {
    let mut guest = Guest::new();
    let ticket = guest.ticket();
    let (other, _) = guest.begin();
    guest.seal(other);
    guest.order(Order::Abandon(ticket.attempt)).unwrap();
    guest.order(Order::Unseal(other)).unwrap();
    assert_eq!(guest.order(Order::Begin(ticket)), Err(Refusal::WrongAttempt));
}

#[test]
fn a_ticket_from_before_a_move_is_refused() {
    let mut guest = Guest::new();
    let ticket = guest.ticket();
    guest.migrate();
    assert_eq!(guest.order(Order::Begin(ticket)), Err(Refusal::WrongAttempt));
}

#[test]
fn of_activation_and_shutting_out_the_first_is_final() {
    let mut guest = Guest::new();
    let (attempt, mut destination) = guest.begin();
    assert_eq!(destination.order(&Order::Activate(attempt)), Err(Refusal::WrongAttempt));
    guest.seal(attempt);
    destination.arrive(guest.authority.parcel(0).unwrap()).unwrap();

    let (activate, shut_out) = (Order::Activate(attempt), Order::ShutOut(attempt));
    for (first, second) in [(&activate, &shut_out), (&shut_out, &activate)] {
        let mut copy = destination.clone();
        copy.order(first).unwrap();
        assert_eq!(copy.order(second), Err(Refusal::WrongAttempt));
        assert_eq!(copy.state().tenure.has_right(), *first == activate);
    }
}

#[test]
fn a_copy_takes_only_its_own_attempts_parcel() {
    let mut guest = Guest::new();
    let (_, mut stale) = guest.begin();
    let (attempt, _) = guest.begin();
    guest.seal(attempt);
    assert_eq!(stale.arrive(guest.authority.parcel(0).unwrap()), Err(Refusal::WrongAttempt));
}
