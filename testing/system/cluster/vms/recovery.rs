//! Bringing a lost VM back.

use std::fs;
use std::os::unix::fs::{FileExt, symlink};
use std::process::Command;

use anyhow::Context;
use serde_json::json;
use stillpoint_lab::Fault;

use super::status_once;
use crate::afresh::afresh;
use crate::harness::*;
use crate::recovery::{lose_in_a_move, recover};
use crate::vm_copies::{lab_for, linux};
use crate::vm_files::{idle_image, on_disk, path, vm};

#[tokio::test]
async fn what_a_vm_has_written_to_a_raw_disk_does_not_block_its_recovery() {
    let Some(lab) = lab_for("a VM's recovery", |_| {}).await else { return };
    let disk = idle_image(&lab, "disk");
    lab.create(on_disk("g", &disk, false, None)).await;
    fs::File::options().write(true).open(&disk).unwrap().write_all_at(b"QFI\xfb", 0).unwrap();
    lab.fault(FaultKind::KillGuest, A).await;
    lab.assert_lost("g").await;
    recover(&lab, afresh("again")).await.expect("its own data has blocked it");

    lab.api.delete_guest("g").await.unwrap();
    let mistake = lab.api.create_guest(on_disk("new", &disk, false, None)).await;
    assert!(refused(mistake, Code::Invalid).detail.contains("not raw"));
}

#[tokio::test]
async fn a_vm_whose_old_host_refuses_it_is_booted_on_another() {
    let root = scratch();
    let (real, folder) = (root.path().join("real"), root.path().join("vms"));
    fs::create_dir(&real).unwrap();
    symlink(&real, &folder).unwrap();
    let allow = |config: &mut LabConfig| config.vm_folders.push(folder.clone());
    let Some(lab) = lab_for("a VM's recovery", allow).await else { return };
    let disk = folder.join("disk");
    fs::copy(idle_image(&lab, "disk"), &disk).unwrap();
    lab.create(on_disk("g", disk.to_str().unwrap(), false, None)).await;
    lab.fault(FaultKind::KillGuest, A).await;
    lab.assert_lost("g").await;

    // Only the old host refuses a folder within its own data.
    let within = lab.lab_file().with_file_name("data").join(A).join("vms");
    fs::rename(&real, &within).unwrap();
    symlink(&within, &real).unwrap();
    let named = Recover { host: Some(A.into()), ..afresh("named") };
    refused(recover(&lab, named).await, Code::NoCapacity);
    let booted = recover(&lab, afresh("any")).await.expect("no other host was tried");
    assert_ne!(booted.host, A);
}

#[tokio::test]
async fn the_recovery_of_a_saved_vm_with_a_writable_disk_says_that_its_memory_is_lost() {
    let Some(lab) = lab_for("a VM's recovery", |_| {}).await else { return };
    lab.create(on_disk("g", &idle_image(&lab, "disk"), false, None)).await;
    lose_in_a_move(&lab).await;
    let order = Recover { request_id: Some("once".into()), ..Recover::default() };
    recover(&lab, order.clone()).await.unwrap();
    let warning = lab.api.recover("g", order).await.unwrap().warning;
    assert!(warning.contains("memory is lost"), "the loss of memory is not told: {warning}");
}

#[tokio::test]
async fn the_move_of_a_vm_with_a_writable_disk_has_an_outcome_though_its_source_is_silent() {
    let Some(lab) = lab_for("a VM's handoff", |_| {}).await else { return };
    lab.create(on_disk("g", &idle_image(&lab, "disk"), false, None)).await;
    let (id, reached) = lab.hold_at(Step::Sealed, unhurried("g", B)).await;
    let silence = lab.fault(FaultKind::Freeze, A).await;
    // The record that the destination gives back is due in 3 s.
    lab.undo(lab.fault(FaultKind::Wipe, CONTROLLER).await).await.unwrap();
    let overdue = eventually("the deadline has passed", async || {
        let migration = lab.api.migration(&id).await?;
        anyhow::ensure!(migration.outcome.is_some() || migration.elapsed_s > 7.0);
        Ok(migration)
    });
    let outcome = overdue.await.outcome;
    drop(reached);
    lab.recover(silence).await;
    lab.outcome_of(&id).await;
    assert!(outcome.is_some(), "no outcome after the deadline");
}

