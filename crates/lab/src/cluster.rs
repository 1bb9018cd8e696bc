//! A running lab.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use stillpoint_api::Problem;
use stillpoint_http::{Client, ClientConfig};
use stillpoint_net::pki::Authority;
use stillpoint_wire::Identity;

use crate::addresses::Block;
use crate::daemon::Daemon;
use crate::faults::Afflictions;
use crate::folder::Folder;
use crate::layout::Layout;
use crate::proxy::Proxy;
use crate::reaper::Reaper;
use crate::traps::Traps;
use crate::{LabConfig, LabFile, LedgerKind, Node, Process, Role, processes};

/// A cluster of real processes. Dropping it ends them all, guests included.
pub struct Cluster {
    /// First, so that the processes are gone before their addresses and folder are given up.
    reaper: Reaper,
    pub(crate) members: Vec<Member>,
    pub(crate) proxy: Option<Proxy>,
    pub(crate) traps: Option<Traps>,
    pub(crate) folder: Folder,
    pub(crate) cluster_id: String,
    pub(crate) config: LabConfig,
    access: ClientConfig,
    client: Client,
    _block: Block,
}

pub(crate) struct Member {
    pub daemon: Daemon,
    pub afflictions: tokio::sync::Mutex<Afflictions>,
}

impl Cluster {
    /// Returns once every node answers, and `lab.json` is written.
    pub async fn start(config: LabConfig) -> Result<Self> {
        config.check()?;
        if config.ledger == LedgerKind::Etcd {
            bail!(Problem::invalid("labs cannot start etcd yet"));
        }
        let cluster = Self::lay_out(&config).await?;
        for role in [Role::Controller, Role::Host] {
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
        let authority = Authority::generate()?;
        let cluster_id = authority.issue(&Identity::Controller, &[])?.cluster_id();
        let traps =
            if config.steps { Some(Traps::listen(&program, &cluster_id).await?) } else { None };
        let folder = Folder::take(&config.dir).await?;
        let block = Block::claim()?;
        let layout = Layout {
            config,
            program: &program,
            folder: &folder,
            block: &block,
            authority: &authority,
            step_socket: traps.as_ref().map(|traps| traps.socket.as_str()),
        };
        let (daemons, token) = layout.provision()?;
        let proxy = config.proxied.then(Proxy::new).transpose()?;
        if let Some(proxy) = &proxy {
            for address in daemons.iter().map(|daemon| daemon.address) {
                proxy.forward(address.peer_proxy(), address.peer())?;
            }
        }
        let controllers = daemons.iter().filter(|daemon| daemon.node.role == Role::Controller);
        let api = controllers.map(|daemon| daemon.node.api.clone()).collect();
        let access = ClientConfig { api, ca: folder.ca(), token };
        let member = |daemon| Member { daemon, afflictions: Default::default() };
        let reaper = Reaper::start(&program, &folder, &cluster_id)?;
        if config.witness {
            folder.keep_witnesses_in(&reaper.scratch())?;
        }
        Ok(Self {
            reaper,
            members: daemons.into_iter().map(member).collect(),
            client: Client::new(&access)?,
            config: config.clone(),
            access,
            proxy,
            traps,
            folder,
            cluster_id,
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
        Ok(Client::new(&ClientConfig { api, ..self.access.clone() })?)
    }

    pub fn nodes(&self) -> Vec<Node> {
        self.members.iter().map(|member| member.daemon.describe()).collect()
    }

    pub fn node(&self, name: &str) -> Result<Node> {
        Ok(self.member(name)?.daemon.describe())
    }

    /// etcd's leader, or the controller that embeds the ledger.
    pub async fn ledger_node(&self) -> Result<String> {
        let controller = self.daemons(Role::Controller).next().context("there is no controller")?;
        Ok(controller.node.name.clone())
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
        self.members.iter().map(|member| &member.daemon).filter(move |d| d.node.role == role)
    }

    pub(crate) fn publish(&self) -> Result<()> {
        let ClientConfig { api, ca, token } = self.access.clone();
        self.folder.publish(&LabFile { api, ca, token, nodes: self.nodes() })
    }
}
