//! The engine's orders: its own holds, and the steps that move the right to run.

use serde::{Deserialize, Serialize};

use super::Authority;
use crate::history::History;
use crate::receipts::{Key, Receipt};
use crate::{
    Answer, AttemptId, Change, Epoch, HoldKind, Order, ReceiptBatch, Refusal, State, Tenure, Ticket,
};

/// A sealed authority on its way to the destination.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Parcel {
    state: State,
    receipts: ReceiptBatch,
    history: History,
}

impl Parcel {
    /// As it was sealed.
    pub fn state(&self) -> &State {
        &self.state
    }

    /// For how long the guest had been on its source, at least.
    pub fn time_on_source(&self) -> std::time::Duration {
        let events = &self.history.0;
        let arrival = events.iter().rfind(|event| matches!(event.change, Change::MovedFrom(_)));
        let since = arrival.or(events.front()).filter(|_| self.state.generation > 0);
        self.state.clock.saturating_sub(since.map(|event| event.at).unwrap_or_default())
    }
}

impl Authority {
    /// Whether every vCPU must be out of guest code before [`order`](Self::order) is called.
    pub fn order_stops(order: &Order) -> bool {
        matches!(order, Order::HoldForChecksum | Order::HoldForMigration(_))
    }

    /// Carries out one of the engine's orders. Those that take a hold are answered with
    /// [`Answer::Held`], and the rest with [`Answer::Accepted`].
    pub fn order(&mut self, order: &Order) -> Result<Answer, Refusal> {
        match order {
            Order::Reboot => {
                self.require_right()?;
                return Ok(self.reboot("guest"));
            }
            Order::HoldForChecksum => {
                self.require_right()?;
                self.require_no_final_pause()?;
                self.require_room()?;
                return Ok(self.take_hold(HoldKind::Checksum, "engine").0);
            }
            Order::HoldForMigration(attempt) => return self.hold_for_migration(*attempt),
            Order::Release(epoch) => {
                self.require_right()?;
                self.end_hold(|hold| hold.epoch == *epoch && hold.kind.is_engines())
                    .ok_or_else(|| self.no_such_hold(*epoch))?;
            }
            Order::EngineGone => {
                if self.state.tenure.has_right() {
                    self.lapse(|hold| hold.kind.is_engines());
                }
            }
            Order::Begin(ticket) => self.begin(ticket)?,
            Order::Seal { attempt, hold } => self.seal(*attempt, *hold)?,
            Order::Abandon(attempt) => match &self.state.tenure {
                Tenure::Sealed(ticket) if ticket.attempt == *attempt => {
                    return Err(Refusal::SwitchingOver);
                }
                Tenure::Sealed(_) if self.receipts.get(Key::abandoned(*attempt)).is_some() => {}
                // It is sealed for another attempt, whose parcel has fixed the epoch.
                Tenure::Sealed(_) => {
                    self.receipts.file(Key::abandoned(*attempt), self.state.epoch, Receipt::Noted);
                }
                _ => {
                    self.require_right()?;
                    self.abandon(*attempt);
                }
            },
            Order::Unseal(attempt) => match &self.state.tenure {
                Tenure::Sealed(ticket) if ticket.attempt == *attempt => self.abandon(*attempt),
                _ => return Err(Refusal::WrongAttempt),
            },
            Order::Activate(attempt) => self.activate(*attempt)?,
            Order::Reopen(attempt) => self.reopen(*attempt)?,
            Order::ShutOut(attempt) => match &self.state.tenure {
                Tenure::Incoming(ticket) | Tenure::Arrived(ticket)
                    if ticket.attempt == *attempt =>
                {
                    self.state.tenure = Tenure::Ended;
                    self.state.shut_out = Some(*attempt);
                }
                _ => return Err(Refusal::WrongAttempt),
            },
            Order::Relinquish(attempt) => match &self.state.tenure {
                Tenure::Sealed(ticket) if ticket.attempt == *attempt => {
                    self.state.tenure = Tenure::Ended;
                }
                _ => return Err(Refusal::WrongAttempt),
            },
            Order::ShutDownFor { attempt, within } => {
                self.require_right()?;
                self.shut_down_for(*attempt, *within);
            }
            Order::LetRun => self.state.loaded_by = None,
            Order::Delete => {
                self.require_right()?;
                self.state.tenure = Tenure::Ended;
            }
        }
        Ok(Answer::accepted(self.state.epoch))
    }

    /// The receipts from `position` on, to send ahead of the final pause. Start at 0.
    pub fn receipts_since(&self, position: u64) -> ReceiptBatch {
        self.receipts.since(position)
    }

    /// Takes in receipts that were sent ahead.
    pub fn absorb_receipts(&mut self, batch: ReceiptBatch) -> Result<(), Refusal> {
        match self.state.tenure {
            Tenure::Incoming(_) => self.receipts.absorb(batch),
            _ => Err(Refusal::WrongAttempt),
        }
    }

