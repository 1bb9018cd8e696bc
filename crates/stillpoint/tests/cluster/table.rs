//! A slice of the fault table. `stillpoint lab table` plays all of it.

use tokio::process::Command;

use crate::harness::*;

async fn play(arguments: &str, cases: usize) {
    let dir = scratch();
    let mut command = Command::new(PROGRAM);
    command.args(["lab", "table", "--json", "--duration", "2500ms", "--jobs", "4", "--dir"]);
    let output = command.arg(dir.path()).args(arguments.split(' ')).output().await.unwrap();
    if !output.status.success() {
        let _logs = dir.keep();
        panic!("{}", String::from_utf8_lossy(&output.stderr));
    }
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["cases"].as_array().unwrap().len(), cases);
}

#[tokio::test]
async fn every_fault_on_the_destination_of_a_sealed_or_verified_guest() {
    play("--step sealed,verified --node destination --state running", 8).await;
}

#[tokio::test]
async fn a_destination_that_goes_deaf_or_mute_when_verified() {
    play("--step verified --node destination --fault deafen,mute --state running", 2).await;
}

#[tokio::test]
async fn every_fault_on_the_source_in_the_final_pause_and_after_the_seal() {
    play("--step final_pause,sealed --node source --state stormed", 8).await;
}

#[tokio::test]
async fn every_fault_on_the_ledger_and_the_destination_at_commit() {
    play("--step committed --node destination,ledger --state suspended", 8).await;
}

#[tokio::test]
async fn etcds_leader_fails_just_before_commit() {
    play("--step verified --node ledger --state running --ledger etcd --controllers 3", 4).await;
}
