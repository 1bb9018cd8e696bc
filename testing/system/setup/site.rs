//! A cluster's machines, on this one.

use std::fs;
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use stillpoint_transport::pki::Credentials;
use tempfile::TempDir;

/// Folders that stand for machines, each with a loopback address of its own.
pub struct Site {
    root: TempDir,
    pub network: String,
    daemons: Vec<Child>,
    /// Keeps other tests off the network.
    _claim: TcpListener,
}

impl Site {
    pub fn new() -> Self {
        let claim = |number| {
            let network = format!("127.0.{number}");
            Some((TcpListener::bind(format!("{network}.0:7399")).ok()?, network))
        };
        let (_claim, network) = (1..=255).find_map(claim).expect("a network is free");
        Self { root: tempfile::tempdir().unwrap(), network, daemons: Vec::new(), _claim }
    }

    /// In `line`, `@N` is the address of machine N.
    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_stillpoint"));
        command.args(line.replace('@', &format!("{}.", self.network)).split(' '));
        command.current_dir(&self.root).env("STILLPOINT_CONFIG", "first/client.json");
        // As in a lab, this machine's own VMs are none of these hosts' business.
        command.env("STILLPOINT_FOREIGN_VMS", "ignore");
        command
    }

    pub fn output(&self, line: &str) -> Output {
        self.command(line).output().unwrap()
    }

    /// Tries until the daemons are up.
    pub fn run(&self, line: &str, is_done: impl Fn(&str) -> bool) -> String {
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

    pub fn ok(&self, line: &str) -> String {
        self.run(line, |_| true)
    }

    pub fn json(&self, line: &str) -> Value {
        serde_json::from_str(&self.ok(&format!("{line} --json"))).unwrap()
    }

    pub fn path(&self, path: &str) -> PathBuf {
        self.root.path().join(path)
    }

    pub fn refused(&self, line: &str, code: i32, complaint: &str) {
        let Output { status, stderr, .. } = self.output(line);
        let stderr = String::from_utf8_lossy(&stderr);
        assert!(status.code() == Some(code) && stderr.contains(complaint), "{status}: {stderr}");
    }

    pub fn start(&mut self, line: &str) {
        self.keep(self.command(line).stderr(Stdio::null()).spawn().unwrap());
    }

    /// It ends with the site.
    pub fn keep(&mut self, daemon: Child) {
        self.daemons.push(daemon);
    }

    pub fn join_and_start(&mut self, name: &str, address: &str) {
        let invitation = self.ok(&format!("invite {name} --address {address}"));
        self.ok(&format!("join {invitation} --dir {name} --memory 1GiB --label rack=12"));
        self.start(&format!("host --config {name}/host.toml"));
        self.run("host list", |hosts| hosts.contains(name));
    }

    /// Daemons are numbered as they were started.
    pub fn last_daemon(&self) -> usize {
        self.daemons.len() - 1
    }

    pub fn pid_of(&self, daemon: usize) -> u32 {
        self.daemons[daemon].id()
    }

    pub fn stop(&mut self, daemon: usize) {
        let _ = self.daemons[daemon].kill();
        let _ = self.daemons[daemon].wait();
    }

    pub fn stop_daemons(&mut self) {
        (0..self.daemons.len()).for_each(|daemon| self.stop(daemon));
    }

    /// Sets one key of the client's file, and returns what it was.
    pub fn edit_client(&self, key: &str, value: impl Into<Value>) -> Value {
        let path = self.path("first/client.json");
        let mut client: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        let old = std::mem::replace(&mut client[key], value.into());
        fs::write(path, client.to_string()).unwrap();
        old
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        self.stop_daemons();
        let Ok(controller) = Credentials::load(&self.path("first/controller")) else { return };
        let guests = stillpoint_supervisor::find_guests(&controller.cluster_id(), None);
        for pid in guests.into_iter().filter_map(|pid| Pid::from_raw(pid as i32)) {
            let _ = kill_process(pid, Signal::KILL);
        }
        let _ = stillpoint_supervisor::remove_runtime_folders(&controller.cluster_id(), None);
    }
}
