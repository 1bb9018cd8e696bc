//! An attempt's outcome, and the one controller that counts it.
//!
//! The record names that controller, since the ledger's reply to a write can be lost, and another
//! controller can rewrite the record before the writer has read it.

use stillpoint_api::Outcome;
use stillpoint_handoff::Verdict;

use crate::records::AttemptRecord;

/// What has happened to an attempt between two of its records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ending {
    pub has_outcome: bool,
    pub is_settled: bool,
}

impl AttemptRecord {
    pub fn outcome(&self) -> Option<Outcome> {
        match self.decision.verdict() {
            Some(Verdict::Committed) => Some(Outcome::Committed),
            Some(Verdict::Aborted) => Some(Outcome::Aborted),
            None => self.decision.is_outcome_unknown().then_some(Outcome::Unknown),
        }
    }

    /// None if nothing has.
    pub(crate) fn ending_since(&self, old: Option<&Self>) -> Option<Ending> {
        let is_new = |test: fn(&Self) -> bool| test(self) && !old.is_some_and(test);
        let ending = Ending {
            has_outcome: is_new(|it| it.outcome().is_some()),
            is_settled: is_new(|it| it.decision.is_settled()),
        };
        (ending != Ending::default() && !self.is_imported).then_some(ending)
    }

    pub(super) fn sign(&mut self, old: Option<&Self>, author: Option<u64>) {
        let Some(ending) = self.ending_since(old) else { return };
        if ending.has_outcome {
            self.ended_by = author;
        }
        if ending.is_settled && self.ended_by != author {
            self.settled_by = author;
        }
    }

    /// The part of `ending` that this run of a controller has written.
    pub fn share_of(&self, ending: Ending, author: u64) -> Ending {
        Ending {
            has_outcome: ending.has_outcome && self.ended_by == Some(author),
            is_settled: ending.is_settled && self.settled_by.or(self.ended_by) == Some(author),
        }
    }
}
