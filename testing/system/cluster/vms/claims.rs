//! A VM claims its files until it is deleted, and no file is removed or booted by its name alone.

use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;

use anyhow::{Context, ensure};
use serde_json::{Value, json};

use crate::harness::*;
use crate::vm_copies::lab_for;
use crate::vm_files::{idle_image, on_disk, path, publish, vm};

pub async fn lab() -> Option<Lab> {
    lab_for("claims on a VM's files", |_| {}).await
}

pub fn with_disk(name: &str, disk: Value) -> NewGuest {
    vm(name, "16MiB", json!({"disks": [disk]}))
}

pub fn on_local_disk(name: &str, path: &str) -> NewGuest {
    on_local_disks(name, &[path])
}

fn on_local_disks(name: &str, paths: &[&str]) -> NewGuest {
    let disks = paths.iter().map(|path| json!({"path": path, "storage": "local", "size": "1MiB"}));
    vm(name, "16MiB", json!({"disks": Vec::from_iter(disks)}))
}

fn clone_of(base: &str, path: &str) -> NewGuest {
    let storage = if path.starts_with('/') { "shared" } else { "local" };
    let disk = json!({
        "path": path, "storage": storage, "format": "qcow2", "size": "1MiB",
        "backing": [{"path": base}],
    });
    with_disk("clone", disk)
}

/// Returns the id of A's only copy.
pub async fn until_listed_as(lab: &Lab, state: DiskState) -> String {
    eventually("the copy is listed so", async || {
        let all = lab.api.disks(Filter::default()).await?.disks;
        let copy = all.iter().find(|it| it.host == A).context("A has none")?;
        ensure!(copy.state == state, "{all:?}");
        Ok(copy.id.clone())
    })
    .await
}

/// The first answer that is final.
pub async fn boot_afresh(lab: &Lab, guest: &str, order: Recover) -> Result<Guest> {
    eventually("the recovery is decided", async || {
        match lab.api.recover(guest, Recover { afresh: true, ..order.clone() }).await {
            Err(problem) if problem.retryable => Err(problem.into()),
            answer => Ok(answer.map(|it| it.guest)),
        }
    })
    .await
}

pub fn on_host(host: &str) -> Recover {
    Recover { host: Some(host.into()), ..Recover::default() }
}

async fn lose(lab: &Lab, guest: &str) {
    lab.bounce(FaultKind::PowerOff, A).await;
    lab.assert_lost(guest).await;
}

async fn assert_refused(lab: &Lab, new: NewGuest, words: &str) {
    let refusal = refused(lab.api.create_guest(new).await, Code::NoCapacity);
    assert!(refusal.detail.contains(words), "{refusal}");
}

#[tokio::test]
async fn a_deleted_vms_disk_is_not_removed_while_it_is_a_base() {
    let Some(lab) = lab().await else { return };
    lab.create(on_local_disk("template", "golden")).await;
    lab.cli("guest delete template").await.done();
    let remove =
        format!("disk delete {} --orphaned", until_listed_as(&lab, DiskState::Orphaned).await);
    lab.create(clone_of("golden", "clone")).await;
    lab.cli(&remove).await.assert_fails(3, "as a base of clone");
    lose(&lab, "clone").await;
    lab.cli(&remove).await.assert_fails(3, "as a base of clone");
    assert!(lab.local_folder(A).join("golden").exists());
}

#[tokio::test]
async fn no_clone_is_made_smaller_than_its_base() {
    let Some(lab) = lab().await else { return };
    let (base, clone) = (idle_image(&lab, "base"), path(&lab, "clone"));
    File::options().write(true).open(&base).unwrap().set_len(2 << 20).unwrap();
    let refusal = refused(lab.api.create_guest(clone_of(&base, &clone)).await, Code::Invalid);
    assert!(refusal.detail.contains(&format!("{base} has 2MiB")), "{refusal}");
    assert!(!fs::exists(clone).unwrap());
}

#[tokio::test]
async fn a_lost_vms_local_base_becomes_no_disk_and_its_disk_no_base() {
    let Some(lab) = lab().await else { return };
    fs::copy(idle_image(&lab, "image"), lab.local_folder(A).join("golden")).unwrap();
    lab.create(clone_of("golden", "clone")).await;
    lab.create(on_local_disk("db", "db")).await;
    lose(&lab, "clone").await;
    assert_refused(&lab, on_local_disk("writer", "golden"), "golden as a base of clone").await;
    let second = NewGuest { name: "second".into(), ..clone_of("db", "second") };
    assert_refused(&lab, second, "db as a disk of db").await;
    lab.create(NewGuest { host: Some(B.into()), ..on_local_disk("writer", "golden") }).await;
    boot_afresh(&lab, "clone", Recover::default()).await.unwrap();
}

