//! Causes a case's faults, and ends them.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use stillpoint_checker::Harm;
use stillpoint_lab::{Aim, Cluster, FaultKind, OldDisk, Process, Role};
use stillpoint_scenario::{FaultMark, Recorder, harm_of};
use tokio::time::{Instant, sleep};

use crate::case::{DESTINATION, Fault, Kind, MOVER, SOURCE, Target};
use crate::expectation::Expectation;
use crate::trial::PATIENCE;

/// Longer than the default limit on a blackout.
const DELAY: Duration = Duration::from_millis(500);

/// One of a case's faults, on one node.
pub struct Saboteur<'a> {
    cluster: &'a Cluster,
    recorder: &'a Recorder,
    fault: Fault,
    node: String,
    is_whole_ledger: bool,
    old_disk: Option<OldDisk>,
    copies: Vec<Process>,
    in_force: Option<stillpoint_lab::Fault>,
    marks: Vec<FaultMark>,
}

/// Every node that holds the ledger or a copy of it.
pub fn ledger_nodes(cluster: &Cluster) -> Vec<String> {
    let with =
        |role| cluster.nodes().into_iter().filter(move |it| it.role == role).map(|it| it.name);
    let members: Vec<_> = with(Role::Ledger).collect();
    if members.is_empty() { with(Role::Controller).collect() } else { members }
}

impl<'a> Saboteur<'a> {
    pub async fn all(
        cluster: &'a Cluster,
        recorder: &'a Recorder,
        expected: &Expectation,
    ) -> Result<Vec<Self>> {
        let mut all = Vec::new();
        for fault in expected.case.row.faults() {
            let nodes = match fault.node {
                Target::Source => vec![SOURCE.into()],
                Target::Destination => vec![DESTINATION.into()],
                Target::Controller => vec![cluster.controller_of(SOURCE)?],
                Target::Ledger => vec![cluster.ledger_node().await?],
                Target::WholeLedger => ledger_nodes(cluster),
            };
            all.extend(nodes.into_iter().map(|node| Self {
                cluster,
                recorder,
                fault,
                node,
                is_whole_ledger: expected.is_whole_ledger(fault.node),
                old_disk: None,
                copies: Vec::new(),
                in_force: None,
                marks: Vec::new(),
            }));
        }
        Ok(all)
    }

    /// Call it once both hosts have their copies, so that the fault need not search for them.
    pub async fn find_copies(&mut self) -> Result<()> {
        if self.fault.node.is_host() {
            self.copies = self.cluster.copies(Aim::node(&self.node)).await?;
        }
        Ok(())
    }

    /// Call it at the moment to which a disk is to be rolled back.
    pub async fn keep_disk(&mut self) -> Result<()> {
        if self.fault.kind == Kind::RollBack {
            self.old_disk = Some(self.cluster.copy_disk(&self.node).await?);
        }
        Ok(())
    }

    pub async fn begin(&mut self) -> Result<()> {
        if self.fault.node == Target::Controller {
            self.node = self.cluster.controller_of(SOURCE)?;
        }
        let kind = match self.fault.kind {
            Kind::Lab(kind) => kind,
            Kind::Retire => FaultKind::PowerOff,
            Kind::RollBack => return self.roll_back().await,
            Kind::FakeSyncs => {
                self.old_disk = Some(self.cluster.copy_disk(&self.node).await?);
                return Ok(());
            }
            Kind::Folder(fault) => {
                self.record(FaultKind::Freeze)?;
                return self.cluster.spoil_local_folder(&self.node, Some(fault));
            }
            Kind::Delay => {
                self.record(FaultKind::Freeze)?;
                sleep(DELAY).await;
                return Ok(());
            }
        };
        self.record(kind)?;
        let peer = if self.node == SOURCE { DESTINATION } else { SOURCE };
        let aim = Aim {
            node: &self.node,
            guest: Some(MOVER),
            peer: Some(peer),
            copies: Some(&self.copies),
        };
        self.in_force = Some(self.cluster.inject_at(kind, aim).await?);
        Ok(())
    }

    /// Restarts, thaws and heals all but a machine that is gone for good, which it retires.
    pub async fn end(mut all: Vec<Self>) -> Result<()> {
        // All lose their writes before any restarts, or one would catch up from another.
        let lying = all.iter_mut().filter(|it| it.fault.kind == Kind::FakeSyncs);
        try_join_all(lying.map(Self::roll_back)).await?;
        let is_emptied =
            |it: &&Self| it.is_whole_ledger && it.fault.kind.forgets() && it.old_disk.is_none();
        if let Some(emptied) = all.iter().find(is_emptied) {
            emptied.cluster.let_etcd_form_again()?;
        }
        let (dead, living): (Vec<_>, _) =
            all.into_iter().partition(|it| it.fault.kind == Kind::Retire);
        for Self { cluster, recorder, in_force, marks, fault, node, .. } in living {
            if let Kind::Folder(_) = fault.kind {
                cluster.spoil_local_folder(&node, None)?;
            }
            if let Some(fault) = in_force {
                cluster.undo(fault).await?;
            }
            marks.into_iter().for_each(|mark| recorder.fault_ended(mark));
        }
        for Self { recorder, node, .. } in dead {
            // It is refused until the host has been silent for long enough.
            let give_up = Instant::now() + PATIENCE;
            while let Err(problem) = recorder.client().retire(&node).await {
                anyhow::ensure!(Instant::now() < give_up, "{node} cannot be retired: {problem}");
                sleep(Duration::from_millis(200)).await;
            }
        }
        Ok(())
    }

    async fn roll_back(&mut self) -> Result<()> {
        self.record(FaultKind::Wipe)?;
        let disk = self.old_disk.as_ref().expect("the disk was copied");
        self.in_force = Some(self.cluster.roll_back(disk).await?);
        Ok(())
    }

    fn record(&mut self, kind: FaultKind) -> Result<()> {
        let role = self.cluster.node(&self.node)?.role;
        let (harm, may_restart_ledger) = harm_of(self.cluster, kind, role, !self.is_whole_ledger);
        let hit = self.cluster.nodes_hit(kind, &self.node)?;
        self.marks.extend(hit.iter().map(|node| self.recorder.fault_begins(node, harm)));
        if may_restart_ledger {
            self.marks.push(self.recorder.fault_begins(&self.node, Harm::LedgerRestarted));
        }
        Ok(())
    }
}
