//! Renewal and rotation, on real daemons.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::Value;

use crate::joining::start_etcd;
use crate::site::Site;

pub const CONTROLLER: &str = "controller --config first/controller.toml";

/// Its daemons are the controller, a and b, and b has the guest web.
pub fn two_hosts() -> Site {
    let mut site = Site::new();
    site.ok("init --address @1 --dir first");
    site.start(CONTROLLER);
    site.join_and_start("a", "@11");
    site.join_and_start("b", "@12");
    site.ok("guest create web --host b --memory 1MiB --request-id web");
    site
}

impl Site {
    fn text(&self, path: &str) -> String {
        fs::read_to_string(self.path(path)).unwrap()
    }

    fn until_changed(&self, path: &str, old: &str) {
        self.run("host list", |_| self.text(path) != old);
    }

    pub fn client_token(&self) -> Value {
        serde_json::from_str::<Value>(&self.text("first/client.json")).unwrap()["token"].take()
    }

    /// Has the client call the API at `MACHINE:PORT` for the time of `work`.
    pub fn calling(&self, server: &str, work: impl FnOnce()) {
        let usual = self.edit_client("api", vec![format!("https://{}.{server}", self.network)]);
        work();
        self.edit_client("api", usual);
    }
}

#[test]
fn the_manuals_commands_replace_every_key_and_a_lost_ledger_undoes_nothing() {
    let mut site = two_hosts();
    site.ok("host cordon a --request-id before");
    let old_tokens = [site.client_token(), site.ok("token create backup --scope holds").into()];
    let old_authority = site.text("first/ca.pem");

    let page = include_str!("../../../docs/keys.md");
    let script = page.split("```").nth(1).unwrap().strip_prefix("sh").unwrap();
    let mut shell = Command::new("/bin/sh");
    shell.args(["-ec", script]).env("STILLPOINT_CONFIG", site.path("first/client.json"));
    let programs = Path::new(env!("CARGO_BIN_EXE_stillpoint")).parent().unwrap();
    let output = shell.env("PATH", programs).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert!(!site.text("first/ca.pem").contains(&old_authority));
    assert_eq!(site.json("keys show")["state"], "settled");
    assert!(site.ok("token list").contains("key dropped"));
    site.run("events --actor admin", |it| {
        it.contains("keys_rotated") && it.contains("keys_dropped")
    });

    site.stop_daemons();
    fs::remove_dir_all(site.path("first/controller-data")).unwrap();
    for daemon in [CONTROLLER, "host --config a/host.toml", "host --config b/host.toml"] {
        site.start(daemon);
    }
    site.ok("guest show web");
    assert_eq!(site.json("host list --host a")["hosts"][0]["cordoned"], true);
    site.join_and_start("c", "@13");
    site.ok("migrate web --to c --request-id away");
    let snapshot = site.json("guest snapshot web");
    site.ok(&format!("snapshot fetch {} -o web.snapshot", snapshot["id"].as_str().unwrap()));
    site.edit_client("token", site.ok("token sign me --scope admin --identity first/controller"));
    site.calling("13:7402", || _ = site.ok("guest show web"));
    for token in old_tokens {
        site.edit_client("token", token);
        for server in ["1:7400", "12:7402", "13:7402"] {
            site.calling(server, || site.refused("guest show web", 3, "has dropped its key"));
        }
    }
}

#[test]
fn a_host_that_is_down_is_named_and_keeps_its_guests_if_it_is_left_out() {
    let mut site = two_hosts();
    site.refused("keys finish", 3, "no such rotation");
    site.refused("keys rotate --without c", 2, "no host in service");
    site.ok("token create backup --scope holds");
    site.stop(2);
    site.refused("keys rotate", 3, "b: cannot reach");
    assert_eq!(site.json("keys show")["key_set"], 0);

    let old_authority = site.text("b/host/ca.pem");
    site.ok("keys rotate --without b");
    site.refused("keys finish", 3, "would stop working: backup.");
    site.refused("keys finish --drop-tokens", 3, "b: cannot reach");
    site.start("host --config b/host.toml");
    site.until_changed("b/host/ca.pem", &old_authority);
    site.calling("12:7402", || _ = site.ok("guest show web"));

    site.stop(3);
    site.ok("keys finish --drop-tokens --without b");
    let invitation = site.ok("invite b --address @12");
    site.ok(&format!("join {invitation} --dir b --replace"));
    site.start("host --config b/host.toml");
    site.ok("migrate web --to a --request-id away");
}

#[test]
fn certificates_renew_themselves_except_a_retired_or_revoked_hosts() {
    let mut site = two_hosts();
    site.join_and_start("c", "@13");
    site.ok("host revoke c");
    site.stop(1);
    site.ok("host retire a --request-id dead");
    site.stop_daemons();
    let files =
        ["a/host", "c/host", "b/host", "first/controller"].map(|it| format!("{it}/key.pem"));
    let before = files.each_ref().map(|file| site.text(file));

    site.start(&format!("{CONTROLLER} --renew-after 1s"));
    let old = site.sign_a_new_token();
    for host in ["a", "c", "b"] {
        site.start(&format!("host --config {host}/host.toml --renew-after 1s"));
    }
    for file in files[2..].iter().cycle().take(6) {
        site.until_changed(file, &site.text(file));
    }
    assert!(files[..2].iter().zip(before).all(|(file, key)| site.text(file) == key));
    // One host cannot vouch for older tokens while the revoked one stays silent.
    let (status, body) = site.call(&old, "1:7400/v1/hosts", None);
    assert!(status == 503 && body.contains("enough others"), "{status} {body}");
    site.calling("12:7402", || _ = site.ok("guest show web"));
}

#[test]
fn every_controller_gets_the_new_keys_and_one_that_is_down_is_named() {
    let mut site = Site::new();
    site.ok("init --address @1 --etcd @31,@32,@33 --dir first");
    site.ok("add controller --address @2 --dir first --out second");
    site.start(CONTROLLER);
    site.start("controller --config second/controller.toml");
    start_etcd(&mut site);
    site.join_and_start("a", "@11");
    site.ok("guest create web --memory 1MiB --request-id web");
    let (second, known) = (format!("{}.2:7401", site.network), site.path("first/controller"));
    let remembers = || fs::read_to_string(known.join("hosts.json"));
    site.run("host list", |_| remembers().is_ok_and(|it| it.contains(&second)));

    site.ok("keys rotate");
    site.stop(1);
    let refusal = || String::from_utf8(site.output("keys finish").stderr).unwrap();
    site.run("host list", |_| refusal().contains(&format!("{second}: cannot reach")));
    site.start("controller --config second/controller.toml");
    site.calling("2:7400", || _ = site.ok("keys finish"));

    site.ok("add controller --address @3 --dir second --out third");
    site.start("controller --config third/controller.toml");
    site.edit_client("api", vec![format!("https://{}.3:7400", site.network)]);
    site.join_and_start("b", "@12");
    site.ok("keys rotate");
    site.ok("keys finish");
    site.calling("1:7400", || _ = site.ok("migrate web --to b --request-id away"));
}
