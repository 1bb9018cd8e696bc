//! Whether any controller hears a machine. Nothing may take one for dead without asking this.
//!
//! Controllers ask each other directly, since the one that hears it may have no ledger.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::join_all;
use stillpoint_api::{Problem, Result};
use stillpoint_protocol::{
    ControllerClient, HostFacts, Identity, MachineFacts, Peer, SignOfLife, SignsOfLife,
};
use stillpoint_state::hosts::heartbeat_interval;
use stillpoint_state::hosts::holder::{self, MAX_RIVALS, record_of};
use tokio::time::{Instant, sleep};

use super::tend::MISSED_HEARTBEATS;
use crate::Controller;

/// A machine that is off costs each question this much.
const CALL_BUDGET: Duration = Duration::from_secs(1);
/// What a controller gets beyond the calls that it makes in turn.
const HOP: Duration = Duration::from_millis(400);

/// A heartbeat that arrives later than this was sent after the question began.
const IN_TRANSIT: Duration = Duration::from_millis(1500);

/// How long a question waits for a machine or a controller that has only just died.
const PATIENCE: Duration = Duration::from_secs(7);
const ASK_EVERY: Duration = Duration::from_millis(250);

/// By host, the machines that have called this controller, whether or not they were refused.
#[derive(Default)]
pub struct Callers(BTreeMap<String, Vec<(SignOfLife, Instant)>>);

impl Callers {
    pub fn note(&mut self, name: &str, facts: &HostFacts, has_guests: bool) {
        let MachineFacts { boot, system, folder, cards, .. } = facts.machine;
        let is_same = |it: &SignOfLife| {
            (it.machine.boot, it.has_guests, &it.address) == (boot, has_guests, &facts.address)
        };
        let mut known = self.0.get_mut(name).into_iter().flatten();
        if let Some((_, heard)) = known.find(|(sign, _)| is_same(sign)) {
            return *heard = Instant::now();
        }
        let machine = MachineFacts { boot, system, folder, cards, ..MachineFacts::default() };
        let sign = SignOfLife { address: facts.address.clone(), machine, has_guests, age: None };
        let signs = self.0.entry(name.into()).or_default();
        signs.sort_by_key(|(_, heard)| std::cmp::Reverse(*heard));
        signs.truncate(MAX_RIVALS);
        signs.push((sign, Instant::now()));
    }

    fn signs(&self, name: &str) -> impl Iterator<Item = SignOfLife> {
        let signs = self.0.get(name).into_iter().flatten();
        signs.map(|(sign, heard)| SignOfLife { age: Some(heard.elapsed()), ..sign.clone() })
    }
}

/// A machine was alive after the question began.
pub struct Alive {
    controller: String,
    address: String,
}

impl std::fmt::Display for Alive {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(out, "the controller {} hears it from {}", self.controller, self.address)
    }
}

fn merged(answers: impl IntoIterator<Item = SignsOfLife>) -> SignsOfLife {
    let mut all = SignsOfLife::default();
    for SignsOfLife { heard, listened } in answers {
        for (controller, signs) in heard {
            all.heard.entry(controller).or_default().extend(signs);
        }
        all.listened.extend(listened);
    }
    all
}

impl Controller {
    /// Looks for a machine of this name that `is_meant`. None if no controller hears one, and a
    /// retryable refusal while that is in doubt.
    ///
    /// Each controller that the ledger lists must answer. One that neither writes to the ledger nor
    /// answers a controller or a witness cannot be told from a dead one, and is not waited for.
    pub(crate) async fn find_alive(
        &self,
        name: &str,
        is_meant: impl Fn(&SignOfLife) -> bool,
    ) -> Result<Option<Alive>> {
        let began = Instant::now();
        loop {
            let (waited, addresses) = (began.elapsed(), self.addresses_of(name));
            let (direct, relayed) = tokio::join!(biased;
                self.gather_signs(name, &addresses, Some(true)),
                self.gather_signs_through_hosts(name),
            );
            let answers = merged(relayed.into_iter().chain([direct]));
            let (longest_gap, mut doubt) = (self.longest_gap(), None);
            for (controller, signs) in &answers.heard {
                for SignOfLife { address, age, .. } in signs.iter().filter(|it| is_meant(it)) {
                    if age.is_none_or(|age| age + IN_TRANSIT < waited) {
                        let (controller, address) = (controller.clone(), address.clone());
                        return Ok(Some(Alive { controller, address }));
                    } else if *age < Some(longest_gap) {
                        doubt = Some(format!("the controller {controller} has just heard {name}"));
                    }
                }
            }
            let missing =
                self.live_controllers().into_iter().find(|it| !answers.heard.contains_key(it));
            let missing = missing.map(|it| {
                format!("the controller {it} may hear {name}, but answers no other controller")
            });
            let newcomer = answers.listened.iter().find(|(_, time)| **time < longest_gap);
            let newcomer = newcomer.map(|(it, _)| {
                format!("the controller {it} has only just begun to listen for {name}")
            });
            match doubt.or(missing).or(newcomer) {
                None => return Ok(None),
                Some(doubt) if began.elapsed() >= PATIENCE => return Err(Problem::unsent(doubt)),
                Some(_) => sleep(ASK_EVERY).await,
            }
        }
    }

