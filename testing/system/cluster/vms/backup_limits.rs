//! Backups of unusual disks, and what a backup may take of its host.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;

use anyhow::ensure;
use futures_util::TryStreamExt;
use stillpoint_lab::{DiskKind, Process};

use super::backups::{await_line, qemu_img, shell, take, type_in};
use crate::harness::*;
use crate::vm_copies::{lab_for, linux};
use crate::vm_files::{idle_image, on_disk, path, vm};

#[tokio::test]
async fn a_disk_of_an_odd_size_is_backed_up() {
    let Some(lab) = lab_for("a backup", |_| {}).await else { return };
    let (disk, dir) = (path(&lab, "odd"), scratch());
    qemu_img("create -f qcow2 -o size=1049088", &[disk.as_ref()]).await;
    lab.create(vm("g", "16MiB", serde_json::json!({"disks": [{"path": disk, "format": "qcow2"}]})))
        .await;
    let saved = dir.path().join(backup_file(&take(&lab, dir.path()).await.id, "disk0"));
    qemu_img("compare -U", &[&saved, disk.as_ref()]).await;
}

#[tokio::test]
async fn a_volume_that_has_grown_is_backed_up_as_its_guest_has_it() {
    let Some(lab) = lab_for("a backup", |_| {}).await else { return };
    let (disk, dir) = (idle_image(&lab, "disk"), scratch());
    let bytes = fs::metadata(&disk).unwrap().len();
    lab.create(on_disk("g", &disk, false, None)).await;
    File::options().write(true).open(&disk).unwrap().set_len(bytes + (8 << 20)).unwrap();
    assert_eq!(take(&lab, dir.path()).await.disks[0].size_bytes, bytes);
}

#[tokio::test]
async fn a_daily_chain_goes_on_beside_an_hourly_one() {
    let Some(lab) = lab_for("a backup", |_| {}).await else { return };
    lab.create(on_disk("g", &idle_image(&lab, "disk"), false, None)).await;
    let (daily, hourly) = (scratch(), scratch());
    let first = take(&lab, daily.path()).await;
    for hour in 0..6 {
        assert_eq!(take(&lab, hourly.path()).await.parent.is_some(), hour > 0);
    }
    assert_eq!(take(&lab, daily.path()).await.parent, Some(first.id));
    let folders = [(); 3].map(|()| scratch());
    for (turn, folder) in folders.iter().cycle().take(9).enumerate() {
        assert_eq!(take(&lab, folder.path()).await.parent.is_some(), turn >= 3);
    }
}

/// The guest discards a GiB during a backup, and `deed` must cut that copy short.
async fn in_a_long_discard(deed: impl AsyncFnOnce(&Lab, &str)) {
    let Some(lab) = lab_for("a backup", |_| {}).await else { return };
    let mut vm = lab.define_vm("g", "shell=1").unwrap();
    let disk = VmDisk { format: DiskFormat::Qcow2, ..lab.name_disk("g.data", DiskKind::Shared) };
    qemu_img("create -f qcow2 -o size=1G,compression_type=zstd", &[disk.path.as_ref()]).await;
    let mut fill = tokio::process::Command::new("qemu-io");
    (0..8).for_each(|it| _ = fill.arg("-c").arg(format!("write -c -P 7 {}M 128M", it * 128)));
    assert!(fill.arg(&disk.path).output().await.unwrap().status.success());
    vm.disks.push(disk);
    lab.create(linux(vm)).await;
    shell(&lab, "g", "true").await;

    let backup = lab.api.begin_backup("g", NewBackup::default()).await.unwrap();
    let open = fs::read_dir(format!("/proc/{}/fd", lab.process_of("g").await.pid())).unwrap();
    let is_scratch = |it: fs::Metadata| it.nlink() == 0 && it.len() == 1 << 30;
    let found = open.flatten().map(|it| it.path()).find(|it| it.metadata().is_ok_and(is_scratch));
    let scratch = File::open(found.unwrap()).unwrap();
    let used = || scratch.metadata().unwrap().blocks() * 512;
    type_in(&lab, "g", "blkdiscard /dev/vdb; echo exit-$?-").await;
    eventually("it copies", async || {
        ensure!(used() > 0);
        Ok(())
    })
    .await;
    deed(&lab, &backup.id).await;
    await_line(&lab, "g", "exit-0-").await;
    assert!(used() < 512 << 20, "it has taken {} MiB", used() >> 20);
}

#[tokio::test]
async fn a_backup_that_ends_in_a_long_discard_copies_no_more() {
    in_a_long_discard(async |lab, id| lab.api.end_backup("g", id).await.unwrap()).await;
}

#[tokio::test]
async fn a_backup_gives_way_to_a_pause_that_its_copy_holds_up() {
    let pause = Pause { ttl: Limit(Some(unit("100ms"))), ..forever() };
    in_a_long_discard(async |lab, _| drop(lab.api.pause("g", pause).await)).await;
}

