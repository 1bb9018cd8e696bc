//! The record as the view has it, and which host carries what.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use stillpoint_handoff::GuestId;
use stillpoint_protocol::record::{
    Digests, Entry, GuestName, Label, Names, Sector, Version, host_subject,
};
use stillpoint_protocol::{GuestFacts, Signed, SigningKey};

use super::living::Living;
use super::revocations::Items;
use super::{Floor, Horizon, Subject};
use crate::attempts::orders::Orders;
use crate::drains::parts::Parts;
use crate::guests::deletions::{Deletion, Deletions};
use crate::guests::forgotten;
use crate::guests::graves::{Grave, Graves};
use crate::hosts::joins::Joins;
use crate::key::{Key, hash};
use crate::records::{DrainId, GuestRecord, Life};
use crate::tokens::TokenBook;
use crate::view::{Stored, View};

pub const DOMAIN: &str = "record";

/// How many hosts carry each entry. A host is one of the carriers of its own.
pub const CARRIERS: usize = 6;

/// Reached only while nearly all of a large fleet is silent.
pub(super) const MAX_NAMES: usize = 16_384;

pub struct Item {
    pub entry: Entry,
    pub label: Label,
    signed: OnceLock<Signed<Entry>>,
}

impl Item {
    pub fn new(subject: &Subject, version: Version, value: &[u8], cordoned: bool) -> Arc<Self> {
        let value = String::from_utf8_lossy(value).into_owned();
        let (subject, ancestors, lineage) = (subject.to_string(), Vec::new(), Default::default());
        Self::of(Entry {
            subject,
            version,
            value,
            cordoned,
            link: None,
            ancestors,
            lineage,
            expires_at_s: None,
            guest: None,
        })
    }

    pub(super) fn of(entry: Entry) -> Arc<Self> {
        Arc::new(Self { label: entry.label(), entry, signed: OnceLock::new() })
    }

    /// The entry of a host that has joined, and has no intent.
    fn unmarked(host: &str) -> Arc<Self> {
        Self::new(&Subject::Host(host.into()), Version::default(), b"{}", false)
    }

    /// Takes some microseconds the first time, so call it without the view.
    pub fn signed(&self, key: &SigningKey) -> Signed<Entry> {
        self.signed.get_or_init(|| key.sign(DOMAIN, &self.entry)).clone()
    }
}

type Place = (u64, Subject);

/// Entries that are judged together lie together, and so have the same carriers.
pub(super) fn spot(subject: &Subject) -> u64 {
    match subject {
        Subject::Holder(name) => hash(&host_subject(name)),
        Subject::Guest(id) | Subject::Deletion(id) | Subject::Loss(id) => {
            spot(&Subject::Grave(*id))
        }
        Subject::DrainPart(id, _) => spot(&Subject::Drain(*id)),
        _ => hash(&subject.to_string()),
    }
}

fn place(subject: Subject) -> Place {
    (spot(&subject), subject)
}

fn host_place(name: &str) -> Place {
    place(Subject::Host(name.into()))
}

pub fn guest_name(guest: &GuestFacts) -> GuestName {
    (hash(&guest.name), (guest.id.0 >> 64) as u64)
}

#[derive(Default)]
pub struct Index {
    /// Everything but the revocations, the horizon and the living guests.
    ring: BTreeMap<Place, Arc<Item>>,
    pub(super) revocations: Items,
    /// The hosts that are up.
    carriers: BTreeMap<u64, String>,
    /// Also of deleted guests, whose creates may be repeated too.
    names: BTreeSet<GuestName>,
    living: Living,
    /// By a carrier's place, the digests of its sector's living guests and names. Each heartbeat needs
    /// them, and no move changes them.
    sums: Mutex<HashMap<u64, (u64, u64)>>,
    horizon: Horizon,
    horizon_item: OnceLock<Arc<Item>>,
    pub floor: Floor,
    pub graves: Graves,
    pub deletions: Deletions,
    pub orders: Orders,
    pub joins: BTreeMap<String, Stored<Joins>>,
}

impl Index {
    pub fn get(&self, subject: &Subject) -> Option<&Arc<Item>> {
        match subject {
            Subject::Revoked(id) => self.revocations.get(id),
            Subject::Horizon => Some(self.horizon_item()),
            _ => self.ring.get(&place(subject.clone())),
        }
    }

