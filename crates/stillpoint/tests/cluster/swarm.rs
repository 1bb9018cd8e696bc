//! The smallest slice of `lab swarm`.

#[test]
fn a_swarm_is_drained_while_a_controller_and_etcds_leader_die() {
    let run = std::process::Command::new(env!("CARGO_BIN_EXE_stillpoint"))
        .args(["lab", "swarm", "--hosts=80", "--controllers=3", "--copy-time=100ms", "--faults"])
        .output()
        .unwrap();
    assert!(run.status.success(), "{run:?}");
    let report: serde_json::Value = serde_json::from_slice(&run.stdout).unwrap();
    assert_eq!((&report["guests"], &report["committed"]), (&1200.into(), &90.into()));
}
