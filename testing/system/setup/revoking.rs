//! `host revoke` and `join --replace`.

mod succession;

use std::fs;
use std::time::Duration;

use crate::site::Site;

/// Hosts a and b, and a guest on a.
fn site() -> Site {
    let mut site = Site::new();
    site.ok("init --address @1 --dir first");
    site.start("controller --config first/controller.toml");
    site.join_and_start("a", "@11");
    site.join_and_start("b", "@12");
    site.ok("guest create vm --host a --memory 1MiB");
    site
}

/// Starts a daemon with a copy of a's first key, at another address.
fn start_thief(site: &mut Site) {
    let elsewhere = "--listen @66:7403 --advertise @66:7403 --api-listen @66:7402";
    site.start(&format!("host --config a/host.toml --identity stolen --data-dir x {elsewhere}"));
}

fn assert_stays_silent(site: &Site) {
    site.run("host list --state silent", |hosts| hosts.contains("\na "));
    std::thread::sleep(Duration::from_secs(3));
    assert_eq!(site.json("host list --host a")["hosts"][0]["state"], "silent");
}

#[test]
fn a_revoked_host_is_cut_off_until_it_has_a_new_key_and_keeps_its_guests() {
    let mut site = site();
    let pid = site.json("guest show vm")["pid"].clone();
    let early = site.ok("invite a --address @11");
    site.refused("host revoke typo", 3, "no host");
    assert_eq!(site.json("host revoke a")["generation"], 1);
    assert_stays_silent(&site);
    site.refused("guest pause vm", 3, "revoked");
    assert!(site.ok("token list").contains("a     certificate"));

    let replace = |invitation: &str| format!("join {invitation} --dir a --replace");
    let key = || fs::read(site.path("a/host/key.pem")).unwrap();
    let old_key = key();
    site.refused(&replace(&early), 3, "revoked since");
    site.refused(&replace(&site.ok("invite b --address @11")), 2, "this is host a");
    assert_eq!(key(), old_key);
    site.ok(&replace(&site.ok("invite a --address @11")));
    site.stop(1);
    site.start("host --config a/host.toml");
    assert_eq!(site.json("guest show vm")["pid"], pid);
    site.ok("migrate vm --to b");
    site.ok("migrate vm --to a");

    assert_eq!(site.json("host revoke a")["generation"], 2);
    assert_stays_silent(&site);
    site.ok("host retire a --has-been-off");
}

#[test]
fn a_stolen_key_stays_out_though_the_ledger_is_lost() {
    let mut site = site();
    fs::rename(site.path("a/host"), site.path("stolen")).unwrap();
    site.ok("host revoke a");
    site.stop(1);
    // Host b hears of it with its next heartbeat.
    site.run("host list --state silent", |hosts| hosts.contains("\na "));
    start_thief(&mut site);
    assert_stays_silent(&site);

    site.stop(0);
    fs::remove_dir_all(site.path("first/controller-data")).unwrap();
    site.start("controller --config first/controller.toml");
    site.run("token list", |tokens| tokens.contains("revoked"));
    site.run("host list --state up", |hosts| hosts.contains("\nb ") && !hosts.contains("\na "));
}

#[test]
fn the_advice_of_an_unfinished_revocation_spares_the_new_key() {
    let mut site = site();
    site.stop(2);
    let refusal = String::from_utf8(site.output("host revoke a").stderr).unwrap();
    let advice = refusal.split('`').nth(1).and_then(|it| it.strip_prefix("stillpoint "));
    let advice = advice.unwrap_or_else(|| panic!("it names no command: {refusal}"));
    site.ok(&format!("join {} --dir a --replace", site.ok("invite a --address @11")));
    site.refused(advice, 3, advice);
    site.start("host --config b/host.toml");
    site.ok(advice);
    site.stop(1);
    site.start("host --config a/host.toml");
    site.ok("migrate vm --to b");
}
