//! A host that no call reaches fetches revocations, and says in its heartbeats what it has stored.

use std::time::Duration;

use futures_util::future::join_all;
use stillpoint_protocol::{ControllerClient, Identity, Peer};
use stillpoint_state::hosts::heartbeat_interval;

use super::Presence;
use super::tend::MISSED_HEARTBEATS;
use crate::Controller;

const ASK_BUDGET: Duration = Duration::from_millis(400);

impl Controller {
    /// Those of `hosts` that tell any controller that they have this list on disk.
    pub(crate) async fn find_with_revocations(
        &self,
        digest: u64,
        hosts: Vec<String>,
    ) -> Vec<String> {
        let ask = async |address| {
            let peer = Peer { identity: Identity::Controller, address };
            let other =
                ControllerClient { network: &*self.network, peer: &peer, budget: ASK_BUDGET };
            other.with_revocations(digest, hosts.clone()).await.unwrap_or_default()
        };
        let mut others = self.live_controllers();
        others.retain(|it| *it != self.config.address);
        let mut found = join_all(others.into_iter().map(ask)).await.concat();
        found.extend(self.heard_with_revocations(digest, hosts));
        found
    }

    /// An old heartbeat does not count, since the host may have another disk by now.
    pub(crate) fn heard_with_revocations(
        &self,
        digest: u64,
        mut hosts: Vec<String>,
    ) -> Vec<String> {
        let lately = heartbeat_interval(&self.store.view()) * MISSED_HEARTBEATS;
        let has_them = |it: &Presence| {
            it.stored_revocations.is_some_and(|(has, at)| has == digest && at.elapsed() < lately)
        };
        hosts.retain(|name| self.presence.lock().get(name).is_some_and(has_them));
        hosts
    }
}
