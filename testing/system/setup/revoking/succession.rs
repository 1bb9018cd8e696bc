//! A name passes from a retired or drained machine to one successor.

use std::fs;
use std::process::Stdio;

use serde_json::{Value, json};
use stillpoint_http::{Client, ClientConfig, Revoke};

use crate::isolation::{Machine, until};
use crate::site::Site;

/// Host a on a machine of its own with a guest, and host b.
fn site() -> (Site, Machine) {
    let mut site = Site::with_controller();
    site.join("a", "a");
    let machine = Machine::boot(&site, "first");
    machine.start(&site, "a", 11, "");
    site.ok("guest create vm --host a --memory 1MiB");
    site.join_and_start("b", "@21");
    (site, machine)
}

fn site_with_a_retired() -> (Site, Machine) {
    let (site, machine) = site();
    machine.stop_daemon();
    site.ok("host retire a --has-been-off");
    (site, machine)
}

#[test]
fn of_joins_that_share_one_invitation_for_a_retired_name_one_succeeds() {
    let (site, _retired) = site_with_a_retired();
    let invitation = site.ok("invite a --address @12");
    let join = |number| {
        let mut join = site.command(&format!("join {invitation} --dir new-{number}"));
        join.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
    };
    let joins: Vec<_> = (0..8).map(join).collect();
    let statuses = joins.into_iter().map(|mut join| join.wait().unwrap());
    assert_eq!(statuses.filter(|status| status.success()).count(), 1);
}

#[tokio::test]
async fn a_revocation_that_a_join_has_overtaken_shuts_out_the_joiner() {
    let (site, _retired) = site_with_a_retired();
    let api = Client::new(&ClientConfig::load(&site.path("first/client.json")).unwrap()).unwrap();
    let generation = api.certification("a").await.unwrap().generation;
    site.join("a", "new");
    let joiners = api.certification("a").await.unwrap().generation;
    for _repeat in 0..2 {
        let revoke = Revoke { generation, unlisted: false, request_id: None };
        assert_eq!(api.revoke_host("a", revoke).await.unwrap().generation, joiners + 1);
    }
}

#[test]
fn a_join_on_the_wrong_host_spends_nothing() {
    let (site, _retired) = site_with_a_retired();
    let invitation = site.ok("invite a --address @12");
    site.refused(&format!("join {invitation} --dir b --replace"), 2, "this is host b");
    assert_eq!(site.host("a")["state"], "retired");
    assert!(site.output(&format!("join {invitation} --dir new")).status.success());
}

#[test]
fn a_new_key_is_given_whatever_the_line_ends_of_the_inviters_authority() {
    let site = Site::with_controller();
    site.join("a", "a");
    let pem = fs::read_to_string(site.path("first/ca.pem")).unwrap();
    fs::write(site.path("first/ca.pem"), pem.trim_end().replace('\n', "\r\n")).unwrap();
    let invitation = site.ok("invite a --address @11");
    let joined = site.output(&format!("join {invitation} --dir a --replace"));
    assert!(joined.status.success(), "{joined:?}");
}

#[test]
fn a_repeated_retirement_spares_the_successor() {
    let (site, retired) = site();
    retired.stop_daemon();
    site.ok("host retire a --has-been-off --request-id once");
    site.join("a", "new");
    let successor = Machine::boot(&site, "successor");
    successor.start(&site, "new", 12, "");
    site.ok("guest create db --host a --memory 1MiB");
    successor.stop_daemon();
    let repeat = site.json("host retire a --has-been-off --request-id once");
    assert!(repeat["state"] != "retired" && repeat["gave_up"].is_null(), "{repeat}");
    let told = site.ok("host retire a --has-been-off --request-id once");
    assert!(told.starts_with("a is not retired"), "{told}");
}

#[test]
fn a_retired_machine_stays_out_with_its_guests_though_the_ledger_is_lost() {
    let (mut site, retired) = site_with_a_retired();
    restart_with_an_empty_ledger(&mut site, |_| {});
    site.run("host list --state retired", |hosts| hosts.contains("\na "));
    site.join("a", "new");
    retired.start(&site, "new", 11, "");
    retired.wait_for_log("still runs guests from before");
    let guests = site.json("guest list")["guests"].take();
    assert!(guests[0]["unconfirmed"] == json!(true) && guests[1].is_null(), "{guests}");
    assert_eq!(site.host("a")["guests"], 0);

    let rebooted = Machine::boot(&site, "first");
    drop(retired);
    rebooted.start(&site, "new", 11, "");
    site.wait_until_up_at("a", 11);
}

