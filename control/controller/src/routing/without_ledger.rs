//! Serves guests by hearsay, until this controller has read the ledger.

use std::sync::Arc;
use std::time::Duration;

use stillpoint_api::{GuestCall, GuestReply, Problem, Result};
use stillpoint_protocol::{COMMAND_BUDGET, Heartbeat, Identity, Peer, SnapshotTry};
use stillpoint_router::in_doubt;
use tokio::time::{Instant, sleep};

use crate::Controller;

/// Longer than it takes to read the ledger of a fleet whose addresses are kept.
const ASK_EVERY: Duration = Duration::from_secs(2);

impl Controller {
    pub(crate) fn hear_without_ledger(&self, from: &Identity, beat: &Heartbeat) {
        if let Identity::Host(name) = from
            && !self.known_hosts.lock().is_retired(name)
        {
            self.router.hearsay.ask(name, &beat.facts.address, Some(beat.digest));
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
            hosts.iter().for_each(|(name, address)| self.router.hearsay.ask(name, address, None));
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
        let found = self.router.hearsay.find(guest);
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
