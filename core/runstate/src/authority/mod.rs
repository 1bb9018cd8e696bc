//! The rules of run state, without I/O, threads or a clock.

mod callers;
mod deliveries;
mod engine;
mod power;
mod recovery;

use std::sync::Arc;
use std::time::Duration;

pub use engine::Parcel;
pub use power::{Shutdown, Switch};
pub use recovery::{
    DOUBT_HOLDER, LOST_WRITES_HOLDER, is_recovered_since, is_same_recovery, moves_of,
    recovered_generation,
};

use crate::history::History;
use crate::receipts::{Key, RECEIPT_WINDOW, Receipt, Receipts};
use crate::{
    Admission, Answer, Change, Epoch, Event, Hold, HoldKind, HoldName, Refusal, State, Tenure,
    Ticket,
};

/// The most holds that callers can have on one guest. They all travel in the final pause.
pub const MAX_HOLDS: usize = 1024;

/// Owns one guest's [`State`].
///
/// Whoever drives it must stop the vCPUs before a call that [`stops`](Self::stops) or
/// [`order_stops`](Self::order_stops) names, and must make the gate follow
/// [`State::admission`] after every call. [`RunControl`](crate::RunControl) does both.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Authority {
    state: State,
    receipts: Receipts,
    history: History,
}

impl Authority {
    /// A new guest, with the right to run.
    pub fn owner() -> Self {
        Self::with_tenure(Tenure::Owner)
    }

    /// A new guest whose stamps all come after `epoch`, which must be under 2^43.
    pub fn owner_from(epoch: Epoch) -> Self {
        let mut authority = Self::owner();
        authority.state.epoch = epoch;
        authority
    }

    /// A copy that is about to receive a guest.
    pub fn incoming(ticket: Ticket) -> Self {
        Self::with_tenure(Tenure::Incoming(ticket))
    }

    fn with_tenure(tenure: Tenure) -> Self {
        let state = State {
            epoch: 0,
            holds: Vec::new(),
            suspended_at: None,
            reboots: 0,
            generation: tenure.ticket().map_or(0, |ticket| ticket.generation + 1),
            tenure,
            arrived_by: None,
            shut_out: None,
            clock: Duration::ZERO,
            shutdown: None,
            served: Default::default(),
            restarted_at: None,
            restarts: None,
            loaded_by: None,
            clock_offset_s: None,
        };
        Self { state, receipts: Receipts::new(RECEIPT_WINDOW), history: History::default() }
    }

    /// Starts afresh with room for `window` receipts (at least one) instead of [`RECEIPT_WINDOW`].
    pub fn with_receipt_window(self, window: usize) -> Self {
        Self { receipts: Receipts::new(window.max(1)), ..self }
    }

    /// The guest's run state.
    pub fn state(&self) -> &State {
        &self.state
    }

    /// The latest changes, oldest first.
    pub fn history(&self) -> Vec<Event> {
        self.history.0.iter().cloned().collect()
    }

    /// Lets time pass, and ends the holds whose time to live is over.
    pub fn advance(&mut self, elapsed: Duration) {
        if !self.state.tenure.has_right() {
            return;
        }
        let now = self.state.clock.saturating_add(elapsed);
        self.state.clock = now;
        self.receipts.advance(now);
        self.lapse(|hold| hold.until.is_some_and(|until| until <= now));
        self.give_up_shutdown_if_due();
        self.press_again_if_due(now.saturating_sub(elapsed));
        self.start_if_due();
    }

    /// The pending reset has run.
    pub fn reset_finished(&mut self) {
        if self.end_hold(|hold| hold.kind == HoldKind::Reboot).is_some() {
            self.state.reboots += 1;
        }
    }

    /// The machine has stopped by itself, for a reason that [is a halt](HoldKind::is_halt). A
    /// pending reset makes that moot.
    pub fn halted(&mut self, kind: HoldKind) -> Result<(), Refusal> {
        self.require_right()?;
        if [kind, HoldKind::Reboot].iter().all(|kind| self.state.hold_of(*kind).is_none()) {
            self.take_hold(kind, "guest");
        }
        self.finish_shutdown();
        self.start_if_due();
        Ok(())
    }

    /// The guest keeps its battery clock so far ahead of UTC.
    pub fn note_clock_offset(&mut self, offset_s: i32) {
        if self.require_right().is_ok() && self.state.clock_offset_s.unwrap_or(0) != offset_s {
            self.state.clock_offset_s = Some(offset_s);
        }
    }

    /// The guest has put itself to sleep.
    pub fn fell_asleep(&mut self) -> Result<(), Refusal> {
        self.require_right()?;
        if self.state.suspended_at.is_none() {
            self.state.suspended_at = Some(self.record(Change::Suspended));
        }
        Ok(())
    }

