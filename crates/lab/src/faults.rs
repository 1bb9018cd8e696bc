//! Faults, and how each is undone.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use stillpoint_host::Step;
use stillpoint_os::copy_folder;
use stillpoint_wire::Attempt;
use tempfile::TempDir;
use tokio::task::spawn_blocking;

use crate::daemon::Daemon;
use crate::folder::remove_folder;
use crate::proxy::{Condition, Proxy};
use crate::{Cluster, Cut, Process, Role, Trap, processes};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
#[value(rename_all = "snake_case")]
pub enum FaultKind {
    /// Kills the daemon. Its guests live on.
    Kill,
    /// Kills the daemon and its guests. Behind a proxy, the node also falls silent.
    PowerOff,
    /// Kills the daemon and empties its disk.
    Wipe,
    /// Stops the daemon and its guests.
    Freeze,
    /// Silently holds all that it sends to other nodes, and they to it. Clients still reach it.
    Partition,
    /// Resets its connections to other nodes, and new ones until undone.
    LinkReset,
    /// A one-way partition: holds what it sends.
    Mute,
    /// A one-way partition: holds what is sent to it.
    Deafen,
}

impl FaultKind {
    pub fn needs_proxy(self) -> bool {
        matches!(self, Self::Partition | Self::LinkReset | Self::Mute | Self::Deafen)
    }

    fn kills(self) -> bool {
        matches!(self, Self::Kill | Self::PowerOff | Self::Wipe)
    }
}

/// A fault in force. It lasts until it is given to [`Cluster::undo`].
#[derive(Debug)]
pub struct Fault {
    pub kind: FaultKind,
    pub node: String,
}

/// A copy of a node's data folder.
pub struct OldDisk {
    node: String,
    copy: TempDir,
}

/// The faults in force on one node, which may overlap.
#[derive(Default)]
pub(crate) struct Afflictions {
    kinds: Vec<FaultKind>,
    frozen: Vec<Process>,
    needs_restart: bool,
}

impl Afflictions {
    pub fn is_healthy(&self) -> bool {
        self.kinds.is_empty()
    }

    fn has(&self, kinds: &[FaultKind]) -> bool {
        self.kinds.iter().any(|kind| kinds.contains(kind))
    }

    fn condition(&self) -> Condition {
        use FaultKind::*;
        Condition {
            mute: self.has(&[Partition, PowerOff, Mute]),
            deaf: self.has(&[Partition, PowerOff, Deafen]),
            resetting: self.has(&[LinkReset]),
        }
    }
}

impl Cluster {
    /// Returns once the fault has taken hold.
    pub async fn inject(&self, kind: FaultKind, node: &str) -> Result<Fault> {
        if kind.needs_proxy() {
            self.proxy()?;
        }
        let member = self.member(node)?;
        let daemon = &member.daemon;
        let mut afflictions = member.afflictions.lock().await;
        afflictions.kinds.push(kind);
        afflictions.needs_restart |= kind.kills();
        self.set_condition(daemon, afflictions.condition());
        match kind {
            FaultKind::Kill | FaultKind::Wipe => kill(daemon.take_process()).await?,
            FaultKind::PowerOff => {
                // Frozen first, so that neither the daemon nor its guests see the others die.
                let guests = self.freeze(daemon).await?;
                kill(daemon.take_process().into_iter().chain(guests)).await?;
            }
            FaultKind::Freeze => afflictions.frozen.extend(self.freeze(daemon).await?),
            FaultKind::Partition | FaultKind::LinkReset | FaultKind::Mute | FaultKind::Deafen => {}
        }
        if kind == FaultKind::Wipe {
            remove_folder(&daemon.node.data_dir)?;
        }
        Ok(Fault { kind, node: node.into() })
    }

