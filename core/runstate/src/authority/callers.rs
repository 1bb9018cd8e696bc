//! Callers' commands: each acts at most once, however often it arrives.

use std::time::Duration;

use super::{Authority, MAX_HOLDS};
use crate::receipts::{Key, Receipt, fingerprint};
use crate::{Answer, Change, Command, Epoch, Hold, HoldKind, Refusal, Request};

/// A pause that is retried more often than this can no longer be withdrawn, only resumed.
const MAX_DELIVERIES: usize = 16;

impl Authority {
    /// Whether every vCPU must be out of guest code before [`submit`](Self::submit) is called.
    pub fn stops(&self, request: &Request) -> bool {
        matches!(
            request.command,
            Command::Pause { .. } | Command::Suspend | Command::Snapshot { .. }
        ) && self.screen(request).is_none()
    }

    /// Carries out a caller's command, unless it is a repeat.
    pub fn submit(&mut self, request: &Request) -> Result<Answer, Refusal> {
        if request.command == Command::Withdraw {
            self.require_right()?;
            return Ok(self.withdraw(request));
        }
        if let Some(outcome) = self.screen(request) {
            if outcome.is_ok() {
                self.add_delivery(request);
            }
            return outcome;
        }
        let outcome = self.execute(request);
        let remembered = match (&request.command, &outcome) {
            // These may pass, so a retry gets a new try.
            (_, Err(Refusal::TooManyHolds | Refusal::SwitchingOver)) => return outcome,
            (Command::Snapshot { host }, Ok(Answer::Held { epoch, .. })) => {
                Ok(Answer::CapturedBefore { epoch: *epoch, host: host.as_str().into() })
            }
            _ => outcome.clone(),
        };
        self.remember(&request.id, &request.command, remembered);
        outcome
    }

    /// The outcome of a request that must not be carried out.
    fn screen(&self, request: &Request) -> Option<Result<Answer, Refusal>> {
        if let Err(refusal) = self.require_right() {
            return Some(Err(refusal));
        }
        let is_pause = matches!(request.command, Command::Pause { .. });
        if is_pause && self.receipts.get(Key::withdrawn(request.delivery)).is_some() {
            return Some(Err(Refusal::Cancelled));
        }
        if let Some(Receipt::Answered { fingerprint: first, outcome }) =
            self.receipts.get(Key::request(&request.id))
        {
            return Some(match outcome {
                _ if *first != fingerprint(&request.command) => Err(Refusal::RequestIdReused),
                Ok(Answer::Held { epoch, .. } | Answer::Accepted { epoch })
                    if self.has_lapsed(*epoch) =>
                {
                    Err(Refusal::HoldLapsed(*epoch))
                }
                _ => outcome.clone(),
            });
        }
        if let Some(hold) = self.state.holds.iter().find(|hold| hold.is_anothers_in(request)) {
            return Some(Err(Refusal::HeldByAnother(hold.epoch)));
        }
        // A hold can outlive its receipt.
        if let Some(hold) = self.state.holds.iter().find(|hold| hold.is_pause_of(&request.id)) {
            let held = Answer::Held { epoch: hold.epoch, was_executing: false };
            return Some(if is_pause { Ok(held) } else { Err(Refusal::RequestIdReused) });
        }
        let too_old = request.seen_epoch.is_some_and(|seen| !self.receipts.reach_back_to(seen));
        too_old.then_some(Err(Refusal::TooOld(self.state.epoch)))
    }

    fn execute(&mut self, request: &Request) -> Result<Answer, Refusal> {
        match &request.command {
            Command::Pause { ttl, holder } => {
                self.require_room()?;
                let until = self.expiry(*ttl);
                let (answer, hold) = self.take_hold(HoldKind::Pause, holder);
                hold.request_id = Some(request.id.clone());
                hold.owner = request.caller.clone();
                hold.until = until;
                hold.deliveries.push(request.delivery);
                Ok(answer)
            }
            Command::Renew { epoch, ttl } => self.renew(*epoch, *ttl),
            Command::Resume { epoch } => {
                self.end_hold(|hold| hold.is_pause_at(*epoch) || hold.is_disk_error_at(*epoch))
                    .ok_or_else(|| self.no_such_hold(*epoch))?;
                Ok(self.released())
            }
            Command::CancelPause { request_id } => self.cancel_pause(request_id, &request.caller),
            Command::Withdraw => Ok(self.withdraw(request)),
            Command::Suspend => {
                if let Some(epoch) = self.state.suspended_at {
                    return Err(Refusal::Suspended(epoch));
                }
                let epoch = self.record(Change::Suspended);
                self.state.suspended_at = Some(epoch);
                Ok(Answer::Accepted { epoch })
            }
            Command::Wake { epoch } => {
                self.state
                    .suspended_at
                    .take_if(|suspended_at| suspended_at == epoch)
                    .ok_or(Refusal::StaleEpoch(*epoch))?;
                self.record(Change::Woken);
                Ok(self.released())
            }
            Command::Reboot => Ok(self.reboot("caller")),
            Command::Snapshot { host } => {
                self.require_no_final_pause()?;
                self.require_room()?;
                let (answer, hold) = self.take_hold(HoldKind::Snapshot, host);
                hold.request_id = Some(request.id.clone());
                Ok(answer)
            }
        }
    }

