//! Lost replies: repeats, withdrawals and the window of receipts.

mod common;

use common::*;
use proptest::prelude::*;
use stillpoint_runstate::*;

#[test]
fn a_repeat_gets_the_first_answer_and_does_not_act_even_after_a_move() {
    for command in [pause(None), Command::Suspend, Command::Reboot] {
        let mut guest = Guest::new();
        let request = Request::new("once", command);
        let first = guest.submit(&request);
        let epoch = stamp(first.clone());
        drop((guest.resume(epoch), guest.send(Command::Wake { epoch })));
        guest.authority.reset_finished();
        guest.migrate();
        assert_eq!(guest.submit(&request), first);
        assert!(guest.runs());
    }
}

#[test]
fn a_repeated_snapshot_names_the_host_that_took_it() {
    let mut guest = Guest::new();
    let on = |host: &str| Request::new("backup", Command::Snapshot { host: host.into() });
    let epoch = stamp(guest.submit(&on("a")));
    guest.order(Order::Release(epoch)).unwrap();
    guest.migrate();
    assert_eq!(guest.submit(&on("b")), Ok(Answer::CapturedBefore { epoch, host: "a".into() }));
}

#[test]
fn an_id_cannot_be_used_for_another_command() {
    let mut guest = Guest::new();
    let epoch = stamp(guest.submit(&Request::new("id", pause(None))));
    let resume = Request::new("id", Command::Resume { epoch });
    assert_eq!(guest.submit(&resume), Err(Refusal::RequestIdReused));
    assert!(!guest.runs());
}

#[test]
fn an_id_cannot_be_used_for_another_ttl_while_its_hold_lasts() {
    let (mut guest, short) = (Guest::new(), Some(std::time::Duration::from_secs(2)));
    let held = guest.submit(&Request::new("job", pause(short)));
    let epoch = stamp(held.clone());
    let renew = |id, ttl| Request::new(id, Command::Renew { epoch, ttl });
    guest.submit(&renew("earlier", None)).unwrap();
    let renewed = guest.submit(&renew("later", short));
    guest.migrate();
    assert_eq!(guest.submit(&Request::new("job", pause(None))), Err(Refusal::RequestIdReused));
    assert_eq!(guest.submit(&renew("later", None)), Err(Refusal::RequestIdReused));
    assert_eq!(guest.submit(&Request::new("job", pause(short))), held);
    assert_eq!(guest.submit(&renew("later", short)), renewed);
    assert_eq!(guest.submit(&renew("earlier", None)), renewed);
}

#[test]
fn an_earlier_renewals_id_is_refused_with_another_ttl_also_after_a_move_and_the_holds_end() {
    let (mut guest, short) = (Guest::new(), Some(std::time::Duration::from_secs(2)));
    let epoch = stamp(guest.submit(&Request::new("job", pause(short))));
    let renew = |id, ttl| Request::new(id, Command::Renew { epoch, ttl });
    let first = guest.submit(&renew("earlier", short));
    guest.submit(&renew("later", short)).unwrap();
    let check = |guest: &mut Guest| {
        assert_eq!(guest.submit(&renew("earlier", None)), Err(Refusal::RequestIdReused));
        assert_eq!(guest.submit(&Request::new("job", pause(None))), Err(Refusal::RequestIdReused));
        assert_eq!(guest.submit(&renew("earlier", short)), first);
    };
    check(&mut guest);
    guest.migrate();
    check(&mut guest);
    guest.resume(epoch).unwrap();
    check(&mut guest);
}

#[test]
fn a_cancel_works_before_and_after_its_pause() {
    let request = Request::new("late", pause(None));
    let cancel = Request::new("cancel", Command::CancelPause { request_id: "late".into() });
    for order in [[&request, &cancel], [&cancel, &request]] {
        let mut guest = Guest::new();
        order.into_iter().for_each(|request| drop(guest.submit(request)));
        assert!(guest.runs());
    }
}

proptest! {
    #[test]
    fn a_withdrawal_never_ends_the_hold_of_a_retry(
        order in Just(vec![0, 0, 1, 1, 2]).prop_shuffle(),
    ) {
        let messages = [
            delivered("id", 1, pause(None)),
            delivered("id", 1, Command::Withdraw),
            delivered("id", 2, pause(None)),
        ];
        let mut guest = Guest::new();
        let answers: Vec<_> = order.iter().map(|index| guest.submit(&messages[*index])).collect();
        let retry = order.iter().position(|index| *index == 2).unwrap();
        prop_assert!(guest.resume(stamp(answers[retry].clone())).is_ok());
        prop_assert!(guest.runs());
    }

    #[test]
    fn no_hold_stays_when_every_delivery_is_withdrawn(
        order in Just((0..12).collect::<Vec<u128>>()).prop_shuffle(),
        moves_at in 0..12usize,
    ) {
        let mut guest = Guest::new();
        for (step, message) in order.into_iter().enumerate() {
            let command = if message % 2 == 0 { pause(None) } else { Command::Withdraw };
            drop(guest.submit(&delivered("id", message / 4, command)));
            if step == moves_at {
                guest.migrate();
            }
        }
        prop_assert!(guest.runs());
    }

    /// The guest remembers little, and its receipts cross in arbitrary pieces. A twin that never
    /// moves shows what it must still know.
    #[test]
    fn a_move_forgets_nothing_and_what_is_forgotten_is_refused(
        window in 1..8usize,
        moves in prop::collection::vec(prop::collection::vec(0..10u8, 1..4), 1..4),
    ) {
        let mut guest = Guest::remembering(window);
        let mut sent = Vec::new();
        for bursts in moves {
            let (attempt, mut destination) = guest.begin();
            let mut position = 0;
            for burst in bursts {
                let batch = guest.authority.receipts_since(position);
                position = batch.end();
                destination.absorb_receipts(batch.clone()).unwrap();
                destination.absorb_receipts(batch).unwrap();
                for _ in 0..burst {
                    let seen_epoch = Some(guest.state().epoch);
                    let request = Request::new(sent.len().to_string(), Command::Reboot);
                    let request = Request { seen_epoch, ..request };
                    prop_assert!(guest.submit(&request).is_ok());
                    guest.authority.reset_finished();
                    sent.push(request);
                }
            }
            let mut twin = guest.authority.clone();
            guest.seal(attempt);
            guest.commit(attempt, destination, position);
            for request in &sent {
                prop_assert_eq!(guest.submit(request).ok(), twin.submit(request).ok());
                prop_assert!(guest.runs(), "a repeat acted again");
            }
        }
    }
}

