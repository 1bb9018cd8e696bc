//! Moves of local disks from and to folders that are full, fail or have a namesake.

use std::fs;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::process::Command;

use anyhow::ensure;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use stillpoint_lab::{DiskKind, FolderFault};

use crate::harness::*;
use crate::vm_copies::{lab_for, linux};

async fn lab_with_vm(disk_bytes: usize) -> Option<Lab> {
    let lab = lab_for("a move between local folders", |config| {
        preload(config, "bad_disk");
        let folders = config.dir.canonicalize().unwrap().join("local-disks");
        config.env.push(("BAD_DISK_ROOT", folders.into()));
    })
    .await?;
    create(&lab, "g", disk_bytes).await;
    Some(lab)
}

/// It does not compress.
fn content(bytes: usize) -> Vec<u8> {
    let mut content = vec![0; bytes];
    StdRng::seed_from_u64(1).fill(&mut content[..]);
    content
}

async fn create(lab: &Lab, name: &str, disk_bytes: usize) {
    let disk = lab.name_disk(&format!("{name}.data"), DiskKind::Local);
    fs::write(lab.local_folder(A).join(&disk.path), content(disk_bytes)).unwrap();
    let guest = linux(Vm { disks: vec![disk], ..Vm::default() });
    lab.create(NewGuest { name: name.into(), memory: unit("16MiB"), ..guest }).await;
}

fn spoil(lab: &Lab, host: &str, how: &str) {
    fs::write(lab.local_folder(host).with_extension(how), "").unwrap();
}

async fn assert_stays(lab: &Lab, id: &str, cause: &str) {
    assert_eq!(lab.landing_of(id).await, Landed::Source);
    let reason = lab.assert_aborts(id).await.reason.unwrap();
    assert!(reason.contains(cause), "{reason}");
    eventually("it runs on its source", async || {
        let now = lab.api.guest("g").await?;
        ensure!(now.host == A && now.executing && now.holds.is_empty(), "{now:?}");
        Ok(())
    })
    .await;
}

async fn assert_moves(lab: &Lab, name: &str, to: &str, disk_bytes: usize) {
    lab.assert_commits(&lab.api.migrate(unhurried(name, to)).await.unwrap().id).await;
    let arrived = fs::read(lab.local_folder(to).join(format!("{name}.data"))).unwrap();
    assert!(arrived == content(disk_bytes));
}

#[tokio::test]
async fn a_vm_stays_if_its_disks_name_is_taken_during_the_copy_or_after_go() {
    let Some(lab) = lab_with_vm(1 << 20).await else { return };
    for (step, to, cause) in [(Step::Copying, B, "g.data"), (Step::Given, C, "gave it up")] {
        let (id, reached) = lab.hold_at(step, unhurried("g", to)).await;
        let namesake = lab.local_folder(to).join("g.data");
        fs::write(&namesake, "another's").unwrap();
        drop(reached);
        assert_stays(&lab, &id, cause).await;
        lab.assert_tidy().await;
        assert_eq!(fs::read(namesake).unwrap(), b"another's");
    }
}

#[tokio::test]
async fn a_namesake_does_not_become_the_vms_disk_when_the_partial_copy_is_moved_away() {
    let Some(lab) = lab_with_vm(1 << 20).await else { return };
    let (id, reached) = lab.hold_at(Step::Copying, unhurried("g", B)).await;
    let namesake = lab.local_folder(B).join("g.data");
    fs::write(&namesake, [9; 4096]).unwrap();
    drop(reached);
    assert_stays(&lab, &id, "g.data").await;
    lab.assert_tidy().await;
    fs::remove_file(lab.local_folder(B).join("g.data.incoming")).unwrap();
    lab.bounce(FaultKind::Kill, B).await;
    assert_is_recovered_from_its_own_disk(&lab).await;
}

#[tokio::test]
async fn a_file_that_replaces_the_partial_copy_while_the_daemon_is_down_does_not_become_the_disk() {
    let Some(lab) = lab_with_vm(1 << 20).await else { return };
    let (id, reached) = lab.hold_at(Step::Copying, unhurried("g", B)).await;
    let down = lab.fault(FaultKind::PowerOff, B).await;
    drop(reached);
    lab.assert_aborts(&id).await;
    fs::remove_file(lab.local_folder(B).join("g.data.incoming")).unwrap();
    fs::write(lab.local_folder(B).join("g.data"), [9; 4096]).unwrap();
    lab.recover(down).await;
    lab.assert_tidy().await;
    assert_is_recovered_from_its_own_disk(&lab).await;
}

