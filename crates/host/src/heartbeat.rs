//! Tells a controller that this host lives, and sums up what is on it.

use std::sync::Arc;

use stillpoint_api::OldestHold;
use stillpoint_wire::{Heartbeat, Inventory, Pulse, Revocations, Role, digest};
use tokio::time::timeout;
use tracing::{info, warn};

use crate::Host;

impl Host {
    pub(crate) async fn beat(self: Arc<Self>) {
        let boot = self.entropy.draw();
        let mut heard = None;
        // As after a pulse that brought the empty set.
        let mut revoked = self.learn(&Revocations::default());
        loop {
            let beat = self.heartbeat(boot, revoked.clone());
            let (pulse, rest) = self.uplink.heartbeat(&beat, self.entropy.draw()).await;
            match (&pulse, heard.replace(pulse.is_ok())) {
                (Ok(_), None | Some(false)) => info!("a controller answers"),
                (Err(problem), None | Some(true)) => {
                    warn!(%problem, "no controller takes the heartbeat")
                }
                _ => {}
            }
            if let Ok(Pulse { revoked: Some(all), .. }) = pulse {
                revoked = self.learn(&all);
            }
            let _ = timeout(rest, self.beat_now.notified()).await;
        }
    }

    /// Keeps the revocations that a pulse brought, and returns what heartbeats say from now on.
    fn learn(&self, all: &Revocations) -> Revocations {
        let known = self.registry.lock().notes.revoked.clone();
        if !all.ids.is_subset(&known) {
            self.note(|notes| notes.revoked.extend(all.ids.iter().cloned()));
        }
        if !known.is_subset(&all.ids) {
            self.beat_now.notify_one();
        }
        Revocations { digest: all.digest, ids: Arc::new(&known - &all.ids) }
    }

    /// Sets what heartbeats say of this host's oldest hold.
    pub fn report_oldest_hold(&self, oldest: Option<OldestHold>) {
        *self.oldest_hold.lock() = oldest;
    }

    fn heartbeat(&self, boot: u64, revoked: Revocations) -> Heartbeat {
        let facts = self.facts();
        let registry = self.registry.lock();
        let owned =
            registry.reports().filter(|copy| matches!(copy.role, Role::Owner(_) | Role::Unknown));
        Heartbeat {
            boot,
            facts,
            digest: digest(owned.map(|copy| (copy.guest.id, copy.generation))),
            has_deleted: !registry.notes.deleted.is_empty(),
            standing_version: registry.notes.standing.version,
            revoked,
            oldest_hold: self.oldest_hold.lock().clone(),
        }
    }

    pub(crate) fn take_inventory(&self, with_graves: bool) -> Inventory {
        let registry = self.registry.lock();
        Inventory {
            machine_boot: self.config.facts.machine.boot,
            copies: registry.reports().collect(),
            deleted: registry.notes.deleted.iter().copied().collect(),
            graves: registry.notes.graves(with_graves).cloned().collect(),
            unfinished_snapshots: self.snapshots.unfinished(),
            standing: registry.notes.standing.clone(),
        }
    }
}
