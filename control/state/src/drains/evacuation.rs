//! The plan for one host, as the ledger has it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use stillpoint_handoff::GuestId;
use stillpoint_ledger::Revision;

use crate::records::{DrainId, Life};
use crate::view::View;

/// Keeps the record within one value of the ledger. A host's further guests are planned later.
pub const MAX_STEPS: usize = 2048;

/// It records no attempts, and is not rewritten as they are made.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Evacuation {
    pub drain: DrainId,
    pub steps: Vec<Step>,
    /// Why these guests have no place. The host then starts no further move.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub refused: BTreeMap<GuestId, String>,
    /// Destinations that have lost steps for being slow. It is made again when one is that no more.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub slow: BTreeSet<String>,
}

/// Reserves the guest's room on `to`, until an attempt does. One from another host makes room.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Step {
    pub guest: GuestId,
    /// The guest's, when it leaves `from`.
    pub generation: u64,
    pub from: String,
    pub to: String,
    /// Of the view in which it was planned.
    pub planned: Revision,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scheduled: Option<Purpose>,
}

/// Of a step in a schedule, which waits for the earlier steps on its links.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    /// Its source is one of the drain's hosts, though perhaps not the plan's.
    Empties,
    MakesRoom,
}

impl Step {
    pub fn is_pending(&self, view: &View) -> bool {
        view.guests.get(&self.guest).is_some_and(|guest| {
            matches!(guest.life, Life::Starting | Life::Live) && guest.generation <= self.generation
        })
    }

    /// Whether it must let an `earlier` step, which is pending, go first.
    pub fn must_follow(&self, earlier: &Self, view: &View) -> bool {
        match (earlier.from == self.from, earlier.to == self.to) {
            (true, _) => !earlier.is_under_way(view),
            (false, shares_destination) => shares_destination,
        }
    }

    /// Whether an attempt holds its room.
    pub fn is_under_way(&self, view: &View) -> bool {
        view.open_attempts(self.guest).any(|record| {
            let is_held = record.is_undecided()
                || !record.decision.has_finished(stillpoint_handoff::Side::Destination);
            is_held
                && (record.ticket().generation, &record.ticket().to) == (self.generation, &self.to)
        })
    }
}
