//! Plans, moves and recoveries agree on what a guest needs.

use std::sync::Arc;

use stillpoint_api::{Accelerator, QemuOffer, Vm};
use stillpoint_protocol::{DiskFacts, DiskReport, FilesAre, LocalDisks, Release};
use stillpoint_state::placement::{Demand, Place, Wish, check_takes};
use stillpoint_state::records::RulesRecord;

use super::*;
use crate::drains::model::Model;
use crate::drains::setbacks::Setbacks;
use crate::rebalances::course::Course;

fn offer() -> QemuOffer {
    QemuOffer {
        accelerator: Some(Accelerator::Tcg),
        machine_types: ["pc-q35-10.0".into()].into(),
        cpus: ["qemu64".into()].into(),
        local_folder: Some("/local".into()),
        makes_disks: true,
        ..QemuOffer::default()
    }
}

impl Fleet {
    /// Each host has 10 GiB free in its local folder.
    pub(super) fn with_folders(hosts: &[(&str, u64)]) -> Self {
        let mut fleet = Self::new(hosts);
        for (name, _) in hosts {
            fleet.install(name, Release::CURRENT);
            fleet.change_folder(name, |folder| folder.free_bytes = 10 * GIB);
        }
        fleet
    }

    fn change_folder(&mut self, host: &str, change: impl FnOnce(&mut DiskFacts)) {
        let mut record = self.host(host).record.as_ref().unwrap().record.clone();
        record.facts.qemu = Some(offer().into());
        change(Arc::make_mut(record.facts.disks.get_or_insert_default()));
        self.edit(|edit| edit.put(Key::Host(host.into()), &record));
    }

    /// Its disk has 8 GiB.
    pub(super) fn add_local_vm(&mut self, host: &str, gibibytes: u64, path: &str) -> GuestFacts {
        let guest = self.new_guest(gibibytes);
        let disks = serde_json::json!([{"path": path, "storage": "local"}]);
        let vm = serde_json::json!({"disks": disks, "disk_set": guest.id.to_string()});
        let vm = serde_json::from_value::<Vm>(vm).unwrap().completed(guest.id.0, &offer());
        let guest = GuestFacts { machine: Some(vm.describe()), ..guest };
        let record = GuestRecord::new(guest.clone(), host.into(), 0, Life::Live);
        self.edit(|edit| edit.put(Key::Guest(guest.id), &record));
        self.add_disks(host, &guest, 8, FilesAre::InUse);
        guest
    }

    fn add_disks(&mut self, host: &str, guest: &GuestFacts, gibibytes: u64, state: FilesAre) {
        let LocalDisks { set, paths, .. } = LocalDisks::of(&guest.machine).unwrap();
        let copy = serde_json::json!({"set": set, "guest": guest.name, "paths": paths,
            "data_bytes": gibibytes * GIB, "generation": stillpoint_handoff::disks::Generation::default(),
            "state": state});
        let copy: DiskReport = serde_json::from_value(copy).unwrap();
        self.change_folder(host, |folder| folder.copies.push(copy));
    }

    fn give_rules(&mut self, guest: GuestId, rules: serde_json::Value) {
        let record: RulesRecord =
            serde_json::from_value(serde_json::json!({"stamp": 1, "rules": rules})).unwrap();
        self.edit(|edit| edit.put(Key::Rules(guest), &record));
    }

    fn end_life(&mut self, guest: GuestId, life: Life) {
        let record = GuestRecord { life, ..self.view.guests[&guest].record.clone() };
        self.edit(|edit| edit.put(Key::Guest(guest), &record));
    }

    /// Where a drain of the host `a` would put its guests.
    fn destinations(&mut self) -> Result<Vec<String>, String> {
        self.drain(&["a"], DrainRecord::default());
        let mut model = Model::new(&self.view, &Setbacks::default(), [&"a".to_owned()]);
        match model.fleet.evacuate(&[(0, &Default::default())]).remove(0) {
            Ok(plan) => Ok(plan.steps.iter().map(|step| model.name(step.to).clone()).collect()),
            Err(refusals) => Err(model.reason(&refusals[0], false)),
        }
    }

    fn would_take(&self, host: &str, guest: &GuestFacts) -> stillpoint_api::Result<()> {
        check_takes(self.host(host), &Demand::of(&self.view, guest)?).map(drop)
    }
}

#[test]
fn a_lost_vm_keeps_its_room_for_itself_until_it_is_deleted() {
    let mut fleet = Fleet::with_folders(&[("a", 4), ("b", 4)]);
    fleet.add_guest("a", 3);
    let vm = fleet.add_local_vm("b", 3, "root.raw");
    fleet.end_life(vm.id, Life::Lost);
    assert!(fleet.destinations().unwrap_err().contains("no room"));
    assert!(fleet.host("b").is_vacant());
    fleet.would_take("b", &vm).unwrap();
    let demand = Demand::of(&fleet.view, &vm).unwrap();
    assert!(matches!(Wish::of(&demand, 0).place(&fleet.view), Place::At(it) if it.name == "b"));
    fleet.end_life(vm.id, Life::Deleted);
    assert_eq!(fleet.destinations().unwrap(), ["b"]);
}

