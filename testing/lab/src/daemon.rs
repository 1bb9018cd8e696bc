//! One node's daemon process.

use std::ffi::OsString;
use std::fs::File;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::process::{Child, Command};
use tokio::runtime::Handle;

use crate::addresses::Address;
use crate::cores::Berth;
use crate::durable::Durable;
use crate::syncs::Syncs;
use crate::{Node, Process, Role};

/// How much of a log explains a failed start.
const LOG_LINES: usize = 10;

pub struct Daemon {
    /// Without a pid.
    pub node: Node,
    pub address: Address,
    pub log: PathBuf,
    /// A host's.
    pub rack: Option<usize>,
    /// If the lab answers them.
    pub syncs: Option<Arc<Syncs>>,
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
        Self { node, address, log, rack: None, syncs: None, berth, lives: Mutex::default() }
    }

    pub fn syncs(&self) -> Result<&Syncs> {
        self.syncs.as_deref().context("this lab was started without `fallible_syncs`")
    }

    /// Does nothing without `volatile_writes`.
    pub fn with_durable(&self, act: fn(&mut Durable) -> std::io::Result<()>) -> Result<()> {
        let durable = self.syncs.as_ref().and_then(|syncs| syncs.durable.as_ref());
        Ok(durable.map_or(Ok(()), |durable| act(&mut durable.lock()))?)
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
        let mut child =
            self.spawn(&mut command).with_context(|| format!("cannot start {}", self.node.name))?;
        self.lives.lock().latest = child.id().and_then(Process::find);
        // Whoever kills it expects its pid to disappear.
        tokio::spawn(async move { child.wait().await });
        Ok(())
    }

    pub fn process(&self) -> Option<Process> {
        let latest = self.lives.lock().latest;
        latest.filter(|process| !process.is_gone())
    }

    /// Hands the daemon and an etcd member's etcd over to be killed, and keeps their CPU time.
    pub fn take_processes(&self) -> Vec<Process> {
        let mut lives = self.lives.lock();
        let processes = self.family(lives.latest.take());
        lives.earlier_cpu_time += processes.iter().map(|it| it.cpu_time()).sum::<Duration>();
        processes
    }

    pub fn cpu_time(&self) -> Duration {
        let lives = self.lives.lock();
        lives.earlier_cpu_time
            + self.family(lives.latest).into_iter().map(Process::cpu_time).sum::<Duration>()
    }

    /// A host's children are its guests, which are not part of it.
    fn family(&self, daemon: Option<Process>) -> Vec<Process> {
        let etcd = daemon.filter(|_| self.node.role == Role::Ledger).map(Process::children);
        daemon.into_iter().chain(etcd.into_iter().flatten()).collect()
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

    /// A process inherits the berth and the filters of the thread that starts it, and a thread
    /// cannot leave its own.
    fn spawn(&self, command: &mut Command) -> std::io::Result<Child> {
        let runtime = Handle::current();
        std::thread::scope(|scope| {
            let starter = std::thread::Builder::new().spawn_scoped(scope, || {
                let _entered = runtime.enter();
                self.berth.take();
                self.syncs.iter().try_for_each(Syncs::intercept)?;
                command.spawn()
            })?;
            starter.join().expect("starting a process does not panic")
        })
    }
}
