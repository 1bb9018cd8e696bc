//! A VM keeps the files that it started with, and no file serves two uses that conflict.

use std::fs;
use std::time::Duration;

use serde_json::{Value, json};
use stillpoint_lab::Process;

use crate::harness::*;
use crate::recovery::{lose_in_a_move, recover};
use crate::vm_copies::lab_for;
use crate::vms::status_once;

/// Asks the BIOS to write its second sector, prints `B` on the serial port, and halts.
const WRITER: &[u8] = b"\x31\xc0\x8e\xc0\xb8\x01\x03\xb9\x02\x00\xba\x80\x00\xbb\x00\x80\xcd\x13\
    \xb0B\xba\xf8\x03\xee\xf4\xeb\xfd";

async fn lab() -> Option<Lab> {
    lab_for("a VM's files", |_| {}).await
}

pub fn path(lab: &Lab, name: &str) -> String {
    lab.log_of_vm("any").with_file_name(name).display().to_string()
}

/// Renames a new image into place.
pub fn publish(lab: &Lab, name: &str, code: &[u8]) -> String {
    let mut image = vec![0; 1 << 20];
    image[..code.len()].copy_from_slice(code);
    image[510..512].copy_from_slice(b"\x55\xaa");
    fs::write(path(lab, "draft"), image).unwrap();
    fs::rename(path(lab, "draft"), path(lab, name)).unwrap();
    path(lab, name)
}

pub fn idle_image(lab: &Lab, name: &str) -> String {
    publish(lab, name, b"\xf4\xeb\xfd")
}

pub fn vm(name: &str, memory: &str, vm: Value) -> NewGuest {
    let (vm, host) = (Some(serde_json::from_value(vm).unwrap()), Some(A.into()));
    NewGuest { machine: MachineKind::Qemu, vm, host, ..NewGuest::new(name, 1, unit(memory)) }
}

pub fn on_disk(name: &str, disk: &str, read_only: bool, log: Option<&str>) -> NewGuest {
    vm(name, "16MiB", json!({"disks": [{"path": disk, "read_only": read_only}], "serial_log": log}))
}

async fn try_to_move(lab: &Lab, guest: &str, to: &str) -> Ran {
    lab.cli(&format!("migrate {guest} --to {to} --max-blackout 20s")).await
}

#[tokio::test]
async fn a_vm_is_neither_moved_nor_restored_onto_another_edition_of_its_read_only_disk() {
    let Some(lab) = lab().await else { return };
    let base = idle_image(&lab, "base");
    lab.create(on_disk("g", &base, true, None)).await;
    try_to_move(&lab, "g", B).await.done();
    let snapshot = lab.api.take_snapshot("g", Once::default()).await.unwrap();
    fs::hard_link(&base, path(&lab, "old")).unwrap();
    publish(&lab, "base", b"\x90\xf4\xeb\xfd");
    try_to_move(&lab, "g", C).await.assert_fails(1, &base);

    // Another VM's locks on the new edition prove nothing.
    lab.create(on_disk("newer", &base, true, None)).await;
    try_to_move(&lab, "g", C).await.assert_fails(1, &base);
    let twin = || Restore { name: "twin".into(), state: None, request_id: None };
    let refusal = lab.api.restore(&snapshot.id, twin()).await.unwrap_err();
    assert!(refusal.detail.contains(&base), "{refusal}");

    fs::rename(path(&lab, "old"), &base).unwrap();
    lab.api.restore(&snapshot.id, twin()).await.unwrap();
    try_to_move(&lab, "g", C).await.done();
}

/// A copy that an aborted attempt has left behind has the guest's mark on the wrong file.
#[tokio::test]
async fn a_copy_that_lingers_does_not_vouch_for_a_replaced_read_only_disk() {
    let Some(lab) = lab().await else { return };
    let base = idle_image(&lab, "base");
    lab.create(on_disk("g", &base, true, None)).await;
    publish(&lab, "base", b"\x90\xf4\xeb\xfd");
    let (id, reached) = lab.hold_at(Step::Copying, unhurried("g", B)).await;
    Process::freeze_all(&lab.guest_processes(Some(B))).unwrap();
    lab.fault(FaultKind::Kill, B).await;
    drop(reached);
    lab.assert_aborts(&id).await;
    try_to_move(&lab, "g", C).await.assert_fails(1, &base);
}

/// Returns a Linux, and the path of its own initrd.
fn linux_to_update(lab: &Lab) -> (Vm, String) {
    let (linux, initrd) = (lab.define_vm("g", "").unwrap(), path(lab, "initrd"));
    fs::write(&initrd, fs::read(linux.initrd.as_ref().unwrap()).unwrap()).unwrap();
    (Vm { initrd: Some(initrd.clone()), ..linux }, initrd)
}

