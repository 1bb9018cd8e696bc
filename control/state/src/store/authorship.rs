//! Which changes of attempts were written by this controller, so that each is counted by one.
//!
//! The ledger's reply to a write can be lost, so a write is known by its value when the watch shows it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stillpoint_handoff::AttemptId;
use tokio::time::Instant;
use twox_hash::XxHash3_64;

/// A write that has not arrived by then never will.
const LATEST_ARRIVAL: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Authorship {
    /// Hashes of the values that were sent since the view's record, and when the last one was.
    sent: BTreeMap<AttemptId, (Vec<u64>, Instant)>,
    /// In the change that is being applied.
    own: BTreeSet<AttemptId>,
}

impl Authorship {
    pub fn note_sent(&mut self, id: AttemptId, value: &[u8]) {
        if self.sent.len().is_power_of_two() {
            self.sent.retain(|_, (_, when)| when.elapsed() < LATEST_ARRIVAL);
        }
        let (hashes, when) = self.sent.entry(id).or_insert_with(|| (Vec::new(), Instant::now()));
        hashes.push(XxHash3_64::oneshot(value));
        *when = Instant::now();
    }

    pub fn begin_change(&mut self) {
        self.own.clear();
    }

    /// All else that was sent rests on the record before this one, and will be refused.
    pub fn note_seen(&mut self, id: AttemptId, value: Option<&[u8]>) {
        if let Some(((hashes, _), value)) = self.sent.remove(&id).zip(value)
            && hashes.contains(&XxHash3_64::oneshot(value))
        {
            self.own.insert(id);
        }
    }

    pub fn is_own(&self, id: AttemptId) -> bool {
        self.own.contains(&id)
    }
}
