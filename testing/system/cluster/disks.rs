//! Full and stalled disks, made by the library in `harness/bad_disk.c`.

use std::fs::File;
use std::path::PathBuf;

use crate::harness::*;
use crate::snapshots::assert_whole;

pub fn with_bad_disks(config: &mut LabConfig) {
    preload(config, "bad_disk");
    config.env.push(("BAD_DISK_ROOT", config.dir.canonicalize().unwrap().join("data").into()));
}

pub async fn lab_with_a_guest() -> Lab {
    let lab = Lab::with(with_bad_disks).await;
    lab.create(small("g")).await;
    lab
}

/// The disk is well again when this is dropped.
pub struct Spoilt(PathBuf);

impl Drop for Spoilt {
    fn drop(&mut self) {
        std::fs::remove_file(&self.0).unwrap();
    }
}

pub fn spoil(lab: &Lab, node: &str, how: &str) -> Spoilt {
    let mark = lab.node(node).unwrap().data_dir.with_extension(how);
    File::create(&mark).unwrap();
    Spoilt(mark)
}

async fn assert_pauses(lab: &Lab) {
    let hold = lab.pause("g").await;
    lab.resume("g", hold.epoch).await;
    lab.assert_runs("g").await;
}

#[tokio::test]
async fn a_snapshot_on_a_full_disk_says_so_and_leaves_no_hold_and_no_file() {
    let lab = lab_with_a_guest().await;
    let full = spoil(&lab, A, "full");
    let problem = lab.api.take_snapshot("g", Once::default()).await.unwrap_err();
    assert!(problem.detail.contains("No space left"), "{problem}");
    lab.assert_runs("g").await;
    assert_eq!(lab.api.snapshots(Filter::default()).await.unwrap().items, []);
    drop(full);
    assert_whole(&lab.api.take_snapshot("g", Once::default()).await.unwrap());
}

#[tokio::test]
async fn a_deletion_finds_no_snapshot_only_once_its_removal_is_on_disk() {
    let lab = lab_with_a_guest().await;
    let taken = lab.api.take_snapshot("g", Once::default()).await.unwrap();
    // As after an earlier try, which has yet to sync the folder.
    std::fs::remove_file(&taken.path).unwrap();
    let no_sync = spoil(&lab, A, "full");
    let problem = lab.api.delete_snapshot(&taken.id).await.unwrap_err();
    assert_ne!(problem.code, Code::NotFound, "it is said to be gone");
    drop(no_sync);
    refused(lab.api.delete_snapshot(&taken.id).await, Code::NotFound);
}

#[tokio::test]
async fn a_snapshot_on_a_stalled_disk_lets_its_guest_run_and_keeps_its_host_from_rebooting() {
    let lab = lab_with_a_guest().await;
    let stalled = spoil(&lab, A, "stalled");
    let (api, before) = (lab.client(), lab.show("g").await.epoch);
    let snapshot = tokio::spawn(async move { api.take_snapshot("g", Once::default()).await });
    eventually("the capture has begun", async || {
        anyhow::ensure!(lab.show("g").await.epoch > before);
        Ok(())
    })
    .await;
    assert_pauses(&lab).await;
    lab.move_to("g", B).await;
    let drain = lab.drain(&[A]).await;
    for _ in 0..10 {
        assert!(!lab.api.drain(&drain).await.unwrap().hosts[0].safe_to_reboot);
        sleep(A_WHILE).await;
    }
    assert!(!snapshot.is_finished());
    drop(stalled);
    assert_whole(&snapshot.await.unwrap().unwrap());
    lab.wait_for_drain(&drain, DrainState::Done).await;
}

#[tokio::test]
async fn hosts_with_full_or_stalled_disks_still_pause_and_move_guests() {
    for how in ["full", "stalled"] {
        let lab = lab_with_a_guest().await;
        let mut spoilt = Vec::new();
        for (from, to) in [(A, B), (B, C)] {
            spoilt.push(spoil(&lab, from, how));
            assert_pauses(&lab).await;
            lab.move_to("g", to).await;
        }
        lab.assert_tidy().await;
    }
}

#[tokio::test]
async fn a_move_under_way_commits_when_both_disks_fill_or_stall() {
    for how in ["full", "stalled"] {
        let lab = lab_with_a_guest().await;
        let (id, reached) = lab.hold_at(Step::Copying, unhurried("g", B)).await;
        let _spoilt = [A, B].map(|host| spoil(&lab, host, how));
        drop(reached);
        lab.assert_commits(&id).await;
        lab.assert_at("g", B, GuestState::Running).await;
        assert_pauses(&lab).await;
        lab.assert_tidy().await;
    }
}

