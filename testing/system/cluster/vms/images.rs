//! What other programs find of a VM's images.

use std::fs::{self, File};
use std::process::Command;

use anyhow::{Context, ensure};
use rustix::process::{Flock, FlockOffsetType, FlockType, fcntl_getlk};
use serde_json::json;
use stillpoint_lab::Process;
use stillpoint_qemu::probe::leave_out;

use crate::harness::*;
use crate::vm_copies::lab_for;
use crate::vm_files::{idle_image, on_disk, path, publish, vm};

/// QEMU's tools write no image that has a lock on this byte.
fn bars_writers(disk: &str) -> bool {
    let (typ, offset_type) = (FlockType::WriteLock, FlockOffsetType::Set);
    let byte = Flock { start: 201, length: 1, pid: None, typ, offset_type };
    fcntl_getlk(File::open(disk).unwrap(), &byte).unwrap().is_some()
}

async fn until_locked(disk: &str) {
    eventually("its disk is locked", async || {
        ensure!(bars_writers(disk));
        Ok(())
    })
    .await
}

#[tokio::test]
async fn a_paused_vms_disks_are_locked_after_a_move_and_after_a_restore() {
    let Some(lab) = lab_for("a paused VM's locks", |_| {}).await else { return };
    for (name, read_only) in [("writer", false), ("reader", true)] {
        let disk = idle_image(&lab, name);
        lab.create(on_disk(name, &disk, read_only, None)).await;
        lab.pause(name).await;
        assert!(bars_writers(&disk));
        for to in [B, A] {
            lab.move_to(name, to).await;
            until_locked(&disk).await;
        }
    }
    let snapshot = lab.api.take_snapshot("reader", Once::default()).await.unwrap();
    eventually("it is deleted", async || Ok(lab.api.delete_guest("reader").await?)).await;
    assert!(!bars_writers(&path(&lab, "reader")));
    let twin = Restore { name: "twin".into(), state: Some(GuestState::Paused), request_id: None };
    lab.api.restore(&snapshot.id, twin).await.unwrap();
    until_locked(&path(&lab, "reader")).await;
}

/// A new VM cannot have one.
pub async fn restart_with_a_bitmap(lab: &Lab, image: &str) {
    assert_free_once_stopped(lab, &[image.into()]).await;
    let add =
        Command::new("qemu-img").args(["bitmap", "--add", image, "changes"]).output().unwrap();
    assert!(add.status.success(), "{add:?}");
    lab.cli("guest start g").await.done();
    lab.assert_runs("g").await;
}

/// Has the BIOS write to its second disk, and halts.
const WRITER: &[u8] =
    b"\x31\xc0\x8e\xc0\xb8\x01\x03\xb9\x02\x00\xba\x81\x00\xbb\x00\x7c\xcd\x13\xf4\xeb\xfd";

#[tokio::test]
async fn a_delete_lets_qemu_close_its_images_and_does_not_wait_for_ever() {
    let Some(lab) = lab_for("a deleted VM's images", |_| {}).await else { return };
    let image = path(&lab, "qcow2");
    let qemu_img = |words: &str| Command::new("qemu-img").args(words.split(' ')).output();
    if let Err(cause) = qemu_img(&format!("create -qf qcow2 {image} 16M")) {
        return leave_out("a deleted VM's images", &format!("qemu-img does not run: {cause}"));
    }
    // QEMU marks a stored bitmap for as long as it has the image open.
    let is_unclean = || {
        let info = qemu_img(&format!("info -U {image}")).unwrap();
        assert!(info.status.success(), "{info:?}");
        String::from_utf8_lossy(&info.stdout).contains("in-use")
    };
    lab.create(vm("g", "16MiB", json!({"disks": [{"path": image, "format": "qcow2"}]}))).await;
    restart_with_a_bitmap(&lab, &image).await;
    assert!(is_unclean());
    eventually("it is deleted", async || Ok(lab.api.delete_guest("g").await?)).await;
    assert!(!is_unclean(), "the image is as after a crash");

    let disk = idle_image(&lab, "disk");
    lab.create(on_disk("hung", &disk, false, None)).await;
    Process::freeze_all(&lab.guest_processes(Some(A))[0].children()).unwrap();
    eventually("its QEMU is killed", async || {
        let _ = lab.api.delete_guest("hung").await;
        ensure!(!bars_writers(&disk));
        Ok(())
    })
    .await;
}

/// QEMU 11 then stays at the end of its stream, and refuses to run.
#[tokio::test]
async fn a_vm_goes_on_although_its_disk_was_locked_when_its_move_aborted() {
    let Some(lab) = lab_for("a disk that cannot be taken back", |_| {}).await else { return };
    let disk = idle_image(&lab, "disk");
    lab.create(on_disk("g", &disk, false, None)).await;
    let (id, reached) = lab.hold_at(Step::Sealed, unhurried("g", B)).await;
    let locked = File::open(&disk).unwrap();
    rustix::fs::fcntl_lock(&locked, rustix::fs::FlockOperation::LockShared).unwrap();
    let _ = lab.api.cancel_migration(&id).await;
    drop(reached);
    lab.assert_aborts(&id).await;
    let epoch = eventually("it has given up on its disk", async || {
        let mut holds = lab.show("g").await.holds.into_iter();
        Ok(holds
            .find(|hold| hold.kind == HoldKind::DiskError)
            .context("it has no such hold")?
            .epoch)
    })
    .await;
    drop(locked);
    until_locked(&disk).await;
    lab.resume("g", epoch).await;
    lab.assert_runs("g").await;
    lab.move_to("g", B).await;
}

