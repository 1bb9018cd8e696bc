//! Storage that is copied, rolled back, grown or named twice gives no VM the wrong disk.

use std::fs::{self, File};
use std::process::Command;

use serde_json::json;

use super::backups::take;
use super::claims::{boot_afresh, lab, on_host, on_local_disk};
use super::hardware::Loop;
use super::*;
use crate::vm_copies::lab_for;
use crate::vm_files::{idle_image, on_disk, path, vm};

const STOP: &str = "guest shutdown g --force --timeout 0s";

fn copy(from: impl AsRef<Path>, to: impl AsRef<Path>) {
    let copied = Command::new("cp").arg("-aT").args([from.as_ref(), to.as_ref()]).status();
    assert!(copied.unwrap().success());
}

async fn lab_with_a_vm_in_a_pool() -> Option<(Lab, String)> {
    let lab = lab().await?;
    let pool = path(&lab, "pool");
    fs::create_dir(&pool).unwrap();
    lab.create(on_disk("g", &idle_image(&lab, "pool/disk"), false, None)).await;
    Some((lab, pool))
}

fn swap_for_a_copy(folder: &str) {
    let right = format!("{folder}.right");
    fs::rename(folder, &right).unwrap();
    copy(right, folder);
}

async fn assert_needs_acceptance(lab: &Lab, host: &str) {
    let refusal = boot_afresh(lab, "g", on_host(host)).await.expect_err("the old folder boots");
    assert!(refusal.detail.contains(&format!(".accept-{host}")), "{refusal}");
}

#[tokio::test]
async fn a_copy_of_a_shared_folder_boots_on_no_host_until_it_is_accepted() {
    let Some((lab, pool)) = lab_with_a_vm_in_a_pool().await else { return };
    let cut = lab.fault(FaultKind::PowerOff, A).await;
    swap_for_a_copy(&pool);
    lab.undo(cut).await.unwrap();
    lab.assert_lost("g").await;
    assert_needs_acceptance(&lab, A).await;
    assert_needs_acceptance(&lab, B).await;
    fs::write(format!("{pool}/.accept-{A}"), "").unwrap();
    boot_afresh(&lab, "g", on_host(A)).await.unwrap();
}

#[tokio::test]
async fn a_stopped_vm_starts_on_a_copy_of_its_shared_folder_only_once_that_is_accepted() {
    let Some((lab, pool)) = lab_with_a_vm_in_a_pool().await else { return };
    lab.cli(STOP).await.done();
    swap_for_a_copy(&pool);
    lab.cli("guest start g").await.assert_fails(3, "is a copy");
    fs::write(format!("{pool}/.accept-{A}"), "").unwrap();
    lab.cli("guest start g").await.done();
}

#[tokio::test]
async fn a_shared_volume_that_is_rolled_back_to_before_a_vms_start_does_not_boot() {
    let Some((lab, pool)) = lab_with_a_vm_in_a_pool().await else { return };
    let cut = lab.fault(FaultKind::PowerOff, A).await;
    // Every file that stays is the very same.
    _ = fs::remove_dir_all(format!("{pool}/.stillpoint-ages"));
    lab.undo(cut).await.unwrap();
    lab.assert_lost("g").await;
    assert_needs_acceptance(&lab, A).await;
    fs::write(format!("{pool}/.accept-{A}"), "").unwrap();
    boot_afresh(&lab, "g", on_host(A)).await.unwrap();
}

#[tokio::test]
async fn a_stopped_vm_starts_on_an_older_local_folder_once_that_is_accepted() {
    let Some(lab) = lab().await else { return };
    lab.create(on_local_disk("g", "disk")).await;
    let (folder, old) = (lab.local_folder(A), scratch());
    let away = lab.fault(FaultKind::Freeze, A).await;
    copy(&folder, old.path());
    lab.recover(away).await;
    lab.cli(STOP).await.done();
    lab.cli("guest start g").await.done();
    lab.cli(STOP).await.done();
    let away = lab.fault(FaultKind::Freeze, A).await;
    copy(old.path(), &folder);
    lab.recover(away).await;
    lab.cli("guest start g").await.assert_fails(3, "is older than");
    let word = folder.join(format!(".accept-{A}"));
    fs::write(&word, "").unwrap();
    lab.cli("guest start g").await.done();
    assert!(!word.exists());
}

#[tokio::test]
async fn an_aborted_move_leaves_a_grown_disk_and_its_backups_as_they_were() {
    let Some(lab) = lab().await else { return };
    let (disk, dir) = (idle_image(&lab, "disk"), scratch());
    lab.create(on_disk("g", &disk, false, None)).await;
    let first = take(&lab, dir.path()).await;
    File::options().write(true).open(&disk).unwrap().set_len(8 << 20).unwrap();
    let trap = lab.trap(Step::Verified, |_| true).unwrap();
    let id = lab.api.migrate(unhurried("g", B)).await.unwrap().id;
    let reached = patiently("the move", trap.sprung()).await;
    let _ = lab.api.cancel_migration(&id).await;
    lab.assert_aborts(&id).await;
    drop(reached);
    let next = take(&lab, dir.path()).await;
    assert_eq!((next.parent, next.disks[0].size_bytes), (Some(first.id), 1 << 20));
    lab.cli(&format!("backup verify {}", dir.path().display())).await.done();
}

