//! A running lab.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use stillpoint_api::Problem;
use stillpoint_http::{Client, ClientConfig};

use crate::addresses::{Address, Block, Port};
use crate::config::FIRST_HOST_SLOT;
use crate::cores::Berths;
use crate::daemon::Daemon;
use crate::faults::Afflictions;
use crate::folder::Folder;
use crate::layout::{Layout, host_name};
use crate::network::Place;
use crate::plan::Plan;
use crate::power::Switches;
use crate::reaper::Reaper;
use crate::traps::Traps;
use crate::wiring::Wiring;
use crate::{LabConfig, LabFile, Node, Process, Role, processes};

/// A cluster of real processes. Dropping it ends them all, guests included.
pub struct Cluster {
    /// First, so that the processes are gone before their addresses and folder are given up.
    reaper: Reaper,
    pub(crate) members: Vec<Member>,
    pub(crate) wiring: Option<Wiring>,
    pub(crate) traps: Option<Traps>,
    pub(crate) switches: Option<Switches>,
    pub(crate) folder: Folder,
    pub(crate) cluster_id: String,
    pub(crate) config: LabConfig,
    pub(crate) plan: Plan,
    access: ClientConfig,
    client: Client,
    _block: Option<Block>,
}

pub(crate) struct Member {
    pub daemon: Arc<Daemon>,
    pub afflictions: tokio::sync::Mutex<Afflictions>,
}

impl Cluster {
    /// Returns once every node answers, and `lab.json` is written.
    pub async fn start(config: LabConfig) -> Result<Self> {
        config.check()?;
        let cluster = Self::lay_out(&config).await?;
        for role in [Role::Ledger, Role::Controller, Role::Host] {
            for daemon in cluster.daemons(role) {
                daemon.start(&config.env)?;
                tokio::task::yield_now().await;
            }
            cluster.wait_for(cluster.daemons(role).collect()).await?;
        }
        cluster.publish()?;
        Ok(cluster)
    }

    async fn lay_out(config: &LabConfig) -> Result<Self> {
        let program = config.program.canonicalize();
        let program =
            program.with_context(|| format!("cannot find {}", config.program.display()))?;
        let mut traps = if config.steps { Some(Traps::listen(&program).await?) } else { None };
        let folder = Folder::take(&config.dir).await?;
        let (plan, hosts, block) = find_addresses(config, &folder)?;
        let servers = || plan.controllers.iter().chain(&plan.ledger);
        let berths = Berths::on_this_machine(config, servers().any(|seat| config.has(seat)));
        let mut wiring = None;
        if let (Some(network), Some(block)) = (&config.network, &block) {
            let racks = config.host_numbers().map(|it| Place::Host { rack: config.rack_of(it) });
            let core = servers().map(|seat| (&seat.address, Place::Core));
            let nodes: Vec<_> = hosts.iter().zip(racks).chain(core).collect();
            let (clients, traps) = (block.first_address(), traps.as_mut());
            wiring = Some(Wiring::start(network, &program, &nodes, clients, traps, &berths).await?);
        }
        let step_socket = traps.as_ref().map(|traps| traps.socket.as_str());
        let layout = Layout {
            config,
            program: &program,
            folder: &folder,
            plan: &plan,
            step_socket,
            berths: &berths,
            wiring: wiring.as_ref(),
        };
        let daemons = Vec::from_iter(layout.daemons(hosts.into_iter())?.into_iter().map(Arc::new));
        let planned = plan.client_config()?;
        std::fs::copy(&planned.ca, folder.ca())?;
        let access = ClientConfig { ca: folder.ca(), ..planned };
        let member = |daemon| Member { daemon, afflictions: Default::default() };
        let cluster_id = plan.cluster_id()?;
        let own_hosts =
            config.share.as_ref().map(|_| config.host_numbers().map(host_name).collect());
        let reaper = Reaper::start(&program, &folder, &cluster_id, own_hosts)?;
        if config.witness {
            folder.keep_witnesses_in(&reaper.scratch())?;
        }
        let install = |fencing| Switches::install(fencing, &folder.power(), &program);
        Ok(Self {
            reaper,
            switches: config.fence.map(install).transpose()?,
            members: daemons.into_iter().map(member).collect(),
            // So that a test sees what the controllers do.
            client: Client::going(stillpoint_http::Direct::Never, &access)?,
            config: config.clone(),
            access,
            wiring,
            traps,
            folder,
            cluster_id,
            plan,
            _block: block,
        })
    }

