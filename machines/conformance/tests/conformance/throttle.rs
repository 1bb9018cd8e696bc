//! A VM that writes faster than its link.

use std::fs;
use std::time::Duration;

use rustix::process::Signal;
use stillpoint_machine::{Pipe, Purpose, Start};
use stillpoint_runstate::{Command, Order};

use crate::qemu::{qemu_of, says, tell};
use crate::rig::*;

/// Its guest writes 1 MiB a second of its 40, until it is told otherwise.
async fn booted(max_blackout: Duration) -> Option<(Rig, Guest)> {
    let more = |vm: &mut stillpoint_api::Vm| *vm.cmdline.as_mut().unwrap() += " check_mib=40";
    let mut rig = Rig::qemu()?.with_memory(160 << 20).with_vm(more);
    (rig.max_blackout, rig.link_bytes_s) = (max_blackout, Some(10_000_000));
    let guest = rig.start(Start::Running).await;
    until("it has booted", async || says(&rig, "boots") == 1).await;
    Some((rig, guest))
}

async fn write_flat_out(rig: &Rig) {
    let before = says(rig, "writes");
    tell(rig, "write -1");
    until("it has written all", async || says(rig, "writes") > before + 100_000).await;
}

/// QEMU's second thread is no vCPU. After an abort it is traced in turns, to join huge pages.
fn is_held(qemu: u32) -> bool {
    traced_threads(qemu).any(|index| index != 1)
}

fn traced_threads(qemu: u32) -> impl Iterator<Item = usize> {
    let threads = fs::read_dir(format!("/proc/{qemu}/task")).into_iter().flatten().flatten();
    let states = threads.map(|it| fs::read_to_string(it.path().join("status")).unwrap_or_default());
    states.enumerate().filter(|(_, status)| status.contains("tracing stop")).map(|it| it.0)
}

