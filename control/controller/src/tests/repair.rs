use std::time::Duration;

use stillpoint_protocol::{CopyReport, Inventory, Role, digest};
use stillpoint_state::gathering::Account;
use stillpoint_state::guests::life::{self, Evidence, set_life};
use stillpoint_state::retention::{KEEP_AT_LEAST, MAX_REMEMBERED};

use super::*;
use crate::gathering::note_unknown_copies;
use crate::guests::create;
use crate::hosts::repair::{bury, overdue_creations, repair};
use crate::trim;

pub fn holding(copies: Vec<CopyReport>) -> Inventory {
    Inventory {
        disks: Vec::new(),
        rescues: Some(Vec::new()),
        attempts: Vec::new(),
        arrivals: Vec::new(),
        departures: Vec::new(),
        machine_boot: 0,
        boot: 1,
        copies,
        strays: Vec::new(),
        deleted: Vec::new(),
        graves: Vec::new(),
        deleted_at: Vec::new(),
        deleted_by: Vec::new(),
        dead: Vec::new(),
        presumed_dead: Vec::new(),
        unfinished_snapshots: 0,
        record: Default::default(),
        stored_cordon: None,
        unstored_cordon: None,
        has_all_revocations: false,
        lacks_revocations: false,
        is_unheard: false,
        lost_heartbeat: None,
        is_going_down: false,
        reboot_obstacle: None,
        staying: Default::default(),
        snapshots: None,
    }
}

impl Fleet {
    pub fn copy_of(&self, id: GuestId, generation: u64, role: Role) -> CopyReport {
        CopyReport { guest: self.view.guests[&id].facts.clone(), generation, role }
    }

    /// With an inventory that was asked for at `revision`.
    pub fn audit_as_of(
        &mut self,
        revision: u64,
        host: &str,
        inventory: &Inventory,
        trusts_absence: bool,
    ) {
        let barred = &overdue_creations(&self.view, host);
        let attempt_of = |copy: &CopyReport| match &copy.role {
            Role::Sealed(ticket) => {
                Some(Attempt { guest: copy.guest.clone(), ticket: ticket.clone() })
            }
            _ => None,
        };
        let attempts: Vec<_> = inventory.copies.iter().filter_map(attempt_of).collect();
        let evidence = Evidence {
            host,
            inventory,
            incarnation: NOW,
            revision,
            asked: Instant::now(),
            barred,
            attempts: &attempts,
            arrived: &[],
        };
        while self.edit(|edit| {
            repair(edit, &evidence, trusts_absence, 0);
            if !edit.is_full() {
                note_unknown_copies(edit, host, inventory);
            }
            edit.is_full()
        }) {}
    }

    pub fn audit(&mut self, host: &str, inventory: &Inventory) {
        self.audit_as_of(self.view.revision, host, inventory, true);
    }
}

#[test]
fn an_empty_ledger_learns_more_guests_than_fit_one_transaction() {
    let mut fleet = Fleet::new(&[("a", 1000)]);
    let copies = (0..300).map(|generation| CopyReport {
        guest: fleet.new_guest(1),
        generation,
        role: Role::Owner(None),
    });
    let inventory = holding(copies.collect());
    fleet.audit("a", &inventory);
    assert_eq!(fleet.host("a").used_bytes, 300 * GIB);
    assert_eq!(
        fleet.host("a").digest,
        digest(inventory.copies.iter().map(|copy| (copy.guest.id, copy.generation)))
    );
}

#[test]
fn a_missing_guest_is_lost_unless_it_may_have_moved_and_any_owner_brings_it_back() {
    let mut fleet = Fleet::new(&[("a", 8), ("b", 8)]);
    let guest = fleet.add_guest("a", 1);
    fleet.audit_as_of(fleet.view.revision, "a", &holding(vec![]), false);
    fleet.audit("a", &holding(vec![fleet.copy_of(guest, 9, Role::Unknown)]));
    assert_eq!(fleet.placement(guest), ("a", 0, Life::Live));
    fleet.audit("a", &holding(vec![]));
    assert_eq!((fleet.placement(guest), fleet.host("a").used_bytes), (("a", 0, Life::Lost), 0));
    fleet.audit("b", &holding(vec![fleet.copy_of(guest, 3, Role::Owner(None))]));
    assert_eq!(
        (fleet.placement(guest), fleet.view.losses.guests().count()),
        (("b", 3, Life::Live), 0)
    );
}

