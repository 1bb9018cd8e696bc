//! A VM whose disk hangs, or whose QEMU is slow to stop, start or end.

use std::os::unix::process::CommandExt;
use std::time::{Duration, Instant};

use anyhow::ensure;
use stillpoint_lab::Process;

use crate::harness::*;
use crate::vm_copies::lab_for;
use crate::vm_files::{idle_image, on_disk, path, publish, vm};
use crate::vms::status_once;

/// Has the BIOS write its second sector and prints `B` on the serial port, for ever. The BIOS
/// flushes each write, and spins meanwhile.
const SCRIBE: &[u8] = b"\x31\xc0\x8e\xc0\xb8\x01\x03\xb9\x02\x00\xba\x80\x00\xbb\x00\x80\xcd\x13\
    \xb0B\xba\xf8\x03\xee\xeb\xe6";
/// Prints `B`, and panics. If it is run after that, it prints `F`.
const PANICKER: &[u8] = b"\xb0B\xba\xf8\x03\xee\xba\x05\x05\xb0\x01\xee\
    \x66\xb9\x00\x00\x20\x00\xe4\x80\x66\x49\x75\xfa\xb0F\xba\xf8\x03\xee\xf4\xeb\xfd";

async fn printed(log: &str, letters: usize) -> String {
    eventually("the VM prints", async || {
        let text = std::fs::read_to_string(log)?;
        ensure!(text.len() >= letters, "{text:?}");
        Ok(text)
    })
    .await
}

fn qemu_on(lab: &Lab, host: &str) -> Process {
    lab.guest_processes(Some(host))[0].children()[0]
}

#[tokio::test]
async fn a_vm_with_a_hung_disk_runs_on_after_a_refused_pause_and_an_aborted_move() {
    let Some(lab) = lab_for("a hung disk", |it| it.fallible_syncs = true).await else { return };
    let log = path(&lab, "log");
    lab.create(on_disk("g", &publish(&lab, "disk", SCRIBE), false, Some(&log))).await;
    printed(&log, 1).await;
    lab.slow_syncs(A, 100 * PATIENCE).unwrap();
    let qemu = qemu_on(&lab, A);
    let spins = async || {
        let before = qemu.cpu_time();
        eventually("a vCPU runs", async || {
            ensure!(qemu.cpu_time() > before + Duration::from_millis(300));
            Ok(())
        })
        .await
    };
    // Its next write has begun once it spins, and prints nothing.
    let mut letters = 0;
    while std::mem::replace(&mut letters, printed(&log, 1).await.len()) != letters {
        spins().await;
    }
    refused(lab.api.pause("g", forever()).await, Code::VcpuUnresponsive);
    spins().await;
    let brief = NewMigration { max_blackout: Some(unit("300ms")), ..moving("g", B) };
    lab.assert_aborts(&lab.api.migrate(brief).await.unwrap().id).await;
    spins().await;
    assert!(lab.assert_runs("g").await.executing);
}

async fn blackout_of(lab: &Lab, id: &str) -> f64 {
    eventually("the blackout has ended", async || {
        let now = lab.api.migration(id).await?;
        now.progress.blackout_ms.ok_or_else(|| anyhow::anyhow!("{now:?}"))
    })
    .await
}

#[tokio::test]
async fn a_vm_that_does_not_run_after_an_abort_is_not_said_to() {
    let Some(lab) = lab_for("a QEMU that hangs", |_| {}).await else { return };
    lab.create(on_disk("g", &idle_image(&lab, "disk"), false, None)).await;
    let qemu = qemu_on(&lab, A);
    let brief = NewMigration { max_blackout: Some(unit("2s")), ..moving("g", B) };
    let (id, reached) = lab.hold_at(Step::FinalPause, brief).await;
    Process::freeze_all(&[qemu]).unwrap();
    lab.cli(&format!("migration cancel {id}")).await.done();
    drop(reached);
    let ended = eventually("the blackout has overrun", async || {
        let now = lab.api.migration(&id).await?;
        ensure!(now.outcome.is_some() && now.progress.overran, "{now:?}");
        Ok(now)
    })
    .await;
    assert_eq!(ended.progress.blackout_ms, None, "the blackout has not ended");
    assert!(!lab.show("g").await.executing);
    qemu.thaw();
    assert!(lab.assert_runs("g").await.executing);
    assert!(blackout_of(&lab, &id).await > 2e3);
}

