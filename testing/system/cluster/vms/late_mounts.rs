//! A folder that reads empty, or is another than before, proves nothing and boots nothing.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::ensure;

use super::claims::{boot_afresh, lab, on_host, on_local_disk, until_listed_as};
use crate::harness::*;
use crate::recovery::lab_with_a_lost_guest;
use crate::vm_copies::lab_for;
use crate::vm_files::{idle_image, on_disk, path};

/// Leaves an empty folder, as a volume does that is not mounted.
struct Unmounted(PathBuf);

impl Unmounted {
    fn at(folder: &Path) -> Self {
        fs::rename(folder, folder.with_extension("volume")).unwrap();
        fs::create_dir(folder).unwrap();
        Self(folder.into())
    }

    fn mount(self) {
        fs::remove_dir_all(&self.0).unwrap();
        fs::rename(self.0.with_extension("volume"), &self.0).unwrap();
    }
}

async fn reboot_with<T>(lab: &Lab, meanwhile: impl FnOnce() -> T) -> T {
    let cut = lab.fault(FaultKind::PowerOff, A).await;
    let outcome = meanwhile();
    lab.undo(cut).await.unwrap();
    outcome
}

/// Returns the drain's id.
async fn assert_blocks_a_drain(lab: &Lab, words: &str) -> String {
    let id = lab.drain(&[A]).await;
    eventually("the drain is blocked", async || {
        assert!(!lab.host(A).await.safe_to_reboot, "the host is called safe");
        let blockers = lab.api.drain(&id).await?.blockers;
        ensure!(blockers.iter().any(|it| it.reason.contains(words)), "{blockers:?}");
        Ok(())
    })
    .await;
    id
}

async fn until_folder_fails(lab: &Lab, fails: bool) {
    eventually("the host says how its folder is", async || {
        let Host { state, problems, .. } = lab.host(A).await;
        let has_problem = problems.iter().any(|it| it.code == "local_folder_failing");
        ensure!(state == HostState::Up && has_problem == fails, "{problems:?}");
        Ok(())
    })
    .await
}

fn assert_has_noted(lab: &Lab, folder: &Path) {
    let notes = fs::read_to_string(lab.notes_of(A)).unwrap();
    assert!(notes.contains(&format!("{folder:?}")), "a power cut would lose its mount point");
}

#[tokio::test]
async fn a_host_without_its_local_folder_is_not_safe() {
    let Some(lab) = lab().await else { return };
    lab.create(on_local_disk("g", "disk")).await;
    let volume = reboot_with(&lab, || Unmounted::at(&lab.local_folder(A))).await;
    lab.assert_lost("g").await;
    let drain = assert_blocks_a_drain(&lab, "disks").await;
    volume.mount();
    until_listed_as(&lab, DiskState::Current).await;
    until_folder_fails(&lab, false).await;
    boot_afresh(&lab, "g", Recover::default()).await.unwrap();
    lab.api.cancel_drain(&drain).await.unwrap();
}

#[tokio::test]
async fn a_bare_mount_point_takes_no_disk_until_an_operator_accepts_it() {
    let Some(lab) = lab().await else { return };
    lab.create(on_local_disk("g", "disk")).await;
    lab.move_to("g", B).await;
    reboot_with(&lab, || Unmounted::at(&lab.local_folder(A))).await;
    until_folder_fails(&lab, true).await;
    refused(lab.api.migrate(unhurried("g", A)).await, Code::NoCapacity);
    fs::write(lab.local_folder(A).join(format!(".accept-{A}")), "").unwrap();
    until_folder_fails(&lab, false).await;
    lab.move_to("g", A).await;
}

#[tokio::test]
async fn a_host_is_not_safe_without_a_sound_note_of_a_lost_vms_disk() {
    let Some(lab) = lab().await else { return };
    let id = lab.create(on_local_disk("g", "disk")).await.id;
    let note = lab.local_folder(A).join(format!(".notes/{id}.json"));
    reboot_with(&lab, || fs::write(&note, "").unwrap()).await;
    lab.assert_lost("g").await;
    assert_blocks_a_drain(&lab, "may be here").await;
    until_listed_as(&lab, DiskState::Damaged).await;
    fs::remove_file(note).unwrap();
    let drain = assert_blocks_a_drain(&lab, "last seen here").await;
    lab.cli("guest delete g").await.done();
    lab.wait_for_drain(&drain, DrainState::Done).await;
}

