//! One node's daemon process.

use std::ffi::OsString;
use std::fs::File;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::process::{Child, Command};
use tokio::runtime::Handle;

use crate::addresses::Address;
use crate::cores::Berth;
use crate::{Node, Process};

/// How much of a log explains a failed start.
const LOG_LINES: usize = 10;

pub struct Daemon {
    /// Without a pid.
    pub node: Node,
    pub address: Address,
    pub log: PathBuf,
    berth: Berth,
    lives: Mutex<Lives>,
}

#[derive(Default)]
struct Lives {
    latest: Option<Process>,
    earlier_cpu_time: Duration,
}

impl Daemon {
    pub fn new(node: Node, address: Address, log: PathBuf, berth: Berth) -> Self {
        Self { node, address, log, berth, lives: Mutex::default() }
    }

    pub fn start(&self, env: &[(&str, OsString)]) -> Result<()> {
        let log = File::options().create(true).append(true).open(&self.log)?;
        let mut command = Command::new(&self.node.argv[0]);
        command
            .args(&self.node.argv[1..])
            .envs(env.iter().cloned())
            // Ctrl-C is for the lab, which then ends its nodes in order.
            .process_group(0)
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log);
        let mut child = spawn_at(&self.berth, &mut command)
            .with_context(|| format!("cannot start {}", self.node.name))?;
        self.lives.lock().latest = child.id().and_then(Process::find);
        // Whoever kills it expects its pid to disappear.
        tokio::spawn(async move { child.wait().await });
        Ok(())
    }

    pub fn process(&self) -> Option<Process> {
        let latest = self.lives.lock().latest;
        latest.filter(|process| !process.is_gone())
    }

    /// The daemon and its children. While an etcd member catches up, etcd is its child.
    pub fn family(&self) -> Vec<Process> {
        self.process().into_iter().flat_map(|own| [own].into_iter().chain(own.children())).collect()
    }

    /// Hands the process over to be killed, and keeps its CPU time.
    pub fn take_process(&self) -> Option<Process> {
        let mut lives = self.lives.lock();
        let process = lives.latest.take()?;
        lives.earlier_cpu_time += process.cpu_time();
        Some(process)
    }

    pub fn cpu_time(&self) -> Duration {
        let lives = self.lives.lock();
        lives.earlier_cpu_time + lives.latest.map_or(Duration::ZERO, Process::cpu_time)
    }

    pub fn describe(&self) -> Node {
        Node { pid: self.process().map(Process::pid), ..self.node.clone() }
    }

    pub fn end_of_log(&self) -> String {
        let log = std::fs::read(&self.log).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(LOG_LINES)..].join("\n")
    }
}

/// A process inherits the berth of the thread that starts it, and a thread cannot leave its own.
fn spawn_at(berth: &Berth, command: &mut Command) -> std::io::Result<Child> {
    let runtime = Handle::current();
    std::thread::scope(|scope| {
        let starter = std::thread::Builder::new().spawn_scoped(scope, || {
            let _entered = runtime.enter();
            berth.take();
            command.spawn()
        })?;
        starter.join().expect("starting a process does not panic")
    })
}