#[tokio::test]
async fn a_blackout_lasts_until_the_destinations_qemu_runs() {
    let Some(lab) = lab_for("a slow start", |_| {}).await else { return };
    let disk = idle_image(&lab, "disk");
    lab.create(on_disk("g", &disk, false, None)).await;
    let (id, reached) = lab.hold_at(Step::Committed, unhurried("g", B)).await;
    // QEMU answers meanwhile, but cannot take its disk.
    let (locked, began) = (std::fs::File::open(&disk).unwrap(), Instant::now());
    rustix::fs::fcntl_lock(&locked, rustix::fs::FlockOperation::LockShared).unwrap();
    drop(reached);
    sleep(Duration::from_millis(1500)).await;
    // It gives up after 2 s.
    let at_least_ms = (began.elapsed().as_secs_f64() * 1e3).min(2e3);
    drop(locked);
    let blackout_ms = blackout_of(&lab, &id).await;
    assert!(blackout_ms >= at_least_ms, "{blackout_ms} ms leave out the start");
}

/// To its supervisor, a QEMU that is killed hangs until it has freed its memory.
#[tokio::test]
async fn a_destination_whose_qemu_does_not_answer_is_not_given_the_guest() {
    let Some(lab) = lab_for("a QEMU that dies", |_| {}).await else { return };
    lab.create(on_disk("g", &idle_image(&lab, "disk"), false, None)).await;
    let hold = lab.pause("g").await;
    let (id, reached) = lab.hold_at(Step::Committed, unhurried("g", B)).await;
    Process::freeze_all(&[qemu_on(&lab, B)]).unwrap();
    drop(reached);
    lab.assert_aborts(&id).await;
    lab.resume("g", hold.epoch).await;
    assert_eq!(lab.assert_runs("g").await.host, A);
}

#[tokio::test]
async fn a_vm_whose_qemu_hangs_is_not_shown_as_executing() {
    hang_and_show(async |_| ()).await;
}

#[tokio::test]
async fn a_refused_pause_hides_no_hang() {
    hang_and_show(async |lab| drop(lab.api.pause("g", forever()).await.unwrap_err())).await;
}

#[tokio::test]
async fn an_aborted_move_hides_no_hang() {
    hang_and_show(async |lab| {
        let hurried = NewMigration { deadline: Some(unit("3s")), ..unhurried("g", B) };
        let id = lab.api.migrate(hurried).await.unwrap().id;
        lab.assert_aborts(&id).await;
        let reason = lab.api.migration(&id).await.unwrap().reason.unwrap_or_default();
        assert!(!reason.contains("its turn at the link"), "the link is idle: {reason}");
    })
    .await;
}

#[tokio::test]
async fn the_move_of_a_vm_whose_qemu_hangs_ends_early() {
    let Some(lab) = lab_for("a QEMU that hangs", |_| {}).await else { return };
    lab.create(on_disk("g", &idle_image(&lab, "disk"), false, None)).await;
    lab.assert_runs("g").await;
    let qemu = qemu_on(&lab, A);
    Process::freeze_all(&[qemu]).unwrap();
    let patient = NewMigration { deadline: Some(unit("600s")), ..unhurried("g", B) };
    let id = lab.api.migrate(patient).await.unwrap().id;
    let ended = tokio::time::timeout(Duration::from_secs(8), lab.assert_aborts(&id)).await;
    qemu.thaw();
    assert!(ended.expect("the move waits for its deadline").reason.unwrap().contains("hypervisor"));
}

async fn hang_and_show(meanwhile: impl AsyncFnOnce(&Lab)) {
    let Some(lab) = lab_for("a QEMU that hangs", |_| {}).await else { return };
    lab.create(on_disk("g", &idle_image(&lab, "disk"), false, None)).await;
    lab.assert_runs("g").await;
    let qemu = qemu_on(&lab, A);
    Process::freeze_all(&[qemu]).unwrap();
    meanwhile(&lab).await;
    let once_executing = async |wanted: bool| {
        eventually("it is shown as it is", async || {
            let now = lab.api.guest("g").await?;
            ensure!(now.executing == wanted, "{now:?}");
            Ok(now.steps)
        })
        .await
    };
    let steps = once_executing(false).await;
    sleep(Duration::from_millis(600)).await;
    assert_eq!(lab.show("g").await.steps, steps);
    qemu.thaw();
    once_executing(true).await;
}

/// The source is sealed, and its QEMU is frozen.
async fn seal_and_hang(lab: &Lab) -> (String, stillpoint_lab::Reached, Process) {
    let (id, reached) = lab.hold_at(Step::Verified, unhurried("g", B)).await;
    let qemu = qemu_on(lab, A);
    Process::freeze_all(&[qemu]).unwrap();
    (id, reached, qemu)
}