    /// Restarts, thaws or heals, unless another fault on the node prevents that. It does not wait
    /// for the node to answer; [`ready`](Self::ready) does.
    pub async fn undo(&self, fault: Fault) -> Result<()> {
        let member = self.member(&fault.node)?;
        let mut afflictions = member.afflictions.lock().await;
        let index = afflictions.kinds.iter().position(|kind| *kind == fault.kind);
        afflictions.kinds.remove(index.context("that fault is not in force")?);
        self.set_condition(&member.daemon, afflictions.condition());
        if afflictions.has(&[FaultKind::Freeze]) {
            return Ok(());
        }
        afflictions.frozen.drain(..).rev().for_each(Process::thaw);
        if afflictions.needs_restart && !afflictions.kinds.iter().any(|kind| kind.kills()) {
            afflictions.needs_restart = false;
            member.daemon.start(&self.config.env)?;
            self.publish()?;
        }
        Ok(())
    }

    /// Copies a node's disk as a crash at this moment would leave it.
    pub async fn copy_disk(&self, node: &str) -> Result<OldDisk> {
        let data = self.member(node)?.daemon.node.data_dir.clone();
        let copy = TempDir::with_prefix_in("old-disk-", self.folder.all_data())?;
        let stillness = self.inject(FaultKind::Freeze, node).await?;
        let copied = copy_folder(&data, copy.path());
        self.undo(stillness).await?;
        copied.with_context(|| format!("cannot copy {}", data.display()))?;
        Ok(OldDisk { node: node.into(), copy })
    }

    /// Kills the disk's node and puts that disk back. Undoing the fault restarts the node.
    pub async fn roll_back(&self, disk: &OldDisk) -> Result<Fault> {
        let fault = self.inject(FaultKind::Wipe, &disk.node).await?;
        copy_folder(disk.copy.path(), &self.member(&disk.node)?.daemon.node.data_dir)?;
        Ok(fault)
    }

    /// Lets exactly `bytes` more pass from one node to another, TLS included, and then ends every
    /// connection between the two, once.
    pub fn cut_link_after(&self, from: &str, to: &str, bytes: u64) -> Result<Cut> {
        Ok(self.proxy()?.cut_after((self.ip_of(from)?, self.ip_of(to)?), bytes))
    }

    /// All that has passed the proxy from one node to another.
    pub fn bytes_passed(&self, from: &str, to: &str) -> Result<u64> {
        Ok(self.proxy()?.bytes_passed((self.ip_of(from)?, self.ip_of(to)?)))
    }

    /// The controller that a host has last called, as the proxy saw it.
    pub fn controller_of(&self, host: &str) -> Result<String> {
        let (proxy, host) = (self.proxy()?, self.ip_of(host)?);
        let controllers = self.daemons(Role::Controller);
        let last = controllers.max_by_key(|it| proxy.last_call((host, it.address.ip())));
        Ok(last.context("there is no controller")?.node.name.clone())
    }

    /// Catches the next `wanted` attempt that reaches `step`.
    pub fn trap(
        &self,
        step: Step,
        wanted: impl Fn(&Attempt) -> bool + Send + 'static,
    ) -> Result<Trap> {
        Ok(self.traps.as_ref().context("this lab was started without `steps`")?.arm(step, wanted))
    }

    /// Returns all that it stopped, the daemon first.
    async fn freeze(&self, daemon: &Daemon) -> Result<Vec<Process>> {
        let mut stopped = Vec::from_iter(daemon.process());
        let (cluster_id, node) = (self.cluster_id.clone(), daemon.node.clone());
        let freezing = spawn_blocking(move || {
            Process::freeze_all(&stopped)?;
            stopped.extend(match node.role {
                Role::Host => processes::guests(&cluster_id, Some(&node.name)),
                _ => stopped.iter().flat_map(|daemon| daemon.children()).collect(),
            });
            Process::freeze_all(&stopped).map(|()| stopped)
        });
        freezing.await?
    }

    fn set_condition(&self, daemon: &Daemon, condition: Condition) {
        if let Some(proxy) = &self.proxy {
            proxy.set(daemon.address.ip(), condition);
        }
    }

    fn proxy(&self) -> Result<&Proxy> {
        self.proxy.as_ref().context("faults of the network need a lab that was started `proxied`")
    }

    fn ip_of(&self, node: &str) -> Result<std::net::IpAddr> {
        Ok(self.member(node)?.daemon.address.ip())
    }
}

async fn kill(processes: impl IntoIterator<Item = Process>) -> Result<()> {
    let processes = Vec::from_iter(processes);
    spawn_blocking(move || Process::kill_all(&processes)).await?
}
