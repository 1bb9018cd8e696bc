//! Lanes, the dirty log and limit, and what travels.

use serde_json::json;
use stillpoint_handoff::Mark;
use stillpoint_machine::{LANE_PAGES, MachineError, Start};
use stillpoint_runstate::{Command, Order, Refusal, Tenure};
use stillpoint_synthetic::Witness;

use crate::rig::*;

#[tokio::test]
async fn a_busy_guest_moves_again_and_again_and_loses_nothing() {
    let rig = Rig::new();
    let workload =
        json!({"write_rate": "max", "write_bytes": 1001, "reboot_every": "10ms", "drift": "5ms"});
    let mut guest = rig.guest(shape(4, 8), Start::Running, workload).await;
    for _ in 0..10 {
        until_every_vcpu_steps(&guest).await;
        guest = rig.begin(&guest).await.finish().await;
        assert_checksums_agree(&guest).await;
    }
    until_every_vcpu_steps(&guest).await;
    let figures = meter(&guest, false).await;
    assert_eq!(figures.blackouts_ms.len(), 10);
    assert!(figures.blackouts_ms.iter().all(|ms| ms.unwrap() <= figures.longest_stall_ms));
    assert!(figures.copy_cpu_s > 0.0);
    guest.destroy().await;

    let copies = Witness::read_all(rig.witnesses.path()).unwrap();
    assert_eq!(copies.len(), 11);
    for [earlier, later] in copies.array_windows() {
        assert!(earlier.span().unwrap().last_ns < later.span().unwrap().first_ns);
        for (before, after) in earlier.vcpus.iter().zip(&later.vcpus) {
            assert_eq!(before.unwrap().steps_after, after.unwrap().steps_before);
        }
    }
}

#[tokio::test]
async fn a_missed_or_misplaced_page_stops_the_arrival() {
    let rig = Rig::new();
    let attempt = rig.begin(&rig.running(json!({"fill": 1.0})).await).await;
    let saved = attempt.seal(attempt.hold().await).await;
    let (mut from, mut to) = (
        attempt.source.pages().open_lane().await.unwrap(),
        attempt.destination.pages().open_lane().await.unwrap(),
    );
    from.read(&[7, 8]).await.unwrap();
    to.buffer().copy_from_slice(from.buffer());
    for (pages, zeroed) in [(&[8, 7][..], &[][..]), (&[7], &[8])] {
        to.write(pages, zeroed).await.unwrap();
        let arrival = attempt.destination.arrive(&saved).await;
        assert!(matches!(arrival, Err(MachineError::Mismatch { .. })), "{arrival:?}");
    }
    to.write(&[7, 8], &[]).await.unwrap();
    for _ in 0..2 {
        assert_eq!(attempt.destination.arrive(&saved).await.unwrap(), saved.checksum);
    }
    for lane in [&mut from, &mut to] {
        let late = lane.write(&[], &[7]).await;
        assert!(matches!(late, Err(MachineError::Refused(Refusal::WrongAttempt))), "{late:?}");
    }
    assert_eq!(attempt.destination.checksums().await.unwrap().memory, saved.checksum);
}

#[tokio::test]
async fn a_lane_refuses_pages_that_do_not_fit_and_is_spent_by_a_dropped_call() {
    let rig = Rig::new();
    let guest = rig.busy().await;
    let mut lane = guest.pages().open_lane().await.unwrap();
    for pages in [&[guest.shape().pages()][..], &[0; LANE_PAGES + 1]] {
        assert!(matches!(lane.read(pages).await, Err(MachineError::Invalid(_))));
    }
    lane.read(&[0]).await.unwrap();
    freeze(&guest).await;
    tokio::select! { biased; _ = lane.read(&[0]) => panic!(), () = async {} => {} }
    assert!(matches!(lane.read(&[1]).await, Err(MachineError::Failed(_))));
}

#[tokio::test]
async fn holds_and_a_pending_reset_travel() {
    let rig = Rig::new();
    let attempt = rig.begin(&rig.busy().await).await;
    let final_pause = attempt.hold().await;
    submit(&attempt.source, Command::Reboot).await.unwrap();
    let hold = pause(&attempt.source).await;
    let before = steps(&attempt.source).await;
    let saved = attempt.seal(final_pause).await;
    let guest = attempt.commit(&saved).await;
    sleep_ms(30).await;
    assert_eq!((steps(&guest).await, holds(&guest).await), (before, 2));
    resume(&guest, hold).await;
    until("the reset runs", async || guest.status().await.unwrap().state.reboots == 1).await;
    assert_eq!(meter(&guest, false).await.blackouts_ms, []);
}

