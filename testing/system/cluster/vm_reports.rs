//! What dry runs, refusals and migrations say of real VMs.

use std::fs;
use stillpoint_synthetic::Meter;

use crate::harness::*;
use crate::vm_copies::{lab_for, linux};
use crate::vm_files::{idle_image, on_disk, path};
use crate::vms::status_once;

/// The blockers and doubts of a drain's dry run, and of a rollout's.
async fn rehearse(lab: &Lab) -> [(Vec<Blocker>, Vec<String>); 2] {
    let order = NewRollout { hosts: vec![A.into()], dry_run: true, ..NewRollout::default() };
    let drain = lab.api.start_drain(order.drain()).await.unwrap();
    let rollout = lab.api.start_rollout(order).await.unwrap();
    assert_eq!(drain.state == DrainState::Done, drain.blockers.is_empty());
    assert_eq!(rollout.state == RolloutState::Done, rollout.blockers.is_empty());
    [(drain.blockers, drain.doubts), (rollout.blockers, rollout.doubts)]
}

/// On a busy machine a host may answer too late, which is a doubt.
async fn assert_foresees(lab: &Lab, expected: &[(&str, &str)]) {
    let runs = eventually("the dry runs have no doubt", async || {
        let runs = rehearse(lab).await;
        anyhow::ensure!(runs.iter().all(|(_, doubts)| doubts.is_empty()), "{runs:?}");
        Ok(runs)
    });
    for (blockers, _) in runs.await {
        assert_eq!(blockers.len(), expected.len(), "{blockers:?}");
        for (guest, words) in expected {
            let is_it = |it: &Blocker| it.guest == *guest && it.reason.contains(words);
            assert!(blockers.iter().any(is_it), "{words}: {blockers:?}");
        }
    }
}

#[tokio::test]
async fn a_dry_run_names_each_vm_whose_files_would_be_refused() {
    let Some(lab) = lab_for("a dry run of VMs", |_| {}).await else { return };
    let (disk, seed, log) = (idle_image(&lab, "disk"), idle_image(&lab, "seed"), path(&lab, "log"));
    lab.create(on_disk("writer", &disk, false, Some(&log))).await;
    lab.create(on_disk("reader", &seed, true, None)).await;
    fs::remove_file(&log).unwrap();
    assert_foresees(&lab, &[]).await;
    assert!(!fs::exists(&log).unwrap(), "the dry run has made a file");

    let modified = fs::metadata(&seed).unwrap().modified().unwrap();
    fs::remove_file(&seed).unwrap();
    assert_foresees(&lab, &[("reader", "No such file")]).await;
    lab.cli(&format!("drain {A} --dry-run")).await.assert_fails(1, "would be blocked");

    idle_image(&lab, "seed");
    idle_image(&lab, "disk");
    assert_foresees(&lab, &[("reader", "started with"), ("writer", "has been replaced")]).await;

    // A copy with the same time will do.
    fs::File::open(&seed).unwrap().set_modified(modified).unwrap();
    assert_foresees(&lab, &[("writer", "has been replaced")]).await;
    lab.assert_commits(&lab.api.migrate(unhurried("reader", B)).await.unwrap().id).await;
    lab.wait_for_drain(&lab.drain(&[A]).await, DrainState::Blocked).await;
    eventually("a dry run beside the blocked drain agrees", async || {
        let drain = NewDrain { hosts: vec![A.into()], dry_run: true, ..NewDrain::default() };
        let Drain { blockers, doubts, .. } = lab.api.start_drain(drain).await.unwrap();
        anyhow::ensure!(!doubts.iter().any(|it| it.contains("has not checked")), "{doubts:?}");
        assert_eq!(blockers.len(), 1, "{doubts:?}");
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn a_dry_run_says_that_a_destination_did_not_answer() {
    let Some(lab) = lab_for("a dry run of VMs", |config| config.hosts = 2).await else { return };
    lab.create(on_disk("g", &idle_image(&lab, "disk"), false, None)).await;
    // It may be found silent before it is asked, and is then no destination.
    eventually("a dry run shows its doubt", async || {
        let frozen = lab.fault(FaultKind::Freeze, B).await;
        let drain = NewDrain { hosts: vec![A.into()], dry_run: true, ..NewDrain::default() };
        let Drain { blockers, doubts, .. } = lab.api.start_drain(drain).await.unwrap();
        lab.recover(frozen).await;
        anyhow::ensure!(blockers.is_empty(), "{blockers:?}");
        assert!(doubts.iter().any(|it| it.starts_with("host-1 has not checked")), "{doubts:?}");
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn an_image_that_no_host_would_take_is_invalid() {
    let Some(lab) = lab_for("a VM's image", |_| {}).await else { return };
    let mut header = [0; 104];
    header[..16].copy_from_slice(b"QFI\xfb\0\0\0\x03\0\0\0\0\0\0\0\x68");
    fs::write(path(&lab, "clone"), header).unwrap();
    for (format, words) in [(DiskFormat::Qcow2, "backing file"), (DiskFormat::Raw, "not raw")] {
        let mut guest = on_disk("g", &path(&lab, "clone"), false, None);
        guest.vm.as_mut().unwrap().disks[0].format = format;
        let refusal = refused(lab.api.create_guest(guest).await, Code::Invalid);
        assert!(refusal.detail.contains(words), "{refusal}");
    }
}

#[tokio::test]
async fn an_aborted_move_shows_how_it_slowed_its_vm() {
    let slow = |config: &mut LabConfig| config.link = unit("20MB/s");
    let Some(lab) = lab_for("a VM that is slowed", slow).await else { return };
    lab.create(linux(lab.define_vm("g", "write_mib_s=-1").unwrap())).await;
    status_once(&lab, "g", |_| true).await;
    let hopeless = NewMigration { max_blackout: Some(unit("1ms")), ..moving("g", B) };
    let id = lab.api.migrate(hopeless).await.unwrap().id;
    lab.wait_for_progress(&id, |now| now.slowed_ms > Some(100.0)).await;
    lab.cli(&format!("migration cancel {id}")).await.done();
    eventually("the abort has the source's figures", async || {
        let Progress { slowed_ms, stall_ms, .. } = lab.assert_aborts(&id).await.progress;
        anyhow::ensure!(slowed_ms > Some(100.0) && stall_ms > Some(0.0), "{slowed_ms:?}");
        Ok(())
    })
    .await;
    assert!(lab.cli(&format!("migration show {id}")).await.done().contains("longest stall"));
    let meter: Meter = lab.api.meter("g").await.unwrap();
    assert!(0.0 < meter.stopped_s && meter.stopped_s < meter.meant_to_run_s, "{meter:?}");
}
