//! Causes a scenario's faults, each at its time and on a node that fits its target.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use rand::RngExt;
use stillpoint_api::{Filter, Phase};
use stillpoint_history::Harm;
use stillpoint_lab::{Cluster, FaultKind, Reached, Role, Step};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use crate::format::{Fault, Target};
use crate::links::Links;
use crate::narrator::Narrator;
use crate::seed::{Purpose, stream};
use crate::{Recorder, Scenario};

const LOOK_FOR_BUSY_EVERY: Duration = Duration::from_millis(20);

/// What a fault means for the checker.
pub fn harm_of(kind: FaultKind, role: Role) -> Harm {
    match (role, kind) {
        (Role::Host, FaultKind::PowerOff) => Harm::HostDied,
        (Role::Host, _) => Harm::HostDisturbed,
        (_, FaultKind::Wipe) => Harm::LedgerForgot,
        _ => Harm::ControlDisturbed,
    }
}

#[derive(Clone, Default)]
pub struct Damage {
    pub fired: usize,
    /// How many faults that will heal are in force.
    pub healing: usize,
    /// Nodes with a fault that lasts forever.
    pub gone: BTreeSet<String>,
    /// The hosts among them that have lost power.
    pub dead: BTreeSet<String>,
}

pub struct Saboteur<'a> {
    pub cluster: &'a Cluster,
    pub recorder: &'a Recorder,
    pub links: &'a Links,
    pub narrator: &'a Narrator,
    pub damage: &'a Mutex<Damage>,
    /// The drain is over: faults that have not fired never will, and the others heal now.
    pub over: &'a CancellationToken,
}

impl Saboteur<'_> {
    pub async fn play(&self, scenario: &Scenario, start: Instant) -> Result<()> {
        let mut dice = stream(scenario.seed, Purpose::Faults);
        let faults: Vec<_> = scenario.faults().map(|fault| (fault, dice.random::<u32>())).collect();
        try_join_all(
            faults.into_iter().map(|(fault, draw)| self.cause(fault, start, draw as usize)),
        )
        .await
        .map(drop)
    }

    async fn cause(&self, fault: &Fault, start: Instant, draw: usize) -> Result<()> {
        let aim = async {
            sleep_until(start + fault.at.0).await;
            self.aim(fault, draw).await
        };
        let Some(aimed) = self.over.run_until_cancelled(aim).await else { return Ok(()) };
        let (node, reached) = aimed?;
        let role = self.cluster.node(&node)?.role;
        if role == Role::Host
            && matches!(fault.kind, FaultKind::Kill | FaultKind::Wipe | FaultKind::PowerOff)
        {
            self.links.read_before_restart(self.cluster, &node).await;
        }
        let on_etcd = self.cluster.nodes().iter().any(|node| node.role == Role::Ledger);
        let harm = match harm_of(fault.kind, role) {
            // etcd must remember through the loss of any one disk.
            Harm::LedgerForgot if on_etcd => Harm::ControlDisturbed,
            harm => harm,
        };
        let mark = self.recorder.fault_begins(&node, harm);
        let in_force = self.cluster.inject(fault.kind, &node).await?;
        drop(reached);
        let at = start.elapsed().as_secs_f64();
        self.narrator.say(format!("{at:.2} s: {:?} of {node} for {}", fault.kind, fault.duration));
        self.damage.lock().fired += 1;
        match fault.duration.0 {
            Some(duration) => {
                self.damage.lock().healing += 1;
                self.over.run_until_cancelled(sleep(duration.0)).await;
                self.damage.lock().healing -= 1;
            }
            None => {
                self.damage.lock().gone.insert(node.clone());
                if harm == Harm::HostDied {
                    self.damage.lock().dead.insert(node);
                    return Ok(());
                }
                // It heals after the drain all the same, so that its guests can be inspected.
                self.over.cancelled().await;
            }
        }
        self.cluster.undo(in_force).await?;
        self.recorder.fault_ended(mark);
        Ok(())
    }

    /// Waits until the fault can land. A host that has reached the step waits for the second value.
    async fn aim(&self, fault: &Fault, draw: usize) -> Result<(String, Option<Reached>)> {
        let reached = match fault.when {
            Some(step) => Some(self.catch(step, &fault.target).await?),
            None => None,
        };
        let ticket = reached.as_ref().map(|reached| &reached.attempt.ticket);
        let node = match (&fault.target, ticket) {
            (Target::Node(name), _) => name.clone(),
            (Target::Source, Some(ticket)) => ticket.from.clone(),
            (Target::Destination, Some(ticket)) => ticket.to.clone(),
            (end @ (Target::Source | Target::Destination), None) => self.busy(end, draw).await,
            (Target::Ledger, _) => self.cluster.ledger_node().await?,
            (Target::Controller, _) => {
                let nodes = self.cluster.nodes().into_iter();
                let controllers = nodes.filter(|node| node.role == Role::Controller);
                pick(controllers.map(|node| node.name).collect(), draw).context("no controller")?
            }
        };
        Ok((node, reached))
    }

    async fn catch(&self, step: Step, target: &Target) -> Result<Reached> {
        let host = match target {
            Target::Node(name) if self.cluster.node(name)?.role == Role::Host => Some(name.clone()),
            _ => None,
        };
        let trap = self.cluster.trap(step, move |attempt| {
            host.as_ref()
                .is_none_or(|host| [&attempt.ticket.from, &attempt.ticket.to].contains(&host))
        })?;
        Ok(trap.sprung().await)
    }

    /// A living host at that end of a migration whose pages have begun to flow.
    async fn busy(&self, end: &Target, draw: usize) -> String {
        loop {
            let migrations = self.recorder.migrations(Filter::default()).await.unwrap_or_default();
            let gone = self.damage.lock().gone.clone();
            let hosts = migrations
                .into_iter()
                .filter(|it| it.outcome.is_none() && it.progress.phase != Phase::Preparing)
                .map(|it| if *end == Target::Source { it.from } else { it.to })
                .filter(|host| !gone.contains(host));
            if let Some(host) = pick(hosts.collect(), draw) {
                return host;
            }
            sleep(LOOK_FOR_BUSY_EVERY).await;
        }
    }
}

fn pick(names: BTreeSet<String>, draw: usize) -> Option<String> {
    let index = draw.checked_rem(names.len())?;
    names.into_iter().nth(index)
}
