//! The latest deletions of living guests, as entries of the signed record.
//!
//! The host that carried one out gives it back too, but may have lost its disk or been retired.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::record::Version;
use stillpoint_runstate::moves_of;

use super::graves;
use super::life::set_life;
use crate::key::{Key, hash};
use crate::records::{GuestRecord, Life, is_zero};
use crate::store::Edit;
use crate::view::View;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Deletion {
    /// Later ones have higher ones.
    number: u64,
    /// The [horizon](crate::record::Horizon)'s, when this was written.
    #[serde(default, skip_serializing_if = "is_zero")]
    round: u64,
    /// Of the guest's generation, the part that moves leave alone.
    recoveries: u64,
    /// A hash of the guest's name, if that was known.
    #[serde(default, skip_serializing_if = "is_zero")]
    name: u64,
}

impl Deletion {
    pub fn version(self) -> Version {
        Version { rank: self.recoveries, stamp: self.number }
    }

    /// A recovery since shows that some other copy was deleted.
    fn ends(self, generation: u64) -> bool {
        recoveries(generation) <= self.recoveries
    }
}

fn recoveries(generation: u64) -> u64 {
    generation - moves_of(generation)
}

#[derive(Default)]
pub struct Deletions {
    all: BTreeMap<GuestId, Deletion>,
    by_number: BTreeSet<(u64, GuestId)>,
}

impl Deletions {
    pub fn get(&self, guest: GuestId) -> Option<Deletion> {
        self.all.get(&guest).copied()
    }

    /// The highest number.
    pub fn latest(&self) -> u64 {
        self.by_number.last().map_or(0, |(latest, _)| *latest)
    }

    pub fn has_any(&self, ids: RangeInclusive<GuestId>) -> bool {
        self.all.range(ids).next().is_some()
    }

    pub fn has_name(&self, name: &str) -> bool {
        let name = hash(name);
        self.all.values().any(|it| it.name == name)
    }

    pub fn set(&mut self, guest: GuestId, deletion: Option<Deletion>) {
        if let Some(old) = self.all.remove(&guest) {
            self.by_number.remove(&(old.number, guest));
        }
        self.all.extend(deletion.map(|it| (guest, it)));
        self.by_number.extend(deletion.map(|it| (it.number, guest)));
    }
}

impl View {
    pub fn was_deleted(&self, guest: GuestId, generation: u64) -> bool {
        self.carried.deletions.get(guest).is_some_and(|deletion| deletion.ends(generation))
    }

    /// Whether one that a host still carries is of those that were trimmed.
    pub fn has_trimmed_deletion(&self, version: Version) -> bool {
        let deletions = &self.carried.deletions.by_number;
        deletions.len() >= self.graves_kept()
            && deletions.first().is_some_and(|(oldest, _)| version.stamp <= *oldest)
    }
}

/// Goes with the write that takes in a host's deletion.
pub fn note(edit: &mut Edit, guest: &GuestRecord) {
    note_copy(edit, guest.facts.id, guest.generation);
}

pub fn note_copy(edit: &mut Edit, id: GuestId, generation: u64) {
    let record = &edit.view.carried;
    if !edit.view.was_deleted(id, generation) {
        let (number, round) = (record.deletions.latest() + 1, record.horizon().round);
        let name = edit.view.guests.get(&id).map(|it| hash(&it.facts.name));
        let written = || Some(hash(&edit.written::<GuestRecord>(&Key::Guest(id))?.facts.name));
        let (name, recoveries) = (name.or_else(written).unwrap_or(0), recoveries(generation));
        edit.put(Key::Deletion(id), &Deletion { number, round, recoveries, name });
    }
}

/// For a guest that [`View::was_deleted`].
pub fn honour(edit: &mut Edit, guest: &GuestRecord) {
    graves::delete_predecessor(edit, guest.facts.id);
    set_life(edit, guest, Life::Deleted);
}

/// Takes in one that a host has given back.
pub fn restore(edit: &mut Edit, id: GuestId, deletion: Deletion) {
    let is_ended = |it: &GuestRecord| it.life != Life::Deleted && deletion.ends(it.generation);
    match edit.view.guests.get(&id).filter(|guest| is_ended(guest)) {
        Some(guest) if !edit.has_written(&Key::Guest(id)) => honour(edit, guest),
        _ => edit.require(Key::Guest(id)),
    }
    edit.put(Key::Deletion(id), &deletion);
}

/// By number alone, since in a small cluster every host carries them all.
/// Returns the latest round of those that it deletes.
pub fn trim(edit: &mut Edit) -> Option<u64> {
    let deletions = &edit.view.carried.deletions;
    let surplus = deletions.by_number.len().saturating_sub(edit.view.graves_kept());
    let mut trimmed = None;
    for (_, id) in deletions.by_number.iter().take(surplus) {
        if edit.is_full() {
            break;
        }
        trimmed = trimmed.max(Some(deletions.all[id].round));
        edit.delete(Key::Deletion(*id));
    }
    trimmed
}
