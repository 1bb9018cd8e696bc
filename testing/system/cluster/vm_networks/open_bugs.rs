//! Known issues of Linux bridges. Each test is expected to fail.

use super::*;

#[tokio::test]
#[should_panic(expected = "the VM has moved onto a smaller MTU")]
async fn a_move_aborts_if_the_destinations_mtu_falls_in_its_course() {
    let Some(lab) = bridged_lab().await else { return };
    let disk = idle_image(&lab, "disk");
    let vm = format!("--machine qemu --memory 16MiB --disk {disk} --nic br0,mtu=9000");
    lab.cli(&format!("guest create g {vm} --host {A}")).await.done();
    let (id, reached) = lab.hold_at(Step::Copying, unhurried("g", B)).await;
    sh("ip link set up0 mtu 1500");
    drop(reached);
    let ended = lab.outcome_of(&id).await.outcome;
    assert!(ended != Some(Outcome::Committed), "the VM has moved onto a smaller MTU");
}