#[tokio::test]
async fn an_aborted_final_pause_is_a_stall_and_is_not_made_up_for() {
    let rig = Rig::new();
    let attempt = rig.begin(&rig.busy().await).await;
    let guest = &attempt.source;
    meter(guest, true).await;
    attempt.seal(attempt.hold().await).await;
    sleep_ms(400).await;
    order(guest, Order::Unseal(attempt.attempt)).await.unwrap();
    sleep_ms(100).await;
    let figures = meter(guest, true).await;
    assert!(figures.longest_stall_ms >= 400.0 && figures.blackouts_ms.is_empty(), "{figures:?}");
    assert_eq!(figures.fewest_writes, Some(0));
    let running_s = figures.meant_to_run_s - figures.longest_stall_ms / 1e3;
    // The pace makes up for at most 50 ms from before the restart.
    assert!(figures.writes as f64 <= 10_240.0 * (running_s + 0.051), "{figures:?}");
    assert_eq!(meter(guest, false).await.longest_stall_ms, 0.0);
}

#[tokio::test]
async fn the_dirty_limit_slows_only_writes_to_clean_pages_and_ends_with_the_attempt() {
    let rig = Rig::new();
    let workload = json!({"write_rate": "max", "fill": 1.0, "working_set": 1.0, "skew": 0});
    let guest = rig.running(workload).await;
    assert!(guest.pages().limit_dirtying(Some(100)).await.is_err());
    let attempt = rig.begin(&guest).await;
    let before = meter(&guest, false).await.writes;
    until("all is dirty", async || meter(&guest, false).await.writes > before + 200_000).await;
    guest.pages().limit_dirtying(Some(0)).await.unwrap();
    until_every_vcpu_steps(&guest).await;

    guest.pages().limit_dirtying(Some(100)).await.unwrap();
    let hold = pause(&guest).await;
    guest.pages().take_dirty().await.unwrap();
    let began = std::time::Instant::now();
    resume(&guest, hold).await;
    // Longer than the engine may be silent, so pings must keep the limit alive.
    sleep_ms(1500).await;
    let dirtied = guest.pages().take_dirty().await.unwrap().len() as f64;
    assert!((1.0..=2.0 * (100.0 * began.elapsed().as_secs_f64() + 2.0)).contains(&dirtied));

    guest.pages().limit_dirtying(Some(0)).await.unwrap();
    sleep_ms(300).await;
    assert!(meter(&guest, false).await.longest_stall_ms >= 200.0, "naps in a row are one stall");
    order(&guest, Order::Abandon(attempt.attempt)).await.unwrap();
    until("it is free", async || guest.pages().take_dirty().await.unwrap().len() > 2000).await;
}

#[tokio::test]
async fn a_dirty_limit_keeps_no_reboot_waiting_for_long() {
    let rig = Rig::new();
    let guest = rig.busy().await;
    let _attempt = rig.begin(&guest).await;
    // Under this limit no reset's pages are ever paid for.
    guest.pages().limit_dirtying(Some(0)).await.unwrap();
    for reboots in 1..=3 {
        guest.pages().take_dirty().await.unwrap();
        submit(&guest, Command::Reboot).await.unwrap();
        let reset = until("it has reset", async || meter(&guest, false).await.reboots == reboots);
        let waited = tokio::time::timeout(std::time::Duration::from_secs(5), reset).await;
        assert!(waited.is_ok(), "the reboot keeps every vCPU stopped");
    }
}

#[tokio::test]
async fn a_frozen_source_takes_its_guest_back_when_its_daemon_dies() {
    let mut rig = Rig::new();
    let attempt = rig.begin(&rig.busy().await).await;
    attempt.seal(attempt.hold().await).await;
    let mark = attempt.mark.clone();
    assert_eq!(mark.get(), Mark::Frozen);
    drop(attempt);
    rig.restart_daemon();
    assert_eq!(tenures(&rig).await.iter().filter(|tenure| **tenure == Tenure::Owner).count(), 1);
    assert_eq!(mark.get(), Mark::Kept);
}

#[tokio::test]
async fn a_source_that_has_given_its_guest_away_cannot_be_resumed() {
    let mut rig = Rig::new();
    let attempt = rig.begin(&rig.busy().await).await;
    attempt.seal(attempt.hold().await).await;
    assert!(attempt.mark.replace(Mark::Frozen, Mark::Given));
    order(&attempt.source, Order::Unseal(attempt.attempt)).await.unwrap_err();
    drop(attempt);
    rig.restart_daemon();
    assert!(!tenures(&rig).await.contains(&Tenure::Owner));
}

async fn tenures(rig: &Rig) -> Vec<Tenure> {
    let mut tenures = Vec::new();
    for copy in rig.adopt().await {
        tenures.push(copy.status().await.unwrap().state.tenure);
    }
    tenures
}