#[tokio::test]
async fn a_vm_stays_if_its_incoming_file_is_replaced_during_the_copy() {
    let Some(lab) = lab_with_vm(1 << 20).await else { return };
    let (id, reached) = lab.hold_at(Step::Copying, unhurried("g", B)).await;
    let incoming = lab.local_folder(B).join("g.data.incoming");
    fs::remove_file(&incoming).and_then(|()| fs::write(&incoming, [9; 4096])).unwrap();
    drop(reached);
    assert_stays(&lab, &id, "has been replaced").await;
}

async fn assert_is_recovered_from_its_own_disk(lab: &Lab) {
    lab.bounce(FaultKind::PowerOff, A).await;
    lab.assert_lost("g").await;
    let afresh = Recover { afresh: true, ..Recover::default() };
    let recover = async || Ok(lab.api.recover("g", afresh.clone()).await?.guest.host);
    assert_eq!(eventually("it is recovered", recover).await, A, "it boots another's file");
    assert!(fs::read(lab.local_folder(A).join("g.data")).unwrap() == content(1 << 20));
    assert_eq!(fs::read(lab.local_folder(B).join("g.data")).unwrap(), [9; 4096]);
}

/// A source renames its disk once that is copied, and then waits for the ledger.
async fn assert_stays_if_spoilt_after_the_copy(how: &str, cause: &str) {
    let Some(lab) = lab_with_vm(1 << 20).await else { return };
    let (id, reached) = lab.hold_at(Step::Copying, unhurried("g", B)).await;
    let frozen = lab.fault(FaultKind::Freeze, CONTROLLER).await;
    drop(reached);
    let leaving = lab.local_folder(A).join("g.data.leaving");
    eventually("the disk is copied", async || Ok(leaving.metadata()?)).await;
    spoil(&lab, B, how);
    lab.undo(frozen).await.unwrap();
    assert_stays(&lab, &id, cause).await;
}

#[tokio::test]
async fn a_vm_stays_if_its_destinations_folder_hangs_once_the_disk_is_copied() {
    assert_stays_if_spoilt_after_the_copy("stalled", "hangs").await;
}

#[tokio::test]
async fn a_vm_stays_if_its_destinations_folder_fails_once_the_disk_is_copied() {
    assert_stays_if_spoilt_after_the_copy("dead", "Input/output error").await;
}

#[tokio::test]
async fn a_move_to_a_folder_that_hangs_is_cancelled_and_leaves_the_vm_free_for_the_next() {
    let Some(lab) = lab_with_vm(1 << 20).await else { return };
    spoil(&lab, B, "hung");
    let id = lab.api.migrate(unhurried("g", B)).await.unwrap().id;
    sleep(10 * A_WHILE).await;
    lab.cli(&format!("migration cancel {id}")).await.done();
    eventually("the move is cleared up", async || {
        let now = lab.api.migration(&id).await?;
        ensure!(now.progress.phase == Phase::Done, "{now:?}");
        Ok(())
    })
    .await;
    assert_moves(&lab, "g", C, 1 << 20).await;
}

#[tokio::test]
async fn vms_leave_a_folder_that_is_full() {
    let Some(lab) = lab_with_vm(1 << 20).await else { return };
    create(&lab, "h", 1 << 20).await;
    spoil(&lab, A, "brimming");
    for name in ["g", "h"] {
        assert_moves(&lab, name, B, 1 << 20).await;
    }
    eventually("nothing is left there", async || lab.check_local_folder(A, &[])).await;
}

#[tokio::test]
async fn a_disk_moves_whose_size_is_no_multiple_of_a_page() {
    let Some(lab) = lab_with_vm(366 << 10).await else { return };
    assert_moves(&lab, "g", B, 366 << 10).await;
}

#[tokio::test]
async fn no_image_is_stored_under_a_name_that_a_move_has_claimed() {
    let Some(lab) = lab_with_vm(1 << 20).await else { return };
    let put = async |host: &str, upload: &str, offset| {
        let (upload, path, data) = (upload.into(), "g.data".into(), "abc".into());
        lab.api.store_image(host, &ImagePiece { upload, path, file_bytes: 6, offset, data }).await
    };
    put(B, "early", 0).await.unwrap();
    let (id, reached) = lab.hold_at(Step::FinalPause, unhurried("g", B)).await;
    for (host, upload, offset) in [(B, "early", 3), (B, "late", 0), (A, "late", 0)] {
        let refusal = refused(put(host, upload, offset).await, Code::NoCapacity);
        assert!(refusal.detail.contains("`disk list`"), "{refusal}");
    }
    drop(reached);
    lab.assert_commits(&id).await;
}

