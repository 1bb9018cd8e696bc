//! Does what an operator does on a patch night: asks for the drain, and waits for it.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use stillpoint_api::{Blocker, Code, Drain, DrainState, DrainedHost, NewDrain, Retire};
use stillpoint_http::{Client, new_request_id};
use tokio::time::{Instant, sleep};

use crate::Scenario;
use crate::faults::Damage;
use crate::retry::{CALLS_AT_ONCE, persist_for};

/// The time between polls bounds the error of `drain_s`, which only ever adds to it.
const POLL_EVERY: Duration = Duration::from_millis(1);
/// A long drain is timed to one part in so many. Polling more often would take a core from its hosts.
const PRECISION: u32 = 500;
const POLL_AT_LEAST_EVERY: Duration = Duration::from_millis(100);
/// With more guests left than this, and over two a host, the end is more than a slow poll away.
const MANY_LEFT: u64 = 500;
pub const ASK_WITHIN: Duration = Duration::from_secs(30);
/// A drain that stands still this long, with no fault left to heal, gets its dead hosts retired.
const RETIRE_AFTER: Duration = Duration::from_secs(3);
pub const BLOCKED_FOR: Duration = Duration::from_secs(15);

pub struct Ending {
    /// `None` if the drain was given up.
    pub took: Option<Duration>,
    pub blockers: Vec<Blocker>,
    /// The hosts that were called safe to reboot.
    pub emptied: Vec<String>,
    pub id: String,
    /// Only for a rollout.
    pub night: Option<crate::rolling::Night>,
}

pub struct Operator<'a> {
    pub client: &'a Client,
    pub scenario: &'a Scenario,
    pub damage: &'a Mutex<Damage>,
}

/// It is empty but for a lost guest's last copy. A recovery would undo what the history has.
fn waits_for_a_recovery(drain: &Drain, host: &DrainedHost) -> bool {
    let mut copies = drain.lost.iter().filter_map(|guest| guest.rescued.as_deref());
    let blocks = |copy: &str| {
        drain.blockers.iter().any(|it| it.host == host.name && it.reason.contains(copy))
    };
    host.guests_left == 0 && copies.any(blocks)
}

fn for_good() -> Retire {
    Retire { give_up_last_copies: true, ..Retire::default() }
}

impl Operator<'_> {
    /// Ends by itself: only a new low in what is left, or a fault, of which there are finitely
    /// many, renews its patience.
    pub async fn drain(&self, start: Instant, watch: impl Fn(&Drain)) -> Result<Ending> {
        let request = self.request();
        let ask = persist_for(ASK_WITHIN, || self.client.start_drain(request.clone()));
        let mut drain = ask.await.context("the drain was refused")?;
        let mut retired = BTreeSet::new();
        let (mut least_left, mut stirred) = (u64::MAX, Instant::now());
        let (mut unblocked, mut last_poll) = (stirred, Duration::ZERO);
        let took = loop {
            let now = Instant::now();
            watch(&drain);
            let damage = self.damage.lock().clone();
            let living = drain.hosts.iter().filter(|host| !damage.gone.contains(&host.name));
            let living = living.filter(|host| !waits_for_a_recovery(&drain, host));
            let left: u64 = living
                .filter(|it| !it.safe_to_reboot)
                .map(|it| u64::from(it.guests_left) + 1)
                .sum();
            if left == 0 {
                break Some(now - start);
            }
            if left < least_left || damage.healing > 0 {
                (least_left, stirred) = (least_left.min(left), now);
            }
            if drain.state != DrainState::Blocked || stirred == now {
                unblocked = now;
            }
            if now - stirred > self.patience() || now - unblocked > BLOCKED_FOR {
                break None;
            }
            if now - stirred > RETIRE_AFTER && self.scenario.fleet().fence.is_none() {
                self.retire(&damage.dead, &mut retired).await;
            }
            // A large drain is costly to show, so polling takes half of the time at most.
            let far_from_done = left > MANY_LEFT.max(3 * drain.hosts.len() as u64);
            let wait = if far_from_done {
                POLL_AT_LEAST_EVERY
            } else {
                last_poll.max((now - start) / PRECISION)
            };
            sleep(wait.clamp(POLL_EVERY, POLL_AT_LEAST_EVERY)).await;
            let asked = Instant::now();
            if let Some(newer) = self.poll(&drain.id, &request).await {
                drain = newer;
            }
            last_poll = asked.elapsed();
        };
        let emptied =
            drain.hosts.into_iter().filter(|it| it.safe_to_reboot).map(|it| it.name).collect();
        Ok(Ending { took, blockers: drain.blockers, emptied, id: drain.id, night: None })
    }

    /// Stops a drain that was given up, and has the guests of dead hosts reported lost.
    pub async fn wind_up(&self, ending: &Ending) {
        // Whatever fails here shows in the inspection that follows.
        if ending.took.is_none() {
            let cancel = || async {
                match ending.night {
                    Some(_) => self.client.cancel_rollout(&ending.id).await.map(drop),
                    None => self.client.cancel_drain(&ending.id).await.map(drop),
                }
            };
            _ = persist_for(ASK_WITHIN, cancel).await;
        }
        if self.scenario.fleet().fence.is_some() {
            return;
        }
        let dead = self.damage.lock().dead.clone();
        let retire = async |host: String| {
            _ = persist_for(ASK_WITHIN, || self.client.retire_with(&host, for_good())).await
        };
        stream::iter(dead).map(retire).buffer_unordered(CALLS_AT_ONCE).collect::<()>().await;
    }

    pub fn request(&self) -> NewDrain {
        let drain = self.scenario.drain();
        NewDrain {
            hosts: self.scenario.drained_hosts(),
            deadline: drain.deadline,
            blackout_ceiling: drain.blackout_ceiling,
            if_stuck: drain.if_stuck,
            max_in_flight: drain.max_in_flight,
            per_host: drain.per_host,
            request_id: Some(new_request_id()),
            ..NewDrain::default()
        }
    }

    /// Long enough for an attempt to fail at its deadline and another to take all of its own.
    pub fn patience(&self) -> Duration {
        2 * self.scenario.longest_deadline() + BLOCKED_FOR
    }

    /// Asks again for a drain that the ledger has forgotten.
    async fn poll(&self, id: &str, request: &NewDrain) -> Option<Drain> {
        match self.client.drain(id).await {
            Err(problem) if problem.code == Code::NotFound => {
                self.client.start_drain(request.clone()).await.ok()
            }
            outcome => outcome.ok(),
        }
    }

    /// A source keeps its stopped copy for a silent destination until somebody says that it is dead.
    async fn retire(&self, dead: &BTreeSet<String>, retired: &mut BTreeSet<String>) {
        let due: Vec<_> = dead.difference(retired).cloned().collect();
        let tries = stream::iter(due)
            .map(async |host| self.client.retire_with(&host, for_good()).await.ok().map(|_| host));
        let done: Vec<_> = tries.buffer_unordered(CALLS_AT_ONCE).collect().await;
        retired.extend(done.into_iter().flatten());
    }
}
