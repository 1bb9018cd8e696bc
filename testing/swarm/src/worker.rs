//! A process that holds some of the hosts. It obeys each line that it reads, and
//! ends with its input, so it cannot outlive the run.

use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use stillpoint_api::{Size, Span};
use stillpoint_handoff::GuestId;
use stillpoint_lab::host_name;
use stillpoint_protocol::{GuestFacts, HostFacts, Identity};
use stillpoint_transport::TlsNetwork;
use stillpoint_transport::pki::Authority;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::task::JoinHandle;

use crate::copies::Copies;
use crate::host::LightHost;
use crate::report::HostLog;
use crate::switches;

/// On one machine, the hosts take these addresses in turn. Labs never claim them.
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 255, 0, 1);
const ADDRESSES: u32 = 65_000;

pub const MAX_HOSTS: u32 = 200_000;
pub const HOSTS_A_RACK: u32 = 40;

/// The guests of every host: vCPUs, and GiB of memory.
pub const GUESTS: [(u16, u64); 15] = [
    (64, 64),
    (16, 32),
    (4, 16),
    (4, 16),
    (4, 16),
    (4, 16),
    (2, 8),
    (2, 8),
    (2, 8),
    (2, 8),
    (2, 8),
    (2, 4),
    (2, 4),
    (2, 2),
    (2, 2),
];

/// Room for its own guests and another host's.
pub const ROOMY: Size = Size(512 << 30);
/// Its own guests fill 85% of this.
pub const TIGHT: Size = Size(250 << 30);
const LINK_BYTES_S: u64 = 1_250_000_000;

pub fn guest_name(host: u32, number: usize) -> String {
    format!("guest-{host}-{number}")
}

#[derive(Serialize, Deserialize)]
pub enum Order {
    PrintLogs,
    PowerOff(u32),
}

struct Running {
    host: Arc<LightHost>,
    network: Arc<TlsNetwork>,
    heart: JoinHandle<()>,
}

impl Running {
    fn log(&self) -> HostLog {
        HostLog::of(&self.host.state.lock())
    }

    fn power_off(&self) {
        self.heart.abort();
        self.network.close();
        let state = &mut *self.host.state.lock();
        (state.copies, state.parts) = Default::default();
        tokio::spawn(switches::stay_silent(self.network.local_addr()));
    }
}

#[derive(clap::Args)]
pub struct WorkerArgs {
    /// The folder with the cluster's authority
    #[arg(long)]
    authority: PathBuf,
    #[arg(long, required = true)]
    controller: Vec<String>,
    #[arg(long)]
    first: u32,
    #[arg(long)]
    count: u32,
    /// Between the starts of two hosts
    #[arg(long)]
    gap: Span,
    /// As JSON
    #[arg(long, value_parser = |json: &str| serde_json::from_str::<Copies>(json))]
    copies: Copies,
    #[arg(long)]
    memory: Size,
    /// This machine's name, if the swarm has several
    #[arg(long, requires = "first_port")]
    machine: Option<String>,
    #[arg(long)]
    first_port: Option<u16>,
}

impl WorkerArgs {
    pub async fn run(self) -> Result<()> {
        let authority = Authority::load(&self.authority)?;
        let mut pace = tokio::time::interval(self.gap.0.max(Duration::from_millis(1)));
        let mut lines = BufReader::new(tokio::io::stdin()).lines();
        let mut hosts = Vec::new();
        loop {
            tokio::select! {
                _ = pace.tick(), if hosts.len() < self.count as usize => {
                    hosts.push(self.start_host(&authority, self.first + hosts.len() as u32).await?);
                }
                line = lines.next_line() => {
                    let Some(line) = line? else { return Ok(()) };
                    self.obey(serde_json::from_str(&line)?, &hosts)?;
                }
            }
        }
    }

    fn obey(&self, order: Order, hosts: &[Running]) -> Result<()> {
        match order {
            Order::PrintLogs => {
                println!(
                    "{}",
                    serde_json::to_string(&Vec::from_iter(hosts.iter().map(Running::log)))?
                )
            }
            Order::PowerOff(number) => hosts[(number - self.first) as usize].power_off(),
        }
        Ok(())
    }

    async fn start_host(&self, authority: &Authority, number: u32) -> Result<Running> {
        let credentials = authority.issue(&Identity::Host(host_name(number)), &[])?;
        let listen = match self.first_port {
            Some(port) => (Ipv4Addr::UNSPECIFIED, port + (number - self.first) as u16),
            None => (Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + number % ADDRESSES), 0),
        };
        let network = TlsNetwork::bind(listen.into(), &credentials).await?;
        let machine = self.machine.clone().unwrap_or_else(|| listen.0.to_string());
        let guests = GUESTS.iter().enumerate().map(|(index, &(vcpus, gibibytes))| GuestFacts {
            id: GuestId(rand::random()),
            name: guest_name(number, index),
            vcpus,
            memory_bytes: gibibytes << 30,
            machine: None,
        });
        let mut controllers = self.controller.clone();
        controllers.rotate_left(number as usize % self.controller.len());
        let facts = HostFacts {
            address: format!("{machine}:{}", network.local_addr().port()),
            api: String::new(),
            machine: switches::machine(number),
            memory_bytes: self.memory.0,
            link_bytes_s: Some(self.copies.link.map_or(LINK_BYTES_S, |rate| rate.0)),
            labels: [("rack".to_owned(), (number / HOSTS_A_RACK).to_string())].into(),
            checks_holds: true,
            expires_revocations: true,
            keeps_stops: true,
            release: Some(stillpoint_protocol::Release::CURRENT),
            ..HostFacts::default()
        };
        let host = LightHost::new(
            host_name(number),
            facts,
            network.clone(),
            controllers,
            self.copies,
            guests,
        );
        network.serve(host.clone());
        Ok(Running { heart: tokio::spawn(host.clone().beat()), host, network })
    }
}
