//! The worker processes, as the run sees them.

use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use stillpoint_api::{Size, Span};
use stillpoint_lab::{Cluster, Node, Process, Role};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, Command};

use crate::report::HostLog;

/// They share one thread, which must keep up with their handshakes when all dial at once.
const HOSTS_EACH: u32 = 500;

/// Each new host has three connections for a while, so a whole fleet at once would take more
/// files than a controller may open.
const STARTS_A_SECOND: u32 = 700;

pub fn address_of(controller: Node) -> Option<String> {
    controller.argv.into_iter().skip_while(|word| word != "--advertise").nth(1)
}

pub struct Workers(Vec<Child>);

impl Workers {
    pub fn start(
        cluster: &Cluster,
        dir: &Path,
        hosts: u32,
        copy_time: Span,
        memory: Size,
    ) -> Result<Self> {
        let controllers = cluster.nodes().into_iter().filter(|node| node.role == Role::Controller);
        let addresses: Vec<String> = controllers.filter_map(address_of).collect();
        let gap = Duration::from_secs(1) * hosts.div_ceil(HOSTS_EACH) / STARTS_A_SECOND;
        let start = |first: u32| {
            Command::new(std::env::current_exe()?)
                .args(["lab", "swarm-worker", "--authority"])
                .arg(dir.join("identity"))
                .args(addresses.iter().flat_map(|address| ["--controller", address]))
                .args([
                    format!("--first={first}"),
                    format!("--count={}", HOSTS_EACH.min(hosts - first)),
                ])
                .args([format!("--gap={}", Span(gap)), format!("--copy-time={copy_time}")])
                .arg(format!("--memory={memory}"))
                .stdin(Stdio::piped())
                .stdout(Stdio::piped())
                .kill_on_drop(true)
                .spawn()
        };
        Ok(Self((0..hosts).step_by(HOSTS_EACH as usize).map(start).collect::<Result<_, _>>()?))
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

    /// Of every host, in the order of their numbers.
    pub async fn logs(&mut self) -> Result<Vec<HostLog>> {
        let mut logs = Vec::new();
        for worker in &mut self.0 {
            let (input, output) = worker
                .stdin
                .as_mut()
                .zip(worker.stdout.as_mut())
                .context("a worker has no pipes")?;
            input.write_all(b"\n").await?;
            let line =
                BufReader::new(output).lines().next_line().await?.context("a worker has exited")?;
            logs.extend(serde_json::from_str::<Vec<HostLog>>(&line)?);
        }
        Ok(logs)
    }
}
