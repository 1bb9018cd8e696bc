//! Where a scenario is played: on a lab of its own, or on a cluster that is running already.

mod disks;
pub mod vms;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use stillpoint_checker::{Promise, Violation};
use stillpoint_http::ClientConfig;
use stillpoint_lab::{Cluster, FaultKind, LabConfig, LedgerKind, Network, TestGuest};
use stillpoint_supervisor::Badge;
use stillpoint_synthetic::Witness;

use crate::Scenario;
use crate::attached::Attached;
use crate::format::Target;
use crate::population::Member;

/// Each costs a walk over all processes, so a large fleet is sampled.
const HOSTS_SEARCHED: usize = 8;

/// The lab to start for a scenario.
#[derive(Clone, Debug)]
pub struct Stage {
    pub dir: PathBuf,
    /// The `stillpoint` binary.
    pub program: PathBuf,
    pub ledger: LedgerKind,
    pub controllers: usize,
}

#[derive(Clone, Copy)]
pub enum Venue<'a> {
    Own(&'a Cluster),
    Attached(&'a Attached),
}

impl Stage {
    pub(crate) async fn start(&self, scenario: &Scenario, members: &[Member]) -> Result<Cluster> {
        let fleet = scenario.fleet();
        let drops = scenario.faults().any(|fault| fault.kind.needs_network());
        let has_vms = scenario.groups().any(|group| group.is_vm());
        let cluster = Cluster::start(LabConfig {
            hosts: fleet.hosts,
            link: fleet.link,
            host_memory: fleet.host_memory,
            ledger: self.ledger,
            controllers: self.controllers,
            racks: fleet.racks,
            fence: fleet.fence,
            host_racks: scenario.host_racks(),
            network: scenario.network().cloned().or(drops.then(Network::default)),
            fallible_syncs: scenario.faults().any(|fault| fault.kind == FaultKind::FailSyncs),
            steps: scenario.faults().any(|fault| fault.when.is_some()),
            witness: true,
            test_guest: has_vms.then(|| TestGuest::find(&self.program)).transpose()?,
            guests: scenario.needs(members),
            ..LabConfig::new(&self.dir, &self.program)
        })
        .await?;
        for fault in scenario.faults() {
            if let Target::Node(name) = &fault.target {
                cluster.node(name)?;
            }
        }
        Ok(cluster)
    }
}

impl<'a> Venue<'a> {
    /// The lab, if its processes and files are on this machine.
    pub fn own(self) -> Option<&'a Cluster> {
        match self {
            Self::Own(cluster) => Some(cluster),
            Self::Attached(_) => None,
        }
    }

    pub fn access(self) -> &'a ClientConfig {
        match self {
            Self::Own(cluster) => cluster.client_config(),
            Self::Attached(attached) => &attached.access,
        }
    }

    pub fn daemon_cpu(self) -> Option<Duration> {
        self.own().map(Cluster::engine_cpu)
    }

    /// Those of other machines are added by `lab check`.
    pub fn witnesses(self) -> Result<Vec<Witness>> {
        let Some(cluster) = self.own() else { return Ok(Vec::new()) };
        Witness::read_all(&cluster.witness_dir()).context("cannot read the vCPUs' record")
    }

    /// `drain_s` rests on the engine's word that a host is safe to reboot, so that word is tested.
    pub fn guests_left_on(self, emptied: &[String]) -> Vec<Violation> {
        let Some(cluster) = self.own() else { return Vec::new() };
        let searched = emptied.iter().take(HOSTS_SEARCHED);
        searched.flat_map(|host| guests_on(cluster, host)()).collect()
    }
}

/// The search for guests on a host that was called safe to reboot. It walks over all processes.
pub fn guests_on(cluster: &Cluster, host: &str) -> impl FnOnce() -> Vec<Violation> + use<> {
    let (cluster, host) = (cluster.id().to_owned(), host.to_owned());
    move || {
        let found = stillpoint_supervisor::find_guests(&cluster, Some(&host));
        let violation = |Badge { host, shape, .. }| Violation {
            promise: Promise::P7,
            guest: shape.name,
            detail: format!("it has a process on {host}, which was called safe to reboot"),
        };
        found.into_iter().filter_map(Badge::of_process).map(violation).collect()
    }
}
