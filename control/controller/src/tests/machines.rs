//! Which machine gets a name, on ledgers that are old.

use stillpoint_protocol::{MachineFacts, RescueReport};
use stillpoint_state::guests::rescues::obstacle;

use super::*;
use crate::hosts::machine::judge;

fn machine(number: u64) -> HostFacts {
    let machine =
        MachineFacts { boot: number, system: number, folder: number, ..MachineFacts::default() };
    HostFacts { address: format!("10.0.0.{number}:1"), machine, ..HostFacts::default() }
}

impl Fleet {
    fn rewrite(&mut self, change: impl FnOnce(&mut HostRecord)) {
        let mut record = self.host("a").record.as_ref().unwrap().record.clone();
        change(&mut record);
        self.edit(|edit| edit.put(Key::Host("a".into()), &record));
    }

    fn admits(&mut self, facts: &HostFacts, has_guests: bool) -> bool {
        self.edit(|edit| judge(edit, "a", facts, has_guests)).is_ok()
    }
}

fn loaded() -> Fleet {
    let mut fleet = Fleet::new(&[("a", 8)]);
    fleet.add_guest("a", 1);
    fleet
}

#[test]
fn a_record_without_signs_believes_its_address_or_a_machine_with_guests() {
    let mut fleet = loaded();
    assert!(fleet.admits(&HostFacts { address: "a:1".into(), ..machine(1) }, false));
    assert!(!fleet.admits(&machine(2), true));
    fleet.silence("a");
    assert!(!fleet.admits(&machine(3), false));
    assert!(fleet.admits(&machine(2), true));
    assert!(fleet.host("a").is_one_machine());
}

#[test]
fn a_ledger_from_before_a_machine_was_replaced_takes_the_new_ones_guests() {
    let mut fleet = loaded();
    fleet.rewrite(|record| (record.facts, record.audited) = (machine(1), Incarnation(7)));
    assert!(!fleet.admits(&machine(2), true));
    fleet.silence("a");
    assert!(!fleet.admits(&machine(3), false));
    assert!(fleet.admits(&machine(2), true));
}

#[test]
fn a_known_second_machine_gains_nothing_from_a_restart_of_the_ledger() {
    let mut fleet = loaded();
    fleet.rewrite(|record| record.facts = machine(1));
    assert!(!fleet.admits(&machine(2), true));
    fleet.rewrite(|record| (record.silent, record.audited) = (true, Incarnation(7)));
    assert!(!fleet.admits(&machine(2), true) && !fleet.host("a").is_one_machine());

    // Its guests have ended.
    assert!(!fleet.admits(&machine(2), false) && fleet.host("a").is_one_machine());
}

#[test]
fn an_empty_machine_cannot_take_back_a_name_that_it_has_just_passed_on() {
    let mut fleet = Fleet::new(&[("a", 8)]);
    fleet.rewrite(|record| record.facts = machine(1));
    assert!(!fleet.admits(&machine(2), false));
    assert!(fleet.admits(&machine(2), true));
    assert!(!fleet.admits(&machine(1), false));
}

#[test]
fn a_name_that_stands_for_a_last_copy_does_not_pass_to_another_machine() {
    let mut fleet = Fleet::new(&[("a", 8)]);
    fleet.rewrite(|record| (record.facts, record.silent) = (machine(1), true));
    let mut lost = GuestRecord::new(fleet.new_guest(1), "a".into(), 0, Life::Lost);
    for (rescued, is_admitted) in [(Some("a.g1.2".to_owned()), false), (None, true)] {
        lost.rescued = rescued;
        fleet.edit(|edit| edit.put(Key::Guest(lost.facts.id), &lost));
        assert_eq!(fleet.admits(&machine(2), false), is_admitted);
    }
}

#[test]
fn without_a_card_a_new_address_is_no_reboot_of_a_host_that_has_guests() {
    for (cards, has_a_guest, is_admitted) in [(0, true, false), (0, false, true), (5, true, true)] {
        let mut fleet = if has_a_guest { loaded() } else { Fleet::new(&[("a", 8)]) };
        let (mut first, mut next) = (machine(1), machine(2));
        first.machine.cards = cards;
        next.machine = MachineFacts { boot: 2, ..first.machine.clone() };
        fleet.rewrite(|record| (record.facts, record.silent) = (first.clone(), true));
        assert_eq!(fleet.admits(&next, false), is_admitted, "{cards} {has_a_guest}");
        assert!(fleet.admits(&HostFacts { address: first.address, ..next }, false));
    }
}

/// See `journal/bugs/limits-of-fencing.md`.
#[test]
#[should_panic(expected = "the clone passes")]
fn a_clone_with_all_the_marks_of_a_cut_off_host_is_not_its_reboot() {
    let (mut fleet, first) = (loaded(), machine(1));
    let clone =
        HostFacts { machine: MachineFacts { boot: 2, ..first.machine.clone() }, ..first.clone() };
    fleet.rewrite(|record| (record.facts, record.silent) = (first.clone(), true));
    assert!(!fleet.admits(&clone, false), "the clone passes");
}

#[test]
fn a_saved_copy_blocks_its_host_before_the_ledger_knows_that_its_guest_is_lost() {
    let mut fleet = Fleet::new(&[("a", 8), ("b", 8)]);
    let guest = fleet.new_guest(1);
    let snapshot = "a.g1.2".into();
    let rescues =
        [RescueReport { snapshot, guest: guest.clone(), generation: 0, epoch: 2, lost_with: None }];
    // In the second it has made another move.
    for (generation, blocks) in [(1, true), (2, false)] {
        let live = GuestRecord::new(guest.clone(), "b".into(), generation, Life::Live);
        fleet.edit(|edit| edit.put(Key::Guest(guest.id), &live));
        assert_eq!(obstacle(&fleet.view, fleet.host("a"), Some(&rescues)).is_some(), blocks);
    }
}

#[test]
fn the_other_saved_copy_is_the_last_once_the_tracked_ones_host_is_retired() {
    let mut fleet = Fleet::new(&[("a", 8), ("b", 8)]);
    let mut lost = GuestRecord::new(fleet.new_guest(1), "b".into(), 0, Life::Lost);
    lost.rescued = Some("b.g1.2".into());
    fleet.edit(|edit| edit.put(Key::Guest(lost.facts.id), &lost));
    let (snapshot, guest) = ("a.g1.2".into(), lost.facts.clone());
    let rescues = [RescueReport { snapshot, guest, generation: 0, epoch: 2, lost_with: None }];
    fleet.change_intent("b", 0, |intent| intent.retired = true);
    assert!(obstacle(&fleet.view, fleet.host("a"), Some(&rescues)).is_some());
}
