//! A drain, as the ledger has it.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stillpoint_api::IfStuck;
use stillpoint_handoff::{AttemptId, GuestId};

use crate::placement::Selector;
use crate::records::Stamp;
use crate::rollouts::record::Rollout;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct DrainRecord {
    /// Its place among all orders.
    pub stamp: Stamp,
    /// The same, for the last change of this record.
    pub version: Stamp,
    pub ended: Option<Ending>,
    /// On the wall clock, which stamps may be far ahead of. 0.3.0 recorded neither.
    pub ordered_ms: Option<u64>,
    pub ended_ms: Option<u64>,
    /// A token's name. Format 1 recorded none.
    pub owner: Option<String>,
    pub reason: Option<String>,
    pub hosts: Vec<String>,
    /// Unless this is zero, the ledger has `hosts` in so many [parts](super::parts).
    #[serde(skip_serializing_if = "is_zero")]
    pub parts: u32,
    /// A hash of the names and labels by which the request chose them. 0.3.0 recorded none.
    pub selection: Option<u64>,
    pub deadline: Option<Duration>,
    pub max_blackout: Option<Duration>,
    /// These two need format 3.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub blackout_ceiling: Option<Duration>,
    #[serde(skip_serializing_if = "IfStuck::is_wait")]
    pub if_stuck: IfStuck,
    /// No drain of its hosts waits for a notice.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_urgent: bool,
    pub max_in_flight: Option<u32>,
    pub per_host: Option<u32>,
    pub per_destination: Option<u32>,
    pub max_hosts_at_once: Option<u32>,
    pub prefer: Selector,
    pub avoid: Selector,
    /// What was avoided before its host's shutdown took over: only for guests with no other place.
    #[serde(skip_serializing_if = "Selector::is_empty")]
    pub last_resort: Selector,
    /// No controller of 0.5.1 may tend such a rollout.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub import: Option<stillpoint_api::ImportTerms>,
    /// Whether it leaves a host's moves to the earlier drains of that host.
    pub follows: bool,
    /// Its hosts' guests that were lost before it began. Format 1 did not record them.
    pub lost_before: Option<BTreeSet<GuestId>>,
    /// Their generations, in that order, since each may be recovered and lost again.
    pub lost_generations: Vec<u64>,
    /// Kept here, since a lost guest may soon be recovered or deleted.
    pub lost: Vec<Loss>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rollout: Option<Rollout>,
    /// Failed hosts hold all the rollout's turns. That needs no resume, so only the event log reads it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_out_of_turns: bool,
    /// It only evens its hosts out, and they know nothing of it. That needs format 3.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_rebalance: bool,
    /// Why a rebalance has ended although more moves might help.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub given_up: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    Done,
    Cancelled,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Loss {
    pub id: GuestId,
    pub name: String,
    pub host: String,
    /// The last move that the drain has made of it.
    pub attempt: Option<AttemptId>,
    /// For a VM, the life that was lost. 0.5.0 did not note that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub generation: Option<u64>,
}

pub(crate) fn is_zero(count: &u32) -> bool {
    *count == 0
}

/// The hosts that a drain with `max_hosts_at_once` may be emptying now.
pub type Turns = BTreeSet<String>;

impl DrainRecord {
    pub fn began_ms(&self) -> u64 {
        self.ordered_ms.unwrap_or(self.stamp)
    }

    pub fn elapsed(&self, wall_ms: u64) -> Duration {
        let until = self.ended.map_or(wall_ms, |_| self.ended_ms.unwrap_or(self.version));
        Duration::from_millis(until.saturating_sub(self.began_ms()))
    }

    pub fn is_drain(&self) -> bool {
        self.rollout.is_none() && !self.is_rebalance
    }

    pub fn empties_all_at_once(&self) -> bool {
        self.rollout.is_none() && self.max_hosts_at_once.is_none()
    }
}

/// Whether it has limits that count across its hosts.
pub fn is_paced(order: &DrainRecord) -> bool {
    order.max_in_flight.is_some() || order.max_hosts_at_once.is_some()
}
