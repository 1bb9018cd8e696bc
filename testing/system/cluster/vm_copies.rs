//! What becomes of a real VM's memory: in a file, and on a link that it out-writes.

use std::path::Path;

use stillpoint_lab::TestGuest;
use stillpoint_qemu::probe::leave_out;

use crate::harness::*;
use crate::recovery::{lose_in_a_move, recover};
use crate::vms::status_once;

pub async fn lab_for(test: &str, adjust: impl FnOnce(&mut LabConfig)) -> Option<Lab> {
    let guest =
        TestGuest::find(Path::new(PROGRAM)).map_err(|cause| leave_out(test, &cause)).ok()?;
    let adjust = |config: &mut LabConfig| {
        config.test_guest = Some(guest);
        adjust(config);
    };
    Some(Lab::with(adjust).await)
}

pub fn linux(vm: Vm) -> NewGuest {
    let guest = NewGuest::new("g", 1, unit("128MiB"));
    NewGuest { machine: MachineKind::Qemu, vm: Some(vm), host: Some(A.into()), ..guest }
}

/// By a recovery, since the lost destination may have counted on.
const SKIPPED_REBOOTS: u64 = 1_000_000_000;

#[tokio::test]
async fn a_vm_without_a_disk_keeps_its_memory_in_a_snapshot_and_in_its_last_copy() {
    let Some(lab) = lab_for("a VM's snapshot", |config| config.hosts = 3).await else { return };
    lab.create(linux(Vm { disks: Vec::new(), ..lab.define_vm("g", "").unwrap() })).await;
    lab.assert_runs("g").await;
    let (hold, sum) = (lab.pause("g").await, lab.checksum("g").await);
    let snapshot = lab.api.take_snapshot("g", Once::default()).await.unwrap();
    let twin = Restore { name: "twin".into(), state: Some(GuestState::Paused), request_id: None };
    lab.api.restore(&snapshot.id, twin).await.unwrap();
    assert_eq!(lab.checksum("twin").await, sum);
    lab.api.delete_guest("twin").await.unwrap();

    lose_in_a_move(&lab).await;
    let back = recover(&lab, Recover { host: Some(C.into()), ..Recover::default() }).await.unwrap();
    assert_eq!((back.state, back.reboots), (GuestState::Paused, SKIPPED_REBOOTS));
    assert_eq!(lab.checksum("g").await, sum);
    lab.resume("g", hold.epoch).await;
    lab.assert_runs("g").await;
}

#[tokio::test]
async fn a_vm_with_a_disk_has_no_snapshot_and_boots_afresh_from_its_last_copy() {
    let Some(lab) = lab_for("a VM's recovery", |config| config.hosts = 3).await else { return };
    let first = lab.create(linux(lab.define_vm("g", "").unwrap())).await;
    status_once(&lab, "g", |_| true).await;
    let refusal = refused(lab.api.take_snapshot("g", Once::default()).await, Code::Invalid);
    assert!(refusal.detail.contains("would not match the disk"), "{refusal}");

    lose_in_a_move(&lab).await;
    assert_eq!(recover(&lab, Recover::default()).await.unwrap().id, first.id);
    assert_eq!(status_once(&lab, "g", |now| now.boots == 2).await.errors, 0);
    assert_eq!(lab.show("g").await.reboots, SKIPPED_REBOOTS + 1);
}

#[tokio::test]
async fn a_vm_that_out_writes_its_link_stays_whole_and_its_move_ends_by_the_deadline() {
    let slow = |config: &mut LabConfig| config.link = unit("1MB/s");
    let Some(lab) = lab_for("a VM that out-writes its link", slow).await else { return };
    lab.create(linux(lab.define_vm("g", "write_mib_s=-1").unwrap())).await;
    status_once(&lab, "g", |_| true).await;
    let hopeless = NewMigration { deadline: Some(unit("8s")), ..moving("g", B) };
    let ended = lab.assert_aborts(&lab.api.migrate(hopeless).await.unwrap().id).await;
    assert!(ended.reason.as_ref().unwrap().contains("deadline"), "{ended:?}");
    let before = status_once(&lab, "g", |_| true).await;
    let after = status_once(&lab, "g", |now| now.writes > before.writes + 4096).await;
    assert_eq!((after.boots, after.errors), (1, 0));
    lab.assert_tidy().await;
}
