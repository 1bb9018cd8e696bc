//! What a release stored opens whole. `tests/released/record` made the files with its binary.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::Value;
use stillpoint_lab::{LabConfig, Share};
use stillpoint_transport::pki::Subject;

use crate::isolation::until;
use crate::site::Site;

/// Where the release's nodes were.
const OLD_NETWORK: &str = "127.0.0.6";

fn released(name: &str) -> PathBuf {
    [env!("CARGO_MANIFEST_DIR"), "../../testing/system/released/0.1.0", name].iter().collect()
}

fn text(name: &str) -> String {
    fs::read_to_string(released(name)).unwrap()
}

fn recorded(list: &str) -> Value {
    serde_json::from_str(&text(&format!("{list}.json"))).unwrap()
}

fn unpack_data(into: &Path) {
    let mut tar = Command::new("tar");
    assert!(
        tar.arg("-xzf").arg(released("data.tar.gz")).current_dir(into).status().unwrap().success()
    );
}

/// A controller and host-3 in one folder, with the release's settings and data. Its private keys
/// were not kept, so new ones take their place, in only those files that the release had.
fn restored_site() -> Site {
    let mut site = Site::new();
    site.ok("init --address @1 --dir new");
    site.start("controller --config new/controller.toml");
    let invitation = site.ok("invite host-3 --address @3 --config new/client.json");
    site.ok(&format!("join {invitation} --dir new"));
    site.stop_daemons();
    for file in text("identity-files.txt").lines() {
        let place = site.path("first").join(file);
        fs::create_dir_all(place.parent().unwrap()).unwrap();
        fs::rename(site.path("new").join(file), place).unwrap();
    }
    for file in ["controller.toml", "host.toml"] {
        let settings = text(file).replace(OLD_NETWORK, &format!("{}.", site.network));
        fs::write(site.path("first").join(file), settings).unwrap();
    }
    unpack_data(&site.path("first"));
    site.start("controller --config first/controller.toml");
    site
}

/// As the manual says for a controller that no host answers.
fn restored_site_with_a_new_token() -> Site {
    let site = restored_site();
    until("the controller runs", || site.call(&"".into(), "1:7400/healthz", None).0 == 200);
    site.edit_client("token", site.ok("token sign me --scope admin --identity first/controller"));
    site
}

/// Later builds may add keys. Those in `passing` depend on which hosts answer now.
#[track_caller]
fn assert_has(now: &Value, then: &Value, passing: &[&str]) {
    match (now, then) {
        (Value::Object(_), Value::Object(then)) => {
            for (key, then) in then.iter().filter(|(key, _)| !passing.contains(&key.as_str())) {
                assert_has(&now[key], then, passing);
            }
        }
        (Value::Array(now), Value::Array(then)) if now.len() == then.len() => {
            now.iter().zip(then).for_each(|(now, then)| assert_has(now, then, passing));
        }
        (Value::Number(now), Value::Number(then)) => assert_eq!(now.as_f64(), then.as_f64()),
        _ => assert_eq!(now, then),
    }
}

#[test]
fn the_ledger_has_every_record() {
    let site = restored_site_with_a_new_token();
    for noun in ["guest", "migration", "token"] {
        assert_has(&site.json(&format!("{noun} list")), &recorded(&format!("{noun}s")), &[]);
    }
    assert_has(&site.json("host list"), &recorded("hosts"), &["state", "safe_to_reboot"]);
    assert_eq!(site.json("host list --state retired")["hosts"][0]["name"], "host-5");
    let passing = ["state", "safe_to_reboot", "blockers", "time_left_s"];
    assert_has(&site.json("drain list"), &recorded("drains"), &passing);
    assert_eq!(site.json("drain list --state done")["drains"].as_array().unwrap().len(), 1);
}

#[test]
fn the_usual_token_waits_for_a_host() {
    let site = restored_site();
    until("it names the way out", || {
        let (status, body) = site.call(&site.client_token(), "1:7400/v1/hosts", None);
        assert_ne!(status, 200);
        status == 503 && body.contains("token sign")
    });
}

#[test]
fn a_hosts_unsigned_notes_give_an_empty_ledger_only_its_own_cordon() {
    let mut site = restored_site();
    site.stop_daemons();
    fs::remove_dir_all(site.path("first/controller-data")).unwrap();
    site.start("host --config first/host.toml");
    site.start("controller --config first/controller.toml");
    site.run("host list --state up", |hosts| hosts.contains("host-3"));
    let hosts = site.json("host list")["hosts"].clone();
    assert_eq!((hosts.as_array().unwrap().len(), &hosts[0]["cordoned"]), (1, &true.into()));
    assert_eq!(site.json("drain list")["drains"], Value::Array(Vec::new()));
}

