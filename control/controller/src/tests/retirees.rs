//! Which guests a retired machine may still run, and what 0.3.0 leaves unnoted.

use stillpoint_state::gathering::{Stage, set_stage};
use stillpoint_state::guests::life::set_life;
use stillpoint_state::hosts::intent::{Intent, amend};
use stillpoint_state::hosts::retirees::{note_earlier, take_word};

use super::*;
use crate::guests::afresh::finish_replacement;
use crate::hosts::repair::bury;

impl Fleet {
    fn gathered() -> Self {
        let mut fleet = Self::new(&[("a", 8), ("b", 8)]);
        fleet.edit(|edit| set_stage(edit, Stage::Gathered));
        fleet
    }

    fn add_lost_guest(&mut self, host: &str) -> GuestId {
        let id = self.add_guest(host, 1);
        self.edit(|edit| set_life(edit, &edit.view.guests[&id], Life::Lost));
        id
    }

    /// Retires the machine of host a, which has this boot.
    fn retire_a(&mut self, boot: u64) {
        let mut record = self.host("a").record.as_ref().unwrap().record.clone();
        record.facts.machine.boot = boot;
        self.edit(|edit| edit.put(Key::Host("a".into()), &record));
        self.edit(|edit| {
            let (view, host) = (edit.view, &edit.view.hosts["a"]);
            amend(edit, host, 0, |intent| intent.retire(view, host, false));
        });
        self.edit(|edit| bury(edit, "a"));
    }

    /// Also gives its name to the next.
    fn replace_a(&mut self, boot: u64) {
        self.retire_a(boot);
        self.change_intent("a", 0, Intent::reinstate);
    }

    fn say_a_is_off(&mut self, guest: GuestId) {
        self.edit(|edit| take_word(edit, &edit.view.hosts["a"], &edit.view.guests[&guest], 0));
    }

    fn a_may_run(&self, guest: GuestId) -> bool {
        self.host("a").retiree_may_run(&self.view, &self.view.guests[&guest])
    }
}

#[test]
fn a_machine_that_was_booting_a_guest_afresh_may_run_that_guest() {
    let mut fleet = Fleet::gathered();
    let (lost, other) = (fleet.add_lost_guest("b"), fleet.add_lost_guest("b"));
    let mut successor = GuestRecord::new(fleet.new_guest(1), "a".into(), 0, Life::Starting);
    successor.replaces = Some(lost.into());
    fleet.edit(|edit| edit.put(Key::Guest(successor.facts.id), &successor));
    fleet.replace_a(7);
    assert!(fleet.a_may_run(lost) && !fleet.a_may_run(other));
}

#[test]
fn a_name_that_was_passed_on_without_a_note_is_suspected_of_no_later_loss() {
    let mut fleet = Fleet::gathered();
    let earlier = fleet.add_lost_guest("a");
    fleet.change_intent("a", 0, Intent::reinstate);
    assert!(fleet.a_may_run(earlier));
    fleet.edit(|edit| note_earlier(edit, 0));
    let later = fleet.add_lost_guest("a");
    assert!(fleet.a_may_run(earlier) && !fleet.a_may_run(later));
    assert_eq!(fleet.view.with_unnoted_retirees().count(), 0);
}

#[test]
fn a_machine_that_returns_empty_vouches_only_for_itself() {
    for has_word_of_first in [false, true] {
        let mut fleet = Fleet::gathered();
        fleet.add_guest("a", 1);
        fleet.replace_a(7);
        if has_word_of_first {
            fleet.change_intent("a", 0, |intent| intent.retirees.note_powered_off());
        }
        fleet.add_guest("a", 1);
        fleet.replace_a(8);
        fleet.change_intent("a", 0, |intent| intent.retirees.forget_boot(8));
        assert_eq!(fleet.host("a").intent.retirees.may_run_guests(), !has_word_of_first);
    }
}

#[test]
fn an_intent_from_a_ledger_that_missed_a_retirement_lets_no_retired_machine_in() {
    let (mut forgotten, mut fleet) = (Fleet::gathered(), Fleet::gathered());
    forgotten.add_guest("a", 1);
    forgotten.replace_a(7);
    fleet.change_intent("a", 100, |intent| intent.settings.vcpus = Some(4));
    fleet.restore(&[forgotten.view.carried.own("a").entry.clone()]);
    let intent = &fleet.host("a").intent;
    assert_eq!((intent.lives, intent.settings.vcpus), (1, Some(4)));
    assert!(intent.retirees.has_boot(7) && intent.retirees.may_run_guests());
}