    fn next_epoch(&mut self) -> Epoch {
        self.state.epoch += 1;
        self.state.epoch
    }

    /// Takes the next epoch for a change that belongs in the history.
    fn record(&mut self, change: Change) -> Epoch {
        let epoch = self.next_epoch();
        self.history.push(Event { epoch, at: self.state.clock, change });
        epoch
    }

    fn require_right(&self) -> Result<(), Refusal> {
        match self.state.tenure {
            Tenure::Owner | Tenure::Leaving(_) => Ok(()),
            Tenure::Ended => Err(Refusal::Ended),
            _ => Err(Refusal::SwitchingOver),
        }
    }

    /// Nothing may come to depend on a guest whose saved copy can still be used again.
    fn require_start(&self) -> Result<(), Refusal> {
        self.require_right()?;
        if self.state.loaded_by.is_some() { Err(Refusal::SwitchingOver) } else { Ok(()) }
    }

    fn take_hold(&mut self, kind: HoldKind, holder: &str) -> (Answer, &mut Hold) {
        let was_executing = self.state.admission() != Admission::Closed;
        let name = HoldName { epoch: self.state.epoch + 1, kind, holder: holder.to_owned() };
        let epoch = self.record(Change::Held(name));
        let hold = self.state.holds.push_mut(Arc::new(Hold {
            epoch,
            kind,
            holder: holder.to_owned(),
            owner: None,
            request_id: None,
            since: self.state.clock,
            until: None,
            deliveries: Vec::new(),
            standing: None,
            trips: Default::default(),
            latest: None,
            ttls: Default::default(),
            is_broken: false,
            was_executing,
        }));
        (Answer::held(epoch, was_executing), Arc::make_mut(hold))
    }

    fn end_hold(&mut self, chosen: impl Fn(&Hold) -> bool) -> Option<Hold> {
        self.remove_hold(chosen, Change::Released)
    }

    fn remove_hold(
        &mut self,
        chosen: impl Fn(&Hold) -> bool,
        how: fn(HoldName) -> Change,
    ) -> Option<Hold> {
        let place = self.state.holds.iter().position(|hold| chosen(hold))?;
        let hold = Arc::unwrap_or_clone(self.state.holds.remove(place));
        self.record(how(HoldName::from(&hold)));
        self.keep_receipt_of(&hold);
        if hold.is_broken {
            self.file(Key::lapsed(hold.epoch), Receipt::Noted);
        }
        Some(hold)
    }

    /// Ends holds that their owners did not release, and remembers to tell them.
    fn lapse(&mut self, chosen: impl Fn(&Hold) -> bool) {
        while let Some(hold) = self.remove_hold(&chosen, Change::Lapsed) {
            self.file(Key::lapsed(hold.epoch), Receipt::Noted);
        }
    }

    fn has_lapsed(&self, hold: Epoch) -> bool {
        self.receipts.has_noted(Key::lapsed(hold))
    }

    /// Why no hold with this stamp can be ended or renewed.
    fn no_such_hold(&self, epoch: Epoch) -> Refusal {
        if self.has_lapsed(epoch) {
            Refusal::HoldLapsed(epoch)
        } else if self.state.suspended_at == Some(epoch) {
            Refusal::Suspended(epoch)
        } else {
            Refusal::StaleEpoch(epoch)
        }
    }

    /// Reboots that overlap share one hold.
    fn reboot(&mut self, holder: &str) -> Answer {
        let shared = self.state.hold_of(HoldKind::Reboot).map(|hold| hold.epoch);
        let epoch = shared.unwrap_or_else(|| self.take_hold(HoldKind::Reboot, holder).1.epoch);
        while self.end_hold(|hold| hold.kind.is_halt()).is_some() {}
        Answer::accepted(epoch)
    }

    /// A capture and the final pause exclude each other, since a capture's hold cannot travel.
    fn require_no_final_pause(&self) -> Result<(), Refusal> {
        match self.state.hold_of(HoldKind::Migration) {
            Some(_) => Err(Refusal::SwitchingOver),
            None => Ok(()),
        }
    }

    fn file(&mut self, key: Key, receipt: Receipt) {
        self.file_as(false, key, receipt);
    }

    fn file_as(&mut self, is_lasting: bool, key: Key, receipt: Receipt) {
        self.receipts.file_as(is_lasting, key, self.state.epoch, receipt);
        // A flood of refusals must not close the window on the current epoch, or no request could
        // be recent enough.
        if !self.receipts.reach_back_to(self.state.epoch) {
            self.next_epoch();
        }
    }
}
