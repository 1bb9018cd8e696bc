//! Deletions and lost guests that hosts give back, however late and in whichever order.

use std::time::Duration;

use stillpoint_protocol::Inventory;
use stillpoint_protocol::record::Entry;
use stillpoint_runstate::recovered_generation;
use stillpoint_state::gathering::{Stage, set_stage};
use stillpoint_state::guests::forgotten::noted_dead;
use stillpoint_state::guests::graves;
use stillpoint_state::guests::life::{set_deleted, set_life};
use stillpoint_state::guests::ownership::{superseded, surely_deleted};
use stillpoint_state::hosts::holder;

use super::repair::holding;
use super::*;
use crate::gathering;
use crate::trim::trim;

const HOSTS: [(&str, u64); 2] = [("a", 8), ("b", 8)];

impl Fleet {
    fn with_a_lost_guest() -> (Self, GuestId, Vec<Entry>) {
        let mut fleet = Self::new(&HOSTS);
        let id = fleet.add_guest("a", 1);
        fleet.edit(|edit| set_life(edit, &edit.view.guests[&id], Life::Lost));
        let entries = fleet.share("b");
        (fleet, id, entries)
    }

    fn recover_on(&mut self, id: GuestId, host: &str) {
        let facts = self.view.guests[&id].facts.clone();
        let back = GuestRecord::new(facts, host.into(), recovered_generation(0, 0), Life::Live);
        self.edit(|edit| edit.put(Key::Guest(id), &back));
    }

    fn delete(&mut self, id: GuestId) {
        self.edit(|edit| set_deleted(edit, &edit.view.guests[&id]));
    }

    fn lists(&self, id: GuestId) -> bool {
        self.view.guests.get(&id).is_some_and(|guest| guest.life != Life::Deleted)
    }

    fn trim_all(&mut self) {
        while self.edit(|edit| {
            trim(edit, Duration::ZERO, Instant::now());
            edit.is_full()
        }) {}
    }
}

#[test]
fn a_stale_carrier_brings_back_no_lost_guest_that_was_deleted_or_recovered_and_deleted() {
    for is_recovered in [false, true] {
        let (mut old, id, stale) = Fleet::with_a_lost_guest();
        if is_recovered {
            old.recover_on(id, "b");
            old.restore(&stale);
            assert_eq!(old.placement(id).2, Life::Live);
        }
        old.delete(id);
        let (fresh, both) = (old.share("b"), [stale.clone(), old.share("b")].concat());
        for order in [[&stale, &fresh], [&fresh, &stale], [&both, &both]] {
            let mut fleet = Fleet::new(&[]);
            order.into_iter().for_each(|entries| fleet.restore(entries));
            assert!(!fleet.lists(id));
        }

        // Much later, with nothing left of the deletion but the name.
        old.trim_all();
        old.edit(|edit| [Key::Grave(id), Key::Deletion(id)].map(|key| edit.delete(key)));
        old.restore(&stale);
        assert!(!old.lists(id));
    }
}

#[test]
fn a_guest_that_is_given_back_is_not_called_lost_while_a_host_is_awaited() {
    let (_, id, entries) = Fleet::with_a_lost_guest();
    let mut fleet = Fleet::new(&[("a", 8)]);
    fleet.edit(|edit| set_stage(edit, Stage::Gathered));
    fleet.restore(&Fleet::new(&HOSTS).share("a"));
    fleet.edit(|edit| gathering::note_agreement(edit, "a"));
    fleet.restore(&entries);
    assert!(fleet.lists(id) && !fleet.view.is_lost(&fleet.view.guests[&id]));
    fleet.change_intent("b", 0, |intent| intent.retired = true);
    assert!(fleet.view.is_lost(&fleet.view.guests[&id]));
}

#[test]
fn hosts_carry_a_bounded_number_of_deletions() {
    let mut fleet = Fleet::new(&HOSTS);
    for _ in 0..1200 {
        let id = fleet.add_guest("a", 1);
        fleet.delete(id);
    }
    fleet.trim_all();
    assert_eq!(fleet.view.share("a").count(), 1024 + 17 * HOSTS.len());
    assert!(fleet.view.was_deleted(GuestId(1200), 0) && !fleet.view.was_deleted(GuestId(1), 0));
}

#[test]
fn the_deletion_of_a_copy_from_before_a_recovery_does_not_end_the_guest() {
    for host in ["a", "b"] {
        let (mut fleet, id, _) = Fleet::with_a_lost_guest();
        fleet.recover_on(id, host);
        let inventory =
            Inventory { deleted: vec![id], deleted_at: vec![(id, 1)], ..holding(vec![]) };
        fleet.audit("a", &inventory);
        assert!(fleet.lists(id) && fleet.view.guests[&id].dispute.is_none());
        assert!(superseded(&fleet.view, "a", &inventory).contains(&id));
        assert_eq!(surely_deleted(&fleet.view, "a", &inventory), []);
    }
}

