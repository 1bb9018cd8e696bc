//! Wall clocks that jump, made by the library in `harness/bad_clock.c`.

use crate::harness::*;

const HOUR: i64 = 3600;

async fn start() -> Lab {
    Lab::with(|config| preload(config, "bad_clock")).await
}

fn set_clock(lab: &Lab, node: &str, ahead_s: i64) {
    let file = lab.node(node).unwrap().data_dir.with_extension("clock");
    std::fs::write(file, ahead_s.to_string()).unwrap();
}

#[tokio::test]
async fn a_jump_at_any_step_aborts_no_move_and_lapses_no_hold() {
    let lab = start().await;
    lab.create(small("g")).await;
    let hold = lab.api.pause("g", Pause::lasting(unit("30m"))).await.unwrap();
    let jumps = itertools::iproduct!(STEPS, [A, B, CONTROLLER], [1000 * HOUR, -2 * HOUR]);
    for ((step, node, ahead_s), to) in jumps.zip([B, A].into_iter().cycle()) {
        let (id, reached) = lab.hold_at(step, unhurried("g", to)).await;
        set_clock(&lab, node, ahead_s);
        drop(reached);
        lab.assert_commits(&id).await;
    }
    lab.assert_at("g", A, GuestState::Paused).await;
    lab.resume("g", hold.epoch).await;
    lab.assert_runs("g").await;
    lab.assert_tidy().await;
}

#[tokio::test]
async fn a_snapshot_is_fetched_from_a_host_whose_clock_is_far_ahead() {
    let lab = start().await;
    lab.create(small("g")).await;
    let snapshot = lab.api.take_snapshot("g", Once::default()).await.unwrap();
    set_clock(&lab, A, 1000 * HOUR);
    lab.cli(&format!("snapshot fetch {} --output /dev/null", snapshot.id)).await.done();
}

#[tokio::test]
async fn the_later_word_on_a_cordon_wins_even_if_the_clock_went_back_and_the_ledger_forgot() {
    let lab = start().await;
    set_clock(&lab, CONTROLLER, 1000 * HOUR);
    lab.api.cordon(A).await.unwrap();
    lab.api.cordon(B).await.unwrap();
    lab.api.uncordon(B).await.unwrap();
    set_clock(&lab, CONTROLLER, 0);
    lab.bounce(FaultKind::Wipe, CONTROLLER).await;
    lab.api.uncordon(A).await.unwrap();
    lab.api.cordon(B).await.unwrap();
    lab.bounce(FaultKind::Wipe, CONTROLLER).await;
    lab.create(small("g")).await;
    assert!(!lab.host(A).await.cordoned && lab.host(B).await.cordoned);
}

#[tokio::test]
async fn a_clock_that_was_once_ahead_leaves_later_windows_and_times_alone() {
    let lab = start().await;
    set_clock(&lab, CONTROLLER, 24 * HOUR);
    lab.api.cordon(C).await.unwrap();
    lab.api.uncordon(C).await.unwrap();
    set_clock(&lab, CONTROLLER, 0);
    let now = || std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    let is_now = |time: f64| (now() - time).abs() < HOUR as f64;

    let line = "rollout start host-1 host-2 --until 1h --patch-time 1s --dry-run --json";
    let rehearsed = lab.cli(line).await.json();
    assert_eq!(rehearsed["state"], "done", "{rehearsed}");
    assert!(is_now(rehearsed["since"].as_f64().unwrap()), "{rehearsed}");

    lab.create(NewGuest { pinned: true, ..small("g") }).await;
    let id = lab.drain(&[A]).await;
    let began = now();
    sleep(A_WHILE).await;
    let lasted = now() - began;
    lab.api.cancel_drain(&id).await.unwrap();
    let elapsed_s = lab.api.drain(&id).await.unwrap().elapsed_s;
    assert!((lasted - 0.002..HOUR as f64).contains(&elapsed_s), "{elapsed_s} s of {lasted}");
    lab.api.cordon(A).await.unwrap();
    let cordons = lab.host(A).await.cordons;
    assert!(cordons.iter().all(|cordon| is_now(cordon.since)), "{cordons:?}");
}

async fn lose_the_ledger_with_a_fast_clock(lab: &Lab) {
    let loss = lab.fault(FaultKind::Wipe, CONTROLLER).await;
    set_clock(lab, CONTROLLER, 25 * HOUR);
    lab.recover(loss).await;
}

#[tokio::test]
async fn a_fast_clock_does_not_let_a_migration_act_again_after_a_lost_ledger() {
    let lab = start().await;
    lab.create(small("g")).await;
    let first = NewMigration { request_id: Some("first".into()), ..unhurried("g", B) };
    lab.assert_commits(&lab.api.migrate(first.clone()).await.unwrap().id).await;
    lab.move_to("g", A).await;
    lab.assert_tidy().await;
    lose_the_ledger_with_a_fast_clock(&lab).await;
    match lab.api.migrate(first).await {
        Ok(found) => assert!(found.outcome.is_some(), "it acts again: {found:?}"),
        Err(refusal) => assert_eq!(refusal.code, Code::TooOld),
    }
}

#[tokio::test]
async fn a_fast_clock_does_not_let_a_cordon_act_again_after_a_lost_ledger() {
    let lab = start().await;
    let cordon = |id: u32| NewCordon { request_id: Some(id.to_string()), reason: None };
    for id in 0..20 {
        lab.api.cordon_with(A, cordon(id)).await.unwrap();
        lab.api.uncordon(A).await.unwrap();
    }
    lose_the_ledger_with_a_fast_clock(&lab).await;
    let repeat = lab.api.cordon_with(A, cordon(0)).await;
    assert!(!lab.host(A).await.cordoned, "it has acted again: {repeat:?}");

    lab.api.cordon_with(A, cordon(20)).await.unwrap();
    lab.api.uncordon(A).await.unwrap();
    lab.bounce(FaultKind::Kill, CONTROLLER).await;
    let repeat = lab.api.cordon_with(A, cordon(1)).await;
    assert!(!lab.host(A).await.cordoned, "a later request or start has ended it: {repeat:?}");
}