    pub fn horizon(&self) -> Horizon {
        self.horizon
    }

    pub fn set_horizon(&mut self, horizon: Horizon) {
        (self.horizon, self.horizon_item) = (horizon, OnceLock::new());
    }

    pub(super) fn horizon_item(&self) -> &Arc<Item> {
        self.horizon_item.get_or_init(|| self.horizon.item())
    }

    /// The living guests of the host's sector, and the digests of their entries.
    pub(super) fn living(&self, host: &str) -> impl Iterator<Item = (GuestId, u64)> {
        self.living.within(self.sector(host))
    }

    /// Also for a host that is only now joining.
    pub fn own(&self, host: &str) -> Arc<Item> {
        self.ring.get(&host_place(host)).cloned().unwrap_or_else(|| Item::unmarked(host))
    }

    pub fn has_joined(&self, host: &str) -> bool {
        self.ring.contains_key(&host_place(host))
    }

    /// The hosts whose sectors have this hash, nearest first.
    pub fn carriers_at(&self, hash: u64) -> impl Iterator<Item = &str> {
        self.ring_from(hash).take(CARRIERS)
    }

    /// All hosts, backwards from that place.
    pub fn ring_from(&self, hash: u64) -> impl Iterator<Item = &str> {
        let (before, after) = (self.carriers.range(..=hash), self.carriers.range(hash..));
        let wrapped = after.rev().filter(move |(at, _)| **at != hash);
        before.rev().chain(wrapped).map(|(_, name)| name.as_str())
    }

    pub fn carriers_of(&self, subject: &Subject) -> impl Iterator<Item = &str> {
        self.carriers_at(spot(subject))
    }

    fn sector(&self, host: &str) -> Sector {
        let first = host_place(host).0;
        let others = self.carriers.range(first..).chain(self.carriers.range(..first));
        let end = others.map(|(at, _)| *at).filter(|at| *at != first).nth(CARRIERS - 1);
        Sector { first, last: end.unwrap_or(first).wrapping_sub(1) }
    }

    /// The entries of the host's sector, and these `others`, each once.
    pub(super) fn share(
        &self,
        host: &str,
        others: impl Iterator<Item = Subject>,
    ) -> impl Iterator<Item = &Arc<Item>> {
        let sector = self.sector(host);
        let start = (sector.first, Subject::Host(String::new()));
        let all = self.ring.range(start.clone()..).chain(self.ring.range(..start));
        let inside = all.take_while(move |((at, _), _)| sector.contains(*at)).map(|(_, item)| item);
        let outside = others.map(place).filter(move |(at, _)| !sector.contains(*at));
        inside.chain(outside.filter_map(|place| self.ring.get(&place)))
    }

    fn names_in(&self, sector: Sector) -> impl Iterator<Item = &GuestName> {
        let start = (sector.first, 0);
        let all = self.names.range(start..).chain(self.names.range(..start));
        all.take_while(move |(name, _)| sector.contains(*name))
    }

    fn sector_of_names(&self, host: &str) -> Sector {
        let sector = self.sector(host);
        let surplus = self.names_in(sector).nth(MAX_NAMES);
        surplus.map_or(sector, |(name, _)| Sector { last: *name, ..sector })
    }

    pub fn names(&self, host: &str) -> Names {
        let sector = self.sector_of_names(host);
        Names { sector: Some(sector), guests: self.names_in(sector).copied().collect() }
    }

    pub fn has_name(&self, name: &GuestName) -> bool {
        self.names.contains(name)
    }

