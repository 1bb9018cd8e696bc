//! The lost guests, and what finds each one's moves.

use std::collections::BTreeSet;

use stillpoint_handoff::{AttemptId, GuestId};

use super::apply::toggle;
use crate::records::AttemptRecord;

#[derive(Default)]
pub struct Losses {
    guests: BTreeSet<GuestId>,
    /// Every attempt, by guest, generation and time.
    attempts: BTreeSet<(GuestId, u64, u64, AttemptId)>,
}

impl Losses {
    pub fn guests(&self) -> impl Iterator<Item = GuestId> {
        self.guests.iter().copied()
    }

    /// Oldest first.
    pub fn attempts(&self, guest: GuestId) -> impl DoubleEndedIterator<Item = AttemptId> {
        let all = (guest, 0, 0, AttemptId(0))..=(guest, u64::MAX, u64::MAX, AttemptId(u128::MAX));
        self.attempts.range(all).map(|(.., id)| *id)
    }

    pub(super) fn count_guest(&mut self, guest: GuestId, add: bool) {
        toggle(&mut self.guests, guest, add);
    }

    pub(super) fn count_attempt(&mut self, record: &AttemptRecord, add: bool) {
        let (guest, ticket) = (record.attempt.guest.id, record.ticket());
        toggle(
            &mut self.attempts,
            (guest, ticket.generation, record.recorded_ms, ticket.attempt),
            add,
        );
    }
}