    /// Calls the controllers. Clones share their connections.
    pub fn client(&self) -> Client {
        self.client.clone()
    }

    /// For clients with connections of their own.
    pub fn client_config(&self) -> &ClientConfig {
        &self.access
    }

    /// Calls one host, or one controller.
    pub fn host_client(&self, node: &str) -> Result<Client> {
        let api = vec![self.member(node)?.daemon.node.api.clone()];
        Ok(Client::going(
            stillpoint_http::Direct::Never,
            &ClientConfig { api, ..self.access.clone() },
        )?)
    }

    /// Where hosts reach each controller, those on other machines too.
    pub fn controller_addresses(&self) -> Vec<String> {
        self.plan.controllers.iter().map(|seat| seat.address.name(Port::Peer)).collect()
    }

    pub fn nodes(&self) -> Vec<Node> {
        self.members.iter().map(|member| member.daemon.describe()).collect()
    }

    pub fn node(&self, name: &str) -> Result<Node> {
        Ok(self.member(name)?.daemon.describe())
    }

    pub fn id(&self) -> &str {
        &self.cluster_id
    }

    /// The guest processes of one host or of all, kept and incoming copies included.
    pub fn guest_processes(&self, host: Option<&str>) -> Vec<Process> {
        processes::guests(&self.cluster_id, host)
    }

    /// The CPU time of every daemon that this lab has started, without that of guest processes.
    pub fn engine_cpu(&self) -> Duration {
        self.members.iter().map(|member| member.daemon.cpu_time()).sum()
    }

    /// Its files last until the cluster is dropped.
    pub fn witness_dir(&self) -> PathBuf {
        self.folder.witness()
    }

    pub fn lab_file(&self) -> PathBuf {
        self.folder.lab_file()
    }

    pub fn log_of(&self, node: &str) -> PathBuf {
        self.folder.log(node)
    }

    /// Returns when every process of the lab is gone. The folder stays.
    pub async fn shutdown(&self) -> Result<()> {
        let reaper = self.reaper.finisher();
        tokio::task::spawn_blocking(reaper).await?
    }

    pub(crate) fn member(&self, name: &str) -> Result<&Member> {
        let member = self.members.iter().find(|member| member.daemon.node.name == name);
        Ok(member.ok_or_else(|| Problem::invalid(format!("the lab has no node {name:?}")))?)
    }

    pub(crate) fn daemons(&self, role: Role) -> impl Iterator<Item = &Daemon> {
        self.members.iter().map(|member| &*member.daemon).filter(move |d| d.node.role == role)
    }

    pub(crate) fn publish(&self) -> Result<()> {
        let ClientConfig { api, ca, token } = self.access.clone();
        self.folder.publish(&LabFile { api, ca, token, nodes: self.nodes() })
    }
}

/// Returns the plan, the addresses of this machine's hosts, and the claim on them if there is one.
fn find_addresses(
    config: &LabConfig,
    folder: &Folder,
) -> Result<(Plan, Vec<Address>, Option<Block>)> {
    if let Some(share) = &config.share {
        let slots = FIRST_HOST_SLOT..FIRST_HOST_SLOT + config.hosts;
        let hosts = slots.map(|slot| Address::in_slot(&share.machine, slot)).collect();
        return Ok((Plan::load(&share.plan)?, hosts, None));
    }
    let block = Block::claim()?;
    let mut addresses = block.addresses();
    let [controllers, ledger, hosts] = [config.controllers, config.ledger.members(), config.hosts]
        .map(|count| addresses.by_ref().take(count).collect());
    Ok((Plan::create(&folder.identities(), controllers, ledger)?, hosts, Some(block)))
}