#[tokio::test]
async fn a_lost_vms_shared_files_go_to_no_other_vm_by_any_name_or_for_any_use() {
    let Some(lab) = lab().await else { return };
    let [disk, initrd, other] = ["disk", "initrd", "other"].map(|name| idle_image(&lab, name));
    let [soft, hard] = ["soft", "hard"].map(|name| path(&lab, name));
    std::os::unix::fs::symlink(&disk, &soft).and_then(|()| fs::hard_link(&disk, &hard)).unwrap();
    let kernel = lab.define_vm("g", "").unwrap().kernel;
    let linux = json!({"kernel": kernel, "initrd": initrd, "disks": [{"path": soft}]});
    lab.create(NewGuest { state: Some(GuestState::Paused), ..vm("g", "128MiB", linux) }).await;
    lose(&lab, "g").await;
    for taken in [&disk, &hard, &soft, &initrd] {
        assert_refused(&lab, on_disk("writer", taken, false, None), "delete g first").await;
        assert_refused(&lab, on_disk("logger", &other, false, Some(taken)), "delete g first").await;
    }
    let state = Some(GuestState::Stopped);
    lab.create(NewGuest { state, ..on_disk("changed", &other, false, None) }).await;
    lab.cli(&format!("guest set changed --add-disk {hard}"))
        .await
        .assert_fails(3, "delete g first");
    lab.create(on_disk("reader", &initrd, true, None)).await;
    boot_afresh(&lab, "g", Recover::default()).await.unwrap();
}

#[tokio::test]
async fn a_shared_clone_boots_on_another_hosts_base_only_at_an_operators_word() {
    let Some(lab) = lab().await else { return };
    for host in [A, B] {
        fs::copy(idle_image(&lab, "image"), lab.local_folder(host).join("golden")).unwrap();
    }
    lab.create(clone_of("golden", &path(&lab, "clone"))).await;
    lose(&lab, "clone").await;
    refused(boot_afresh(&lab, "clone", on_host(B)).await, Code::Pinned);
    let drain = lab.drain(&[A]).await;
    lab.wait_for_drain(&drain, DrainState::Blocked).await;
    let accepted = Recover { accept_older_disks: true, ..on_host(B) };
    assert_eq!(boot_afresh(&lab, "clone", accepted).await.unwrap().host, B);
    lab.wait_for_drain(&drain, DrainState::Done).await;
}

async fn assert_cannot_move(lab: &Lab) {
    let id = lab.api.migrate(unhurried("g", B)).await.unwrap().id;
    let reason = lab.assert_aborts(&id).await.reason.unwrap();
    assert!(reason.contains("not the file that the VM started with"), "{reason}");
}

#[tokio::test]
async fn a_move_removes_no_file_that_has_replaced_a_local_disk() {
    let Some(lab) = lab().await else { return };
    lab.create(on_local_disk("g", "disk")).await;
    let (disk, new) = (lab.local_folder(A).join("disk"), lab.local_folder(A).join("new"));
    let (id, reached) = lab.hold_at(Step::Copying, unhurried("g", B)).await;
    fs::write(&new, "mended").and_then(|()| fs::rename(&new, &disk)).unwrap();
    drop(reached);
    lab.assert_aborts(&id).await;
    lab.assert_tidy().await;
    assert_cannot_move(&lab).await;
    assert_eq!(eventually("it has its name", async || Ok(fs::read(&disk)?)).await, b"mended");
}

#[tokio::test]
async fn a_move_gives_a_vm_no_other_read_only_image_of_equal_size_and_time() {
    let Some(lab) = lab().await else { return };
    let build = |code: &[u8]| {
        let image = publish(&lab, "image", code);
        File::open(&image).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        image
    };
    lab.create(on_disk("g", &build(b"\xf4\xeb\xfd"), true, None)).await;
    build(b"\x90\xf4\xeb\xfd");
    assert_cannot_move(&lab).await;
}

