//! Holds, deadlines, and what happens when either side stands still.

use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::json;
use stillpoint_machine::{ENGINE_SILENCE, MachineError, Start};
use stillpoint_runstate::{Command, Order, Refusal, RunState};
use stillpoint_synthetic::{Witness, monotonic_ns};

use crate::rig::*;

#[tokio::test]
async fn nothing_steps_or_changes_under_a_hold() {
    let rig = Rig::new();
    let workload = json!({"write_rate": "max", "working_set": 0.01, "reboot_every": "20ms"});
    let guest = rig.guest(shape(64, 4), Start::Running, workload).await;
    let mut held = Vec::new();
    for _ in 0..20 {
        let before = steps(&guest).await;
        until("a vCPU steps", async || steps(&guest).await != before).await;
        let (hold, from_ns) = (pause(&guest).await, monotonic_ns());
        let before = (steps(&guest).await, assert_checksums_agree(&guest).await);
        sleep_ms(3).await;
        assert_eq!(before, (steps(&guest).await, assert_checksums_agree(&guest).await));
        held.push(from_ns..monotonic_ns());
        resume(&guest, hold).await;
    }
    guest.destroy().await;
    let [witness] = &Witness::read_all(rig.witnesses.path()).unwrap()[..] else { panic!() };
    assert!(witness.stretches.len() >= 20);
    for ran in &witness.stretches {
        assert!(held.iter().all(|hold| ran.last_ns < hold.start || hold.end < ran.first_ns));
    }
}

#[tokio::test]
async fn a_guest_that_starts_stopped_takes_no_step() {
    let rig = Rig::new();
    for (start, state) in
        [(Start::Paused, RunState::Paused), (Start::Suspended, RunState::Suspended)]
    {
        let guest = rig.guest(shape(2, 1), start, json!({"write_rate": "max"})).await;
        sleep_ms(30).await;
        let status = guest.status().await.unwrap();
        assert_eq!((status.state.run_state(), status.steps), (state, vec![0, 0]));
    }
}

#[tokio::test]
async fn a_hold_lapses_without_any_call_and_never_early() {
    let rig = Rig::new();
    let guest = rig.busy().await;
    let (ttl, asked_ns) = (Duration::from_millis(300), monotonic_ns());
    let hold = epoch(submit(&guest, pause_for(Some(ttl))).await);
    let held_ns = monotonic_ns();
    let restart = || {
        let witness =
            Witness::read_guest(rig.witnesses.path(), guest.shape().id).unwrap().remove(0);
        witness.stretches.iter().map(|ran| ran.first_ns).find(|first| *first > held_ns)
    };
    until("it runs again", async || restart().is_some()).await;
    assert!(restart().unwrap() >= asked_ns + ttl.as_nanos() as u64);
    let late = submit(&guest, Command::Resume { epoch: hold }).await;
    assert!(matches!(late, Err(MachineError::Refused(Refusal::HoldLapsed(_)))), "{late:?}");
}

#[tokio::test]
async fn a_frozen_guest_is_silent_and_carries_out_nothing_late() {
    let rig = Rig::new();
    let guest = rig.busy().await;
    freeze(&guest).await;
    let (pause, began) = (request(pause_for(None)), Instant::now());
    let budget = Duration::from_millis(200);
    assert!(matches!(guest.submit(&pause, budget).await, Err(MachineError::Silent)));
    assert!(matches!(
        guest.order(&Order::HoldForChecksum, budget).await,
        Err(MachineError::Silent)
    ));
    assert!(began.elapsed() < BUDGET);
    // Far more than the socket holds, and every one abandoned.
    for _ in 0..20_000 {
        tokio::select! { biased; _ = guest.submit(&pause, Duration::ZERO) => {} () = async {} => {} }
        tokio::task::yield_now().await;
    }
    signal(guest.pid(), Signal::CONT);
    assert_eq!(guest.status().await.unwrap().state.epoch, 0);
    until_every_vcpu_steps(&guest).await;
}

#[tokio::test]
async fn an_engine_hold_whose_caller_has_gone_is_released() {
    let rig = Rig::new();
    let guest = rig.busy().await;
    tokio::select! { biased; _ = order(&guest, Order::HoldForChecksum) => panic!(), () = async {} => {} }
    until("it is taken and released", async || guest.status().await.unwrap().state.epoch == 2)
        .await;
    assert_eq!(holds(&guest).await, 0);
}

#[tokio::test]
async fn engine_holds_last_while_the_daemon_runs_and_end_when_it_freezes() {
    let rig = Rig::new();
    let guest = rig.busy().await;
    let callers = pause(&guest).await;
    let engines = epoch(order(&guest, Order::HoldForChecksum).await);
    tokio::time::sleep(ENGINE_SILENCE * 2).await;
    assert_eq!(holds(&guest).await, 2);
    // This runtime has one thread, so blocking it freezes the driver.
    std::thread::sleep(ENGINE_SILENCE * 2);
    let late = order(&guest, Order::Release(engines)).await;
    assert!(matches!(late, Err(MachineError::Refused(Refusal::HoldLapsed(_)))), "{late:?}");
    resume(&guest, callers).await;
    until_every_vcpu_steps(&guest).await;
}

#[tokio::test]
async fn an_idle_guest_still_runs_its_reset() {
    let rig = Rig::new();
    let guest = rig.running(json!({"write_rate": "0B/s", "fill": 0.5})).await;
    let before = assert_checksums_agree(&guest).await;
    let hold = pause(&guest).await;
    submit(&guest, Command::Reboot).await.unwrap();
    sleep_ms(30).await;
    assert_eq!(guest.status().await.unwrap().state.reboots, 0);
    resume(&guest, hold).await;
    until("the reset runs", async || holds(&guest).await == 0).await;
    submit(&guest, Command::Reboot).await.unwrap();
    until("another runs", async || guest.status().await.unwrap().state.reboots == 2).await;
    assert_ne!(assert_checksums_agree(&guest).await, before);
    // Each rewrites 1% of 2,048 filled pages.
    assert!((21..=42).contains(&guest.pages().take_dirty().await.unwrap().len()));
}