#[tokio::test]
async fn a_lost_vms_disk_counts_again_once_it_is_back() {
    let Some(lab) = lab().await else { return };
    lab.create(on_local_disk("g", "ssd/disk")).await;
    let volume = reboot_with(&lab, || Unmounted::at(&lab.local_folder(A).join("ssd"))).await;
    lab.assert_lost("g").await;
    assert_blocks_a_drain(&lab, "may be here").await;
    refused(boot_afresh(&lab, "g", Recover::default()).await, Code::Lost);
    volume.mount();
    until_listed_as(&lab, DiskState::Current).await;
    boot_afresh(&lab, "g", Recover::default()).await.unwrap();
}

#[tokio::test]
async fn an_outdated_disk_keeps_its_host_unsafe_once_the_later_ones_host_is_silent() {
    let Some(lab) = lab().await else { return };
    let id = lab.create(on_local_disk("g", "disk")).await.id;
    let files = ["disk".into(), format!(".notes/{id}.json")].map(|it| lab.local_folder(A).join(it));
    let old = files.clone().map(|it| fs::read(it).unwrap());
    lab.move_to("g", B).await;
    lab.wait_for_drain(&lab.drain(&[A]).await, DrainState::Done).await;
    eventually("the source has cleared up", async || lab.check_local_folder(A, &[])).await;
    lab.fault(FaultKind::PowerOff, B).await;
    files.iter().zip(old).for_each(|(file, bytes)| fs::write(file, bytes).unwrap());
    eventually("safe is withdrawn", async || {
        ensure!(!lab.host(A).await.safe_to_reboot);
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn a_host_that_is_restored_whole_to_before_a_vms_last_run_boots_no_older_disk() {
    let Some(lab) = lab().await else { return };
    lab.create(on_local_disk("g", "disk")).await;
    let copy = |from: &Path, to: &Path| {
        // The draft of a note may go meanwhile.
        Command::new("cp").arg("-aT").args([from, to]).output().unwrap();
    };
    let folders = [lab.local_folder(A), lab.node(A).unwrap().data_dir].map(|it| (it, scratch()));
    folders.iter().for_each(|(folder, old)| copy(folder, old.path()));
    lab.cli("guest reboot g").await.done();
    lab.until_noted(A, r#""disk_ticks":[["#).await;
    // The report that lists this disk has the tick too.
    lab.create(on_local_disk("later", "later")).await;
    eventually("the ledger has heard of it", async || {
        ensure!(lab.api.disks(Filter::default()).await?.disks.len() == 2);
        Ok(())
    })
    .await;
    reboot_with(&lab, || folders.iter().for_each(|(folder, old)| copy(old.path(), folder))).await;
    lab.assert_lost("g").await;
    let refusal = refused(boot_afresh(&lab, "g", Recover::default()).await, Code::Lost);
    assert!(refusal.detail.contains("from before"), "{refusal}");
    boot_afresh(&lab, "g", Recover { accept_older_disks: true, ..on_host(A) }).await.unwrap();
}

async fn lab_without_a_data_folder() -> (Lab, Snapshot, Unmounted) {
    let (lab, saved) = lab_with_a_lost_guest().await;
    eventually("the ledger has the copy", async || {
        ensure!(!lab.host(A).await.last_copies.is_empty());
        Ok(())
    })
    .await;
    let volume = reboot_with(&lab, || Unmounted::at(&lab.node(A).unwrap().data_dir)).await;
    lab.ready().await.unwrap();
    // So that the daemon has read the folder, and has then been audited.
    lab.create(NewGuest { host: Some(A.into()), ..small("witness") }).await;
    lab.api.take_snapshot("witness", Once::default()).await.unwrap();
    Process::kill_all(&[lab.process_of("witness").await]).unwrap();
    lab.assert_lost("witness").await;
    (lab, saved, volume)
}

#[tokio::test]
async fn a_last_copy_in_a_missing_data_folder_is_given_up_only_on_purpose() {
    let (lab, saved, _) = lab_without_a_data_folder().await;
    let order = Recover { powered_off: vec![B.into()], ..Recover::default() };
    refused(boot_afresh(&lab, "g", order.clone()).await, Code::AlreadyExists);
    lab.api.delete_snapshot(&saved.id).await.unwrap();
    boot_afresh(&lab, "g", order).await.unwrap();
}

#[tokio::test]
async fn a_last_copy_stays_listed_while_its_host_lacks_its_data_folder() {
    let (lab, saved, volume) = lab_without_a_data_folder().await;
    assert_blocks_a_drain(&lab, &saved.id).await;
    reboot_with(&lab, || volume.mount()).await;
    crate::recovery::recover(&lab, Recover::default()).await.unwrap();
}

#[tokio::test]
async fn a_vm_does_not_boot_the_namesake_of_its_disk_on_another_volume() {
    let other = tempfile::tempdir_in("/dev/shm").unwrap();
    let lab = lab_for("a late mount", |it| it.vm_folders.push(other.path().into())).await;
    let Some(lab) = lab else { return };
    let pool = path(&lab, "pool");
    fs::create_dir(&pool).unwrap();
    let disk = idle_image(&lab, "pool/disk");
    fs::copy(&disk, other.path().join("disk")).unwrap();
    lab.create(on_disk("g", &disk, false, None)).await;
    assert_has_noted(&lab, pool.as_ref());
    reboot_with(&lab, || {
        fs::rename(&pool, path(&lab, "volume")).unwrap();
        std::os::unix::fs::symlink(other.path(), &pool).unwrap();
    })
    .await;
    lab.assert_lost("g").await;
    let refusal = refused(boot_afresh(&lab, "g", on_host(A)).await, Code::NoCapacity);
    assert!(refusal.detail.contains("mount the right one"), "{refusal}");
    fs::remove_file(&pool).and_then(|()| fs::rename(path(&lab, "volume"), &pool)).unwrap();
    boot_afresh(&lab, "g", on_host(A)).await.unwrap();
}

/// Puts a namesake in the place of the lost VM's `pool/disk`.
async fn assert_no_namesake_boots_on_another_host(lab: &Lab) {
    let pool = PathBuf::from(path(lab, "pool"));
    let volume = reboot_with(lab, || Unmounted::at(&pool)).await;
    idle_image(lab, "pool/disk");
    lab.assert_lost("g").await;
    let refusal = boot_afresh(lab, "g", on_host(B)).await.expect_err("the namesake boots");
    assert!(refusal.detail.contains("is not the VM's own image"), "{refusal}");
    volume.mount();
    boot_afresh(lab, "g", on_host(B)).await.unwrap();
}

#[tokio::test]
async fn no_namesake_boots_on_a_host_that_has_never_used_the_vms_volume() {
    let Some(lab) = lab().await else { return };
    fs::create_dir(path(&lab, "pool")).unwrap();
    lab.create(on_disk("g", &idle_image(&lab, "pool/disk"), false, None)).await;
    assert_no_namesake_boots_on_another_host(&lab).await;
}

async fn until_ledgers_have_been_told(lab: &Lab, times: usize) {
    eventually("the ledger has the identity", async || {
        let log = fs::read_to_string(lab.log_of(A))?;
        ensure!(log.matches("has its disks' identities").count() >= times);
        Ok(())
    })
    .await
}

/// The VM runs as one of an earlier release does after the upgrade.
async fn lab_with_a_vm_without_identities() -> Option<Lab> {
    let lab = lab().await?;
    fs::create_dir(path(&lab, "pool")).unwrap();
    let new = on_disk("g", &idle_image(&lab, "pool/disk"), false, None);
    lab.create(NewGuest { state: Some(GuestState::Stopped), ..new }).await;
    lab.cli(r#"guest set g --vm {"device_ids":null}"#).await.done();
    lab.cli("guest start g").await.done();
    fs::remove_file(path(&lab, "pool/.stillpoint-id")).unwrap();
    assert_eq!(lab.show("g").await.vm.unwrap().device_ids, None);
    lab.bounce(FaultKind::Kill, A).await;
    until_ledgers_have_been_told(&lab, 1).await;
    Some(lab)
}

#[tokio::test]
async fn a_vm_that_was_made_without_identities_gets_them_while_it_has_its_images_open() {
    let Some(lab) = lab_with_a_vm_without_identities().await else { return };
    assert_no_namesake_boots_on_another_host(&lab).await;
}

#[tokio::test]
async fn a_ledger_that_has_lost_such_identities_gets_them_again() {
    let Some(lab) = lab_with_a_vm_without_identities().await else { return };
    lab.bounce(FaultKind::Wipe, CONTROLLER).await;
    until_ledgers_have_been_told(&lab, 2).await;
    assert_no_namesake_boots_on_another_host(&lab).await;
}

#[tokio::test]
async fn a_vm_made_without_identities_starts_on_no_namesake_even_after_its_daemons_restart() {
    let Some(lab) = lab_with_a_vm_without_identities().await else { return };
    lab.cli("guest shutdown g --force --timeout 0s").await.done();
    let volume = Unmounted::at(path(&lab, "pool").as_ref());
    idle_image(&lab, "pool/disk");
    lab.bounce(FaultKind::Kill, A).await;
    lab.cli("guest start g").await.assert_fails(3, "is not the VM's own image");
    volume.mount();
    lab.cli("guest start g").await.done();
}

#[tokio::test]
async fn a_local_folder_that_hangs_is_a_problem_and_lists_await_it() {
    let Some(lab) = lab().await else { return };
    let notes = lab.local_folder(A).join(".notes");
    fs::create_dir_all(&notes).unwrap();
    // Nothing ever opens its other end.
    let pipe = notes.join(format!("{:032x}.json", 1));
    reboot_with(&lab, || rustix::fs::mkfifoat(rustix::fs::CWD, pipe, 0o600.into()).unwrap()).await;
    until_folder_fails(&lab, true).await;
    assert_eq!(lab.api.disks(Filter::default()).await.unwrap().awaited, [A]);
}

#[tokio::test]
async fn a_vm_is_remembered_by_its_disks_when_every_other_record_is_lost() {
    let Some(lab) = lab_for("a forgotten VM", |it| it.hosts = 1).await else { return };
    lab.create(on_local_disk("g", "disk")).await;
    let stopped = lab.fault(FaultKind::Wipe, CONTROLLER).await;
    reboot_with(&lab, || Unmounted::at(&lab.node(A).unwrap().data_dir)).await;
    lab.recover(stopped).await;
    eventually("the ledger knows all that it can", async || {
        ensure!(lab.api.guest("g").await.is_err_and(|it| it.code == Code::NotFound));
        Ok(())
    })
    .await;
    let id = until_listed_as(&lab, DiskState::InDoubt).await;
    lab.cli(&format!("disk delete {id} --orphaned")).await.assert_fails(3, "every record");
    let drain = assert_blocks_a_drain(&lab, "every record").await;
    lab.api.cancel_drain(&drain).await.unwrap();
    lab.cli(&format!("host uncordon {A}")).await.done();
    lab.create(on_local_disk("g", "disk")).await;
    lab.cli("guest delete g").await.done();
    until_listed_as(&lab, DiskState::Orphaned).await;
}

#[tokio::test]
async fn a_folder_that_an_earlier_release_has_emptied_is_remembered() {
    let Some(lab) = lab().await else { return };
    fs::create_dir(lab.local_folder(A).join(".notes")).unwrap();
    lab.until_noted(A, "local_mark").await;
    reboot_with(&lab, || Unmounted::at(&lab.local_folder(A))).await;
    until_folder_fails(&lab, true).await;
}

/// Makes a folder a mount point, until it is dropped.
struct Mounted(PathBuf);

impl Mounted {
    /// None for a user who may not.
    fn at(folder: &Path, options: &str) -> Option<Self> {
        let mounted = Command::new("mount").args(["-o", options]).args([folder, folder]).output();
        let is_mounted = mounted.is_ok_and(|it| it.status.success());
        if !is_mounted {
            _ = writeln!(std::io::stderr(), "left out: a second volume, since mount fails");
        }
        is_mounted.then(|| Self(folder.into()))
    }
}

impl Drop for Mounted {
    fn drop(&mut self) {
        _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}

#[tokio::test]
async fn no_disk_boots_or_arrives_under_a_missing_volume_within_the_local_folder() {
    let Some(lab) = lab().await else { return };
    let ssd = lab.local_folder(A).join("ssd");
    fs::create_dir(&ssd).unwrap();
    let Some(volume) = Mounted::at(&ssd, "bind") else { return };
    lab.create(on_local_disk("g", "ssd/g/disk")).await;
    lab.create(NewGuest { host: Some(B.into()), ..on_local_disk("other", "ssd/other/disk") }).await;
    assert_has_noted(&lab, &ssd);
    reboot_with(&lab, || drop(volume)).await;
    lab.assert_lost("g").await;
    let refusal = refused(boot_afresh(&lab, "g", Recover::default()).await, Code::NoCapacity);
    let ended = lab.assert_aborts(&lab.api.migrate(unhurried("other", A)).await.unwrap().id).await;
    for cause in [refusal.detail, ended.reason.unwrap()] {
        assert!(cause.contains("mount the right one"), "{cause}");
    }
    let _volume = Mounted::at(&ssd, "bind");
    boot_afresh(&lab, "g", Recover::default()).await.unwrap();
}

#[tokio::test]
async fn an_operator_can_accept_a_read_only_volume() {
    let Some(lab) = lab().await else { return };
    let pool = PathBuf::from(path(&lab, "pool"));
    fs::create_dir(&pool).unwrap();
    lab.create(on_disk("g", &idle_image(&lab, "pool/disk"), true, None)).await;
    assert_has_noted(&lab, &pool);
    let remount = || {
        fs::write(pool.join(format!(".accept-{A}")), "").unwrap();
        Mounted::at(&pool, "bind,ro")
    };
    let Some(_volume) = reboot_with(&lab, remount).await else { return };
    lab.assert_lost("g").await;
    boot_afresh(&lab, "g", on_host(A)).await.unwrap();
}