#[tokio::test(start_paused = true)]
async fn hosts_carry_the_latest_orders_and_each_bars_its_request_for_a_time() {
    let mut old = Fleet::new(&HOSTS);
    (1..=1200).for_each(|request| old.edit(|edit| edit.put(Key::Order(request), &request)));
    old.edit(|edit| set_stage(edit, Stage::Gathered));
    old.trim_all();
    let mut fleet = Fleet::new(&HOSTS);
    fleet.restore(&old.share("a"));
    assert_eq!(fleet.view.share("a").count(), 1024 + 17 * HOSTS.len() + 1, "with one batch");
    let is_barred =
        |request, now| fleet.view.check_not_ordered(request, now, Duration::from_secs(60)).is_err();
    assert!(is_barred(1200, 61_200), "the wall clock alone frees it");
    tokio::time::advance(Duration::from_secs(60)).await;
    assert!(is_barred(1200, 61_199) && !is_barred(1200, 61_200) && !is_barred(1, 1200));
}

#[test]
fn an_old_record_takes_in_a_saved_copy_unless_its_keeper_has_answered() {
    for (life, is_heard) in [(Life::Live, false), (Life::Lost, false), (Life::Lost, true)] {
        let (mut new, id, _) = Fleet::with_a_lost_guest();
        let keeper = if is_heard { "b" } else { "c" };
        let rescued = Some(format!("{keeper}.g.2"));
        let saved =
            GuestRecord { host: keeper.into(), rescued, ..new.view.guests[&id].record.clone() };
        new.edit(|edit| edit.put(Key::Guest(id), &saved));
        let (mut old, ..) = Fleet::with_a_lost_guest();
        old.edit(|edit| set_life(edit, &edit.view.guests[&id], life));
        old.restore(&new.share("b"));
        assert_eq!(old.view.guests[&id].rescued.is_none(), is_heard);
    }
}

#[test]
fn a_lost_guest_that_was_deleted_without_a_grave_gets_one() {
    let (mut fleet, id, stale) = Fleet::with_a_lost_guest();
    let lost = fleet.view.guests[&id].record.clone();
    let deleted = GuestRecord { life: Life::Deleted, was_lost: true, ..lost };
    fleet.edit(|edit| edit.put(Key::Guest(id), &deleted));
    fleet.edit(graves::add_missing);
    let mut old = Fleet::new(&[]);
    [stale, fleet.share("b")].iter().for_each(|entries| old.restore(entries));
    assert!(!old.lists(id));
}

#[test]
fn a_guest_that_an_old_ledger_calls_lost_is_listed_under_the_later_host_on_which_it_died() {
    for (generation, host) in [(0, "a"), (1, "c")] {
        let (mut fleet, id, _) = Fleet::with_a_lost_guest();
        let dead = vec![(fleet.view.guests[&id].facts.clone(), generation)];
        fleet.audit("c", &Inventory { dead, ..holding(vec![]) });
        assert_eq!(fleet.view.guests[&id].host, host);
    }
}

#[test]
fn a_lost_guest_comes_back_although_an_earlier_one_of_its_name_was_deleted_long_ago() {
    let (later, id, entries) = Fleet::with_a_lost_guest();
    let mut old = Fleet::new(&HOSTS);
    let facts = GuestFacts { id: GuestId(99), ..later.view.guests[&id].facts.clone() };
    old.edit(|edit| {
        edit.put(Key::Guest(facts.id), &GuestRecord::new(facts, "a".into(), 0, Life::Live))
    });
    old.delete(GuestId(99));
    old.trim_all();
    old.restore(&entries);
    assert!(old.lists(id));
}

#[test]
fn a_lost_guest_comes_back_although_an_old_ledger_takes_an_earlier_one_of_its_name_for_living() {
    for is_recorded in [false, true] {
        let (later, id, entries) = Fleet::with_a_lost_guest();
        let facts = later.view.guests[&id].facts.clone();
        let earlier = GuestFacts { id: GuestId(99), ..facts.clone() };
        let mut old = Fleet::new(&[("b", 8)]);
        let earlier = GuestRecord::new(earlier, "b".into(), 0, Life::Live);
        old.edit(|edit| edit.put(Key::Guest(GuestId(99)), &earlier));
        match is_recorded {
            true => old.restore(&entries),
            false => old.audit("a", &Inventory { dead: vec![(facts, 0)], ..holding(vec![]) }),
        }
        assert!(old.lists(id));
    }
}