#[test]
fn once_upgraded_a_hosts_notes_refill_an_empty_ledger_and_its_snapshot_runs() {
    let mut site = restored_site_with_a_new_token();
    site.join_and_start("b", "@12");
    let notes = site.path("b/host-data/notes.json");
    let subjects = ["revoked/", "host/host-5", "host/host-3", "drain/"];
    let has_all = |notes: String| subjects.iter().all(|subject| notes.contains(subject));
    site.run("host list", |_| fs::read_to_string(&notes).is_ok_and(has_all));
    site.stop_daemons();
    fs::remove_file(site.path("first/controller/revoked")).unwrap();
    site.start("host --config b/host.toml");
    fs::remove_dir_all(site.path("first/controller-data")).unwrap();
    site.start("host --config first/host.toml");
    site.start("controller --config first/controller.toml");
    site.run("host list --state retired", |hosts| hosts.contains("host-5"));
    site.run("host list --state cordoned", |hosts| hosts.contains("host-3"));
    let blocked = &recorded("drains")["drains"][0]["id"];
    site.ok(&format!("drain show {}", blocked.as_str().unwrap()));
    let revoked = &recorded("tokens")["tokens"][1]["id"];
    site.run("token list", |tokens| tokens.contains(revoked.as_str().unwrap()));

    let snapshots = recorded("snapshots");
    assert_has(&site.json("snapshot list"), &snapshots, &[]);
    let snapshot = &snapshots["snapshots"][0];
    site.ok("host uncordon host-3");
    let restore = format!("snapshot restore {}", snapshot["id"].as_str().unwrap());
    // Both hosts have been down, so they may have missed a create on those that still are.
    site.refused(&format!("{restore} --name again"), 3, "has not heard from host-2, host-4");
    site.ok("host excuse host-2");
    site.ok("host excuse host-4");
    let guest = site.json(&format!("{restore} --name again --state paused"));
    assert_eq!(site.json("guest checksum again")["memory"], snapshot["checksum"]);
    site.ok(&format!("guest resume again --epoch {}", guest["holds"][0]["epoch"]));
    let sum = snapshot["checksum"].as_str().unwrap();
    site.run("guest checksum again", |sums| !sums.contains(sum));
}

