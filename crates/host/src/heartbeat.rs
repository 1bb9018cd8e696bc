//! Tells a controller that this host lives, and sums up what is on it.

use std::sync::Arc;
use std::time::Duration;

use stillpoint_wire::{Heartbeat, Inventory, Role, digest};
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
        loop {
            let beat = self.heartbeat(boot);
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
                    pulse.interval
                }
                // Spread out, so that a fleet does not come back in step.
                Err(_) => RETRY_AFTER.mul_f64(0.5 + self.entropy.draw::<f64>()),
            };
            let _ = timeout(rest, self.beat_now.notified()).await;
        }
    }

    fn heartbeat(&self, boot: u64) -> Heartbeat {
        let registry = self.registry.lock();
        let owned =
            registry.reports().filter(|copy| matches!(copy.role, Role::Owner(_) | Role::Unknown));
        Heartbeat {
            boot,
            facts: self.config.facts.clone(),
            digest: digest(owned.map(|copy| (copy.guest.id, copy.generation))),
            has_deleted: !registry.notes.deleted.is_empty(),
            standing_version: registry.notes.standing.version,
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