/// Its pages are read as soon as they are named, and it may spoil next to none. So its vCPUs are held
/// for nearly all the time.
async fn sliced(rig: &Rig, guest: &Guest) -> (Move, Box<dyn Pipe>) {
    let (attempt, streaming) = (rig.begin(guest).await, guest.streaming().unwrap());
    let purpose = Purpose::Move { patience: PATIENCE, least_percent: 1 };
    let terms = attempt.destination.streaming().unwrap().terms().unwrap();
    let (pipe, pages) = (streaming.open_side_stream(purpose, terms).await.unwrap(), guest.pages());
    until("it may be copied", async || streaming.flow().await.unwrap().pass == 1).await;
    pages.take_dirty().await.unwrap();
    pages.limit_dirtying(Some(1)).await.unwrap();
    let mut lane = pages.open_lane().await.unwrap();
    until("it is slowed as far as it may be", async || {
        for dirty in pages.take_dirty().await.unwrap().chunks(stillpoint_machine::LANE_PAGES) {
            lane.read(dirty).await.unwrap();
        }
        streaming.flow().await.unwrap().is_slowest
    })
    .await;
    until("a vCPU is held", async || is_held(qemu_of(guest))).await;
    (attempt, pipe)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn a_vm_that_outruns_its_link_arrives_whole_with_its_disk_in_use() {
    let Some((rig, guest)) = booted(Duration::from_millis(300)).await else { return };
    write_flat_out(&rig).await;
    let mut attempt = rig.begin(&guest).await;
    let hold = attempt.hold().await.unwrap();
    let progress = attempt.progress.lock().clone();
    assert!(progress.slowed_ms > Some(0.0) && progress.stall_ms > Some(0.0), "{progress:?}");
    let saved = attempt.seal_under(hold).await.unwrap();
    let guest = attempt.commit(&saved).await;
    let before = says(&rig, "disk_writes");
    until("it checks its disk", async || says(&rig, "disk_writes") > before + 10).await;
    assert_eq!((says(&rig, "errors"), is_held(qemu_of(&guest))), (0, false));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn slices_give_way_to_a_pause_and_end_with_their_attempt() {
    let Some((rig, guest)) = booted(PATIENCE).await else { return };
    let ((attempt, _pipe), qemu) = (sliced(&rig, &guest).await, qemu_of(&guest));
    let epoch = stamp(submit(&guest, pausing()).await);
    let before = traces(&guest).await;
    tokio::time::sleep(Duration::from_millis(300)).await;
    assert_eq!(traces(&guest).await, before, "the end of a slice has run it");
    submit(&guest, Command::Resume { epoch }).await.unwrap();
    until("it is slowed again", async || is_held(qemu)).await;

    attempt.abort().await;
    until_it_runs(&guest).await;
    assert!(!(0..100).any(|_| is_held(qemu)));
    until("no thread is held", async || !(0..100).any(|_| traced_threads(qemu).count() > 0)).await;
}

/// Only its tracer can reap a thread.
#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn a_qemu_that_is_killed_in_a_slice_is_gone() {
    let Some((rig, guest)) = booted(PATIENCE).await else { return };
    let _moving = sliced(&rig, &guest).await;
    signal(qemu_of(&guest), Signal::KILL);
    tokio::time::timeout(PATIENCE, guest.gone()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn a_final_pause_is_lifted_at_any_step_and_the_same_copy_goes_on() {
    for storage in ["shared", "local"] {
        let Some(rig) = Rig::qemu() else { return };
        let path = if storage == "local" { "data".into() } else { rig.path("data") };
        let disk = serde_json::json!({"path": path, "storage": storage, "format": "qcow2", "size": "64MiB"});
        let rig = rig.with_vm(|vm| {
            vm.disks.push(serde_json::from_value(disk).unwrap());
            *vm.cmdline.as_mut().unwrap() += " data_mib=64 data_kib_s=2000 data_write_kib=4";
        });
        let guest = rig.start(Start::Running).await;
        let mut attempt = rig.begin(&guest).await;
        for step in 0..9 {
            let flushed = says(&rig, "flushed");
            until("it writes to its disk", async || says(&rig, "flushed") > flushed).await;
            let hold = attempt.hold().await.unwrap();
            let lift = async { order(&guest, Order::Release(hold)).await.unwrap() };
            let last_pages = async { attempt.outbound.send_last_pages().await.unwrap() };
            match step % 3 {
                0 => _ = (lift.await, last_pages.await),
                1 => _ = tokio::join!(biased; last_pages, lift),
                _ => _ = (last_pages.await, lift.await),
            }
        }
        let saved = attempt.seal().await.unwrap();
        until_it_runs(&attempt.commit(&saved).await).await;
        tell(&rig, "verify");
        until("it has read its disk", async || says(&rig, "verified") == 1).await;
        assert_eq!(says(&rig, "errors"), 0);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn an_abort_gives_a_vm_its_huge_pages_back() {
    let Some((mut rig, guest)) = booted(PATIENCE).await else { return };
    let huge_kib = || {
        let sums = fs::read_to_string(format!("/proc/{}/smaps_rollup", qemu_of(&guest))).unwrap();
        let line = sums.lines().find_map(|line| line.strip_prefix("AnonHugePages:")).unwrap();
        line.trim_end_matches("kB").trim().parse::<u64>().unwrap()
    };
    let before = huge_kib();
    if before < 80 << 10 {
        return eprintln!("left out: this kernel has given the VM too few huge pages");
    }
    rig.link_bytes_s = None;
    let mut attempt = rig.begin(&guest).await;
    attempt.outbound.converge(async {}).await.unwrap();
    tell(&rig, "write -1");
    until("its writes have split them", async || huge_kib() + (32 << 10) < before).await;
    attempt.abort().await;
    // The kernel's own thread mends 16 MiB in 10 s at best.
    let mended = until("it has them again", async || huge_kib() + (4 << 10) > before);
    tokio::time::timeout(Duration::from_secs(10), mended).await.unwrap();
    until_it_runs(&guest).await;
}

// Known issue: frozen-supervisor-keeps-vcpus-held.
#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
#[should_panic(expected = "they stay held")]
async fn a_frozen_supervisor_keeps_no_vcpu_back() {
    let (rig, guest) = booted(PATIENCE).await.expect("this test needs QEMU");
    let (_stream, qemu) = (sliced(&rig, &guest).await, qemu_of(&guest));
    let supervisor = rustix::process::Pid::from_raw(guest.pid() as i32).unwrap();
    // A freeze may fall between two holds.
    for _ in 0..20 {
        until("a vCPU is held", async || is_held(qemu)).await;
        rustix::process::kill_process(supervisor, Signal::STOP).unwrap();
        tokio::time::sleep(Duration::from_millis(500)).await;
        let stays_held = is_held(qemu);
        rustix::process::kill_process(supervisor, Signal::CONT).unwrap();
        assert!(!stays_held, "they stay held");
    }
}
