//! Which machine has a name, when the ledger has forgotten and hosts give that back.

use stillpoint_protocol::MachineFacts;
use stillpoint_protocol::record::Entry;
use stillpoint_state::gathering::{Stage, set_stage};
use stillpoint_state::hosts::holder;
use stillpoint_state::hosts::intent::{Intent, amend};

use super::*;
use crate::hosts::machine::judge;

fn machine(number: u64) -> HostFacts {
    let (boot, system, folder, cards) = (number, number, number, number);
    let machine = MachineFacts { boot, system, folder, cards, ..MachineFacts::default() };
    HostFacts { address: format!("10.0.0.{number}:1"), machine, ..HostFacts::default() }
}

fn rebooted(number: u64) -> HostFacts {
    let mut facts = machine(number);
    facts.machine.boot += 100;
    facts
}

impl Fleet {
    /// With these machines as host a, one after another.
    fn held_by(machines: &[HostFacts]) -> Self {
        let mut fleet = Self::new(&[("b", 8)]);
        machines.iter().for_each(|facts| fleet.file(facts));
        fleet
    }

    fn file(&mut self, facts: &HostFacts) {
        let other = self.host("b").record.as_ref().unwrap().record.clone();
        let rivals = holder::first_rivals(&self.view, "a", facts);
        let record = HostRecord { facts: facts.clone(), rivals, ..other };
        self.edit(|edit| {
            edit.put(Key::Host("a".into()), &record);
            holder::note(edit, "a", &record);
        });
    }

    fn lets_in(&self, facts: &HostFacts) -> bool {
        holder::check(&self.view, "a", facts, false).is_ok()
    }

    fn rebuilt_from(entries: &[Entry]) -> Self {
        let mut fleet = Self::new(&[("b", 8)]);
        fleet.restore(entries);
        fleet.edit(|edit| set_stage(edit, Stage::Gathered));
        fleet
    }
}

#[test]
fn a_lost_ledger_lets_in_only_the_latest_machine_also_after_its_reboot() {
    let stale = Fleet::held_by(&[machine(1)]).share("b");
    let fresh = Fleet::held_by(&[machine(1), machine(2)]).share("b");
    for [first, second] in [[&stale, &fresh], [&fresh, &stale]] {
        let mut fleet = Fleet::rebuilt_from(first);
        fleet.restore(second);
        let machines = [machine(1), machine(2), rebooted(2), machine(3)];
        assert_eq!(machines.map(|it| fleet.lets_in(&it)), [false, true, true, false]);
    }
}

#[test]
fn a_name_that_was_drained_or_has_been_retired_passes_on_after_a_lost_ledger() {
    let mut drained = Fleet::held_by(&[machine(1)]);
    drained.drain(&["a"], DrainRecord::default());
    assert!(!Fleet::rebuilt_from(&drained.share("b")).lets_in(&machine(2)));
    drained.change_intent("a", 0, |intent| intent.cordons[0].found_safe = true);
    let mut reinstated = Fleet::held_by(&[machine(1)]);
    reinstated.change_intent("a", 0, Intent::reinstate);
    for old in [drained, reinstated] {
        let mut fleet = Fleet::rebuilt_from(&old.share("b"));
        assert!(fleet.lets_in(&machine(2)));
        fleet.file(&machine(2));
        assert!(fleet.host("a").is_one_machine());
    }
}

#[test]
fn an_empty_machine_that_was_believed_loses_the_name_when_a_carrier_returns() {
    let forgotten = Fleet::held_by(&[machine(1)]).share("b");
    let mut fleet = Fleet::held_by(&[machine(2)]);
    let mistaken = fleet.share("b");
    for entries in [&forgotten, &mistaken] {
        fleet.restore(entries);
        assert!(!fleet.host("a").is_up() && fleet.view.awaits("a"));
        assert!(fleet.lets_in(&machine(1)) && !fleet.lets_in(&machine(2)));
    }
}

#[test]
fn a_machine_with_guests_keeps_the_name_and_the_forgotten_one_is_its_rival() {
    let forgotten = Fleet::held_by(&[machine(1)]).share("b");
    let mut believed = Fleet::held_by(&[machine(2)]);
    believed.add_guest("a", 1);
    believed.restore(&forgotten);
    let mut later = Fleet::rebuilt_from(&forgotten);
    later.file(&machine(2));
    let mut lost_again = Fleet::rebuilt_from(&later.share("b"));
    lost_again.file(&machine(2));
    for fleet in [believed, later, lost_again] {
        assert!(fleet.host("a").is_up() && !fleet.host("a").is_one_machine());
    }
}

#[test]
fn an_entry_from_before_a_reboot_or_a_retirement_unseats_nobody() {
    let forgotten = Fleet::held_by(&[rebooted(1), machine(1)]).share("b");
    let mut same = Fleet::held_by(&[rebooted(1)]);
    same.restore(&forgotten);
    let mut old = Fleet::held_by(&[rebooted(1), machine(1)]);
    old.change_intent("a", 0, Intent::reinstate);
    let mut successor = Fleet::held_by(&[machine(2)]);
    successor.restore(&old.share("b"));
    for fleet in [same, successor] {
        assert!(fleet.host("a").is_usable() && fleet.host("a").is_one_machine());
    }
}

#[test]
fn an_old_ledger_lets_in_the_successor_of_a_machine_that_was_retired_since() {
    let mut fleet = Fleet::held_by(&[machine(1)]);
    fleet.edit(|edit| {
        let (view, host) = (edit.view, &edit.view.hosts["a"]);
        amend(edit, host, 0, |intent| intent.retire(view, host, false));
    });
    fleet.change_intent("a", 0, Intent::reinstate);
    let mut old = Fleet::held_by(&[machine(1)]);
    old.add_guest("a", 1);
    old.restore(&fleet.share("b"));
    assert!(old.edit(|edit| judge(edit, "a", &machine(2), false)).is_ok());
    assert!(old.lets_in(&machine(2)) && old.view.awaits("a"));
}
