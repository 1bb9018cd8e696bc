//! The names of a VM's local disk, through moves and power cuts.

use anyhow::ensure;
use stillpoint_api::{DiskState, Filter, MachineKind, Recover, Storage, VmDisk};
use stillpoint_lab::{FaultKind, Step};

use super::*;

async fn lab_with_vm() -> Option<Lab> {
    let guest = TestGuest::find(Path::new(PROGRAM));
    let guest = guest.inspect_err(|cause| leave_out("a VM's local disk", cause)).ok()?;
    let lab = Lab::with(|config| config.test_guest = Some(guest)).await;
    let mut vm = lab.define_vm("g", "data_mib=8 data_kib_s=256").unwrap();
    let (path, size) = ("g.data".into(), Some(unit("16MiB")));
    vm.disks.push(VmDisk { path, size, storage: Storage::Local, ..VmDisk::default() });
    let bare = NewGuest::new("g", 1, unit("128MiB"));
    let (machine, host) = (MachineKind::Qemu, Some(A.into()));
    lab.create(NewGuest { machine, vm: Some(vm), host, ..bare }).await;
    assert_disk_is_current(&lab, 1).await;
    Some(lab)
}

/// The guest counts its flushed writes on a shared disk, and reads them all back.
async fn assert_disk_is_current(lab: &Lab, boots: u64) {
    let before = status_once(lab, "g", |status| status.boots == boots).await.orders;
    // It takes the second order once it has carried out the first.
    for orders in [before + 1, before + 2] {
        lab.order_vm("g", "verify").unwrap();
        assert_eq!(status_once(lab, "g", |status| status.orders == orders).await.errors, 0);
    }
}

fn files_on(lab: &Lab, host: &str) -> Vec<String> {
    let entries = lab.local_folder(host).read_dir().unwrap();
    let names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
    names.filter(|name| !name.starts_with('.')).collect()
}

/// Returns its id.
async fn until_only_copy(lab: &Lab, host: &str, state: DiskState) -> String {
    eventually("one copy is left", async || {
        let (all, other) =
            (lab.api.disks(Filter::default()).await?.disks, if host == A { B } else { A });
        ensure!(all.len() == 1 && (&*all[0].host, all[0].state) == (host, state), "{all:?}");
        ensure!(files_on(lab, host) == ["g.data"] && files_on(lab, other).is_empty());
        Ok(all[0].id.clone())
    })
    .await
}

async fn recover(lab: &Lab, order: Recover) -> String {
    let recover = async || Ok(lab.api.recover("g", order.clone()).await?.guest.host);
    eventually("it is recovered", recover).await
}

#[tokio::test]
async fn a_local_disk_moves_with_its_vm_and_is_removed_only_once_that_is_deleted() {
    let Some(lab) = lab_with_vm().await else { return };
    let namesake = lab.local_folder(B).join("g.data");
    std::fs::write(&namesake, "another's").unwrap();
    let refusal = lab.assert_aborts(&lab.api.migrate(unhurried("g", B)).await.unwrap().id).await;
    assert!(refusal.reason.unwrap().contains("already has a file"));
    assert_eq!(std::fs::read(&namesake).unwrap(), b"another's");
    std::fs::remove_file(namesake).unwrap();
    lab.assert_tidy().await;
    for to in [B, A] {
        lab.assert_commits(&lab.api.migrate(unhurried("g", to)).await.unwrap().id).await;
        let id = until_only_copy(&lab, to, DiskState::InUse).await;
        lab.cli(&format!("disk delete {id}")).await.assert_fails(3, "in use");
        assert_disk_is_current(&lab, 1).await;
    }
    lab.cli("guest delete g").await.done();
    let id = until_only_copy(&lab, A, DiskState::Orphaned).await;
    assert!(lab.cli("disk list --state orphaned").await.done().contains(&id));
    lab.cli(&format!("disk delete {id}")).await.assert_fails(3, "no known VM");
    assert!(!files_on(&lab, A).is_empty());
    lab.cli(&format!("disk delete {id} --orphaned")).await.done();
    assert!(files_on(&lab, A).is_empty());
}

