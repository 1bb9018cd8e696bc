//! A host with its default settings, beside a QEMU that is not Stillpoint's.

use std::io::Write;
use std::process::{Command, Stdio};

use crate::keys::CONTROLLER;
use crate::site::Site;

const QEMU: &str = "qemu-system-x86_64";

#[test]
fn a_host_is_not_safe_to_reboot_until_a_foreign_qemu_has_ended() {
    if let Err(cause) = Command::new(QEMU).arg("--version").output() {
        return stillpoint_qemu::probe::leave_out("a foreign QEMU", &cause);
    }
    let mut site = Site::new();
    site.ok("init --address @1 --dir first");
    site.start(CONTROLLER);
    let invitation = site.ok("invite a --address @11");
    site.ok(&format!("join {invitation} --dir a --memory 1GiB"));

    // Its own processes hide other tests' QEMUs from it.
    let mut machine = Command::new("unshare");
    machine.args(["--user", "--map-root-user", "--pid", "--kill-child", "--mount-proc"]);
    let script = format!(
        "{QEMU} -machine none -display none -name stranger -monitor stdio <&3 &
         \"$0\" host --config a/host.toml"
    );
    machine.args(["sh", "-c", &format!("exec 3<&0; {script}"), env!("CARGO_BIN_EXE_stillpoint")]);
    machine.current_dir(site.path("")).stdin(Stdio::piped()).stdout(Stdio::null());
    let mut machine = machine.spawn().unwrap();
    let mut monitor = machine.stdin.take().unwrap();
    site.keep(machine);
    site.run("host list", |hosts| hosts.lines().any(|line| line.starts_with("a ")));

    let drain = site.json("drain a --detach");
    let show = format!("drain show {} --json", drain["id"].as_str().unwrap());
    site.run(&show, |drain| drain.contains("(stranger)"));
    let is_safe = |hosts: &str| {
        let hosts: serde_json::Value = serde_json::from_str(hosts).unwrap();
        hosts["hosts"][0]["safe_to_reboot"].as_bool().unwrap()
    };
    assert!(!is_safe(&site.ok("host list --json")));

    writeln!(monitor, "quit").unwrap();
    site.run("host list --json", is_safe);
}
