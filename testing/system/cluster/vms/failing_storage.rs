//! Storage that fails for a while costs a VM neither a disk, nor a write, nor its life.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::Command;

use anyhow::{Context, ensure};
use stillpoint_lab::FolderFault;

use super::backups::{shell, take, type_in};
use super::changed_storage::lab_with_devices;
use super::devices::{create, move_to};
use super::hardware::Loop;
use super::*;
use crate::vm_copies::lab_for;
use crate::vm_files::{path, publish};

async fn disk_error(lab: &Lab) -> u64 {
    eventually("it is held", async || {
        let holds = lab.api.guest("g").await?.holds;
        Ok(holds.iter().find(|it| it.kind == HoldKind::DiskError).context("no hold")?.epoch)
    })
    .await
}

#[tokio::test]
async fn a_qcow2_image_that_cannot_be_read_in_a_switch_over_works_once_it_can() {
    let Some(lab) = lab_for("an unreadable image", |_| {}).await else { return };
    let (disk, backups) = (path(&lab, "data"), scratch());
    create(&lab, &format!("--disk qcow2:{disk},size=8MiB")).await;
    shell(&lab, "g", "echo first | dd of=/dev/vdb conv=fsync 2>&-").await;
    let image = File::options().write(true).open(&disk).unwrap();
    let set_magic = |magic| image.write_all_at(magic, 0).and_then(|()| image.sync_all()).unwrap();
    take(&lab, backups.path()).await;
    for commits in [false, true] {
        let trap = lab.trap(Step::Verified, |_| true).unwrap();
        let id = lab.api.migrate(unhurried("g", B)).await.unwrap().id;
        let reached = patiently("the move", trap.sprung()).await;
        set_magic(b"none");
        if !commits {
            let _ = lab.api.cancel_migration(&id).await;
            lab.assert_aborts(&id).await;
        }
        drop(reached);
        let hold = disk_error(&lab).await;
        set_magic(b"QFI\xfb");
        lab.resume("g", hold).await;
        let read = "dd if=/dev/vdb bs=512 count=1 iflag=direct 2>&- | head -c 5";
        assert_eq!(shell(&lab, "g", read).await, "first");
        let write = "dd if=/dev/zero of=/dev/vdb bs=64k seek=9 count=1 conv=fsync 2>&-; echo $?";
        assert_eq!(shell(&lab, "g", write).await, "0");
        assert_eq!(take(&lab, backups.path()).await.parent, None);
    }
    move_to(&lab, A).await;
}

#[tokio::test]
async fn a_vm_stays_with_a_cached_local_disk_whose_flush_has_failed() {
    let Some(lab) = lab_for("a failed flush", |it| it.fallible_syncs = true).await else { return };
    File::create(lab.local_folder(A).join("odd")).unwrap().set_len(10_000_384).unwrap();
    create(&lab, "--disk local:odd").await;
    shell(&lab, "g", "true").await;
    lab.spoil_local_folder(A, Some(FolderFault::Failing)).unwrap();
    type_in(&lab, "g", "dd if=/dev/zero of=/dev/vdb bs=64k count=1 oflag=direct conv=fsync").await;
    disk_error(&lab).await;
    lab.spoil_local_folder(A, None).unwrap();
    let moved = || async {
        let id = lab.api.migrate(unhurried("g", B)).await?.id;
        anyhow::Ok(lab.assert_aborts(&id).await.reason.unwrap())
    };
    let reason = eventually("the host is well again", moved).await;
    assert!(reason.contains("a flush has failed"), "{reason}");
}

/// Reads sector 1001 of its CD through the BIOS at each tick of the timer, and prints `k` if that works.
const CD_READER: &[u8] =
    b"\x31\xc0\x8e\xd8\x8e\xd0\xbc\x00\x7c\xc7\x06\x26\x7c\x01\x00\xbe\x24\x7c\
    \xb4\x42\xb2\xe0\xcd\x13\xb0k\x14\x00\xba\xf8\x03\xee\xfb\xf4\xeb\xe5\
    \x10\x00\x01\x00\x00\x80\x00\x00\xe9\x03";

async fn assert_is_held_for_its_cd_and_reads_on(machine_type: &str, bus: &str) {
    let Some(lab) = lab_with_devices().await else { return };
    let (image, log) = (path(&lab, "cd"), path(&lab, "log"));
    fs::write(&image, vec![b'c'; 4 << 20]).unwrap();
    let Some(cd) = Loop::over(image.as_ref()) else { return };
    let set_sectors = |bytes| {
        let set = Command::new("losetup").args(["--sector-size", bytes, &cd.0]).status();
        assert!(set.unwrap().success());
    };
    let reads_on = async || {
        let reads = || fs::read_to_string(&log).unwrap_or_default().matches('k').count();
        let before = reads();
        eventually("it reads its CD", async || {
            ensure!(reads() > before + 30);
            Ok(())
        })
        .await
    };
    let boot = publish(&lab, "boot", CD_READER);
    let create = format!(
        "guest create g --machine qemu --memory 16MiB --machine-type {machine_type} \
         --serial-log {log} --disk {boot} --disk cdrom:{},bus={bus}",
        cd.0
    );
    lab.cli(&create).await.done();
    reads_on().await;
    // The kernel then refuses that read.
    set_sectors("4096");
    let hold = disk_error(&lab).await;
    set_sectors("512");
    lab.resume("g", hold).await;
    reads_on().await;
}

#[tokio::test]
async fn a_vm_outlives_a_failed_read_of_its_cd_on_sata() {
    assert_is_held_for_its_cd_and_reads_on("pc-q35-10.0", "sata").await;
}

#[tokio::test]
async fn a_failed_read_of_a_cd_without_dma_holds_its_vm() {
    assert_is_held_for_its_cd_and_reads_on("pc-i440fx-10.0", "ide").await;
}