/// None without QEMU.
async fn lab_with_qcow2(options: &str) -> Option<(Lab, [String; 3])> {
    let lab = lab_for("the locks in a switch-over", |_| {}).await?;
    let images = [idle_image(&lab, "raw"), idle_image(&lab, "read"), path(&lab, "qcow2")];
    let arguments = ["create", "-qf", "qcow2", "-o", options, &images[2], "16M"];
    assert!(Command::new("qemu-img").args(arguments).status().unwrap().success());
    let disks = json!([
        {"path": images[0]},
        {"path": images[1], "read_only": true},
        {"path": images[2], "format": "qcow2"},
    ]);
    lab.create(vm("g", "16MiB", json!({"disks": disks}))).await;
    until_locked(&images[2]).await;
    Some((lab, images))
}

#[tokio::test]
async fn a_vms_image_is_locked_in_a_switch_over() {
    let Some((lab, images)) = lab_with_qcow2("lazy_refcounts=off").await else { return };
    let (id, reached) = lab.hold_at(Step::Verified, unhurried("g", B)).await;
    for image in &images {
        assert!(bars_writers(image), "another program could write {image}");
    }
    drop(reached);
    lab.assert_commits(&id).await;
    lab.assert_runs("g").await;
    assert_free_once_stopped(&lab, &images).await;
}

