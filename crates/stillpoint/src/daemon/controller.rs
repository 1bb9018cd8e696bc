//! `stillpoint controller`.

use std::sync::Arc;

use anyhow::Result;
use clap::Args;
use stillpoint_api::Problem;
use stillpoint_controller::{Controller, ControllerConfig};
use stillpoint_etcd::{Etcd, EtcdConfig};
use stillpoint_http::access::Signer;
use stillpoint_http::{Api, ControllerSide, Registrar};
use stillpoint_ledger::{Embedded, LedgerSource};
use stillpoint_net::pki::{Authority, CA_FILE, CA_KEY_FILE};
use stillpoint_wire::{Entropy, Identity};

use super::NodeFlags;

#[derive(Args)]
pub struct Daemon {
    #[command(flatten)]
    node: NodeFlags,
    /// `embedded`, for one controller alone; or the URLs of etcd's members
    #[arg(long, value_name = "embedded|URL,..", env = "STILLPOINT_LEDGER")]
    #[arg(value_delimiter = ',', default_value = "embedded")]
    ledger: Vec<String>,
}

impl Daemon {
    pub fn run(self) -> Result<()> {
        crate::runtime::on_all_cores(self.serve())
    }

    async fn serve(self) -> Result<()> {
        let node = self.node.open(&Identity::Controller).await?;
        let signer = Signer::load(&self.node.identity).map_err(Problem::invalid)?;
        let authority = self.authority()?;
        let controller = Controller::start(
            ControllerConfig::new(&node.address),
            node.network.clone(),
            self.ledger(node.credentials.cluster_id())?,
            Arc::new(Entropy::from_os()),
        )
        .await;
        let fleet = controller.clone();
        let controllers = Box::new(move || fleet.live_controllers());
        let registrar = authority.map(|authority| Registrar { authority, controllers });
        let ca = self.node.identity.join(CA_FILE);
        let side = ControllerSide { fleet: controller.clone(), signer, ca, registrar };
        node.serve(controller, Api::of_controller(side, Arc::default())).await
    }

    /// A controller that was not given the authority's key does all but let hosts join.
    fn authority(&self) -> Result<Option<Box<Authority>>, Problem> {
        let identity = &self.node.identity;
        let has_key = identity.join(CA_KEY_FILE).exists();
        has_key
            .then(|| Authority::load(identity).map(Box::new))
            .transpose()
            .map_err(Problem::invalid)
    }

    fn ledger(&self, cluster_id: String) -> Result<Arc<dyn LedgerSource>> {
        if self.ledger == ["embedded"] {
            return Ok(Arc::new(Embedded::at(self.node.data_dir.join("ledger.redb"))));
        }
        let etcd = Etcd::connect(&EtcdConfig {
            urls: self.ledger.clone(),
            identity: self.node.identity.clone(),
            cluster_id,
            from: Some(self.node.listen.ip()),
            history: EtcdConfig::DEFAULT_HISTORY,
        });
        Ok(Arc::new(etcd.map_err(|error| Problem::invalid(format!("{error:#}")))?))
    }
}
