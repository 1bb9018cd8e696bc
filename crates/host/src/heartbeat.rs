//! Tells a controller that this host lives, and sums up what is on it.

use std::sync::Arc;
use std::time::Duration;

use stillpoint_api::OldestHold;
use stillpoint_wire::{Heartbeat, Inventory, Revocations, Role, digest};
use tokio::time::timeout;
use tracing::{info, warn};

use crate::Host;
use crate::uplink::First;

/// A controller that restarts is blind until its hosts have come back.
const RETRY_AFTER: Duration = Duration::from_millis(200);

impl Host {
    pub(crate) async fn beat(self: Arc<Self>) {
        let boot = self.entropy.draw();
        let mut heard = None;
        // As after a pulse that brought the empty set.
        let mut revoked = self.learn(&Revocations::default());
        loop {
            let beat = self.heartbeat(boot, revoked.clone());
            let pulse =
                self.uplink.call(First::Assigned, |to| Box::pin(to.heartbeat(beat.clone()))).await;
            match (&pulse, heard.replace(pulse.is_ok())) {
                (Ok(_), None | Some(false)) => info!("a controller answers"),
                (Err(problem), None | Some(true)) => {
                    warn!(%problem, "no controller takes the heartbeat")
                }
                _ => {}
            }
            let rest = match pulse {
                Ok(pulse) => {
                    self.uplink.set_live(pulse.controllers);
                    if let Some(all) = pulse.revoked {
                        revoked = self.learn(&all);
                    }
                    pulse.interval
                }
                // Spread out, so that a fleet does not come back in step.
                Err(_) => RETRY_AFTER.mul_f64(0.5 + self.entropy.draw::<f64>()),
            };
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
        let registry = self.registry.lock();
        let owned =
            registry.reports().filter(|copy| matches!(copy.role, Role::Owner(_) | Role::Unknown));
        Heartbeat {
            boot,
            facts: self.config.facts.clone(),
            digest: digest(owned.map(|copy| (copy.guest.id, copy.generation))),
            has_deleted: !registry.notes.deleted.is_empty(),
            standing_version: registry.notes.standing.version,
            revoked,
            oldest_hold: self.oldest_hold.lock().clone(),
        }
    }

    pub(crate) fn take_inventory(&self) -> Inventory {
        let registry = self.registry.lock();
        Inventory {
            copies: registry.reports().collect(),
            deleted: registry.notes.deleted.iter().copied().collect(),
            unfinished_snapshots: self.snapshots.unfinished(),
            standing: registry.notes.standing.clone(),
        }
    }
}
