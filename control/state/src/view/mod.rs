//! The whole ledger at one revision, in memory, with the indexes that planning needs.
//!
//! Only the ledger's watch changes it, so it is always a state that the ledger really had.

mod apply;
mod boxed;
pub(crate) mod cards;
mod drains;
mod evacuations;
pub mod homes;
mod host;
mod host_map;
mod losses;
mod names;
mod receipts;
mod residents;
mod rules;
mod seats;
mod used_names;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Deref;

use stillpoint_handoff::{AttemptId, GuestId, Incarnation};
use stillpoint_ledger::Revision;
use stillpoint_runstate::{DeliveryId, Request};
use tokio::time::Instant;

pub use self::apply::{Event, Parsed};
use self::boxed::BoxedMap;
pub use self::host::HostEntry;
pub use self::names::Names;
pub use self::receipts::Receipt;
pub use self::seats::Seating;
use crate::carried::Index;
use crate::drains::record::{DrainRecord, Turns};
use crate::format::Format;
use crate::gathering::Gathering;
use crate::key::{Key, hash, hash_with};
use crate::members::Member;
use crate::records::{AttemptRecord, DrainId, GuestRecord, RackRecord, Stamp};
use crate::rollouts::record::Obstacles;
use crate::tokens::{Records, TokenBook};

#[derive(Debug)]
pub struct Stored<T> {
    pub record: T,
    pub revision: Revision,
    /// When this controller first saw the key, and when it last saw it written.
    pub since: Instant,
    pub written: Instant,
    /// It was there when the ledger was loaded, so `since` says nothing of its age.
    pub inherited: bool,
}

impl<T> Deref for Stored<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.record
    }
}

/// Where a host that takes guests stands among them: idle inbound links first, then the most room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Shelf {
    pub inbound: u32,
    /// The leading zeros of its free bytes.
    pub fullness: u32,
}

/// How many hosts and guests there are of each kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// Hosts that have a record and are not retired.
    pub hosts: usize,
    pub silent: usize,
    pub up: usize,
    pub retired: usize,
    /// Of all hosts, also the retired. Each begins as missing.
    pub not_missing: usize,
    pub cordoned: usize,
    /// Real VMs that have not been deleted.
    pub vms: usize,
    /// On the hosts that take guests.
    pub room_bytes: u64,
    pub undecided: usize,
}

#[derive(Default)]
pub struct View {
    pub incarnation: Incarnation,
    pub revision: Revision,
    /// When this controller began to read the ledger.
    pub read_at: Option<Instant>,
    pub format: Option<Format>,
    pub tokens: TokenBook,
    pub token_records: Records,
    pub members: BTreeMap<String, Stored<Member>>,
    sharers: Vec<Sharer>,
    pub hosts: host_map::HostMap,
    pub guests: BoxedMap<GuestId, Stored<GuestRecord>>,
    pub rules: rules::RuleBook,
    pub uplinks: BTreeMap<String, RackRecord>,
    pub attempts: BoxedMap<AttemptId, Stored<AttemptRecord>>,
    pub drains: BTreeMap<DrainId, Stored<DrainRecord>>,
    pub parts: crate::drains::parts::Parts,
    pub turns: BTreeMap<DrainId, Turns>,
    pub obstacles: BTreeMap<DrainId, Obstacles>,
    pub patch_logs: crate::rollouts::logs::PatchLogs,
    pub homes: BTreeMap<GuestId, homes::Home>,
    pub evacuations: evacuations::Evacuations,
    pub progress: crate::drains::progress::Counters,
    pub seats: seats::Seats,
    pub withdrawals: BTreeMap<(GuestId, DeliveryId), Stored<Request>>,
    pub used_names: used_names::UsedNames,
    pub receipts: receipts::Receipts,
    pub log: crate::events::Log,
    /// Of every key but those of guests and attempts.
    revisions: HashMap<Key, Revision>,

    /// The guests that are not deleted.
    pub names: Names,
    pub deleted_names: Names,
    pub cards: cards::Cards,
    /// The attempts that are not settled, by guest.
    pub open: BTreeSet<(GuestId, AttemptId)>,
    /// Every drain by its version, those that run before those that have ended.
    drains_by_end: BTreeSet<(bool, Stamp, DrainId)>,
    /// The hosts that all drains list, counted once for each.
    pub drained_hosts: usize,
    pub losses: losses::Losses,
    /// The undecided attempts, by drain.
    pub in_flight: BTreeMap<DrainId, BTreeSet<AttemptId>>,
    /// The guests and bytes that each drain's remembered attempts have moved.
    pub moved: BTreeMap<DrainId, (u32, u64)>,
    /// Every attempt, by when it was recorded.
    pub chronicle: BTreeSet<(u64, AttemptId)>,
    /// Settled attempts and deleted guests, oldest first, and when they were seen so.
    pub finished: BTreeMap<(Revision, Key), Instant>,
    /// The attempts of drains are here instead, since no request for one can be repeated.
    pub finished_in_drains: BTreeMap<(Revision, Key), Instant>,
    /// The hosts that take guests, shuffled within each shelf by the hash of their names.
    pub openings: BTreeSet<(Shelf, u64, String)>,
    /// The hosts that are up, and say that they lose much of their time.
    pub stalling: BTreeSet<String>,
    pub hosts_with_stays: BTreeSet<String>,
    /// The hosts that are not up.
    pub away: BTreeSet<String>,
    /// Those under whose names a machine has been retired.
    pub with_retirees: BTreeSet<String>,
    /// How many hosts have so many bytes in use, and so much room for guests.
    sizes: BTreeMap<(u64, u64), usize>,
    /// The hosts that have each value of the label `rack`.
    pub racks: BTreeMap<String, BTreeSet<String>>,
    pub latest_stamp: Stamp,
    pub tally: Tally,
    pub carried: Index,
    pub power: crate::fencing::Power,
    pub gathering: Gathering,
}

