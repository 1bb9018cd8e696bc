//! The latest deletions of living guests, as entries of the signed record.
//!
//! The host that carried one out gives it back too, but may have lost its disk or been retired.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::record::Version;
use stillpoint_runstate::moves_of;

use super::graves;
use crate::hosts::repair::set_life;
use crate::key::Key;
use crate::records::{GuestRecord, Life};
use crate::store::Edit;
use crate::view::View;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Deletion {
    /// Later ones have higher ones.
    number: u64,
    /// Of the guest's generation, the part that moves leave alone.
    recoveries: u64,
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
        self.record.deletions.get(guest).is_some_and(|deletion| deletion.ends(generation))
    }

    /// Whether one that a host still carries is of those that were trimmed.
    pub fn has_trimmed_deletion(&self, version: Version) -> bool {
        let deletions = &self.record.deletions.by_number;
        deletions.len() >= self.graves_kept()
            && deletions.first().is_some_and(|(oldest, _)| version.stamp <= *oldest)
    }
}

/// Goes with the write that takes in a host's deletion.
pub fn note(edit: &mut Edit, guest: &GuestRecord) {
    let (view, id) = (edit.view, guest.facts.id);
    if !view.was_deleted(id, guest.generation) {
        let number = view.record.deletions.by_number.last().map_or(0, |(latest, _)| *latest) + 1;
        edit.put(Key::Deletion(id), &Deletion { number, recoveries: recoveries(guest.generation) });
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
pub fn trim(edit: &mut Edit) {
    let deletions = &edit.view.record.deletions.by_number;
    let surplus = deletions.len().saturating_sub(edit.view.graves_kept());
    for (_, id) in deletions.iter().take(surplus) {
        if edit.is_full() {
            return;
        }
        edit.delete(Key::Deletion(*id));
    }
}
