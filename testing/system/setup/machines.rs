//! A host is one machine.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixDatagram;
use std::time::Duration;

use crate::isolation::{Machine, until};
use crate::site::Site;

/// Host a on a machine of its own at address 11, with a guest.
fn site() -> (Site, Machine) {
    let site = Site::with_controller();
    site.join("a", "a");
    let machine = Machine::boot(&site, "first");
    machine.start(&site, "a", 11, "");
    site.ok("guest create vm --host a --memory 1MiB");
    (site, machine)
}

fn is_lost(site: &Site, guest: &str) -> bool {
    site.ok("guest list --state lost").contains(guest)
}

/// For host a, whose daemon is stopped and whose guest runs.
fn assert_not_safe(site: &Site) {
    // It is in force, though the call fails if no machine is there to store it.
    site.ok("host list");
    let cordon = site.output("host cordon a");
    let is_unstored = String::from_utf8_lossy(&cordon.stderr).contains("no host has stored it");
    assert!(cordon.status.success() || is_unstored, "{cordon:?}");
    site.run("host list --state silent", |hosts| hosts.contains("\na "));
    assert_eq!(site.host("a")["cordoned"], true);
    assert!(site.host("a")["safe_to_reboot"] == false && !is_lost(site, "vm"));
}

#[test]
fn a_clone_gets_the_name_neither_from_a_live_host_nor_from_a_silent_one() {
    let (site, first) = site();
    let pid = site.json("guest show vm")["pid"].clone();
    // It has the first one's key, machine id and the very same data folder.
    let clone = Machine::boot(&site, "clone");
    clone.start(&site, "a", 12, "");
    clone.wait_for_log("a is another machine");
    site.wait_until_up_at("a", 11);

    first.stop_daemon();
    assert_not_safe(&site);
    clone.stop_daemon();
    clone.start(&site, "a", 12, "");
    clone.wait_for_log("is silent and may still run guests");
    assert_not_safe(&site);

    first.start(&site, "a", 11, "");
    assert_eq!(site.json("guest show vm")["pid"], pid);
}

#[test]
fn a_machine_that_takes_over_a_hosts_address_is_not_believed() {
    let (site, first) = site();
    first.stop_daemon();
    site.join("a", "again");
    let second = Machine::boot(&site, "second");
    second.start(&site, "again", 11, "");
    second.wait_for_log("a is another machine");
    assert_not_safe(&site);
}

#[test]
fn a_host_stays_itself_through_restarts_reboots_new_addresses_and_lost_folders() {
    let (site, mut machine) = site();
    let pid = site.json("guest show vm")["pid"].clone();
    machine.stop_daemon();
    fs::remove_dir_all(site.path("a/host-data")).unwrap();
    machine.start(&site, "a", 12, "");
    site.wait_until_up_at("a", 12);
    assert_eq!(site.json("guest show vm")["pid"], pid);

    for (address, loses_folder) in [(12, false), (12, true), (13, false)] {
        // Until it is gone its namespace's number is taken, so this one's differs.
        let rebooted = Machine::boot(&site, "first");
        drop(std::mem::replace(&mut machine, rebooted));
        if loses_folder {
            fs::remove_dir_all(site.path("a/host-data")).unwrap();
        }
        machine.start(&site, "a", address, "");
        until("the guest is lost", || is_lost(&site, "vm"));
        site.wait_until_up_at("a", address);
        site.ok("guest delete vm");
        site.ok("guest create vm --host a --memory 1MiB");
    }
}

#[test]
fn two_machines_with_guests_under_one_name_are_flagged_and_both_drained() {
    let (mut site, first) = site();
    first.stop_daemon();
    site.stop(0);
    fs::remove_dir_all(site.path("first/controller-data")).unwrap();
    fs::remove_file(site.path("first/controller/hosts.json")).unwrap();
    site.start("controller --config first/controller.toml");
    site.join("a", "again");
    let second = Machine::boot(&site, "second");
    second.start(&site, "again", 12, "");
    site.ok("guest create other --host a --memory 1MiB");
    site.join_and_start("b", "@21");

    first.start(&site, "a", 11, "");
    until("a is flagged", || site.host("a")["problems"][0]["code"] == "second_machine");
    assert_eq!(site.host("a")["state"], "up");
    site.refused("guest create more --host a --memory 1MiB", 3, "second machine");

    // While the first cannot be asked, emptying the second is not enough.
    first.stop_daemon();
    site.refused("drain a --wait-blocked 1s", 1, "second machine");
    assert_eq!(site.json("guest show other")["host"], "b");
    assert_eq!(site.host("a")["safe_to_reboot"], false);

    first.start(&site, "a", 11, "");
    until("a is safe", || site.host("a")["safe_to_reboot"] == true);
    assert_eq!(site.json("guest show vm")["host"], "b");
    assert_eq!(site.host("a")["problems"], serde_json::json!([]));
}

