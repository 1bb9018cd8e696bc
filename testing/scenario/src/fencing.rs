//! Watches a run in which hosts have power switches, and guests come back by themselves.

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::Mutex;
use serde::Serialize;
use stillpoint_api::Filter;
use stillpoint_checker::{Event, Fault, Harm, History, Nanos, Promise, Violation};
use stillpoint_http::Client;
use stillpoint_lab::{AgentCut, Fencing};
use stillpoint_synthetic::monotonic_ns;
use tokio::time::{sleep, timeout};

use crate::population::Member;
use crate::report::Spread;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// Longer than a restart waits for silent neighbours.
const PATIENCE: Duration = Duration::from_secs(150);
/// A guest that has stepped so shortly before its host's power was cut was executing.
const JUST_BEFORE: Nanos = 1_000_000_000;

/// The hosts that have been listed as fenced.
#[derive(Default)]
pub struct Fences(Mutex<BTreeSet<String>>);

#[derive(Clone, Debug, Default, Serialize)]
pub struct Unattended {
    /// Guests that were started again.
    pub restarted: usize,
    /// Those of them that came back held, since their stops were in doubt.
    pub restarted_held: usize,
    /// From the fault until the first step, for those that ran.
    pub restart_s: Spread,
    /// Hosts that were found or switched off.
    pub fenced: usize,
    /// Hosts whose power was cut while a guest executed on them.
    pub fenced_alive: usize,
}

fn time_of(cut: &AgentCut) -> Nanos {
    monotonic_ns() - cut.began.elapsed().as_nanos() as Nanos
}

/// What the history needs to judge restarts.
pub fn events(members: &[Member], cuts: &[AgentCut]) -> Vec<Event> {
    let willing = members.iter().filter(|member| !member.spec.restart.is_never());
    let death = |cut: &AgentCut| {
        let (node, from) = (cut.host.clone(), time_of(cut));
        Event::Fault(Fault { node, harm: Harm::HostDied, from, until: None })
    };
    let willing = willing.map(|member| Event::MayRestart { guest: member.name().into() });
    willing.chain(cuts.iter().map(death)).collect()
}

pub fn forbidden_cuts(fencing: Option<Fencing>, cuts: &[AgentCut]) -> Vec<Violation> {
    let violation = |cut: &AgentCut| Violation {
        promise: Promise::P8,
        guest: cut.host.clone(),
        detail: "its power was cut, though only asking was allowed".into(),
    };
    cuts.iter().filter(|_| fencing != Some(Fencing::PowerOff)).map(violation).collect()
}

impl Fences {
    /// Never returns.
    pub async fn watch(&self, client: &Client, fencing: Option<Fencing>) {
        loop {
            if fencing.is_some() {
                self.look(client).await;
            }
            sleep(LOOK_EVERY).await;
        }
    }

    async fn look(&self, client: &Client) {
        let filter = Filter { state: Some("fenced".into()), ..Filter::default() };
        if let Ok(page) = client.hosts(filter).await {
            self.0.lock().extend(page.items.into_iter().map(|host| host.name));
        }
    }

    /// Waits until the `dead` hosts are fenced, and the guests that restart are back. Whatever does not
    /// happen shows in the inspection that follows.
    pub async fn await_restarts(
        &self,
        client: &Client,
        members: &[Member],
        dead: &BTreeSet<String>,
    ) {
        let willing = members.iter().filter(|member| !member.spec.restart.is_never());
        let willing = BTreeSet::from_iter(willing.map(Member::name));
        let is_over = async || {
            self.look(client).await;
            let Ok(guests) = client.guests(Filter::default()).await else { return false };
            self.0.lock().is_superset(dead)
                && guests.items.iter().all(|guest| match guest.lost {
                    true => !willing.contains(&*guest.name),
                    false => !dead.contains(&guest.host),
                })
        };
        let over = async {
            while !(willing.is_empty() && dead.is_empty() || is_over().await) {
                sleep(LOOK_EVERY).await;
            }
        };
        let _ = timeout(PATIENCE, over).await;
    }

    pub fn sum_up(&self, history: &History, cuts: &[AgentCut]) -> Unattended {
        let restarts = history.restarts();
        let count = |only_held: bool| {
            let counted = restarts.iter().filter(|restart| restart.is_in_doubt || !only_held);
            BTreeSet::from_iter(counted.map(|restart| &restart.guest)).len()
        };
        let times = restarts.iter().filter_map(|it| Some(it.ran?.saturating_sub(it.died?)));
        let was_alive = |cut: &&AgentCut| {
            let since = time_of(cut).saturating_sub(JUST_BEFORE);
            history.events.iter().any(|event| {
                matches!(event, Event::Ran(run)
                    if run.host == cut.host && run.last_step >= since && cut.guests.contains(&run.guest))
            })
        };
        let mut fenced = self.0.lock().clone();
        fenced.extend(cuts.iter().map(|cut| cut.host.clone()));
        Unattended {
            restarted: count(false),
            restarted_held: count(true),
            restart_s: times.map(|time| time as f64 / 1e9).collect(),
            fenced: fenced.len(),
            fenced_alive: cuts.iter().filter(was_alive).count(),
        }
    }
}