#[tokio::test]
async fn no_base_arrives_under_a_name_that_a_move_has_claimed() {
    let Some(lab) = lab_with_vm(1 << 20).await else { return };
    fs::write(lab.local_folder(C).join("g.data"), vec![9; 1 << 20]).unwrap();
    let create = "guest create clone --machine qemu --vcpus 1 --memory 16MiB --host host-2";
    lab.cli(&format!("{create} --disk local:qcow2:clone.data,size=1MiB,backing=g.data"))
        .await
        .done();
    // As when no controller has heard of that move's file yet.
    fs::write(lab.local_folder(B).join("g.data.incoming"), "").unwrap();
    let other = lab.api.migrate(unhurried("clone", B)).await.unwrap().id;
    assert!(lab.assert_aborts(&other).await.reason.unwrap().contains("a move"));
    assert!(!lab.local_folder(B).join("g.data").exists());
}

#[tokio::test]
async fn a_vm_whose_qemu_dies_in_the_copy_has_not_landed_on_its_source() {
    let Some(lab) = lab_for("a VM's death", |it| it.link = unit("2MiB/s")).await else { return };
    create(&lab, "g", 64 << 20).await;
    let id = lab.start_copying(unhurried("g", B)).await;
    Process::kill_all(&lab.process_of("g").await.children()).unwrap();
    assert_eq!(lab.landing_of(&id).await, Landed::Lost);
}

#[tokio::test]
async fn a_forced_shutdown_aborts_a_copy_and_the_stopped_vm_then_moves() {
    let Some(lab) = lab_for("a cut in a copy", |it| it.link = unit("2MiB/s")).await else { return };
    create(&lab, "g", 64 << 20).await;
    let id = lab.api.migrate(unhurried("g", B)).await.unwrap().id;
    lab.wait_for_progress(&id, |now| now.sent_bytes > 1 << 20).await;
    lab.cli("guest shutdown g --force --timeout 0s").await.done();
    lab.assert_aborts(&id).await;
    assert_eq!(lab.landing_of(&id).await, Landed::Source);
    lab.assert_tidy().await;
    lab.cli("host set host-0 --link 1GiB/s").await.done();
    lab.cli("host set host-1 --link 1GiB/s").await.done();
    assert_moves(&lab, "g", B, 64 << 20).await;
    assert_eq!(lab.show("g").await.state, GuestState::Stopped);
}

/// See journal/bugs/destinations-dead-disk-freezes-the-vm.md.
#[tokio::test]
#[should_panic(expected = "the VM stays stopped")]
async fn a_vm_stays_if_its_destinations_folder_fails_after_its_trial() {
    let lab = lab_for("a folder that fails late", |config| config.fallible_syncs = true).await;
    let lab = lab.expect("this test needs QEMU");
    create(&lab, "g", 1 << 20).await;
    let (id, reached) = lab.hold_at(Step::Verified, unhurried("g", B)).await;
    lab.spoil_local_folder(B, Some(FolderFault::Failing)).unwrap();
    drop(reached);
    tokio::time::timeout(2 * PAUSE_LIMIT, lab.landing_of(&id)).await.expect("the VM stays stopped");
}

const BYTES: u64 = 48 << 20;

async fn lab_with_a_stopped_vms_move_cancelled() -> Option<Lab> {
    let lab = lab_for("a stopped VM's retry", |config| config.link = unit("4MiB/s")).await?;
    create(&lab, "g", BYTES as usize).await;
    stop_and_cancel_a_move(&lab).await;
    Some(lab)
}