#[tokio::test]
async fn a_move_does_not_commit_before_an_unwritten_disk_is_synced() {
    let lab = lab_for("an unwritten disk", |it| it.fallible_syncs = true).await;
    let Some(lab) = lab else { return };
    let disk = json!({"path": "disk", "storage": "local", "format": "qcow2", "size": "1MiB"});
    lab.create(with_disk("g", disk)).await;
    let brief = NewMigration { deadline: Some(unit("10s")), ..unhurried("g", B) };
    let (id, reached) = lab.hold_at(Step::Copying, brief).await;
    lab.hang_syncs_of(B, lab.guest_processes(Some(B)).remove(0)).unwrap();
    drop(reached);
    lab.assert_aborts(&id).await;
}

#[tokio::test]
async fn a_snapshot_is_restored_neither_onto_another_base_nor_onto_a_lost_vms_disk() {
    let Some(lab) = lab().await else { return };
    let (base, clone) = (idle_image(&lab, "base"), path(&lab, "clone"));
    let mut new = clone_of(&base, &clone);
    new.vm.as_mut().unwrap().disks[0].read_only = true;
    lab.create(new).await;
    let snapshot = lab.api.take_snapshot("clone", Once::default()).await.unwrap();
    lab.cli("guest delete clone").await.done();
    let restore = async || {
        let twin = Restore { name: "twin".into(), state: None, request_id: None };
        lab.api.restore(&snapshot.id, twin).await
    };
    fs::hard_link(&base, path(&lab, "old")).unwrap();
    publish(&lab, "base", b"\x90\xf4\xeb\xfd");
    assert!(refused(restore().await, Code::Invalid).detail.contains(&base));
    fs::rename(path(&lab, "old"), &base).unwrap();
    lab.create(on_disk("g", &base, false, None)).await;
    lose(&lab, "g").await;
    assert!(refused(restore().await, Code::NoCapacity).detail.contains("delete g first"));
    lab.cli("guest delete g").await.done();
    restore().await.unwrap();
}

#[tokio::test]
async fn a_create_that_fails_removes_only_the_files_that_it_has_made() {
    let folder = scratch();
    let hook = folder.path().join("hook");
    fs::write(&hook, "#!/bin/sh\n").unwrap();
    fs::set_permissions(&hook, PermissionsExt::from_mode(0o700)).unwrap();
    let with_hook =
        |config: &mut LabConfig| config.env.push(("STILLPOINT_VM_HOOK", hook.clone().into()));
    let Some(lab) = lab_for("a create that fails", with_hook).await else { return };
    let [own, other] = ["own", "other"].map(|name| lab.local_folder(A).join(name));
    fs::write(&hook, format!("#!/bin/sh\n[ $1 != prepare ] || echo image > {other:?}\n")).unwrap();
    refused(lab.api.create_guest(on_local_disks("g", &["own", "other"])).await, Code::Invalid);
    assert_eq!((own.exists(), other.exists()), (false, true));
}

pub async fn until_orphans_are(lab: &Lab, paths: &[&str]) -> Vec<DiskCopy> {
    eventually("just these are orphaned", async || {
        let mut all = lab.api.disks(Filter::default()).await?.disks;
        all.retain(|copy| copy.state == DiskState::Orphaned);
        all.sort_by(|one, other| one.paths.cmp(&other.paths));
        ensure!(all.iter().flat_map(|copy| &copy.paths).eq(paths), "{all:?}");
        Ok(all)
    })
    .await
}

#[tokio::test]
async fn a_deleted_vm_gives_up_just_the_paths_that_a_new_vm_or_an_upload_takes() {
    let Some(lab) = lab().await else { return };
    lab.create(on_local_disks("old", &["root", "data", "swap"])).await;
    lab.cli("guest delete old").await.done();
    until_orphans_are(&lab, &["root", "data", "swap"]).await;
    fs::remove_file(lab.local_folder(A).join("root")).unwrap();
    lab.create(on_local_disk("heir", "data")).await;
    let (upload, path, data) = ("once".into(), "root".into(), vec![7; 512]);
    let piece = ImagePiece { upload, path, file_bytes: 512, offset: 0, data };
    assert!(lab.api.store_image(A, &piece).await.unwrap().stored);
    let unfit = with_disk("g", json!({"path": "swap", "storage": "local", "format": "qcow2"}));
    refused(lab.api.create_guest(unfit).await, Code::Invalid);
    let id = until_orphans_are(&lab, &["root", "swap"]).await.remove(1).id;
    lab.cli(&format!("disk delete {id} --orphaned")).await.done();
    let left = ["root", "data", "swap"].map(|name| lab.local_folder(A).join(name).exists());
    assert_eq!(left, [true, true, false]);
}