#[tokio::test]
async fn a_local_disk_outlasts_a_late_seal_with_what_its_vm_has_written_since() {
    let Some(lab) = lab_with_vm().await else { return };
    let order = NewMigration { max_blackout: Some(unit("3s")), ..unhurried("g", B) };
    let (id, reached) = lab.hold_at(Step::Verified, order).await;
    // It goes on at its source, and flushes writes that the verified copy lacks.
    eventually("it runs on its source", async || {
        ensure!(lab.api.guest("g").await?.executing);
        Ok(())
    })
    .await;
    assert_disk_is_current(&lab, 1).await;
    drop(reached);
    let moved = lab.assert_commits(&id).await.progress;
    assert!(moved.final_pauses > 1, "{moved:?}");
    until_only_copy(&lab, B, DiskState::InUse).await;
    lab.bounce(FaultKind::PowerOff, B).await;
    lab.assert_lost("g").await;
    assert_eq!(recover(&lab, Recover { afresh: true, ..Recover::default() }).await, B);
    assert_disk_is_current(&lab, 2).await;
}

#[tokio::test]
async fn a_lost_vms_local_disk_blocks_its_hosts_drain_until_it_has_booted_there() {
    let Some(lab) = lab_with_vm().await else { return };
    lab.bounce(FaultKind::PowerOff, A).await;
    lab.assert_lost("g").await;
    until_only_copy(&lab, A, DiskState::Current).await;
    let drain = lab.drain(&[A]).await;
    let blockers = lab.wait_for_drain(&drain, DrainState::Blocked).await.blockers;
    assert!(blockers[0].reason.contains("only disks"), "{blockers:?}");
    let afresh = Recover { afresh: true, ..Recover::default() };
    let elsewhere = Recover { host: Some(B.into()), ..afresh.clone() };
    refused(lab.api.recover("g", elsewhere).await, Code::Pinned);
    assert_eq!(recover(&lab, afresh).await, A);
    lab.wait_for_drain(&drain, DrainState::Done).await;
    assert_disk_is_current(&lab, 2).await;
}

#[tokio::test]
async fn a_local_disk_in_doubt_boots_once_the_destination_has_declined() {
    let Some(lab) = lab_with_vm().await else { return };
    let (_, reached) = lab.hold_at(Step::Given, unhurried("g", B)).await;
    assert_eq!([files_on(&lab, A), files_on(&lab, B)], [["g.data.leaving"], ["g.data.incoming"]]);
    let cuts = [lab.fault(FaultKind::PowerOff, B).await, lab.fault(FaultKind::PowerOff, A).await];
    drop(reached);
    for cut in cuts {
        lab.undo(cut).await.unwrap();
    }
    assert_eq!(recover(&lab, Recover { afresh: true, ..Recover::default() }).await, A);
    until_only_copy(&lab, A, DiskState::InUse).await;
    assert_disk_is_current(&lab, 2).await;
}

fn copy_folder(from: &Path, to: &Path) {
    assert!(
        std::process::Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success()
    );
}

/// Moves the VM along `route`, and then reboots A with its local folder from before that.
async fn go_back_after(lab: &Lab, route: &[&str]) {
    let (folder, old) = (lab.local_folder(A), lab.local_folder("old"));
    copy_folder(&folder, &old);
    for to in route {
        lab.assert_commits(&lab.api.migrate(unhurried("g", to)).await.unwrap().id).await;
        until_only_copy(lab, to, DiskState::InUse).await;
    }
    let cut = lab.fault(FaultKind::PowerOff, A).await;
    copy_folder(&old, &folder);
    lab.recover(cut).await;
}

#[tokio::test]
async fn a_local_disk_from_an_earlier_stay_boots_only_if_an_operator_accepts_it() {
    let Some(lab) = lab_with_vm().await else { return };
    go_back_after(&lab, &[B, A]).await;
    lab.assert_lost("g").await;
    let afresh = Recover { afresh: true, ..Recover::default() };
    let answer = eventually("the recovery is decided", async || {
        match lab.api.recover("g", afresh.clone()).await {
            Err(problem) if problem.retryable => Err(problem.into()),
            answer => Ok(answer),
        }
    });
    assert!(refused(answer.await, Code::Lost).detail.contains("from before it last moved"));
    until_only_copy(&lab, A, DiskState::InDoubt).await;
    let accepted = Recover { host: Some(A.into()), accept_older_disks: true, ..afresh };
    assert_eq!(recover(&lab, accepted).await, A);
    until_only_copy(&lab, A, DiskState::InUse).await;
}

