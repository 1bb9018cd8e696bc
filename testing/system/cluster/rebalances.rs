//! Rebalances that cannot do all that they planned.

use crate::harness::*;

#[tokio::test]
async fn a_rebalance_ends_although_others_wait_for_a_stuck_guests_room() {
    let lab = Lab::with(|config| (config.hosts, config.host_memory) = (3, unit("22MiB"))).await;
    for host in [A, B] {
        lab.cli(&format!("host set {host} --label ssd=yes")).await.done();
    }
    let stuck = (0..2).map(|it| format!("stuck-{it} --host {A} --memory 10MiB --max-blackout 1us"));
    let choosy = (0..6).map(|it| format!("db-{it} --host {B} --memory 3MiB --requires ssd=yes"));
    for guest in stuck.chain(choosy) {
        lab.cli(&format!("guest create {guest} --vcpus 2 --write-rate 16KiB/s")).await.done();
    }
    let id = lab.cli(&format!("rebalance {A} {B} {C} --detach")).await.done().trim().to_owned();
    // Each plan waits a while for the room.
    let end = async {
        while lab.api.rebalance(&id).await.unwrap().state == DrainState::Running {
            sleep(A_WHILE).await;
        }
    };
    tokio::time::timeout(5 * PATIENCE, end).await.expect("it never ends");
    lab.cli(&format!("rebalance watch {id}")).await.assert_fails(1, "gave up");
}

#[tokio::test]
async fn rebalances_can_be_listed() {
    let lab = Lab::start().await;
    let id = lab.cli(&format!("rebalance {A} {B} --detach")).await.done().trim().to_owned();
    assert!(lab.cli("rebalance list").await.stdout.contains(&id), "it is not listed");
    assert!(!lab.cli("rebalance list --state cancelled").await.done().contains(&id));
}