    fn renew(&mut self, epoch: Epoch, ttl: Option<Duration>) -> Result<Answer, Refusal> {
        let until = self.expiry(ttl);
        match self.state.holds.iter_mut().find(|hold| hold.is_pause_at(epoch)) {
            Some(hold) => hold.until = until,
            None => return Err(self.no_such_hold(epoch)),
        }
        self.next_epoch();
        Ok(Answer::Accepted { epoch })
    }

    /// A job takes success to mean that its hold has lasted, so a hold that ended in any other way
    /// is refused as a resume by its epoch would be.
    fn cancel_pause(&mut self, request_id: &str, by: &Option<String>) -> Result<Answer, Refusal> {
        if let Some(hold) = self.end_hold(|hold| hold.is_pause_of(request_id)) {
            if hold.owner == *by {
                self.file(Key::cancelled(hold.epoch), Receipt::Noted);
            }
            return Ok(self.released());
        }
        match self.receipts.get(Key::request(request_id)) {
            Some(Receipt::Answered { outcome: Ok(Answer::Held { epoch, .. }), .. })
                if self.receipts.get(Key::cancelled(*epoch)).is_none() =>
            {
                return Err(self.no_such_hold(*epoch));
            }
            Some(_) => {}
            None => self.remember(request_id, &Command::Withdraw, Err(Refusal::Cancelled)),
        }
        Ok(self.released())
    }

    fn withdraw(&mut self, request: &Request) -> Answer {
        if self.receipts.get(Key::withdrawn(request.delivery)).is_some() {
            return self.released();
        }
        self.file(Key::withdrawn(request.delivery), Receipt::Noted);
        if let Some(hold) = self.pause_of(&request.id)
            && hold.deliveries.len() < MAX_DELIVERIES
        {
            hold.deliveries.retain(|delivery| *delivery != request.delivery);
            if hold.deliveries.is_empty() {
                self.end_hold(|hold| hold.is_pause_of(&request.id));
                // Nobody was given this answer, so a retry needs a hold of its own.
                self.file(Key::request(&request.id), Receipt::Void);
            }
        }
        self.released()
    }

    fn add_delivery(&mut self, request: &Request) {
        if let Some(hold) = self.pause_of(&request.id)
            && hold.deliveries.len() < MAX_DELIVERIES
            && !hold.deliveries.contains(&request.delivery)
        {
            hold.deliveries.push(request.delivery);
        }
    }

    fn pause_of(&mut self, request_id: &str) -> Option<&mut Hold> {
        self.state.holds.iter_mut().find(|hold| hold.is_pause_of(request_id))
    }

    fn remember(&mut self, id: &str, command: &Command, outcome: Result<Answer, Refusal>) {
        self.file(
            Key::request(id),
            Receipt::Answered { fingerprint: fingerprint(command), outcome },
        );
    }

    pub(super) fn require_room(&self) -> Result<(), Refusal> {
        if self.state.holds.len() < MAX_HOLDS { Ok(()) } else { Err(Refusal::TooManyHolds) }
    }

    fn expiry(&self, ttl: Option<Duration>) -> Option<Duration> {
        ttl.map(|ttl| self.state.clock.saturating_add(ttl))
    }

    fn released(&self) -> Answer {
        Answer::Released {
            epoch: self.state.epoch,
            state: self.state.run_state(),
            holds_left: self.state.holds.len() as u32,
        }
    }
}

impl Hold {
    /// Whether `request` would end or renew this hold, without being its owner's.
    fn is_anothers_in(&self, request: &Request) -> bool {
        let named = match &request.command {
            Command::Resume { epoch } | Command::Renew { epoch, .. } => self.is_pause_at(*epoch),
            Command::CancelPause { request_id } => self.is_pause_of(request_id),
            _ => false,
        };
        named && request.caller.is_some() && request.caller != self.owner
    }

    fn is_pause_at(&self, epoch: Epoch) -> bool {
        self.kind == HoldKind::Pause && self.epoch == epoch
    }

    fn is_disk_error_at(&self, epoch: Epoch) -> bool {
        self.kind == HoldKind::DiskError && self.epoch == epoch
    }

    fn is_pause_of(&self, request_id: &str) -> bool {
        self.kind == HoldKind::Pause && self.request_id.as_deref() == Some(request_id)
    }
}