async fn assert_free_once_stopped(lab: &Lab, images: &[String]) {
    lab.cli("guest shutdown g --force --timeout 0s").await.done();
    eventually("a stopped VM's images are free", async || {
        ensure!(!images.iter().any(|image| bars_writers(image)));
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn a_source_that_a_dead_daemon_has_left_keeps_no_tool_from_the_images() {
    let Some((lab, images)) = lab_with_qcow2("lazy_refcounts=off").await else { return };
    let (id, reached) = lab.hold_at(Step::Committed, unhurried("g", B)).await;
    let death = lab.fault(FaultKind::Kill, A).await;
    drop(reached);
    lab.assert_commits(&id).await;
    lab.assert_runs("g").await;
    assert_free_once_stopped(&lab, &images).await;
    assert_eq!(lab.guest_processes(Some(A)).len(), 1, "no copy was left");
    lab.recover(death).await;
}

#[tokio::test]
async fn a_destination_that_a_dead_daemon_has_left_keeps_no_tool_from_the_images() {
    let Some((lab, images)) = lab_with_qcow2("lazy_refcounts=off").await else { return };
    let brief = NewMigration { max_blackout: Some(unit("5s")), ..unhurried("g", B) };
    let (_, reached) = lab.hold_at(Step::Verified, brief).await;
    let death = lab.fault(FaultKind::Kill, B).await;
    drop(reached);
    eventually("its source has it back", async || {
        ensure!(lab.api.guest("g").await?.executing);
        Ok(())
    })
    .await;
    lab.assert_runs("g").await;
    assert_free_once_stopped(&lab, &images).await;
    assert_eq!(lab.guest_processes(Some(B)).len(), 1, "no copy was left");
    lab.recover(death).await;
}

fn tool_writes(image: &str) -> bool {
    Command::new("qemu-io").args(["-c", "write 0 512", image]).output().unwrap().status.success()
}

#[tokio::test]
async fn no_tool_writes_an_image_with_lazy_refcounts_in_a_switch_over() {
    assert_no_tool_writes_in_a_switch_over(false).await;
}

#[tokio::test]
async fn no_tool_writes_an_image_with_stored_bitmaps_in_a_switch_over() {
    assert_no_tool_writes_in_a_switch_over(true).await;
}

async fn assert_no_tool_writes_in_a_switch_over(has_bitmap: bool) {
    let Some((lab, images)) = lab_with_qcow2("lazy_refcounts=on").await else { return };
    if has_bitmap {
        restart_with_a_bitmap(&lab, &images[2]).await;
    }
    for (step, to, commits) in [(Step::Verified, B, true), (Step::Sealed, C, false)] {
        let (id, reached) = lab.hold_at(step, unhurried("g", to)).await;
        assert!(!tool_writes(&images[2]), "another program has written the image");
        if !commits {
            let _ = lab.api.cancel_migration(&id).await;
        }
        drop(reached);
        _ = if commits { lab.assert_commits(&id).await } else { lab.assert_aborts(&id).await };
        lab.assert_runs("g").await;
    }
    lab.move_to("g", A).await;
    assert_free_once_stopped(&lab, &images).await;
    assert!(Command::new("qemu-img").args(["check", "-q", &images[2]]).status().unwrap().success());
}

/// A source's QEMU would repair one that is marked, when it takes it back unasked.
#[tokio::test]
async fn an_unclean_image_is_repaired_at_a_start_and_never_marked_again() {
    let Some(lab) = lab_for("an unclean image", |_| {}).await else { return };
    let lazy = path(&lab, "lazy");
    let qemu_img = |args: &[&str]| Command::new("qemu-img").args(args).status().unwrap().success();
    assert!(qemu_img(&["create", "-qf", "qcow2", "-o", "lazy_refcounts=on", &lazy, "16M"]));
    let crash = ["-t", "writethrough", "-c", "write 8M 64k", "-c", "sigraise 9", &lazy];
    Command::new("qemu-io").args(crash).output().unwrap();
    let (is_unclean, bytes) =
        (|| fs::read(&lazy).unwrap()[79] & 1 != 0, || fs::metadata(&lazy).unwrap().len());
    let before = bytes();
    assert!(is_unclean());
    let disks = json!([{"path": publish(&lab, "boot", WRITER)}, {"path": lazy, "format": "qcow2"}]);
    lab.create(vm("g", "16MiB", json!({"disks": disks}))).await;
    eventually("it has written", async || {
        ensure!(bytes() > before.next_multiple_of(64 << 10));
        Ok(())
    })
    .await;
    lab.pause("g").await;
    assert!(!is_unclean());
    let (id, reached) = lab.hold_at(Step::Verified, unhurried("g", B)).await;
    assert!(!tool_writes(&lazy), "another program has written the image");
    drop(reached);
    lab.assert_commits(&id).await;
    assert_free_once_stopped(&lab, std::slice::from_ref(&lazy)).await;
    assert!(qemu_img(&["check", "-q", &lazy]));
}

#[tokio::test]
async fn a_new_vm_cannot_write_a_shared_image_with_stored_bitmaps() {
    let Some(lab) = lab_for("an image with bitmaps", |_| {}).await else { return };
    let image = path(&lab, "qcow2");
    let qemu_img = |args: &[&str]| Command::new("qemu-img").args(args).status().unwrap().success();
    assert!(qemu_img(&["create", "-qf", "qcow2", &image, "16M"]));
    assert!(qemu_img(&["bitmap", "--add", &image, "changes"]));
    let new = |name, read_only| {
        let disk = json!({"path": image, "format": "qcow2", "read_only": read_only});
        vm(name, "16MiB", json!({"disks": [disk]}))
    };
    let refusal = lab.api.create_guest(new("g", false)).await.unwrap_err();
    assert_eq!(refusal.code, Code::Invalid);
    assert!(refusal.detail.contains("qemu-img bitmap --remove"), "{refusal}");
    lab.create(new("reader", true)).await;
    eventually("it is deleted", async || Ok(lab.api.delete_guest("reader").await?)).await;
    assert!(qemu_img(&["bitmap", "--remove", &image, "changes"]));
    lab.create(new("g", false)).await;
}

#[tokio::test]
async fn a_restore_takes_no_other_read_only_image_of_equal_size_and_time() {
    let Some(lab) = lab_for("a restore's image", |_| {}).await else { return };
    let disk = idle_image(&lab, "disk");
    lab.create(on_disk("g", &disk, true, None)).await;
    let snapshot = lab.api.take_snapshot("g", Once::default()).await.unwrap();
    let time = fs::metadata(&disk).unwrap().modified().unwrap();
    File::open(publish(&lab, "disk", WRITER)).unwrap().set_modified(time).unwrap();
    let twin = Restore { name: "twin".into(), state: Some(GuestState::Paused), request_id: None };
    let refusal = lab.api.restore(&snapshot.id, twin.clone()).await;
    let refusal = refusal.expect_err("it is restored onto another image");
    assert!(refusal.detail.contains("size and time"), "{refusal}");
    // A copy of its own image will do.
    File::open(idle_image(&lab, "disk")).unwrap().set_modified(time).unwrap();
    lab.api.restore(&snapshot.id, twin).await.unwrap();
}

#[tokio::test]
async fn a_snapshot_just_after_a_start_is_restored_although_its_images_mode_has_changed() {
    let Some(lab) = lab_for("an early snapshot", |_| {}).await else { return };
    let disk = idle_image(&lab, "disk");
    // It takes longer to hash than the VM takes to start.
    File::options().write(true).open(&disk).unwrap().set_len(2 << 30).unwrap();
    lab.create(on_disk("g", &disk, true, None)).await;
    let once = Once { request_id: Some("early".into()) };
    let take = async || Ok(lab.api.take_snapshot("g", once.clone()).await?);
    let snapshot = eventually("it is taken", take).await;
    fs::set_permissions(&disk, std::os::unix::fs::PermissionsExt::from_mode(0o444)).unwrap();
    let twin = Restore { name: "twin".into(), state: Some(GuestState::Paused), request_id: None };
    lab.api.restore(&snapshot.id, twin).await.unwrap();
}
