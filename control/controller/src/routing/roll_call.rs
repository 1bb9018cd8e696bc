//! A controller that alone cannot read the ledger gets no heartbeats, since hosts have another. So
//! it asks the hosts that it last knew for what a heartbeat would have told it.

use std::sync::Arc;
use std::time::Duration;

use stillpoint_protocol::{Heartbeat, HostFacts, Identity, Peer, Role, digest, spawn};
use tokio::time::Instant;

use crate::Controller;

/// Longer than it takes to read the ledger of a fleet whose addresses are kept.
const ASK_EVERY: Duration = Duration::from_secs(2);

pub struct RollCall {
    /// None once the ledger has been read.
    due: Option<Instant>,
}

impl RollCall {
    pub fn new() -> Self {
        Self { due: Some(Instant::now() + ASK_EVERY) }
    }

    pub fn tend(&mut self, controller: &Controller) {
        let Some(due) = self.due else { return };
        if controller.store.check_loaded().is_ok() {
            self.due = None;
            // No heartbeat ends what was heard of another controller's hosts.
            controller.presence.lock().values_mut().for_each(|host| host.hearsay = None);
        } else if Instant::now() >= due {
            self.due = Some(Instant::now() + ASK_EVERY);
            let hosts = controller.known_hosts.lock().addresses.clone();
            for (name, address) in hosts {
                spawn(controller.shared().ask_after(name, address));
            }
        }
    }
}

impl Controller {
    async fn ask_after(self: Arc<Self>, name: String, address: String) {
        let peer = Peer { identity: Identity::Host(name), address };
        let asked = self.host_client(&peer, ASK_EVERY).inventory(false, Vec::new(), None);
        let Ok(inventory) = asked.await else { return };
        let owned =
            inventory.copies.iter().filter(|it| matches!(it.role, Role::Owner(_) | Role::Unknown));
        let beat = Heartbeat {
            facts: HostFacts { address: peer.address, ..HostFacts::default() },
            boot: inventory.boot,
            digest: digest(owned.map(|copy| (copy.guest.id, copy.generation))),
            has_deleted: false,
            has_dead: false,
            stored_revocations: None,
            rescues: None,
            record: inventory.record,
            snapshots: None,
            oldest_hold: None,
        };
        if self.store.check_loaded().is_err() {
            self.hear_without_ledger(&peer.identity, &beat);
        }
    }
}