#[tokio::test]
async fn a_recovery_that_is_refused_accepts_no_older_disks() {
    let Some(lab) = lab_with_vm().await else { return };
    // The VM dies on B, since its last host keeps room for it.
    let (folder, old) = (lab.local_folder(A), lab.local_folder("old"));
    copy_folder(&folder, &old);
    lab.assert_commits(&lab.api.migrate(unhurried("g", B)).await.unwrap().id).await;
    until_only_copy(&lab, B, DiskState::InUse).await;
    lab.assert_tidy().await;
    lab.fault(FaultKind::PowerOff, B).await;
    let cut = lab.fault(FaultKind::PowerOff, A).await;
    copy_folder(&old, &folder);
    lab.undo(cut).await.unwrap();
    eventually("B is retired", async || Ok(lab.api.retire(B).await?)).await;
    eventually("A has told of its copy", async || {
        ensure!(lab.api.disks(Filter::default()).await?.disks.iter().any(|it| it.host == A));
        ensure!(lab.host(A).await.state == HostState::Up);
        Ok(())
    })
    .await;
    lab.assert_lost("g").await;
    let refusal = async |order: Recover| {
        eventually("the recovery is decided", async || {
            let refusal = lab.api.recover("g", order.clone()).await.expect_err("it has booted");
            ensure!(!refusal.retryable, refusal);
            Ok(refusal.code)
        })
        .await
    };
    let afresh = Recover { afresh: true, powered_off: vec![B.into()], ..Recover::default() };
    let other = lab.create(small("other")).await;
    lab.cli(&format!("host set host-0 --vcpus {}", other.vcpus)).await.done();
    let accepted = Recover { host: Some(A.into()), accept_older_disks: true, ..afresh.clone() };
    assert_eq!(refusal(accepted).await, Code::NoCapacity);
    lab.cli("guest delete other").await.done();
    assert_eq!(refusal(afresh).await, Code::Lost);
}

#[tokio::test]
async fn a_move_reads_no_holes_that_a_discard_has_left_and_frees_what_it_had_sent() {
    use std::os::unix::fs::FileExt;

    const PLACE: u64 = (700 << 30) + 4096;
    let Some(lab) = crate::vm_copies::lab_for("a discard in a move", |_| {}).await else { return };
    let disk = |host| lab.local_folder(host).join("g.data");
    let file = std::fs::File::create(disk(A)).unwrap();
    file.set_len(1 << 40).and_then(|()| file.write_all_at(b"old", PLACE)).unwrap();
    let mut vm = lab.define_vm("g", "shell=1").unwrap();
    vm.disks.push(VmDisk { path: "g.data".into(), storage: Storage::Local, ..VmDisk::default() });
    lab.create(crate::vm_copies::linux(vm)).await;
    let (id, reached) = lab.hold_at(Step::FinalPause, unhurried("g", B)).await;
    lab.api.cancel_migration(&id).await.unwrap();
    drop(reached);
    lab.assert_aborts(&id).await;
    lab.assert_tidy().await;
    let discard = "busybox blkdiscard /dev/vdb && \
        echo new | dd of=/dev/vdb bs=4096 seek=9 conv=sync oflag=direct 2>&-; echo $?";
    assert_eq!(super::backups::shell(&lab, "g", discard).await, "0");
    lab.assert_commits(&lab.api.migrate(unhurried("g", B)).await.unwrap().id).await;
    until_only_copy(&lab, B, DiskState::InUse).await;
    for (place, expected) in [(PLACE, [0; 3]), (9 * 4096, *b"new")] {
        let mut found = [1; 3];
        std::fs::File::open(disk(B)).unwrap().read_exact_at(&mut found, place).unwrap();
        assert_eq!(found, expected);
    }
}