impl View {
    pub fn new(incarnation: Incarnation) -> Self {
        Self { incarnation, ..Self::default() }
    }

    /// Zero if the key is absent.
    pub fn revision_of(&self, key: &Key) -> Revision {
        let revision = match key {
            Key::Guest(id) => self.guests.get(id).map(|guest| guest.revision),
            Key::Attempt(id) => self.attempts.get(id).map(|attempt| attempt.revision),
            _ => self.revisions.get(key).copied(),
        };
        revision.unwrap_or(0)
    }

    pub fn next_stamp(&self, wall_ms: u64) -> Stamp {
        wall_ms.max(self.latest_stamp + 1)
    }

    /// Its bytes in use, and its room for guests.
    pub fn fullest_host(&self) -> (u64, u64) {
        self.sizes.keys().next_back().copied().unwrap_or_default()
    }

    pub fn host_is(&self, name: &str, test: impl FnOnce(&HostEntry) -> bool) -> bool {
        self.hosts.get(name).is_some_and(test)
    }

    /// What migrations may send into the rack, and out of it, in bytes a second.
    pub fn uplink(&self, rack: &str) -> Option<u64> {
        self.uplinks.get(rack)?.uplink_bytes_s
    }

    pub fn guests_named(&self, name: &str) -> impl Iterator<Item = &Stored<GuestRecord>> {
        self.names.ids_of(name).map(|id| &self.guests[&id])
    }

    pub fn open_attempts(&self, guest: GuestId) -> impl Iterator<Item = &Stored<AttemptRecord>> {
        let ids = (guest, AttemptId(0))..=(guest, AttemptId(u128::MAX));
        self.open.range(ids).map(|(_, id)| &self.attempts[id])
    }

    pub fn attempts_of<'a>(
        &'a self,
        host: &'a HostEntry,
    ) -> impl Iterator<Item = &'a Stored<AttemptRecord>> {
        host.attempts.iter().map(|id| &self.attempts[id])
    }

    pub fn has_turn(&self, drain: DrainId, host: &str) -> bool {
        self.drains[&drain].max_hosts_at_once.is_none()
            || self.turns.get(&drain).is_some_and(|turns| turns.contains(host))
    }

    pub fn running_drains(&self) -> impl Iterator<Item = (DrainId, &DrainRecord)> {
        let running = self.drains_by_end.range(..(true, 0, DrainId(0)));
        running.map(|(.., id)| (*id, &self.drains[id].record))
    }

    /// In the order in which they ended.
    pub fn ended_drains(&self) -> impl DoubleEndedIterator<Item = (DrainId, &Stored<DrainRecord>)> {
        self.drains_by_end.range((true, 0, DrainId(0))..).map(|(.., id)| (*id, &self.drains[id]))
    }

    /// The live controllers, in the order in which they take on `subject`. When one dies or steps
    /// aside, only its own share moves, and spreads over all the others.
    pub fn succession(&self, subject: &str) -> Vec<String> {
        let mut sharers = Vec::from_iter(&self.sharers);
        sharers.sort_by_cached_key(|sharer| Reverse(sharer.claim(subject)));
        sharers.into_iter().map(|sharer| sharer.address.clone()).collect()
    }

    /// The first of [`succession`](Self::succession).
    pub fn heir(&self, subject: &str) -> Option<&str> {
        self.sharers.iter().max_by_key(|sharer| sharer.claim(subject)).map(|it| &*it.address)
    }

    fn index_members(&mut self) {
        let sharer = |(address, member): (&String, &Stored<Member>)| Sharer {
            address: address.clone(),
            is_at_work: !member.is_aside,
            seed: hash(address),
        };
        self.sharers = self.members.iter().map(sharer).collect();
    }

    /// The controller that listens for the host and drains it.
    pub fn keeper(&self, host: &str) -> Option<&str> {
        self.hosts.get(host).map_or_else(|| self.heir(host), |entry| self.keeper_of(entry))
    }

    pub fn keeper_of<'a>(&'a self, host: &'a HostEntry) -> Option<&'a str> {
        let named = host.record.as_ref().and_then(|record| record.keeper.as_deref());
        named.filter(|keeper| self.members.contains_key(*keeper)).or_else(|| self.heir(&host.name))
    }
}

/// What sharing needs of a member. It is asked for at nearly every write.
struct Sharer {
    address: String,
    is_at_work: bool,
    seed: u64,
}

impl Sharer {
    fn claim(&self, subject: &str) -> (bool, u64) {
        (self.is_at_work, hash_with(self.seed, subject))
    }
}
