//! Everything that the ledger says about one host, with running totals.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stillpoint_api::{HostState, Labels, RACK, merged};
use stillpoint_handoff::{AttemptId, GuestId, Incarnation};
use stillpoint_protocol::{Identity, Peer};

use super::Stored;
use super::residents::Residents;
use crate::drains::record::DrainRecord;
use crate::gathering::Account;
use crate::hosts::Snapshots;
use crate::hosts::holder::Holder;
use crate::hosts::intent::Intent;
use crate::records::{DrainId, HostRecord, Stamp, Status};

/// It exists as soon as any record names the host, so it may lack a record of its own.
#[derive(Debug, Default)]
pub struct HostEntry {
    pub name: String,
    pub record: Option<Stored<HostRecord>>,
    /// Whether `record` was put right in the view's incarnation.
    pub audited: bool,
    pub holder: Option<Box<Holder>>,
    pub fence: Option<Box<Stored<crate::fencing::record::FenceRecord>>>,
    pub intent: Intent,
    /// When this controller first saw `intent`.
    pub(super) marked: Option<tokio::time::Instant>,
    pub handed_out: Option<HandedOut>,
    /// None if `intent` changes none of the daemon's.
    pub(super) merged_labels: Option<Labels>,
    /// As the view's index has it.
    pub(super) filed_rack: Option<String>,
    pub status: Status,
    pub notices: crate::drains::notices::Notices,
    /// Of the view's incarnation.
    pub account: Account,
    pub snapshots: Snapshots,
    /// Its starting and live guests, by memory.
    pub guests: Residents,
    pub lost: BTreeSet<GuestId>,
    /// The lost guests for whose recovery it keeps room.
    pub recovering: BTreeSet<GuestId>,
    /// Other hosts' guests that it says that it runs, with an alarm if those say so too.
    pub disputed: BTreeMap<GuestId, Option<String>>,
    pub starting: u32,
    /// Of its live guests, to compare with a heartbeat's.
    pub digest: u64,
    pub used_bytes: u64,
    /// For copies that are arriving, or that it keeps after a commit.
    pub reserved_bytes: u64,
    /// The part of that which its lost guests keep.
    pub kept_bytes: u64,
    /// As `used_bytes` and `reserved_bytes`.
    pub used_vcpus: u32,
    pub reserved_vcpus: u32,
    /// For the steps of evacuations that have no attempt yet.
    pub planned_bytes: u64,
    pub planned_vcpus: u32,
    pub planned_disk_bytes: u64,
    /// The attempts that are undecided, or of which it has something left.
    pub attempts: BTreeSet<AttemptId>,
    /// Undecided attempts to and from it.
    pub inbound: u32,
    pub outbound: u32,
    /// The running drains that list it.
    pub drains: BTreeMap<DrainId, Listing>,
    pub filed: crate::drains::progress::Filed,
}

/// When this controller learned that a rollout has handed the host out. Wall clocks jump, so the
/// patch's time counts from here.
#[derive(Clone, Copy, Debug)]
pub struct HandedOut {
    pub seen: tokio::time::Instant,
    /// The patch had begun some time before.
    pub is_late: bool,
}

/// What a host needs of a drain's record.
#[derive(Clone, Copy, Debug)]
pub struct Listing {
    stamp: Stamp,
    follows: bool,
    has_owner: bool,
    is_rollout: bool,
    is_stopped: bool,
}

impl Listing {
    pub fn of(order: &DrainRecord) -> Self {
        Self {
            stamp: order.stamp,
            follows: order.follows,
            has_owner: order.owner.is_some(),
            is_rollout: order.rollout.is_some(),
            is_stopped: order.is_stopped(),
        }
    }
}

impl HostEntry {
    pub fn peer(&self) -> Option<Peer> {
        let address = self.record.as_ref()?.facts.address.clone();
        Some(Peer { identity: Identity::Host(self.name.clone()), address })
    }

