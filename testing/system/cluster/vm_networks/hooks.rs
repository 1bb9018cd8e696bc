//! Cards that a host's hook plugs in, and the call `activate`.

mod open_bugs;

use std::fs;
use std::os::unix::fs::PermissionsExt;

use rustix::process::Signal;
use serde_json::json;
use tempfile::TempDir;

use super::*;

/// How a hook of a lab begins. A host has its name in its log's path.
pub const PREAMBLE: &str = r#"#!/bin/sh
PATH=$PATH:/usr/sbin:/sbin
host=$(readlink /proc/$$/fd/1 | grep -o 'host-[0-9]' | tail -1)
cd "${0%/*}"
"#;

/// Notes each call, and whether its host's call that hung is still there. A file `hang.HOST` or `fail.HOST`
/// makes `activate` do that, and otherwise it plugs the tap in.
const RECORDING: &str = r#"
! grep -qs sleep /proc/$(cat hung.$host)/cmdline || echo "$1 $host overtakes a call" >>calls
echo "$STILLPOINT_LABELS" >labels.$1
echo "$STILLPOINT_VM" >vm
echo "$STILLPOINT_TAPS" >tap.$host
if [ $1 = activate ]; then
    [ ! -e fail.$host ] || exit 7
    [ ! -e hang.$host ] || { sleep 600 & echo $! >hung.$host; echo "hang $host" >>calls; wait; }
    ip link set $STILLPOINT_TAPS master br0
fi
echo $1 $host $STILLPOINT_GENERATION >>calls
"#;

/// Its hosts have the network `default`, and no bridge.
pub async fn lab_with_hook(folder: &TempDir, script: &str, make_network: fn()) -> Option<Lab> {
    let hook = folder.path().join("hook");
    fs::write(&hook, [PREAMBLE, script].concat()).unwrap();
    fs::set_permissions(&hook, fs::Permissions::from_mode(0o700)).unwrap();
    let adjust = |config: &mut LabConfig| {
        config.vm_bridges.clear();
        config.env.push(("STILLPOINT_VM_HOOK", hook.into()));
        config.env.push(("STILLPOINT_VM_NETWORK", "default".into()));
    };
    lab_with_bridge_and(make_network, adjust).await
}

struct Rig {
    lab: Lab,
    folder: TempDir,
}

impl Rig {
    /// With the VM `g` on A.
    async fn start() -> Option<Self> {
        let folder = tempfile::tempdir().unwrap();
        let rig = Self { lab: lab_with_hook(&folder, RECORDING, make_bridge).await?, folder };
        let card = format!("hook={OWN},port=p1,data=ip=10.9.0.2,mtu=1442,queues=4");
        rig.create("g", &format!("--host {A} --label tenant=shop --nic {card}")).await.done();
        rig.calls_are(&["prepare host-0", "activate host-0 0"]).await;
        Some(rig)
    }

    async fn create(&self, name: &str, flags: &str) -> Ran {
        let disk = idle_image(&self.lab, name);
        let vm = format!("--machine qemu --vcpus 1 --memory 16MiB --disk {disk}");
        self.lab.cli(&format!("guest create {name} {vm} {flags}")).await
    }

    fn read(&self, file: &str) -> String {
        fs::read_to_string(self.folder.path().join(file)).unwrap_or_default().trim().into()
    }

    fn set(&self, file: &str, is_there: bool) {
        let path = self.folder.path().join(file);
        if is_there { fs::write(path, "") } else { fs::remove_file(path) }.unwrap();
    }

    /// Since the last look. Only each host's own calls have an order, so they are listed by host.
    async fn calls_are(&self, expected: &[&str]) {
        eventually("the hook has been called", async || {
            let made = self.read("calls");
            let mut lines = Vec::from_iter(made.lines());
            lines.sort_by_key(|line| line.split(' ').nth(1));
            ensure!(lines == expected, "{lines:?}, and not {expected:?}");
            Ok(())
        })
        .await;
        self.set("calls", false);
    }

    async fn abort_at(&self, destination: &str, id: &str, reached: impl Sized) {
        sh(&format!("ip link set {} down", self.read(&format!("tap.{destination}"))));
        wait_for_problem(&self.lab, destination, Some(("vm_unplugged", "is down"))).await;
        drop(reached);
        self.lab.assert_aborts(id).await;
        wait_for_problem(&self.lab, destination, None).await;
    }

    async fn move_to(&self, host: &str) {
        self.lab
            .assert_commits(&self.lab.api.migrate(unhurried("g", host)).await.unwrap().id)
            .await;
    }
}