#[tokio::test]
async fn a_source_whose_qemu_does_not_answer_does_not_take_the_guest_back() {
    let Some(lab) = lab_for("a QEMU that dies", |_| {}).await else { return };
    lab.create(on_disk("g", &idle_image(&lab, "disk"), false, None)).await;
    lab.pause("g").await;
    let (id, reached, qemu) = seal_and_hang(&lab).await;
    let _ = lab.api.cancel_migration(&id).await;
    sleep(Duration::from_millis(1000)).await;
    drop(reached);
    sleep(Duration::from_millis(1000)).await;
    Process::kill_all(&[qemu]).unwrap();
    lab.assert_commits(&id).await;
    assert_eq!(lab.show("g").await.state, GuestState::Paused);
}

#[tokio::test]
async fn a_source_without_a_daemon_takes_the_guest_back_once_its_qemu_answers() {
    assert_taken_back(false).await;
}

/// The kernel then wakes it, with SIGHUP.
#[tokio::test]
async fn a_qemu_that_is_stopped_outlives_its_daemon() {
    assert_taken_back(true).await;
}

async fn assert_taken_back(kills_daemon: bool) {
    let Some(lab) = lab_for("a QEMU that hangs", |_| {}).await else { return };
    let log = path(&lab, "log");
    lab.create(on_disk("g", &publish(&lab, "disk", SCRIBE), false, Some(&log))).await;
    printed(&log, 1).await;
    let (id, reached, qemu) = seal_and_hang(&lab).await;
    let daemon = Process::find(lab.node(A).unwrap().pid.unwrap()).unwrap();
    let killed = match kills_daemon {
        true => Some(lab.fault(FaultKind::Kill, A).await),
        false => Process::freeze_all(&[daemon]).map(|()| None).unwrap(),
    };
    sleep(Duration::from_millis(1500)).await;
    let letters = printed(&log, 1).await.len();
    qemu.thaw();
    printed(&log, letters + 1).await;
    drop(reached);
    match killed {
        Some(fault) => lab.recover(fault).await,
        None => daemon.thaw(),
    }
    lab.assert_aborts(&id).await;
}

#[tokio::test]
async fn a_vm_whose_qemu_hangs_in_a_switch_over_can_be_deleted() {
    let Some(lab) = lab_for("a QEMU that hangs", |_| {}).await else { return };
    let guest = lab.create(on_disk("g", &idle_image(&lab, "disk"), false, None)).await;
    let (id, reached, _) = seal_and_hang(&lab).await;
    let _ = lab.api.cancel_migration(&id).await;
    sleep(Duration::from_millis(1000)).await;
    drop(reached);
    lab.api.delete_guest(&guest.id).await.unwrap();
    eventually("both of its copies have ended", async || {
        anyhow::ensure!(lab.guest_processes(None).is_empty());
        Ok(())
    })
    .await;
    refused(lab.api.guest("g").await, Code::NotFound);
}

/// Another member of the supervisor's group stands for a QEMU that its disk keeps from ending. It
/// ends when it is waited for.
fn lingerer(group: u32) -> std::process::Child {
    let mut cat = std::process::Command::new("cat");
    cat.stdin(std::process::Stdio::piped()).process_group(group as i32).spawn().unwrap()
}

#[tokio::test]
async fn a_vm_is_not_deleted_until_its_qemu_has_ended() {
    let Some(lab) = lab_for("a QEMU that lingers", |_| {}).await else { return };
    let disk = idle_image(&lab, "disk");
    let mut lingerer = lingerer(lab.create(on_disk("g", &disk, false, None)).await.pid.unwrap());
    let early = lab.api.delete_guest("g").await;
    lingerer.wait().unwrap();
    assert!(early.is_err_and(|problem| problem.retryable), "it is deleted, and its QEMU is there");
    eventually("its disk is free", async || {
        let _ = lab.api.delete_guest("g").await;
        Ok(lab.api.create_guest(on_disk("again", &disk, false, None)).await?)
    })
    .await;
}