    pub fn state(&self) -> HostState {
        match &self.record {
            _ if self.intent.retired => HostState::Retired,
            Some(record) if !record.silent => HostState::Up,
            _ if self.fence.as_ref().is_some_and(|it| it.fence.was_found_off()) => {
                HostState::Fenced
            }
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
        self.label(key) == Some(value)
    }

    pub fn label(&self, key: &str) -> Option<&str> {
        self.labels().get(key).map(String::as_str)
    }

    pub fn rack(&self) -> Option<&str> {
        self.label(RACK)
    }

    /// The daemon's, with those of `intent` over them.
    pub fn labels(&self) -> &Labels {
        self.merged_labels.as_ref().unwrap_or_else(|| self.own_labels())
    }

    fn own_labels(&self) -> &Labels {
        static NONE: Labels = Labels::new();
        self.record.as_ref().map_or(&NONE, |record| &record.facts.labels)
    }

    /// Follows a change of `record` or `intent`.
    pub(super) fn merge_labels(&mut self) {
        let set = &self.intent.settings.labels;
        self.merged_labels = (!set.is_empty()).then(|| merged(self.own_labels(), set));
    }

    /// The most that it offers, if it has a limit.
    pub fn vcpus(&self) -> Option<u32> {
        self.intent.settings.vcpus.or_else(|| self.record.as_ref()?.facts.vcpus)
    }

    pub fn free_vcpus(&self) -> u32 {
        let taken = self.used_vcpus + self.reserved_vcpus + self.planned_vcpus;
        self.vcpus().map_or(u32::MAX, |offered| offered.saturating_sub(taken))
    }

    pub fn link_bytes_s(&self) -> Option<u64> {
        match self.intent.settings.link {
            Some(limit) => limit.0.map(|rate| rate.0),
            None => self.record.as_ref()?.facts.link_bytes_s,
        }
    }

    /// The share of its time that it says it loses, if it is up.
    pub fn lost_percent(&self) -> Option<u8> {
        Some(self.record.as_ref()?.facts.lost_percent?.min(99)).filter(|_| self.is_up())
    }

    pub fn memory_bytes(&self) -> u64 {
        self.record.as_ref().map_or(0, |record| record.facts.memory_bytes)
    }

    pub fn free_bytes(&self) -> u64 {
        self.memory_bytes()
            .saturating_sub(self.used_bytes + self.reserved_bytes + self.planned_bytes)
    }

    pub(super) fn set_intent(&mut self, new: Intent, now: tokio::time::Instant) {
        let handed_out = new.turns.iter().rfind(|turn| turn.is_handed_out());
        self.handed_out = handed_out.map(|turn| {
            let is_late = !self.intent.is_emptying_for(turn.rollout);
            let was_out = self.intent.turn(turn.rollout).is_some_and(|old| old.is_handed_out());
            self.handed_out.filter(|_| was_out).unwrap_or(HandedOut { seen: now, is_late })
        });
        (self.intent, self.marked) = (new, Some(now));
    }

    pub fn age_of_intent(&self) -> Duration {
        self.marked.map_or(Duration::ZERO, |marked| marked.elapsed())
    }

    /// Whether a rollout has yet to give it a turn.
    pub fn is_waiting(&self) -> bool {
        let waits = |id| self.intent.turn(id).is_none_or(|turn| turn.awaits_retry());
        self.drains.iter().any(|(id, listing)| listing.is_rollout && waits(*id))
    }

    /// The running drains whose cordons on it have not been ended, and a rollout that empties it.
    pub fn open_drains(&self) -> impl Iterator<Item = (DrainId, Listing)> {
        self.drains.iter().map(|(id, listing)| (*id, *listing)).filter(|(id, listing)| {
            if listing.is_rollout {
                return !listing.is_stopped && self.intent.is_emptying_for(*id);
            }
            (listing.has_owner || listing.stamp > self.intent.lifted)
                && self.intent.ended_cordon_of(*id).is_none()
        })
    }

    pub fn is_drained_by(&self, drain: DrainId) -> bool {
        self.open_drains().any(|(id, _)| id == drain)
    }

    /// The drain that moves its guests: the newest that does not follow, or else the oldest.
    pub fn drain(&self) -> Option<DrainId> {
        let rank = |it: &Listing| if it.follows { -i128::from(it.stamp) } else { it.stamp.into() };
        self.open_drains().max_by_key(|(_, listing)| rank(listing)).map(|(id, _)| id)
    }

    /// A drain cordons its hosts from the moment that it is recorded, before their intents say so.
    pub fn is_cordoned(&self) -> bool {
        !self.intent.cordons.is_empty() || self.drain().is_some()
    }

    pub fn takes_guests(&self) -> bool {
        self.is_usable() && !self.is_cordoned() && self.problems().next().is_none()
    }

    /// Those that neither stay nor wait for their notices.
    pub fn guests_to_move(&self) -> u32 {
        (self.guests.len() as u32)
            .saturating_sub(self.notices.running + self.intent.stays.len() as u32)
    }

    /// Whether the ledger knows of nothing on it.
    pub fn is_vacant(&self) -> bool {
        self.guests.is_empty() && self.attempts.is_empty()
    }

    /// The latest intent under which it was found empty, for the drains of format 1.
    pub fn emptied(&self) -> Stamp {
        self.status.emptied.map_or(0, |emptied| emptied.intent).max(self.intent.emptied)
    }

    /// A host that knows of its cordon can gain nothing, so its report stays true until it restarts
    /// or the cordons that it knew are ended. A ledger that restarted may have forgotten either.
    pub fn is_safe_to_reboot(&self, incarnation: Incarnation) -> bool {
        let still_true = self.status.emptied.is_some_and(|emptied| {
            Some(emptied.boot) == self.boot() && emptied.incarnation == incarnation
        });
        let is_held = self.intent.cordons.iter().any(|cordon| cordon.found_safe);
        still_true && is_held && self.is_usable() && self.is_vacant() && self.is_one_machine()
    }
}
