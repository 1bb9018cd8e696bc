//! A VM's memory in a move: writes that QEMU's dirty log misses, and limits on it.

use std::fs::File;
use std::os::unix::fs::FileExt;

use anyhow::ensure;
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::harness::*;
use crate::vm_copies::lab_for;
use crate::vm_files::{idle_image, path, publish, vm};

/// A Multiboot kernel. It fills 29 MiB with noise, prints `B`, and counts in one low page for ever.
const COUNTER: &[u8] = b"\x02\xb0\xad\x1b\x00\x00\x01\x00\xfe\x4f\x51\xe4\x00\x00\x10\x00\
    \x00\x00\x10\x00\x00\x00\x00\x00\x00\x00\x00\x00\x20\x00\x10\x00\
    \xbb\x00\x00\x20\x00\x69\xc0\xcd\x0d\x01\x00\x40\x89\x03\x83\xc3\x04\x81\xfb\x00\x00\xf0\
    \x01\x72\xec\xb0\x42\x66\xba\xf8\x03\xee\xff\x05\x00\x90\x00\x00\xeb\xf8";

/// The second stream clears the page's dirty bit, and leaves the vCPU its right to write unlogged.
#[tokio::test]
async fn a_vm_that_is_resumed_in_its_second_move_arrives_with_every_write() {
    let slow = |config: &mut LabConfig| config.link = unit("10MB/s");
    let Some(lab) = lab_for("a missed write", slow).await else { return };
    // A disk would write a page at the resume, which makes QEMU take that right away.
    let (kernel, log) = (publish(&lab, "kernel", COUNTER), path(&lab, "log"));
    let counter = serde_json::json!({"kernel": kernel, "serial_log": log, "compare_memory": true});
    lab.create(vm("g", "32MiB", counter)).await;
    eventually("it counts", async || {
        ensure!(std::fs::read(&log)? == b"B");
        Ok(())
    })
    .await;
    let begin = async || {
        let id = lab.api.migrate(unhurried("g", B)).await.unwrap().id;
        // A test that is held up for the whole move shows nothing, and must not fail for that.
        eventually("the page has been sent", async || {
            ensure!(lab.api.migration(&id).await?.progress.sent_bytes > 2 << 20);
            Ok(())
        })
        .await;
        id
    };
    let first = begin().await;
    let hold = lab.pause("g").await;
    let _ = lab.api.cancel_migration(&first).await;
    if lab.outcome_of(&first).await.outcome == Some(Outcome::Aborted) {
        let second = begin().await;
        lab.resume("g", hold.epoch).await;
        lab.assert_commits(&second).await;
    }
}

#[tokio::test]
async fn a_write_that_no_log_shows_arrives_under_default_settings() {
    write_behind_qemus_back(34 << 20, false, |_| {}).await;
}

#[tokio::test]
async fn a_write_that_no_log_shows_does_not_abort_a_move_that_compares_both_hosts() {
    write_behind_qemus_back(34 << 20, true, |_| {}).await;
}

#[tokio::test]
async fn a_write_that_no_log_shows_arrives_from_a_vm_too_large_to_read_in_its_pause() {
    write_behind_qemus_back(2050 << 20, false, |_| {}).await;
}

#[tokio::test]
async fn a_write_that_no_log_shows_arrives_over_a_slow_link() {
    write_behind_qemus_back(194 << 20, false, |config| config.link = unit("100MB/s")).await;
}

async fn write_behind_qemus_back(
    memory_bytes: u64,
    compare_memory: bool,
    configure: fn(&mut LabConfig),
) {
    const WORDS: &[u8; 15] = b"behind its back";
    let Some(lab) = lab_for("a write that no log shows", configure).await else { return };
    lab.create(vm(
        "g",
        &format!("{}MiB", memory_bytes >> 20),
        serde_json::json!({"disks": [{"path": idle_image(&lab, "disk")}], "compare_memory": compare_memory}),
    ))
    .await;
    // Where neither the firmware nor the guest writes.
    let place_on = |host| {
        let qemu = lab.guest_processes(Some(host))[0].children()[0].pid();
        let maps = procfs::process::Process::new(qemu as i32).unwrap().maps().unwrap();
        let mut ranges = maps.iter().map(|it| it.address);
        let (ram, _) = ranges.find(|(start, end)| end - start == memory_bytes).unwrap();
        let memory = File::options().read(true).write(true).open(format!("/proc/{qemu}/mem"));
        (memory.unwrap(), ram + (8 << 20))
    };
    let (id, reached) = lab.hold_at(Step::Copying, unhurried("g", B)).await;
    // Without its clearance, the stream goes on for as long as this test needs.
    let outage = lab.fault(FaultKind::Freeze, CONTROLLER).await;
    let ((ours, here), (theirs, there)) = (place_on(A), place_on(B));
    let found = || {
        let mut bytes = [0; WORDS.len()];
        theirs.read_exact_at(&mut bytes, there).unwrap();
        bytes
    };
    ours.write_all_at(b"early", here).unwrap();
    drop(reached);
    eventually("that page has been sent", async || {
        ensure!(found().starts_with(b"early"));
        Ok(())
    })
    .await;
    ours.write_all_at(WORDS, here).unwrap();
    lab.recover(outage).await;
    let moved = lab.assert_commits(&id).await;
    assert_eq!(&found(), WORDS, "the write is lost");
    assert_eq!(moved.progress.compared_bytes, Some(memory_bytes));
}

