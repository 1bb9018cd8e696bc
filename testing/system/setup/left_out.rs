//! Rotations of the keys that a node, or a token, does not follow.

use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use serde_json::Value;
use stillpoint_transport::pki::{CERTIFICATE_FILE, Credentials, KEY_FILE};

use crate::isolation::{Machine, until};
use crate::joining::start_etcd;
use crate::keys::{CONTROLLER, two_hosts};
use crate::site::Site;

pub const SECOND: &str = "controller --config second/controller.toml";

/// Returns the address of the second controller, which is stopped.
pub fn without_its_second_controller() -> (Site, String) {
    let mut site = Site::new();
    site.ok("init --address @1 --etcd @31,@32,@33 --dir first");
    site.ok("add controller --address @2 --dir first --out second");
    site.start(CONTROLLER);
    site.start(SECOND);
    start_etcd(&mut site);
    site.join_and_start("a", "@11");
    site.calling("2:7400", || _ = site.ok("guest create web --memory 1MiB --request-id web"));
    site.stop(1);
    let second = format!("{}.2:7401", site.network);
    (site, second)
}

/// The status and body of one call, with no second try.
pub fn call(network: &str, token: &Value, place: &str, body: Option<&str>) -> (u16, String) {
    let mut curl = std::process::Command::new("curl");
    curl.args(["-sk", "--noproxy", "*", "-w", "\n%{http_code}", "--oauth2-bearer"]);
    curl.arg(token.as_str().unwrap()).arg(format!("https://{network}.{place}"));
    let output = curl.args(body.iter().flat_map(|it| ["--json", it])).output().unwrap();
    let (body, status) = str::from_utf8(&output.stdout).unwrap().rsplit_once('\n').unwrap();
    (status.parse().unwrap(), body.into())
}

impl Site {
    pub fn call(&self, token: &Value, place: &str, body: Option<&str>) -> (u16, String) {
        call(&self.network, token, place, body)
    }

    /// For a ledger that has restarted and heard from too few hosts. Returns the client's old one.
    pub fn sign_a_new_token(&self) -> Value {
        until("the controller has started", || {
            self.call(&"".into(), "1:7400/healthz", None).0 != 0
        });
        self.edit_client(
            "token",
            self.ok("token sign me --scope admin --identity first/controller"),
        )
    }

    fn verdict_on(&self, token: &Value, place: &str) -> u16 {
        let status = std::cell::Cell::new(0);
        until("it judges the token", || {
            status.set(self.call(token, place, None).0);
            matches!(status.get(), 200 | 401)
        });
        status.get()
    }
}

#[test]
fn a_controller_that_missed_the_rotation_takes_no_dropped_token() {
    let (mut site, second) = without_its_second_controller();
    let dropped = site.client_token();
    site.ok(&format!("keys rotate --without {second}"));
    site.ok(&format!("keys finish --without {second} --keep-etcd-authority"));
    site.start(SECOND);
    assert_eq!(site.verdict_on(&dropped, "2:7400/v1/hosts"), 401);
}

