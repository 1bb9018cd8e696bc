use std::sync::Arc;

use serde_json::json;
use stillpoint_api::{Accelerator, BridgeState, GuestChange, QemuOffer, Vm};
use stillpoint_state::format::{FORMAT, Format};
use stillpoint_state::placement::{Demand, Place, Wish, check_takes, complete};

use super::*;
use crate::drains::model::Model;
use crate::drains::setbacks::Setbacks;
use crate::guests::redefine::next_edition;

fn offer(machine_types: &[&str]) -> QemuOffer {
    QemuOffer {
        version: "10".into(),
        accelerator: Some(Accelerator::Tcg),
        machine_types: machine_types.iter().map(|it| it.to_string()).collect(),
        cpus: ["qemu64".into()].into(),
        folders: vec!["/vms".into()],
        ..QemuOffer::default()
    }
}

/// The hosts that cannot run the VM have the most room.
fn fleet_with_a_vm() -> (Fleet, GuestFacts) {
    let mut fleet = Fleet::new(&[("home", 4), ("new", 4), ("old", 64), ("plain", 64)]);
    let (new, old) = (offer(&["pc-q35-10.1", "pc-q35-10.0"]), offer(&["pc-q35-10.0"]));
    for (name, offer) in [("home", &new), ("new", &new), ("old", &old)] {
        let mut record = fleet.host(name).record.as_ref().unwrap().record.clone();
        record.facts.qemu = Some(Arc::new(offer.clone()));
        fleet.edit(|edit| edit.put(Key::Host(name.into()), &record));
    }
    let vm = Vm { kernel: Some("/vms/linux".into()), ..Vm::default() }.completed(1, &new);
    let facts = GuestFacts { machine: Some(vm.describe()), ..fleet.new_guest(1) };
    let record = GuestRecord::new(facts.clone(), "home".into(), 0, Life::Live);
    fleet.edit(|edit| edit.put(Key::Guest(facts.id), &record));
    (fleet, facts)
}

#[test]
fn a_vm_moves_only_to_a_host_that_can_run_it() {
    let (fleet, vm) = fleet_with_a_vm();
    let demand = Demand::of(&fleet.view, &vm).unwrap();
    let place = Wish::of(&demand, 0).leaving(fleet.host("home"), 1).place(&fleet.view);
    assert!(matches!(place, Place::At(host) if host.name == "new"));
    for (host, words) in [("old", "machine type pc-q35-10.1"), ("plain", "runs no VMs")] {
        let refusal = check_takes(fleet.host(host), &demand).unwrap_err().detail;
        assert!(refusal.contains(words), "{refusal}");
    }
}

#[test]
fn a_plan_finds_that_host_or_says_what_the_others_lack() {
    let (mut fleet, _) = fleet_with_a_vm();
    let plan = |fleet: &Fleet| {
        let mut model = Model::new(&fleet.view, &Setbacks::default(), [&"home".to_owned()]);
        match model.fleet.evacuate(&[(0, &Default::default())]).remove(0) {
            Ok(plan) => model.name(plan.steps[0].to).clone(),
            Err(refusals) => model.reason(&refusals[0], false),
        }
    };
    fleet.drain(&["home"], DrainRecord::default());
    assert_eq!(plan(&fleet), "new");
    fleet.silence("new");
    let reason = plan(&fleet);
    assert!(reason.contains("can run this VM: old has QEMU 10, which lacks"), "{reason}");
}

#[test]
fn the_baseline_is_the_best_model_of_all_hosts_that_could_take_the_vm() {
    let mut fleet = Fleet::new(&[("first", 4), ("older", 4), ("elsewhere", 4)]);
    let mut give = |name: &str, folder: &str, cpus: &[&str]| {
        let (folders, cpus) = (vec![folder.into()], cpus.iter().map(|it| it.to_string()).collect());
        let cpu_flags = ["ssbd".into()].into();
        let offer = QemuOffer { folders, cpus, cpu_flags, ..offer(&["q"]) };
        let mut record = fleet.host(name).record.as_ref().unwrap().record.clone();
        record.facts.qemu = Some(Arc::new(offer.clone()));
        fleet.edit(|edit| edit.put(Key::Host(name.into()), &record));
        offer
    };
    let first =
        give("first", "/vms", &["Broadwell", "Haswell", "Haswell-v2", "Haswell-v4", "qemu64"]);
    give("older", "/vms", &["Haswell", "Haswell-v2", "IvyBridge", "qemu64"]);
    give("elsewhere", "/other", &["qemu64"]);
    let cpu = Some("baseline,+ssbd".into());
    let asked = Vm { kernel: Some("/vms/linux".into()), cpu, ..Vm::default() };
    let made = complete(&fleet.view, asked.clone(), 1, &first, &Default::default());
    assert_eq!(made.cpu.as_deref(), Some("Haswell-v2,+ssbd"));
    assert!(asked.is_origin_of(&made, 1));
}

fn fleet_whose_vm_has_a_card() -> (Fleet, GuestId) {
    let mut fleet = Fleet::new(&[("home", 4)]);
    let (bridges, devices) = (["br0".into()].into(), vec!["/dev/vg".into()]);
    let offer = offer(&["pc-q35-10.0"]);
    let offer = QemuOffer { bridges, devices, makes_disks: true, places_cards: true, ..offer };
    let mut host = fleet.host("home").record.as_ref().unwrap().record.clone();
    host.facts.qemu = Some(Arc::new(offer.clone()));
    let vm = json!({"kernel": "/vms/linux", "nics": [{"bridge": "br0"}]});
    let vm = serde_json::from_value::<Vm>(vm).unwrap().completed(1, &offer);
    let facts = GuestFacts { machine: Some(vm.describe()), ..fleet.new_guest(1) };
    let record = GuestRecord::new(facts.clone(), "home".into(), 0, Life::Live);
    fleet.edit(|edit| {
        edit.put(Key::Format, &Format { version: FORMAT });
        edit.put(Key::Host("home".into()), &host);
        edit.put(Key::Guest(facts.id), &record);
    });
    (fleet, facts.id)
}

