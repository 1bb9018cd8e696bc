mod history;

use std::time::Duration;

use stillpoint_handoff::{Landing, Verdict};
use stillpoint_state::attempts::is_movable;
use stillpoint_state::gathering::{Account, Stage, set_stage};
use stillpoint_state::guests::life::{set_deleted, set_life};

use super::*;
use crate::attempts::oversee::is_lost;
use crate::trim::trim;

fn under_way() -> (Fleet, GuestId, Attempt) {
    let mut fleet = Fleet::new(&[("a", 8), ("b", 8), ("c", 8)]);
    let guest = fleet.add_guest("a", 2);
    let attempt = fleet.start(guest, "b");
    (fleet, guest, attempt)
}

/// Used and reserved GiB on a and on b.
fn room(fleet: &Fleet) -> [(u64, u64); 2] {
    ["a", "b"]
        .map(|name| (fleet.host(name).used_bytes / GIB, fleet.host(name).reserved_bytes / GIB))
}

fn free_seats(fleet: &Fleet) -> usize {
    fleet.view.seats.free(Pool::Fleet, 100, 7).count()
}

#[test]
fn each_copy_is_counted_until_its_host_says_that_it_is_gone() {
    let (mut fleet, guest, attempt) = under_way();
    assert_eq!((room(&fleet), free_seats(&fleet)), ([(2, 0), (0, 2)], 99));
    fleet.hear(&attempt, Side::Destination, Mark::Ran);
    assert_eq!((room(&fleet), free_seats(&fleet)), ([(0, 2), (2, 0)], 100));
    assert_eq!(fleet.placement(guest), ("b", 1, Life::Live));
    assert!(!fleet.host("a").is_vacant());
    fleet.hear(&attempt, Side::Source, Mark::Left);
    assert_eq!(room(&fleet), [(0, 0), (2, 0)]);
    assert!(fleet.host("a").is_vacant() && fleet.view.open.is_empty());
}

#[test]
fn after_an_abort_the_guest_may_move_again_without_the_destinations_word() {
    let (mut fleet, guest, attempt) = under_way();
    fleet.abort(&attempt);
    fleet.decide(&attempt, |decision| assert!(!decision.clear(NOW)));
    assert!(!is_movable(&fleet.view, &fleet.view.guests[&guest]), "it may still be copied");
    fleet.hear(&attempt, Side::Source, Mark::Kept);
    assert!(is_movable(&fleet.view, &fleet.view.guests[&guest]));
    assert_eq!(room(&fleet), [(2, 0), (0, 2)]);
    fleet.hear(&attempt, Side::Destination, Mark::Dropped);
    assert_eq!(room(&fleet), [(2, 0), (0, 0)]);
}

#[test]
fn the_placement_follows_where_the_guest_landed_and_not_the_outcome() {
    let (mut fleet, guest, attempt) = under_way();
    // As a controller of version 0.3 decides on the source's word.
    let stored =
        r#"{"recorder":null,"verdict":"committed","source":{"mark":"given"},"destination":null}"#;
    fleet.decide(&attempt, |decision| *decision = serde_json::from_str(stored).unwrap());
    assert_eq!((fleet.placement(guest), free_seats(&fleet)), (("a", 0, Life::Live), 100));
    assert!(!is_movable(&fleet.view, &fleet.view.guests[&guest]));
    fleet.hear(&attempt, Side::Source, Mark::Kept);
    let decision = &fleet.view.attempts[&attempt.ticket.attempt].decision;
    assert_eq!(
        (decision.verdict(), decision.landed()),
        (Some(Verdict::Committed), Some(Landing::Source))
    );
    assert_eq!(fleet.placement(guest), ("a", 0, Life::Live));
}

#[test]
fn a_commit_of_format_1_that_nobody_acted_on_gives_the_placement_back() {
    let (mut fleet, guest, attempt) = under_way();
    let stored = r#"{"chooser":null,"verdict":"committed","source":null,"destination":null}"#;
    fleet.decide(&attempt, |decision| *decision = serde_json::from_str(stored).unwrap());
    let moved = GuestRecord::new(attempt.guest.clone(), "b".into(), 1, Life::Live);
    fleet.edit(|edit| edit.put(Key::Guest(guest), &moved));
    fleet.hear(&attempt, Side::Source, Mark::Kept);
    assert_eq!(fleet.placement(guest), ("a", 0, Life::Live));
}

#[test]
fn a_copy_that_goes_on_after_an_abort_is_a_move_of_its_own() {
    let (mut fleet, guest, attempt) = under_way();
    // As a ledger does that has lost the clearance unnoticed.
    fleet.abort(&attempt);
    fleet.hear(&attempt, Side::Destination, Mark::Ran);
    assert_eq!(fleet.placement(guest), ("b", 1, Life::Live));
    let outcomes = fleet.view.attempts.values().map(|record| record.decision.verdict());
    assert_eq!(Vec::from_iter(outcomes), [Some(Verdict::Aborted), Some(Verdict::Committed)]);
}

#[test]
fn a_late_word_on_a_trimmed_attempt_does_not_move_the_guest_back() {
    let (mut fleet, guest, first) = under_way();
    fleet.complete(&first);
    let second = fleet.start(guest, "c");
    fleet.complete(&second);
    let hour = Duration::from_secs(3600);
    assert!(fleet.edit(|edit| trim(edit, hour, Instant::now())).is_some());
    assert_eq!(fleet.view.attempts.len(), 2);
    assert!(fleet.edit(|edit| trim(edit, hour, Instant::now() + hour)).is_none());
    assert!(fleet.view.attempts.is_empty() && fleet.view.chronicle.is_empty());

    fleet.hear(&first, Side::Destination, Mark::Ran);
    assert_eq!(fleet.placement(guest), ("c", 2, Life::Live));
}

