//! How far back the record's deletions reach.
//!
//! Only the latest deletions and graves are kept. They are written in numbered rounds, and the
//! ledger's disk and each host know the round in which they were last brought up to date. One that
//! is from before the horizon may have guests whose deletion nobody remembers.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stillpoint_protocol::record::Version;

use super::Subject;
use super::index::Item;
use crate::gathering::{Stage, set_stage};
use crate::key::Key;
use crate::store::Edit;

/// The deletions that are kept span about so many rounds. Each new one is news for every host.
const ROUNDS_KEPT: u64 = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Horizon {
    pub round: u64,
    /// Nothing of this round or a later one has been trimmed.
    pub whole_from: u64,
    /// The sum of the latest deletion's number and the latest grave's, when the round began.
    began_at: u64,
    /// The ledger's disk was from before the horizon. It gathers until its guests have been judged.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_behind: bool,
}

impl Horizon {
    pub fn caught_up(self) -> Self {
        Self { is_behind: false, ..self }
    }

    pub(super) fn item(self) -> Arc<Item> {
        let value = serde_json::to_vec(&self.caught_up()).expect("it is numbers");
        let version = Version { rank: self.whole_from, stamp: self.round };
        Item::new(&Subject::Horizon, version, &value, false)
    }

    /// Whether every deletion is still kept that a host with this version of the entry has missed.
    pub(super) fn reaches(self, carried: Option<Version>) -> bool {
        carried.map_or(0, |version| version.stamp) >= self.whole_from
    }

    /// Goes with each trim. `trimmed` is the latest round of which the edit deletes something.
    pub fn advance(edit: &mut Edit, trimmed: Option<u64>) {
        let (view, old) = (edit.view, edit.view.carried.horizon());
        let count = view.carried.deletions.latest() + view.carried.graves.latest();
        let whole_from = trimmed.map_or(0, |round| round + 1).max(old.whole_from);
        let is_over = count >= old.began_at + view.graves_kept() as u64 / ROUNDS_KEPT;
        let round = whole_from.max(old.round + u64::from(is_over && !view.is_gathering()));
        let began_at = if round > old.round { count } else { old.began_at };
        let new = Self { round, whole_from, began_at, ..old };
        if new != old {
            edit.put(Key::Horizon, &new);
        }
    }

    /// Takes in a later one that a host has given back.
    pub fn restore(self, edit: &mut Edit) {
        let own = edit.view.carried.horizon();
        let is_behind = own.is_behind || own.round < self.whole_from;
        edit.put(Key::Horizon, &Self { round: self.round.max(own.round), is_behind, ..self });
        if is_behind {
            set_stage(edit, Stage::Gathering);
        }
    }
}