#[test]
fn after_an_upgrade_with_hosts_down_a_lost_ledger_makes_new_guests_without_them() {
    let mut site = restored_site_with_a_new_token();

    site.join_and_start("b", "@12");
    let notes = site.path("b/host-data/notes.json");
    let has_all = |notes: String| notes.contains(r#""sector":{"#) && notes.contains("host/host-2");
    site.run("host list", |_| fs::read_to_string(&notes).is_ok_and(has_all));
    site.stop(1);
    fs::remove_dir_all(site.path("first/controller-data")).unwrap();
    site.start("controller --config first/controller.toml");
    site.sign_a_new_token();
    site.ok("guest create new --host b --memory 1MiB");
    assert!(site.ok("host list --state awaited").contains("host-2"));
}

#[test]
fn its_tokens_are_honoured_unless_revoked() {
    let mut site = restored_site();
    fs::copy(released("token.pub"), site.path("first/host/token.pub")).unwrap();
    site.stop_daemons();
    site.start("host --config first/host.toml");
    site.edit_client("api", vec![format!("https://{}.3:7402", site.network)]);
    site.edit_client("token", text("read.jwt"));
    assert_has(&site.json("token show"), &recorded("tokens")["tokens"][0], &[]);
    site.edit_client("token", text("revoked.jwt"));
    site.refused("token show", 3, "revoked");
}

#[test]
fn its_certificates_are_a_hosts_first_generation() {
    let subject = Subject::in_folder(&released("")).unwrap();
    assert_eq!(subject, Subject::host("host-3", 0));
    assert_eq!(subject.revocation_id(), "d4845f9b1452a0cd93555fdea7a4c2b6");
}

#[test]
fn its_history_passes_the_checker() {
    let site = Site::new();
    unpack_data(&site.path(""));
    let history = fs::read_to_string(site.path("history.jsonl")).unwrap();
    let verdict = site.json("lab check history.jsonl");
    assert_eq!(verdict["events"], history.lines().count() - 1);
    assert_eq!(verdict["promises_broken"], Value::Array(Vec::new()));
}

#[test]
fn its_plan_is_read() {
    let site = Site::new();
    fs::copy(released("plan.json"), site.path("plan.json")).unwrap();
    let share = Share { plan: site.path(""), machine: "127.0.0.61".into(), first_host: 0 };
    LabConfig { share: Some(share), ..LabConfig::new(site.path("lab"), "") }.check().unwrap();
}

#[test]
fn a_conversion_to_etcd_keeps_the_event_log() {
    let mut site = Site::new();
    site.ok("init --address @21 --dir first");
    site.start("controller --config first/controller.toml");
    site.join_and_start("a", "@41");
    site.ok("guest create g --memory 1MiB");
    convert_to_etcd(&mut site);
    site.ok("host cordon a --request-id later");
    let events = site.run("events", |events| events.contains("log_began"));
    assert!(events.contains("guest_created"), "the conversion has lost events: {events}");

    // A reader who takes one at a time gets each once, the old ones first.
    let (mut kinds, mut after) = (Vec::new(), String::new());
    while kinds.last().is_none_or(|kind| kind != "host_cordoned") {
        let (_, page) =
            site.call(&site.client_token(), &format!("21:7400/v1/events?limit=1{after}"), None);
        let page: Value = serde_json::from_str(&page).unwrap();
        let Some(next) = page["next"].as_str() else { continue };
        after = format!("&after={next}");
        kinds.push(page["events"][0]["kind"].as_str().unwrap().to_owned());
    }
    kinds.retain(|kind| ["log_began", "guest_created"].contains(&&**kind));
    assert_eq!(kinds, ["log_began", "guest_created", "log_began"]);
}

/// Restarts the controller, which is the daemon `running`. Returns the number of its new run.
fn restart_on(site: &mut Site, running: usize, ledger: &[String]) -> usize {
    site.stop(running);
    let file = site.path("first/controller.toml");
    let mut settings: toml::Table = fs::read_to_string(&file).unwrap().parse().unwrap();
    settings.insert("ledger".into(), ledger.to_vec().into());
    fs::write(file, settings.to_string()).unwrap();
    site.start("controller --config first/controller.toml");
    site.last_daemon()
}

fn members(site: &Site) -> Vec<String> {
    Vec::from_iter((31..=33).map(|it| format!("https://{}.{it}:2379", site.network)))
}

fn begin_conversion(site: &mut Site) -> usize {
    let controller = restart_on(site, 0, &members(site));
    crate::joining::start_etcd(site);
    controller
}

fn until_imported(site: &Site) {
    until("it has imported", || site.path("first/controller-data/ledger.imported").exists());
}

fn convert_to_etcd(site: &mut Site) -> usize {
    let controller = begin_conversion(site);
    until_imported(site);
    controller
}

#[test]
fn a_second_conversion_adds_the_events_since_the_first() {
    let mut site = Site::with_controller();
    site.join_and_start("a", "@41");
    site.ok("guest create early --memory 1MiB --request-id early");
    let on_etcd = convert_to_etcd(&mut site);
    let embedded = restart_on(&mut site, on_etcd, &["embedded".into()]);
    site.ok("guest create late --memory 1MiB --request-id late");
    let etcd = members(&site);
    restart_on(&mut site, embedded, &etcd);
    until_imported(&site);
    let events = site.ok("events --kind guest_created");
    assert_eq!(["early", "late"].map(|name| events.matches(name).count()), [1, 1], "{events}");
}

#[test]
fn a_conversion_keeps_finished_moves_while_the_ledger_has_the_old_format() {
    let mut site = crate::keys::two_hosts();
    let id = site.json("migrate web --to a --max-blackout 20s --request-id move")["id"].take();
    // Hosts give back only a guest's last move.
    site.ok("migrate web --to b --max-blackout 20s --request-id back");
    site.run("migration list --json", |moves| moves.matches(r#""done""#).count() == 2);
    let file = site.path("first/controller.toml");
    let settings = fs::read_to_string(&file).unwrap();
    fs::write(file, format!("upgrade_ledger = \"never\"\n{settings}")).unwrap();
    begin_conversion(&mut site);
    site.run(&format!("migration show {} --json", id.as_str().unwrap()), |shown| {
        serde_json::from_str::<Value>(shown).unwrap()["blackout_ms"].is_f64()
    });
}

#[test]
fn a_conversion_to_etcd_keeps_finished_moves_and_their_counts() {
    let mut site = crate::keys::two_hosts();
    site.ok("rollout start b --max-blackout 20s --request-id night -- true");
    let order = "migrate web --to b --max-blackout 20s --request-id back";
    let id = site.json(order)["id"].take();
    site.run("migration list --json", |moves| moves.matches(r#""done""#).count() == 2);
    convert_to_etcd(&mut site);
    let shown = site.json(&format!("migration show {}", id.as_str().unwrap()));
    assert!(shown["outcome"] == "committed" && shown["blackout_ms"].is_f64(), "{shown}");
    assert_eq!(site.json(order)["id"], id);
    assert_eq!(site.ok("events").matches("migration_committed").count(), 2);
    site.run("rollout list", |rollouts| rollouts.contains("done"));
    let id = site.json("rollout list")["rollouts"][0]["id"].take();
    for command in ["report", "show"] {
        let line = format!("rollout {command} {}", id.as_str().unwrap());
        assert_eq!(site.json(&line)["moved_guests"], 1);
    }
}