#[test]
fn a_lost_guest_goes_once_an_old_controller_has_recorded_its_successors_start() {
    let mut fleet = Fleet::gathered();
    let (lost, facts) = (fleet.add_lost_guest("b"), fleet.new_guest(1));
    let (successor, old) = (Some(facts.id.into()), fleet.view.guests[&lost].record.clone());
    fleet.edit(|edit| edit.put(Key::Guest(lost), &GuestRecord { successor, ..old }));
    for (life, of_the_lost) in [(Life::Starting, Life::Lost), (Life::Live, Life::Deleted)] {
        let record = GuestRecord::new(facts.clone(), "a".into(), 0, life);
        fleet.edit(|edit| edit.put(Key::Guest(facts.id), &record));
        fleet.edit(finish_replacement);
        assert_eq!(fleet.view.guests[&lost].life, of_the_lost);
    }
    assert!(fleet.view.has_grave(lost) && fleet.view.guests[&facts.id].is_successor_of(lost));
}

#[test]
fn the_word_on_a_later_machine_clears_no_earlier_one_of_its_name() {
    let mut fleet = Fleet::gathered();
    let first = fleet.add_guest("a", 1);
    fleet.replace_a(7);
    let later = fleet.add_guest("a", 1);
    fleet.say_a_is_off(later);
    assert!(fleet.a_may_run(first));
    fleet.replace_a(8);
    fleet.say_a_is_off(later);
    assert!(fleet.a_may_run(first));
}

#[test]
fn the_word_on_the_only_machine_in_doubt_holds_for_all_its_guests() {
    let mut fleet = Fleet::gathered();
    let (first, second) = (fleet.add_guest("a", 1), fleet.add_guest("a", 1));
    fleet.replace_a(7);
    assert!(fleet.a_may_run(second));
    fleet.say_a_is_off(first);
    assert!(!fleet.a_may_run(second));
}

#[test]
fn the_word_on_a_spare_that_had_only_a_dead_guest_clears_no_earlier_machine() {
    for boots in [[7, 8], [0, 0]] {
        let mut fleet = Fleet::gathered();
        let first = fleet.add_guest("a", 1);
        fleet.replace_a(boots[0]);
        let dead = fleet.add_lost_guest("a");
        fleet.retire_a(boots[1]);
        fleet.say_a_is_off(dead);
        fleet.change_intent("a", 0, Intent::reinstate);
        assert!(fleet.a_may_run(first));
    }
}

#[test]
fn the_word_on_a_spare_that_has_come_back_clears_no_earlier_machine() {
    let mut fleet = Fleet::gathered();
    let first = fleet.add_guest("a", 1);
    fleet.replace_a(7);
    let later = fleet.add_guest("a", 1);
    fleet.replace_a(8);
    fleet.change_intent("a", 0, |intent| intent.retirees.forget_boot(8));
    fleet.say_a_is_off(later);
    assert!(fleet.a_may_run(first));
    fleet.change_intent("a", 0, |intent| intent.retirees.forget_boot(7));
    assert!(!fleet.a_may_run(first));
}

#[test]
fn a_machine_that_is_out_of_doubt_does_not_keep_the_word_on_a_later_one_from_holding() {
    let mut fleet = Fleet::gathered();
    fleet.replace_a(7);
    let (first, second) = (fleet.add_guest("a", 1), fleet.add_guest("a", 1));
    fleet.retire_a(0);
    fleet.say_a_is_off(first);
    fleet.change_intent("a", 0, Intent::reinstate);
    assert!(!fleet.a_may_run(second));
}

#[test]
fn a_guest_that_was_starting_on_a_retired_machine_is_lost_and_keeps_its_name() {
    let mut fleet = Fleet::gathered();
    let record = GuestRecord::new(fleet.new_guest(1), "a".into(), 0, Life::Starting);
    let id = record.facts.id;
    fleet.edit(|edit| edit.put(Key::Guest(id), &record));
    fleet.replace_a(7);
    assert_eq!(fleet.view.guests.get(&id).map(|it| it.life), Some(Life::Lost));
    assert!(fleet.a_may_run(id));
}