/// The copy on `victim` dies with its daemon at go. Returns once the other host has pledged.
pub async fn pledge_without(lab: &Lab, victim: &str) -> Fault {
    let order = NewMigration { deadline: Some(unit("25s")), ..unhurried("g", B) };
    let (id, reached) = lab.hold_at(Step::Given, order).await;
    let outage = lab.fault(FaultKind::Kill, victim).await;
    lab.fault(FaultKind::KillGuest, victim).await;
    drop(reached);
    eventually("it has an outcome", async || lab.api.migration(&id).await?.outcome.context("none"))
        .await;
    outage
}

async fn assert_keeps_its_memory_without(victim: &str) {
    let Some(lab) = lab_for("a VM's handoff", |_| {}).await else { return };
    lab.create(linux(lab.define_vm("g", "").unwrap())).await;
    status_once(&lab, "g", |_| true).await;
    let outage = pledge_without(&lab, victim).await;
    let before = status_once(&lab, "g", |_| true).await;
    lab.recover(outage).await;
    let after =
        status_once(&lab, "g", |now| now.boots > 1 || now.writes > before.writes + 256).await;
    assert_eq!((after.boots, after.errors), (1, 0));
    assert_eq!(lab.assert_runs("g").await.reboots, 0);
}

#[tokio::test]
async fn a_vm_with_a_writable_disk_keeps_its_memory_though_its_source_has_pledged() {
    assert_keeps_its_memory_without(B).await;
}

#[tokio::test]
async fn a_vm_with_a_writable_disk_keeps_its_memory_though_its_destination_has_pledged() {
    assert_keeps_its_memory_without(A).await;
}

#[tokio::test]
async fn a_vms_saved_memory_is_not_used_with_a_disk_that_has_been_written_since() {
    let Some(lab) = lab_for("a VM's handoff", |_| {}).await else { return };
    let disk = idle_image(&lab, "disk");
    lab.create(on_disk("g", &disk, false, None)).await;
    let outage = pledge_without(&lab, B).await;
    let no_controller = lab.fault(FaultKind::Kill, CONTROLLER).await;
    lab.undo(outage).await.unwrap();
    eventually("the source has saved its copy", async || {
        anyhow::ensure!(lab.guest_processes(Some(A)).is_empty());
        Ok(())
    })
    .await;
    fs::File::options().write(true).open(&disk).unwrap().write_all_at(b"mended", 512).unwrap();
    lab.recover(no_controller).await;
    // Only an operator gives its memory up.
    sleep(unit::<Span>("5s").0).await;
    recover(&lab, Recover::default()).await.expect("it was booted unasked");
    assert_eq!(lab.assert_runs("g").await.reboots, 1);
}

#[tokio::test]
async fn a_vm_whose_save_would_rewrite_its_bitmaps_gives_no_pledge_and_keeps_its_memory() {
    let Some(lab) = lab_for("a VM's handoff", |_| {}).await else { return };
    let disk = path(&lab, "disk.qcow2");
    let qemu_img = |arguments: &[&str]| Command::new("qemu-img").args(arguments).status();
    if qemu_img(&["convert", "-O", "qcow2", &idle_image(&lab, "raw"), &disk]).is_err() {
        return eprintln!("skipped: there is no qemu-img");
    }
    lab.create(vm("g", "16MiB", json!({"disks": [{"path": disk, "format": "qcow2"}]}))).await;
    super::images::restart_with_a_bitmap(&lab, &disk).await;
    // For a supervisor that has had the bitmap from its start.
    for to in [C, A] {
        lab.move_to("g", to).await;
    }
    let reboots = lab.assert_runs("g").await.reboots;
    let order = NewMigration { deadline: Some(unit("25s")), ..unhurried("g", B) };
    let (id, reached) = lab.hold_at(Step::Given, order).await;
    let outage = lab.fault(FaultKind::Kill, B).await;
    lab.fault(FaultKind::KillGuest, B).await;
    drop(reached);
    while lab.api.migration(&id).await.unwrap().elapsed_s < 26.0 {
        assert_eq!(lab.api.migration(&id).await.unwrap().outcome, None, "it has pledged");
        sleep(unit::<Span>("100ms").0).await;
    }
    lab.recover(outage).await;
    assert_eq!(lab.assert_runs("g").await.reboots, reboots);
}
