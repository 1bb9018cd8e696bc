//! Tells a controller that this host lives, and sums up what is on it.

mod stalls;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use stillpoint_api::OldestHold;
use stillpoint_protocol::{GuestFacts, Heartbeat, Inventory, Pulse, Role, digest};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};
use tracing::{info, warn};

use crate::Host;
use crate::record::DISK_PATIENCE;
use crate::strays::StrayWatch;

/// Longer than a controller takes to restart.
const UNHEARD_AFTER: Duration = Duration::from_secs(5);
const MAX_FORMER_CONTROLLERS: usize = 4;
/// Of the deleted VMs' definitions in one inventory, which must fit a message.
const GRAVES_BYTES: usize = 1 << 20;

/// The oldest lose their definitions, which only tell a repeat of their creates from another request.
fn shorten(graves: &mut [GuestFacts]) {
    let mut bytes = 0;
    for grave in graves.iter_mut().rev() {
        bytes += grave.machine.as_ref().map_or(0, String::len);
        grave.machine.take_if(|_| bytes > GRAVES_BYTES);
    }
}

impl Host {
    pub(crate) async fn beat(self: Arc<Self>) {
        stillpoint_protocol::spawn(self.clone().summarize_snapshots());
        let (boot, late_beat) = (self.boot, Arc::new(Notify::new()));
        stillpoint_protocol::spawn(stalls::watch(self.clone(), late_beat.clone()));
        let (mut heard, mut strays) = (None, StrayWatch::default());
        let mut search = crate::search::Search::default();
        loop {
            let beat = self.heartbeat(boot);
            let (pulse, rest) = self.uplink.heartbeat(&beat, self.entropy.draw()).await;
            self.note_touch(&pulse);
            self.note_pulse(pulse.as_ref().ok());
            strays.follow(&self, &pulse);
            match &pulse {
                Ok(pulse) => {
                    *self.unheard_since.lock() = None;
                    self.remember_controllers(&pulse.controllers);
                    self.note_neighbours(pulse);
                    search.follow(&self, pulse);
                }
                Err(_) => _ = self.unheard_since.lock().get_or_insert_with(Instant::now),
            }
            // A refusal says what to do, so it is logged even after a time without an answer.
            let news = pulse.as_ref().err().map(|it| (!it.retryable).then(|| it.detail.clone()));
            if heard.replace(news.clone()) != Some(news) {
                match &pulse {
                    Ok(_) => info!("a controller answers"),
                    Err(problem) => warn!(%problem, "no controller takes the heartbeat"),
                }
            }
            let due = Instant::now() + rest;
            let _ = timeout(rest, self.beat_now.notified()).await;
            if stalls::is_late(due.elapsed()) {
                late_beat.notify_one();
            }
        }
    }

    /// Out of turn, for a caller that must know whether a controller hears this host now.
    pub(crate) async fn beat_once(&self) -> stillpoint_api::Result<Pulse> {
        self.uplink.heartbeat(&self.heartbeat(self.boot), self.entropy.draw()).await.0
    }

    fn remember_controllers(&self, live: &[String]) {
        let notes = &mut self.registry.lock().notes;
        let mut is_news = live.iter().any(|address| !notes.controllers.contains(address));
        if is_news {
            // One that is down just now may be the only one that is up at the next start.
            notes.controllers.retain(|address| !live.contains(address));
            notes.controllers.truncate(MAX_FORMER_CONTROLLERS);
            notes.controllers.splice(..0, live.iter().cloned());
            self.uplink.remember(notes.controllers.clone());
        }
        let names = notes.controllers.iter().chain(&self.config.controllers);
        let resolved = names.map(|name| (name.clone(), self.network.resolved(name)));
        let resolved: BTreeMap<_, _> = resolved.filter(|(_, found)| !found.is_empty()).collect();
        is_news |= resolved != notes.resolved;
        notes.resolved = resolved;
        if is_news {
            self.notes_changed.notify_one();
        }
    }

    /// Sets what heartbeats say of this host's oldest hold.
    pub fn report_oldest_hold(&self, oldest: Option<OldestHold>) {
        *self.oldest_hold.lock() = oldest;
    }

