//! `stillpoint controller`.

use std::sync::Arc;

use anyhow::Result;
use clap::{Args, value_parser};
use stillpoint_api::{Problem, Span};
use stillpoint_controller::{
    Controller, ControllerConfig, Limits, Upgrade, until_older_controller_is_found,
};
use stillpoint_etcd::rotation::Rotator;
use stillpoint_etcd::{Etcd, EtcdConfig};
use stillpoint_host::{DiskShelf, FileDisk};
use stillpoint_http::access::Signer;
use stillpoint_keys::Warden;
use stillpoint_ledger::{Embedded, LedgerSource};
use stillpoint_protocol::{Entropy, Identity};
use stillpoint_server::{Api, ControllerSide, Metrics};
use stillpoint_transport::pki::CA_FILE;
use tokio::runtime::Handle;

use super::NodeFlags;
use super::conversion::Conversion;
use super::machine::SharedMachine;
use super::switches::Agents;

#[derive(Args)]
pub struct Daemon {
    #[command(flatten)]
    node: NodeFlags,
    /// `embedded`, for one controller alone; or the URLs of etcd's members
    #[arg(long, value_name = "embedded|URL,..", env = "STILLPOINT_LEDGER")]
    #[arg(value_delimiter = ',', default_value = "embedded")]
    #[arg(value_parser = crate::flags::trimmed::<String>)]
    ledger: Vec<String>,
    /// The most migrations in flight in the cluster. Give every controller the same limits
    #[arg(long, value_name = "N", env = "STILLPOINT_MAX_IN_FLIGHT")]
    #[arg(value_parser = value_parser!(u32).range(1..), default_value_t = Limits::default().fleet)]
    max_in_flight: u32,
    /// The most migrations in flight from one host
    #[arg(long, value_name = "N", env = "STILLPOINT_MAX_PER_SOURCE")]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    #[arg(default_value_t = Limits::default().per_source)]
    max_per_source: u32,
    /// The most migrations in flight to one host
    #[arg(long, value_name = "N", env = "STILLPOINT_MAX_PER_DESTINATION")]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    #[arg(default_value_t = Limits::default().per_destination)]
    max_per_destination: u32,
    /// How long finished migrations and drains are remembered
    #[arg(long, value_name = "DURATION", env = "STILLPOINT_KEEP_FINISHED")]
    #[arg(default_value_t = Span(ControllerConfig::KEEP_FINISHED))]
    keep_finished: Span,
    /// Whether the ledger gets format 4, which shuts older controllers out. `never` also does without
    /// the features that need format 3, and `now` is the same as `auto`
    #[arg(long, value_name = "WHEN", env = "STILLPOINT_UPGRADE_LEDGER")]
    #[arg(value_parser = ["auto", "now", "never"], default_value = "auto")]
    upgrade_ledger: String,
    /// The file that lists the hosts' power switches. Give every controller the same
    #[arg(long, value_name = "FILE", env = "STILLPOINT_FENCE_FILE")]
    fence_file: Option<std::path::PathBuf>,
}

impl Daemon {
    pub fn run(self) -> Result<()> {
        if self.node.check {
            return crate::runtime::on_one_thread(async { self.check() });
        }
        crate::allocator::prefer_speed();
        crate::runtime::on_two_runtimes(|decisions| self.serve(decisions))
    }

    fn check(&self) -> Result<()> {
        let credentials = self.node.keys(&Identity::Controller)?.credentials();
        Signer::load_first(&self.node.identity).map_err(Problem::invalid)?;
        self.fence_file.as_deref().map(Agents::load).transpose()?;
        // Nothing is opened or dialled before this thread waits.
        self.ledger(credentials.cluster_id())?;
        super::report_sound_settings()
    }