async fn assert_boots(lab: &Lab, boots: usize) {
    let count = async {
        loop {
            let log = fs::read_to_string(lab.log_of_vm("g")).unwrap();
            assert!(!log.contains("Kernel panic"), "it has booted from another initrd");
            assert!(!lab.guest_processes(None).is_empty(), "the reboot has ended the VM");
            if log.matches("checker: ready").count() == boots {
                break;
            }
            sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(5 * PATIENCE, count).await.expect("it does not boot");
}

#[tokio::test]
async fn a_vm_boots_from_its_own_initrd_after_an_update_a_move_and_a_recovery() {
    let Some(lab) = lab().await else { return };
    let (linux, initrd) = linux_to_update(&lab);
    lab.create(vm("g", "128MiB", json!(linux))).await;
    assert_boots(&lab, 1).await;
    fs::write(&initrd, "smaller").unwrap();
    lab.cli("guest reboot g").await.done();
    // Its firmware may be reading the files just then.
    try_to_move(&lab, "g", C).await.done();
    assert_boots(&lab, 2).await;
    assert_eq!(status_once(&lab, "g", |_| true).await.errors, 0);
    try_to_move(&lab, "g", A).await.done();
    lab.cli("guest reboot g").await.done();
    assert_boots(&lab, 3).await;
    lose_in_a_move(&lab).await;
    recover(&lab, Recover { host: Some(C.into()), ..Recover::default() }).await.unwrap();
    assert_boots(&lab, 4).await;
}

#[tokio::test]
async fn a_vm_moves_although_qemu_cannot_start_with_the_kernel_under_its_path() {
    let Some(lab) = lab().await else { return };
    let (linux, kernel) = (lab.define_vm("g", "").unwrap(), path(&lab, "kernel"));
    fs::copy(linux.kernel.as_ref().unwrap(), &kernel).unwrap();
    lab.create(vm("g", "128MiB", json!(Vm { kernel: Some(kernel.clone()), ..linux }))).await;
    fs::remove_file(&kernel).and_then(|()| fs::write(&kernel, "")).unwrap();
    try_to_move(&lab, "g", B).await.done();
    assert_boots(&lab, 1).await;
    lab.cli("guest reboot g").await.done();
    assert_boots(&lab, 2).await;
}

#[tokio::test]
async fn a_restored_vm_boots_from_the_initrd_that_its_snapshots_vm_had() {
    let Some(lab) = lab().await else { return };
    let (linux, initrd) = linux_to_update(&lab);
    lab.create(vm("g", "128MiB", json!(Vm { disks: Vec::new(), ..linux }))).await;
    assert_boots(&lab, 1).await;
    fs::write(&initrd, "smaller").unwrap();
    let snapshot = lab.api.take_snapshot("g", Once::default()).await.unwrap();
    lab.api.delete_guest("g").await.unwrap();
    let twin = Restore { name: "twin".into(), state: None, request_id: None };
    lab.api.restore(&snapshot.id, twin).await.unwrap();
    lab.cli("guest reboot twin").await.done();
    assert_boots(&lab, 2).await;
}

#[tokio::test]
async fn a_snapshot_that_follows_an_update_of_a_vms_files_can_be_restored() {
    let Some(lab) = lab().await else { return };
    let (linux, initrd) = (lab.define_vm("g", "").unwrap(), path(&lab, "initrd"));
    let base = idle_image(&lab, "base");
    fs::write(&initrd, "old").unwrap();
    let disks = json!([{"path": base, "read_only": true}]);
    lab.create(vm(
        "g",
        "128MiB",
        json!({"kernel": linux.kernel, "initrd": initrd, "disks": disks}),
    ))
    .await;
    lab.pause("g").await;
    fs::write(&initrd, "new").unwrap();
    fs::File::open(&base).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    let snapshot = lab.api.take_snapshot("g", Once::default()).await.unwrap();
    let twin = Restore { name: "twin".into(), state: Some(GuestState::Paused), request_id: None };
    lab.api.restore(&snapshot.id, twin).await.unwrap();
}

#[tokio::test]
async fn a_serial_log_is_never_a_disk() {
    let Some(lab) = lab().await else { return };
    let [base, log, own] = ["base", "log", "own"].map(|name| idle_image(&lab, name));
    lab.create(on_disk("g", &base, true, Some(&log))).await;
    for conflict in [
        on_disk("scribbler", &own, false, Some(&base)),
        on_disk("writer", &log, false, None),
        on_disk("reader", &log, true, None),
    ] {
        refused(lab.api.create_guest(conflict).await, Code::NoCapacity);
    }
    lab.create(on_disk("alike", &base, true, Some(&log))).await;
    try_to_move(&lab, "g", B).await.done();
}

/// QEMU has no locks of its own on a disk after a paused move.
#[tokio::test]
async fn a_disk_has_readers_or_one_writer_also_after_a_paused_move() {
    let Some(lab) = lab().await else { return };
    for (name, read_only) in [("writer", false), ("reader", true)] {
        let disk = idle_image(&lab, name);
        lab.create(on_disk(name, &disk, read_only, None)).await;
        lab.pause(name).await;
        try_to_move(&lab, name, B).await.done();
        lab.assert_tidy().await;
        let other = lab.api.create_guest(on_disk("other", &disk, !read_only, None)).await;
        assert!(refused(other, Code::NoCapacity).detail.contains("another VM"));
    }
}

#[tokio::test]
async fn a_write_to_a_read_only_disk_fails_and_the_vm_goes_on() {
    let Some(lab) = lab().await else { return };
    let log = path(&lab, "log");
    lab.create(on_disk("g", &publish(&lab, "base", WRITER), true, Some(&log))).await;
    eventually("it has gone on", async || {
        assert!(lab.show("g").await.holds.is_empty(), "the write has stopped the VM");
        anyhow::ensure!(fs::read(&log)?.ends_with(b"B"));
        Ok(())
    })
    .await;
}
