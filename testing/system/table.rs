//! A slice of the fault table. `stillpoint lab table` plays all of it.
//!
//! These tests run some fifty labs at once, which fills 32 cores. They are a program of their own so
//! that they and the other tests do not starve each other past their time limits.

use stillpoint_lab::TestGuest;
use stillpoint_qemu::probe::leave_out;
use tempfile::TempDir;
use tokio::process::Command;

const USUAL: &str = "--fault kill,power_off,freeze,partition";
const ON_ETCD: &str = "--ledger etcd --controllers 3";
const OF_A_DISK: &str = "--fault fail_syncs,fake_syncs,roll_back,wipe";

/// Returns where each case left its guest.
async fn play(arguments: &str, cases: usize) -> Vec<String> {
    let dir = TempDir::with_prefix_in("lab-", env!("CARGO_TARGET_TMPDIR")).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_stillpoint"));
    command.args(["lab", "table", "--json", "--duration", "2500ms", "--jobs", "4", "--dir"]);
    let output = command.arg(dir.path()).args(arguments.split(' ')).output().await.unwrap();
    if !output.status.success() {
        let _logs = dir.keep();
        panic!("{}", String::from_utf8_lossy(&output.stderr));
    }
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    let played = report["cases"].as_array().unwrap();
    assert_eq!(played.len(), cases);
    played.iter().map(|case| case["landed"].as_str().unwrap().into()).collect()
}

#[tokio::test]
async fn every_fault_on_the_destination_of_a_sealed_or_verified_guest() {
    play(&format!("--step sealed,verified --node destination --state running {USUAL}"), 8).await;
}

#[tokio::test]
async fn a_destination_that_goes_deaf_or_mute_when_verified() {
    play("--step verified --node destination --fault deafen,mute --state running", 2).await;
}

#[tokio::test]
async fn every_fault_on_the_source_in_the_final_pause_and_after_the_seal() {
    play(&format!("--step final_pause,sealed --node source --state stormed {USUAL}"), 8).await;
}

#[tokio::test]
async fn every_fault_on_the_ledger_and_the_destination_at_commit() {
    play(&format!("--step committed --node destination,ledger --state suspended {USUAL}"), 8).await;
}

#[tokio::test]
async fn etcds_leader_fails_just_before_commit() {
    play(&format!("--step verified --node ledger --state running {USUAL} {ON_ETCD}"), 4).await;
}

#[tokio::test]
async fn a_guest_goes_on_when_either_of_its_processes_dies_or_freezes_in_the_handoff() {
    let faults = "--node source,destination --fault kill_guest,freeze_guest";
    play(&format!("--step verified,given {faults} --state running"), 8).await;
}

#[tokio::test]
async fn a_cut_between_the_hosts_or_around_both_stalls_nothing() {
    play("--step verified,given --node source --fault cut_path,cut_rack --state running", 4).await;
}

#[tokio::test]
async fn a_guest_is_saved_and_recovered_when_a_machine_comes_back_empty_or_never() {
    let faults = "--node destination --fault reimage,retire";
    let landed = play(&format!("--step given {faults} --state running,suspended"), 4).await;
    assert_eq!(landed, ["saved"; 4]);
}

#[tokio::test]
async fn a_power_cut_of_either_host_in_the_handoff_costs_a_local_disk_no_flushed_write() {
    if let Err(cause) = TestGuest::find(env!("CARGO_BIN_EXE_stillpoint").as_ref()) {
        return leave_out("local disks in the fault table", &cause);
    }
    let faults = "--node source,destination --fault power_off --state running --deadline 20s";
    play(&format!("--step sealed,given,committed --disk clone {faults}"), 6).await;
}

#[tokio::test]
async fn a_vm_is_kept_if_its_destinations_folder_fills_fails_or_freezes() {
    if let Err(cause) = TestGuest::find(env!("CARGO_BIN_EXE_stillpoint").as_ref()) {
        return leave_out("local folders in the fault table", &cause);
    }
    let faults = "--fault fill_folder,fail_folder,freeze_folder --state running --deadline 20s";
    let landed = play(&format!("--step sealed --disk local {faults}"), 3).await;
    assert_eq!(landed, ["source"; 3]);
}

#[tokio::test]
async fn no_disk_of_the_ledger_runs_a_guest_twice_or_stops_it() {
    play(&format!("--step verified --node ledger {OF_A_DISK} --with destination:delay"), 4).await;
    play(&format!("--step given --node ledger {OF_A_DISK} --state running"), 4).await;
}

#[tokio::test]
async fn no_disk_of_all_etcds_members_runs_a_guest_twice_or_stops_it() {
    play(&format!("--step given --node whole_ledger {OF_A_DISK} --state running {ON_ETCD}"), 4)
        .await;
}

#[tokio::test]
async fn a_recovery_that_the_ledger_forgets_starts_no_second_copy() {
    let faults = "--node destination --fault power_off --with ledger:roll_back,ledger:wipe";
    assert_eq!(play(&format!("--step committed {faults}"), 2).await, ["saved"; 2]);
}