    /// The answers of controllers that the ledger has dropped, and that perhaps only hosts reach.
    async fn gather_signs_through_hosts(&self, name: &str) -> Vec<SignsOfLife> {
        let (mut dropped, live) = (self.other_controllers(), self.live_controllers());
        dropped.retain(|it| !live.contains(it));
        let witnesses = self.witnesses_of(name);
        let ask = async |controller: &String, witness: &Peer| {
            let witness = self.host_client(witness, CALL_BUDGET);
            let mut answer =
                witness.relay_signs_of_life(controller.clone(), name.into()).await.ok()?;
            // A host must not answer for a controller that is waited for.
            answer.heard.retain(|by, _| by == controller);
            answer.listened.retain(|by, _| by == controller);
            Some(answer)
        };
        let mut asked = Vec::new();
        for controller in &dropped {
            asked.extend(witnesses.iter().map(|witness| ask(controller, witness)));
        }
        join_all(asked).await.into_iter().flatten().collect()
    }

    /// This controller's own answer. With `onward` it asks the others, and passes that as `ask_others`.
    pub(crate) async fn gather_signs(
        &self,
        name: &str,
        addresses: &[String],
        onward: Option<bool>,
    ) -> SignsOfLife {
        let call = async |address: &String| {
            let peer = Peer { identity: Identity::Host(name.into()), address: address.clone() };
            let host = self.host_client(&peer, CALL_BUDGET);
            let found = host.inventory(false, Vec::new(), None).await.ok()?;
            let only_boot = MachineFacts { boot: found.machine_boot, ..MachineFacts::default() };
            let machine = found.lost_heartbeat.map_or(only_boot, |beat| beat.facts.machine);
            let has_guests = !found.copies.is_empty();
            Some(SignOfLife { address: peer.address, machine, has_guests, age: None })
        };
        let ask_others = onward == Some(true);
        let ask = async |address: String| {
            let peer = Peer { identity: Identity::Controller, address };
            let budget = CALL_BUDGET + HOP * (1 + u32::from(ask_others));
            let other = ControllerClient { network: &*self.network, peer: &peer, budget };
            other
                .signs_of_life(name.into(), addresses.to_vec(), ask_others)
                .await
                .unwrap_or_default()
        };
        let others = onward.map(|_| self.other_controllers()).unwrap_or_default();
        let (called, answers) = tokio::join!(biased;
            join_all(addresses.iter().map(call)),
            join_all(others.into_iter().map(ask)),
        );
        let own: Vec<_> =
            called.into_iter().flatten().chain(self.callers.lock().signs(name)).collect();
        let mut all = merged(answers);
        let me = &self.config.address;
        all.heard.entry(me.clone()).or_default().extend(own);
        all.listened.insert(me.clone(), self.vigil.lock().awake_since().elapsed());
        all
    }

    /// With those that the ledger has dropped, which may only be cut off from it.
    pub(crate) fn other_controllers(&self) -> BTreeSet<String> {
        let mut all = BTreeSet::from_iter(self.live_controllers());
        all.extend(self.known_hosts.lock().controllers.iter().cloned());
        all.remove(&self.config.address);
        all
    }

    pub(crate) fn addresses_of(&self, name: &str) -> Vec<String> {
        let view = self.store.view();
        let Some(record) = record_of(&view, name) else {
            return Vec::from_iter(holder::last_address(&view, name));
        };
        let rivals = record.rivals.iter().map(|rival| &rival.facts);
        rivals.chain([&record.facts]).map(|facts| facts.address.clone()).collect()
    }

    /// Between the heartbeats of a host that first tries every other controller in vain, and then
    /// rests for that.
    fn longest_gap(&self) -> Duration {
        let heartbeats = 1 + 2 * self.other_controllers().len() as u32;
        heartbeat_interval(&self.store.view()) * heartbeats.max(MISSED_HEARTBEATS)
    }
}
