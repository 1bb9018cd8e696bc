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

    pub fn end_change(&mut self) {
        self.own.clear();
    }

    /// What else was sent may rest on this write, if it is this controller's, and is refused if not.
    pub fn note_seen(&mut self, id: AttemptId, value: Option<&[u8]>) {
        if !value.is_some_and(|value| self.note_if_own(id, value)) {
            self.sent.remove(&id);
        }
    }

    /// Also for a record that is read afresh, which may be older than what was sent.
    pub fn note_if_own(&mut self, id: AttemptId, value: &[u8]) -> bool {
        let Some((hashes, _)) = self.sent.get_mut(&id) else { return false };
        let seen = XxHash3_64::oneshot(value);
        let is_own = hashes.extract_if(.., |hash| *hash == seen).count() > 0;
        if hashes.is_empty() {
            self.sent.remove(&id);
        }
        self.own.extend(is_own.then_some(id));
        is_own
    }

    pub fn own(&self) -> Vec<AttemptId> {
        self.own.iter().copied().collect()
    }

    pub fn is_own(&self, id: AttemptId) -> bool {
        self.own.contains(&id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_that_was_sent_before_the_view_showed_the_last_is_known_too() {
        let (mut authorship, id) = (Authorship::default(), AttemptId(1));
        let values: [&[u8]; 2] = [b"cleared", b"decided"];
        values.iter().for_each(|value| authorship.note_sent(id, value));
        for value in values {
            authorship.end_change();
            authorship.note_seen(id, Some(value));
            assert!(authorship.is_own(id));
        }
    }
}
