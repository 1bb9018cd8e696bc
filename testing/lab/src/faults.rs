//! Faults, and how each is undone.

use std::net::Ipv4Addr;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use stillpoint_etcd::FORMED_FILE;
use stillpoint_host::Step;
use stillpoint_protocol::Attempt;
use stillpoint_supervisor::{Badge, remove_runtime_folders};
use tempfile::TempDir;
use tokio::task::spawn_blocking;

use crate::daemon::Daemon;
use crate::durable::Durable;
use crate::folder::{copy_sparsely, remove_folder};
use crate::network::Way;
use crate::{Cluster, FolderFault, Process, Role, Trap, processes};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
#[value(rename_all = "snake_case")]
pub enum FaultKind {
    /// Kills the daemon. Its guests live on.
    Kill,
    /// Kills the daemon and its guests. On a network, the node also falls silent.
    PowerOff,
    /// Kills the daemon and empties its disk.
    Wipe,
    /// A loss of power, after which the disk is empty.
    Reimage,
    /// Stops the daemon and its guests.
    Freeze,
    /// Kills a guest's process, and not its daemon.
    KillGuest,
    /// Stops a guest's process, and not its daemon.
    FreezeGuest,
    /// Its writes land, and its syncs fail. Undoing it restarts the daemon.
    FailSyncs,
    /// Drops all packets between it and other nodes. Clients still reach it.
    Partition,
    /// Resets its connections to other nodes, and refuses new ones until undone.
    LinkReset,
    /// A one-way partition: drops what it sends.
    Mute,
    /// A one-way partition: drops what is sent to it.
    Deafen,
    /// Drops all packets between it and one peer.
    CutPath,
    /// Drops all packets between a host's rack and the other nodes.
    CutRack,
}

impl FaultKind {
    pub fn needs_network(self) -> bool {
        use FaultKind::*;
        matches!(self, Partition | LinkReset | Mute | Deafen | CutPath | CutRack)
    }

    pub fn needs_host(self) -> bool {
        matches!(self, Self::KillGuest | Self::FreezeGuest | Self::CutRack)
    }

    /// Whether the whole machine dies.
    pub fn cuts_power(self) -> bool {
        matches!(self, Self::PowerOff | Self::Reimage)
    }

    pub fn kills_daemon(self) -> bool {
        self.cuts_power() || matches!(self, Self::Kill | Self::Wipe)
    }
}

/// Where a fault lands.
#[derive(Clone, Copy, Debug)]
pub struct Aim<'a> {
    pub node: &'a str,
    /// The name or id of the one guest whose process is hit. Without it, all of the host's are.
    pub guest: Option<&'a str>,
    /// The other end of a path.
    pub peer: Option<&'a str>,
    /// All of the host's guest processes, if they are known. On a busy machine a search for them
    /// can take longer than a handoff waits.
    pub copies: Option<&'a [Process]>,
}

impl<'a> Aim<'a> {
    pub fn node(node: &'a str) -> Self {
        Self { node, guest: None, peer: None, copies: None }
    }
}

/// A fault in force. It lasts until it is given to [`Cluster::undo`].
#[derive(Debug)]
pub struct Fault {
    pub kind: FaultKind,
    pub node: String,
    ways: Vec<Way>,
    frozen: Vec<Process>,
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
    /// Once for each fault that has stopped it.
    frozen: Vec<Process>,
    needs_restart: bool,
}

impl Afflictions {
    pub fn is_healthy(&self) -> bool {
        self.kinds.is_empty()
    }

    pub fn has_power(&self) -> bool {
        !self.kinds.iter().any(|kind| kind.cuts_power())
    }

    fn keep_it_down(&self) -> bool {
        self.kinds.iter().any(|kind| kind.kills_daemon() || *kind == FaultKind::Freeze)
    }
}

impl Cluster {
    /// Returns once the fault has taken hold.
    pub async fn inject(&self, kind: FaultKind, node: &str) -> Result<Fault> {
        self.inject_at(kind, Aim::node(node)).await
    }

    pub async fn inject_at(&self, kind: FaultKind, aim: Aim<'_>) -> Result<Fault> {
        self.begin(kind, aim, self.ways_hit(kind, aim)?).await
    }

    /// Drops all packets from any of the first nodes to any of the second, and none that go back.
    pub async fn cut(&self, from: &[&str], to: &[&str]) -> Result<Fault> {
        let ips =
            |nodes: &[&str]| nodes.iter().map(|it| self.ip_of(it)).collect::<Result<Vec<_>>>();
        let aim = Aim::node(from.first().context("a cut needs a sender")?);
        self.begin(FaultKind::CutPath, aim, ways(&ips(from)?, &ips(to)?)).await
    }

    /// Makes each of the node's syncs take that much longer. The node still counts as healthy.
    pub fn slow_syncs(&self, node: &str, delay: std::time::Duration) -> Result<()> {
        self.member(node)?.daemon.syncs().map(|syncs| syncs.set_delay(delay))
    }