    fn heartbeat(&self, boot: u64) -> Heartbeat {
        let facts = self.facts();
        let mut registry = self.registry.lock();
        let copies: Vec<_> = registry.reports().collect();
        if registry.notes.note_residents(&copies) {
            self.notes_changed.notify_one();
        }
        let owned =
            copies.iter().filter(|copy| matches!(copy.role, Role::Owner(_) | Role::Unknown));
        Heartbeat {
            boot,
            facts,
            digest: digest(owned.map(|copy| copy.guest.summed_at(copy.generation))),
            rescues: self.snapshots.rescues(),
            has_deleted: !registry.notes.deleted.is_empty() || !registry.notes.witnessed.is_empty(),
            stored_revocations: Some(registry.stored_notes.record.revocations_digest()),
            has_dead: registry.notes.dead(&copies).next().is_some(),
            record: registry.notes.record.digests(&self.config.name),
            snapshots: self.snapshots.summary().as_ref().map(stillpoint_protocol::snapshots_digest),
            oldest_hold: self.oldest_hold.lock().clone(),
            copies: registry.attempts.running_copies(),
        }
    }

    pub(crate) async fn take_inventory(&self, with_graves: bool, deadline: Instant) -> Inventory {
        let mut inventory = self.list_contents(with_graves);
        let is_cordoned = inventory.stored_cordon.or(inventory.unstored_cordon).is_some();
        // Also while a later intent is being stored, for the last one still locks them.
        if !inventory.copies.is_empty() {
            let patience = deadline.saturating_duration_since(Instant::now()) / 3;
            inventory.staying = self.staying_guests(Instant::now() + patience).await;
        }
        if let Some(platform) = &self.config.platform
            && is_cordoned
            && inventory.copies.iter().all(|copy| inventory.staying.contains(&copy.guest.id))
        {
            let late = |_| Some("its search for other QEMUs has not ended in time".into());
            let patience = deadline.saturating_duration_since(Instant::now()) / 2;
            inventory.reboot_obstacle =
                timeout(patience, platform.reboot_obstacle()).await.unwrap_or_else(late);
        }
        inventory
    }

    fn list_contents(&self, with_graves: bool) -> Inventory {
        let is_going_down = self.check_stays_up().is_err();
        let may_be_lost = self.uplink.was_stale() || self.unheard_since.lock().is_some();
        let lost_heartbeat = may_be_lost.then(|| self.heartbeat(self.boot).into());
        let (registry, name) = (self.registry.lock(), &self.config.name);
        let stored = &registry.stored_notes.record;
        let cordon = registry.notes.record.cordon_stamp(name);
        let is_stored = stored.cordon_stamp(name) == cordon;
        let copies: Vec<_> = registry.reports().collect();
        let own = Inventory {
            machine_boot: self.config.facts.machine.boot,
            boot: self.boot,
            dead: registry.notes.dead(&copies).cloned().collect(),
            presumed_dead: registry.notes.presumed_dead(&copies),
            copies,
            strays: registry.strays(),
            attempts: registry.attempts.under_way(),
            arrivals: registry.arrivals(),
            departures: registry.notes.latest_departures(),
            deleted: registry.notes.deleted.iter().copied().collect(),
            graves: registry.notes.graves(with_graves).cloned().collect(),
            deleted_at: registry.notes.generations_deleted(with_graves),
            deleted_by: registry.notes.causes_of_deletions().collect(),
            rescues: self.snapshots.rescues(),
            disks: self.disk_reports(),
            snapshots: self.snapshots.summary(),
            unfinished_snapshots: self.snapshots.unfinished(),
            record: registry.notes.record.digests(name),
            has_all_revocations: registry.has_all_revocations,
            lacks_revocations: registry.notes.lacks_revocations,
            stored_cordon: cordon.filter(|_| is_stored),
            unstored_cordon: cordon.filter(|_| !is_stored && self.disk_lag() >= DISK_PATIENCE),
            is_unheard: self.unheard_since.lock().is_some_and(|it| it.elapsed() >= UNHEARD_AFTER),
            lost_heartbeat,
            is_going_down,
            reboot_obstacle: None,
            staying: Default::default(),
        };
        let mut inventory = registry.notes.witnessed.add_to(own);
        shorten(&mut inventory.graves);
        inventory
    }
}

#[cfg(test)]
mod tests {
    use stillpoint_handoff::GuestId;

    use super::*;

    #[test]
    fn all_graves_fit_a_message_however_long_their_definitions() {
        let grave = |id| {
            let (id, name, machine) = (GuestId(id), "n".repeat(63), Some("\"".repeat(96 << 10)));
            GuestFacts { id, name, vcpus: 1, memory_bytes: 1, machine }
        };
        let mut graves = Vec::from_iter((0..256).map(grave));
        shorten(&mut graves);
        assert!(serde_json::to_vec(&graves).unwrap().len() < 4 << 20);
        assert_eq!(graves.last(), Some(&grave(255)));
    }
}
