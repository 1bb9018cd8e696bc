//! Known issues of the package's hook for Open vSwitch. Each test is expected to fail.

use tempfile::TempDir;

use super::*;
use crate::open_bugs::{has_a_problem, soon};

/// Each host plugs its cards into the bridge whose name is its own and `suffix`.
async fn lab_on_switch<'a>(folder: &'a TempDir, suffix: &str) -> Option<(Lab, Switch<'a>)> {
    let script = format!(
        r#"STILLPOINT_VM=$(echo "$STILLPOINT_VM" | sed 's/"network":"default"/"network":"'$host'{suffix}"/g')
        OVS_RUNDIR=$PWD exec {HOOK:?} $1"#
    );
    Some((lab_with_hook(folder, &script, || {}).await?, Switch::start(folder.path())))
}

async fn try_to_create(lab: &Lab) -> Ran {
    let vm = format!("--machine qemu --memory 16MiB --disk {}", idle_image(lab, "disk"));
    lab.cli(&format!("guest create g {vm} --host {A} --nic hook,port=p1")).await
}

impl Switch<'_> {
    fn tap_on(&self, bridge: &str) -> Option<String> {
        let ports = self.sh(&format!("ovs-vsctl list-ports {bridge}"));
        ports.lines().find(|it| it.starts_with("sp-")).map(Into::into)
    }

    fn drops_frames_on_a(&self) -> bool {
        self.sh(&format!("ovs-ofctl dump-flows {A} || true")).contains("drop")
    }
}

#[tokio::test]
#[should_panic(expected = "no rule drops forged frames")]
async fn a_card_on_a_vlan_bridge_has_its_mac_filter() {
    let folder = tempfile::tempdir().unwrap();
    let Some((lab, switch)) = &lab_on_switch(&folder, "v").await else { return };
    switch.sh(&format!("ovs-vsctl add-br {A}v {A} 42"));
    try_to_create(lab).await.done();
    assert!(switch.drops_frames_on_a(), "no rule drops forged frames");
}

#[tokio::test]
#[should_panic(expected = "the filter is gone in silence")]
async fn a_mac_filter_outlasts_a_restart_of_the_userspace_switch() {
    let folder = tempfile::tempdir().unwrap();
    let Some((lab, switch)) = &mut lab_on_switch(&folder, "").await else { return };
    try_to_create(lab).await.done();
    assert!(switch.drops_frames_on_a());
    let mut old = switch.daemons.pop().unwrap();
    old.kill().and_then(|()| old.wait()).unwrap();
    switch.spawn("ovs-vswitchd --disable-system");
    let is_seen =
        soon(async || switch.drops_frames_on_a() || has_a_problem(lab, A, "filter").await).await;
    assert!(is_seen, "the filter is gone in silence");
}

#[tokio::test]
#[should_panic(expected = "its tap drops the bridge's large frames")]
async fn a_card_that_names_no_mtu_gets_that_of_the_switchs_bridge() {
    let folder = tempfile::tempdir().unwrap();
    let Some((lab, switch)) = &lab_on_switch(&folder, "").await else { return };
    switch.sh(&format!("ovs-vsctl set Interface {A} mtu_request=9000"));
    try_to_create(lab).await.done();
    let tap = sh(&format!("ip link show {}", switch.tap_on(A).unwrap()));
    assert!(tap.contains("mtu 9000"), "its tap drops the bridge's large frames: {tap}");
}

#[tokio::test]
#[should_panic(expected = "the VM is cut off in silence")]
async fn a_card_is_plugged_in_again_once_its_bridge_has_been_made_anew() {
    let folder = tempfile::tempdir().unwrap();
    let Some((lab, switch)) = &lab_on_switch(&folder, "").await else { return };
    try_to_create(lab).await.done();
    until_activated(switch).await;
    switch.sh(&format!("ovs-vsctl del-br {A}"));
    switch.sh(&format!("ovs-vsctl add-br {A} -- set Bridge {A} datapath_type=netdev"));
    let is_seen =
        soon(async || switch.tap_on(A).is_some() || has_a_problem(lab, A, "unplugged").await).await;
    assert!(is_seen, "the VM is cut off in silence");
}

async fn until_activated(switch: &Switch<'_>) {
    eventually("its port is claimed", async || {
        ensure!(switch.bridges_with("p1").trim() == A);
        Ok(())
    })
    .await;
}

#[tokio::test]
#[should_panic(expected = "the VM runs on a port that does not forward")]
async fn a_move_waits_for_the_switchs_spanning_tree_or_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let Some((lab, switch)) = &lab_on_switch(&folder, "").await else { return };
    // A new port then forwards after a minute.
    switch
        .sh(&format!("ovs-vsctl set Bridge {B} stp_enable=true other_config:stp-forward-delay=30"));
    try_to_create(lab).await.done();
    let order = NewMigration { deadline: Some(unit("30s")), ..unhurried("g", B) };
    let ended = lab.outcome_of(&lab.api.migrate(order).await.unwrap().id).await;
    if ended.outcome == Some(Outcome::Committed) {
        let state = switch.sh(&format!("ovs-vsctl get Port {} status", switch.tap_on(B).unwrap()));
        assert!(
            state.contains("forwarding"),
            "the VM runs on a port that does not forward: {state}"
        );
    }
}

#[tokio::test]
#[should_panic(expected = "the hook cannot plug it in")]
async fn a_switch_that_speaks_only_openflow_1_3_takes_a_vm() {
    let folder = tempfile::tempdir().unwrap();
    let Some((lab, switch)) = &lab_on_switch(&folder, "").await else { return };
    switch.sh(&format!("ovs-vsctl set Bridge {A} protocols=OpenFlow13"));
    let created = try_to_create(lab).await;
    assert!(created.code == 0, "the hook cannot plug it in: {created:?}");
}
