//! Brings a lost guest back from its saved copy.
//!
//! Another copy may have run on after this one was stopped, and nobody knows how far. So each
//! recovery skips more generations and epochs than any copy can have used.

use std::sync::Arc;
use std::time::Duration;

use super::Authority;
use crate::archive::Record;
use crate::digests::LASTS_FOR;
use crate::history::History;
use crate::receipts::{Key, Receipt};
use crate::{
    Archive, ArchivePart, Change, Epoch, Event, Hold, HoldKind, ReceiptBatch, Refusal, RunState,
    Served, State, Stops, Tenure,
};

/// A generation counts moves in its low bits, and recoveries above them.
const MOVE_BITS: u32 = 32;

/// Holds a recovered guest whose stops are in doubt.
pub const DOUBT_HOLDER: &str = "a recovery that cannot tell whether the guest was stopped";

/// Holds a guest whose memory differed from its source's, until an administrator resumes it.
pub const LOST_WRITES_HOLDER: &str = "a move that lost some of its writes to memory";

/// How many times a guest of this generation has moved.
pub fn moves_of(generation: u64) -> u64 {
    generation & ((1 << MOVE_BITS) - 1)
}

/// The generation in which a copy of generation `saved` is recovered, if `highest` is the highest
/// that the guest, or an earlier recovery, is known to have had.
pub fn recovered_generation(saved: u64, highest: u64) -> u64 {
    ((saved.max(highest) >> MOVE_BITS) + 1) << MOVE_BITS | moves_of(saved)
}

/// Whether only moves lie between the two generations.
pub fn is_same_recovery(one: u64, other: u64) -> bool {
    one >> MOVE_BITS == other >> MOVE_BITS
}

/// Whether a recovery lies between an `earlier` generation and this one.
pub fn is_recovered_since(earlier: u64, generation: u64) -> bool {
    generation >> MOVE_BITS > earlier >> MOVE_BITS
}

impl Authority {
    /// Whether callers may have been answered by a lost copy or an earlier guest of this name, of
    /// whose holds this one knows nothing. Either makes it skip epochs.
    pub(super) fn was_recovered(&self) -> bool {
        self.state.epoch >> MOVE_BITS > 0 || self.receipts.has_noted(Key::successor())
    }

    /// Notes that this new guest takes a lost one's place. A receipt says so, since every release
    /// passes those on, and it lasts as long as those of callers' own request ids.
    pub fn replace_lost_guest(&mut self) {
        self.file_as(true, Key::successor(), Receipt::Noted);
        self.note_restart();
    }

    fn note_restart(&mut self) {
        self.state.restarted_at = Some(self.state.epoch);
        let numbers = [self.state.epoch].into_iter().chain(self.state.restarts);
        for (key, number) in Key::of_restart().into_iter().zip(numbers) {
            self.file(key, Receipt::of_number(number));
        }
    }

    /// Release 0.5.0 drops these fields of a state, but passes all receipts on.
    pub(super) fn restore_dropped_fields(&mut self) {
        let Self { state, receipts, .. } = self;
        if state.served.is_empty() {
            state.served = receipts.served(state.clock);
            if receipts.has_noted(Key::inherited_sieves()) {
                let until = receipts.get(Key::inherited_sieves()).and_then(Receipt::number);
                let until =
                    until.map_or(state.clock.saturating_add(LASTS_FOR), Duration::from_secs);
                state.served.inherit_anything(until, state.clock);
            }
        }
        for hold in state.holds_mut() {
            hold.is_broken |= receipts.has_noted(Key::died_under(hold.epoch));
        }
        let [at, count] = Key::of_restart().map(|key| receipts.get(key)?.number());
        (state.restarted_at, state.restarts) =
            (state.restarted_at.or(at), state.restarts.or(count));
    }

    /// For a guest that boots afresh under its old id.
    pub fn in_generation(mut self, generation: u64) -> Self {
        self.state.generation = generation;
        self.state.restarts = Some(generation >> MOVE_BITS).filter(|it| *it > 0);
        if generation > 0 {
            self.note_restart();
        }
        self
    }

    pub(super) fn has_restarted_since(&self, epoch: Epoch) -> bool {
        // A guest that was booted afresh may count from below its predecessor.
        self.state.restarted_at.is_some_and(|first| !(first..=self.state.epoch).contains(&epoch))
    }

    /// The guest has lost its memory. Callers' holds stay, and their resumes say what has happened.
    pub(super) fn break_holds(&mut self) {
        self.state.holds_mut().for_each(|hold| hold.is_broken = hold.owner.is_some());
        self.note_broken_holds();
    }

    fn note_broken_holds(&mut self) {
        let broken = self.state.holds.iter().filter(|hold| hold.is_broken);
        for key in Vec::from_iter(broken.map(|hold| Key::died_under(hold.epoch))) {
            self.file_as(true, key, Receipt::Noted);
        }
    }