#[tokio::test]
async fn a_host_starts_on_a_full_disk_and_adopts_its_guests() {
    let lab = lab_with_a_guest().await;
    let _full = spoil(&lab, A, "full");
    lab.bounce(FaultKind::Kill, A).await;
    assert_pauses(&lab).await;
    lab.move_to("g", B).await;
}

#[tokio::test]
async fn a_daemon_that_cannot_write_its_log_serves_all_the_same() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    for node in [A, B, CONTROLLER] {
        std::fs::remove_file(lab.log_of(node)).unwrap();
        std::os::unix::fs::symlink("/dev/full", lab.log_of(node)).unwrap();
        lab.bounce(FaultKind::Kill, node).await;
        std::fs::remove_file(lab.log_of(node)).unwrap();
    }
    lab.move_to("g", B).await;
    assert_pauses(&lab).await;
    lab.assert_tidy().await;
}

#[tokio::test]
async fn hosts_whose_logs_are_on_stalled_disks_still_pause_and_move_guests() {
    let lab = lab_with_a_guest().await;
    // Not their own disks, since a host whose own has stalled takes no guests.
    let disk = lab.node(A).unwrap().data_dir.with_file_name("logs");
    std::fs::create_dir(&disk).unwrap();
    for host in [A, B] {
        std::fs::remove_file(lab.log_of(host)).unwrap();
        std::os::unix::fs::symlink(disk.join(host), lab.log_of(host)).unwrap();
        lab.bounce(FaultKind::Kill, host).await;
    }
    File::create(disk.with_extension("stalled")).unwrap();
    for host in [B, A].repeat(8) {
        lab.move_to("g", host).await;
        assert_pauses(&lab).await;
    }
}

#[tokio::test]
async fn a_ledger_that_cannot_write_refuses_moves_serves_pauses_and_recovers() {
    for how in ["full", "stalled"] {
        let lab = lab_with_a_guest().await;
        let spoilt = spoil(&lab, CONTROLLER, how);
        let (moved, ()) = tokio::join!(lab.api.migrate(moving("g", B)), assert_pauses(&lab));
        assert!(moved.unwrap_err().retryable);
        assert_pauses(&lab).await;
        drop(spoilt);
        eventually("the ledger writes again", async || Ok(lab.api.cordon(A).await?)).await;
        lab.assert_tidy().await;
        lab.move_to("g", C).await;
    }
}

#[tokio::test]
async fn a_ledger_that_cannot_write_stops_no_guest_and_shows_no_outcome() {
    for (how, dies) in itertools::iproduct!(["full", "stalled"], [false, true]) {
        let lab = lab_with_a_guest().await;
        let (id, reached) = lab.hold_at(Step::Verified, unhurried("g", B)).await;
        let spoilt = spoil(&lab, CONTROLLER, how);
        drop(reached);
        lab.assert_at("g", B, GuestState::Running).await;
        lab.host_client(A).unwrap().guest("g").await.unwrap_err();
        assert_eq!(lab.api.migration(&id).await.unwrap().outcome, None);

        if dies {
            let outage = lab.fault(FaultKind::Kill, CONTROLLER).await;
            drop(spoilt);
            lab.recover(outage).await;
        } else {
            drop(spoilt);
        }
        lab.assert_commits(&id).await;
        lab.assert_at("g", B, GuestState::Running).await;
        lab.assert_tidy().await;
    }
}

#[tokio::test]
async fn a_ledger_that_does_not_answer_stops_no_move_that_it_has_cleared() {
    let lab = lab_with_a_guest().await;
    let (id, reached) = lab.hold_at(Step::Verified, unhurried("g", B)).await;
    let frozen = lab.fault(FaultKind::Freeze, CONTROLLER).await;
    drop(reached);
    let there = lab.host_client(B).unwrap();
    eventually("the guest runs there", async || Ok(there.guest("g").await?)).await;
    lab.host_client(A).unwrap().guest("g").await.unwrap_err();
    lab.recover(frozen).await;
    lab.assert_commits(&id).await;
    lab.assert_at("g", B, GuestState::Running).await;
    lab.assert_tidy().await;
}

#[tokio::test]
async fn a_deleted_guest_is_not_listed_while_the_ledgers_disk_is_full() {
    let lab = lab_with_a_guest().await;
    let _full = spoil(&lab, CONTROLLER, "full");
    lab.api.delete_guest("g").await.unwrap();
    match lab.api.guests(Filter::default()).await {
        Ok(listed) => assert_eq!(listed.items, []),
        Err(refusal) => assert!(refusal.retryable, "{refusal}"),
    }
}