#[test]
fn an_empty_ledger_rebuilds_an_attempt_and_may_not_choose_its_verdict() {
    let (_, guest, attempt) = under_way();
    let mut fleet = Fleet::new(&[]);
    fleet.abort(&attempt);
    fleet.decide(&attempt, |decision| assert!(!decision.clear(NOW)));
    assert!(fleet.view.attempts[&attempt.ticket.attempt].is_undecided());
    assert_eq!(fleet.placement(guest), ("a", 0, Life::Live));
}

#[test]
fn a_guest_that_only_a_rebuilt_attempt_puts_on_a_host_was_never_seen_there() {
    let (_, guest, attempt) = under_way();
    let mut fleet = Fleet::new(&[("a", 8), ("b", 8)]);
    let agreed = Account { incarnation: NOW, agreed_at: Some(0), ..Account::default() };
    fleet.edit(|edit| edit.put(Key::Account("b".into()), &agreed));
    let seen = fleet.new_guest(1);
    let seen = GuestRecord::new(GuestFacts { id: GuestId(99), ..seen }, "b".into(), 0, Life::Lost);
    fleet.edit(|edit| edit.put(Key::Guest(seen.facts.id), &seen));
    fleet.complete(&attempt);
    fleet.edit(|edit| set_life(edit, &edit.view.guests[&guest], Life::Lost));
    assert_eq!(fleet.placement(guest), ("b", 1, Life::Lost));
    let is_lost = |id| fleet.view.is_lost(&fleet.view.guests[&id]);
    assert_eq!([seen.facts.id, guest].map(is_lost), [true, false]);
}

#[test]
fn a_host_cannot_change_the_terms_of_a_recorded_attempt() {
    let (mut fleet, _, mut attempt) = under_way();
    attempt.ticket.to = "c".into();
    fleet.edit(|edit| amend(edit, &attempt, 0, |_| {})).unwrap_err();
}

#[test]
fn seats_are_below_the_limit_and_each_is_offered_once() {
    let fleet = Fleet::new(&[]);
    for (limit, dice) in [(1, u64::MAX), (64, 3), (65, 1 << 32), (5000, 0x1234_5678_9abc)] {
        let mut seats: Vec<u32> =
            fleet.view.seats.free(Pool::Fleet, limit, dice).map(|seat| seat.number).collect();
        seats.sort_unstable();
        assert_eq!(seats, Vec::from_iter(0..limit));
    }
}

#[test]
fn a_deleted_guest_was_lost_in_its_move_only_if_it_was_known_to_be_lost() {
    let cases = [
        (Life::Lost, Stage::Gathered, true),
        (Life::Live, Stage::Gathered, false),
        // It may be on a host that has not answered.
        (Life::Lost, Stage::Gathering, false),
    ];
    for (life, stage, was_lost) in cases {
        let (mut fleet, guest, attempt) = under_way();
        fleet.edit(|edit| set_stage(edit, stage));
        fleet.abort(&attempt);
        fleet.hear(&attempt, Side::Source, Mark::NoTrace);
        fleet.edit(|edit| set_life(edit, &edit.view.guests[&guest], life));
        fleet.edit(|edit| set_deleted(edit, &edit.view.guests[&guest]));
        fleet.hear(&attempt, Side::Destination, Mark::Dropped);
        let record = &fleet.view.attempts[&attempt.ticket.attempt];
        assert_eq!(is_lost(&fleet.view, record), Some(was_lost), "{life:?}, {stage:?}");
    }
}

#[test]
fn a_guest_that_is_recorded_with_its_destinations_saved_copy_was_lost_in_its_move() {
    let (mut fleet, guest, attempt) = under_way();
    fleet.edit(|edit| set_stage(edit, Stage::Gathered));
    fleet.hear(&attempt, Side::Source, Mark::NoTrace);
    fleet.hear(&attempt, Side::Destination, Mark::Saved);
    let saved = GuestRecord::new(attempt.guest.clone(), "b".into(), 0, Life::Lost);
    fleet.edit(|edit| edit.put(Key::Guest(guest), &saved));
    assert_eq!(is_lost(&fleet.view, &fleet.view.attempts[&attempt.ticket.attempt]), Some(true));
}

#[test]
fn a_settled_attempt_keeps_its_place_in_the_log_when_a_late_report_is_added() {
    let (mut fleet, _, attempt) = under_way();
    fleet.complete(&attempt);
    let places = |fleet: &Fleet| Vec::from_iter(fleet.view.finished.keys().cloned());
    let before = places(&fleet);
    for sent_bytes in [1, 2] {
        let figures = stillpoint_api::Progress { sent_bytes, ..Default::default() };
        fleet
            .edit(|edit| amend(edit, &attempt, 0, |it| it.absorb(Side::Source, &figures)))
            .unwrap();
    }
    assert_eq!((before.len(), places(&fleet)), (1, before));
}

#[test]
fn a_report_from_within_the_final_pause_does_not_erase_its_figures_if_it_comes_last() {
    let (mut fleet, _, attempt) = under_way();
    let during = stillpoint_api::Progress { sent_bytes: 9, ..Default::default() };
    let (blackout_ms, stall_ms) = (Some(5.0), Some(5.0));
    let after = stillpoint_api::Progress { blackout_ms, stall_ms, ..during.clone() };
    for figures in [&after, &during] {
        fleet.edit(|edit| amend(edit, &attempt, 0, |it| it.absorb(Side::Source, figures))).unwrap();
    }
    assert_eq!(fleet.view.attempts[&attempt.ticket.attempt].progress, Some(after));
}
