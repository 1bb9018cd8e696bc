//! The smallest slices of `lab swarm`.

fn swarm(flags: &[&str]) -> serde_json::Value {
    let run = std::process::Command::new(env!("CARGO_BIN_EXE_stillpoint"))
        .args(["lab", "swarm", "--controllers=3"])
        .args(flags)
        .output()
        .unwrap();
    assert!(run.status.success(), "{run:?}");
    serde_json::from_slice(&run.stdout).unwrap()
}

#[test]
fn a_swarm_is_drained_while_a_controller_and_etcds_leader_die() {
    let report = swarm(&["--hosts=80", "--copy-time=100ms", "--faults"]);
    assert_eq!((&report["guests"], &report["committed"]), (&1200.into(), &90.into()));
}

#[test]
fn holds_travel_with_a_swarms_guests_under_a_skewed_storm() {
    let flags = ["--hosts=40", "--drained=0.25", "--copy-time=50ms", "--pauses=300", "--skew"];
    let report = swarm(&flags);
    assert_eq!((&report["committed"], &report["floor_s"]), (&150.into(), &1.5.into()));
    assert!(report["pauses"].as_u64() > report["pause_refused"].as_u64(), "{report}");
    assert_eq!(report["resumes_failed"], 0, "{report}");
}

/// No host has room for the largest guest, and there are more hosts than the planner loads.
#[test]
fn a_nearly_full_swarm_is_rolled_with_about_one_move_a_guest() {
    let report = swarm(&["--hosts=800", "--copy-time=20ms", "--rollout=100ms"]);
    assert_eq!(report["most_hosts_down"], 3);
    assert!(report["moves_per_guest"].as_f64().unwrap() < 1.1, "{report}");
}

/// With 30 sources, the frozen controller has none in one run of 190,000.
#[test]
fn a_frozen_controllers_drains_go_on_within_5_s() {
    let report = swarm(&["--hosts=400", "--copy-time=200ms", "--faults", "--freeze"]);
    assert!(report["takeover_s"]["max"].as_f64().unwrap() < 5.0, "{report}");
}