fn until_the_controller_keeps_a(site: &Site) {
    let file = site.path("first/controller/hosts.json");
    until("a is kept", || fs::read_to_string(&file).is_ok_and(|it| it.contains("holder/a")));
}

#[test]
fn a_lost_ledger_gives_a_silent_hosts_name_to_no_other_machine() {
    let (mut site, first) = site();
    let pid = site.json("guest show vm")["pid"].clone();
    site.join("a", "again");
    until_the_controller_keeps_a(&site);
    first.stop_daemon();
    site.stop(0);
    fs::remove_dir_all(site.path("first/controller-data")).unwrap();
    site.start("controller --config first/controller.toml");
    let second = Machine::boot(&site, "second");
    second.start(&site, "again", 12, "");
    let is_up =
        || String::from_utf8_lossy(&site.output("host list --state up").stdout).contains("\na ");
    until("it is judged", || second.log().contains("a is another machine") || is_up());
    assert!(!is_up(), "the second machine has the name");
    assert!(!site.output("drain a").status.success(), "the name is called safe");

    first.start(&site, "a", 11, "");
    assert_eq!(site.json("guest show vm")["pid"], pid);
}

#[test]
fn a_carrier_tells_a_lost_ledger_which_machine_has_a_silent_hosts_name() {
    for is_carrier_late in [false, true] {
        let (mut site, first) = site();
        let pid = site.json("guest show vm")["pid"].clone();
        site.join_and_start("b", "@21");
        site.join("a", "again");
        let notes = site.path("b/host-data/notes.json");
        until("b carries a", || fs::read_to_string(&notes).is_ok_and(|it| it.contains("host/a")));
        until_the_controller_keeps_a(&site);
        first.stop_daemon();
        site.stop_daemons();
        fs::remove_dir_all(site.path("first/controller-data")).unwrap();
        // So that only the carrier knows.
        fs::remove_file(site.path("first/controller/hosts.json")).unwrap();
        site.start("controller --config first/controller.toml");
        site.sign_a_new_token();
        let second = Machine::boot(&site, "second");
        let is_refused = || second.log().contains("a is another machine");
        if is_carrier_late {
            second.start(&site, "again", 12, "");
            site.wait_until_up_at("a", 12);
            site.start("host --config b/host.toml");
            until("the second machine is refused", is_refused);
        } else {
            site.start("host --config b/host.toml");
            site.wait_until_up_at("b", 21);
            second.start(&site, "again", 12, "");
            let is_up = || site.host("a")["state"] == "up";
            until("it is judged", || is_refused() || is_up());
            assert!(!is_up(), "the second machine has the name");
        }
        site.ok("host cordon a");
        let a = site.host("a");
        assert!(a["state"] == "silent" && a["awaited"] == true && a["safe_to_reboot"] == false);
        site.refused("guest show vm", 3, "has not heard from a");

        first.start(&site, "a", 11, "");
        assert_eq!(site.json("guest show vm")["pid"], pid);
    }
}

#[test]
fn a_machine_cannot_be_renamed_over_its_guests() {
    let (site, machine) = site();
    machine.stop_daemon();
    site.join("b", "b");
    machine.start(&site, "b", 12, "--data-dir a/host-data");
    machine.wait_for_log("is the folder of host a");
    // A new folder says nothing, and neither does one of 0.2.1.
    machine.start(&site, "b", 11, "");
    machine.wait_for_log("has the address of a, whose guests still run");
    assert!(site.host("b").is_null());
}

#[test]
fn a_machine_cannot_be_renamed_over_its_guests_at_a_new_address_either() {
    let (site, machine) = site();
    machine.stop_daemon();
    site.join("b", "b");
    machine.start(&site, "b", 12, "");
    until("b is judged", || machine.log().contains("whose guests") || !site.host("b").is_null());
    assert!(site.host("b").is_null(), "it could be called safe to reboot");
    site.ok("host retire a --has-been-off");
    site.wait_until_up_at("b", 12);
}

