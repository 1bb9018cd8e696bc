//! Tells a controller that this host lives, and sums up what is on it.

use std::sync::Arc;

use stillpoint_api::OldestHold;
use stillpoint_protocol::{Heartbeat, Inventory, Role, digest};
use tokio::time::timeout;
use tracing::{info, warn};

use crate::Host;

impl Host {
    pub(crate) async fn beat(self: Arc<Self>) {
        stillpoint_protocol::spawn(self.clone().summarize_snapshots());
        let boot = self.boot;
        let mut heard = None;
        loop {
            let beat = self.heartbeat(boot);
            let (pulse, rest) = self.uplink.heartbeat(&beat, self.entropy.draw()).await;
            self.note_pulse(pulse.as_ref().ok());
            // A refusal says what to do, so it is logged even after a time without an answer.
            let news = pulse.as_ref().err().map(|it| (!it.retryable).then(|| it.detail.clone()));
            if heard.replace(news.clone()) != Some(news) {
                match &pulse {
                    Ok(_) => info!("a controller answers"),
                    Err(problem) => warn!(%problem, "no controller takes the heartbeat"),
                }
            }
            let _ = timeout(rest, self.beat_now.notified()).await;
        }
    }

    /// Sets what heartbeats say of this host's oldest hold.
    pub fn report_oldest_hold(&self, oldest: Option<OldestHold>) {
        *self.oldest_hold.lock() = oldest;
    }

    fn heartbeat(&self, boot: u64) -> Heartbeat {
        let facts = self.facts();
        let registry = self.registry.lock();
        let owned =
            registry.reports().filter(|copy| matches!(copy.role, Role::Owner(_) | Role::Unknown));
        Heartbeat {
            boot,
            facts,
            digest: digest(owned.map(|copy| (copy.guest.id, copy.generation))),
            rescues: self.snapshots.rescues(),
            has_deleted: !registry.notes.deleted.is_empty(),
            record: registry.notes.record.digests(&self.config.name),
            snapshots: self.snapshots.summary().as_ref().map(stillpoint_protocol::snapshots_digest),
            oldest_hold: self.oldest_hold.lock().clone(),
        }
    }

    pub(crate) fn take_inventory(&self, with_graves: bool) -> Inventory {
        let (registry, name) = (self.registry.lock(), &self.config.name);
        let stored = &registry.stored_notes.record;
        let is_current = stored.cordon_stamp(name) == registry.notes.record.cordon_stamp(name);
        Inventory {
            machine_boot: self.config.facts.machine.boot,
            boot: self.boot,
            copies: registry.reports().collect(),
            attempts: registry.attempts.under_way(),
            arrivals: registry.arrivals(),
            deleted: registry.notes.deleted.iter().copied().collect(),
            graves: registry.notes.graves(with_graves).cloned().collect(),
            rescues: self.snapshots.rescues(),
            snapshots: self.snapshots.summary(),
            unfinished_snapshots: self.snapshots.unfinished(),
            record: registry.notes.record.digests(name),
            stored_cordon: stored.cordon_stamp(name).filter(|_| is_current),
        }
    }
}
