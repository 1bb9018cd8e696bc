//! A VM keeps its network. Each test has a namespace of its own, whose one bridge all hosts share.

mod hooks;
mod open_bugs;
mod open_vswitch;

use std::io::Read;
use std::process::{Child, Command, Stdio};

use anyhow::ensure;

use crate::harness::*;
use crate::vm_copies::lab_for;
use crate::vm_files::{idle_image, on_disk};

fn sh(line: &str) -> String {
    let output = Command::new("sh").args(["-ec", line]).output().unwrap();
    assert!(output.status.success(), "{line}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

fn make_bridge() {
    sh("ip link add br0 up type bridge; ip link set up0 master br0");
}

async fn bridged_lab() -> Option<Lab> {
    lab_with_bridge(make_bridge).await
}

/// None outside the namespace, once the calling test has passed within it.
async fn lab_with_bridge(make_bridge: fn()) -> Option<Lab> {
    lab_with_bridge_and(make_bridge, |_| {}).await
}

async fn lab_with_bridge_and(
    make_bridge: fn(),
    adjust: impl FnOnce(&mut LabConfig),
) -> Option<Lab> {
    const INSIDE: &str = "TEST_HAS_OWN_NETWORK";
    if std::env::var_os(INSIDE).is_none() {
        run_again_under(
            Command::new("unshare").args(["--map-root-user", "--net"]).env(INSIDE, "1"),
        );
        return None;
    }
    sh("ip link set lo up; ip link add up0 up mtu 9000 type veth peer name switch mtu 9000");
    sh("ip link set switch up");
    make_bridge();
    let adjust = |config: &mut LabConfig| {
        config.vm_bridges.push("br0".into());
        adjust(config);
    };
    let lab = lab_for("a VM's network", adjust).await?;
    for host in [A, B, C] {
        wait_for_problem(&lab, host, None).await;
    }
    Some(lab)
}

fn with_card(lab: &Lab, name: &str, mac: Option<&str>) -> NewGuest {
    let mut guest = on_disk(name, &idle_image(lab, name), false, None);
    guest.vm.as_mut().unwrap().nics.push(VmNic { mac: mac.map(Into::into), ..VmNic::on("br0") });
    guest
}

async fn wait_for_problem(lab: &Lab, host: &str, wanted: Option<(&str, &str)>) {
    eventually("the host lists just that problem", async || {
        match (&lab.host(host).await.problems[..], wanted) {
            ([], None) => Ok(()),
            ([it], Some((code, words))) if it.code == code && it.detail.contains(words) => Ok(()),
            (listed, _) => anyhow::bail!("{listed:?}, and not {wanted:?}"),
        }
    })
    .await;
}

async fn wait_until_forwarding(port: &str) {
    eventually("the port forwards", async || {
        let shown = sh(&format!("bridge link show dev {port}"));
        ensure!(shown.contains("master br0 state forwarding"), "{shown}");
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn a_check_of_two_hosts_tries_their_bridge() {
    let Some(lab) = bridged_lab().await else { return };
    let checked = crate::vms::import::check(&lab, "").await;
    assert!(checked.done().contains("port on br0 forwards on both hosts"), "{checked:?}");
}

#[tokio::test]
async fn a_vm_with_a_card_is_stopped_changed_moved_and_started() {
    let Some(lab) = bridged_lab().await else { return };
    let before = lab.create(with_card(&lab, "g", None)).await;
    lab.cli("guest shutdown g --force --timeout 0s").await.done();
    lab.cli(r#"guest set g --memory 32MiB --vm {"nics":[{"bridge":"br0"}]}"#).await.done();
    lab.cli("guest start g").await.done();
    lab.cli("guest shutdown g --force --timeout 0s").await.done();
    lab.assert_commits(&lab.api.migrate(unhurried("g", B)).await.unwrap().id).await;
    lab.cli("guest start g").await.done();
    assert_eq!(lab.assert_runs("g").await.vm.unwrap().nics, before.vm.unwrap().nics);
    lab.assert_tidy().await;
    let ports = sh("bridge link show");
    let mut taps = ports.lines().filter(|port| port.contains("stillpoint"));
    assert!(taps.next().unwrap().contains("forwarding") && taps.next().is_none(), "{ports}");
}

/// Keeps a file for each image and tap that it has prepared, and not cleaned up.
const TALLYING_HOOK: &str = r#"#!/bin/sh
for name in $(echo "$STILLPOINT_VM" | grep -o '[a-z]*\.img') $STILLPOINT_TAPS; do
    if [ $1 = prepare ]; then touch "${0%/*}/$name"; else rm -f "${0%/*}/$name"; fi
done
"#;

#[tokio::test]
async fn a_changed_vm_has_the_taps_locks_and_hook_calls_of_a_new_one() {
    use rustix::process::{Flock, FlockType, fcntl_getlk};
    let folder = tempfile::tempdir().unwrap();
    let hook = folder.path().join("hook");
    std::fs::write(&hook, TALLYING_HOOK).unwrap();
    sh(&format!("chmod 700 {}", hook.display()));
    let name = |config: &mut LabConfig| config.env.push(("STILLPOINT_VM_HOOK", hook.into()));
    let Some(lab) = lab_with_bridge_and(make_bridge, name).await else { return };
    let images = ["kept.img", "removed.img", "added.img"].map(|name| idle_image(&lab, name));
    let is_locked = |image| {
        let file = std::fs::File::open(image).unwrap();
        fcntl_getlk(file, &Flock::from(FlockType::WriteLock)).unwrap().is_some()
    };
    let traces = || {
        let taps = sh("bridge link show").matches("stillpoint").count();
        (taps, images.each_ref().map(is_locked), sh(&format!("ls {}", folder.path().display())))
    };
    let until_they_are = async |expected| {
        eventually("the host has just those traces", async || {
            ensure!(traces() == expected, "{:?}, and not {expected:?}", traces());
            Ok(())
        })
        .await;
    };
    let create = async |second: &str| {
        let parts = serde_json::json!({
            "disks": [{"path": images[0]}, {"path": second}], "nics": [{"bridge": "br0"}],
        });
        lab.create(crate::vm_files::vm("g", "16MiB", parts)).await;
    };
    let of_none = traces();
    create(&images[2]).await;
    let of_new = traces();
    assert_eq!((of_new.0, of_new.1), (1, [true, false, true]));
    lab.cli("guest delete g").await.done();
    until_they_are(of_none).await;

    create(&images[1]).await;
    lab.cli("guest shutdown g --force --timeout 0s").await.done();
    let [_, removed, added] = &images;
    lab.cli(&format!("guest set g --remove-disk {removed} --add-disk {added}")).await.done();
    lab.cli("guest start g").await.done();
    until_they_are(of_new).await;
}

#[tokio::test]
async fn a_move_waits_for_spanning_tree_or_is_refused() {
    let Some(lab) = bridged_lab().await else { return };
    lab.create(with_card(&lab, "g", None)).await;
    sh("ip link set br0 type bridge stp_state 1");
    let hasty = NewMigration { deadline: Some(unit("25s")), ..unhurried("g", B) };
    let ended = lab.assert_aborts(&lab.api.migrate(hasty).await.unwrap().id).await;
    assert!(ended.reason.unwrap().contains("spanning tree"));
    lab.assert_tidy().await;

    // Twice this is longer than a destination otherwise waits for its source.
    sh("ip link set br0 type bridge forward_delay 700");
    let (id, reached) = lab.hold_at(Step::Copying, unhurried("g", B)).await;
    let ports = sh("bridge link");
    assert_eq!(ports.matches("state forwarding").count(), 3, "{ports}");
    drop(reached);
    lab.assert_commits(&id).await;
}

#[tokio::test]
async fn a_host_with_a_dead_bridge_lists_it_and_takes_no_vm() {
    let Some(lab) = bridged_lab().await else { return };
    lab.create(with_card(&lab, "g", None)).await;
    for (harm, cure, words) in [
        ("br0 down", "br0 up", "br0 is down"),
        ("switch down", "switch up", "up0 has no carrier"),
        ("up0 nomaster", "up0 master br0", "lost its uplink"),
    ] {
        sh(&format!("ip link set {harm}"));
        wait_for_problem(&lab, C, Some(("bridge_down", words))).await;
        lab.bounce(FaultKind::Kill, B).await;
        wait_for_problem(&lab, B, Some(("bridge_down", words))).await;
        refused(lab.api.migrate(unhurried("g", B)).await, Code::NoCapacity);
        sh(&format!("ip link set {cure}"));
        wait_for_problem(&lab, B, None).await;
    }
    lab.assert_commits(&lab.api.migrate(unhurried("g", B)).await.unwrap().id).await;
}

/// Its port is on the bridge until its input is closed.
async fn start_container() -> Child {
    start_namespace("ct0", ":").await
}

/// The same for a veth that leads to a bridge, as that of a host in a container does.
async fn start_switch() -> Child {
    start_namespace("out0", "ip link add outer up type bridge; ip link set eth0 master outer").await
}

async fn start_namespace(port: &str, setup: &str) -> Child {
    let host = std::process::id();
    let script =
        format!("ip link add eth0 up type veth peer name {port} netns {host}; {setup}; echo; cat");
    let mut unshare = Command::new("unshare");
    unshare.args(["--net", "sh", "-ec", &script]).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut container = unshare.spawn().unwrap();
    container.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    sh(&format!("ip link set {port} master br0 up"));
    wait_until_forwarding(port).await;
    container
}

#[tokio::test]
async fn a_containers_port_does_not_hide_a_dead_uplink() {
    let Some(lab) = bridged_lab().await else { return };
    let mut container = start_container().await;
    sh("ip link set switch down");
    wait_for_problem(&lab, B, Some(("bridge_down", "up0 has no carrier"))).await;
    sh("ip link del up0");
    wait_for_problem(&lab, B, Some(("bridge_down", "lost its uplink"))).await;
    container.wait().unwrap();
}

#[tokio::test]
async fn a_bridge_that_loses_its_last_veth_is_dead() {
    // The bridge has never had another uplink.
    let Some(lab) = lab_with_bridge(|| _ = sh("ip link add br0 up type bridge")).await else {
        return;
    };
    let mut container = start_container().await;
    sh("ip link set ct0 down");
    wait_for_problem(&lab, B, Some(("bridge_down", "ct0 is down"))).await;
    sh("ip link set ct0 up");
    wait_for_problem(&lab, B, None).await;
    sh("ip link del ct0");
    wait_for_problem(&lab, B, Some(("bridge_down", "lost its uplink"))).await;
    container.wait().unwrap();
}

fn make_routed_bridge() {
    sh("ip link add br0 up type bridge; ip address add 10.9.0.1/24 dev br0");
    sh("echo 1 > /proc/sys/net/ipv4/conf/br0/forwarding");
}

#[tokio::test]
async fn a_veth_to_a_switch_is_an_uplink_even_of_a_routed_bridge_with_a_container() {
    let Some(lab) = lab_with_bridge(make_routed_bridge).await else { return };
    let (mut container, mut switch) = (start_container().await, start_switch().await);
    sh("ip link set out0 down");
    wait_for_problem(&lab, B, Some(("bridge_down", "out0 is down"))).await;
    sh("ip link set out0 up");
    wait_for_problem(&lab, B, None).await;
    sh("ip link del out0");
    wait_for_problem(&lab, B, Some(("bridge_down", "lost its uplink"))).await;
    container.wait().and_then(|_| switch.wait()).unwrap();
    lab.bounce(FaultKind::Kill, B).await;
    wait_for_problem(&lab, B, Some(("bridge_down", "lost its uplink"))).await;
}

#[tokio::test]
async fn a_routed_bridge_that_loses_its_veth_to_a_router_is_dead() {
    let Some(lab) = lab_with_bridge(make_routed_bridge).await else { return };
    let mut router = start_container().await;
    let checked = crate::vms::import::check(&lab, "").await;
    sh("ip link del ct0");
    router.wait().unwrap();
    wait_for_problem(&lab, B, Some(("bridge_down", "lost its uplink"))).await;
    assert!(checked.done().contains("cannot tell the uplink of br0"), "{checked:?}");
}

fn make_bridge_with_a_tunnel() {
    make_bridge();
    sh("ip link add tunnel0 up master br0 type veth peer name peer0; ip link set peer0 up");
}

#[tokio::test]
async fn a_second_port_does_not_hide_a_dead_uplink() {
    let Some(lab) = lab_with_bridge(make_bridge_with_a_tunnel).await else { return };
    sh("ip link set switch down");
    wait_for_problem(&lab, B, Some(("bridge_down", "up0 has no carrier"))).await;
    sh("ip link del up0");
    wait_for_problem(&lab, B, Some(("bridge_down", "lost its uplink"))).await;
}

async fn lab_with_uplinks(make_bridge: fn(), uplinks: &str) -> Option<Lab> {
    let name = |config: &mut LabConfig| config.env.push(("STILLPOINT_VM_UPLINK", uplinks.into()));
    lab_with_bridge_and(make_bridge, name).await
}

#[tokio::test]
async fn only_the_named_uplinks_count_and_one_of_them_is_enough() {
    let make = || {
        make_bridge_with_a_tunnel();
        sh("ip link add spare0 master br0 type veth");
    };
    let Some(lab) = lab_with_uplinks(make, "br0=up0, br0=spare0").await else { return };
    let checked = crate::vms::import::check(&lab, "").await;
    assert!(!checked.done().contains("cannot tell"), "{checked:?}");
    sh("ip link del spare0; ip link set up0 nomaster");
    wait_for_problem(&lab, B, Some(("bridge_down", "is not one of its ports"))).await;
    sh("ip link del tunnel0; ip link set up0 master br0");
    wait_for_problem(&lab, B, None).await;
}

#[tokio::test]
async fn a_bridge_that_needs_no_uplink_outlasts_its_containers() {
    let Some(lab) = lab_with_uplinks(make_routed_bridge, "br0=none").await else { return };
    let mut container = start_container().await;
    sh("ip link set br0 down");
    wait_for_problem(&lab, B, Some(("bridge_down", "br0 is down"))).await;
    sh("ip link del ct0; ip link set br0 up");
    wait_for_problem(&lab, B, None).await;
    container.wait().unwrap();
}

#[tokio::test]
async fn a_host_reports_the_mtu_that_its_bridge_and_uplink_carry() {
    let Some(lab) = bridged_lab().await else { return };
    let until_it_is = async |mtu: u32| {
        eventually("the host reports that MTU", async || {
            let offer = serde_json::json!(lab.host(B).await.qemu);
            ensure!(offer["bridge_states"]["br0"]["mtu"] == mtu, "{}", offer["bridge_states"]);
            Ok(())
        })
        .await;
    };
    until_it_is(9000).await;
    // Its VMs still need what it had.
    sh("ip link set up0 nomaster");
    wait_for_problem(&lab, B, Some(("bridge_down", "lost its uplink"))).await;
    until_it_is(9000).await;
    sh("ip link set up0 master br0; ip link set br0 mtu 8000");
    until_it_is(8000).await;
    sh("ip link set up0 mtu 1500");
    until_it_is(1500).await;
}

async fn shell(lab: &Lab, command: &str) -> String {
    crate::vms::backups::shell(lab, "g", command).await
}

async fn create_linux_with_card(lab: &Lab, card: serde_json::Value) {
    let nics = vec![serde_json::from_value(card).unwrap()];
    lab.create(crate::vm_copies::linux(Vm { nics, ..lab.define_vm("g", "shell=1").unwrap() }))
        .await;
}

#[tokio::test]
async fn a_moved_vm_gets_each_broadcast_once() {
    let Some(lab) = bridged_lab().await else { return };
    sh("ip address add 10.9.0.1/24 dev switch");
    let sender = std::net::UdpSocket::bind("10.9.0.1:0").unwrap();
    sender.set_broadcast(true).unwrap();
    // The guest counts those for which it has no socket.
    let send = |count| (0..count).for_each(|_| _ = sender.send_to(b"?", "10.9.0.255:9").unwrap());
    let heard_at_least = async |least: u32| {
        eventually("the guest has heard them", async || {
            let counts = shell(&lab, "grep '^Udp: [0-9]' /proc/net/snmp").await;
            let ignored: u32 = counts.split_whitespace().nth(8).unwrap().parse()?;
            ensure!(ignored >= least, "{counts}");
            Ok(ignored)
        })
        .await
    };
    create_linux_with_card(&lab, serde_json::json!({"bridge": "br0"})).await;
    shell(&lab, "ip link set eth0 up; ip address add 10.9.0.2/24 dev eth0").await;
    let (id, reached) = lab.hold_at(Step::Copying, unhurried("g", B)).await;
    send(100);
    heard_at_least(100).await;
    drop(reached);
    lab.assert_commits(&id).await;
    send(1);
    assert_eq!(heard_at_least(101).await, 101);
}

/// As the guest's kernel has it.
async fn address_of_card(lab: &Lab, boots: u64) -> String {
    crate::vms::status_once(lab, "g", |now| now.boots == boots).await;
    let input = format!("echo boot$(({boots})) $(busybox readlink /sys/class/net/eth0)\n");
    eventually("its shell answers", async || {
        let call =
            stillpoint_api::ConsoleCall { input: input.clone().into(), ..Default::default() };
        let output = lab.api.console("g", call).await?.output;
        sleep(std::time::Duration::from_millis(300)).await;
        let text = String::from_utf8_lossy(&output);
        let answer = text.split_once(&format!("boot{boots} "));
        let path = answer.and_then(|(_, rest)| rest.split_once("/virtio"));
        path.map(|(address, _)| address.to_owned()).ok_or_else(|| anyhow::anyhow!("{text}"))
    })
    .await
}

#[tokio::test]
async fn an_added_disk_leaves_a_card_its_address() {
    let Some(lab) = bridged_lab().await else { return };
    let nics = serde_json::from_value(serde_json::json!([{"bridge": "br0"}])).unwrap();
    let vm = Vm { nics, ..lab.define_vm("g", "shell=1").unwrap() };
    lab.create(crate::vm_copies::linux(vm)).await;
    let address = address_of_card(&lab, 1).await;
    lab.cli("guest shutdown g --force --timeout 1s").await.done();
    lab.cli(&format!("guest set g --add-disk {}", idle_image(&lab, "added"))).await.done();
    lab.cli("guest start g").await.done();
    assert_eq!(address_of_card(&lab, 2).await, address);
    lab.assert_commits(&lab.api.migrate(unhurried("g", B)).await.unwrap().id).await;
}

#[tokio::test]
async fn a_mended_tap_does_not_hold_down_the_mtu_of_a_new_bridge() {
    let Some(lab) = bridged_lab().await else { return };
    sh("ip link set up0 mtu 1500");
    lab.create(with_card(&lab, "g", None)).await;
    sh("ip link del br0; ip link set up0 mtu 9000; ip link add br0 up type bridge");
    wait_until_forwarding("stillpoint0").await;
    sh("ip link set up0 master br0");
    eventually("the bridge has its uplink's MTU", async || {
        let shown = sh("ip link show br0");
        ensure!(shown.contains("mtu 9000"), "{shown}");
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn a_bridge_that_dies_during_a_move_aborts_it() {
    let Some(lab) = bridged_lab().await else { return };
    lab.create(with_card(&lab, "g", None)).await;
    for step in [Step::Copying, Step::FinalPause] {
        let (id, reached) = lab.hold_at(step, unhurried("g", B)).await;
        sh("ip link set up0 down");
        wait_for_problem(&lab, B, Some(("bridge_down", "up0 is down"))).await;
        drop(reached);
        let ended = lab.assert_aborts(&id).await;
        assert!(ended.reason.as_ref().unwrap().contains("up0 is down"), "{ended:?}");
        sh("ip link set up0 up");
        wait_for_problem(&lab, B, None).await;
        lab.assert_tidy().await;
    }
    lab.assert_at("g", A, GuestState::Running).await;
}

#[tokio::test]
async fn a_tap_is_put_back_on_a_new_bridge_and_one_that_cannot_be_is_listed() {
    let Some(lab) = bridged_lab().await else { return };
    lab.create(with_card(&lab, "g", None)).await;
    // A tap that came before the uplink would bring its MTU down to a new bridge's.
    sh("ip link del br0; ip link add br0 up type bridge");
    wait_for_problem(&lab, A, Some(("bridge_down", "lost its uplink"))).await;
    sh("ip link set up0 master br0");
    wait_until_forwarding("stillpoint0").await;
    assert!(sh("ip link show br0").contains("mtu 9000"));

    let dead = lab.fault(FaultKind::Kill, A).await;
    sh("ip link del br0");
    make_bridge();
    lab.recover(dead).await;
    wait_until_forwarding("stillpoint0").await;

    sh("ip link set stillpoint0 down");
    wait_for_problem(&lab, A, Some(("vm_unplugged", "stillpoint0 is down"))).await;
    sh("ip link del stillpoint0");
    wait_for_problem(&lab, A, Some(("vm_unplugged", "deleted"))).await;
    wait_for_problem(&lab, B, None).await;
    lab.assert_commits(&lab.api.migrate(unhurried("g", B)).await.unwrap().id).await;
    wait_for_problem(&lab, A, None).await;
}

#[tokio::test]
async fn an_address_is_one_vms_until_that_is_deleted() {
    let Some(lab) = bridged_lab().await else { return };
    let first = lab.create(with_card(&lab, "first", None)).await;
    let mac = first.vm.unwrap().nics[0].mac.clone().unwrap().to_uppercase();
    let rival = |name, host: &str| {
        let guest = NewGuest { host: Some(host.into()), ..with_card(&lab, name, Some(&mac)) };
        lab.api.create_guest(guest)
    };
    assert!(refused(rival("second", B).await, Code::AlreadyExists).detail.contains("first"));
    lab.cli("guest delete first").await.done();
    let (second, third) = tokio::join!(rival("second", B), rival("third", C));
    assert!(second.is_ok() != third.is_ok(), "{second:?}\n{third:?}");
}

const OWN: &str = "52:54:00:12:34:56";
/// They differ from that in either part of the filter's comparison.
const FORGED: [&str; 2] = ["52:54:00:12:34:99", "52:54:00:99:34:56"];

/// Whether the bridge has seen a frame that the guest sends from that address.
async fn sends_as(lab: &Lab, mac: &str) -> bool {
    sh("ip link set br0 type bridge fdb_flush");
    let send = format!(
        "ip link set eth0 down; ip link set eth0 address {mac}; ip link set eth0 up; \
         ip address add 10.9.0.2/24 dev eth0 2>&-; ping -c 1 -W 2 10.9.0.3"
    );
    shell(lab, &send).await;
    sh("bridge fdb show br br0").contains(mac)
}

#[tokio::test]
async fn a_vm_cannot_send_from_anothers_address() {
    let Some(lab) = bridged_lab().await else { return };
    create_linux_with_card(&lab, serde_json::json!({"bridge": "br0", "mac": OWN})).await;
    let assert_is_filtered = async |forged| {
        assert!(!sends_as(&lab, forged).await, "its forged frame has passed");
        assert!(sends_as(&lab, OWN).await);
    };
    assert_is_filtered(FORGED[0]).await;
    // From here on, only QEMU's announcement can tell the bridge of it.
    shell(&lab, "ip link set eth0 down").await;
    lab.assert_commits(&lab.api.migrate(unhurried("g", B)).await.unwrap().id).await;
    lab.assert_tidy().await;
    eventually("the bridge has heard of the move", async || {
        ensure!(sh("bridge fdb show brport stillpoint1").contains(OWN));
        Ok(())
    })
    .await;
    assert_is_filtered(FORGED[1]).await;
    sh("ip link set stillpoint1 nomaster");
    wait_until_forwarding("stillpoint1").await;
    assert_is_filtered(FORGED[0]).await;
}

#[tokio::test]
async fn a_routers_card_is_not_filtered_and_a_filter_follows_each_change() {
    let Some(lab) = bridged_lab().await else { return };
    let router = serde_json::json!({"bridge": "br0", "mac": OWN, "mac_filter": false});
    create_linux_with_card(&lab, router).await;
    assert!(sends_as(&lab, FORGED[0]).await);
    let changes = [
        (r#""mac_filter":true"#.to_owned(), FORGED[0], false),
        (format!(r#""mac":"{}""#, FORGED[0]), FORGED[0], true),
        (r#""mac_filter":false"#.to_owned(), OWN, true),
    ];
    for (boots, (keys, mac, passes)) in (2..).zip(changes) {
        lab.cli("guest shutdown g --force --timeout 0s").await.done();
        lab.cli(&format!(r#"guest set g --vm {{"nics":[{{"bridge":"br0",{keys}}}]}}"#))
            .await
            .done();
        lab.cli("guest start g").await.done();
        crate::vms::status_once(&lab, "g", |now| now.boots == boots).await;
        assert_eq!(sends_as(&lab, mac).await, passes, "{keys}");
        if boots == 3 {
            assert!(!sends_as(&lab, OWN).await, "a change of the address has ended the filter");
        }
    }
}