    /// No sync returns from now on that this process makes, which the node's daemon has started.
    pub fn hang_syncs_of(&self, node: &str, process: Process) -> Result<()> {
        self.member(node)?.daemon.syncs().map(|syncs| syncs.hang_those_of(process.pid()))
    }

    /// It holds for the host's guests too. `None` mends the folder.
    pub fn spoil_local_folder(&self, host: &str, fault: Option<FolderFault>) -> Result<()> {
        let folder = self.local_folder(host).canonicalize()?;
        *self.member(host)?.daemon.syncs()?.spoilt_folder.lock() = fault.map(|it| (folder, it));
        Ok(())
    }

    async fn begin(&self, kind: FaultKind, aim: Aim<'_>, ways: Vec<Way>) -> Result<Fault> {
        let member = self.member(aim.node)?;
        let daemon = &member.daemon;
        let is_host = daemon.node.role == Role::Host;
        ensure!(is_host || !kind.needs_host(), "{kind:?} needs a host, and {} is none", aim.node);
        if kind.needs_network() {
            self.wiring()?;
        }
        let mut afflictions = member.afflictions.lock().await;
        let mut fault = Fault { kind, node: aim.node.into(), ways, frozen: Vec::new() };
        self.count_on_network(&fault, 1);
        match kind {
            FaultKind::Kill | FaultKind::Wipe => kill(daemon.take_processes()).await?,
            FaultKind::PowerOff | FaultKind::Reimage => self.power_off(daemon, aim).await?,
            FaultKind::Freeze => fault.frozen = self.freeze(daemon, aim).await?,
            FaultKind::KillGuest => kill(self.copies(aim).await?).await?,
            FaultKind::FreezeGuest => fault.frozen = stop(self.copies(aim).await?).await?,
            FaultKind::FailSyncs => daemon.syncs()?.set_failing(true),
            FaultKind::LinkReset => {
                let wiring = self.wiring()?;
                let own = daemon.address.ip();
                let is_hit = |from, to| from == own && to != wiring.clients;
                let resets = wiring.switch.connections().reset(is_hit);
                wiring.switch.deliver_now(resets);
            }
            FaultKind::Partition | FaultKind::Mute | FaultKind::Deafen => {}
            FaultKind::CutPath | FaultKind::CutRack => {}
        }
        afflictions.kinds.push(kind);
        afflictions.frozen.extend(&fault.frozen);
        afflictions.needs_restart |= kind.kills_daemon() || kind == FaultKind::FailSyncs;
        if matches!(kind, FaultKind::Wipe | FaultKind::Reimage) {
            let data = daemon.node.data_dir.clone();
            spawn_blocking(move || remove_folder(&data)).await??;
        }
        Ok(fault)
    }

    /// Restarts, thaws or heals, unless another fault on the node prevents that. It does not wait
    /// for the node to answer; [`ready`](Self::ready) does.
    pub async fn undo(&self, fault: Fault) -> Result<()> {
        let member = self.member(&fault.node)?;
        let daemon = &member.daemon;
        let mut afflictions = member.afflictions.lock().await;
        remove_one(&mut afflictions.kinds, fault.kind).context("that fault is not in force")?;
        self.count_on_network(&fault, -1);
        if fault.kind == FaultKind::FailSyncs {
            kill(daemon.take_processes()).await?;
            daemon.syncs()?.set_failing(afflictions.kinds.contains(&FaultKind::FailSyncs));
            afflictions.needs_restart = true;
        }
        for process in fault.frozen.into_iter().rev() {
            remove_one(&mut afflictions.frozen, process);
            if !afflictions.frozen.contains(&process) {
                process.thaw();
            }
        }
        if afflictions.needs_restart && !afflictions.keep_it_down() {
            afflictions.needs_restart = false;
            daemon.start(&self.config.env)?;
            self.publish()?;
        }
        Ok(())
    }

    /// Copies a node's disk as a crash at this moment would leave it.
    pub async fn copy_disk(&self, node: &str) -> Result<OldDisk> {
        let data = self.member(node)?.daemon.node.data_dir.clone();
        let copy = TempDir::with_prefix_in("old-disk-", self.folder.all_data())?;
        let stillness = self.inject(FaultKind::Freeze, node).await?;
        let copied = copy_sparsely(&data, copy.path()).await;
        self.undo(stillness).await?;
        copied.with_context(|| format!("cannot copy {}", data.display()))?;
        Ok(OldDisk { node: node.into(), copy })
    }

    /// Kills the disk's node and puts that disk back. Undoing the fault restarts the node.
    pub async fn roll_back(&self, disk: &OldDisk) -> Result<Fault> {
        let fault = self.inject(FaultKind::Wipe, &disk.node).await?;
        let daemon = &self.member(&disk.node)?.daemon;
        copy_sparsely(disk.copy.path(), &daemon.node.data_dir).await?;
        daemon.with_durable(Durable::sync_all).map(|()| fault)
    }

    /// Lets etcd's members start anew after all have lost their disks, as its operator would.
    pub fn let_etcd_form_again(&self) -> Result<()> {
        for member in &self.plan.ledger {
            std::fs::remove_file(self.plan.identity(&member.name).join(FORMED_FILE))?;
        }
        Ok(())
    }