#[test]
fn a_retired_machine_with_a_new_key_deletes_its_guests_through_its_own_api() {
    for keeps_its_folder in [true, false] {
        let (site, retired) = site_with_a_retired();
        let invitation = site.ok("invite a --address @11");
        let (dir, flag) = if keeps_its_folder { ("a", " --replace") } else { ("new", "") };
        site.ok(&format!("join {invitation} --dir {dir}{flag}"));
        retired.start(&site, dir, 11, "");
        retired.wait_for_log("still runs guests from before");

        let controller = site.edit_client("api", [format!("https://{}.11:7402", site.network)]);
        site.ok("guest delete vm");
        site.edit_client("api", controller);
        site.wait_until_up_at("a", 11);
    }
}

#[test]
fn a_ledger_from_before_a_retirement_lets_the_successor_in() {
    let (mut site, first) = site();
    site.stop(0);
    let mut copy = std::process::Command::new("cp");
    copy.arg("-a").arg(site.path("first/controller-data")).arg(site.path("old"));
    assert!(copy.status().unwrap().success());
    site.start("controller --config first/controller.toml");
    // So the old disk has another boot than the one that is retired.
    let rebooted = Machine::boot(&site, "first");
    drop(first);
    rebooted.start(&site, "a", 11, "");
    site.run("guest list --state lost", |lost| lost.contains("vm"));
    rebooted.stop_daemon();
    site.ok("host retire a --has-been-off");
    site.join("a", "new");

    site.stop(2);
    fs::remove_dir_all(site.path("first/controller-data")).unwrap();
    fs::rename(site.path("old"), site.path("first/controller-data")).unwrap();
    site.start("controller --config first/controller.toml");
    let successor = Machine::boot(&site, "successor");
    successor.start(&site, "new", 12, "");
    site.wait_until_up_at("a", 12);
    site.run("guest list --state lost", |lost| lost.contains("vm"));
}

#[test]
fn recovering_a_host_that_died_with_the_ledger_fails_after_its_reinstall_too() {
    let (mut site, first) = site();
    let notes = site.path("b/host-data/notes.json");
    until("b carries a", || fs::read_to_string(&notes).is_ok_and(|it| it.contains("host/a")));
    site.stop(0);
    drop(first);
    fs::remove_dir_all(site.path("first/controller-data")).unwrap();
    site.start("controller --config first/controller.toml");
    site.ok("host retire a --has-been-off");
    site.join("a", "new");
    let successor = Machine::boot(&site, "successor");
    successor.start(&site, "new", 12, "");
    site.wait_until_up_at("a", 12);
    let mut code = None;
    until("it is answered", || {
        code = site.output("host recover a").status.code();
        code != Some(3)
    });
    assert_eq!(code, Some(1), "it finds nothing lost");

    // A later loss is the successor's, and all of that is known.
    site.ok("guest create db --host a --memory 1MiB");
    let notes = site.path("new/host-data/notes.json");
    until("it is noted", || fs::read_to_string(&notes).is_ok_and(|it| it.contains("\"db\"")));
    let rebooted = Machine::boot(&site, "successor");
    drop(successor);
    rebooted.start(&site, "new", 12, "");
    site.run("guest list --state lost", |lost| lost.contains("db"));
    until("the host is known again", || site.host("a")["guests_unknown"] == false);
    site.refused("host recover a --powered-off a", 1, "vm may have been deleted");
    site.run("guest list --state lost", |lost| !lost.split_whitespace().any(|it| it == "db"));
    site.ok("host recover a --powered-off a --include-maybe-deleted");
}

#[test]
fn a_drained_host_keeps_its_name_through_a_reinstall_and_a_restart_of_the_ledger() {
    let (mut site, old) = site();
    site.ok("drain a");
    let reinstalled = Machine::boot(&site, "reinstalled");
    drop(old);
    site.stop(0);
    site.start("controller --config first/controller.toml");
    site.join("a", "new");
    reinstalled.start(&site, "new", 12, "");
    site.wait_until_up_at("a", 12);
}

#[test]
fn a_reinstalled_machine_keeps_its_name_if_the_ledger_is_lost_as_it_returns_to_service() {
    let (mut site, old) = site();
    site.ok("drain a");
    let reinstalled = Machine::boot(&site, "reinstalled");
    drop(old);
    site.join("a", "new");
    reinstalled.start(&site, "new", 12, "");
    site.wait_until_up_at("a", 12);
    site.ok("host uncordon a");
    restart_with_an_empty_ledger(&mut site, |_| {});
    site.wait_until_up_at("a", 12);
}

