//! QEMU keeps a request that a full disk has failed, and would repeat it wrongly after a reset or a move.

use std::fs;

use anyhow::Context;
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use super::backups::{await_line, shell, type_in};
use super::devices::{create, move_to};
use super::*;
use crate::vm_copies::lab_for;
use crate::vm_files::path;

fn limit_files(lab: &Lab, bytes: Option<u64>) {
    let qemu = Pid::from_raw(lab.guest_processes(Some(A))[0].children()[0].pid() as i32);
    prlimit(qemu, Resource::Fsize, Rlimit { current: bytes, maximum: None }).unwrap();
}

/// Returns the epoch of the hold that the guest gets for a write beyond the first MiB of a file.
/// Its own first disk is no longer.
async fn fail(lab: &Lab, command: &str) -> u64 {
    shell(lab, "g", "true").await;
    limit_files(lab, Some(1 << 20));
    type_in(lab, "g", &format!("{command}; echo ended\"=\"$?")).await;
    eventually("it is held", async || {
        let holds = lab.show("g").await.holds;
        Ok(holds.iter().find(|it| it.kind == HoldKind::DiskError).context("no hold")?.epoch)
    })
    .await
}

#[tokio::test]
async fn a_reboot_ends_the_failed_write_of_an_ide_disk() {
    let Some(lab) = lab_for("a failed write", |_| {}).await else { return };
    let (content, images) = (vec![1; 8 << 20], ["a", "b"].map(|name| path(&lab, name)));
    images.iter().for_each(|image| fs::write(image, &content).unwrap());
    let [a, b] = &images;
    create(&lab, &format!("--machine-type pc-i440fx-10.0 --disk {a},bus=ide --disk {b},bus=ide"))
        .await;
    let second = "$(ls /sys/class/scsi_disk/*:1:0/device/block)";
    let write = format!("dd if=/dev/zero of=/dev/{second} bs=64k count=1 seek=100 oflag=direct");
    fail(&lab, &write).await;
    lab.pause("g").await;
    lab.cli("guest reboot g").await.done();
    limit_files(&lab, None);
    let holds = lab.show("g").await.holds;
    for hold in holds.iter().filter(|it| matches!(it.kind, HoldKind::Pause | HoldKind::DiskError)) {
        lab.resume("g", hold.epoch).await;
    }
    status_once(&lab, "g", |now| now.boots == 2).await;
    for image in images {
        let mut found = fs::read(&image).unwrap();
        found[100 << 16..101 << 16].fill(1);
        assert!(found == content, "{image} was written elsewhere");
    }
}

#[tokio::test]
async fn a_vm_moves_with_a_failed_scsi_write_and_stays_with_a_failed_discard() {
    for (command, moves) in [
        ("dd if=/dev/zero of=/dev/sda bs=1M seek=600 count=4 oflag=direct", true),
        ("blkdiscard -o 629145600 -l 4194304 /dev/sda", false),
    ] {
        let Some(lab) = lab_for("a failed command", |_| {}).await else { return };
        let (base, clone) = (path(&lab, "base"), path(&lab, "clone"));
        fs::write(&base, vec![1; 4 << 20]).unwrap();
        create(&lab, &format!("--disk qcow2:{clone},size=1GiB,backing={base},bus=scsi")).await;
        // The command then needs a new table, beyond the limit.
        shell(&lab, "g", "dd if=/dev/zero of=/dev/sda bs=1M count=2 conv=fsync 2>&-").await;
        let hold = fail(&lab, command).await;
        if moves {
            move_to(&lab, B).await;
        } else {
            let id = lab.api.migrate(unhurried("g", B)).await.unwrap().id;
            let ended = lab.assert_aborts(&id).await;
            assert!(ended.reason.unwrap().contains("QEMU cannot move"));
            assert_eq!(ended.progress.final_pauses, 0);
            limit_files(&lab, None);
        }
        lab.resume("g", hold).await;
        assert_eq!(await_line(&lab, "g", "ended=").await, "0");
    }
}
