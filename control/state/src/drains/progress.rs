//! Counters for each running drain and rollout, so that no event walks its hosts.
//!
//! Each host remembers what it has added to them. After any change of the host, that is taken out
//! and put in anew.

use std::collections::{BTreeMap, BTreeSet};

use stillpoint_ledger::Revision;
use stillpoint_planning::Group;

use super::changes::Changes;
use super::record::{DrainRecord, Ending, Turns};
use crate::hosts::addresses::{self, Addresses};
use crate::records::DrainId;
use crate::rollouts::domains::{Groups, Outage, Outages};
use crate::rollouts::record::Stage;
use crate::rollouts::standing::{Count, is_fenced_early, is_healthy_canary, is_staying};
use crate::view::{HostEntry, Stored};

/// Attempts kept recorded for each source: one that copies, and two that are ready for their turn,
/// since a small guest crosses faster than the next is prepared.
pub const DEPTH: u32 = 3;

/// Hosts, by their places in an order's list.
pub type Places = BTreeSet<u32>;

#[derive(Debug, Default, PartialEq)]
pub struct Progress {
    /// The hosts that could be sending, and the attempts that they could use.
    pub sources: u32,
    pub wanted: u64,
    /// Of a drain, the hosts in these two [phases](Phase).
    pub emptying: u32,
    pub released: u32,
    /// Those whose intents lack its cordon.
    pub unwritten: Places,
    /// Those that could use a turn, if it has `max_hosts_at_once`.
    pub able: Places,
    /// This and the rest are of a rollout.
    pub count: Count,
    pub waiting: Places,
    pub groups: Groups,
    /// Those that are done.
    pub canaries: Places,
    /// The hosts whose turns go on, or have failed.
    pub active: Places,
    /// Those that are yet to be patched, and will be cordoned after that.
    pub staying: Places,
    /// Those that are fenced, and yet to be handed out.
    pub fenced: Places,
    /// All, by the revision at which the view last counted them otherwise.
    pub changed: BTreeSet<(Revision, u32)>,
}

/// How far a drain has got with a host.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Phase {
    Emptying,
    /// It was called safe, or retired. It may have been rebooted and refilled since.
    Finished,
    /// The drain's cordon was ended first.
    Released,
}

pub fn phase(host: &HostEntry, id: DrainId, order: &DrainRecord) -> Phase {
    let (intent, is_format_1) = (&host.intent, order.owner.is_none());
    let ended = intent.ended_cordon_of(id);
    let found_safe = intent.cordon_of(id, order).or(ended).is_some_and(|cordon| cordon.found_safe)
        || is_format_1 && ended.is_none() && host.emptied() >= order.stamp;
    // A retired host's guests are lost a moment later, and the drain must still be there to say so.
    let is_retired = intent.retired && host.guests.is_empty();
    if found_safe || is_retired || order.ended == Some(Ending::Done) {
        Phase::Finished
    } else if is_cordoned_by(host, id, order) {
        Phase::Emptying
    } else {
        Phase::Released
    }
}

pub fn is_cordoned_by(host: &HostEntry, id: DrainId, order: &DrainRecord) -> bool {
    host.is_drained_by(id) || host.intent.cordon_of(id, order).is_some()
}

/// The attempts that a host could use, if `order` moves its guests and it has its turn.
pub fn wanted_by(host: &HostEntry, order: &DrainRecord) -> u32 {
    let can_send = host.is_usable() && !host.status.stalled;
    if can_send { order.per_host.unwrap_or(DEPTH).min(host.guests_to_move()) } else { 0 }
}

/// What one host adds to one [`Progress`].
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Part {
    is_source: bool,
    wanted: u32,
    phase: Option<Phase>,
    is_unwritten: bool,
    is_able: bool,
    count: Count,
    is_active: bool,
    is_staying: bool,
    is_fenced: bool,
    is_canary: bool,
}