async fn stop_and_cancel_a_move(lab: &Lab) {
    lab.cli("guest shutdown g --force --timeout 100ms").await.done();
    let id = lab.api.migrate(unhurried("g", B)).await.unwrap().id;
    lab.wait_for_progress(&id, |now| now.sent_bytes > BYTES / 2).await;
    lab.api.cancel_migration(&id).await.unwrap();
    lab.assert_tidy().await;
    let supervisor = lab.process_of("g").await;
    eventually("its QEMU has ended", async || {
        ensure!(supervisor.children().is_empty());
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn a_stopped_vms_retry_sends_what_a_tool_has_written_meanwhile() {
    let Some(lab) = lab_with_a_stopped_vms_move_cancelled().await else { return };
    let disk = |host| lab.local_folder(host).join("g.data");
    fs::File::options().write(true).open(disk(A)).unwrap().write_all(b"edited").unwrap();
    let edited = fs::read(disk(A)).unwrap();
    lab.assert_commits(&lab.api.migrate(unhurried("g", B)).await.unwrap().id).await;
    assert!(fs::read(disk(B)).unwrap() == edited);
}

#[tokio::test]
async fn a_stopped_vms_retry_sends_only_the_rest_of_its_disk() {
    let Some(lab) = lab_with_a_stopped_vms_move_cancelled().await else { return };
    let retry = lab.assert_commits(&lab.api.migrate(unhurried("g", B)).await.unwrap().id).await;
    assert!(retry.progress.sent_bytes < BYTES, "the whole disk is sent again");
}

/// A guest can zero a part of a qcow2 image without a write to its file.
#[tokio::test]
async fn a_retry_sends_the_whole_disk_if_the_vm_has_run_since_although_its_file_is_unchanged() {
    let Some(lab) = lab_with_a_stopped_vms_move_cancelled().await else { return };
    lab.cli("guest start g").await.done();
    let retry = lab.assert_commits(&lab.api.migrate(unhurried("g", B)).await.unwrap().id).await;
    assert!(retry.progress.disk_bytes >= BYTES, "what the guest has done may be left out");
}

/// Beyond the end of a base, no zeros are sent.
#[tokio::test]
async fn a_stopped_clones_retry_keeps_its_zeros_over_a_base_that_has_grown() {
    let lab = lab_for("a replaced base", |config| config.link = unit("4MiB/s")).await;
    let Some(lab) = lab else { return };
    let run = |host, line: &str| {
        let mut shell = Command::new("sh");
        shell.args(["-ec", line]).current_dir(lab.local_folder(host)).status().unwrap().success()
    };
    let base = lab.name_disk("base", DiskKind::Shared).path;
    fs::write(&base, [1; 4096]).unwrap();
    fs::write(lab.local_folder(A).join("data"), content(BYTES as usize)).unwrap();
    let make = format!("qemu-img convert -O qcow2 -B {base} -F raw data g.data");
    assert!(run(A, &format!("{make}; qemu-io -c 'write -z 1M 1M' g.data >/dev/null")));
    let create = "guest create g --machine qemu --vcpus 1 --memory 16MiB --host host-0";
    lab.cli(&format!("{create} --disk local:qcow2:g.data,backing={base}")).await.done();
    stop_and_cancel_a_move(&lab).await;
    fs::write(&base, vec![2; 4 << 20]).unwrap();
    assert!(run(A, "qemu-img convert -U g.data ../expected"));
    lab.assert_commits(&lab.api.migrate(unhurried("g", B)).await.unwrap().id).await;
    assert!(run(B, "qemu-img compare -U g.data ../expected"), "the disk has changed in its move");
}

#[tokio::test]
async fn a_compressed_image_counts_as_large_as_it_arrives() {
    let Some(lab) = lab_for("a compressed image", |_| {}).await else { return };
    fs::write(lab.local_folder(A).join("raw"), vec![7; 32 << 20]).unwrap();
    let mut convert = Command::new("qemu-img");
    convert.args(["convert", "-c", "-O", "qcow2", "raw", "g.data"]);
    assert!(convert.current_dir(lab.local_folder(A)).status().unwrap().success());
    let create = "guest create g --machine qemu --vcpus 1 --memory 16MiB --host host-0";
    lab.cli(&format!("{create} --disk local:qcow2:g.data")).await.done();
    let _held = lab.hold_at(Step::Copying, unhurried("g", B)).await;
    eventually("the destination has set that room aside", async || {
        let all = lab.api.disks(Filter::default()).await?.disks;
        let is_right = |bytes| (31 << 20..34 << 20).contains(bytes);
        ensure!(all.iter().any(|it| it.host == B && is_right(&it.data_bytes)), "{all:?}");
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn a_disk_arrives_whole_that_is_too_fragmented_to_list_at_once() {
    let Some(lab) = lab_for("a fragmented disk", |_| {}).await else { return };
    let places = (0..36u64 << 30).step_by(8 << 20);
    let disk = fs::File::create(lab.local_folder(A).join("g.data")).unwrap();
    disk.set_len(36 << 30).unwrap();
    places.clone().for_each(|at| disk.write_all_at(&(!at).to_be_bytes(), at).unwrap());
    let create = "guest create g --machine qemu --vcpus 1 --memory 16MiB --host host-0";
    lab.cli(&format!("{create} --disk local:g.data")).await.done();
    lab.assert_commits(&lab.api.migrate(unhurried("g", B)).await.unwrap().id).await;
    let (arrived, mut word) = (fs::File::open(lab.local_folder(B).join("g.data")).unwrap(), [0; 8]);
    for at in places {
        arrived.read_exact_at(&mut word, at).unwrap();
        assert_eq!(u64::from_be_bytes(word), !at);
    }
}
