//! Applies the ledger's writes to the view, and keeps its indexes in step.
//!
//! A kind of key has one arm in [`View::write`], and its logic in a file of its own.

mod attempts;
mod guests;
mod hosts;
mod members;
mod parsed;

use std::cell::Cell;
use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use stillpoint_handoff::{AttemptId, GuestId};
use stillpoint_ledger::Revision;
use stillpoint_runstate::DeliveryId;
use tokio::time::Instant;

pub use self::parsed::Parsed;
use super::{Stored, View};
use crate::key::Key;
use crate::records::DrainId;

/// What a write means for those who act on the view.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// This is a new view.
    Loaded,
    /// The guest's record changed, or that of one of its attempts.
    Guest(GuestId),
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
    /// A view that was read afresh tells this too, of what the watch never showed.
    Ended(AttemptId, crate::attempts::ending::Ending),
    /// An attempt that has no verdict has given back a seat.
    Seats,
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
    record: Cell<Option<parsed::Record>>,
    revision: Revision,
    now: Instant,
    inherited: bool,
}

impl Write<'_> {
    fn decode<T: DeserializeOwned + 'static>(&self) -> serde_json::Result<Option<T>> {
        match self.record.take().and_then(|record| record.downcast().ok()) {
            Some(record) => Ok(Some(*record)),
            None => self.value.map(serde_json::from_slice).transpose(),
        }
    }

    fn store<T>(&self, record: T, old: Option<&Stored<T>>) -> Stored<T> {
        let (since, inherited) = old.map_or((self.now, self.inherited), |o| (o.since, o.inherited));
        Stored { record, revision: self.revision, since, written: self.now, inherited }
    }

    /// Puts the new record in `map`, and returns the old one.
    fn replace<K: Ord, T: DeserializeOwned + 'static>(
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
        self.write(
            key,
            &Write { value: Some(value), record: Cell::default(), revision, now, inherited: true },
            &mut vec![],
        )
    }

    /// Applies a write of the transaction at `self.revision`. On an error nothing has changed.
    pub fn apply(
        &mut self,
        key: &Key,
        value: Option<&[u8]>,
        now: Instant,
        events: &mut Vec<Event>,
    ) -> serde_json::Result<()> {
        self.write(
            key,
            &Write {
                value,
                record: Cell::default(),
                revision: self.revision,
                now,
                inherited: false,
            },
            events,
        )
    }

    /// As [`load`](Self::load) if it is `inherited`, and otherwise as [`apply`](Self::apply).
    pub(crate) fn take_in(
        &mut self,
        parsed: &mut Parsed,
        (revision, inherited): (Revision, bool),
        now: Instant,
        events: &mut Vec<Event>,
    ) -> serde_json::Result<()> {
        let (record, value) = (Cell::new(parsed.record.take()), parsed.value.as_deref());
        self.write(&parsed.key, &Write { value, record, revision, now, inherited }, events)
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
            Key::Rules(id) => self.write_rules(*id, write, events)?,
            Key::Grave(id) => self.carried.graves.set(*id, write.decode()?, write.now),
            Key::Deletion(id) => {
                self.carried.deletions.set(*id, write.decode()?);
                events.push(Event::Finished);
            }
            Key::Order(request) => {
                let seen = (!write.inherited).then_some(write.now);
                self.carried.orders.set(*request, write.decode()?, seen);
                events.push(Event::Finished);
            }
            Key::OrderBatch(number) => self.carried.orders.set_batch(*number, write.decode()?),
            Key::Joins(name) => _ = write.replace(&mut self.carried.joins, name.clone())?,
            Key::Rack(name) => self.write_rack(name, write)?,
            Key::Evacuation(name) => self.write_evacuation(name, write.decode()?, events),
            Key::Format => self.format = write.decode()?,
            Key::Stage => self.write_stage(write.decode()?, write.now),
            Key::Floor => self.carried.floor = write.decode()?.unwrap_or_default(),
            Key::Revocation(id) => self.write_revocation(id, write.decode()?),
            Key::Horizon => self.carried.set_horizon(write.decode()?.unwrap_or_default()),
            Key::TokenChanges => self.write_token_changes(write.decode()?.unwrap_or_default()),
            Key::Tokens => self.write_token_book(write.decode()?.unwrap_or_default()),
            Key::Snapshots(name) => self.write_snapshots(name, write)?,
            Key::Account(name) => self.write_account(name, write)?,
            Key::Member(address) => self.write_member(address, write, events)?,
            Key::Host(name) => self.write_host(name, write, events)?,
            Key::Fence(name) => self.write_fence(name, write, events)?,
            Key::Cuts => self.power.cuts.replace(write.decode()?.unwrap_or_default()),
            Key::RollCall => self.power.roll_call = write.decode()?,
            Key::Holder(name) => self.write_holder(name, write)?,
            Key::Intent(name) => self.write_intent(name, write, events)?,
            Key::Status(name) => self.write_status(name, write, events)?,
            Key::Notices(name) => self.write_notices(name, write, events)?,
            Key::DrainPart(id, number) => {
                self.write_part((*id, *number), write.decode()?.zip(write.value), write.now, events)
            }
            Key::Turns(id) => self.write_turns(*id, write.decode()?, events),
            Key::Obstacles(id) => match write.decode()? {
                Some(obstacles) => _ = self.obstacles.insert(*id, obstacles),
                None => _ = self.obstacles.remove(id),
            },
            Key::PatchLog(id, host) => {
                self.patch_logs.set((*id, host.clone()), write.decode()?, write.revision)
            }
            Key::Events(number) => {
                self.write_events(*number, write.decode()?, write.revision, write.now);
                events.push(Event::Finished);
            }
            Key::EventSegment(first) => self.log.set_segment(*first, write.decode()?),
            Key::EventArchive(number) => match write.decode()? {
                Some(segment) => _ = self.log.archive.insert(*number, segment),
                None => _ = self.log.archive.remove(number),
            },
            Key::Receipt(request) => {
                self.receipts.set(*request, write.decode()?, write.now);
                events.push(Event::Finished);
            }
            Key::Seat(seat) => self.seats.write_block(*seat, write.value)?,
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
            self.index_power(name);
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

    fn count_finished<T>(
        &mut self,
        place: (Revision, Key),
        stored: &Stored<T>,
        is_in_drain: bool,
        add: bool,
        events: &mut Vec<Event>,
    ) {
        let finished = if is_in_drain { &mut self.finished_in_drains } else { &mut self.finished };
        if add {
            finished.insert(place, stored.written);
            events.push(Event::Finished);
        } else {
            finished.remove(&place);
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