    pub(super) fn digests<'a>(
        &self,
        host: &str,
        share: impl Iterator<Item = &'a Arc<Item>>,
    ) -> Digests {
        let (living, names) = self.sums(host);
        let others = living ^ self.horizon_item().label.digest;
        Digests {
            own: self.own(host).label.digest,
            revocations: self.revocations_digest(),
            share: share.fold(others, |sum, item| sum ^ item.label.digest),
            names,
        }
    }

    fn sums(&self, host: &str) -> (u64, u64) {
        let place = host_place(host).0;
        if let Some(sums) = self.sums.lock().get(&place) {
            return *sums;
        }
        let sector = self.sector_of_names(host);
        let living = self.living(host).fold(0, |sum, (_, digest)| sum ^ digest);
        let sums = (living, Names::digest_of(sector, self.names_in(sector)));
        if self.carriers.contains_key(&place) {
            self.sums.lock().insert(place, sums);
        }
        sums
    }

    /// Those of every sector that has this hash.
    fn forget_sums(&self, hash: u64) {
        let mut sums = self.sums.lock();
        if !sums.is_empty() {
            self.carriers_at(hash).for_each(|host| _ = sums.remove(&host_place(host).0));
        }
    }

    fn set_carrier(&mut self, name: &str, is_up: bool) {
        let place = host_place(name).0;
        match is_up {
            true => self.carriers.insert(place, name.to_owned()),
            false => self.carriers.remove(&place),
        };
        self.sums.get_mut().remove(&place);
        self.forget_sums(place.wrapping_sub(1));
    }

    pub fn note_guest(&mut self, guest: &GuestFacts, exists: bool) {
        self.forget_sums(guest_name(guest).0);
        match exists {
            true => self.names.insert(guest_name(guest)),
            false => self.names.remove(&guest_name(guest)),
        };
    }

    /// Follows a write of a guest's record.
    pub fn note_fate(&mut self, old: Option<&GuestRecord>, new: Option<&GuestRecord>) {
        if let Some(changed) = self.living.note(old, new) {
            self.forget_sums(changed);
        }
        // To carry an entry is to vouch that its guest was not deleted.
        let is_carried = |it: &&GuestRecord| it.life == Life::Lost && !it.maybe_deleted;
        let [old, new] = [old, new].map(|it| it.filter(is_carried));
        let Some(guest) = new.or(old) else { return };
        let (version, lasting) = forgotten::entry_of(guest);
        let value = new.map(|_| serde_json::to_vec(&lasting).expect("it has only string keys"));
        self.set(Subject::Loss(guest.facts.id), version, value.as_deref(), false);
    }

    pub fn note_tokens(&mut self, old: &TokenBook, new: &TokenBook) {
        for id in old.issued.keys().filter(|id| !new.issued.contains_key(*id)) {
            self.ring.remove(&place(Subject::Token(id.clone())));
        }
        for (id, token) in new.issued.iter().filter(|(id, it)| old.issued.get(*id) != Some(it)) {
            let version = Version { rank: 0, stamp: token.record.expires_at_s.unwrap_or(0) };
            let value = serde_json::to_vec(token).expect("a token has only string keys");
            self.set(Subject::Token(id.clone()), version, Some(&value), false);
        }
        self.note_revocations(&new.revoked);
    }

    /// Hosts carry them as long as they carry their order.
    fn carry_parts(&mut self, id: DrainId, parts: &Parts) {
        for (number, part) in parts.of(id) {
            let place = place(Subject::DrainPart(id, number));
            match self.get(&Subject::Drain(id)) {
                Some(_) => self.ring.insert(place, part.item.clone()),
                None => self.ring.remove(&place),
            };
        }
    }

    fn set(&mut self, subject: Subject, version: Version, value: Option<&[u8]>, cordoned: bool) {
        let item = value.map(|value| Item::new(&subject, version, value, cordoned));
        match item {
            Some(item) => self.ring.insert(place(subject), item),
            None => self.ring.remove(&place(subject)),
        };
    }
}