#[test]
fn an_inventory_says_nothing_about_what_was_written_after_it_was_asked_for() {
    let mut fleet = Fleet::new(&[("a", 8), ("b", 8)]);
    let [moved, deleted] = [1, 1].map(|size| fleet.add_guest("a", size));
    let of_a = holding([moved, deleted].map(|id| fleet.copy_of(id, 0, Role::Owner(None))).into());
    let asked = fleet.view.revision;
    let attempt = fleet.start(moved, "b");
    fleet.complete(&attempt);
    fleet.edit(|edit| set_life(edit, &edit.view.guests[&deleted], Life::Deleted));

    let before = fleet.view.revision;
    fleet.audit_as_of(asked, "a", &of_a, true);
    fleet.audit_as_of(asked, "b", &holding(vec![]), true);
    assert_eq!(fleet.view.revision, before);
}

#[test]
fn a_guest_in_transit_is_not_given_up_with_its_source() {
    let mut fleet = Fleet::new(&[("a", 8), ("b", 8)]);
    let guest = fleet.add_guest("a", 1);
    let attempt = fleet.start(guest, "b");
    fleet.audit("a", &holding(vec![]));
    fleet.edit(|edit| bury(edit, "a"));
    assert_eq!(fleet.placement(guest).2, Life::Live);
    fleet.abort(&attempt);
    fleet.edit(|edit| bury(edit, "a"));
    assert_eq!(fleet.placement(guest).2, Life::Lost);
}

#[test]
fn a_sealed_copy_brings_back_its_attempt_as_an_orphan() {
    let mut old = Fleet::new(&[("a", 8), ("b", 8)]);
    let guest = old.add_guest("a", 1);
    let ticket = old.start(guest, "b").ticket;
    let mut fleet = Fleet::new(&[]);
    fleet.audit("a", &holding(vec![old.copy_of(guest, 0, Role::Sealed(ticket.clone()))]));
    assert!(fleet.view.attempts[&ticket.attempt].decision.is_orphan(NOW));
    assert_eq!((fleet.placement(guest).0, fleet.host("b").reserved_bytes), ("a", GIB));
}

