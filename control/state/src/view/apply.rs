//! Applies the ledger's writes to the view, and keeps its indexes in step.

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use stillpoint_api::HostState;
use stillpoint_handoff::{AttemptId, GuestId, Side};
use stillpoint_ledger::Revision;
use stillpoint_protocol::digest;
use stillpoint_runstate::DeliveryId;
use tokio::time::Instant;

use super::{HostEntry, Shelf, Stored, View};
use crate::gathering::Account;
use crate::hosts::Snapshots;
use crate::hosts::intent::Intent;
use crate::key::{Key, Seat, hash};
use crate::members::Member;
use crate::records::{
    AttemptRecord, DrainId, GuestRecord, HostRecord, Life, RackRecord, RulesRecord,
};

/// What a write means for those who act on the view.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A controller joined or left.
    Members,
    /// The host's record or intent changed.
    Host(String),
    /// Its guests, its attempts, its status or its turn changed.
    Load(String),
    Attempt {
        id: AttemptId,
        recorded: bool,
        decided: bool,
        settled: bool,
    },
    /// An attempt from this host has given back its seats.
    Seats(String, Vec<Seat>),
    Drain(DrainId),
    /// Another host lays claim to one of this host's guests.
    Dispute(String),
    Withdrawal(GuestId, DeliveryId),
    /// A record can be trimmed in time.
    Finished,
}

/// One write, and when it was seen.
struct Write<'a> {
    value: Option<&'a [u8]>,
    revision: Revision,
    now: Instant,
    inherited: bool,
}

impl Write<'_> {
    fn decode<T: DeserializeOwned>(&self) -> serde_json::Result<Option<T>> {
        self.value.map(serde_json::from_slice).transpose()
    }

    fn store<T>(&self, record: T, old: Option<&Stored<T>>) -> Stored<T> {
        let (since, inherited) = old.map_or((self.now, self.inherited), |o| (o.since, o.inherited));
        Stored { record, revision: self.revision, since, written: self.now, inherited }
    }

    /// Puts the new record in `map`, and returns the old one.
    fn replace<K: Ord, T: DeserializeOwned>(
        &self,
        map: &mut BTreeMap<K, Stored<T>>,
        key: K,
    ) -> serde_json::Result<Option<Stored<T>>> {
        Ok(match self.decode()? {
            Some(record) => {
                let stored = self.store(record, map.get(&key));
                map.insert(key, stored)
            }
            None => map.remove(&key),
        })
    }
}

impl View {
    /// Adds an entry that was read when the ledger was opened.
    pub fn load(
        &mut self,
        key: &Key,
        value: &[u8],
        revision: Revision,
        now: Instant,
    ) -> serde_json::Result<()> {
        self.write(key, &Write { value: Some(value), revision, now, inherited: true }, &mut vec![])
    }

    /// Applies a write of the transaction at `self.revision`. On an error nothing has changed.
    pub fn apply(
        &mut self,
        key: &Key,
        value: Option<&[u8]>,
        now: Instant,
        events: &mut Vec<Event>,
    ) -> serde_json::Result<()> {
        self.write(key, &Write { value, revision: self.revision, now, inherited: false }, events)
    }