    /// What a sealed source sends: its state, and the receipts from `position` on.
    pub fn parcel(&self, position: u64) -> Result<Parcel, Refusal> {
        match self.state.tenure {
            Tenure::Sealed(_) => Ok(Parcel {
                state: self.state.clone(),
                receipts: self.receipts.since(position),
                history: self.history.clone(),
            }),
            _ => Err(Refusal::WrongAttempt),
        }
    }

    /// Completes an incoming copy. It still has no right to run.
    pub fn arrive(&mut self, parcel: Parcel) -> Result<(), Refusal> {
        let ticket = match (&self.state.tenure, &parcel.state.tenure) {
            (Tenure::Incoming(ours), Tenure::Sealed(theirs)) if ours == theirs => ours.clone(),
            _ => return Err(Refusal::WrongAttempt),
        };
        self.receipts.absorb(parcel.receipts)?;
        self.history = parcel.history;
        self.state = State {
            generation: self.state.generation,
            tenure: Tenure::Arrived(ticket),
            ..parcel.state
        };
        self.state.holds.retain(|hold| !hold.kind.is_engines());
        self.restore_dropped_fields();
        Ok(())
    }

    /// Completes an incoming copy whose source has no authority to send.
    pub fn note_loaded(&mut self) {
        if let Tenure::Incoming(ticket) = &self.state.tenure {
            self.state.tenure = Tenure::Arrived(ticket.clone());
        }
    }

    fn leaving_by(&self, attempt: AttemptId) -> Result<&Ticket, Refusal> {
        match &self.state.tenure {
            Tenure::Leaving(ticket) if ticket.attempt == attempt => Ok(ticket),
            Tenure::Ended => Err(Refusal::Ended),
            _ => Err(Refusal::WrongAttempt),
        }
    }

    fn begin(&mut self, ticket: &Ticket) -> Result<(), Refusal> {
        self.require_start()?;
        if ticket.generation != self.state.generation
            || self.receipts.get(Key::abandoned(ticket.attempt)).is_some()
        {
            return Err(Refusal::WrongAttempt);
        }
        if let Some(earlier) = self.state.tenure.ticket().filter(|earlier| *earlier != ticket) {
            self.abandon(earlier.attempt);
        }
        self.state.tenure = Tenure::Leaving(ticket.clone());
        self.note_inherited_sieves();
        Ok(())
    }

    fn hold_for_migration(&mut self, attempt: AttemptId) -> Result<Answer, Refusal> {
        self.leaving_by(attempt)?;
        self.require_no_final_pause()?;
        if self.state.holds.iter().any(|hold| hold.kind.is_capture()) {
            return Err(Refusal::Capturing);
        }
        Ok(self.take_hold(HoldKind::Migration, &attempt.to_string()).0)
    }

    fn seal(&mut self, attempt: AttemptId, hold: Epoch) -> Result<(), Refusal> {
        let ticket = self.leaving_by(attempt)?.clone();
        if self.state.hold_of(HoldKind::Migration).is_none_or(|held| held.epoch != hold) {
            return Err(Refusal::HoldLapsed(hold));
        }
        self.state.tenure = Tenure::Sealed(ticket);
        self.next_epoch();
        Ok(())
    }

    /// Nothing is restored: the attempt's own hold ends, and the rest stays as it is.
    fn abandon(&mut self, attempt: AttemptId) {
        if self.state.tenure.ticket().is_some_and(|ticket| ticket.attempt == attempt) {
            self.state.tenure = Tenure::Owner;
            self.end_hold(|hold| hold.kind == HoldKind::Migration);
        }
        if self.receipts.get(Key::abandoned(attempt)).is_none() {
            self.file(Key::abandoned(attempt), Receipt::Noted);
        }
        self.start_after(attempt);
    }

    /// The receipts stay, since the next parcel's only go on from them.
    fn reopen(&mut self, attempt: AttemptId) -> Result<(), Refusal> {
        let ticket = self.state.tenure.ticket().filter(|it| it.attempt == attempt);
        let ticket = ticket.ok_or(Refusal::WrongAttempt)?.clone();
        if matches!(self.state.tenure, Tenure::Leaving(_) | Tenure::Sealed(_)) {
            self.state.tenure = Tenure::Leaving(ticket);
            self.end_hold(|hold| hold.kind == HoldKind::Migration);
        } else {
            self.state = State { epoch: self.state.epoch, ..Self::incoming(ticket).state };
        }
        Ok(())
    }

    fn activate(&mut self, attempt: AttemptId) -> Result<(), Refusal> {
        match &self.state.tenure {
            Tenure::Arrived(ticket) if ticket.attempt == attempt => {
                self.record(Change::MovedFrom(ticket.from.clone()));
                self.state.tenure = Tenure::Owner;
                self.state.arrived_by = Some(attempt);
                self.start_after(attempt);
                Ok(())
            }
            _ if self.state.arrived_by == Some(attempt) => Ok(()),
            _ => Err(Refusal::WrongAttempt),
        }
    }
}
