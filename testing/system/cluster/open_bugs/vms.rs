//! VMs, their files and their hooks.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use serde_json::json;

use super::*;
use crate::vm_copies::lab_for;
use crate::vm_files::{idle_image, on_disk, path, vm};

async fn lab() -> Option<Lab> {
    lab_for("an open bug of VMs", |_| {}).await
}

async fn kill_g(lab: &Lab) {
    Process::kill_all(&lab.guest_processes(Some(A))).unwrap();
    lab.assert_lost("g").await;
}

fn run_sh(folder: &str, line: &str) {
    let mut sh = std::process::Command::new("sh");
    assert!(sh.args(["-ec", line]).current_dir(folder).status().unwrap().success(), "{line}");
}

#[tokio::test]
#[should_panic(expected = "another read-only image has booted")]
async fn a_lost_vm_does_not_boot_another_read_only_image_on_a_host_that_never_had_it() {
    let Some(lab) = lab().await else { return };
    run_sh(&path(&lab, ""), "mkdir volume");
    lab.create(on_disk("g", &idle_image(&lab, "volume/base"), true, None)).await;
    kill_g(&lab).await;
    run_sh(&path(&lab, ""), "mv volume away; mkdir volume; head -c 1M /dev/urandom >volume/base");
    let booted = lab.cli(&format!("guest recover g --afresh --host {B}")).await;
    assert!(booted.code != 0, "another read-only image has booted");
}

#[tokio::test]
#[should_panic(expected = "a new VM may write another's base")]
async fn a_lost_vm_keeps_a_base_whose_volume_is_renamed() {
    let Some(lab) = lab().await else { return };
    run_sh(&path(&lab, ""), "mkdir volume");
    let backing = json!([{"path": idle_image(&lab, "volume/base")}]);
    let clone =
        json!({"path": path(&lab, "clone"), "format": "qcow2", "size": "1MiB", "backing": backing});
    lab.create(vm("g", "16MiB", json!({"disks": [clone]}))).await;
    kill_g(&lab).await;
    run_sh(&path(&lab, ""), "mv volume renamed");
    let writer = on_disk("h", &path(&lab, "renamed/base"), false, None);
    lab.api.create_guest(writer).await.expect_err("a new VM may write another's base");
}

#[tokio::test]
async fn a_restored_snapshot_gets_a_new_generation_id() {
    let Some(lab) = lab().await else { return };
    let disk = idle_image(&lab, "disk");
    let parts = format!("--machine qemu --memory 16MiB --disk read-only:{disk}");
    let device = "generation_id,uuid=4c4c4544-0042-4a10-8054-b4c04f564d31";
    lab.cli(&format!("guest create g {parts} --device {device}")).await.done();
    let snapshot = lab.api.take_snapshot("g", Once::default()).await.unwrap();
    let twin = Restore { name: "twin".into(), state: None, request_id: None };
    let twins = [lab.api.restore(&snapshot.id, twin).await.unwrap(), lab.show("g").await];
    let [one, other] = twins.map(|it| it.vm.unwrap().hardware.unwrap().devices);
    assert!(one != other, "the twin has the same generation id");
}

#[tokio::test]
#[should_panic(expected = "nothing tells of the failed cleanup")]
async fn a_hooks_cleanup_that_fails_is_a_problem_of_its_host() {
    let folder = scratch();
    let hook = folder.path().join("hook");
    fs::write(&hook, "#!/bin/sh\n[ $1 != cleanup ]\n").unwrap();
    fs::set_permissions(&hook, fs::Permissions::from_mode(0o700)).unwrap();
    let name = |config: &mut LabConfig| config.env.push(("STILLPOINT_VM_HOOK", hook.into()));
    let Some(lab) = lab_for("a hook's cleanup", name).await else { return };
    lab.create(on_disk("g", &idle_image(&lab, "disk"), false, None)).await;
    lab.api.delete_guest("g").await.unwrap();
    let is_told = soon(async || has_a_problem(&lab, A, "cleanup").await).await;
    assert!(is_told, "nothing tells of the failed cleanup");
}

#[tokio::test]
async fn a_daemon_beside_libvirt_starts_although_its_data_disk_cannot_be_read() {
    let dir = scratch();
    let uri = format!("qemu+unix:///system?socket={}/absent", dir.path().display());
    let name = |config: &mut LabConfig| config.env.push(("STILLPOINT_LIBVIRT_URI", uri.into()));
    let Some(lab) = lab_for("a host with libvirt", name).await else { return };
    lab.create(small("g")).await;
    let down = lab.fault(FaultKind::Kill, A).await;
    // A link to itself cannot be read, like any name on a disk that has failed.
    std::os::unix::fs::symlink(
        "takeover.json",
        lab.node(A).unwrap().data_dir.join("takeover.json"),
    )
    .unwrap();
    drop(lab.undo(down).await);
    let direct = lab.host_client(A).unwrap();
    assert!(soon(async || direct.guest("g").await.is_ok()).await, "the daemon stays down");
}

#[tokio::test]
#[should_panic(expected = "its display does not fit")]
async fn a_host_takes_no_vm_whose_video_memory_exceeds_what_it_offers() {
    let small = |config: &mut LabConfig| config.host_memory = unit("192MiB");
    let Some(lab) = lab_for("a large display", small).await else { return };
    let parts = format!("--memory 128MiB --disk {}", idle_image(&lab, "disk"));
    let line = format!("guest create g --machine qemu {parts} --device vga,memory=256MiB");
    assert!(lab.cli(&line).await.code != 0, "its display does not fit");
}

#[tokio::test]
#[should_panic(expected = "the last disk has another address")]
async fn a_disk_keeps_its_address_when_the_one_before_it_is_removed() {
    let Some(lab) = lab().await else { return };
    let mut linux = lab.define_vm("g", "shell=1").unwrap();
    let [middle, last] = ["middle", "last"].map(|name| idle_image(&lab, name));
    let disks = json!([{"path": middle}, {"path": last}]);
    linux.disks.extend(serde_json::from_value::<Vec<VmDisk>>(disks).unwrap());
    lab.create(crate::vm_copies::linux(linux)).await;
    let ask = "readlink /sys/block/$(ls /sys/block | grep vd | tail -n 1) | cut -d/ -f4";
    let before = crate::vms::backups::shell(&lab, "g", ask).await;
    lab.cli("guest shutdown g --force --timeout 0s").await.done();
    lab.cli(&format!("guest set g --remove-disk {middle}")).await.done();
    lab.cli("guest start g").await.done();
    crate::vms::status_once(&lab, "g", |now| now.boots == 2).await;
    let after = crate::vms::backups::shell(&lab, "g", ask).await;
    assert!(before.starts_with("0000:") && after.starts_with("0000:"), "{before}, {after}");
    assert!(before == after, "the last disk has another address");
}