#[test]
fn a_retired_machine_stays_out_with_its_guests_after_a_spare_has_had_its_name() {
    let (site, retired) = site_with_a_retired();
    site.join("a", "new");
    let spare = Machine::boot(&site, "spare");
    spare.start(&site, "new", 12, "");
    site.wait_until_up_at("a", 12);
    spare.stop_daemon();
    site.join("a", "again");
    retired.start(&site, "again", 11, "");
    retired.wait_for_log("still runs guests from before");
    assert!(site.ok("guest list --state lost").contains("vm"));
}

fn restart_with_an_empty_ledger(site: &mut Site, meanwhile: impl FnOnce(&Site)) {
    site.stop(0);
    fs::remove_dir_all(site.path("first/controller-data")).unwrap();
    meanwhile(site);
    site.start("controller --config first/controller.toml");
}

const KNOWN_HOSTS: &str = "first/controller/hosts.json";

/// What the controller keeps beside its keys, once that has host a at this rank.
fn known_hosts_at(site: &Site, rank: u64) -> Value {
    let read = || serde_json::from_slice(&fs::read(site.path(KNOWN_HOSTS)).ok()?).ok();
    let has_rank = |known: Value| known["retirements"]["a"]["version"]["rank"] == rank;
    until("the controller has kept it", || read().is_some_and(has_rank));
    read().unwrap()
}

#[test]
fn a_controllers_old_folder_gives_a_replaced_host_no_cordon_back() {
    let (mut site, old) = site();
    site.ok("host cordon a");
    old.stop_daemon();
    site.ok("host retire a --has-been-off");
    site.join("a", "new");
    let backup = known_hosts_at(&site, 2);
    let spare = Machine::boot(&site, "spare");
    spare.start(&site, "new", 12, "");
    site.wait_until_up_at("a", 12);
    site.ok("host uncordon a");
    for _night in 0..20 {
        site.ok("host cordon a");
        site.ok("host uncordon a");
    }
    restart_with_an_empty_ledger(&mut site, |site| {
        fs::write(site.path(KNOWN_HOSTS), backup.to_string()).unwrap();
    });
    site.wait_until_up_at("a", 12);
    assert_eq!(site.host("a")["cordons"], json!([]));
}

#[test]
fn a_controllers_old_folder_does_not_keep_out_the_only_host() {
    let mut site = Site::with_controller();
    site.join_and_start("a", "@11");
    site.stop(1);
    site.ok("host retire a");
    let backup = known_hosts_at(&site, 1);
    site.ok(&format!("join {} --dir a --replace", site.ok("invite a --address @11")));
    site.start("host --config a/host.toml");
    site.ok("guest create vm --memory 1MiB");
    restart_with_an_empty_ledger(&mut site, |site| {
        fs::write(site.path(KNOWN_HOSTS), backup.to_string()).unwrap();
    });
    assert_eq!(site.json("guest show vm")["state"], "running");
}

#[test]
fn a_retirement_that_noted_no_guests_asks_for_word_after_a_spare_has_joined() {
    let (mut site, old) = site();
    old.stop_daemon();
    site.stop(0);
    // The mark is as 0.3.0 writes it.
    let value = json!({ "stamp": 1, "retired": true }).to_string();
    let entry =
        json!({ "subject": "host/a", "version": { "rank": 1, "stamp": 1 }, "value": value });
    fs::write(site.path(KNOWN_HOSTS), json!({ "retirements": { "a": entry } }).to_string())
        .unwrap();
    site.start("controller --config first/controller.toml");
    site.run("guest list --state lost", |guests| guests.contains("vm"));
    site.join("a", "new");
    let spare = Machine::boot(&site, "spare");
    spare.start(&site, "new", 12, "");
    site.wait_until_up_at("a", 12);
    site.refused("guest recover vm --afresh", 3, "--powered-off a");
    site.ok("guest recover vm --afresh --powered-off a");
}

#[test]
fn a_retired_machine_that_has_rebooted_and_joined_again_needs_no_word() {
    let (site, retired) = site_with_a_retired();
    let rebooted = Machine::boot(&site, "first");
    drop(retired);
    site.ok(&format!("join {} --dir a --replace", site.ok("invite a --address @11")));
    rebooted.start(&site, "a", 11, "");
    site.wait_until_up_at("a", 11);
    let recovery = site.output("guest recover vm --afresh");
    assert!(recovery.status.success(), "{recovery:?}");
}
