//! The deletions of lost guests. No host carried them out, so they are part of the signed record.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;
use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::record::Version;
use tokio::time::Instant;

use super::life::set_life;
use crate::key::{Key, hash};
use crate::records::{GuestRecord, Life};
use crate::store::Edit;
use crate::view::{Stored, View};

/// So many outlast the other finished records, and some more for each host that can carry them.
const KEPT: usize = 1024;
const KEPT_PER_HOST: usize = 16;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Grave {
    /// Later graves have higher ones.
    number: u64,
    /// The [horizon](crate::record::Horizon)'s, when this was written.
    #[serde(default)]
    round: u64,
    /// It is kept for good, since the saved copy's host may return at any time, even from retirement.
    has_copy: bool,
    /// The last guest that began to boot in its place.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub successor: Option<GuestId>,
    /// A hash of the guest's name. Release 0.5.0 keeps none.
    #[serde(default)]
    name: u64,
}

impl Grave {
    pub fn version(self) -> Version {
        Version { rank: self.has_copy.into(), stamp: self.number }
    }
}

#[derive(Default)]
pub struct Graves {
    /// With when each was seen.
    all: BTreeMap<GuestId, (Grave, Instant)>,
    /// Those that may be trimmed.
    by_number: BTreeSet<(u64, GuestId)>,
}

impl Graves {
    pub fn get(&self, guest: GuestId) -> Option<Grave> {
        self.all.get(&guest).map(|(grave, _)| *grave)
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
        self.all.values().any(|(grave, _)| grave.name == name)
    }

    pub fn set(&mut self, guest: GuestId, grave: Option<Grave>, now: Instant) {
        if let Some((old, _)) = self.all.remove(&guest) {
            self.by_number.remove(&(old.number, guest));
        }
        self.all.extend(grave.map(|grave| (guest, (grave, now))));
        self.by_number.extend(grave.filter(|it| !it.has_copy).map(|it| (it.number, guest)));
    }
}

impl View {
    pub fn has_grave(&self, guest: GuestId) -> bool {
        self.carried.graves.all.contains_key(&guest)
    }

    pub fn graves_kept(&self) -> usize {
        KEPT + KEPT_PER_HOST * self.tally.hosts
    }

    /// Whether a grave that a host still carries is one of those that were trimmed.
    pub fn has_trimmed_grave(&self, version: Version) -> bool {
        let graves = &self.carried.graves.by_number;
        version.rank == 0
            && graves.len() >= self.graves_kept()
            && graves.first().is_some_and(|(oldest, _)| version.stamp <= *oldest)
    }
}

/// Deletes a guest that has no process. The loss stays on record, since its attempt may be open.
pub fn delete_lost(edit: &mut Edit, guest: &Stored<GuestRecord>) {
    let (view, id) = (edit.view, guest.facts.id);
    let was_lost = view.is_lost(guest);
    set_life(edit, &GuestRecord { was_lost, ..guest.record.clone() }, Life::Deleted);
    edit.forget_rules(id);
    dig(edit, guest);
}

fn dig(edit: &mut Edit, guest: &GuestRecord) {
    let (view, id) = (edit.view, guest.facts.id);
    let (number, round) = (view.carried.graves.latest() + 1, view.carried.horizon().round);
    if !view.has_grave(id) {
        let (has_copy, successor) = (guest.rescued.is_some(), guest.successor.as_deref().copied());
        let name = hash(&guest.facts.name);
        edit.put(Key::Grave(id), &Grave { number, round, has_copy, successor, name });
    }
}

/// For the lost guests that 0.3.0 has deleted, as far as their records are still kept.
pub fn add_missing(edit: &mut Edit) {
    for guest in edit.view.guests.values().filter(|it| it.life == Life::Deleted && it.was_lost) {
        if !edit.view.has_grave(guest.facts.id) && !edit.is_full() {
            edit.require(Key::Guest(guest.facts.id));
            dig(edit, guest);
        }
    }
}

/// The guest that has been booted in this one's place, or in its successor's.
pub fn started_successor<'v>(view: &'v View, guest: &GuestRecord) -> Option<&'v GuestRecord> {
    let graves = &view.carried.graves;
    let line = successors(guest.successor.as_deref().copied(), |id| graves.get(*id)?.successor);
    let successor = line.take(graves.all.len() + 1).find_map(|id| view.guests.get(&id))?;
    (successor.life != Life::Starting).then_some(&successor.record)
}

/// Goes with every write that shows that a guest has started, so that a replacement is one step.
pub fn delete_predecessor(edit: &mut Edit, started: GuestId) {
    let view = edit.view;
    let replaced = view.guests.get(&started).and_then(|guest| guest.replaces.as_deref());
    if let Some(old) = replaced.and_then(|id| view.guests.get(id))
        && old.life == Life::Lost
        && !edit.has_written(&Key::Guest(old.facts.id))
    {
        delete_lost(edit, old);
    }
}

/// Goes with a grave that a host has given back.
pub fn honour(edit: &mut Edit, id: GuestId) {
    match edit.view.guests.get(&id).filter(|guest| guest.life != Life::Deleted) {
        Some(guest) => {
            set_life(edit, &GuestRecord { was_lost: true, ..guest.record.clone() }, Life::Deleted);
            edit.forget_rules(id);
        }
        None => edit.require(Key::Guest(id)),
    }
}

/// Returns when the next one is due, if there are too many, and the latest round of those it deletes.
pub fn trim(edit: &mut Edit, keep: Duration, now: Instant) -> (Option<Instant>, Option<u64>) {
    let mut trimmed = None;
    let graves = &edit.view.carried.graves;
    let surplus = graves.by_number.len().saturating_sub(edit.view.graves_kept());
    for (_, id) in graves.by_number.iter().take(surplus) {
        let due = graves.all[id].1 + keep;
        if due > now || edit.is_full() {
            return (Some(due), trimmed);
        }
        trimmed = trimmed.max(Some(graves.all[id].0.round));
        edit.delete(Key::Grave(*id));
    }
    (None, trimmed)
}

/// For an id, or a name that no guest has now.
pub fn latest_grave_of(view: &View, guest: &str) -> Option<GuestId> {
    if let Ok(id) = guest.parse() {
        return view.has_grave(id).then_some(id);
    } else if view.guests_named(guest).next().is_some() {
        return None;
    }
    let is_named = |id: &GuestId| view.guests.get(id).is_some_and(|it| it.facts.name == guest);
    let graves = view.carried.graves.all.iter().filter(|(id, _)| is_named(id));
    graves.max_by_key(|(_, (grave, _))| grave.number).map(|(id, _)| *id)
}
