//! What keeps a silent host's power from being cut unasked.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use stillpoint_api::HostState;
use stillpoint_protocol::{KNOCK_PATIENCE, Peer};
use stillpoint_state::fencing::record::{self, FenceRecord, PARTITION};
use stillpoint_state::hosts::heartbeat_interval;
use stillpoint_state::view::{HostEntry, View};
use tokio::time::sleep;

use crate::Controller;

/// A ledger that has been away for so long has had an outage.
pub(super) const OUTAGE: Duration = Duration::from_secs(3);
/// For so long after one, and for some heartbeats more, hosts may still be finding their way back.
const SETTLING: Duration = Duration::from_secs(20);
const SETTLING_HEARTBEATS: u32 = 10;

const QUICK_KNOCK: Duration = Duration::from_millis(100);
/// Of its rack, and as many of the fleet, besides its neighbours.
const WITNESSES: usize = 3;

pub(super) const ANSWERS: &str = "its machine answers on the network";

pub(super) enum Knocks {
    Answered,
    Unanswered,
    /// Only controllers have tried.
    Unwitnessed,
}

/// Hosts that may reach one which no controller does.
fn witnesses(view: &View, host: &HostEntry) -> BTreeSet<Peer> {
    let peer = |name: &str| view.hosts.get(name).filter(|it| it.is_up())?.peer();
    let mates = host.rack().and_then(|rack| view.racks.get(rack)).into_iter().flatten();
    let mates = mates.filter_map(|name| peer(name)).take(WITNESSES);
    let others = view.openings.iter().filter_map(|(.., name)| peer(name)).take(WITNESSES);
    let neighbours = view.neighbours(&host.name).into_iter().filter_map(|it| peer(&it.name));
    let tickets = view.attempts_of(host).map(|record| record.ticket());
    let partners = tickets.flat_map(|it| [&it.from, &it.to]).filter_map(|name| peer(name));
    mates.chain(others).chain(neighbours).chain(partners.take(WITNESSES)).collect()
}

impl Controller {
    pub(crate) fn witnesses_of(&self, name: &str) -> BTreeSet<Peer> {
        let view = self.store.view();
        view.hosts.get(name).map(|it| witnesses(&view, it)).unwrap_or_default()
    }

    /// The guards that take no call.
    pub(super) fn check_may_cut(&self, view: &View, host: &HostEntry) -> Result<(), String> {
        let settling = SETTLING + heartbeat_interval(view) * SETTLING_HEARTBEATS;
        let outage = self.vigil.lock().awake_since().max(*self.fencing.last_outage.lock());
        let record = FenceRecord::of(view, &host.name);
        let reason = if host.is_heard() {
            "its heartbeats arrive"
        } else if host.is_expected_down() {
            "it was emptied for a patch or a reboot"
        } else if let Some(reason) = record.lasting_reason() {
            reason
        } else if view.looks_partitioned(host) {
            PARTITION
        } else if !host.is_one_machine() {
            "a second machine has its name"
        } else if outage.elapsed() < settling {
            "the control plane has only just come back"
        } else {
            return Ok(());
        };
        Err(reason.into())
    }

    /// The controllers and a few hosts knock at the machine. Fails if that leaves a doubt.
    pub(super) async fn knock_at(&self, name: &str) -> Result<Knocks, String> {
        let (addresses, hosts) = (self.addresses_of(name), self.witnesses_of(name));
        let (budget, mut has_witness) = (KNOCK_PATIENCE * 2, false);
        for address in &addresses {
            let knock = |peer| self.host_client(peer, budget).knock(address.clone());
            let (own, controllers, hosts) = tokio::join!(biased;
                self.network.knock(address, KNOCK_PATIENCE),
                self.ask_controllers(budget, |to| Box::pin(to.knock(address.clone()))),
                join_all(hosts.iter().map(knock)),
            );
            let others = controllers.iter().map(|(_, answer)| answer).chain(&hosts);
            if others.chain([&own]).any(|answer| matches!(answer, Ok(true))) {
                return Ok(Knocks::Answered);
            }
            own.map_err(|problem| problem.detail)?;
            let live = self.live_controllers();
            let mut missing = controllers.iter().filter(|(_, answer)| answer.is_err());
            if let Some((other, _)) = missing.find(|(other, _)| live.contains(other)) {
                return Err(format!("the controller {other} may reach it"));
            }
            has_witness |= hosts.iter().any(Result::is_ok);
        }
        Ok(if has_witness { Knocks::Unanswered } else { Knocks::Unwitnessed })
    }

    /// A later silence does not take a `sign` of life back: a hung daemon's listen queue fills, and
    /// its kernel then drops knocks. Returns why the host is spared.
    pub(super) async fn note_life(&self, name: &str, sign: &str) -> String {
        let reason = format!("{sign}, or did since it fell silent, so its guests may be alive");
        let note = || {
            self.store.transact(|edit| {
                if edit.view.host_is(name, |host| host.state() == HostState::Silent) {
                    record::amend(edit, name, |record| record.spare_until_back(&reason));
                }
                Ok(())
            })
        };
        while note().await.is_err() {
            sleep(OUTAGE).await;
        }
        reason
    }

    /// Refuses if the machine answers a controller or a host near it, or if that is not known.
    pub(super) async fn check_answers_nobody(&self, name: &str) -> Result<(), String> {
        match self.knock_at(name).await? {
            Knocks::Answered => Err(self.note_life(name, ANSWERS).await),
            Knocks::Unwitnessed => Err("no other host could try to reach it".into()),
            Knocks::Unanswered => Ok(()),
        }
    }

    /// Returns at the machine's first sign of life.
    pub(super) async fn until_it_stirs(&self, name: &str) {
        let addresses = self.addresses_of(name);
        let is_heard = || self.store.view().host_is(name, HostEntry::is_heard);
        // A knock that has just been lost is not repeated for a second, so this one is short.
        let own = async {
            loop {
                let knocks = addresses.iter().map(|it| self.network.knock(it, QUICK_KNOCK));
                let (answers, ()) = tokio::join!(biased; join_all(knocks), sleep(QUICK_KNOCK));
                if is_heard() || answers.iter().any(|answer| matches!(answer, Ok(true))) {
                    return;
                }
            }
        };
        let others = async {
            while !matches!(self.knock_at(name).await, Ok(Knocks::Answered)) {
                sleep(QUICK_KNOCK).await;
            }
        };
        tokio::select! { biased; () = own => {}, () = others => {} }
    }

    pub(super) async fn check_is_unheard(&self, name: &str) -> Result<(), String> {
        match self.find_alive(name, |_| true).await {
            Ok(None) => Ok(()),
            Ok(Some(alive)) => Err(alive.to_string()),
            Err(doubt) => Err(doubt.detail),
        }
    }
}