fn report_bridge(fleet: &mut Fleet, host: &str, state: Option<BridgeState>) {
    let bridge_states = state.into_iter().map(|state| ("br0".into(), state)).collect();
    let offer = QemuOffer { bridges: ["br0".into()].into(), bridge_states, ..offer(&["q"]) };
    let mut record = fleet.host(host).record.as_ref().unwrap().record.clone();
    record.facts.qemu = Some(Arc::new(QemuOffer { makes_disks: true, ..offer }));
    fleet.edit(|edit| edit.put(Key::Host(host.into()), &record));
}

fn with_mtu(mtu: u32) -> Option<BridgeState> {
    Some(BridgeState { mtu, filters_vlans: mtu == 9000, knows_uplink: true })
}

/// The host with the small MTU has the most room.
fn fleet_with_jumbo_frames(card: serde_json::Value) -> (Fleet, GuestFacts) {
    let mut fleet = Fleet::new(&[("home", 4), ("jumbo", 4), ("small", 64)]);
    for (host, mtu) in [("home", 9000), ("jumbo", 9000), ("small", 1500)] {
        report_bridge(&mut fleet, host, with_mtu(mtu));
    }
    let vm: Vm = serde_json::from_value(json!({"kernel": "/vms/linux", "nics": [card]})).unwrap();
    let facts = GuestFacts { machine: Some(vm.describe()), ..fleet.new_guest(1) };
    let record = GuestRecord::new(facts.clone(), "home".into(), 0, Life::Live);
    fleet.edit(|edit| edit.put(Key::Guest(facts.id), &record));
    (fleet, facts)
}

fn refusal(fleet: &Fleet, vm: &GuestFacts, host: &str) -> Option<String> {
    let demand = Demand::of(&fleet.view, vm).unwrap();
    check_takes(fleet.host(host), &demand).err().map(|problem| problem.detail)
}

#[test]
fn no_move_or_recovery_takes_a_vm_to_a_smaller_mtu() {
    const CAUSE: &str = "small has an MTU of 1500 on br0";
    let (mut fleet, vm) = fleet_with_jumbo_frames(json!({"bridge": "br0"}));
    assert!(refusal(&fleet, &vm, "small").unwrap().contains(CAUSE));
    assert_eq!(refusal(&fleet, &vm, "jumbo"), None);

    fleet.silence("home");
    let lost = GuestRecord::new(vm.clone(), "home".into(), 0, Life::Lost);
    fleet.edit(|edit| edit.put(Key::Guest(vm.id), &lost));
    let successor = GuestFacts { id: fleet.new_guest(1).id, ..vm.clone() };
    for vm in [&vm, &successor] {
        assert!(refusal(&fleet, vm, "small").unwrap().contains(CAUSE));
    }
    let another = GuestFacts { machine: vm.machine.clone(), ..fleet.new_guest(1) };
    assert_eq!(refusal(&fleet, &another, "small"), None);
    // As a host of 0.5.1 does.
    report_bridge(&mut fleet, "small", None);
    assert_eq!(refusal(&fleet, &vm, "small"), None);
}

#[test]
fn a_plan_avoids_a_smaller_mtu_and_sees_it_mended() {
    let (mut fleet, _) = fleet_with_jumbo_frames(json!({"bridge": "br0"}));
    let plan = |fleet: &Fleet| {
        let mut model = Model::new(&fleet.view, &Setbacks::default(), [&"home".to_owned()]);
        let fingerprint = model.fingerprint(());
        match model.fleet.evacuate(&[(0, &Default::default())]).remove(0) {
            Ok(plan) => (model.name(plan.steps[0].to).clone(), fingerprint),
            Err(refusals) => (model.reason(&refusals[0], false), fingerprint),
        }
    };
    fleet.drain(&["home"], DrainRecord::default());
    assert_eq!(plan(&fleet).0, "jumbo");
    fleet.silence("jumbo");
    let (reason, blocked) = plan(&fleet);
    assert!(reason.contains("small has an MTU of 1500 on br0"), "{reason}");
    report_bridge(&mut fleet, "small", with_mtu(9216));
    let (place, mended) = plan(&fleet);
    assert!(place == "small" && mended != blocked, "{place}");
}

#[test]
fn a_card_with_a_vlan_goes_to_no_bridge_that_filters_none() {
    let (mut fleet, vm) = fleet_with_jumbo_frames(json!({"bridge": "br0", "vlan": 20}));
    report_bridge(&mut fleet, "small", with_mtu(9216));
    assert!(refusal(&fleet, &vm, "small").unwrap().contains("vlan_filtering"));
    assert_eq!(refusal(&fleet, &vm, "jumbo"), None);
}

#[test]
fn a_new_disk_fixes_the_slots_of_cards_and_a_new_device_asks_for_ids() {
    let change = |keys: serde_json::Value| {
        let (mut fleet, id) = fleet_whose_vm_has_a_card();
        let change = GuestChange { vm: keys.as_object().cloned(), ..GuestChange::default() };
        let new = fleet.edit(|edit| next_edition(edit, id, &change));
        new.map(|new| Vm::shown(&new.unwrap().machine).unwrap())
    };
    let added = json!({"disks": [{"path": "/vms/added"}]});
    assert_eq!(change(added).unwrap().nics[0].slot, Some(1));
    let device = json!({"disks": [{"path": "/dev/vg/added"}], "nics": []});
    assert!(change(device).unwrap().lacks_device_ids());
}