#[test]
fn a_controller_that_missed_the_rotation_cannot_read_the_ledger_and_serves_no_dropped_token() {
    let (mut site, second) = without_its_second_controller();
    let dropped = site.client_token();
    site.ok(&format!("keys rotate --without {second}"));
    site.ok(&format!("keys finish --without {second}"));
    site.start(SECOND);
    until("it has given up on etcd", || {
        let (pause, place) = (Some(r#"{"ttl":"1s"}"#), "2:7400/v1/guests/web/pause");
        assert_ne!(site.call(&dropped, place, pause).0, 200, "it takes the token");
        let (status, body) = site.call(&dropped, "2:7400/v1/hosts", None);
        assert_ne!(status, 200, "it takes the token");
        body.contains("has not read the ledger") && body.contains("certificate")
    });
}

#[test]
fn a_node_whose_keys_are_behind_refuses_no_good_token_for_good() {
    let mut site = two_hosts();
    let old = site.client_token();
    site.stop(2);
    site.ok("keys rotate --without b");
    site.stop(0);
    site.start("host --config b/host.toml");
    assert_eq!(site.verdict_on(&old, "12:7402/v1/guests/web"), 200);
    let (status, body) = site.call(&site.client_token(), "12:7402/v1/guests/web", None);
    assert!(status == 503 && body.contains("lacks the key"), "{status} {body}");

    let other = two_hosts();
    other.ok("keys rotate");
    assert_eq!(site.call(&other.client_token(), "12:7402/v1/guests/web", None).0, 401);
}

#[test]
fn snapshots_are_fetched_from_a_host_that_cannot_store_new_keys() {
    let site = two_hosts();
    // The daemon runs on the keys that it has loaded.
    std::fs::rename(site.path("b/host"), site.path("b/away")).unwrap();
    site.ok("keys rotate --without b");
    let snapshot = site.json("guest snapshot web");
    let fetch = format!("snapshot fetch {} -o web.snapshot", snapshot["id"].as_str().unwrap());
    let output = site.output(&fetch);
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn finish_names_a_retired_host_that_may_run_guests_and_no_other() {
    let mut site = two_hosts();
    site.join_and_start("c", "@13");
    site.ok("drain c");
    site.stop(2);
    site.stop(3);
    site.ok("host retire b --has-been-off --request-id b");
    site.ok("host retire c --request-id c");
    site.ok("host recover b --powered-off b --excuse b");
    site.ok("keys rotate");
    site.refused("keys finish", 3, "b: a machine that was retired");
    site.ok("keys finish --without b");
}

#[test]
fn each_console_has_a_token_of_its_own_on_record() {
    let site = two_hosts();
    site.ok("guest create db --memory 1MiB --request-id db");
    let console = |guest: &str| format!("token create alice --scope console --guest {guest}");
    site.ok(&console("db --request-id first"));
    site.refused(&console("web --request-id first"), 2, "used before for another token");
    site.ok(&console("web"));
    site.ok("keys rotate");
    site.ok(&console("web"));
    site.refused("keys finish", 3, "would stop working: alice.");
    site.ok(&console("db"));
    site.ok("keys finish");
}

#[test]
fn a_repeated_rotate_opens_no_other_rotation_even_after_a_lost_ledger() {
    let mut site = two_hosts();
    let rotate =
        |site: &Site, body| site.call(&site.client_token(), "1:7400/v1/keys/rotate", Some(body)).0;
    let first = r#"{"request_id": "once"}"#;
    until("it rotates", || rotate(&site, first) == 200);
    let settled = site.json("keys finish")["key_set"].take();
    site.stop(0);
    std::fs::remove_dir_all(site.path("first/controller-data")).unwrap();
    site.start(CONTROLLER);
    until("the repeat is answered", || rotate(&site, first) == 200);
    assert_eq!(site.json("keys show")["key_set"], settled);
    assert_eq!(rotate(&site, r#"{"request_id": "once", "without": ["a"]}"#), 400);
}

#[test]
fn a_waiting_call_gives_a_revoked_token_nothing() {
    let site = two_hosts();
    let reader = site.json("token create reader --scope read");
    let (_, page) = site.call(&reader["token"], "1:7400/v1/events?limit=1000", None);
    let next = serde_json::from_str::<Value>(&page).unwrap()["next"].take();
    let poll = format!("1:7400/v1/events?wait=60s&host=a&after={}", next.as_str().unwrap());
    std::thread::scope(|scope| {
        let waiting = scope.spawn(|| site.call(&reader["token"], &poll, None));
        // If the call is later still, it is refused all the same.
        std::thread::sleep(std::time::Duration::from_secs(1));
        site.ok(&format!("token revoke {}", reader["id"].as_str().unwrap()));
        site.ok("host cordon a --request-id news");
        let (status, body) = waiting.join().unwrap();
        assert!(status == 401 || !body.contains("cordon"), "{body}");
    });
}

#[test]
fn a_controller_restored_from_before_a_rotation_takes_tokens_that_are_signed_anew() {
    let mut site = two_hosts();
    copy(&site, "first/controller", "copy");
    let old = site.client_token();
    site.ok("keys rotate");
    site.ok("keys finish");
    site.stop_daemons();
    std::fs::remove_dir_all(site.path("first/controller")).unwrap();
    std::fs::copy(site.path("copy/ca.pem"), site.path("first/ca.pem")).unwrap();
    std::fs::rename(site.path("copy"), site.path("first/controller")).unwrap();
    site.start(CONTROLLER);
    assert_eq!(site.verdict_on(&old, "1:7400/v1/hosts"), 401);

    until("it has stored the drop", || site.path("first/controller/revoked").exists());
    site.edit_client("token", site.ok("token sign me --scope admin --identity first/controller"));
    for (host, address) in [("a", "@11"), ("b", "@12")] {
        let invitation = site.ok(&format!("invite {host} --address {address}"));
        site.ok(&format!("join {invitation} --dir {host} --replace"));
        site.start(&format!("host --config {host}/host.toml"));
    }
    site.edit_client("token", site.ok("token create next --scope admin"));
    site.calling("12:7402", || _ = site.ok("guest show web"));
    let snapshot = site.json("guest snapshot web");
    site.ok(&format!("snapshot fetch {} -o web.snapshot", snapshot["id"].as_str().unwrap()));
}

#[test]
fn one_signed_token_rebuilds_a_cluster_from_a_folder_from_before_a_rotation() {
    let mut site = two_hosts();
    until("it has noted a host", || {
        site.path("first/controller/hosts.json").exists()
            && std::fs::read_to_string(site.path("first/controller/hosts.json"))
                .unwrap()
                .contains("holders")
    });
    copy(&site, "first/controller", "copy");
    site.ok("keys rotate");
    site.ok("keys finish");
    site.stop_daemons();
    for lost in ["first/controller", "first/controller-data"] {
        std::fs::remove_dir_all(site.path(lost)).unwrap();
    }
    std::fs::copy(site.path("copy/ca.pem"), site.path("first/ca.pem")).unwrap();
    std::fs::rename(site.path("copy"), site.path("first/controller")).unwrap();
    site.start(CONTROLLER);
    until("it answers", || site.call(&site.client_token(), HOSTS, None).0 >= 400);
    // The id of new keys is a time up to a second ahead.
    std::thread::sleep(std::time::Duration::from_secs(1));

    site.edit_client("token", site.ok("token sign me --scope admin --identity first/controller"));
    assert_ne!(site.json("guest list")["awaited"], Value::Null);
    for (host, address) in [("a", "@11"), ("b", "@12")] {
        let invitation = site.ok(&format!("invite {host} --address {address}"));
        site.ok(&format!("join {invitation} --dir {host} --replace"));
        site.start(&format!("host --config {host}/host.toml"));
        until("the drop is back", || site.path("first/controller/revoked").exists());
    }
    site.ok("guest show web");
}

#[test]
fn a_brief_token_is_no_successor_of_a_lasting_one() {
    let site = two_hosts();
    site.ok("token create ops --scope read");
    site.ok("keys rotate");
    site.ok("token create ops --scope read --ttl 1h");
    site.refused("keys finish", 3, "would stop working: ops.");
}

const HOST_B: &str = "host --config b/host.toml";
const WEB_AT_B: &str = "12:7402/v1/guests/web";

#[test]
fn a_host_that_is_left_out_of_finish_takes_no_dropped_token() {
    let mut site = two_hosts();
    let dropped = site.client_token();
    site.ok("keys rotate");
    site.ok("keys finish --without b");
    site.stop(2);
    site.start(HOST_B);
    assert_eq!(site.verdict_on(&dropped, WEB_AT_B), 401, "it takes the token");
}

/// Once b has dialled a controller, it refuses the token even after a restart with none to dial.
fn assert_b_learns_to_refuse(site: &mut Site, dropped: &Value, status: u16) {
    site.start(HOST_B);
    until("it refuses the token", || {
        let (given, body) = site.call(dropped, WEB_AT_B, None);
        assert_ne!(given, 200, "it takes the token");
        given == status && body.contains("rotation")
    });
    until("it has stored that", || site.path("b/host/shut-out").exists());
    site.stop_daemons();
    site.start(HOST_B);
    until("it has started", || site.call(dropped, "12:7402/healthz", None).0 != 0);
    assert_eq!(site.call(dropped, WEB_AT_B, None).0, status, "it takes the token");
}

#[test]
fn a_host_that_was_down_during_finish_takes_no_dropped_token() {
    let mut site = two_hosts();
    let dropped = site.client_token();
    site.ok("keys rotate");
    site.stop(2);
    site.ok("keys finish --without b");
    site.stop_daemons();
    site.start(HOST_B);
    assert_eq!(site.verdict_on(&site.client_token(), WEB_AT_B), 200);
    assert_eq!(
        site.call(&dropped, WEB_AT_B, None).0,
        503,
        "it takes the token until it has dialled"
    );
    site.stop_daemons();
    site.start(CONTROLLER);
    assert_b_learns_to_refuse(&mut site, &dropped, 401);
    assert_eq!(site.call(&site.client_token(), WEB_AT_B, None).0, 503);
    assert_b_judges_once_it_has_joined_again(&mut site, dropped);
}

#[test]
fn a_host_that_is_left_out_twice_takes_no_token_of_the_keys_in_between() {
    let mut site = two_hosts();
    site.ok("keys rotate");
    let dropped = site.client_token();
    site.stop(2);
    site.ok("keys finish --without b");
    site.ok("keys rotate --without b");
    site.ok("keys finish --without b");
    assert_b_learns_to_refuse(&mut site, &dropped, 503);
}

pub fn copy(site: &Site, from: &str, to: &str) {
    let mut cp = std::process::Command::new("cp");
    assert!(cp.arg("-a").args([site.path(from), site.path(to)]).status().unwrap().success());
}

#[test]
fn a_host_that_got_its_new_certificate_and_missed_the_drop_takes_no_dropped_token() {
    let mut site = two_hosts();
    let dropped = site.client_token();
    site.ok("keys rotate");
    site.stop(2);
    copy(&site, "b", "earlier");
    site.start(HOST_B);
    site.ok("keys finish");
    site.stop_daemons();
    // As if it had died between the two steps of `finish`.
    let read = |path| std::fs::read(site.path(path)).unwrap();
    let mut keyring: Value = serde_json::from_slice(&read("earlier/host/keyring.json")).unwrap();
    keyring["signs_certificates"] = keyring["signs_tokens"].clone();
    std::fs::write(site.path("earlier/host/keyring.json"), keyring.to_string()).unwrap();
    for file in [CERTIFICATE_FILE, KEY_FILE] {
        copy(&site, &format!("b/host/{file}"), "earlier/host");
    }
    std::fs::remove_dir_all(site.path("b")).unwrap();
    std::fs::rename(site.path("earlier"), site.path("b")).unwrap();
    let cluster = Credentials::load(&site.path("b/host")).unwrap().cluster_id();
    stillpoint_supervisor::remove_runtime_folders(&cluster, Some("b")).unwrap();

    site.start(HOST_B);
    assert_eq!(site.verdict_on(&site.client_token(), "12:7402/v1/tokens/self"), 200);
    assert_eq!(site.call(&dropped, "12:7402/v1/tokens/self", None).0, 503, "it takes the token");
}

#[test]
fn a_controller_that_was_left_out_too_brings_no_dropped_token_back() {
    let (mut site, second) = without_its_second_controller();
    let (dropped, host) = (site.client_token(), "host --config a/host.toml");
    site.join_and_start("b", "@12");
    site.stop(5);
    site.ok(&format!("keys rotate --without a,{second}"));
    site.ok(&format!("keys finish --without a,{second}"));
    site.start(host);
    until("it knows that it was left out", || site.path("a/host/shut-out").exists());
    // The second controller cannot read of the drop in the ledger.
    site.stop_daemons();
    site.start(SECOND);
    site.start(host);
    let refusal_at = |server| {
        let (status, body) = site.call(&dropped, &format!("{server}/v1/guests/web"), None);
        assert_ne!(status, 200, "{server} takes the token");
        body
    };
    until("it has had the host judge the token", || refusal_at("2:7400").contains("rotation"));
    assert!(refusal_at("11:7402").contains("rotation"));
}

#[test]
fn a_host_that_was_down_for_the_whole_rotation_takes_no_dropped_token() {
    let mut site = two_hosts();
    let dropped = site.client_token();
    site.stop(2);
    site.ok("keys rotate --without b");
    site.ok("keys finish --without b");
    assert_b_learns_to_refuse(&mut site, &dropped, 503);
    assert_b_judges_once_it_has_joined_again(&mut site, dropped);
}

fn assert_b_judges_once_it_has_joined_again(site: &mut Site, dropped: Value) {
    site.stop_daemons();
    site.start(CONTROLLER);
    site.start("host --config a/host.toml");
    let usual = site.sign_a_new_token();
    site.ok(&format!("join {} --dir b --replace", site.ok("invite b --address @12")));
    site.edit_client("token", usual);
    site.start(HOST_B);
    let verdicts = [dropped, site.client_token()].map(|it| site.verdict_on(&it, WEB_AT_B));
    assert_eq!(verdicts, [401, 200]);
}

#[test]
fn finish_names_a_controller_that_was_added_elsewhere_and_never_started() {
    let (mut site, _) = without_its_second_controller();
    site.ok("add controller --address @3 --dir second --out third");
    site.start(SECOND);
    site.ok("keys rotate");
    let third = format!("{}.3:7401", site.network);
    site.refused("keys finish", 3, &format!("{third}: it was added"));
    site.ok(&format!("keys finish --without {third}"));
    // It has been shut out once and for all.
    site.ok("keys rotate");
    site.ok("keys finish");
}

#[test]
fn under_load_no_node_takes_a_dropped_token_or_refuses_a_good_one_for_good() {
    let (mut site, second) = without_its_second_controller();
    site.start(SECOND);
    site.join_and_start("b", "@12");
    let nodes = ["1:7400", "2:7400", "11:7402", "12:7402"].map(|it| format!("{it}/v1/tokens/self"));
    for without in ["b".into(), format!("b,{second}")] {
        let dropped = site.client_token();
        let (good, is_over) = (Mutex::new(dropped.clone()), AtomicBool::new(false));
        let load = |node: &str| {
            while !is_over.load(SeqCst) {
                let token = good.lock().unwrap().clone();
                let (status, body) = site.call(&token, node, None);
                let is_still_good = token == *good.lock().unwrap();
                assert!(status != 401 || !is_still_good, "{node} refuses a good token: {body}");
            }
        };
        std::thread::scope(|scope| {
            nodes.iter().for_each(|node| _ = scope.spawn(|| load(node)));
            let rotation = scope.spawn(|| {
                site.ok(&format!("keys rotate --without {without}"));
                *good.lock().unwrap() = site.client_token();
                site.ok(&format!("keys finish --without {without}"));
                // Those that were left out come first, before they could find out by themselves.
                for node in nodes.iter().rev() {
                    assert_ne!(site.call(&dropped, node, None).0, 200, "{node} takes the token");
                }
            });
            let outcome = rotation.join();
            is_over.store(true, SeqCst);
            outcome.unwrap();
        });
    }
}

const HOSTS: &str = "1:7400/v1/hosts";

/// All nodes are down, and the controller's folder is from before a revocation. Returns its token.
fn restored_to_before_a_revocation() -> (Site, Value) {
    let mut site = two_hosts();
    let mut revoked = site.json("token create revoked --scope admin");
    until("it has noted both hosts", || {
        let noted = std::fs::read(site.path("first/controller/hosts.json")).unwrap_or_default();
        let noted: Value = serde_json::from_slice(&noted).unwrap_or_default();
        ["a", "b"].iter().all(|host| noted["holders"][host].is_object())
    });
    site.stop(0);
    copy(&site, "first", "copy");
    site.start(CONTROLLER);
    site.ok(&format!("token revoke {}", revoked["id"].as_str().unwrap()));
    site.stop_daemons();
    std::fs::remove_dir_all(site.path("first")).unwrap();
    std::fs::rename(site.path("copy"), site.path("first")).unwrap();
    (site, revoked["token"].take())
}

/// Returns the token that the client had before a new one.
fn start_without_hosts(site: &mut Site, revoked: &Value) -> Value {
    site.start(CONTROLLER);
    until("it has given up waiting for the hosts", || {
        let (status, body) = site.call(revoked, HOSTS, None);
        assert_ne!(status, 200, "it takes the token");
        body.contains("cannot tell whether the token was revoked")
            && (body.contains("is empty") || body.contains("token sign"))
    });
    let fresh = site.ok("token sign me --scope admin --identity first/controller");
    site.edit_client("token", fresh)
}

/// The same, and then starts a wiped host.
fn start_with_a_blank_host(site: &mut Site, revoked: &Value) -> Value {
    let usual = start_without_hosts(site, revoked);
    std::fs::remove_dir_all(site.path("a/host-data")).unwrap();
    let cluster = Credentials::load(&site.path("a/host")).unwrap().cluster_id();
    stillpoint_supervisor::remove_runtime_folders(&cluster, Some("a")).unwrap();
    site.start("host --config a/host.toml");
    site.run("host list --state up --json", |up| up.contains(r#""name":"a""#));
    usual
}

fn assert_only_an_old_host_vouches(mut site: Site, revoked: &Value) {
    let usual = start_with_a_blank_host(&mut site, revoked);
    site.ok("guest create new --host a --memory 1MiB --request-id new");
    site.ok("guest pause new --ttl 1s");
    let (directly, pause) = ("11:7402/v1/guests/new", Some(r#"{"ttl":"1s"}"#));
    let calls = [(HOSTS, None), (directly, None), ("1:7400/v1/guests/new/pause", pause)];
    for (place, body) in calls {
        assert_eq!(site.call(revoked, place, body).0, 503, "a blank host has vouched at {place}");
    }

    site.start(HOST_B);
    for place in [HOSTS, directly] {
        assert_eq!(site.verdict_on(revoked, place), 401, "{place} takes the token");
        assert_eq!(site.verdict_on(&usual, place), 200);
    }
}

#[test]
fn a_controller_on_an_old_disk_refuses_a_revoked_token_while_no_host_is_up() {
    let (site, revoked) = restored_to_before_a_revocation();
    assert_only_an_old_host_vouches(site, &revoked);
}

#[test]
fn a_host_that_joins_a_controller_on_an_old_disk_does_not_vouch_for_a_revoked_token() {
    let (mut site, revoked) = restored_to_before_a_revocation();
    start_without_hosts(&mut site, &revoked);
    // Beside b's guest, a daemon with a new name would be refused as b under another name.
    let machine = Machine::boot(&site, "new");
    site.join("new", "new");
    machine.start(&site, "new", 13, "");
    site.wait_until_up_at("new", 13);
    assert_eq!(site.call(&revoked, HOSTS, None).0, 503, "a new host has vouched for it");
    site.start(HOST_B);
    assert_eq!(site.verdict_on(&revoked, HOSTS), 401, "it takes the token");
}

#[test]
fn a_controller_with_an_old_folder_and_no_ledger_needs_an_old_host_to_vouch_for_a_token() {
    let (site, revoked) = restored_to_before_a_revocation();
    std::fs::remove_dir_all(site.path("first/controller-data")).unwrap();
    assert_only_an_old_host_vouches(site, &revoked);
}

#[test]
fn a_host_that_was_blank_vouches_once_the_ledger_has_had_an_answer() {
    let (mut site, revoked) = restored_to_before_a_revocation();
    let usual = start_with_a_blank_host(&mut site, &revoked);
    let controller = site.last_daemon() - 1;
    site.start(HOST_B);
    assert_eq!(site.verdict_on(&usual, "11:7402/v1/tokens/self"), 200);
    site.stop(site.last_daemon());
    // That takes several heartbeats, of which the first has had the other host filed anew.
    site.run("host list --state silent --json", |silent| silent.contains(r#""name":"b""#));
    site.stop(controller);
    site.start(CONTROLLER);
    assert_eq!(site.verdict_on(&usual, HOSTS), 200);
}

/// Revokes a token while host a `is_told` or is down, and then gives a and the controller older disks.
/// Only b, which stays down, has the revocation then.
fn assert_a_revocation_outlives_all_but_a_silent_host(is_told: bool) {
    let mut site = two_hosts();
    let revoked = site.json("token create revoked --scope read");
    site.stop(0);
    site.stop(1);
    for folder in ["first", "a"] {
        copy(&site, folder, &format!("old-{folder}"));
    }
    site.start(CONTROLLER);
    let revoke = format!("token revoke {}", revoked["id"].as_str().unwrap());
    if is_told {
        site.start("host --config a/host.toml");
        site.ok(&revoke);
    }
    until("b has the revocation", || {
        site.output(&revoke);
        site.call(&revoked["token"], WEB_AT_B, None).0 == 401
    });
    site.stop_daemons();
    for folder in ["first", "a"] {
        std::fs::remove_dir_all(site.path(folder)).unwrap();
        std::fs::rename(site.path(&format!("old-{folder}")), site.path(folder)).unwrap();
    }
    let cluster = Credentials::load(&site.path("a/host")).unwrap().cluster_id();
    stillpoint_supervisor::remove_runtime_folders(&cluster, Some("a")).unwrap();
    site.start(CONTROLLER);
    site.start("host --config a/host.toml");
    let usual = site.sign_a_new_token();
    site.run("host list --state up --json", |up| up.contains(r#""name":"a""#));
    site.ok("guest create new --host a --memory 1MiB --request-id new");
    let (status, body) = site.call(&revoked["token"], HOSTS, None);
    assert!(status == 503 && body.contains("enough others"), "it takes the token: {status} {body}");

    site.start(HOST_B);
    assert_eq!([&revoked["token"], &usual].map(|it| site.verdict_on(it, HOSTS)), [401, 200]);
}

#[test]
fn a_failed_revocation_outlives_an_old_ledger_while_half_of_the_hosts_are_silent() {
    assert_a_revocation_outlives_all_but_a_silent_host(false);
}

#[test]
fn a_revocation_outlives_old_disks_of_the_controller_and_of_the_only_host_that_answers() {
    assert_a_revocation_outlives_all_but_a_silent_host(true);
}

/// The manual's way out, if no other host will ever return.
#[test]
fn without_its_list_of_hosts_such_a_controller_waits_for_none() {
    let (mut site, revoked) = restored_to_before_a_revocation();
    std::fs::remove_dir_all(site.path("first/controller-data")).unwrap();
    let usual = start_with_a_blank_host(&mut site, &revoked);
    until("it names the host", || site.call(&usual, HOSTS, None).1.contains("b, which only hosts"));
    site.stop(site.last_daemon() - 1);
    std::fs::remove_file(site.path("first/controller/hosts.json")).unwrap();
    site.start(CONTROLLER);
    for place in [HOSTS, "11:7402/v1/tokens/self"] {
        assert_eq!(site.verdict_on(&usual, place), 200);
    }
}

#[test]
fn a_host_that_missed_the_whole_rotation_takes_no_dropped_token_before_it_has_dialled() {
    let mut site = two_hosts();
    let dropped = site.client_token();
    // It succeeds durably only once b knows of its neighbour.
    site.run("guest suspend web --request-id stop --json", |it| it.contains(r#""durable":true"#));
    site.stop(2);
    site.ok("keys rotate --without b");
    site.ok("keys finish --without b");
    site.stop(0);
    assert_b_learns_to_refuse(&mut site, &dropped, 503);
}