#[tokio::test]
async fn the_stall_in_which_a_move_ends_a_backup_counts_in_its_blackout() {
    let Some(lab) = lab_for("a backup", |_| {}).await else { return };
    lab.create(on_disk("g", &idle_image(&lab, "disk"), false, None)).await;
    lab.api.begin_backup("g", NewBackup::default()).await.unwrap();
    let qemu = lab.guest_processes(Some(A))[0].children();
    let order = NewMigration { max_blackout: Some(unit("1s")), ..unhurried("g", B) };
    let (id, reached) = lab.hold_at(Step::Copying, order).await;
    // It stands for a QEMU whose main loop waits for a slow copy.
    Process::freeze_all(&qemu).unwrap();
    drop(reached);
    sleep(unit::<Span>("2s").0).await;
    qemu[0].thaw();
    let stalled = lab.assert_commits(&id).await.progress;
    assert!(stalled.blackout_ms > Some(1000.0) && stalled.overran, "{stalled:?}");
    assert!(stalled.stall_ms >= stalled.blackout_ms, "{stalled:?}");
}

/// The limit stands for that of ext4, which is 16 TiB.
async fn limit_files_to_a_gib(lab: &Lab) {
    let mut limit = std::process::Command::new("prlimit");
    limit.arg("--fsize=1073741824").arg(format!("--pid={}", lab.process_of("g").await.pid()));
    assert!(limit.status().unwrap().success());
}

#[tokio::test]
async fn a_thin_disk_that_is_larger_than_any_file_is_backed_up() {
    let Some(lab) = lab_for("a backup", |_| {}).await else { return };
    let disk = path(&lab, "thin");
    qemu_img("create -f qcow2 -o size=2G", &[disk.as_ref()]).await;
    lab.create(vm("g", "16MiB", serde_json::json!({"disks": [{"path": disk, "format": "qcow2"}]})))
        .await;
    limit_files_to_a_gib(&lab).await;
    take(&lab, scratch().path()).await;
}

#[tokio::test]
async fn a_huge_thin_disks_backup_has_what_the_guest_overwrites_meanwhile() {
    let Some(lab) = lab_for("a backup", |_| {}).await else { return };
    let (mut vm, dir) = (lab.define_vm("g", "shell=1").unwrap(), scratch());
    let disk = VmDisk { format: DiskFormat::Qcow2, ..lab.name_disk("g.data", DiskKind::Shared) };
    qemu_img("create -f qcow2 -o size=2G", &[disk.path.as_ref()]).await;
    let mut fill = tokio::process::Command::new("qemu-io");
    fill.args(["-c", "write -P 7 1536M 4M", &disk.path]);
    assert!(fill.output().await.unwrap().status.success());
    let [before, saved] = ["before", "saved"].map(|name| dir.path().join(name));
    fs::copy(&disk.path, &before).unwrap();
    vm.disks.push(disk);
    lab.create(linux(vm)).await;
    shell(&lab, "g", "true").await;
    limit_files_to_a_gib(&lab).await;

    let backup = lab.api.begin_backup("g", NewBackup::default()).await.unwrap();
    let overwrite = "dd if=/dev/urandom of=/dev/vdb bs=1M seek=1537 count=2 conv=fsync; echo $?";
    assert_eq!(shell(&lab, "g", overwrite).await, "0");
    let file = lab.api.backup_file("g", &backup.id, "disk1").await.unwrap();
    fs::write(&saved, file.try_collect::<Vec<_>>().await.unwrap().concat()).unwrap();
    qemu_img("compare", &[&before, &saved]).await;
}

#[tokio::test]
async fn the_extra_stop_for_a_huge_disk_ends_by_itself_and_undoes_no_pause() {
    let Some(lab) = lab_for("a backup", |_| {}).await else { return };
    let (disk, dir) = (path(&lab, "huge"), scratch());
    qemu_img("create -f qcow2 -o size=1T", &[disk.as_ref()]).await;
    lab.create(vm("g", "16MiB", serde_json::json!({"disks": [{"path": disk, "format": "qcow2"}]})))
        .await;
    take(&lab, dir.path()).await;
    lab.assert_runs("g").await;
    lab.pause("g").await;
    take(&lab, dir.path()).await;
    assert!(!lab.pause("g").await.was_executing);
}

#[tokio::test]
async fn a_vm_whose_guest_has_ejected_a_disk_has_backups() {
    use crate::vm_files::{idle_image, path, publish, vm};
    // Selects bus 0, ejects its slot 3, prints `E`, and halts.
    const EJECTOR: &[u8] = b"\xba\x10\xae\x66\x31\xc0\x66\xef\xba\x08\xae\xb0\x08\x66\xef\
        \xb0E\xba\xf8\x03\xee\xf4\xeb\xfd";
    let Some(lab) = crate::vm_copies::lab_for("an ejected disk", |_| {}).await else { return };
    let (own, data, log) =
        (publish(&lab, "own", EJECTOR), idle_image(&lab, "data"), path(&lab, "log"));
    let parts = serde_json::json!({
        "machine_type": "pc-i440fx-10.0", "disks": [{"path": own}, {"path": data}],
        "serial_log": log, "hardware": {"board": "stock", "devices": [{"model": "serial"}]},
    });
    lab.create(vm("g", "16MiB", parts)).await;
    eventually("it has ejected it", async || {
        anyhow::ensure!(std::fs::read_to_string(&log)?.ends_with('E'));
        Ok(())
    })
    .await;
    let folder = scratch();
    for _ in ["full", "incremental"] {
        super::backups::take(&lab, folder.path()).await;
    }
    lab.cli(&format!("backup verify {}", folder.path().display())).await.done();
}