#[tokio::test]
async fn a_card_is_activated_wherever_its_vm_comes_to_run_and_nowhere_else() {
    let Some(rig @ Rig { lab, .. }) = &Rig::start().await else { return };
    let card = &serde_json::from_str::<serde_json::Value>(&rig.read("vm")).unwrap()["nics"][0];
    assert_eq!((&card["port"], &card["hook_data"]), (&json!("p1"), &json!(["ip=10.9.0.2"])));
    assert!(sh(&format!("ip link show {}", rig.read("tap.host-0"))).contains("mtu 1442"));
    assert_eq!(rig.read("labels.prepare"), r#"{"tenant":"shop"}"#);

    // Its copy is whole, and then cannot have the VM.
    let (id, reached) = lab.hold_at(Step::Verified, unhurried("g", B)).await;
    rig.abort_at(B, &id, reached).await;
    rig.calls_are(&["prepare host-1", "cleanup host-1"]).await;

    let hold = lab.pause("g").await;
    rig.move_to(C).await;
    rig.calls_are(&["cleanup host-0", "prepare host-2", "activate host-2 1"]).await;
    assert_eq!(rig.read("labels.activate"), r#"{"tenant":"shop"}"#);
    lab.resume("g", hold.epoch).await;

    lab.cli("guest shutdown g --force --timeout 0s").await.done();
    lab.cli("guest set g --label tenant=bank").await.done();
    lab.cli("guest start g").await.done();
    rig.calls_are(&["prepare host-2", "activate host-2 1"]).await;
    assert_eq!(rig.read("labels.prepare"), r#"{"tenant":"bank"}"#);

    lab.guest_processes(Some(C)).iter().for_each(|it| it.signal(Signal::KILL));
    rig.calls_are(&["cleanup host-2"]).await;
    lab.assert_lost("g").await;
    lab.cli(&format!("guest recover g --afresh --host {A}")).await.done();
    rig.calls_are(&["prepare host-0", "activate host-0 0"]).await;
    assert_eq!(rig.read("labels.prepare"), r#"{"tenant":"bank"}"#);

    rig.create("twin", "--nic hook,port=p1").await.assert_fails(3, "g already has the port p1");
    rig.create("stray", "--nic hook:other").await.assert_fails(3, "has no --vm-network other");
}

#[tokio::test]
async fn an_activation_that_hangs_holds_nothing_up_and_ends_before_the_next_call() {
    let Some(rig @ Rig { lab, .. }) = &Rig::start().await else { return };
    rig.set("hang.host-1", true);
    rig.move_to(B).await;
    rig.calls_are(&["cleanup host-0", "prepare host-1", "hang host-1"]).await;
    lab.assert_at("g", B, GuestState::Running).await;
    wait_for_problem(lab, B, Some(("vm_unplugged", "activate takes over"))).await;

    // The call ends before the next host can run the VM, and is repeated if that does not.
    let (id, reached) = lab.hold_at(Step::Verified, unhurried("g", C)).await;
    let call = format!("/proc/{}/cmdline", rig.read("hung.host-1"));
    assert_eq!(fs::read_to_string(call).unwrap_or_default(), "", "it has outlasted the seal");
    rig.abort_at(C, &id, reached).await;
    rig.calls_are(&["hang host-1", "prepare host-2", "cleanup host-2"]).await;

    rig.set("hang.host-2", true);
    rig.move_to(C).await;
    rig.calls_are(&["cleanup host-1", "prepare host-2", "hang host-2"]).await;
    wait_for_problem(lab, B, None).await;

    let _down = lab.fault(FaultKind::Kill, C).await;
    lab.guest_processes(Some(C)).iter().for_each(|it| it.signal(Signal::KILL));
    rig.calls_are(&["cleanup host-2"]).await;
}

#[tokio::test]
async fn an_activation_that_fails_is_listed_and_repeated_without_a_daemon() {
    let Some(rig @ Rig { lab, .. }) = &Rig::start().await else { return };
    rig.set("fail.host-1", true);
    rig.move_to(B).await;
    rig.calls_are(&["cleanup host-0", "prepare host-1"]).await;
    wait_for_problem(lab, B, Some(("vm_unplugged", "activate exited with 7"))).await;
    lab.bounce(FaultKind::Kill, B).await;
    wait_for_problem(lab, B, Some(("vm_unplugged", "activate exited with 7"))).await;

    let down = lab.fault(FaultKind::Kill, B).await;
    rig.set("fail.host-1", false);
    rig.calls_are(&["activate host-1 1"]).await;
    // The guest is silent, and QEMU's own announcements came before its port was open.
    eventually("the bridge has heard of the move", async || {
        ensure!(sh(&format!("bridge fdb show brport {}", rig.read("tap.host-1"))).contains(OWN));
        Ok(())
    })
    .await;
    lab.recover(down).await;
    wait_for_problem(lab, B, None).await;
}
