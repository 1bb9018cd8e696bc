//! The worker processes, as the run sees them.

use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use stillpoint_api::{Size, Span};
use stillpoint_lab::{Cluster, Process};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, Command};

use crate::copies::Copies;
use crate::machines::Machines;
use crate::report::HostLog;
use crate::worker::Order;

/// They share one thread, which must keep up with their handshakes when all dial at once.
pub const HOSTS_EACH: u32 = 500;

/// Each new host has three connections for a while, so a whole fleet at once would take more
/// files than a controller may open.
pub const STARTS_A_SECOND: u32 = 700;

/// Those of this machine.
pub struct Workers(Vec<Child>);

impl Workers {
    pub fn start(
        cluster: &Cluster,
        authority: &Path,
        machines: Option<&Machines>,
        hosts: u32,
        copies: Copies,
        memory: Size,
    ) -> Result<Self> {
        let (addresses, count) = (cluster.controller_addresses(), hosts.div_ceil(HOSTS_EACH));
        let gap = Duration::from_secs(1) * count / STARTS_A_SECOND;
        let mut workers = Vec::new();
        for worker in 0..count {
            let (first, mut command) =
                (worker * HOSTS_EACH, Command::new(std::env::current_exe()?));
            command.args(["lab", "swarm-worker", "--authority"]).arg(authority);
            if let Some(machines) = machines {
                let Some(port) = machines.first_port(worker) else { continue };
                command.args(["--machine", &machines.machine, "--first-port", &port.to_string()]);
            }
            command
                .args(addresses.iter().flat_map(|address| ["--controller", address]))
                .args([
                    format!("--first={first}"),
                    format!("--count={}", HOSTS_EACH.min(hosts - first)),
                ])
                .args([
                    format!("--gap={}", Span(gap)),
                    format!("--copies={}", serde_json::to_string(&copies)?),
                ])
                .arg(format!("--memory={memory}"))
                .stdin(Stdio::piped())
                .stdout(Stdio::piped())
                .kill_on_drop(true);
            workers.push(command.spawn()?);
        }
        Ok(Self(workers))
    }

    pub fn processes(&self) -> Vec<Process> {
        self.0.iter().filter_map(|worker| Process::find(worker.id()?)).collect()
    }

    pub fn check_alive(&mut self) -> Result<()> {
        for worker in &mut self.0 {
            ensure!(worker.try_wait()?.is_none(), "a worker has exited");
        }
        Ok(())
    }

    pub async fn power_off(&mut self, host: u32) -> Result<()> {
        self.tell((host / HOSTS_EACH) as usize, Order::PowerOff(host)).await.map(drop)
    }

    async fn tell(&mut self, number: usize, order: Order) -> Result<&mut Child> {
        let worker = self.0.get_mut(number).context("the machines disagree on the swarm's size")?;
        let input = worker.stdin.as_mut().context("a worker has no input")?;
        input.write_all((serde_json::to_string(&order)? + "\n").as_bytes()).await?;
        Ok(worker)
    }

    /// Of every host, in the order of their numbers.
    pub async fn logs(&mut self) -> Result<Vec<HostLog>> {
        let mut logs = Vec::new();
        for number in 0..self.0.len() {
            logs.extend(self.logs_of(number).await?);
        }
        Ok(logs)
    }

    pub async fn logs_of(&mut self, number: usize) -> Result<Vec<HostLog>> {
        let worker = self.tell(number, Order::PrintLogs).await?;
        let output = worker.stdout.as_mut().context("a worker has no output")?;
        let line = BufReader::new(output).lines().next_line().await?;
        Ok(serde_json::from_str(&line.context("a worker has exited")?)?)
    }
}