/// What its supervisor reads of the pages in doubt, which has no limit of time; and whether it was
/// resumed in that move. The kernel does not count the comparison's reads here. None without QEMU.
async fn bytes_read_after_a_snapshot(runs_in_between: bool) -> Option<(u64, bool)> {
    let slow = |config: &mut LabConfig| config.link = unit("10MB/s");
    let lab = lab_for("a final pause's reads", slow).await?;
    let (kernel, log) = (publish(&lab, "kernel", COUNTER), path(&lab, "log"));
    lab.create(vm("g", "256MiB", serde_json::json!({"kernel": kernel, "serial_log": log}))).await;
    eventually("it counts", async || {
        ensure!(std::fs::read(&log)? == b"B");
        Ok(())
    })
    .await;
    let early = if runs_in_between { None } else { Some(lab.pause("g").await) };
    lab.api.take_snapshot("g", Once::default()).await.unwrap();
    sleep(unit::<Span>("3s").0).await;
    let hold = if let Some(hold) = early { hold } else { lab.pause("g").await };
    let counters = format!("/proc/{}/io", lab.show("g").await.pid.unwrap());
    let bytes_read = || -> u64 {
        let counters = std::fs::read_to_string(&counters).unwrap();
        counters.split_whitespace().nth(1).unwrap().parse().unwrap()
    };
    let (before, trap) = (bytes_read(), lab.trap(Step::Given, |_| true).unwrap());
    let id = lab.api.migrate(unhurried("g", B)).await.unwrap().id;
    eventually("it is under way", async || {
        ensure!(lab.api.migration(&id).await?.progress.sent_bytes > 2 << 20);
        Ok(())
    })
    .await;
    // It is refused if this test has been held up until the seal.
    let resumed = lab.api.resume("g", Resume::at(hold.epoch)).await;
    let reached = patiently("the move", trap.sprung()).await;
    let read = bytes_read() - before;
    drop(reached);
    Some((read, resumed.is_ok()))
}

#[tokio::test]
async fn a_vm_that_has_run_since_its_last_stream_is_not_wholly_in_doubt() {
    let Some((read, _)) = bytes_read_after_a_snapshot(true).await else { return };
    assert!(read < 128 << 20, "its supervisor has read {read} bytes");
}

#[tokio::test]
async fn a_vm_that_has_stayed_paused_since_its_last_stream_is_not_wholly_in_doubt() {
    // Only a move in which the resume came in time shows it.
    for _ in 0..5 {
        let Some((read, resumed)) = bytes_read_after_a_snapshot(false).await else { return };
        assert!(read < 128 << 20, "its supervisor has read {read} bytes");
        if resumed {
            return;
        }
    }
}

/// A Multiboot kernel. It fills 2 MiB with noise, prints `B`, and rewrites 64 KiB of that for ever.
const CHURNER: &[u8] = b"\x02\xb0\xad\x1b\x00\x00\x01\x00\xfe\x4f\x51\xe4\x00\x00\x10\x00\
    \x00\x00\x10\x00\x00\x00\x00\x00\x00\x00\x00\x00\x20\x00\x10\x00\
    \xbb\x00\x00\x20\x00\x69\xc0\xcd\x0d\x01\x00\x40\x89\x03\x83\xc3\x04\x81\xfb\x00\x00\x40\x00\
    \x72\xec\xb0\x42\x66\xba\xf8\x03\xee\
    \xbb\x00\x00\x20\x00\x69\xc0\xcd\x0d\x01\x00\x40\x89\x03\x83\xc3\x04\x81\xfb\x00\x00\x21\x00\
    \x72\xec\xeb\xe5";

#[tokio::test]
async fn a_vm_on_a_slow_link_is_not_stopped_while_its_buffers_hold_more_than_a_blackout() {
    let lab = lab_for("a slow link's buffers", |config| config.link = unit("1MB/s")).await;
    let Some(lab) = lab else { return };
    let (kernel, log) = (publish(&lab, "kernel", CHURNER), path(&lab, "log"));
    lab.create(vm("g", "32MiB", serde_json::json!({"kernel": kernel, "serial_log": log}))).await;
    eventually("it churns", async || {
        ensure!(std::fs::read(&log)? == b"B");
        Ok(())
    })
    .await;
    for _ in 0..5 {
        let to = if lab.show("g").await.host == A { B } else { A };
        let brief = NewMigration { max_blackout: Some(unit("300ms")), ..unhurried("g", to) };
        let ended = lab.outcome_of(&lab.api.migrate(brief).await.unwrap().id).await;
        assert!(!ended.progress.overran, "it was stopped too early: {ended:?}");
        assert_eq!(ended.outcome, Some(Outcome::Committed), "{ended:?}");
    }
}

/// QEMU would start, and abort when a move or a backup needs one more thread.
#[tokio::test]
async fn a_host_takes_no_vm_that_could_reach_its_ulimit() {
    let Some(lab) = lab_for("a limit on memory", |_| {}).await else { return };
    let disks = serde_json::json!({"disks": [{"path": idle_image(&lab, "disk")}]});
    lab.create(vm("g", "2GiB", disks)).await;
    let limit = |host, resource, mib: u64| {
        let daemon = Pid::from_raw(lab.node(host).unwrap().pid.unwrap() as i32);
        prlimit(daemon, resource, Rlimit { current: Some(mib << 20), maximum: None }).unwrap();
    };
    limit(B, Resource::Data, 2600);
    let id = lab.api.migrate(unhurried("g", B)).await.unwrap().id;
    let reason = lab.assert_aborts(&id).await.reason.unwrap();
    assert!(reason.contains("ulimit -d"), "{reason}");
    lab.assert_runs("g").await;
    limit(B, Resource::Data, 64 << 10);
    limit(B, Resource::As, 64 << 10);
    lab.assert_commits(&lab.api.migrate(unhurried("g", B)).await.unwrap().id).await;
}
