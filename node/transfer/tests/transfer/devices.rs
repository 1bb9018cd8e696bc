//! Copies of a machine whose devices write to its memory, behind its kernel's log.

use stillpoint_machine::Devices;
use stillpoint_transfer::Outbound;
use tokio::time::sleep;

use crate::rig::{RATE, Rig, Setup, ms, noise};

const PAGES: u32 = 1024;

fn rig(writes_s: u32) -> Rig {
    let rig = Setup { writes_s, working_set: 200, ..Setup::new(PAGES, Some(RATE)) }.rig();
    rig.source.attach_devices();
    rig
}

/// Each read takes `slowness` times 4 ms. It never returns.
async fn use_devices(rig: &Rig, slowness: u32) {
    for turn in 0.. {
        rig.source.begin_disk_read(200 + turn * 37 % 400);
        rig.source.free(600 + turn * 53 % 400);
        sleep(ms(4)).await;
        if turn >= slowness {
            rig.source.end_disk_read();
        }
    }
}

/// Returns how many pages the log has missed, and whether all memory was compared in the pause.
async fn finish(rig: &Rig, mut outbound: Outbound) -> (u64, bool) {
    tokio::select! {
        finished = rig.finish(&mut outbound) => finished.unwrap(),
        () = rig.receive() => unreachable!(),
    }
    assert_eq!(rig.source.audit().await.unwrap(), 0);
    rig.source.findings().await.map(|it| (it.missed, it.is_compared)).unwrap()
}

fn trusting(rig: &Rig, trusts: bool) -> Outbound {
    rig.outbound().trusting_log(move || trusts)
}

#[tokio::test(start_paused = true)]
async fn late_disk_writes_and_freed_pages_arrive_and_are_not_held_against_the_log() {
    for slowness in [0, 10, u32::MAX] {
        let rig = rig(0);
        let mut outbound = trusting(&rig, true);
        tokio::select! {
            ready = outbound.converge(async {}) => ready.unwrap(),
            () = use_devices(&rig, slowness) => unreachable!(),
        }
        assert_eq!(finish(&rig, outbound).await, (0, false), "{slowness}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_busy_guest_with_busy_devices_arrives_whole() {
    let rig = rig(600);
    tokio::select! {
        moved = rig.migrate() => drop(moved.unwrap()),
        () = use_devices(&rig, 5) => unreachable!(),
    }
    assert_eq!(rig.source.findings().await.unwrap().missed, 0);
}

#[tokio::test(start_paused = true)]
async fn nothing_is_lost_to_final_pauses_that_are_lifted() {
    let rig = rig(0);
    let mut outbound = trusting(&rig, true);
    for _ in 0..4 {
        tokio::select! {
            ready = outbound.converge(sleep(ms(30))) => ready.unwrap(),
            () = use_devices(&rig, 3) => unreachable!(),
        }
        outbound.send_last_pages().await.unwrap();
        rig.source.run_on();
    }
    assert_eq!(finish(&rig, outbound).await, (0, false));
}

#[tokio::test(start_paused = true)]
async fn a_write_that_the_log_misses_in_the_copy_is_sent_and_the_pause_then_reads_all() {
    let rig = rig(0);
    let mut outbound = trusting(&rig, true);
    let miss = async {
        while rig.destination.pages_stored() < u64::from(PAGES) / 2 {
            sleep(ms(1)).await;
        }
        (0..PAGES).step_by(16).for_each(|page| rig.source.write_unlogged(page, noise(1 << 40)));
    };
    tokio::join!(outbound.converge(async {}), miss).0.unwrap();
    let early = rig.source.findings().await.unwrap().missed;
    assert!(early > 0);
    rig.source.write_unlogged(1, noise(1 << 41));
    assert_eq!(finish(&rig, outbound).await, (early + 1, true));
}

#[tokio::test(start_paused = true)]
async fn a_write_that_the_log_misses_after_its_check_is_sent_only_if_the_log_is_distrusted() {
    for trusts in [false, true] {
        let rig = rig(0);
        let mut outbound = trusting(&rig, trusts);
        outbound.converge(async {}).await.unwrap();
        rig.source.write_unlogged(7, noise(1 << 40));
        outbound.send_last_pages().await.unwrap();
        assert_eq!(rig.source.audit().await.unwrap(), u64::from(trusts));
    }
}