#[test]
fn a_reinstalled_machine_takes_a_retired_name_and_the_retired_one_stays_out() {
    let (mut site, retired) = site();
    site.join_and_start("b", "@21");
    let early = site.ok("invite a --address @12");
    retired.stop_daemon();
    site.ok("host retire a --has-been-off");
    site.refused(&format!("join {early} --dir early"), 3, "retired since");
    assert_eq!(site.host("a")["state"], "retired");

    // A new key alone does not bring back guests that were given up.
    site.join("a", "new");
    retired.start(&site, "new", 11, "");
    retired.wait_for_log("still runs guests from before");
    retired.stop_daemon();
    assert!(is_lost(&site, "vm"));

    let reinstalled = Machine::boot(&site, "reinstalled");
    reinstalled.start(&site, "new", 12, "--data-dir empty");
    site.wait_until_up_at("a", 12);
    site.ok("guest create fresh --host a --memory 1MiB");
    site.ok("migrate fresh --to b");

    for loses_ledger in [false, true] {
        if loses_ledger {
            site.stop(0);
            fs::remove_dir_all(site.path("first/controller-data")).unwrap();
            site.start("controller --config first/controller.toml");
            site.wait_until_up_at("a", 12);
        }
        fs::write(retired.file("log"), "").unwrap();
        retired.start(&site, "a", 11, "");
        retired.wait_for_log("revoked");
        retired.stop_daemon();
        site.wait_until_up_at("a", 12);
    }
    site.ok("migrate fresh --to a");
}

#[test]
fn a_repaired_machine_comes_back_with_its_snapshots() {
    let (mut site, broken) = site();
    site.join_and_start("b", "@21");
    let id = site.json("guest snapshot vm")["id"].as_str().unwrap().to_owned();
    let repaired = Machine::boot(&site, "first");
    drop(broken);
    site.ok("host retire a --has-been-off");
    repaired.start(&site, "a", 11, "");
    repaired.wait_for_log("a has been retired");
    repaired.stop_daemon();

    let invitation = site.ok("invite a --address @11");
    site.ok(&format!("join {invitation} --dir a --replace"));
    repaired.start(&site, "a", 11, "");
    site.run("snapshot list", |listed| listed.contains(&id));
    assert_eq!(site.json(&format!("snapshot restore {id} --name again"))["host"], "a");

    // In another host's folder, its name would send every call to a.
    let file = format!("{id}.snapshot");
    fs::rename(site.path("a/host-data").join(&file), site.path("b/host-data").join(file)).unwrap();
    let list = site.json("snapshot list");
    assert_eq!(list["snapshots"], serde_json::json!([]));
    assert!(list["unlisted"][0]["detail"].to_string().contains("named for another host"), "{list}");
}

#[test]
fn settings_are_checked_without_a_start_and_a_start_is_reported_to_systemd() {
    let site = Site::with_controller();
    site.join("a", "a");
    site.ok("controller --config first/controller.toml --check");
    site.ok("host --config a/host.toml --check");
    site.refused("host --config a/host.toml --check --name b", 2, "has the certificate of");
    site.refused("controller --config first/controller.toml --check --ledger etcd", 2, "etcd");
    assert!(!site.path("a/host-data").exists());

    let systemd = UnixDatagram::bind(site.path("notify")).unwrap();
    systemd.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let journal = fs::File::create(site.path("journal")).unwrap();
    let stream = journal.metadata().map(|it| format!("{}:{}", it.dev(), it.ino())).unwrap();
    // Nothing listens there, which is worth a warning.
    let mut daemon = site.command("host --config a/host.toml --controller @99:7401");
    daemon.env("NOTIFY_SOCKET", site.path("notify")).env("JOURNAL_STREAM", stream).stderr(journal);
    let mut daemon = daemon.spawn().unwrap();
    let mut message = [0; 16];
    let length = systemd.recv(&mut message);
    let has = |priority: &str, words: &str| {
        let log = fs::read_to_string(site.path("journal")).unwrap();
        log.lines().any(|line| line.starts_with(priority) && line.contains(words))
    };
    until("both are logged", || has("<6>", "has started") && has("<4>", "no controller"));
    daemon.kill().unwrap();
    daemon.wait().unwrap();
    assert_eq!(&message[..length.unwrap()], b"READY=1\n");
}
