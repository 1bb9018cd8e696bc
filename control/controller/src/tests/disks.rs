use std::sync::Arc;

use stillpoint_api::{DiskState, Storage, Vm, VmDisk};
use stillpoint_handoff::disks::{Generation, Lineage, Tenant};
use stillpoint_protocol::{DiskFacts, DiskReport, DiskSet, FilesAre};
use stillpoint_state::gathering::{Stage, set_stage};
use stillpoint_state::guests::disks::obstacle;

use super::*;

fn put_copy(fleet: &mut Fleet, host: &str, line: u64, state: FilesAre) -> DiskReport {
    let copy = DiskReport {
        is_restored: false,
        base_bytes: None,
        set: DiskSet(1),
        guest: "g1".into(),
        paths: vec!["disk".into()],
        data_bytes: 0,
        generation: Generation { line, moves: 0 },
        tenants: Default::default(),
        state,
    };
    let mut record = fleet.host(host).record.as_ref().unwrap().record.clone();
    record.facts.disks =
        Some(Arc::new(DiskFacts { copies: vec![copy.clone()], ..Default::default() }));
    fleet.edit(|edit| edit.put(Key::Host(host.into()), &record));
    copy
}

fn lost_vm(fleet: &mut Fleet, host: &str) -> GuestRecord {
    let disk = VmDisk { path: "disk".into(), storage: Storage::Local, ..VmDisk::default() };
    let vm = Vm { disks: vec![disk], disk_set: Some(DiskSet(1).to_string()), ..Vm::default() };
    let facts = GuestFacts { machine: Some(vm.describe()), ..fleet.new_guest(1) };
    GuestRecord::new(facts, host.into(), 0, Life::Lost)
}

#[test]
fn an_unfinished_copy_of_a_deleted_vms_disks_is_no_orphan() {
    let mut fleet = Fleet::new(&[("a", 4)]);
    fleet.edit(|edit| set_stage(edit, Stage::Gathered));
    let copy = put_copy(&mut fleet, "a", 0, FilesAre::Incoming);
    let whole = DiskReport { state: FilesAre::Whole, ..copy.clone() };
    let states = [copy, whole].map(|copy| fleet.view.state_of_disks("a", &copy));
    assert_eq!(states, [DiskState::Partial, DiskState::Orphaned]);
}

#[test]
fn an_upload_is_no_lost_vms_disk_while_a_host_is_awaited() {
    let mut fleet = Fleet::new(&[("a", 4)]);
    let copy = put_copy(&mut fleet, "a", 0, FilesAre::Whole);
    let upload = DiskReport { guest: DiskReport::UPLOAD.into(), ..copy.clone() };
    let keeps_unsafe = |copy| obstacle(&fleet.view, fleet.host("a"), &[copy]).is_some();
    assert_eq!([copy, upload].map(keeps_unsafe), [true, false]);
}

#[test]
fn a_copy_that_was_given_up_is_not_current_for_a_ledger_that_has_forgotten_that() {
    let mut fleet = Fleet::new(&[("a", 4), ("b", 4)]);
    let guest = lost_vm(&mut fleet, "a");
    fleet.edit(|edit| edit.put(Key::Guest(guest.facts.id), &guest));
    let copy = put_copy(&mut fleet, "a", 0, FilesAre::Whole);
    assert_eq!(fleet.view.listed_state_of_disks("a", &copy), DiskState::Current);
    put_copy(&mut fleet, "b", 7, FilesAre::Whole);
    assert_eq!(fleet.view.listed_state_of_disks("a", &copy), DiskState::Outdated);
}

#[test]
fn a_host_that_only_a_saved_copy_names_is_known() {
    let mut fleet = Fleet::new(&[("a", 4)]);
    let guest = GuestRecord { lost_with: Some("dead".into()), ..lost_vm(&mut fleet, "a") };
    fleet.edit(|edit| edit.put(Key::Guest(guest.facts.id), &guest));
    assert!(fleet.host("dead").is_missing());
}

#[test]
fn no_clock_decides_between_two_acceptances_across_a_lost_ledger() {
    for clock in [1000, 3000] {
        let earlier = Lineage::default().offer("a", 2000);
        let mut lineage = Lineage::default();
        let later = lineage.offer("b", clock);
        for mut lineage in [lineage, Lineage::default()] {
            lineage.hear(&"b", later);
            lineage.hear(&"a", earlier);
            let allows = |it: &Lineage<_>, line| it.allows(Generation { line, moves: 0 });
            assert!(!allows(&lineage, earlier), "the earlier acceptance wins");
            let last = lineage.offer("b", clock);
            lineage.hear(&"b", last);
            assert!(allows(&lineage, last) && !allows(&lineage, earlier));
        }
    }
}

#[test]
fn neither_copy_of_a_vm_that_was_lost_in_a_move_is_called_outdated() {
    let mut fleet = Fleet::new(&[("a", 4), ("b", 4)]);
    let guest = GuestRecord { lost_with: Some("b".into()), ..lost_vm(&mut fleet, "a") };
    fleet.edit(|edit| edit.put(Key::Guest(guest.facts.id), &guest));
    let copies = [("a", 1000), ("b", 2000)]
        .map(|(host, line)| (host, put_copy(&mut fleet, host, line, FilesAre::Whole)));
    for (host, copy) in copies {
        assert_eq!(fleet.view.listed_state_of_disks(host, &copy), DiskState::InDoubt);
    }
}

#[test]
fn the_ledger_keeps_a_tick_unless_its_host_goes_back_to_a_release_without_them() {
    let mut fleet = Fleet::new(&[("a", 4)]);
    let guest = lost_vm(&mut fleet, "a");
    fleet.edit(|edit| edit.put(Key::Guest(guest.facts.id), &guest));
    let seen = Tenant { ticks: 2, ..Tenant::new(guest.facts.id, 0) };
    let folder = |ticks| Some(Arc::new(DiskFacts { ticks, ..Default::default() }));
    let mut record = fleet.host("a").record.as_ref().unwrap().record.clone();
    record.facts.disks = folder(Some(vec![seen]));
    fleet.edit(|edit| edit.put(Key::Host("a".into()), &record));
    let kept = [None, folder(Some(Vec::new())), folder(None)].map(|disks| {
        record.facts.disks = disks;
        fleet.view.ticks_missing_from("a", &record.facts)
    });
    assert_eq!(kept, [vec![seen], vec![seen], vec![]]);
}