impl Part {
    fn of(
        host: &HostEntry,
        id: DrainId,
        order: &DrainRecord,
        is_moved: bool,
        turns: Option<&Turns>,
    ) -> Self {
        let has_work = is_moved && !host.guests.is_empty() && !host.status.stalled;
        let takes_turns = order.max_hosts_at_once.is_some();
        let has_turn = !takes_turns || turns.is_some_and(|turns| turns.contains(&host.name));
        let common = Self {
            is_source: has_work && host.is_usable(),
            wanted: if has_work && has_turn { wanted_by(host, order) } else { 0 },
            is_able: takes_turns && has_work && host.is_up(),
            ..Self::default()
        };
        if order.rollout.is_none() {
            let is_unwritten = host.intent.cordon_of(id, order).is_none() && host.is_drained_by(id);
            return Self { phase: Some(phase(host, id, order)), is_unwritten, ..common };
        }
        Self {
            count: Count::of(host, id, order),
            is_active: host.intent.turn(id).is_some_and(|turn| turn.stage != Stage::Done),
            is_fenced: is_fenced_early(host, id, order),
            is_canary: is_healthy_canary(host, id),
            is_staying: is_staying(host, id, order),
            ..common
        }
    }
}

impl Progress {
    fn replace(&mut self, place: u32, old: Part, new: Part) {
        let count = |total: &mut u32, counts: fn(Part) -> bool| {
            *total = *total + u32::from(counts(new)) - u32::from(counts(old));
        };
        count(&mut self.sources, |it| it.is_source);
        count(&mut self.emptying, |it| it.phase == Some(Phase::Emptying));
        count(&mut self.released, |it| it.phase == Some(Phase::Released));
        self.wanted = self.wanted + u64::from(new.wanted) - u64::from(old.wanted);
        self.count = self.count + new.count - old.count;
        let list = |places: &mut Places, has: fn(Part) -> bool| match (has(old), has(new)) {
            (false, true) => _ = places.insert(place),
            (true, false) => _ = places.remove(&place),
            _ => {}
        };
        list(&mut self.unwritten, |it| it.is_unwritten);
        list(&mut self.able, |it| it.is_able);
        list(&mut self.waiting, |it| it.count.waiting > 0);
        list(&mut self.fenced, |it| it.is_fenced);
        list(&mut self.canaries, |it| it.is_canary);
        list(&mut self.active, |it| it.is_active);
        list(&mut self.staying, |it| it.is_staying);
    }
}

/// What the [`Counters`] have of one host.
#[derive(Debug, Default)]
pub struct Filed {
    entries: Vec<Entry>,
    changes: super::changes::Filed,
    addresses: addresses::Filed,
    outage: Option<Outage>,
}

#[derive(Debug)]
struct Entry {
    drain: DrainId,
    place: u32,
    part: Part,
    changed: Revision,
    group: Option<Group>,
}

impl Filed {
    pub(crate) fn enter(&mut self, drain: DrainId, place: u32) {
        self.entries.reserve_exact(1);
        self.entries.push(Entry { drain, place, part: Part::default(), changed: 0, group: None });
    }
}

#[derive(Default)]
pub struct Counters {
    running: BTreeMap<DrainId, Progress>,
    pub changes: Changes,
    pub addresses: Addresses,
    pub outages: Outages,
}

impl Counters {
    /// None unless it is recorded and has not ended.
    pub fn of(&self, id: DrainId) -> Option<&Progress> {
        self.running.get(&id)
    }

    pub(crate) fn begin(&mut self, id: DrainId) {
        self.running.insert(id, Progress::default());
    }

    pub(crate) fn forget(&mut self, id: DrainId) {
        self.running.remove(&id);
    }

    /// After each change of the host.
    pub(crate) fn follow(
        &mut self,
        host: &mut HostEntry,
        drains: &BTreeMap<DrainId, Stored<DrainRecord>>,
        turns: &BTreeMap<DrainId, Turns>,
        revision: Revision,
    ) {
        let (mut filed, mover) = (std::mem::take(&mut host.filed), host.drain());
        self.changes.note(&host.name, &mut filed.changes);
        self.addresses.follow(host, &mut filed.addresses);
        self.outages.follow(host, &mut filed.outage);
        filed.entries.retain_mut(|Entry { drain, place, part, changed, group }| {
            let Some(progress) = self.running.get_mut(drain) else { return false };
            let is_moved = mover == Some(*drain);
            let new = Part::of(host, *drain, &drains[drain], is_moved, turns.get(drain));
            if new.count != part.count || new.is_active != part.is_active {
                progress.changed.remove(&(std::mem::replace(changed, revision), *place));
                progress.changed.insert((revision, *place));
            }
            let waits_in = drains[drain].rollout.as_ref().filter(|_| new.count.waiting > 0);
            progress.groups.follow(host, *place, waits_in, group);
            if new != *part {
                progress.replace(*place, std::mem::replace(part, new), new);
            }
            true
        });
        host.filed = filed;
    }
}
