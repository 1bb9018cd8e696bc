//! Forms clusters as an operator does, with `init`, `add`, `invite` and `join`.

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde_json::Value;
use tempfile::TempDir;

/// Folders that stand for machines, each with a loopback address of its own.
struct Site {
    root: TempDir,
    network: String,
    daemons: Vec<Child>,
}

impl Site {
    fn new() -> Self {
        let network = format!("127.0.{}", rand::random_range(1..=255));
        Self { root: tempfile::tempdir().unwrap(), network, daemons: Vec::new() }
    }

    /// In `line`, `@N` is the address of machine N.
    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_stillpoint"));
        command.args(line.replace('@', &format!("{}.", self.network)).split(' '));
        command.current_dir(&self.root).env("STILLPOINT_CONFIG", "first/client.json");
        command
    }

    fn output(&self, line: &str) -> Output {
        self.command(line).output().unwrap()
    }

    /// Tries until the daemons are up.
    fn run(&self, line: &str, is_done: impl Fn(&str) -> bool) -> String {
        let began = Instant::now();
        loop {
            let output = self.output(line);
            let printed = str::from_utf8(&output.stdout).unwrap().trim();
            if output.status.success() && is_done(printed) {
                return printed.into();
            }
            assert!(began.elapsed() < Duration::from_secs(60), "{line}: {output:?}");
            std::thread::sleep(Duration::from_millis(100));
        }
    }

    fn ok(&self, line: &str) -> String {
        self.run(line, |_| true)
    }

    fn refused(&self, line: &str, code: i32, complaint: &str) {
        let Output { status, stderr, .. } = self.output(line);
        let stderr = String::from_utf8_lossy(&stderr);
        assert!(status.code() == Some(code) && stderr.contains(complaint), "{status}: {stderr}");
    }

    fn start(&mut self, line: &str) {
        self.daemons.push(self.command(line).stderr(Stdio::null()).spawn().unwrap());
    }

    fn join_and_start(&mut self, name: &str, address: &str) {
        let invitation = self.ok(&format!("invite {name} --address {address}"));
        self.ok(&format!("join {invitation} --dir {name} --memory 1GiB --label rack=12"));
        self.start(&format!("host --config {name}/host.toml"));
        self.run("host list", |hosts| hosts.contains(name));
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        for daemon in &mut self.daemons {
            let _ = daemon.kill();
            let _ = daemon.wait();
        }
    }
}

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

fn edit_client(path: &Path, key: &str, value: Value) -> Value {
    let mut client: Value = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
    let old = std::mem::replace(&mut client[key], value);
    fs::write(path, client.to_string()).unwrap();
    old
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
    let other_authority = fs::read_to_string(site.root.path().join("other/ca.pem")).unwrap();
    site.refused(&join(&forged(&invitation, "ca_pem", &other_authority)), 3, "certificate");
    std::thread::sleep(Duration::from_secs(2));
    site.refused(&join(&brief), 3, "expired");
    let leaked: Value = serde_json::from_str(&site.ok("invite b --address @12 --json")).unwrap();
    site.ok(&format!("token revoke {}", leaked["id"].as_str().unwrap()));
    site.refused(&join(leaked["invitation"].as_str().unwrap()), 3, "revoked");

    let client = site.root.path().join("first/client.json");
    let admin = edit_client(&client, "token", opened(&invitation)["token"].clone());
    site.refused("host list", 3, "this one has join");
    site.refused("invite c --address @13", 3, "this one has join");
    site.refused(&join(&forged(&invitation, "token", admin.as_str().unwrap())), 3, "only an invit");
    assert_eq!(fs::read_dir(site.root.path().join("b")).unwrap().count(), 0);
    assert!(site.ok(&join(&invitation)).starts_with("Joined as b"));
}

#[test]
fn a_fleet_forms_on_etcd_and_outlives_its_first_controller() {
    let mut site = Site::new();
    let etcd = stillpoint_etcd::find_program().unwrap();
    site.ok("init --address @21 --etcd @31,@32,@33 --dir first");
    site.refused("add etcd-member --address @34 --dir first --out m", 2, "not among");
    site.start("controller --config first/controller.toml");
    for member in 31..=33 {
        // On one machine, members dial each other from 127.0.0.1.
        site.ok(&format!(
            "add etcd-member --address @{member},127.0.0.1 --dir first --out {member}"
        ));
        site.start(&format!(
            "etcd-member --config {member}/etcd-member.toml --etcd {}",
            etcd.display()
        ));
    }
    site.ok("add controller --address @22 --dir first --out second");
    site.start("controller --config second/controller.toml");
    site.join_and_start("early", "@41");

    site.daemons[0].kill().unwrap();
    let second = format!("https://{}.22:7400", site.network);
    edit_client(&site.root.path().join("first/client.json"), "api", vec![second].into());
    site.join_and_start("late", "@42");
    assert!(site.ok("host list").contains("early"));
}
