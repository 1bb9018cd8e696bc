//! `init`, `add`, `invite` and `join`.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde_json::Value;

use crate::isolation::until;
use crate::site::Site;

fn opened(invitation: &str) -> Value {
    let encoded = invitation.strip_prefix("stillpoint1-").unwrap();
    serde_json::from_slice(&URL_SAFE_NO_PAD.decode(encoded).unwrap()).unwrap()
}

/// The invitation, with one field changed.
fn forged(invitation: &str, key: &str, value: &str) -> String {
    let mut envelope = opened(invitation);
    envelope[key] = value.into();
    format!("stillpoint1-{}", URL_SAFE_NO_PAD.encode(envelope.to_string()))
}

#[test]
fn an_invitations_id_is_refused_with_other_addresses() {
    let site = crate::keys::two_hosts();
    let invite = |host: u8| {
        let body = format!(r#"{{"request_id": "once", "addresses": ["{}.{host}"]}}"#, site.network);
        site.call(&site.client_token(), "1:7400/v1/hosts/new/invite", Some(&body)).0
    };
    assert_eq!(invite(90), 200);
    assert_eq!(invite(91), 400, "other terms pass");
}

#[test]
fn an_invitation_admits_one_host_to_one_cluster_for_a_while() {
    let mut site = Site::new();
    site.ok("init --address @1 --dir first");
    site.refused("init --address @1 --dir first", 3, "never replaced");
    site.refused("init --address a_b!c --dir other", 2, "neither an IP address nor a DNS name");
    site.refused("add controller --address @2 --dir first --out second", 2, "embedded ledger");
    site.start("controller --config first/controller.toml");
    site.join_and_start("Rack_1", "@11");
    assert!(site.ok("host list").contains("rack=12"));
    site.refused("host --config Rack_1/host.toml --name b", 2, "certificate of host Rack_1");
    site.refused("invite b --address @12 --ttl 8d", 2, "7 days");

    let brief = site.ok("invite b --address @12 --ttl 1s");
    let invitation = site.ok("invite b --address @12");
    let join = |invitation: &str| format!("join {invitation} --dir b");
    site.refused(&join(&invitation[..500]), 2, "damaged or cut short");
    site.ok("init --address @1 --dir other");
    let other_authority = fs::read_to_string(site.path("other/ca.pem")).unwrap();
    site.refused(&join(&forged(&invitation, "ca_pem", &other_authority)), 3, "certificate");
    std::thread::sleep(Duration::from_secs(2));
    site.refused(&join(&brief), 3, "expired");
    let leaked = site.json("invite b --address @12");
    site.ok(&format!("token revoke {}", leaked["id"].as_str().unwrap()));
    site.refused(&join(leaked["invitation"].as_str().unwrap()), 3, "revoked");

    let admin = site.edit_client("token", opened(&invitation)["token"].clone());
    site.refused("host list", 3, "this one has join");
    site.refused("invite c --address @13", 3, "this one has join");
    site.refused(&join(&forged(&invitation, "token", admin.as_str().unwrap())), 3, "only an invit");
    assert_eq!(fs::read_dir(site.path("b")).unwrap().count(), 0);
    assert!(site.ok(&join(&invitation)).starts_with("Joined as b"));
}

#[test]
fn invite_and_join_wait_for_a_ledger_that_is_not_ready() {
    let mut site = Site::new();
    site.ok("init --address @1 --etcd @31,@32,@33 --dir first");
    site.start("controller --config first/controller.toml");
    start_etcd(&mut site);
    site.join_and_start("a", "@11");
    let invitation = site.ok("invite b --address @12");
    // The new controller cannot read the ledger, so it refuses each try at once.
    (0..=3).for_each(|daemon| site.stop(daemon));
    site.start("controller --config first/controller.toml");
    until("it answers", || site.call(&site.client_token(), "1:7400/healthz", None).0 != 0);
    let lines = [format!("join {invitation} --dir b"), "invite c --address @13".into()];
    let waiting = lines.map(|line| {
        let mut command = site.command(&line).stderr(Stdio::piped()).spawn().unwrap();
        let mut first = String::new();
        BufReader::new(command.stderr.as_mut().unwrap()).read_line(&mut first).unwrap();
        assert!(first.contains("has not read the ledger"), "{first}");
        command
    });
    (31..=33).for_each(|member| start_member(&mut site, member));
    for command in waiting {
        let output = command.wait_with_output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
    site.start("host --config b/host.toml");
    site.run("host list --state up --json", |up| up.contains(r#""name":"b""#));
}

#[test]
fn a_host_offers_the_vcpus_that_it_joined_with_unless_they_are_set() {
    let mut site = Site::new();
    site.ok("init --address @1 --dir first");
    site.start("controller --config first/controller.toml");
    let invitation = site.ok("invite a --address @11");
    let join = format!("join {invitation} --dir a --memory 1GiB --vcpus");
    site.refused(&format!("{join} 1000001"), 2, "1000000");
    site.ok(&format!("{join} 3"));
    site.start("host --config a/host.toml");
    site.ok("guest create one");
    site.refused("guest create two --host a", 3, "vcpus");
    assert_eq!(site.json("host set a --vcpus 4")["vcpus"], 4);
    site.ok("guest create two");
    assert_eq!(site.json("host set a --vcpus none")["vcpus"], 3);
}

pub fn start_etcd(site: &mut Site) {
    for member in 31..=33 {
        // On one machine, members dial each other from 127.0.0.1.
        site.ok(&format!(
            "add etcd-member --address @{member},127.0.0.1 --dir first --out {member}"
        ));
        start_member(site, member);
    }
}

pub fn start_member(site: &mut Site, member: u8) {
    let etcd = stillpoint_etcd::find_program().unwrap();
    site.start(&format!(
        "etcd-member --config {member}/etcd-member.toml --etcd {}",
        etcd.display()
    ));
}

#[test]
fn a_rollout_patches_the_hosts_that_carry_etcd_one_at_a_time() {
    let mut site = Site::new();
    site.ok("init --address @21 --etcd @31,@32,@33 --dir first");
    site.start("controller --config first/controller.toml");
    start_etcd(&mut site);
    (31..=33).for_each(|member| site.join_and_start(&format!("h{member}"), &format!("@{member}")));
    // It fails if another runs beside it.
    std::fs::write(site.path("patch"), "mkdir down && sleep 1 && rmdir down").unwrap();
    let output = site.output("rollout start --label rack=12 --max-hosts-down 3 -- sh patch");
    assert!(output.status.success(), "{output:?}");
    assert_eq!(str::from_utf8(&output.stdout).unwrap().matches("is done").count(), 3);
}

#[test]
fn a_fleet_forms_on_etcd_and_outlives_its_first_controller() {
    let mut site = Site::new();
    site.ok("init --address @21 --etcd @31,@32,@33 --dir first");
    site.refused("add etcd-member --address @34 --dir first --out m", 2, "not among");
    site.start("controller --config first/controller.toml");
    start_etcd(&mut site);
    site.ok("add controller --address @22 --dir first --out second");
    site.start("controller --config second/controller.toml");
    site.join_and_start("early", "@41");

    site.stop(0);
    let second = format!("https://{}.22:7400", site.network);
    site.edit_client("api", vec![second]);
    site.join_and_start("late", "@42");
    assert!(site.ok("host list").contains("early"));
}

#[test]
fn a_new_controller_gets_the_operators_own_files_for_etcd() {
    const FILES: [&str; 3] = ["ca.pem", "cert.pem", "key.pem"];
    let site = Site::new();
    site.ok("init --address @1 --etcd @31 --dir first");
    site.ok("init --address @9 --dir theirs");
    let path = |site_name: &str, file| site.path(&format!("{site_name}/controller/etcd/{file}"));
    for file in FILES {
        fs::copy(path("theirs", file), path("first", file)).unwrap();
    }
    let added = site.output("add controller --address @2 --dir first --out second");
    assert!(added.status.success(), "{added:?}");
    for file in FILES {
        assert_eq!(fs::read(path("second", file)).unwrap(), fs::read(path("first", file)).unwrap());
    }
    site.ok("controller --config second/controller.toml --check");
    site.refused("add etcd-member --address @31 --dir first --out m", 2, "an etcd of your own");
}

#[test]
fn labels_that_no_host_may_have_are_refused_before_it_joins() {
    let site = Site::with_controller();
    let invitation = site.ok("invite a --address @11");
    let many = Vec::from_iter((0..33).map(|key| format!("k{key}=v"))).join(",");
    let long = format!("k={}", "v".repeat(999));
    for (labels, cause) in [("rack=1,rack=2", "twice"), (&many, "limit is 32"), (&long, "at most")]
    {
        site.refused(&format!("join {invitation} --dir a --label {labels}"), 2, cause);
        assert!(!site.path("a").exists());
    }
}

#[test]
fn init_replaces_no_other_clusters_client_files() {
    let site = Site::new();
    std::fs::write(site.path("client.json"), "another's").unwrap();
    site.refused("init --address @1 --dir .", 3, "never replaced");
    assert_eq!(std::fs::read(site.path("client.json")).unwrap(), b"another's");
}

#[test]
fn no_host_joins_with_an_invitation_that_it_could_not_work_under() {
    let mut site = Site::with_controller();
    site.join_and_start("a", "@11");
    site.join_and_start("b", "@12");
    let elsewhere = site.ok("invite a --address @77");
    let before = site.ok("invite a --address @11");
    let replaced = site.output(&format!("join {elsewhere} --dir a --replace")).status.code();
    site.stop(1);
    site.ok("host retire a --request-id dead");
    let joined = site.output(&format!("join {before} --dir new")).status.code();
    assert_eq!([replaced, joined], [Some(2), Some(3)]);
}

#[test]
fn a_clients_authority_may_have_a_byte_order_mark_and_stand_beside_others() {
    let mut site = Site::with_controller();
    site.ok("init --address @9 --dir other");
    let [own, other] =
        ["first", "other"].map(|it| std::fs::read_to_string(site.path(it).join("ca.pem")).unwrap());
    for (host, text) in [("11", format!("\u{feff}{own}")), ("12", other + &own)] {
        std::fs::write(site.path("first/ca.pem"), text).unwrap();
        site.join_and_start(&format!("host-{host}"), &format!("@{host}"));
    }
}

#[test]
fn a_token_takes_no_label_twice() {
    let site = Site::new();
    site.ok("init --address @1 --dir first");
    let sign = "token sign job --scope admin --identity first/controller";
    site.refused(&format!("{sign} --label zone=a --label zone=b"), 2, "twice");
}

#[test]
fn a_check_refuses_an_address_that_the_certificate_lacks() {
    let mut site = Site::with_controller();
    site.join_and_start("a", "@11");
    site.ok("host --config a/host.toml --check");
    site.refused("host --config a/host.toml --check --advertise @77:7403", 2, "join --replace");
}