    /// Gives a recovered or new guest, before its first step, the stops that the lost one had.
    /// They keep their stamps and owners. Those of epoch 0 say nothing but their doubt, and a reboot.
    pub fn inheriting(mut self, stops: Stops) -> Self {
        let (was_off, state) = (self.state.run_state() == RunState::Stopped, &mut self.state);
        // Only `recovered` leaves this as the last event.
        let has_saved_memory =
            self.history.0.back().is_some_and(|it| matches!(it.change, Change::MovedFrom(_)));
        // Another copy may have counted on, and may have run once a lease had lapsed there.
        let may_have_run = has_saved_memory && !stops.has_stood_still;
        if may_have_run {
            state.restarts = Some(state.generation >> MOVE_BITS);
        }
        let is_unsure = |hold: &Hold| may_have_run && hold.until.is_some();
        state
            .holds_mut()
            .for_each(|hold| hold.is_broken |= hold.owner.is_some() && is_unsure(hold));
        state.loaded_by = stops.loaded_by;
        state.clock_offset_s = stops.clock_offset_s.or(state.clock_offset_s);
        // Their times are on that clock, so each has at least the time that it had left.
        let skipped = stops.clock.saturating_sub(state.clock);
        state.clock += skipped;
        if stops.is_a_namesakes {
            state.holds_mut().for_each(|hold| hold.since += skipped);
            self.history.0.iter_mut().for_each(|event| event.at += skipped);
        }
        if stops.epoch > 0 {
            if state.epoch <= stops.epoch {
                state.epoch = stops.epoch + (1 << MOVE_BITS);
            }
            let is_a_stop =
                |hold: &mut Arc<Hold>| hold.is_lasting() || hold.kind == HoldKind::Pause;
            let whole = state.holds.extract_if(.., is_a_stop).filter(|it| !it.is_broken);
            let whole = Vec::from_iter(whole.map(|it| it.epoch));
            for mut hold in stops.holds.into_iter().chain(stops.leases).map(Arc::unwrap_or_clone) {
                hold.since = hold.since.min(state.clock);
                hold.is_broken |=
                    hold.owner.is_some() && (!whole.contains(&hold.epoch) || is_unsure(&hold));
                state.holds.push(hold.into());
            }
            state.holds.sort_by_key(|hold| hold.epoch);
            (state.suspended_at, state.shutdown) = (stops.suspended_at, stops.shutdown);
            self.note_restart();
        }
        self.note_broken_holds();
        self.inherit_requests(&stops.served, stops.archive.as_deref(), stops.is_a_namesakes);
        let has_rebooted = has_saved_memory && stops.reboot.is_some();
        if has_rebooted && stops.epoch == 0 {
            // It has overruled the saved copy's own halts and shutdown.
            self.reboot_for_caller();
        } else if (was_off || has_rebooted) && self.state.run_state() != RunState::Stopped {
            // Its saved memory is that of a machine which is off, or from before a reboot.
            self.reboot("recovery");
        }
        for (is_due, holder) in
            [(stops.is_in_doubt, DOUBT_HOLDER), (stops.lacks_writes, LOST_WRITES_HOLDER)]
        {
            let is_its = |hold: &Arc<Hold>| hold.holder == holder && hold.request_id.is_none();
            if is_due && !self.state.holds.iter().any(is_its) {
                self.take_hold(HoldKind::Pause, holder);
            }
        }
        self
    }

    fn inherit_requests(
        &mut self,
        served: &Served,
        archive: Option<&Archive>,
        is_a_namesakes: bool,
    ) {
        let (now, mut unlisted) = (self.state.clock, Vec::new());
        self.state.served.inherit_older(served, archive.and_then(Archive::tally), now);
        if is_a_namesakes {
            // Receipts would also bar the daemons' own requests.
            unlisted.extend(served.latest().map(|(digest, _)| digest.to_le_bytes()));
            self.state.served.follow_namesake(served, now);
            self.file(Key::first_epoch(), Receipt::of_number(self.state.epoch));
            if served.lacks_automatic() {
                self.file_as(true, Key::forgetful_namesake(), Receipt::Noted);
            }
        } else {
            for (digest, kind) in served.latest() {
                self.file_as(true, Key::inherited(digest), Receipt::inherited(kind));
                self.state.served.add(digest, kind, now);
            }
        }
        let unlisted = Record { until: None, tally: None, digests: &unlisted };
        let archived = archive.into_iter().flat_map(Archive::whole_records);
        self.receipts.inherit(archived.chain([unlisted]), now);
        self.note_inherited_sieves();
    }

    /// For a release that drops them. Comes before each move, so that the receipt is recent.
    pub(super) fn note_inherited_sieves(&mut self) {
        let (key, until) = (Key::inherited_sieves(), self.state.served.inherited_until());
        if until.is_some() || self.receipts.has_noted(key) {
            self.file(key, Receipt::of_number(until.map_or(0, |it| it.as_secs() + 1)));
        }
    }

    /// What its archive lacks from `position` on. Start at 0.
    pub fn archive_since(&self, position: u64) -> ArchivePart {
        let (mut records, tally) = (Vec::new(), self.state.served.tally());
        let append = |record: Record| record.append_to(&mut records, self.state.generation);
        let next = self.receipts.archive(position, tally, append);
        ArchivePart { records, next, tally }
    }

    /// The owner that a sealed or arrived copy becomes.
    pub fn recovered(
        saved: State,
        receipts: ReceiptBatch,
        history: Vec<Event>,
        generation: u64,
    ) -> Result<Self, Refusal> {
        let recoveries = (generation >> MOVE_BITS).saturating_sub(saved.generation >> MOVE_BITS);
        let host = match &saved.tenure {
            Tenure::Sealed(ticket) | Tenure::Arrived(ticket) if recoveries > 0 => {
                ticket.from.clone()
            }
            _ => return Err(Refusal::WrongAttempt),
        };
        let mut authority = Self::owner();
        authority.receipts.absorb(receipts)?;
        authority.history = History(history.into());
        authority.state = State {
            epoch: saved.epoch + (recoveries << MOVE_BITS),
            tenure: Tenure::Owner,
            generation,
            arrived_by: None,
            ..saved
        };
        authority.state.holds.retain(|hold| !hold.kind.is_engines());
        authority.restore_dropped_fields();
        authority.record(Change::MovedFrom(host));
        Ok(authority)
    }
}