    /// Catches the next `wanted` attempt that reaches `step`.
    pub fn trap(
        &self,
        step: Step,
        wanted: impl Fn(&Attempt) -> bool + Send + 'static,
    ) -> Result<Trap> {
        Ok(self.traps.as_ref().context("this lab was started without `steps`")?.arm(step, wanted))
    }

    /// The node, or for a cut around its rack, all the hosts in that.
    pub fn nodes_hit(&self, kind: FaultKind, node: &str) -> Result<Vec<String>> {
        if kind != FaultKind::CutRack {
            return Ok(vec![node.into()]);
        }
        let rack = self.member(node)?.daemon.rack;
        let mates = self.daemons(Role::Host).filter(|other| other.rack == rack);
        Ok(mates.map(|mate| mate.node.name.clone()).collect())
    }

    fn ways_hit(&self, kind: FaultKind, aim: Aim) -> Result<Vec<Way>> {
        let inside = self.nodes_hit(kind, aim.node)?;
        let inside = inside.iter().map(|node| self.ip_of(node)).collect::<Result<Vec<_>>>()?;
        let all = self.members.iter().map(|member| member.daemon.address.ip());
        let mut outside: Vec<_> = match kind {
            FaultKind::CutPath => vec![self.ip_of(aim.peer.context("a path needs a peer")?)?],
            _ => all.filter(|node| !inside.contains(node)).collect(),
        };
        outside.extend(self.wiring.as_ref().filter(|_| kind.cuts_power()).map(|it| it.clients));
        Ok(match kind {
            FaultKind::Mute => ways(&inside, &outside),
            FaultKind::Deafen => ways(&outside, &inside),
            _ if kind.needs_network() || kind.cuts_power() => {
                [ways(&inside, &outside), ways(&outside, &inside)].concat()
            }
            _ => Vec::new(),
        })
    }

    fn count_on_network(&self, fault: &Fault, change: i32) {
        let Some(wiring) = &self.wiring else { return };
        let mut connections = wiring.switch.connections();
        for way in &fault.ways {
            let path = connections.path(*way);
            let faults = match fault.kind {
                FaultKind::LinkReset => &mut path.refused_by,
                _ => &mut path.dropped_by,
            };
            *faults = faults.saturating_add_signed(change);
        }
    }

    async fn power_off(&self, daemon: &Daemon, aim: Aim<'_>) -> Result<()> {
        // Frozen first, so that neither the daemon nor its guests see the others die.
        let guests = self.freeze(daemon, aim).await?;
        kill(daemon.take_processes().into_iter().chain(guests)).await?;
        remove_runtime_folders(&self.cluster_id, Some(&daemon.node.name))?;
        if let Some(wiring) = &self.wiring {
            // Its kernel lives on, and must not finish sending what a real one would have lost.
            let _untold = wiring.switch.connections().reset(|from, _| from == daemon.address.ip());
        }
        daemon.with_durable(Durable::drop_unsynced)
    }

    /// Returns all that it stopped, the daemon first.
    async fn freeze(&self, daemon: &Daemon, aim: Aim<'_>) -> Result<Vec<Process>> {
        let own = stop(Vec::from_iter(daemon.process())).await?;
        let others = match daemon.node.role {
            Role::Host => self.copies(Aim { guest: None, ..aim }).await?,
            _ => own.iter().flat_map(|daemon| daemon.children()).collect(),
        };
        Ok([own, stop(others).await?].concat())
    }

    /// The guest processes that a fault with this aim would hit.
    pub async fn copies(&self, aim: Aim<'_>) -> Result<Vec<Process>> {
        let (cluster_id, host) = (self.cluster_id.clone(), aim.node.to_owned());
        let mut copies = match aim.copies {
            Some(known) => known.to_vec(),
            None => spawn_blocking(move || processes::guests(&cluster_id, Some(&host))).await?,
        };
        if let Some(guest) = aim.guest {
            let is_it = |Badge { shape, .. }| shape.name == guest || shape.id.to_string() == guest;
            copies.retain(|copy| Badge::of_process(copy.pid()).is_some_and(is_it));
        }
        Ok(copies)
    }
}

fn ways(from: &[Ipv4Addr], to: &[Ipv4Addr]) -> Vec<Way> {
    from.iter().flat_map(|from| to.iter().map(|to| (*from, *to))).collect()
}

fn remove_one<T: PartialEq>(list: &mut Vec<T>, item: T) -> Option<T> {
    Some(list.remove(list.iter().position(|other| *other == item)?))
}

async fn stop(processes: Vec<Process>) -> Result<Vec<Process>> {
    spawn_blocking(move || Process::freeze_all(&processes).map(|()| processes)).await?
}

async fn kill(processes: impl IntoIterator<Item = Process>) -> Result<()> {
    let processes = Vec::from_iter(processes);
    spawn_blocking(move || Process::kill_all(&processes)).await?
}
