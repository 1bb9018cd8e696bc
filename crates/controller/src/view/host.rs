//! Everything that the ledger says about one host, with running totals.

use std::collections::{BTreeMap, BTreeSet};

use stillpoint_api::HostState;
use stillpoint_handoff::{AttemptId, GuestId, Incarnation};
use stillpoint_wire::{Identity, Peer};

use super::Stored;
use crate::records::{DrainId, HostRecord, Mark, Stamp, Status};

/// It exists as soon as any record names the host, so it may lack a record of its own.
#[derive(Debug, Default)]
pub struct HostEntry {
    pub name: String,
    pub record: Option<Stored<HostRecord>>,
    /// Whether `record` was put right in the view's incarnation.
    pub audited: bool,
    pub mark: Mark,
    pub status: Status,
    /// Its starting and live guests, by memory.
    pub guests: BTreeSet<(u64, GuestId)>,
    pub lost: BTreeSet<GuestId>,
    pub starting: u32,
    /// Of its live guests, to compare with a heartbeat's.
    pub digest: u64,
    pub used_bytes: u64,
    /// For copies that are arriving, or that it keeps after a commit.
    pub reserved_bytes: u64,
    /// The attempts that are undecided, or of which it has something left.
    pub attempts: BTreeSet<AttemptId>,
    /// Undecided attempts to and from it.
    pub inbound: u32,
    pub outbound: u32,
    /// Whether the last guest to leave it was stopped for only a small part of what was allowed.
    pub hands_over_quickly: bool,
    /// The running drains that list it, and when each was ordered.
    pub drains: BTreeMap<DrainId, Stamp>,
}

impl HostEntry {
    pub fn peer(&self) -> Option<Peer> {
        let address = self.record.as_ref()?.facts.address.clone();
        Some(Peer { identity: Identity::Host(self.name.clone()), address })
    }

    pub fn state(&self) -> HostState {
        match &self.record {
            _ if self.mark.retired => HostState::Retired,
            Some(record) if !record.silent => HostState::Up,
            _ => HostState::Silent,
        }
    }

    pub fn is_up(&self) -> bool {
        self.state() == HostState::Up
    }

    /// Whether it is up, and the ledger knows what it holds.
    pub fn is_usable(&self) -> bool {
        self.is_up() && self.audited
    }

    pub fn boot(&self) -> Option<u64> {
        self.record.as_ref().map(|record| record.boot)
    }

    pub fn has_label(&self, key: &str, value: &str) -> bool {
        self.record
            .as_ref()
            .and_then(|record| record.facts.labels.get(key))
            .is_some_and(|v| v == value)
    }

    pub fn link_bytes_s(&self) -> Option<u64> {
        self.record.as_ref()?.facts.link_bytes_s
    }

    pub fn memory_bytes(&self) -> u64 {
        self.record.as_ref().map_or(0, |record| record.facts.memory_bytes)
    }

    pub fn free_bytes(&self) -> u64 {
        self.memory_bytes().saturating_sub(self.used_bytes + self.reserved_bytes)
    }

    /// The drain that is emptying it: the newest, unless an uncordon came later.
    pub fn drain(&self) -> Option<DrainId> {
        let (id, stamp) = self.drains.iter().max_by_key(|(_, stamp)| **stamp)?;
        (*stamp > self.mark.lifted).then_some(*id)
    }

    /// A drain cordons its hosts from the moment that it is recorded, before their marks say so.
    pub fn is_cordoned(&self) -> bool {
        self.mark.cordoned || self.drain().is_some()
    }

    pub fn takes_guests(&self) -> bool {
        self.is_usable() && !self.is_cordoned()
    }

    /// Whether the ledger knows of nothing on it.
    pub fn is_vacant(&self) -> bool {
        self.guests.is_empty() && self.attempts.is_empty()
    }

    /// The latest mark under which it was found empty.
    pub fn emptied(&self) -> Stamp {
        self.status.emptied.map_or(0, |emptied| emptied.mark).max(self.mark.emptied)
    }

    /// A host that knows of its cordon can gain nothing, so its report stays true until it restarts
    /// or the cordon is lifted. A ledger that restarted may have forgotten either.
    pub fn is_safe_to_reboot(&self, incarnation: Incarnation) -> bool {
        let still_true = self.status.emptied.is_some_and(|emptied| {
            emptied.mark > self.mark.lifted
                && Some(emptied.boot) == self.boot()
                && emptied.incarnation == incarnation
        });
        still_true && self.mark.cordoned && self.is_usable() && self.is_vacant()
    }
}
