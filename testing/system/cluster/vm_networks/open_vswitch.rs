//! The package's hook, on Open vSwitch's userspace datapath. Each host has a bridge of that switch.

mod open_bugs;

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::path::Path;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use serde_json::json;

use super::hooks::lab_with_hook;
use super::*;
use crate::vms::backups::shell;

const HOOK: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/hooks/openvswitch.py");

/// Its files are in the folder, and it ends with this.
struct Switch<'a> {
    folder: &'a Path,
    daemons: Vec<Child>,
}

impl<'a> Switch<'a> {
    fn start(folder: &'a Path) -> Self {
        let mut switch = Self { folder, daemons: Vec::new() };
        switch.sh("ovsdb-tool create db");
        switch.spawn("ovsdb-server db --remote=punix:db.sock");
        // Without that, it would pass on frames whose checksums their sender has left to its card.
        let offloads = "set Open_vSwitch . other_config:userspace-tso-enable=true";
        switch.sh(&format!("ovs-vsctl --retry --timeout=60 --no-wait init -- {offloads}"));
        switch.spawn("ovs-vswitchd --disable-system");
        let bridge = |name| format!("-- add-br {name} -- set Bridge {name} datapath_type=netdev");
        let patch = |from, to| {
            let (port, peer) = (format!("{from}.{to}"), format!("{to}.{from}"));
            format!(
                "-- add-port {from} {port} -- set Interface {port} type=patch options:peer={peer}"
            )
        };
        let hosts =
            [A, B, C].map(|it| [bridge(it), patch(it, "core"), patch("core", it)].join(" "));
        let (core, hosts) = (bridge("core"), hosts.join(" "));
        switch.sh(&format!("ovs-vsctl --timeout=60 {core} {hosts} -- add-port core up0 tag=20"));
        switch
    }

    fn script(&self, line: &str) -> String {
        format!("cd {:?}; export OVS_RUNDIR=$PWD PATH=$PATH:/usr/sbin; {line}", self.folder)
    }

    fn sh(&self, line: &str) -> String {
        sh(&self.script(line))
    }

    fn spawn(&mut self, line: &str) {
        let script = self.script(&format!("exec {line} -vconsole:emer -vsyslog:off"));
        self.daemons.push(Command::new("sh").args(["-ec", &script]).spawn().unwrap());
    }

    /// The bridge of each interface that has this id.
    fn bridges_with(&self, port: &str) -> String {
        let find = format!("--bare --columns=name find Interface external_ids:iface-id={port}");
        // A cleanup may remove one between the two questions.
        let ask = "ovs-vsctl iface-to-br $tap || echo gone";
        self.sh(&format!("taps=$(ovs-vsctl {find}); for tap in $taps; do {ask}; done"))
    }
}

impl Drop for Switch<'_> {
    fn drop(&mut self) {
        self.daemons.iter_mut().for_each(|daemon| _ = (daemon.kill(), daemon.wait()));
    }
}

/// Has numbers echoed on one connection, until the sender is dropped and once more. Returns the
/// longest wait.
fn converse(connection: TcpStream, until: mpsc::Receiver<()>) -> Duration {
    connection.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let (mut answers, mut longest) = (BufReader::new(&connection).lines(), Duration::ZERO);
    for number in 0.. {
        let rest = until.recv_timeout(Duration::from_millis(5));
        let asked_at = Instant::now();
        (&connection).write_all(format!("{number}\n").as_bytes()).unwrap();
        assert_eq!(answers.next().unwrap().unwrap(), number.to_string());
        longest = longest.max(asked_at.elapsed());
        if rest == Err(mpsc::RecvTimeoutError::Disconnected) {
            break;
        }
    }
    longest
}

