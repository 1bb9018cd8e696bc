//! What a daemon writes down for the next one.
//!
//! Notes are written in the background, and whoever counts on one waits for the disk. A file may be
//! old, so a daemon that knows that it has lost some [doubts the rest](Notes::doubt).

pub mod files;
pub mod log;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stillpoint_api::{Cause, LogEvent};
use stillpoint_handoff::disks::{DiskSet, Tenant};
use stillpoint_handoff::{AttemptId, GuestId, Ticket};
use stillpoint_protocol::record::Carried;
use stillpoint_protocol::{CopyReport, GuestFacts, PowerRequest, Role};
use stillpoint_runstate::recovered_generation;
use tokio::time::Instant;

use crate::disk_ids::FoundIds;
use crate::event_log::Waiting;
use crate::local_disks::{BootTick, Rest};
use crate::recent::Recent;
use crate::record::Standing;
use crate::witness::Witnessed;

/// As long as the ledger remembers a deletion.
const KEEP_GRAVES: Duration = Duration::from_secs(12 * 3600);
const MAX_GRAVES: usize = 1024;
/// Each inventory carries them.
const MAX_DEPARTURES_TOLD: usize = 128;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Notes {
    pub record: Carried,
    /// Counts this daemon's changes to `record`.
    #[serde(skip)]
    pub edition: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub standing: Option<Standing>,
    /// The ids of tokens that were revoked under 0.2.
    pub revoked: BTreeSet<String>,
    /// The notes were lost while guests ran. A ledger that is itself gathering cannot make up for that.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub lacks_revocations: bool,
    /// This daemon has found their file damaged, and has yet to say so.
    #[serde(skip)]
    were_damaged: bool,
    /// The digest of a current controller's revocations, of which the host may lack some.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unfetched: Option<u64>,
    /// Deleted here, and not yet noted by the ledger.
    pub deleted: BTreeSet<GuestId>,
    #[serde(skip_serializing_if = "Witnessed::is_empty")]
    pub witnessed: Witnessed,
    /// Who asked for those deletions.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    deleted_by: BTreeMap<GuestId, Cause>,
    #[serde(skip_serializing_if = "VecDeque::is_empty")]
    pub unlogged: VecDeque<Waiting<PowerRequest>>,
    #[serde(skip_serializing_if = "VecDeque::is_empty")]
    pub unlogged_events: VecDeque<Waiting<LogEvent>>,
    /// Counts this daemon's additions to both.
    #[serde(skip)]
    pub events_noted: u64,
    /// Deleted here lately, oldest first.
    graves: VecDeque<Grave>,
    /// The generation of each deleted copy, which may have been from before a recovery.
    deleted_at: Recent<GuestId, u64>,
    /// The guests that run here, or have died unknown to the ledger, with their generations.
    pub residents: BTreeMap<GuestId, (GuestFacts, u64)>,
    /// Those whose processes this daemon has seen. Of any other, the disk may lack a departure.
    #[serde(skip)]
    seen: BTreeSet<GuestId>,
    /// The generations of those that the ledger has heard of since. It may yet ask about their moves.
    died_at: Recent<GuestId, u64>,
    /// Guests that have left, and where to, unless they were deleted.
    pub departed: Recent<GuestId, Option<String>>,
    /// The attempt by which each last left, for a ledger that has lost that move.
    pub departures: Recent<GuestId, Ticket>,
    /// Of long copies from here: true until one may ask for clearance.
    pub is_uncleared: Recent<AttemptId, bool>,
    /// Attempts that ended here in a way that rules out a commit, for a ledger that has lost that.
    pub aborted: Recent<AttemptId, ()>,
    /// Attempts whose copy ran here, though their dead source may not know that it was verified.
    pub revived: Recent<AttemptId, ()>,
    /// Attempts in which this host has pledged, in case their marks are removed.
    pub pledged: Recent<AttemptId, ()>,
    /// Attempts whose copy here ended without having run, which may have no mark.
    pub shut_out: Recent<AttemptId, ()>,
    /// The attempt in which the kernel's log has missed a write.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub log_missed_in: Option<AttemptId>,
    /// That of the local folder, once that has been used.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub local_mark: Option<String>,
    /// The last that each copy of local disks is known to have.
    pub disk_ticks: Recent<DiskSet, Tenant>,
    /// Later ones, for starts that have failed or have yet to boot.
    pub boot_ticks: Recent<DiskSet, BootTick>,
    pub disk_rests: Recent<DiskSet, Rest>,
    /// Where the volume was mounted that had each folder of VMs' shared images.
    pub mount_points: Recent<String, String>,
    /// The count that each of those folders is known to have, by the key of its age.
    pub folder_ages: Recent<String, u64>,
    /// Of VMs whose definitions lack them.
    pub disk_ids: Recent<GuestId, FoundIds>,
    /// Those that heartbeats have named, newest first, since the configured ones may be gone.
    pub controllers: Vec<String>,
    /// What their names, and the configured ones, stood for.
    pub resolved: BTreeMap<String, Vec<SocketAddr>>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Grave {
    guest: GuestFacts,
    /// A new daemon counts from its own start, so no clock can make it forget early.
    #[serde(skip, default = "Instant::now")]
    dug: Instant,
}

impl Notes {
    /// For notes whose later editions may have been lost.
    fn doubt(&mut self) {
        self.lacks_revocations = true;
        // These prove an abort only if they are the last word.
        self.is_uncleared = Recent::default();
    }

    pub fn add_deletion(&mut self, guest: GuestFacts, generation: Option<u64>) {
        self.deleted.insert(guest.id);
        match generation {
            Some(generation) => self.deleted_at.insert(guest.id, generation),
            None => self.deleted_at.remove(&guest.id),
        }
        self.residents.remove(&guest.id);
        self.departed.insert(guest.id, None);
        self.graves.retain(|grave| grave.guest.id != guest.id && grave.dug.elapsed() < KEEP_GRAVES);
        if self.graves.len() >= MAX_GRAVES {
            self.graves.pop_front();
        }
        self.graves.push_back(Grave { guest, dug: Instant::now() });
    }

    fn is_deletion_unnoted(&self, guest: GuestId) -> bool {
        self.deleted.contains(&guest) || self.witnessed.has(guest)
    }

    /// Of those that the ledger has yet to note.
    pub fn causes_of_deletions(&self) -> impl Iterator<Item = (GuestId, Cause)> {
        let unnoted = self.deleted_by.iter().filter(|(id, _)| self.is_deletion_unnoted(**id));
        unnoted.map(|(id, cause)| (*id, cause.clone()))
    }

    pub fn note_deleter(&mut self, guest: GuestId, cause: Option<Cause>) {
        self.deleted_by = self.causes_of_deletions().chain(Some(guest).zip(cause)).collect();
    }

    pub fn deleter(&self, guest: GuestId) -> Option<Cause> {
        self.deleted_by.get(&guest).cloned()
    }

    /// For a guest that has been recovered since the copy that was deleted here.
    fn drop_deletion(&mut self, guest: GuestId) {
        self.deleted.remove(&guest);
        self.witnessed.forget(guest);
        self.deleted_at.remove(&guest);
        self.graves.retain(|grave| grave.guest.id != guest);
        if self.departed.get(&guest) == Some(&None) {
            self.departed.remove(&guest);
        }
    }

    /// The generation below which a deletion here has ended the guest.
    pub fn deleted_below(&self, guest: GuestId) -> Option<u64> {
        let next_recovery = |at: &u64| recovered_generation(0, *at);
        let below = self.deleted_at.get(&guest).map_or(u64::MAX, next_recovery);
        (self.departed.get(&guest) == Some(&None)).then_some(below)
    }

    /// Of the copy that was deleted here.
    pub fn generation_deleted(&self, guest: GuestId) -> Option<u64> {
        self.deleted_at.get(&guest).copied()
    }

    /// Of the deletions that an inventory reports.
    pub fn generations_deleted(&self, all: bool) -> Vec<(GuestId, u64)> {
        let is_told = |(guest, _): &&(GuestId, u64)| all || self.deleted.contains(guest);
        self.deleted_at.newest_first().filter(is_told).copied().collect()
    }

    pub fn resident(&self, guest: GuestId) -> Option<&GuestFacts> {
        self.residents.get(&guest).map(|(facts, _)| facts)
    }

    /// A deletion stays if it is of a later copy than the one that a controller was `told` of.
    pub fn drop_superseded(&mut self, guests: &[GuestId], told: &[(GuestId, u64)]) {
        for &guest in guests {
            let own = self.generation_deleted(guest).max(self.witnessed.generation(guest));
            if !told.iter().any(|(id, at)| *id == guest && Some(*at) < own) {
                self.drop_deletion(guest);
            }
        }
    }

    /// The ledger has noted them. A guest may have restarted here since its death, and been deleted.
    pub fn forget_ends(&mut self, guests: &[GuestId], deaths: &[(GuestId, u64)]) {
        let deaths = BTreeMap::from_iter(deaths.iter().copied());
        for &guest in guests {
            let Some(died_at) = deaths.get(&guest) else {
                self.deleted.remove(&guest);
                self.witnessed.forget(guest);
                self.forget_resident(guest);
                continue;
            };
            if self.residents.get(&guest).is_some_and(|(_, at)| at <= died_at) {
                self.forget_resident(guest);
            }
        }
    }

    pub fn forget_resident(&mut self, guest: GuestId) {
        if let Some((_, generation)) = self.residents.remove(&guest) {
            self.died_at.insert(guest, generation);
        }
    }

    /// Whether the guest has been here in a later generation.
    pub fn has_had_after(&self, guest: GuestId, generation: u64) -> bool {
        let resident = self.residents.get(&guest).map(|it| &it.1).max(self.died_at.get(&guest));
        resident.copied().max(self.generation_deleted(guest)) > Some(generation)
            || self.has_left(guest, generation.saturating_add(1))
    }

    fn has_left(&self, guest: GuestId, generation: u64) -> bool {
        self.departures.get(&guest).is_some_and(|ticket| ticket.generation >= generation)
    }

    /// Follows the host's processes. Returns whether one has come. That one has left is no news,
    /// since its departure says so.
    pub fn note_residents(&mut self, copies: &[CopyReport]) -> bool {
        let left: Vec<_> = self
            .absent(copies)
            .filter(|(it, at)| self.has_left(it.id, *at))
            .map(|(it, _)| it.id)
            .collect();
        left.iter().for_each(|guest| _ = self.residents.remove(guest));
        let mut is_news = false;
        for CopyReport { guest, generation, .. } in
            copies.iter().filter(|it| matches!(it.role, Role::Owner(_)))
        {
            if self
                .residents
                .get(&guest.id)
                .is_none_or(|(facts, noted)| noted != generation || facts != guest)
            {
                let deleted_at = self.deleted_at.get(&guest.id).copied().unwrap_or(0);
                if *generation >= recovered_generation(0, deleted_at) {
                    self.drop_deletion(guest.id);
                } else if self.deleted_below(guest.id).is_some() {
                    continue;
                }
                self.departed.remove(&guest.id);
                self.residents.insert(guest.id, (guest.clone(), *generation));
                is_news = true;
            }
            self.seen.insert(guest.id);
        }
        self.seen.retain(|guest| self.residents.contains_key(guest));
        is_news
    }

    fn absent(&self, copies: &[CopyReport]) -> impl Iterator<Item = &(GuestFacts, u64)> {
        let present = BTreeSet::from_iter(copies.iter().map(|copy| copy.guest.id));
        self.residents.values().filter(move |(guest, _)| !present.contains(&guest.id))
    }

    pub fn dead(&self, copies: &[CopyReport]) -> impl Iterator<Item = &(GuestFacts, u64)> {
        self.absent(copies).filter(|(guest, generation)| !self.has_left(guest.id, *generation))
    }

    pub fn presumed_dead(&self, copies: &[CopyReport]) -> Vec<GuestId> {
        self.dead(copies).map(|(guest, _)| guest.id).filter(|id| !self.seen.contains(id)).collect()
    }

    pub fn latest_departures(&self) -> Vec<(GuestId, Ticket)> {
        self.departures.newest_first().take(MAX_DEPARTURES_TOLD).cloned().collect()
    }

    /// Those that the ledger has not noted, or `all`.
    pub fn graves(&self, all: bool) -> impl Iterator<Item = &GuestFacts> {
        let fresh = self.graves.iter().filter(|grave| grave.dug.elapsed() < KEEP_GRAVES);
        fresh.map(|grave| &grave.guest).filter(move |guest| all || self.deleted.contains(&guest.id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deletion_says_nothing_of_the_guest_once_it_has_been_recovered() {
        let (id, recovered) = (GuestId(1), recovered_generation(3, 0));
        let guest = GuestFacts { id, name: "g".into(), vcpus: 2, memory_bytes: 1, machine: None };
        let owner =
            |generation| CopyReport { guest: guest.clone(), generation, role: Role::Owner(None) };
        for generation in [Some(3), None] {
            let mut notes = Notes::default();
            notes.add_deletion(guest.clone(), generation);
            notes.note_residents(&[owner(3)]);
            let below = notes.deleted_below(id).unwrap();
            assert!(below > 4 && (below <= recovered) == generation.is_some());
            assert_eq!(notes.dead(&[]).count(), 0);

            notes.note_residents(&[owner(recovered)]);
            assert!(notes.deleted_below(id).is_none() && notes.deleted.is_empty());
            assert_eq!((notes.graves(true).count(), notes.dead(&[]).count()), (0, 1));
        }
    }
}