impl View {
    /// Follows a write that the rest of the view already shows.
    pub fn index_record(&mut self, key: &Key, value: Option<&[u8]>) {
        let (record, stamped) = (&mut self.carried, |stamp| Version { rank: 0, stamp });
        match key {
            Key::Host(name) | Key::Intent(name) => {
                let (host, place) = (&self.hosts[name], host_place(name));
                record.set_carrier(name, host.is_up());
                if let Key::Intent(_) = key {
                    // A cordon that was ordered in ignorance of a retirement must not undo it.
                    let rank = 2 * host.intent.lives + u64::from(host.intent.retired);
                    let version = Version { rank, stamp: host.intent.stamp };
                    record.set(place.1.clone(), version, value, host.intent.is_cordoned());
                    if let Some(item) = record.ring.get_mut(&place) {
                        let (link, ancestors) =
                            (host.intent.settings.link, host.intent.ancestors.clone());
                        let lineage = host.intent.lineage.clone();
                        *item = Item::of(Entry { link, ancestors, lineage, ..item.entry.clone() });
                    }
                }
                record.ring.entry(place).or_insert_with(|| Item::unmarked(name));
            }
            Key::Holder(name) => {
                let version = self.hosts[name].holder.as_ref().map(|it| it.version());
                record.set(
                    Subject::Holder(name.clone()),
                    version.unwrap_or_default(),
                    value,
                    false,
                );
            }
            Key::Drain(id) => {
                let drain = self.drains.get(id).or(self.parts.incomplete.get(id));
                let drain = drain.filter(|drain| !record.floor.covers(drain));
                let version = stamped(drain.map_or(0, |drain| drain.version));
                record.set(Subject::Drain(*id), version, drain.and(value), false);
                record.carry_parts(*id, &self.parts);
            }
            Key::DrainPart(id, _) => record.carry_parts(*id, &self.parts),
            Key::Rules(id) => {
                let rules = self.rules.record(*id).filter(|it| !it.is_remnant());
                let version = stamped(rules.map_or(0, |rules| rules.stamp));
                record.set(Subject::Rules(*id), version, rules.and(value), false);
            }
            Key::Grave(id) => {
                let version = record.graves.get(*id).map(Grave::version).unwrap_or_default();
                record.set(Subject::Grave(*id), version, value, false);
            }
            Key::Deletion(id) => {
                let version = record.deletions.get(*id).map(Deletion::version).unwrap_or_default();
                record.set(Subject::Deletion(*id), version, value, false);
            }
            Key::Order(request) => {
                let version = record.orders.version(*request);
                // Without the write's mark, so that it equals the entry that was sent ahead.
                let value = value.map(<[u8]>::trim_ascii_end);
                record.set(Subject::Order(*request), version, value, false);
            }
            Key::OrderBatch(number) => {
                let version = record.orders.version_of_batch(*number);
                record.set(Subject::OrderBatch(*number), version, value, false);
            }
            Key::Joins(name) => {
                let version = stamped(record.joins.get(name).map_or(0, |joins| joins.stamp));
                record.set(Subject::Joins(name.clone()), version, value, false);
            }
            Key::Rack(name) => {
                let version = stamped(self.uplinks.get(name).map_or(0, |rack| rack.stamp));
                record.set(Subject::Rack(name.clone()), version, value, false);
            }
            Key::Floor => {
                self.latest_stamp = self.latest_stamp.max(record.floor.version);
                record.set(Subject::Floor, stamped(record.floor.version), value, false);
                let floor = record.floor.clone();
                for (id, _) in self.drains.iter().filter(|(_, it)| floor.covers(it)) {
                    record.ring.remove(&place(Subject::Drain(*id)));
                    record.carry_parts(*id, &self.parts);
                }
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn remembered_sums_follow_every_change_of_guests_and_carriers() {
        for hosts in [3, 8, 30] {
            let (mut index, names) =
                (Index::default(), Vec::from_iter((0..hosts).map(|it| format!("h{it}"))));
            let sums = |index: &Index| Vec::from_iter(names.iter().map(|name| index.sums(name)));
            for step in 0..1000 {
                let [kind, which, dice, ..] = hash(&step.to_string()).to_le_bytes();
                let (id, name, exists) = (GuestId(which.into()), which.to_string(), dice % 4 > 0);
                let facts = GuestFacts { id, name, vcpus: 1, memory_bytes: 1, machine: None };
                let guest = GuestRecord::new(facts, String::new(), 1, Life::Live);
                match kind % 3 {
                    0 => index.set_carrier(&names[usize::from(which) % hosts], exists),
                    1 => index.note_guest(&guest.facts, exists),
                    _ => index.note_fate((!exists).then_some(&guest), exists.then_some(&guest)),
                }
                let remembered = sums(&index);
                index.sums.get_mut().clear();
                assert_eq!(remembered, sums(&index), "{hosts} hosts, step {step}");
            }
        }
    }
}
