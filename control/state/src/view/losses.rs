//! The lost guests, and what finds each one's moves.

use std::collections::BTreeSet;

use stillpoint_api::snapshot_host;
use stillpoint_handoff::{AttemptId, GuestId};

use super::apply::toggle;
use crate::records::{AttemptRecord, DrainId, GuestRecord};

#[derive(Default)]
pub struct Losses {
    guests: BTreeSet<GuestId>,
    /// Those with a saved copy, by its host. The record may still name the other host of the move.
    saved: BTreeSet<(String, GuestId)>,
    /// Those that have ended, and are in their guests' records for these drains.
    unrecorded: BTreeSet<(DrainId, GuestId)>,
    /// Every attempt, by guest, generation and time.
    attempts: BTreeSet<(GuestId, u64, u64, AttemptId)>,
}

impl Losses {
    pub fn guests(&self) -> impl Iterator<Item = GuestId> {
        self.guests.iter().copied()
    }

    pub fn unrecorded_by(&self, id: DrainId) -> impl Iterator<Item = GuestId> {
        self.unrecorded.range((id, GuestId(0))..=(id, GuestId(u128::MAX))).map(|(_, guest)| *guest)
    }

    pub(super) fn count_unrecorded(&mut self, guest: &GuestRecord, add: bool) {
        for (drain, _) in &guest.unrecorded_losses {
            toggle(&mut self.unrecorded, (*drain, guest.facts.id), add);
        }
    }

    pub fn saved_on(&self, host: &str) -> impl Iterator<Item = GuestId> + use<'_> {
        let all = (host.to_owned(), GuestId(0))..=(host.to_owned(), GuestId(u128::MAX));
        self.saved.range(all).map(|(_, id)| *id)
    }

    /// Oldest first.
    pub fn attempts(&self, guest: GuestId) -> impl DoubleEndedIterator<Item = AttemptId> {
        let all = (guest, 0, 0, AttemptId(0))..=(guest, u64::MAX, u64::MAX, AttemptId(u128::MAX));
        self.attempts.range(all).map(|(.., id)| *id)
    }

    pub(super) fn count_guest(&mut self, guest: &GuestRecord, add: bool) {
        toggle(&mut self.guests, guest.facts.id, add);
        if let Some(host) = guest.rescued.as_deref().and_then(snapshot_host) {
            toggle(&mut self.saved, (host.to_owned(), guest.facts.id), add);
        }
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
