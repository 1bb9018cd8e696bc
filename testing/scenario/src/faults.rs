//! Causes a scenario's faults, each at its time and on a node that fits its target.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use rand::RngExt;
use stillpoint_api::{Filter, Phase};
use stillpoint_checker::Harm;
use stillpoint_lab::{Aim, Cluster, FaultKind, Reached, Role, Step};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use crate::format::{Fault, Target};
use crate::links::Links;
use crate::narrator::Narrator;
use crate::seed::{Purpose, stream};
use crate::{Recorder, Scenario};

const LOOK_FOR_BUSY_EVERY: Duration = Duration::from_millis(20);

/// What a fault means for the checker: its harm, and whether the ledger may take a new incarnation.
/// It `is_alone` if the other nodes of its role are sound.
pub fn harm_of(cluster: &Cluster, kind: FaultKind, role: Role, is_alone: bool) -> (Harm, bool) {
    let count = |role| cluster.nodes().iter().filter(|node| node.role == role).count();
    let (on_etcd, has_spare) = (count(Role::Ledger) > 0, is_alone && count(role) > 1);
    match (role, kind) {
        (Role::Host, _) if kind.cuts_power() => (Harm::HostDied, false),
        (Role::Host, FaultKind::KillGuest) => (Harm::ProcessDied, false),
        (Role::Host, _) => (Harm::HostDisturbed, false),
        (Role::Ledger, _) if has_spare => (Harm::MemberDisturbed, false),
        _ if has_spare => (Harm::ControllerDisturbed, false),
        // etcd begins an incarnation once no controller's connection stands.
        (Role::Controller, _) if on_etcd => (Harm::ControlDisturbed, true),
        (_, FaultKind::Wipe | FaultKind::Reimage) => (Harm::LedgerForgot, true),
        _ => {
            let restarts = on_etcd || kind.kills_daemon() || kind == FaultKind::FailSyncs;
            (Harm::ControlDisturbed, restarts)
        }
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
    /// The role of each node that has a fault now.
    pub struck: Vec<Role>,
}

struct Aimed {
    node: String,
    /// The move that the fault meets, if it waited for one.
    meeting: Option<Move>,
    /// Its host waits at the step until this is dropped.
    reached: Option<Reached>,
}

struct Move {
    guest: String,
    from: String,
    to: String,
}

impl Move {
    fn host_at(&self, end: &Target) -> &String {
        if *end == Target::Source { &self.from } else { &self.to }
    }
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
        let Aimed { node, meeting, reached } = aimed?;
        let role = self.cluster.node(&node)?.role;
        if role == Role::Host && fault.kind.kills_daemon() {
            self.links.read_before_restart(self.cluster, &node).await;
        }
        let is_alone = !self.damage.lock().struck.contains(&role);
        self.damage.lock().struck.push(role);
        let (harm, may_restart_ledger) = match harm_of(self.cluster, fault.kind, role, is_alone) {
            // etcd must remember through the loss of any one disk.
            (Harm::LedgerForgot, _) if role == Role::Ledger => (Harm::ControlDisturbed, true),
            harm => harm,
        };
        let hit = self.cluster.nodes_hit(fault.kind, &node)?;
        let mut marks: Vec<_> =
            hit.iter().map(|node| self.recorder.fault_begins(node, harm)).collect();
        if may_restart_ledger {
            marks.push(self.recorder.fault_begins(&node, Harm::LedgerRestarted));
        }
        let aim = Aim {
            node: &node,
            copies: None,
            guest: meeting.as_ref().map(|it| &*it.guest),
            peer: meeting.as_ref().map(|it| if it.from == node { &*it.to } else { &*it.from }),
        };
        let in_force = self.cluster.inject_at(fault.kind, aim).await?;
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
                if fault.kind != FaultKind::CutPath && harm != Harm::ProcessDied {
                    self.damage.lock().gone.extend(hit);
                }
                if harm == Harm::HostDied {
                    self.damage.lock().dead.insert(node);
                    return Ok(());
                }
                // It heals after the drain all the same, so that its guests can be inspected.
                self.over.cancelled().await;
            }
        }
        self.cluster.undo(in_force).await?;
        self.damage.lock().struck.extract_if(.., |it| *it == role).next();
        marks.into_iter().for_each(|mark| self.recorder.fault_ended(mark));
        Ok(())
    }

    /// Waits until the fault can land.
    async fn aim(&self, fault: &Fault, draw: usize) -> Result<Aimed> {
        let reached = match fault.when {
            Some(step) => Some(self.catch(step, &fault.target).await?),
            None => None,
        };
        let meeting = match (&reached, &fault.target) {
            (Some(Reached { attempt, .. }), _) => Some(Move {
                guest: attempt.guest.name.clone(),
                from: attempt.ticket.from.clone(),
                to: attempt.ticket.to.clone(),
            }),
            (None, end @ (Target::Source | Target::Destination)) => {
                Some(self.busy(end, draw).await)
            }
            (None, _) => None,
        };
        let node = match (&fault.target, &meeting) {
            (Target::Node(name), _) => name.clone(),
            (end @ (Target::Source | Target::Destination), meeting) => {
                meeting.as_ref().context("no move")?.host_at(end).clone()
            }
            (Target::Ledger, _) => self.cluster.ledger_node().await?,
            (Target::Controller, _) => {
                let nodes = self.cluster.nodes().into_iter();
                let controllers = nodes.filter(|node| node.role == Role::Controller);
                pick(controllers.map(|node| node.name).collect(), draw).context("no controller")?
            }
        };
        Ok(Aimed { node, meeting, reached })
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

    /// A migration whose pages have begun to flow, with a living host at that end.
    async fn busy(&self, end: &Target, draw: usize) -> Move {
        loop {
            // Only a short list has its sources' own phases.
            let filter = Filter { state: Some("in_flight".into()), ..Filter::default() };
            let migrations = self.recorder.migrations(filter).await.unwrap_or_default();
            let gone = self.damage.lock().gone.clone();
            let moves: Vec<_> = migrations
                .into_iter()
                .filter(|it| it.outcome.is_none() && it.progress.phase != Phase::Preparing)
                .map(|it| Move { guest: it.guest, from: it.from, to: it.to })
                .filter(|it| !gone.contains(it.host_at(end)))
                .collect();
            let host = pick(moves.iter().map(|it| it.host_at(end).clone()).collect(), draw);
            if let Some(found) = moves.into_iter().find(|it| Some(it.host_at(end)) == host.as_ref())
            {
                return found;
            }
            sleep(LOOK_FOR_BUSY_EVERY).await;
        }
    }
}

fn pick(names: BTreeSet<String>, draw: usize) -> Option<String> {
    let index = draw.checked_rem(names.len())?;
    names.into_iter().nth(index)
}