#[test]
fn a_pause_that_arrives_after_its_withdrawal_is_forgotten_is_too_old() {
    let mut guest = Guest::remembering(2);
    guest.submit(&delivered("id", 1, Command::Withdraw)).unwrap();
    let hold = guest.pause();
    guest.resume(hold).unwrap();
    let late = Request { seen_epoch: Some(0), ..delivered("id", 1, pause(None)) };
    assert_eq!(guest.submit(&late), Err(Refusal::TooOld(guest.state().epoch)));
}

#[test]
fn a_hold_that_outlives_its_receipt_still_answers_a_repeat() {
    let mut guest = Guest::remembering(1);
    let request = Request::new("long", pause(None));
    let epoch = stamp(guest.submit(&request));
    guest.send(Command::Reboot).unwrap();
    assert_eq!(stamp(guest.submit(&request)), epoch);
}

#[test]
fn a_flood_of_refusals_does_not_shut_out_a_caller_who_is_up_to_date() {
    let mut guest = Guest::remembering(4);
    for _ in 0..20 {
        guest.resume(Epoch::MAX).unwrap_err();
    }
    let seen_epoch = Some(guest.state().epoch);
    guest.submit(&Request { seen_epoch, ..Request::new("id", pause(None)) }).unwrap();
}

#[test]
fn a_hold_lasts_until_the_last_of_any_number_of_deliveries_is_withdrawn() {
    for tries in [1, 15, 16, 17, 40] {
        let mut guest = Guest::new();
        for delivery in (1..=tries).chain(1..=tries) {
            assert_eq!(stamp(guest.submit(&delivered("id", delivery, pause(None)))), 1);
        }
        guest.migrate();
        for delivery in (1..=tries + 3).rev() {
            assert!(!guest.runs(), "{delivery} of {tries} deliveries stand");
            guest.submit(&delivered("id", delivery, Command::Withdraw)).unwrap();
            guest.submit(&delivered("id", delivery, Command::Withdraw)).unwrap();
        }
        assert!(guest.runs(), "all {tries} deliveries were withdrawn");
    }
}

#[test]
fn a_repeated_pause_is_not_told_of_a_hold_that_another_has_broken() {
    let mut guest = Guest::new();
    let request = Request { caller: Some("job".into()), ..Request::new("id", pause(None)) };
    let hold = stamp(guest.submit(&request));
    guest.resume(hold).unwrap();
    assert_eq!(guest.submit(&request), Err(Refusal::Cancelled));
}

#[test]
fn a_group_is_withdrawn_whole_and_a_trip_alone_however_many_there_are() {
    for tries in [1, 2, 20] {
        let mut guest = Guest::new();
        let mut send = |group: u128, trip, command| {
            let request = delivered("p", group << 64 | trip, command);
            guest.submit(&Request { needs_hold: true, ..request }).map(|_| guest.runs())
        };
        for group in 1..=tries {
            (1..=3).for_each(|trip| assert_eq!(send(group, trip, pause(None)), Ok(false)));
        }
        for group in 1..=tries {
            assert_eq!(send(group, 2, Command::Withdraw), Ok(false));
            assert_eq!(send(group, 0, Command::Withdraw), Ok(group == tries));
            assert_eq!(send(group, 4, pause(None)), Err(Refusal::Cancelled));
        }
    }
}

#[test]
fn a_job_that_is_done_ends_its_hold_for_earlier_runs_but_not_for_later_ones_or_other_callers() {
    for (caller, done, stays) in [("job", 3, false), ("job", 2, true), ("other", 3, true)] {
        let mut guest = Authority::owner();
        let run = |caller: &str, number, command| Request {
            caller: Some(caller.into()),
            delivery: DeliveryId(number),
            ..Request::new("job", command)
        };
        for (caller, number) in [("job", 1), ("job", 2), (caller, 3)] {
            guest.submit(&run(caller, number, pause(None))).unwrap();
        }
        let end = Request { with_earlier_tries: true, ..run(caller, done, Command::Withdraw) };
        guest.submit(&end).unwrap();
        assert_eq!(guest.state().holds.len(), usize::from(stays));
    }
}
