//! The controllers that may arbitrate an attempt.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use stillpoint_handoff::Side;

use crate::records::AttemptRecord;

/// The controllers that may appoint an attempt's arbiter at its deadline. The record has them from its
/// start, so no rollback hides one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Panel {
    /// By address. A later run at one may appoint too, since the earlier can no longer vouch.
    pub boots: BTreeMap<String, u64>,
    /// The term in which the vouches were given.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub term: Option<u64>,
    /// Each says that this run has done nothing in an earlier term against that side's pledge.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub vouches: BTreeSet<(u64, Side)>,
}

impl Panel {
    pub fn new(boots: BTreeMap<String, u64>) -> Self {
        Self { boots, ..Self::default() }
    }

    pub fn has_vouch(&self, boot: u64, side: Side, term: Option<u64>) -> bool {
        self.term == term && self.vouches.contains(&(boot, side))
    }

    pub fn vouches_for(&self, side: Side, term: Option<u64>) -> bool {
        self.boots.values().all(|boot| self.has_vouch(*boot, side, term))
    }
}

impl AttemptRecord {
    /// Whether it is as good as aborted, though that may not be shown yet.
    pub fn cannot_stop_its_guest(&self) -> bool {
        self.is_barred && !self.decision.is_cleared()
    }
}