#[test]
fn no_spread_peer_goes_where_a_lost_vm_has_its_only_disks() {
    let mut fleet = Fleet::with_folders(&[("a", 4), ("b", 64), ("c", 4)]);
    let (peer, vm) = (fleet.add_guest("a", 1), fleet.add_local_vm("b", 1, "root.raw"));
    for id in [peer, vm.id] {
        fleet.give_rules(id, serde_json::json!({"spread": {"group": "db"}}));
    }
    fleet.end_life(vm.id, Life::Lost);
    assert_eq!(fleet.destinations().unwrap(), ["c"]);
}

#[test]
fn a_lost_guest_returns_to_its_only_place_despite_a_cordon_or_a_rule() {
    let mut fleet = Fleet::with_folders(&[("a", 4), ("b", 4)]);
    let (pinned, misplaced) = (fleet.add_guest("a", 1), fleet.add_local_vm("b", 1, "root.raw"));
    fleet.give_rules(pinned, serde_json::json!({"pinned": true}));
    fleet.give_rules(misplaced.id, serde_json::json!({"requires": {"disk": "ssd"}}));
    fleet.drain(&["a"], DrainRecord::default());
    for (id, host) in [(pinned, "a"), (misplaced.id, "b")] {
        fleet.end_life(id, Life::Lost);
        fleet.would_take(host, &fleet.view.guests[&id].facts).unwrap();
    }
}

#[test]
fn a_plan_puts_no_two_disks_of_one_name_on_a_host() {
    let mut fleet = Fleet::with_folders(&[("a", 4), ("b", 64), ("c", 4)]);
    fleet.add_local_vm("a", 1, "root.raw");
    fleet.add_local_vm("b", 1, "root.raw");
    assert_eq!(fleet.destinations().unwrap(), ["c"]);
    fleet.silence("c");
    assert!(fleet.destinations().unwrap_err().contains("local disk under the same name"));
}

#[test]
fn a_partial_copy_from_an_earlier_drain_counts_for_its_vm() {
    let mut fleet = Fleet::with_folders(&[("a", 4), ("b", 4)]);
    let vm = fleet.add_local_vm("a", 1, "root.raw");
    fleet.add_disks("b", &vm, 6, FilesAre::Incoming);
    fleet.change_folder("b", |folder| folder.free_bytes = 4 * GIB);
    assert_eq!(fleet.destinations().unwrap(), ["b"]);
}

#[test]
fn a_guest_goes_to_a_host_that_cannot_start_it_only_if_no_other_has_room() {
    let mut fleet = Fleet::with_folders(&[("a", 4), ("b", 64), ("c", 4)]);
    fleet.install("b", Release(0, 4, 0));
    fleet.add_guest("a", 1);
    assert_eq!(fleet.destinations().unwrap(), ["c"]);
    fleet.silence("c");
    assert_eq!(fleet.destinations().unwrap(), ["b"]);
}

// Known issue: only a destination knows which bases it has.
#[test]
#[should_panic(expected = "the base is not counted")]
fn a_plan_counts_the_room_for_a_base() {
    let mut fleet = Fleet::with_folders(&[("a", 4), ("b", 4)]);
    fleet.add_local_vm("a", 1, "root.raw");
    fleet.change_folder("a", |folder| folder.copies[0].base_bytes = Some(8 * GIB));
    assert!(fleet.destinations().is_err(), "the base is not counted");
}

#[test]
fn a_plan_puts_no_disk_where_another_has_a_folder_of_its_name() {
    for (ours, theirs, fits) in [("d", "d/e", false), ("d/e/f", "d", false), ("d/e", "d/f", true)] {
        let mut fleet = Fleet::with_folders(&[("a", 4), ("b", 4)]);
        fleet.add_local_vm("a", 1, ours);
        fleet.add_local_vm("b", 1, theirs);
        assert_eq!(fleet.destinations().is_ok(), fits, "{ours} beside {theirs}");
    }
}

#[test]
fn a_rebalance_waits_for_no_guest_that_can_return_only_to_a_cordoned_host() {
    let mut fleet = Fleet::new(&[("a", 4), ("b", 4)]);
    let guest = fleet.add_guest("a", 1);
    fleet.give_rules(guest, serde_json::json!({"pinned": true, "restart": "on-failure"}));
    fleet.end_life(guest, Life::Lost);
    let hosts = vec!["a".into(), "b".into()];
    let order = DrainRecord { hosts, is_rebalance: true, ..DrainRecord::default() };
    fleet.edit(|edit| edit.put(Key::Drain(DrainId(99)), &order));
    let awaited = |fleet: &Fleet| {
        let mut course = Course::default();
        course.note_absent(&fleet.view, DrainId(99));
        course.absent().count()
    };
    assert_eq!(awaited(&fleet), 1);
    fleet.drain(&["a"], DrainRecord::default());
    assert_eq!(awaited(&fleet), 0);
}