#[tokio::test]
async fn a_change_that_cannot_grow_every_disk_grows_none() {
    let Some(lab) = lab().await else { return };
    let [raw, qcow2, bad] = ["raw", "qcow2", "bad"].map(|name| path(&lab, name));
    let disk = |path, format| json!({"path": path, "format": format, "size": "1MiB"});
    let disks = [disk(&raw, "raw"), disk(&qcow2, "qcow2"), disk(&bad, "raw")];
    let new = vm("g", "16MiB", json!({"disks": disks}));
    lab.create(NewGuest { state: Some(GuestState::Stopped), ..new }).await;
    if tempfile::tempfile_in(path(&lab, ".")).unwrap().set_len(60 << 40).is_ok() {
        return;
    }
    let grow = format!("--grow-disk {raw}=8MiB --grow-disk {qcow2}=8MiB --grow-disk {bad}=60TiB");
    lab.cli(&format!("guest set g {grow}")).await.assert_fails(2, "too large");
    assert_eq!(fs::metadata(&raw).unwrap().len(), 1 << 20);
    assert_eq!(fs::read(&qcow2).unwrap()[24..32], u64::to_be_bytes(1 << 20));
}

pub async fn lab_with_devices() -> Option<Lab> {
    lab_for("block devices", |it| it.env.push(("STILLPOINT_VM_DEVICE", "/dev".into()))).await
}

#[tokio::test]
async fn a_file_has_one_vm_however_many_loop_devices_show_it() {
    let Some(lab) = lab_with_devices().await else { return };
    let image = idle_image(&lab, "disk");
    let [Some(one), Some(other)] = [(); 2].map(|()| Loop::over(image.as_ref())) else { return };
    for (first, second) in [(&one.0, &other.0), (&image, &one.0), (&one.0, &image)] {
        lab.create(on_disk("g", first, false, None)).await;
        let rival = lab.api.create_guest(on_disk("rival", second, false, None)).await;
        assert!(refused(rival, Code::NoCapacity).detail.contains("another VM is using it"));
        lab.cli("guest delete g").await.done();
    }
}

#[tokio::test]
async fn the_parts_of_a_loop_file_are_different_disks() {
    let Some(lab) = lab_with_devices().await else { return };
    let (image, mut made) = (idle_image(&lab, "disk"), Vec::new());
    for (name, at) in [("first", 0), ("second", 1 << 19)] {
        let flags = format!("--offset {at} --sizelimit {}", 1 << 19);
        let Some(part) = Loop::with(image.as_ref(), &flags) else { return };
        let ids = lab.create(on_disk(name, &part.0, false, None)).await.vm.unwrap().device_ids;
        made.push((ids.unwrap()[&part.0].clone(), part));
    }
    assert_ne!(made[0].0, made[1].0);
}

#[tokio::test]
async fn a_snapshot_is_not_restored_onto_a_rewritten_device_even_after_a_move() {
    let Some(lab) = lab_with_devices().await else { return };
    let Some(device) = Loop::over(idle_image(&lab, "disk").as_ref()) else { return };
    lab.create(on_disk("g", &device.0, true, None)).await;
    lab.move_to("g", B).await;
    let id = lab.api.take_snapshot("g", Once::default()).await.unwrap().id;
    lab.cli("guest delete g").await.done();
    lab.cli(&format!("snapshot restore {id} --name same")).await.done();
    lab.cli("guest delete same").await.done();
    fs::write(&device.0, [7; 4096]).unwrap();
    let ran = lab.cli(&format!("snapshot restore {id} --name other")).await;
    assert!(ran.stderr.contains("has been rewritten"), "{ran:?}");
}

#[tokio::test]
async fn a_hard_link_gives_away_no_image_just_after_its_host_has_died() {
    let Some((lab, pool)) = lab_with_a_vm_in_a_pool().await else { return };
    if rustix::fs::setxattr(&pool, "user.trial", b"", rustix::fs::XattrFlags::empty()).is_err() {
        return;
    }
    let link = path(&lab, "link");
    fs::hard_link(format!("{pool}/disk"), &link).unwrap();
    let _off = lab.fault(FaultKind::PowerOff, A).await;
    let rival = NewGuest { host: Some(B.into()), ..on_disk("rival", &link, false, None) };
    let refusal = refused(lab.api.create_guest(rival).await, Code::NoCapacity);
    assert!(refusal.detail.contains("delete g first"), "{refusal}");
}

// Known issue: local-disk-that-is-overwritten-in-place-boots.
#[tokio::test]
#[should_panic(expected = "the old disk boots")]
async fn a_local_disk_that_is_overwritten_after_a_power_cut_does_not_boot() {
    let lab = lab().await.expect("this test needs QEMU");
    lab.create(on_local_disk("g", "disk")).await;
    let cut = lab.fault(FaultKind::PowerOff, A).await;
    fs::write(lab.local_folder(A).join("disk"), vec![7; 1 << 20]).unwrap();
    lab.undo(cut).await.unwrap();
    lab.assert_lost("g").await;
    boot_afresh(&lab, "g", on_host(A)).await.expect_err("the old disk boots");
}

// Known issue: base-under-a-renamed-volume-is-given-away.
#[tokio::test]
#[should_panic(expected = "another VM may write the base")]
async fn a_lost_clones_base_is_not_given_away_under_a_new_name_of_its_volume() {
    let lab = lab().await.expect("this test needs QEMU");
    fs::create_dir(path(&lab, "pool")).unwrap();
    let backing = json!([{"path": idle_image(&lab, "pool/base")}]);
    let clone =
        json!({"path": path(&lab, "clone"), "format": "qcow2", "size": "1MiB", "backing": backing});
    lab.create(vm("g", "16MiB", json!({"disks": [clone]}))).await;
    lab.bounce(FaultKind::PowerOff, A).await;
    lab.assert_lost("g").await;
    fs::rename(path(&lab, "pool"), path(&lab, "renamed")).unwrap();
    let rival = on_disk("rival", &path(&lab, "renamed/base"), false, None);
    lab.api.create_guest(rival).await.expect_err("another VM may write the base");
}