#[test]
fn a_deletion_on_the_host_frees_the_name_and_is_no_loss() {
    let mut fleet = Fleet::new(&[("a", 8)]);
    let guest = fleet.add_guest("a", 1);
    fleet.audit("a", &Inventory { deleted: vec![guest], ..holding(vec![]) });
    assert_eq!(fleet.placement(guest).2, Life::Deleted);
    assert!(fleet.view.names.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_creation_that_never_reached_its_host_is_forgotten_in_time() {
    let mut fleet = Fleet::new(&[("a", 8)]);
    let guest = fleet.add_guest("a", 1);
    fleet.edit(|edit| set_life(edit, &edit.view.guests[&guest], Life::Starting));
    fleet.audit("a", &holding(vec![]));
    assert_eq!(fleet.host("a").starting, 1);
    tokio::time::advance(Duration::from_secs(10)).await;
    fleet.audit("a", &holding(vec![]));
    assert!(fleet.view.guests.is_empty() && fleet.host("a").is_vacant());
}

#[test]
fn one_host_can_neither_take_nor_delete_a_guest_that_another_runs() {
    let mut fleet = Fleet::new(&[("a", 8), ("b", 8)]);
    let [taken, deleted] = [1, 1].map(|size| fleet.add_guest("a", size));
    let of_a = holding([taken, deleted].map(|id| fleet.copy_of(id, 0, Role::Owner(None))).into());
    let claim = holding(vec![fleet.copy_of(taken, 7, Role::Owner(None))]);
    let of_b = Inventory { deleted: vec![deleted], ..claim };
    for _ in 0..2 {
        for (host, inventory) in [("b", &of_b), ("a", &of_a)] {
            fleet.audit(host, inventory);
            assert_eq!([taken, deleted].map(|id| fleet.placement(id)), [("a", 0, Life::Live); 2]);
        }
    }
    let codes = |fleet: &Fleet, host| Vec::from_iter(fleet.host(host).problems().map(|it| it.code));
    assert_eq!((codes(&fleet, "a"), codes(&fleet, "b")), (vec![], vec!["second_copy".into()]));

    fleet.audit("b", &holding(vec![]));
    assert!(codes(&fleet, "b").is_empty());
    fleet.audit("a", &holding(vec![]));
    assert_eq!([taken, deleted].map(|id| fleet.placement(id)), [("a", 0, Life::Lost); 2]);
}

#[test]
fn a_move_that_the_ledger_forgot_counts_once_its_source_agrees_and_is_never_a_loss() {
    let mut fleet = Fleet::new(&[("a", 8), ("b", 8)]);
    let [moved, deleted] = [1, 1].map(|size| fleet.add_guest("a", size));
    let claim = holding(vec![fleet.copy_of(moved, 1, Role::Owner(None))]);
    fleet.audit("b", &Inventory { deleted: vec![deleted], ..claim });
    fleet.audit("a", &holding(vec![]));
    assert_eq!(fleet.placement(moved), ("b", 1, Life::Live));
    assert_eq!(fleet.placement(deleted).2, Life::Deleted);
}

#[test]
fn a_guest_whose_workload_has_a_later_releases_field_is_read() {
    let record = GuestRecord::new(Fleet::new(&[]).new_guest(1), "a".into(), 0, Life::Live);
    let mut stored = serde_json::to_value(record).unwrap();
    stored["workload"] = serde_json::json!({"seed": 5, "write_rate": "2MiB/s", "added_later": 7});
    let read: GuestRecord = serde_json::from_str(&stored.to_string()).unwrap();
    assert_eq!(read.workload.unwrap().seed, Some(5));
}

#[test]
fn a_first_answer_is_not_whole_while_the_ledger_has_passed_over_one_of_its_guests() {
    for life in [Life::Lost, Life::Live] {
        let mut fleet = Fleet::new(&[("a", 8), ("b", 8)]);
        let old = GuestRecord::new(fleet.new_guest(1), "a".into(), 1, life);
        let unsure = Account { incarnation: NOW, is_unsure: true, ..Account::default() };
        fleet.edit(|edit| edit.put(Key::Account("b".into()), &unsure));
        let asked = fleet.view.revision;
        fleet.edit(|edit| edit.put(Key::Guest(old.facts.id), &old));
        let inventory = holding(vec![fleet.copy_of(old.facts.id, 3, Role::Owner(None))]);

        fleet.audit_as_of(asked, "b", &inventory, true);
        assert!(fleet.view.hosts["b"].account.is_unsure, "{life:?}");
        fleet.audit("b", &inventory);
        assert!(!fleet.view.hosts["b"].account.is_unsure, "{life:?}");
        fleet.audit("a", &holding(Vec::new()));
        assert_eq!(fleet.placement(old.facts.id), ("b", 3, Life::Live));
    }
}

#[test]
fn a_deletion_after_a_forgotten_move_counts_before_the_gathering_ends() {
    let mut fleet = Fleet::new(&[("a", 8), ("b", 8)]);
    let [deleted, missing] = [1, 1].map(|size| fleet.add_guest("a", size));
    let of_b = Inventory { deleted: vec![deleted], ..holding(vec![]) };
    for (host, inventory) in [("b", &of_b), ("a", &holding(vec![]))] {
        fleet.audit_as_of(fleet.view.revision, host, inventory, false);
    }
    assert_eq!([deleted, missing].map(|id| fleet.placement(id).2), [Life::Deleted, Life::Live]);
}

#[tokio::test(start_paused = true)]
async fn a_late_word_of_a_start_brings_back_no_guest_whose_deletion_was_trimmed() {
    let mut fleet = Fleet::new(&[("a", 8)]);
    let [forgotten, trimmed] =
        [1, 1].map(|size| GuestRecord::new(fleet.new_guest(size), "a".into(), 0, Life::Starting));
    let claimed = Instant::now();
    assert!(fleet.edit(|edit| create::note_start(edit, &forgotten, claimed)));
    tokio::time::advance(KEEP_AT_LEAST).await;
    assert!(!fleet.edit(|edit| create::note_start(edit, &trimmed, claimed)));
    assert!(fleet.view.guests.keys().eq([&forgotten.facts.id]));
}

#[tokio::test(start_paused = true)]
async fn only_the_oldest_graves_are_trimmed_and_never_one_with_a_saved_copy() {
    let mut fleet = Fleet::new(&[("a", 8)]);
    let bury = |number| {
        let mut lost = GuestRecord::new(fleet.new_guest(1), "a".into(), 0, Life::Lost);
        lost.rescued = (number == 0).then(|| "a.g1.2".into());
        let id = lost.facts.id;
        fleet.edit(|edit| edit.put(Key::Guest(id), &lost));
        fleet.edit(|edit| life::set_deleted(edit, &edit.view.guests[&id]));
        (id, fleet.view.carried.graves.get(id).unwrap().version())
    };
    let graves: Vec<_> = (0..1100).map(bury).collect();
    while fleet.edit(|edit| trim::trim(edit, Duration::ZERO, Instant::now())).is_some() {}
    assert!(fleet.view.guests.is_empty());
    for (number, (id, version)) in graves.into_iter().enumerate() {
        assert_eq!(fleet.view.has_grave(id), !(1..60).contains(&number), "{number}");
        assert!(fleet.view.has_grave(id) || fleet.view.has_trimmed_grave(version), "{number}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_busy_night_trims_no_record_that_a_repeat_needs() {
    let mut fleet = Fleet::new(&[("a", 8)]);
    assert!(fleet.view.check_can_remember().is_ok());
    for _ in 0..MAX_REMEMBERED / 100 {
        let deleted = |_| GuestRecord::new(fleet.new_guest(1), "a".into(), 0, Life::Deleted);
        let batch: Vec<_> = (0..100).map(deleted).collect();
        fleet.edit(|edit| batch.iter().for_each(|it| edit.put(Key::Guest(it.facts.id), it)));
    }
    tokio::time::advance(Duration::from_secs(3600)).await;
    fleet.edit(|edit| trim::trim(edit, Duration::from_secs(12 * 3600), Instant::now()));
    assert!(fleet.view.guests.contains_key(&GuestId(1)), "the first deletion is forgotten");
    assert_eq!(fleet.view.check_can_remember().unwrap_err().code, stillpoint_api::Code::Overloaded);
}

/// The log of a create by alice, of which only an audit with this inventory tells the end.
fn log_of_audited_create(inventory: fn(CopyReport) -> Inventory) -> Vec<String> {
    let mut fleet = Fleet::new(&[("a", 8)]).with_log();
    let mut guest = GuestRecord::new(fleet.new_guest(1), "a".into(), 0, Life::Starting);
    let cause = stillpoint_api::Cause { actor: "alice".into(), request_id: Some("r".into()) };
    let creation =
        stillpoint_state::records::Creation { state: None, cause: Some(cause.into()), after: None };
    guest.creation = Some(creation.into());
    fleet.edit(|edit| edit.put(Key::Guest(guest.facts.id), &guest));
    let evidence = Evidence {
        host: "a",
        inventory: &inventory(fleet.copy_of(guest.facts.id, 0, Role::Owner(None))),
        incarnation: NOW,
        revision: fleet.view.revision,
        asked: Instant::now(),
        barred: &[],
        attempts: &[],
        arrived: &[],
    };
    fleet.edit_with_history(|edit| repair(edit, &evidence, true, 0));
    let events = fleet.logged().into_iter();
    events
        .map(|it| format!("{} {} {}", it.kind, it.actor, it.request_id.unwrap_or("-".into())))
        .collect()
}

#[test]
fn a_create_names_its_caller_although_an_audit_sees_the_guest_first() {
    assert_eq!(log_of_audited_create(|copy| holding(vec![copy])), ["guest_created alice r"]);
}

#[test]
fn a_guest_that_is_deleted_before_its_start_is_recorded_has_both_events() {
    let deleted =
        |copy: CopyReport| Inventory { deleted: vec![copy.guest.id], ..holding(Vec::new()) };
    assert_eq!(
        log_of_audited_create(deleted),
        ["guest_created alice r", "guest_deleted @unknown -"]
    );
}
