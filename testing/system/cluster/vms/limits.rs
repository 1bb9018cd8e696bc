//! What a VM can take of its host.

use std::fs::File;
use std::time::Duration;

use anyhow::ensure;

use crate::harness::*;
use crate::vm_copies::lab_for;
use crate::vm_files::{on_disk, path, publish};

/// Prints `B` on the serial port, for ever.
const CHATTERER: &[u8] = b"\xb0B\xba\xf8\x03\xee\xeb\xf8";
const FULL_LOG_BYTES: u64 = 256 << 20;

#[tokio::test]
async fn a_full_serial_log_grows_no_further_until_it_is_emptied() {
    let Some(lab) = lab_for("a VM's serial log", |_| {}).await else { return };
    let name = path(&lab, "log");
    let log = File::create(&name).unwrap();
    log.set_len(FULL_LOG_BYTES - 100).unwrap();
    let length = || log.metadata().unwrap().len();
    lab.create(on_disk("g", &publish(&lab, "disk", CHATTERER), true, Some(&name))).await;
    let stands = async || {
        let before = (length(), lab.show("g").await.steps[0]);
        while lab.show("g").await.steps[0] < before.1 + 500 {
            sleep(Duration::from_millis(50)).await;
        }
        ensure!(before.0 >= FULL_LOG_BYTES && length() == before.0);
        Ok(())
    };
    eventually("the full log stands", stands).await;
    lab.assert_commits(&lab.api.migrate(unhurried("g", B)).await.unwrap().id).await;
    eventually("it stands on the next host", stands).await;

    log.set_len(0).unwrap();
    eventually("the VM prints again", async || {
        ensure!(length() > 100);
        Ok(())
    })
    .await;
}

/// Its final pause outlasts the limit, and it may be started meanwhile.
async fn figures_of_a_stopped_vms_move(is_started: bool) -> Option<Progress> {
    let lab = lab_for("a stopped VM's blackout", |_| {}).await?;
    let guest = on_disk("g", &crate::vm_files::idle_image(&lab, "disk"), false, None);
    lab.create(NewGuest { state: Some(GuestState::Stopped), ..guest }).await;
    let brief = NewMigration { max_blackout: Some(unit("10ms")), ..unhurried("g", B) };
    let (id, reached) = lab.hold_at(Step::FinalPause, brief).await;
    if is_started {
        lab.api.start("g", Default::default()).await.unwrap();
    }
    sleep(Duration::from_millis(20)).await;
    drop(reached);
    let figures = eventually("its blackout is known", async || {
        let progress = lab.api.migration(&id).await?.progress;
        anyhow::ensure!(progress.phase == Phase::Done && progress.blackout_ms.is_some());
        Ok(progress)
    });
    Some(figures.await)
}

#[tokio::test]
async fn a_stopped_vms_move_reports_no_blackout() {
    let Some(figures) = figures_of_a_stopped_vms_move(false).await else { return };
    assert_eq!((figures.blackout_ms, figures.overran), (Some(0.0), false));
}

#[tokio::test]
async fn a_vm_that_is_started_in_its_final_pause_has_a_blackout() {
    let Some(figures) = figures_of_a_stopped_vms_move(true).await else { return };
    assert!(figures.blackout_ms > Some(20.0) && figures.overran, "{figures:?}");
}

/// Of each thread, the process's first one first.
fn niceness_of(pid: u32) -> Vec<i32> {
    let tasks = std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    let stats = tasks.filter_map(|task| std::fs::read_to_string(task.path().join("stat")).ok());
    let field = |stat: String| stat.rsplit_once(") ")?.1.split(' ').nth(16)?.parse().ok();
    stats.filter_map(field).collect()
}

/// It passes with the right to raise a thread, and without.
#[tokio::test]
async fn a_raised_host_ranks_a_qemu_above_others_only_while_its_vcpus_are_stopped() {
    let raise = |config: &mut LabConfig| config.env.push(("STILLPOINT_RAISE_PRIORITY", "1".into()));
    let Some(lab) = lab_for("raised priorities", raise).await else { return };
    let trial = std::process::Command::new("nice").args(["-n", "-40", "nice"]).output().unwrap();
    let may_raise = trial.stdout == b"-20\n";
    lab.create(on_disk("g", &crate::vm_files::idle_image(&lab, "disk"), false, None)).await;
    lab.assert_commits(&lab.api.migrate(unhurried("g", B)).await.unwrap().id).await;
    let supervisor = lab.api.guest("g").await.unwrap().pid.unwrap();
    let qemu = lab.process_of("g").await.children()[0].pid();
    for pid in [lab.node(B).unwrap().pid.unwrap(), supervisor] {
        assert_eq!(niceness_of(pid)[0] == -20, may_raise);
    }
    let is_plain = async || {
        ensure!(niceness_of(qemu).iter().all(|it| *it >= 0), "{:?}", niceness_of(qemu));
        Ok(())
    };
    eventually("no thread of a running QEMU is raised", is_plain).await;
    lab.api.suspend("g", Default::default()).await.unwrap();
    let stopped = niceness_of(qemu);
    assert_eq!(stopped[0] == -20, may_raise);
    assert!(stopped[1..].iter().all(|it| *it >= 0), "{stopped:?}");
}
