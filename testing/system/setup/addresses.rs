//! Machines whose addresses change under a running daemon.

use std::process::{Command, Stdio};

use crate::isolation::until;
use crate::site::Site;

/// Runs the calling test again with a network of its own, and says if this is there.
fn has_own_network(test: &str) -> bool {
    if std::process::id() == 1 {
        ip("link set lo up");
        return true;
    }
    let mut again = Command::new("unshare");
    again.args(["--map-root-user", "--net", "--pid", "--kill-child", "--mount-proc"]);
    again.arg(std::env::current_exe().unwrap()).args(["--exact", test, "--nocapture"]);
    let output = again.stderr(Stdio::inherit()).output().unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(report.contains("ok. 1 passed"), "{report}");
    false
}

fn ip(line: &str) {
    let status = Command::new("ip").args(line.split(' ')).status().expect("iproute2 is installed");
    assert!(status.success(), "ip {line}");
}

#[test]
fn a_host_carries_a_member_whose_address_came_after_its_daemon() {
    if !has_own_network("addresses::a_host_carries_a_member_whose_address_came_after_its_daemon") {
        return;
    }
    // The member can listen there, although no interface has the address yet.
    ip("route add local 10.9.0.5 dev lo");
    let (mut site, etcd) = (Site::new(), stillpoint_etcd::find_program().unwrap());
    site.ok("init --address @1 --etcd 10.9.0.5 --dir first");
    site.ok("add etcd-member --address 10.9.0.5,127.0.0.1 --dir first --out member");
    site.start(&format!("etcd-member --config member/etcd-member.toml --etcd {}", etcd.display()));
    site.start("controller --config first/controller.toml");
    site.join_and_start("a", "@11");
    site.ok("drain a");
    assert_eq!(site.host("a")["safe_to_reboot"], true);

    ip("address add 10.9.0.5/32 dev lo");
    until("the only member's host is not safe", || site.host("a")["safe_to_reboot"] == false);
    until("the ledger is given as the cause", || {
        let plan = site.output("drain a --dry-run --json").stdout;
        String::from_utf8_lossy(&plan).contains("the ledger would have no majority")
    });
}
