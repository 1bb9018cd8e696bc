//! A swarm across machines: where each worker runs, and how the run reads its hosts' logs.

use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use bytes::Bytes;
use stillpoint_lab::Share;
use stillpoint_protocol::{Endpoint, Identity, Network, Peer, Stream};
use stillpoint_transport::TlsNetwork;
use stillpoint_transport::pki::Authority;
use tokio::sync::Mutex;

use crate::report::HostLog;
use crate::workers::{HOSTS_EACH, Workers};

/// A machine's hosts listen from here on, below its logs and the ports of a lab's own nodes.
const FIRST_PORT: u32 = 3000;
const LOGS_PORT: u16 = 11_398;
const MOST_WORKERS: u32 = (LOGS_PORT as u32 - FIRST_PORT) / HOSTS_EACH;

const LOGS_WITHIN: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
#[group(requires_all = ["plan", "machine", "host_machines"])]
#[command(next_help_heading = "Across machines")]
pub struct Machines {
    /// Start this machine's share of what `lab plan` made. The first controller's machine reports
    #[arg(long, value_name = "DIR", required = false)]
    #[arg(conflicts_with_all = ["controllers", "faults", "outage", "never_return", "deaths"])]
    pub plan: PathBuf,
    /// The name or IPv4 address under which the other machines reach this one
    #[arg(long, value_name = "NAME", required = false)]
    pub machine: String,
    /// The machines that share the hosts, up to 8,000 each
    #[arg(long, value_name = "NAME,..", value_delimiter = ',')]
    host_machines: Vec<String>,
}

impl Machines {
    pub fn share(&self, hosts: u32) -> Result<Share> {
        let needed = hosts.div_ceil(HOSTS_EACH).div_ceil(MOST_WORKERS);
        ensure!(
            self.host_machines.len() >= needed as usize,
            "{hosts} hosts need {needed} machines"
        );
        Ok(Share { plan: self.plan.clone(), machine: self.machine.clone(), first_host: 0 })
    }

    /// A worker's machine, and its number there.
    fn place(&self, worker: u32) -> (&str, u32) {
        let count = self.host_machines.len() as u32;
        (&self.host_machines[(worker % count) as usize], worker / count)
    }

    /// The port of the worker's first host, if it runs on this machine.
    pub fn first_port(&self, worker: u32) -> Option<u32> {
        let (machine, number) = self.place(worker);
        (machine == self.machine).then_some(FIRST_PORT + number * HOSTS_EACH)
    }

    async fn bind(&self, port: u16) -> Result<Arc<TlsNetwork>> {
        let credentials = Authority::load(&self.plan)?.issue(&Identity::Controller, &[])?;
        Ok(TlsNetwork::bind((Ipv4Addr::UNSPECIFIED, port).into(), &credentials).await?)
    }

    /// Until the result is dropped.
    pub async fn offer_logs(&self, workers: Arc<Mutex<Workers>>) -> Result<Arc<TlsNetwork>> {
        let network = self.bind(LOGS_PORT).await?;
        network.serve(Arc::new(Logs(workers)));
        Ok(network)
    }

    /// Of every host, in the order of their numbers.
    pub async fn logs(&self, hosts: u32) -> Result<Vec<HostLog>> {
        let (network, mut logs) = (self.bind(0).await?, Vec::new());
        for (machine, number) in (0..hosts.div_ceil(HOSTS_EACH)).map(|worker| self.place(worker)) {
            let address = format!("{machine}:{LOGS_PORT}");
            let peer = Peer { identity: Identity::Controller, address };
            let reply = network.call(&peer, number.to_string().into(), LOGS_WITHIN).await?;
            let reply: Result<Vec<HostLog>, String> = serde_json::from_slice(&reply)?;
            logs.extend(reply.map_err(anyhow::Error::msg).context(peer.address)?);
        }
        Ok(logs)
    }
}

/// Answers the number of one of this machine's workers with that worker's logs.
struct Logs(Arc<Mutex<Workers>>);

#[async_trait]
impl Endpoint for Logs {
    async fn serve_call(&self, _: &Identity, request: Bytes, _: Duration) -> Bytes {
        let logs = async { self.0.lock().await.logs_of(str::from_utf8(&request)?.parse()?).await };
        let reply = logs.await.map_err(|error: anyhow::Error| format!("{error:#}"));
        serde_json::to_vec(&reply).expect("logs have only string keys").into()
    }

    async fn serve_stream(&self, _: &Identity, _: Box<dyn Stream>) {}
}