#[test]
fn a_dead_guest_whose_deletion_the_last_release_has_trimmed_stays_deleted() {
    for has_been_upgraded in [false, true] {
        let mut old = Fleet::new(&HOSTS);
        // So many that some share a bucket.
        let ids = Vec::from_iter((0..300).map(|_| old.add_guest("a", 1)));
        let dead = Vec::from_iter(ids.iter().map(|id| (old.view.guests[id].facts.clone(), 0)));
        ids.iter().for_each(|id| old.delete(*id));
        let mut fleet = Fleet::new(&HOSTS);
        for (facts, _) in &dead {
            // 0.3.0 keeps only the bucket of the name.
            let (bucket, hashes) = old.view.used_names.buckets_of(facts).next().unwrap();
            fleet.edit(|edit| edit.put(Key::UsedNames(bucket), hashes));
        }
        let mut record = fleet.host("a").record.as_ref().unwrap().record.clone();
        (record.audited, record.facts.machine.boot) = (Incarnation(0), 7);
        fleet.edit(|edit| edit.put(Key::Host("a".into()), &record));
        let note_holder = |edit: &mut Edit| holder::note(edit, "a", &record);
        if has_been_upgraded {
            fleet.edit(note_holder);
        }
        let fresh = GuestFacts { id: GuestId(999), name: "fresh".into(), ..fleet.new_guest(1) };
        let dead = [dead, vec![(fresh, 0)]].concat();
        let inventory = Inventory { dead, machine_boot: 7, ..holding(vec![]) };
        // The ledger may restart before the host has been told to forget them.
        for _ in 0..2 {
            fleet.audit("a", &inventory);
            assert!(ids.iter().all(|id| fleet.lists(*id) == has_been_upgraded));
            assert!(fleet.lists(GuestId(999)));
            fleet.edit(note_holder);
        }
    }
}

impl Fleet {
    /// As after a restart of the ledger.
    fn await_host(&mut self, name: &str) {
        let known = self.host(name).record.as_ref().unwrap().record.clone();
        let record = HostRecord { audited: Incarnation(0), ..known };
        self.edit(|edit| edit.put(Key::Host(name.into()), &record));
    }

    /// An old disk has the guest on `a`, whose inventory says that it left for the silent `b`.
    fn with_a_forgotten_move() -> (Self, GuestId, Inventory) {
        let [mut later, mut old] = [(); 2].map(|()| Self::new(&[("a", 8), ("b", 8), ("c", 8)]));
        let [id, _] = [&mut later, &mut old].map(|fleet| fleet.add_guest("a", 1));
        old.edit(|edit| set_stage(edit, Stage::Gathered));
        old.await_host("b");
        let departures = vec![(id, later.start(id, "b").ticket)];
        (old, id, Inventory { departures, ..holding(vec![]) })
    }
}

#[test]
fn a_guest_that_moved_away_and_back_is_lost_where_it_died() {
    let (mut fleet, id, left) = Fleet::with_a_forgotten_move();
    let inventory = Inventory { dead: vec![(fleet.view.guests[&id].facts.clone(), 2)], ..left };
    fleet.audit("a", &inventory);
    assert!(matches!(fleet.placement(id), ("a", _, Life::Lost)));
    assert_eq!(noted_dead(&fleet.view, "a", &inventory), [id]);
}

#[test]
fn a_guest_that_moved_twice_is_lost_where_it_died_although_that_host_answers_first() {
    let (mut fleet, id, left) = Fleet::with_a_forgotten_move();
    let dead = vec![(fleet.view.guests[&id].facts.clone(), 2)];
    let died = Inventory { dead, ..holding(vec![]) };
    fleet.audit("c", &died);
    assert_eq!(fleet.placement(id), ("a", 0, Life::Live), "one host's word ended another's guest");
    assert_eq!(noted_dead(&fleet.view, "c", &died), []);
    fleet.audit("a", &left);
    assert_eq!(noted_dead(&fleet.view, "c", &died), []);
    fleet.audit("c", &died);
    assert_eq!(fleet.placement(id), ("c", 2, Life::Lost));
    assert_eq!(noted_dead(&fleet.view, "c", &died), [id]);
}

#[test]
fn a_dead_guest_stays_forgotten_only_if_this_ledger_has_given_its_name_to_another() {
    for is_from_old_disk in [false, true] {
        let mut fleet = Fleet::new(&HOSTS);
        fleet.await_host("b");
        let dead = fleet.new_guest(1);
        let facts = GuestFacts { id: GuestId(99), ..dead.clone() };
        let living =
            GuestRecord { terms: Some(1), ..GuestRecord::new(facts, "a".into(), 0, Life::Live) };
        fleet.edit(|edit| edit.put(Key::Guest(GuestId(99)), &living));
        fleet.edit(|edit| set_stage(edit, Stage::Gathered));
        if !is_from_old_disk {
            fleet.edit(|edit| edit.put(Key::Guest(GuestId(99)), &living));
        }
        fleet.audit("b", &Inventory { dead: vec![(dead.clone(), 0)], ..holding(vec![]) });
        assert_eq!(fleet.lists(dead.id), is_from_old_disk);
    }
}