#[tokio::test]
async fn vms_on_open_vswitch_drain_with_their_connections() {
    let folder = tempfile::tempdir().unwrap();
    let script = format!(
        r#"STILLPOINT_VM=$(echo "$STILLPOINT_VM" | sed 's/"network":"default"/"network":"'$host'"/g')
        OVS_RUNDIR=$PWD exec {HOOK:?} $1"#
    );
    let address = || _ = sh("ip link set switch mtu 1442; ip address add 10.9.0.1/24 dev switch");
    let Some(lab) = &lab_with_hook(&folder, &script, address).await else { return };
    let switch = Switch::start(folder.path());
    // As a reboot of the host leaves one.
    let mark = format!("external_ids:stillpoint-bridge={A}");
    switch.sh(&format!("ovs-vsctl add-port {A} sp-old -- set Interface sp-old {mark}"));

    let start = async |name: &str, number: u8, queues: u8| {
        let card = json!({
            "network": "default", "port": name, "vlan": 20, "mtu": 1442, "queues": queues,
            "mac": format!("52:54:00:00:00:0{number}"),
        });
        let nics = vec![serde_json::from_value(card).unwrap()];
        let vm = crate::vm_copies::linux(Vm { nics, ..lab.define_vm(name, "shell=1").unwrap() });
        lab.create(NewGuest { name: name.into(), vcpus: queues.min(2).into(), ..vm }).await;
        let serve = format!(
            "ip link set eth0 up; ip address add 10.9.0.{number}/24 dev eth0; \
             nc -ll -p 7 -e cat >&- 2>&- & cd /sys/class/net/eth0; cat mtu; ls queues"
        );
        let seen = shell(lab, name, &serve).await;
        let connect = async || Ok(TcpStream::connect(format!("10.9.0.{number}:7"))?);
        let connection = eventually("the guest serves", connect).await;
        let (go_on, until) = mpsc::channel();
        (seen, (go_on, std::thread::spawn(move || converse(connection, until))))
    };
    let ((one, first), (many, second)) = tokio::join!(start("one", 2, 1), start("many", 3, 4));
    assert!(one.ends_with("1442 rx-0 tx-0"), "{one}");
    assert!(many.ends_with("1442 rx-0 rx-1 tx-0 tx-1"), "{many}");

    for (from, to, avoid) in [(A, B, C), (B, C, A)] {
        let (hosts, avoid) = (vec![from.into()], vec![avoid.into()]);
        let drain =
            NewDrain { hosts, avoid, max_blackout: Some(unit("20s")), ..Default::default() };
        lab.wait_for_drain(&lab.api.start_drain(drain).await.unwrap().id, DrainState::Done).await;
        eventually("only the new host has their ports", async || {
            let found = ["one", "many"].map(|port| switch.bridges_with(port));
            ensure!(found.iter().all(|bridges| bridges.trim() == to), "{found:?}");
            let left =
                switch.sh(&format!("ovs-vsctl list-ports {from}; ovs-ofctl dump-flows {from}"));
            ensure!(!left.contains("sp-") && !left.contains("drop"), "{left}");
            Ok(())
        })
        .await;
    }
    for (go_on, client) in [first, second] {
        drop(go_on);
        eprintln!("a client has waited for at most {:?}", client.join().unwrap());
    }

    // The next QEMU takes over queues that the last one had detached.
    lab.cli("guest shutdown many --force --timeout 0s").await.done();
    lab.cli("guest start many").await.done();
    crate::vms::status_once(lab, "many", |now| now.boots == 2).await;
    for (mac, passes) in [("52:54:00:00:00:07", false), ("52:54:00:00:00:03", true)] {
        let send = format!(
            "ip link set eth0 down; ip link set eth0 address {mac}; ip link set eth0 up; \
             ip address add 10.9.0.3/24 dev eth0 2>&-; ping -c 2 -W 2 10.9.0.1"
        );
        switch.sh(&format!("ovs-appctl -t $PWD/ovs-vswitchd.*.ctl fdb/flush {C}"));
        shell(lab, "many", &send).await;
        let heard = switch.sh(&format!("ovs-appctl -t $PWD/ovs-vswitchd.*.ctl fdb/show {C}"));
        assert_eq!(heard.contains(mac), passes, "{heard}");
    }
}
