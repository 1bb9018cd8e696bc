//! Serves guests by hearsay, until this controller has read the ledger.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::select_ok;
use stillpoint_api::{GuestCall, GuestReply, Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::record::host_subject;
use stillpoint_protocol::{
    COMMAND_BUDGET, ControllerClient, Heartbeat, Identity, Peer, SnapshotTry,
};
use stillpoint_router::in_doubt;
use stillpoint_state::key::hash;
use tokio::time::{Instant, sleep};

use crate::Controller;

/// Longer than it takes to read the ledger of a fleet whose addresses are kept.
const ASK_EVERY: Duration = Duration::from_secs(2);

/// What silent controllers may cost. A command asks up to three times.
const PATIENCE: Duration = Duration::from_millis(150);

fn spot_of(host: &str) -> u64 {
    hash(&host_subject(host))
}

impl Controller {
    /// By name or id. A fleet that is too large to be asked in turn may send this controller no
    /// heartbeats either, so the other controllers come first there.
    pub(crate) async fn find_by_hearsay(&self, guest: &str) -> Option<(GuestId, Peer)> {
        let asks_all = !self.known_hosts.lock().addresses.is_empty();
        let others = self.other_controllers();
        if !asks_all && !others.is_empty() {
            let ask = |address| {
                Box::pin(async move {
                    let peer = Peer { identity: Identity::Controller, address };
                    let other =
                        ControllerClient { network: &*self.network, peer: &peer, budget: PATIENCE };
                    other.locate(guest.into()).await
                })
            };
            if let Ok((found, _)) = select_ok(others.into_iter().map(ask)).await {
                return Some(found);
            }
        }
        self.router.hearsay.find(guest)
    }

    /// Answers such a question, by the directory.
    pub(crate) fn locate_for_another(&self, guest: &str) -> Result<(GuestId, Peer)> {
        self.store.check_loaded()?;
        let directory = &self.router.directory;
        let found = directory.find(guest).and_then(|id| {
            Some((id, directory.host(&directory.whereabouts(id)?.host).peer.clone()?))
        });
        found.ok_or_else(|| Problem::unsent("this controller does not know where the guest is"))
    }

    /// The hosts that have been heard and would carry this one's entry.
    pub(crate) fn heard_carriers_of(&self, host: &str, at_most: usize) -> Vec<Peer> {
        self.router.hearsay.hosts_up_to(spot_of(host), at_most)
    }

    pub(crate) fn hear_without_ledger(&self, from: &Identity, beat: &Heartbeat) {
        if let Identity::Host(name) = from
            && !self.known_hosts.lock().is_retired(name)
        {
            self.router.hearsay.note_ledger(self.store.has_failed_to_load());
            self.router.hearsay.ask(name, spot_of(name), &beat.facts.address, Some(beat.digest));
        }
    }

    /// A controller that alone cannot read the ledger gets no heartbeats, since hosts have another.
    pub(crate) async fn ask_known_hosts(self: Arc<Self>) {
        loop {
            sleep(ASK_EVERY).await;
            if self.store.check_loaded().is_ok() {
                return;
            }
            let hosts = self.known_hosts.lock().addresses.clone();
            for (name, address) in &hosts {
                self.router.hearsay.ask(name, spot_of(name), address, None);
            }
        }
    }

    /// Serves commands and snapshots, and shows guests. All else gets `refusal`.
    pub(crate) async fn call_by_hearsay(
        &self,
        guest: &str,
        call: GuestCall,
        deadline: Instant,
        refusal: Problem,
    ) -> Result<GuestReply> {
        let found = self.find_by_hearsay(guest).await;
        if let Some((_, Peer { identity: Identity::Host(host), .. })) = &found {
            self.check_not_retired(host).await?;
        }
        match (found, call) {
            (Some((id, _)), GuestCall::Command(call)) => self.command(id, call, deadline).await,
            (Some((id, peer)), GuestCall::Show) => {
                let shown = self.host_client(&peer, COMMAND_BUDGET).show(id).await;
                Ok(GuestReply::Guest(shown.map_err(in_doubt)?.into()))
            }
            (Some((id, peer)), GuestCall::Snapshot { request_id, caller, max_hold }) => {
                let shown = self.host_client(&peer, COMMAND_BUDGET).show(id).await;
                let first = SnapshotTry { request_id, caller, max_hold, after: None };
                let taken = self.take_or_find(id, shown.map_err(in_doubt)?.memory_bytes, first);
                Ok(GuestReply::Snapshot(taken.await?))
            }
            _ => Err(refusal),
        }
    }
}