/// Gives A a deleted VM's note, with one of its files.
fn leave_copy(lab: &Lab, number: u32, paths: &[String]) {
    let (folder, generation) = (lab.local_folder(A), json!({"line": 0, "moves": 0}));
    let note =
        json!({"label": {"guest": "old", "paths": paths}, "note": {"generation": generation}});
    fs::create_dir_all(folder.join(".notes")).unwrap();
    fs::write(folder.join(&paths[0]), "").unwrap();
    fs::write(folder.join(format!(".notes/{number:032x}.json")), note.to_string()).unwrap();
}

#[tokio::test]
async fn a_host_with_more_copies_than_its_record_holds_says_so() {
    let Some(lab) = lab().await else { return };
    for number in 1..=100 {
        let path = |disk| format!("{number}-{disk}{}", "\u{1}".repeat(230));
        leave_copy(&lab, number, &Vec::from_iter((0..8).map(path)));
    }
    eventually("it has a problem", async || {
        let problems = lab.host(A).await.problems;
        ensure!(problems.iter().any(|it| it.code == "local_folder_failing"), "{problems:?}");
        ensure!(lab.api.disks(Filter::default()).await?.disks.len() > 50);
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn a_lost_vm_keeps_an_image_whose_volume_is_renamed() {
    let Some(lab) = lab().await else { return };
    fs::create_dir(path(&lab, "pool")).unwrap();
    lab.create(on_disk("g", &idle_image(&lab, "pool/disk"), false, None)).await;
    lose(&lab, "g").await;
    fs::rename(path(&lab, "pool"), path(&lab, "renamed")).unwrap();
    let rival = on_disk("rival", &path(&lab, "renamed/disk"), false, None);
    assert_refused(&lab, rival.clone(), "delete g first").await;
    lab.cli("guest delete g").await.done();
    lab.create(rival).await;
}

#[tokio::test]
async fn a_link_gives_away_no_image_just_after_its_host_has_died_but_a_copied_folder_is_free() {
    let Some(lab) = lab().await else { return };
    let on_b = |disk| NewGuest {
        host: Some(B.into()),
        ..on_disk("rival", &path(&lab, disk), false, None)
    };
    for folder in ["pool", "copy"] {
        fs::create_dir(path(&lab, folder)).unwrap();
    }
    lab.create(on_disk("g", &idle_image(&lab, "pool/disk"), false, None)).await;
    for file in ["disk", stillpoint_api::FOLDER_MARK] {
        fs::copy(path(&lab, &format!("pool/{file}")), path(&lab, &format!("copy/{file}"))).unwrap();
    }
    std::os::unix::fs::symlink(path(&lab, "pool/disk"), path(&lab, "link")).unwrap();
    let _off = lab.fault(FaultKind::PowerOff, A).await;
    assert_refused(&lab, on_b("link"), "delete g first").await;
    lab.create(on_b("copy/disk")).await;
}

#[tokio::test]
async fn a_base_that_a_move_has_brought_is_listed_and_removed_only_without_its_clone() {
    let Some(lab) = lab().await else { return };
    fs::write(lab.local_folder(A).join("golden"), [7; 4096]).unwrap();
    lab.create(clone_of("golden", "clone")).await;
    let listed_as = async |state: DiskState| {
        eventually("the base is listed so", async || {
            let mut all = lab.api.disks(Filter::default()).await?.disks;
            all.retain(|it| it.paths == ["golden"]);
            ensure!(all.len() == 1 && (&*all[0].host, all[0].state) == (B, state), "{all:?}");
            Ok(all.remove(0).id)
        })
        .await
    };
    lab.assert_commits(&lab.api.migrate(unhurried("clone", B)).await.unwrap().id).await;
    let remove = format!("disk delete {}", listed_as(DiskState::InUse).await);
    lab.cli(&format!("{remove} --orphaned")).await.assert_fails(3, "as a base of clone");

    lab.assert_commits(&lab.api.migrate(unhurried("clone", A)).await.unwrap().id).await;
    listed_as(DiskState::Orphaned).await;
    eventually("it is removed", async || {
        let _ = lab.cli(&remove).await;
        ensure!(!lab.local_folder(B).join("golden").exists());
        Ok(())
    })
    .await;
    assert!(lab.local_folder(A).join("golden").exists());
}