#[tokio::test]
async fn a_daemon_that_restarts_still_waits_for_a_deleted_vms_qemu() {
    let Some(lab) = lab_for("a QEMU that lingers", |_| {}).await else { return };
    let guest = lab.create(on_disk("g", &idle_image(&lab, "disk"), false, None)).await;
    let mut lingerer = lingerer(guest.pid.unwrap());
    lab.api.delete_guest("g").await.unwrap_err();
    eventually("its supervisor has ended", async || {
        ensure!(lab.guest_processes(Some(A)).is_empty());
        Ok(())
    })
    .await;
    lab.bounce(FaultKind::Kill, A).await;
    // Its answer follows the new daemon's inventory.
    let other = on_disk("other", &idle_image(&lab, "other"), false, None);
    eventually("it serves again", async || Ok(lab.api.create_guest(other.clone()).await?)).await;
    lab.api.delete_guest("other").await.unwrap();
    let drain = lab.drain(&[A]).await;
    let done = lab.wait_for_drain(&drain, DrainState::Done);
    let is_safe = tokio::time::timeout(Duration::from_secs(3), done).await.is_ok();
    lingerer.wait().unwrap();
    assert!(!is_safe, "the host is safe, and a QEMU is there");
    lab.wait_for_drain(&drain, DrainState::Done).await;
}

/// This guest never flushes, so no request is in flight when the disk hangs.
#[tokio::test]
async fn a_vm_whose_disk_would_hang_in_a_flush_runs_on_after_a_refused_pause() {
    let Some(lab) = lab_for("a hung flush", |it| it.fallible_syncs = true).await else { return };
    lab.create(vm("g", "128MiB", serde_json::json!(lab.define_vm("g", "").unwrap()))).await;
    status_once(&lab, "g", |now| now.writes > 256).await;
    lab.slow_syncs(A, 100 * PATIENCE).unwrap();
    lab.api.pause("g", forever()).await.unwrap_err();
    let before = status_once(&lab, "g", |_| true).await;
    status_once(&lab, "g", |now| now.writes > before.writes + 256).await;
}

// Known issue: disk-that-hangs-in-the-stop-halts-its-vm.
#[tokio::test]
#[should_panic(expected = "the refused pause has left it halted")]
async fn a_vm_runs_on_if_its_disk_hangs_only_when_it_is_stopped() {
    let lab = lab_for("a disk that hangs late", |it| it.fallible_syncs = true).await;
    let lab = lab.expect("this test needs QEMU");
    lab.create(vm("g", "128MiB", serde_json::json!(lab.define_vm("g", "").unwrap()))).await;
    status_once(&lab, "g", |now| now.writes > 256).await;
    // This guest never flushes, so the disk answers everything before the stop's own flush.
    lab.hang_syncs_of(A, qemu_on(&lab, A)).unwrap();
    let runs = async || {
        let before = lab.vm_status("g").ok().map(|it| it.writes);
        let goes_on = status_once(&lab, "g", |now| Some(now.writes) > before);
        tokio::time::timeout(Duration::from_secs(3), goes_on).await.is_ok()
    };
    // On a busy machine a pause may be refused before it has come to the stop.
    for _ in 0..20 {
        lab.api.pause("g", forever()).await.unwrap_err();
        assert!(runs().await, "the refused pause has left it halted");
    }
}

#[tokio::test]
async fn the_snapshot_of_a_vm_that_has_panicked_boots_when_it_is_restored() {
    let Some(lab) = lab_for("a VM's panic", |_| {}).await else { return };
    let log = path(&lab, "log");
    create_panicked(&lab, &log).await;
    let snapshot = lab.api.take_snapshot("g", Once::default()).await.unwrap();
    let twin = Restore { name: "twin".into(), state: None, request_id: None };
    lab.api.restore(&snapshot.id, twin).await.unwrap();
    assert_eq!(printed(&log, 2).await, "BB", "it went on behind its panic");
}

async fn create_panicked(lab: &Lab, log: &str) {
    lab.create(on_disk("g", &publish(lab, "disk", PANICKER), true, Some(log))).await;
    eventually("it has panicked", async || {
        ensure!(lab.show("g").await.state == GuestState::Stopped);
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn show_says_how_to_boot_a_vm_that_has_stopped_by_itself() {
    let Some(lab) = lab_for("a stopped VM's advice", |_| {}).await else { return };
    create_panicked(&lab, &path(&lab, "log")).await;
    let shown = lab.cli("guest show g").await;
    assert!(
        shown.done().contains("guest reboot g") && !shown.stdout.contains("by itself"),
        "{shown:?}"
    );
}

#[tokio::test]
async fn a_vm_that_has_stopped_by_itself_hides_no_forgotten_pause() {
    let Some(lab) = lab_for("a stopped VM's hold", |_| {}).await else { return };
    create_panicked(&lab, &path(&lab, "log")).await;
    lab.create(small("forgotten")).await;
    lab.pause("forgotten").await;
    eventually("the census names the pause", async || {
        let oldest = lab.api.census().await?.oldest_hold;
        ensure!(oldest.as_ref().is_some_and(|it| it.guest == "forgotten"), "{oldest:?}");
        Ok(())
    })
    .await;
}
