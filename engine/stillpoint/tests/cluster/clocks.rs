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