    fn write(
        &mut self,
        key: &Key,
        write: &Write,
        events: &mut Vec<Event>,
    ) -> serde_json::Result<()> {
        match key {
            Key::Guest(id) => return self.write_guest(*id, write, events),
            Key::Attempt(id) => return self.write_attempt(*id, write, events),
            Key::Drain(id) => {
                let old = write.replace(&mut self.drains, *id)?;
                self.index_drain(*id, old, events);
            }
            Key::Rules(id) => {
                let record: Option<RulesRecord> = write.decode()?;
                self.latest_stamp = self.latest_stamp.max(record.as_ref().map_or(0, |it| it.stamp));
                self.finished.remove(&(self.revision_of(key), key.clone()));
                self.rules.set(*id, record);
                events.extend(self.guests.get(id).map(|guest| Event::Load(guest.host.clone())));
            }
            Key::Grave(id) => self.carried.graves.set(*id, write.decode()?, write.now),
            Key::Deletion(id) => {
                self.carried.deletions.set(*id, write.decode()?);
                events.push(Event::Finished);
            }
            Key::Order(request) => {
                self.carried.orders.set(*request, write.decode()?);
                events.push(Event::Finished);
            }
            Key::OrderBatch(number) => self.carried.orders.set_batch(*number, write.decode()?),
            Key::Rack(name) => match write.decode::<RackRecord>()? {
                Some(record) => {
                    self.latest_stamp = self.latest_stamp.max(record.stamp);
                    self.uplinks.insert(name.clone(), record);
                }
                None => _ = self.uplinks.remove(name),
            },
            Key::Evacuation(name) => self.write_evacuation(name, write.decode()?, events),
            Key::Format => self.format = write.decode()?,
            Key::Stage => self.write_stage(write.decode()?, write.now),
            Key::Floor => self.carried.floor = write.decode()?.unwrap_or_default(),
            Key::Revocation(id) => self.write_revocation(id, write.decode()?),
            Key::Horizon => self.carried.set_horizon(write.decode()?.unwrap_or_default()),
            Key::TokenChanges => self.write_token_changes(write.decode()?.unwrap_or_default()),
            Key::Tokens => self.write_token_book(write.decode()?.unwrap_or_default()),
            Key::Snapshots(name) => {
                let snapshots = Snapshots::new(write.decode()?.unwrap_or_default());
                self.change_host(name, |host| host.snapshots = snapshots);
            }
            Key::Account(name) => {
                let account = write.decode::<Account>()?;
                let account = account.filter(|it| it.incarnation == self.incarnation);
                self.change_host(name, |host| host.account = account.unwrap_or_default());
            }
            Key::Member(address) => {
                let old = write.replace(&mut self.members, address.clone())?;
                let place = |member: &Member| (member.boot, member.is_aside);
                if old.as_deref().map(place) != self.members.get(address).map(|new| place(new)) {
                    self.index_members();
                    events.push(Event::Members);
                }
            }
            Key::Host(name) => {
                let (record, incarnation) = (write.decode::<HostRecord>()?, self.incarnation);
                self.change_host(name, |host| {
                    host.audited = record.as_ref().is_some_and(|new| new.audited == incarnation);
                    host.record = record.map(|new| write.store(new, host.record.as_ref()));
                });
                events.push(Event::Host(name.clone()));
            }
            Key::Holder(name) => {
                let holder = write.decode()?;
                self.change_host(name, |host| host.holder = holder);
            }
            Key::Intent(name) => {
                let intent: Intent = write.decode()?.unwrap_or_default();
                self.latest_stamp = self.latest_stamp.max(intent.stamp);
                self.change_host(name, |host| host.set_intent(intent, write.now));
                events.push(Event::Host(name.clone()));
            }
            Key::Status(name) => {
                let status = write.decode()?.unwrap_or_default();
                self.change_host(name, |host| host.status = status);
                events.push(Event::Load(name.clone()));
            }
            Key::Turns(id) => self.write_turns(*id, write.decode()?, events),
            Key::Obstacles(id) => match write.decode()? {
                Some(obstacles) => _ = self.obstacles.insert(*id, obstacles),
                None => _ = self.obstacles.remove(id),
            },
            Key::Receipt(request) => {
                self.receipts.set(*request, write.decode()?, write.now);
                events.push(Event::Finished);
            }
            Key::Seat(seat) => self.seats.set(*seat, write.value.is_some()),
            Key::Withdrawal(guest, delivery) => {
                write.replace(&mut self.withdrawals, (*guest, *delivery))?;
                events.push(Event::Withdrawal(*guest, *delivery));
            }
            Key::UsedNames(bucket) => {
                self.used_names.merge(*bucket, write.decode::<Vec<u32>>()?.unwrap_or_default())
            }
            Key::HostGuard(_) | Key::NameGuard(_) | Key::NamesLost => {}
        }
        self.index_record(key, write.value);
        if let Key::Host(name) | Key::Intent(name) | Key::Account(name) = key {
            self.index_recovery(name, write.now);
            self.index_labels(name);
        }
        match write.value {
            Some(_) => self.revisions.insert(key.clone(), write.revision),
            None => self.revisions.remove(key),
        };
        if let Key::Rules(id) = key {
            self.index_rules(*id, write.now, events);
        }
        Ok(())
    }

    fn index_labels(&mut self, name: &str) {
        let (old, new) = self.change_host(name, |host| {
            host.merge_labels();
            let new = host.rack().map(str::to_owned);
            (std::mem::replace(&mut host.filed_rack, new.clone()), new)
        });
        for (rack, add) in [(old, false), (new, true)] {
            let Some(rack) = rack else { continue };
            let hosts = self.racks.entry(rack.clone()).or_default();
            toggle(hosts, name.to_owned(), add);
            if hosts.is_empty() {
                self.racks.remove(&rack);
            }
        }
    }

