//! `stillpoint lab up`.

use std::path::PathBuf;

use anyhow::Result;
use stillpoint_api::{Limit, Rate, Size};
use tokio::signal::unix::{SignalKind, signal};

use crate::reaper::Marks;
use crate::{Cluster, LabConfig, LedgerKind};

#[derive(Clone, Debug, clap::Subcommand)]
pub enum Command {
    /// Start a whole cluster on this machine, and end it on SIGINT or SIGTERM
    Up(Up),
    #[command(hide = true)]
    Reap(Marks),
}

#[derive(Clone, Debug, clap::Args)]
pub struct Up {
    /// The folder for certificates, data, logs and lab.json
    #[arg(long)]
    dir: PathBuf,
    /// How many hosts to start
    #[arg(long, value_name = "N")]
    hosts: usize,
    /// Each host's link, each way, such as 10Gbit
    #[arg(long, value_name = "RATE", default_value = "unlimited")]
    link: Limit<Rate>,
    /// The memory that each host offers to guests
    #[arg(long, value_name = "SIZE", default_value_t = LabConfig::DEFAULT_HOST_MEMORY)]
    host_memory: Size,
    /// Where the controllers keep their records
    #[arg(long, value_enum, default_value_t)]
    ledger: LedgerKind,
    /// How many controllers to start; more than one needs etcd
    #[arg(long, value_name = "N", default_value_t = 1)]
    controllers: usize,
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Up(up) => up.run().await,
            Self::Reap(marks) => marks.reap_at_end_of_input().await,
        }
    }
}

impl Up {
    async fn run(self) -> Result<()> {
        let Self { dir, hosts, link, host_memory, ledger, controllers } = self;
        let defaults = LabConfig::new(dir, std::env::current_exe()?);
        let config = LabConfig { hosts, link, host_memory, ledger, controllers, ..defaults };
        let mut interruption = std::pin::pin!(interrupted());
        let cluster = tokio::select! {
            cluster = Cluster::start(config) => cluster?,
            () = &mut interruption => return Ok(()),
        };
        eprintln!(
            "The lab is ready, and Ctrl-C ends it. In another shell:\n  export STILLPOINT_CONFIG={}",
            cluster.lab_file().display()
        );
        interruption.await;
        cluster.shutdown().await
    }
}

/// Catches SIGINT, SIGTERM and SIGHUP from this call on, and resolves at the first.
pub fn interrupted() -> impl Future<Output = ()> {
    let kinds = [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()];
    let [mut interrupt, mut terminate, mut hangup] =
        kinds.map(|kind| signal(kind).expect("these signals can be caught"));
    async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
            _ = hangup.recv() => {}
        }
    }
}
