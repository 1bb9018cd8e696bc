//! VMs with local disks keep moving under random faults, in which a power cut drops unsynced writes.
//!
//! `STILLPOINT_DISK_MOVES` asks for a longer run, and `STILLPOINT_DISK_SEED` for other faults.

use anyhow::ensure;
use futures_util::future::join_all;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use stillpoint_lab::FaultKind::*;
use stillpoint_lab::{DataDisk, DiskKind, FolderFault};

use super::*;
use crate::vm_copies::lab_for;

const HOSTS: [&str; 3] = [A, B, C];
const VMS: [(&str, DiskKind); 2] = [("plain", DiskKind::Local), ("clone", DiskKind::Clone)];
const FAULTS: [FaultKind; 10] = [
    PowerOff, PowerOff, PowerOff, PowerOff, PowerOff, Kill, KillGuest, Freeze, Partition, LinkReset,
];

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().expect("a number"))
}

async fn create(lab: &Lab, name: &str, kind: DiskKind) {
    let least =
        DataDisk { kind, bytes: 0, fill: 1.0, write_bytes_s: Some(1 << 20), random_percent: 100 };
    let mut vm = lab.define_vm(name, "").unwrap();
    let disk = DataDisk { bytes: least.least_bytes() + (3 << 20), ..least };
    lab.add_data_disk(&mut vm, name, A, &disk).unwrap();
    let (machine, host) = (MachineKind::Qemu, Some(A.into()));
    lab.create(NewGuest { machine, vm: Some(vm), host, ..NewGuest::new(name, 1, unit("128MiB")) })
        .await;
    status_once(lab, name, |status| status.flushed > 0).await;
}

/// Recovers the VM if it must, and has it read all of its data. Returns its host.
async fn assert_whole(lab: &Lab, name: &str) -> String {
    let host = eventually("it runs", async || {
        let guest = lab.api.guest(name).await?;
        if guest.state == GuestState::Lost {
            let order = Recover { afresh: guest.rescued.is_none(), ..Recover::default() };
            lab.api.recover(name, order).await?;
        }
        // Its host may have died before any other had a copy of its run state.
        for hold in guest.holds.iter().filter(|hold| hold.holder.starts_with("a recovery")) {
            lab.api.resume(name, Resume::at(hold.epoch)).await?;
        }
        ensure!(guest.state == GuestState::Running && guest.holds.is_empty(), "{guest:?}");
        Ok(guest.host)
    })
    .await;
    // A boot would skip an order that was there before it.
    let before = status_once(lab, name, |_| true).await;
    let before = status_once(lab, name, |now| now.flushed > before.flushed).await;
    lab.order_vm(name, "verify").unwrap();
    let after = status_once(lab, name, |now| now.verified > before.verified).await;
    let log = || std::fs::read_to_string(lab.log_of_vm(name)).unwrap();
    assert_eq!(after.errors, 0, "{name} has lost a flushed write: {}", log());
    host
}

/// Moves every VM, and strikes one or both hosts of the first.
async fn disturb(lab: &Lab, homes: &[String], dice: &mut StdRng) {
    let mut other_than = |home: &String| {
        *Vec::from_iter(HOSTS.into_iter().filter(|it| it != home)).choose(dice).unwrap()
    };
    let targets = Vec::from_iter(homes.iter().map(&mut other_than));
    let (first, step) = (dice.random_range(0..VMS.len()), *STEPS.choose(dice).unwrap());
    let trap = lab.trap(step, move |attempt| attempt.guest.name == VMS[first].0).unwrap();
    for ((name, _), to) in VMS.iter().zip(&targets) {
        let order = NewMigration { request_id: Some(new_request_id()), ..unhurried(name, to) };
        eventually("the move starts", async || Ok(lab.api.migrate(order.clone()).await?)).await;
    }
    let reached = patiently("the move", trap.sprung()).await;
    // Half of the faults fall between two steps, or after the last.
    let delay = dice.random_bool(0.5).then(|| 1 << dice.random_range(0..11));
    let reached = delay.is_none().then_some(reached);
    sleep(Duration::from_millis(delay.unwrap_or(0))).await;
    let (from, to) = (homes[first].as_str(), targets[first]);
    let choices = [&[from][..], &[to], &[from, to], &[to, CONTROLLER]];
    let nodes = *choices.choose(dice).unwrap();
    let mut faults = Vec::new();
    for node in nodes {
        let kind = if *node == CONTROLLER { PowerOff } else { *FAULTS.choose(dice).unwrap() };
        println!(
            "{} from {from} to {to}: {kind:?} of {node}, {delay:?} ms after {step:?}",
            VMS[first].0
        );
        faults.push(lab.fault(kind, node).await);
    }
    drop(reached);
    for fault in faults {
        sleep(Duration::from_millis(dice.random_range(0..1500))).await;
        lab.undo(fault).await.unwrap();
    }
    lab.ready().await.unwrap();
    lab.assert_tidy().await;
}

#[tokio::test]
async fn no_fault_in_a_move_costs_a_flushed_write_or_leaves_a_file() {
    let volatile = |config: &mut LabConfig| {
        (config.volatile_writes, config.network) = (true, Some(Network::default()));
    };
    let Some(lab) = lab_for("local disks under faults", volatile).await else { return };
    join_all(VMS.map(|(name, kind)| create(&lab, name, kind))).await;
    let mut dice = StdRng::seed_from_u64(setting("STILLPOINT_DISK_SEED", 1));
    let mut homes = vec![A.to_owned(); VMS.len()];
    for _ in 0..setting("STILLPOINT_DISK_MOVES", 12).div_ceil(VMS.len() as u64) {
        disturb(&lab, &homes, &mut dice).await;
        homes = join_all(VMS.map(|(name, _)| assert_whole(&lab, name))).await;
    }
    // Incoming files would wait a minute for a retry, unless their VM goes elsewhere.
    let last = HOSTS.into_iter().find(|host| homes.iter().all(|home| home != host)).unwrap();
    for (name, _) in VMS {
        lab.assert_commits(&lab.api.migrate(unhurried(name, last)).await.unwrap().id).await;
        assert_whole(&lab, name).await;
    }
    let names = VMS.map(|(name, _)| name);
    let check = |host| lab.check_local_folder(host, if host == last { &names } else { &[] });
    eventually("no file is left", async || HOSTS.into_iter().try_for_each(check)).await;
}

// Known issue: vm-cannot-leave-storage-that-fails-for-good.
#[tokio::test]
#[should_panic(expected = "it cannot move")]
async fn a_vm_leaves_a_host_on_which_its_disk_takes_no_flush() {
    let lab = lab_for("a disk that fails for good", |it| it.fallible_syncs = true).await;
    let lab = lab.expect("this test needs QEMU");
    create(&lab, "g", DiskKind::Local).await;
    lab.spoil_local_folder(A, Some(FolderFault::Failing)).unwrap();
    eventually("it is held", async || {
        ensure!(lab.show("g").await.holds.iter().any(|it| it.kind == HoldKind::DiskError));
        Ok(())
    })
    .await;
    let id = lab.api.migrate(unhurried("g", B)).await.expect("it cannot move").id;
    assert_eq!(lab.landing_of(&id).await, Landed::Destination, "it cannot move");
}