    fn write_guest(
        &mut self,
        id: GuestId,
        write: &Write,
        events: &mut Vec<Event>,
    ) -> serde_json::Result<()> {
        let record: Option<GuestRecord> = write.decode()?;
        let old = self.guests.remove(&id);
        self.index_name(old.as_deref(), record.as_ref());
        self.carried.note_fate(old.as_deref(), record.as_ref());
        if let Some(old) = &old {
            self.count_guest(old, false, events);
        }
        if let Some(record) = record {
            self.latest_stamp = self.latest_stamp.max(record.made_after);
            let new = write.store(record, old.as_ref());
            self.count_guest(&new, true, events);
            self.guests.insert(id, new);
        }
        self.index_rules(id, write.now, events);
        self.count_steps(id, events);
        Ok(())
    }

    /// A move changes nothing here, and these are the largest indexes.
    fn index_name(&mut self, old: Option<&GuestRecord>, new: Option<&GuestRecord>) {
        let [old, new] = [old, new].map(|it| it.map(|it| (&it.facts, it.life != Life::Deleted)));
        for (guest, add) in [(old, false), (new, true)].into_iter().filter(|_| old != new) {
            let Some((facts, is_listed)) = guest else { continue };
            self.carried.note_guest(facts, add);
            self.names.set(facts, add && is_listed);
            self.cards.set(facts, add && is_listed);
        }
    }

    fn count_guest(&mut self, guest: &Stored<GuestRecord>, add: bool, events: &mut Vec<Event>) {
        let (id, bytes) = (guest.facts.id, guest.facts.memory_bytes);
        if let Some(dispute) = &guest.dispute {
            let (name, home) = (&guest.facts.name, &guest.host);
            let alarm = format!("it runs a second copy of {name} ({id}), whose host is {home}");
            self.change_host(&dispute.host, |host| match add && !dispute.is_deleted {
                true => host.disputed.insert(id, dispute.is_contested.then_some(alarm)),
                false => host.disputed.remove(&id),
            });
            events.extend((add && !dispute.is_contested).then(|| Event::Dispute(home.clone())));
        }
        if guest.life == Life::Deleted {
            self.used_names.insert(&guest.facts);
            return self.count_finished(Key::Guest(id), guest, false, add, events);
        }
        if guest.life == Life::Lost {
            self.losses.count_guest(guest, add);
            for name in &guest.recovering_on {
                self.change_host(name, |host| {
                    toggle(&mut host.recovering, id, add);
                    shift(&mut host.reserved_bytes, bytes, add);
                    shift(&mut host.reserved_vcpus, guest.facts.vcpus.into(), add);
                });
            }
        }
        self.change_host(&guest.host, |host| {
            match guest.life {
                Life::Starting => shift(&mut host.starting, 1, add),
                Life::Live => {
                    let part = digest([(id, guest.generation)]);
                    host.digest =
                        host.digest.wrapping_add(if add { part } else { part.wrapping_neg() });
                }
                Life::Lost | Life::Deleted => return toggle(&mut host.lost, id, add),
            }
            host.guests.set((bytes, id), add);
            shift(&mut host.used_bytes, bytes, add);
            shift(&mut host.used_vcpus, guest.facts.vcpus.into(), add);
        });
        events.push(Event::Load(guest.host.clone()));
    }

    fn write_attempt(
        &mut self,
        id: AttemptId,
        write: &Write,
        events: &mut Vec<Event>,
    ) -> serde_json::Result<()> {
        let record: Option<AttemptRecord> = write.decode()?;
        let old = self.attempts.remove(&id);
        let guest = record.as_ref().or(old.as_deref()).map(|it| it.attempt.guest.id);
        if let Some(old) = &old {
            self.count_attempt(old, false, events);
        }
        if let Some(record) = record {
            let new = write.store(record, old.as_ref());
            self.count_attempt(&new, true, events);
            if let Some(old) = old.as_ref().filter(|old| old.seats.len() > new.seats.len()) {
                events.push(Event::Seats(old.ticket().from.clone(), old.seats.clone()));
            }
            events.push(Event::Attempt {
                id,
                recorded: old.is_none(),
                decided: !new.is_undecided() && old.as_ref().is_none_or(|old| old.is_undecided()),
                settled: new.decision.is_settled()
                    && old.is_none_or(|old| !old.decision.is_settled()),
            });
            self.attempts.insert(id, new);
        }
        guest.into_iter().for_each(|guest| self.count_steps(guest, events));
        Ok(())
    }