    /// The ledger and hosts' calls run on `decisions`, so that no flood of clients' calls can make a
    /// handoff overrun or a host seem silent.
    async fn serve(self, decisions: Handle) -> Result<()> {
        let node = self.node.open(&Identity::Controller, 0).await?;
        super::user::make_own_folder(&self.node.data_dir)?;
        let signer = Signer::load_first(&self.node.identity).map_err(Problem::invalid)?;
        let metrics = Arc::<Metrics>::default();
        let ledger = {
            // Behind hosts' calls, each step of a request would wait, and etcd would seem silent.
            let thread = crate::runtime::own_threads("etcd", 1)?;
            let _there = thread.enter();
            self.ledger(node.credentials.cluster_id())?
        };
        let conversion = match self.is_embedded() {
            true => {
                if let Err(error) = Conversion::forget(&self.ledger_file()) {
                    tracing::warn!(%error, "could not remove the note of an earlier conversion");
                }
                None
            }
            false => Conversion::from(&self.ledger_file()).await,
        };
        let mut config = self.config(&node.address, &signer, metrics.clone());
        // Without it, every answer to a knock counts as a sign of life.
        if let Ok(machine) = SharedMachine::new(node.credentials.cluster_id()) {
            config.own_machine = Some(Arc::new(machine));
        }
        if let Some(file) = &self.fence_file {
            let agents = Arc::new(Agents::load(file)?);
            tokio::spawn(agents.clone().follow_file());
            config.switches = Some(agents);
        }
        let start = Controller::start(
            super::revocations::keep_in(&self.node.identity, config)?,
            node.network.clone(),
            ledger,
            Arc::new(Entropy::from_os()),
        );
        let controller = decisions.spawn(start).await?;
        if let Some(conversion) = conversion {
            decisions.spawn(conversion.finish(controller.clone()));
        }
        let disk = FileDisk::new(&self.node.data_dir)?;
        disk.open();
        controller.keep_withdrawals_on(Arc::new(DiskShelf(Arc::new(disk))));
        let (keeper, address) = (node.keeper.clone(), node.address.clone());
        let members = match self.is_embedded() {
            true => None,
            false => Some(Arc::new(Rotator::new(&self.etcd(node.credentials.cluster_id()))?) as _),
        };
        let keys = Warden::new(keeper, address, node.network.clone(), controller.clone(), members);
        let ca = self.node.identity.join(CA_FILE);
        let (fleet, tokens) = (controller.clone(), controller.clone());
        let side = ControllerSide { fleet, tokens, keys: keys.clone(), ca };
        let reports = crate::runtime::own_threads("reports", 2)?;
        node.network.shake_hands_on(reports.clone());
        let nodes = crate::runtime::own_threads("nodes", 2)?;
        let carriers = vec![Handle::current(), reports.clone(), nodes.clone()];
        decisions.spawn(controller.clone().watch_backlog(carriers));
        let api = Api::of_controller(side, metrics)
            .with_reports_on(reports)
            .with_receipts_from(signer.pkcs8());
        tokio::select! {
            served = node.serve(controller.clone(), Some(keys), api, &nodes) => served,
            refusal = until_older_controller_is_found(controller) => Err(refusal.into()),
        }
    }

    fn config(&self, address: &str, signer: &Signer, metrics: Arc<Metrics>) -> ControllerConfig {
        ControllerConfig {
            limits: Limits {
                fleet: self.max_in_flight,
                per_source: self.max_per_source,
                per_destination: self.max_per_destination,
            },
            upgrade: match &*self.upgrade_ledger {
                "never" => Upgrade::Never,
                _ => Upgrade::Auto,
            },
            keep_finished: self.keep_finished.0,
            on_migration_end: Some(Arc::new(move |ended| metrics.count_migration(ended))),
            ..ControllerConfig::new(address, signer.signing_key())
        }
    }

    fn is_embedded(&self) -> bool {
        self.ledger == ["embedded"]
    }

    fn ledger_file(&self) -> std::path::PathBuf {
        self.node.data_dir.join("ledger.redb")
    }

    fn etcd(&self, cluster_id: String) -> EtcdConfig {
        EtcdConfig {
            urls: self.ledger.clone(),
            identity: self.node.identity.clone(),
            cluster_id,
            from: Some(self.node.listen.ip()),
            history: EtcdConfig::DEFAULT_HISTORY,
        }
    }

    fn ledger(&self, cluster_id: String) -> Result<Arc<dyn LedgerSource>> {
        if self.is_embedded() {
            return Ok(Arc::new(Embedded::at(self.ledger_file())));
        }
        let etcd = Etcd::connect(&self.etcd(cluster_id));
        Ok(Arc::new(etcd.map_err(|error| Problem::invalid(format!("{error:#}")))?))
    }
}