    fn count_attempt(
        &mut self,
        record: &Stored<AttemptRecord>,
        add: bool,
        events: &mut Vec<Event>,
    ) {
        let (id, guest) = (record.ticket().attempt, &record.attempt.guest);
        toggle(&mut self.chronicle, (record.recorded_ms, id), add);
        self.losses.count_attempt(record, add);
        self.count_crossing(record, add);
        if let Some(drain) = record.drain().filter(|_| record.has_moved()) {
            let (guests, bytes) = self.moved.entry(drain).or_default();
            shift(guests, 1, add);
            shift(bytes, guest.memory_bytes, add);
            if *guests == 0 {
                self.moved.remove(&drain);
            }
        }
        if record.decision.is_settled() {
            let is_in_drain = record.drain().is_some();
            return self.count_finished(Key::Attempt(id), record, is_in_drain, add, events);
        }
        toggle(&mut self.open, (guest.id, id), add);
        let undecided = record.is_undecided();
        if undecided {
            shift(&mut self.tally.undecided, 1, add);
            if let Some(drain) = record.drain() {
                let in_flight = self.in_flight.entry(drain).or_default();
                toggle(in_flight, id, add);
                if in_flight.is_empty() {
                    self.in_flight.remove(&drain);
                }
            }
        }
        // The guest itself is counted where it is placed. This is its other copy.
        let spare = if record.has_moved() { Side::Source } else { Side::Destination };
        let is_in_flight = record.decision.is_in_flight();
        for side in Side::BOTH {
            if !undecided && record.decision.has_finished(side) {
                continue;
            }
            self.change_host(record.host(side), |host| {
                toggle(&mut host.attempts, id, add);
                if side == spare {
                    shift(&mut host.reserved_bytes, guest.memory_bytes, add);
                    shift(&mut host.reserved_vcpus, guest.vcpus.into(), add);
                }
                match side {
                    Side::Source => shift(&mut host.outbound, is_in_flight.into(), add),
                    Side::Destination => shift(&mut host.inbound, is_in_flight.into(), add),
                }
            });
            events.push(Event::Load(record.host(side).to_owned()));
        }
    }

    fn count_finished<T>(
        &mut self,
        key: Key,
        stored: &Stored<T>,
        is_in_drain: bool,
        add: bool,
        events: &mut Vec<Event>,
    ) {
        let finished = if is_in_drain { &mut self.finished_in_drains } else { &mut self.finished };
        if add {
            finished.insert((stored.revision, key), stored.written);
            events.push(Event::Finished);
        } else {
            finished.remove(&(stored.revision, key));
        }
    }

    /// The only way to change a host, so that the indexes over hosts cannot fall out of step.
    pub(super) fn change_host<T>(
        &mut self,
        name: &str,
        change: impl FnOnce(&mut HostEntry) -> T,
    ) -> T {
        let host = match self.hosts.get_mut(name) {
            Some(host) => host,
            None => {
                let new = HostEntry { name: name.to_owned(), ..HostEntry::default() };
                self.hosts.get_or_insert(name.to_owned(), new)
            }
        };
        let before = Filing::of(host);
        let result = change(host);
        self.progress.follow(host, &self.drains, &self.turns);
        let after = Filing::of(host);
        if before != after {
            self.file_host(name, before, false);
            self.file_host(name, after, true);
        }
        result
    }

    fn file_host(&mut self, name: &str, filing: Filing, add: bool) {
        if let Some(shelf) = filing.shelf {
            toggle(&mut self.openings, (shelf, hash(name), name.to_owned()), add);
        }
        let Some(state) = filing.state.filter(|state| *state != HostState::Retired) else { return };
        shift(&mut self.tally.hosts, 1, add);
        shift(&mut self.tally.cordoned, filing.is_cordoned.into(), add);
        if state == HostState::Silent {
            shift(&mut self.tally.silent, 1, add);
        }
    }
}

/// What the indexes know of a host.
#[derive(Clone, Copy, PartialEq)]
struct Filing {
    state: Option<HostState>,
    shelf: Option<Shelf>,
    is_cordoned: bool,
}

impl Filing {
    fn of(host: &HostEntry) -> Self {
        let shelf = Shelf { inbound: host.inbound, fullness: host.free_bytes().leading_zeros() };
        Self {
            state: (host.record.is_some() || host.intent.retired).then(|| host.state()),
            shelf: host.takes_guests().then_some(shelf),
            is_cordoned: host.is_cordoned(),
        }
    }
}

pub(super) fn toggle<T: Ord>(set: &mut std::collections::BTreeSet<T>, item: T, add: bool) {
    if add {
        set.insert(item);
    } else {
        set.remove(&item);
    }
}

pub(super) fn shift<T: std::ops::AddAssign + std::ops::SubAssign>(
    total: &mut T,
    amount: T,
    add: bool,
) {
    if add {
        *total += amount;
    } else {
        *total -= amount;
    }
}
