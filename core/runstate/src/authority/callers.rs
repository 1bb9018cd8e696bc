//! Callers' commands: each acts at most once, however often it arrives.

use std::time::Duration;

use twox_hash::XxHash3_128;

use super::{Authority, MAX_HOLDS};
use crate::receipts::{Key, Receipt, fingerprint};
use crate::served::Kind;
use crate::{
    Answer, Change, Command, Epoch, Hold, HoldKind, Refusal, Request, is_automatic_id,
    snapshot_capture_id, snapshot_try_id,
};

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
            return self.withdraw(request);
        }
        if let Some(outcome) = self.screen(request) {
            if outcome.is_ok() {
                self.add_delivery(request)?;
            }
            return outcome;
        }
        let outcome = self.execute(request);
        let remembered = match (&request.command, &outcome) {
            // These may pass, so a retry gets a new try.
            (_, Err(Refusal::TooManyHolds | Refusal::SwitchingOver)) => return outcome,
            (_, Err(_)) if request.is_for_patch => return outcome,
            // An administrator asks again under the same id.
            (_, Err(Refusal::HeldByAnother(_))) => return outcome,
            (Command::Snapshot { host }, Ok(Answer::Held { epoch, .. })) => {
                Ok(Answer::CapturedBefore { epoch: *epoch, host: host.as_str().into() })
            }
            _ => outcome.clone(),
        };
        self.remember(&request.id, &request.command, remembered);
        if let Some((_, ttl)) = named_ttl(request) {
            self.receipts.note_ttl(Key::request(&request.id), ttl);
        }
        if let Some((key, timeout)) = named_timeout(request) {
            self.file(key, timeout);
        }
        outcome
    }

    /// The outcome of a request that must not be carried out.
    fn screen(&self, request: &Request) -> Option<Result<Answer, Refusal>> {
        if let Err(refusal) = self.require_start() {
            return Some(Err(refusal));
        }
        let is_pause = matches!(request.command, Command::Pause { .. });
        let bars = || request.group().into_iter().chain([request.delivery]).map(Key::withdrawn);
        if is_pause && bars().any(|bar| self.receipts.get(bar).is_some()) {
            return Some(Err(Refusal::Cancelled));
        }
        let too_old = Some(Err(Refusal::TooOld(self.state.epoch)));
        if is_pause && bars().any(|bar| self.receipts.has_faded(bar)) {
            return too_old;
        }
        let differs = |(key, timeout)| self.receipts.get(key).is_some_and(|it| *it != timeout);
        let had_another = |(_, ttl)| self.receipts.had_another_ttl(Key::request(&request.id), ttl);
        if self.state.holds.iter().any(|hold| hold.had_another_ttl_from(request))
            || named_ttl(request).is_some_and(had_another)
            || named_timeout(request).is_some_and(differs)
        {
            return Some(Err(Refusal::RequestIdReused));
        }
        if let Some(Receipt::Answered { fingerprint: first, outcome }) =
            self.receipts.get(Key::request(&request.id))
            && !(*first == fingerprint(&Command::Withdraw) && self.is_anothers_bar(request))
        {
            return Some(match outcome {
                // A resume has barred the id, whatever its own answer was and whatever it took the id for.
                Err(Refusal::Cancelled | Refusal::TooOld(_))
                    if *first == fingerprint(&Command::Withdraw)
                        && (matches!(request.command, Command::Snapshot { .. })
                            || is_pause && self.was_recovered()) =>
                {
                    Err(Refusal::Cancelled)
                }
                _ if *first != fingerprint(&request.command) => Err(Refusal::RequestIdReused),
                Ok(Answer::Held { epoch, .. } | Answer::Accepted { epoch, .. })
                    if self.has_lapsed(*epoch) =>
                {
                    Err(Refusal::HoldLapsed(*epoch))
                }
                Ok(Answer::Held { epoch, .. }) if self.would_mislead(request, *epoch) => {
                    Err(Refusal::Cancelled)
                }
                _ => outcome.clone(),
            });
        }
        if let Some(hold) = self.state.holds.iter().find(|hold| hold.is_anothers_in(request)) {
            return Some(Err(Refusal::HeldByAnother(hold.epoch)));
        }
        // A hold can outlive its receipt.
        if let Some(hold) = self.state.holds.iter().find(|hold| hold.is_pause_of(&request.id)) {
            let held = Answer::held(hold.epoch, hold.was_executing);
            return Some(if is_pause { Ok(held) } else { Err(Refusal::RequestIdReused) });
        }
        let may_be_forgotten = |seen| {
            (!self.receipts.reach_back_to(seen) || self.has_restarted_since(seen))
                && !self.has_what_is_ended_by(&request.command)
        };
        if self.receipts.has_faded(Key::request(&request.id))
            || request.seen_epoch.is_some_and(may_be_forgotten)
            || self.may_predate_restart(request)
        {
            return too_old;
        }
        // Its repeat would be taken for new.
        let lacks_room = request.command.could_act_twice()
            && !is_automatic_id(&request.id)
            && !self.receipts.has_room_for_lasting();
        lacks_room.then_some(Err(Refusal::TooManyIds))
    }

    /// Whether an earlier process or namesake may have served or barred it.
    fn may_predate_restart(&self, request: &Request) -> bool {
        let Request { id, command, is_undated, .. } = request;
        let (served, kind) = (&self.state.served, Kind::of(fingerprint(command), true));
        let mut keys = request.group().map(Key::withdrawn).into_iter().chain([Key::request(id)]);
        // Once that receipt is gone, an earlier epoch is too old in any case.
        let first = || self.receipts.get(Key::first_epoch()).and_then(Receipt::number);
        let is_a_namesakes = |seen: Epoch| seen > self.state.epoch || Some(seen) < first();
        let may_be_old = match command {
            Command::Snapshot { .. } => !request.names_snapshot_try(),
            _ if !command.could_act_twice() => false,
            _ => *is_undated || request.seen_epoch.is_some_and(is_a_namesakes),
        };
        let may_be_unlisted = |key: Key| match is_automatic_id(id) {
            true => {
                request.seen_epoch.is_some()
                    && !is_undated
                    && self.receipts.has_noted(Key::forgetful_namesake())
            }
            false => served.may_have_inherited(key.short(), kind, self.state.clock),
        };
        may_be_old
            && !self.has_what_is_ended_by(command)
            && keys.any(|key| self.receipts.has_inherited(key) || may_be_unlisted(key))
    }

    /// Whether only another token has barred this snapshot's id. That could not call it off later either.
    fn is_anothers_bar(&self, request: &Request) -> bool {
        let (Command::Snapshot { .. }, Some(caller)) = (&request.command, &request.caller) else {
            return false;
        };
        let by = self.receipts.get(Key::sole_barrer(&request.id));
        by.is_some_and(|by| matches!(by, Receipt::Answered { .. }) && *by != naming(caller))
    }

    /// Then no earlier try of the command has acted.
    fn has_what_is_ended_by(&self, command: &Command) -> bool {
        match command {
            Command::Wake { epoch } => self.state.suspended_at == Some(*epoch),
            Command::Start { after: Some(epoch) } => {
                self.state.shutdown.is_some_and(|it| it.epoch == *epoch)
            }
            _ => self.state.holds.iter().any(|hold| hold.is_ended_by(command)),
        }
    }

    /// Whether the first answer to a pause would be taken for a hold that is gone.
    fn would_mislead(&self, request: &Request, hold: Epoch) -> bool {
        !self.state.holds.iter().any(|live| live.epoch == hold)
            && (request.needs_hold || self.receipts.has_noted(Key::broken(hold)))
    }

    /// `stale_epoch` also says that no earlier try of this request has acted.
    fn unless_forgotten(&self, refusal: Refusal) -> Refusal {
        match refusal {
            Refusal::StaleEpoch(epoch)
                if !self.receipts.recognise_back_to(epoch) || self.has_restarted_since(epoch) =>
            {
                Refusal::TooOld(self.state.epoch)
            }
            refusal => refusal,
        }
    }

    fn execute(&mut self, request: &Request) -> Result<Answer, Refusal> {
        match &request.command {
            Command::Pause { ttl, holder } => {
                self.require_room()?;
                let until = self.expiry(*ttl);
                let (answer, hold) = self.take_hold(HoldKind::Pause, holder);
                hold.request_id = Some(request.id.clone());
                hold.owner = request.caller.clone();
                (hold.until, hold.ttls[0]) = (until, named_ttl(request));
                hold.deliveries.push(request.delivery);
                Ok(answer)
            }
            Command::Renew { epoch, ttl } => self.renew(*epoch, *ttl, request),
            Command::Resume { .. } if request.has_called_off => Ok(self.released()),
            Command::Resume { epoch } => {
                self.end_hold_for(request)
                    .ok_or_else(|| self.unless_forgotten(self.no_such_hold(*epoch)))?
                    .require_whole_for(request)?;
                Ok(self.released())
            }
            Command::CancelPause { request_id } => self.cancel_pause(request_id, request),
            Command::Withdraw => self.withdraw(request),
            Command::Suspend => {
                if let Some(epoch) = self.state.suspended_at {
                    return Err(Refusal::Suspended(epoch));
                }
                let epoch = self.record(Change::Suspended);
                self.state.suspended_at = Some(epoch);
                Ok(Answer::accepted(epoch))
            }
            Command::Wake { epoch } => {
                self.state
                    .suspended_at
                    .take_if(|suspended_at| suspended_at == epoch)
                    .ok_or_else(|| self.unless_forgotten(Refusal::StaleEpoch(*epoch)))?;
                self.record(Change::Woken);
                Ok(self.released())
            }
            Command::Reboot => Ok(self.reboot_for_caller()),
            Command::Shutdown { timeout, .. } if request.is_for_patch => {
                self.shut_down_for_patch(*timeout)
            }
            Command::Shutdown { timeout, force } => Ok(self.shut_down(*timeout, *force)),
            Command::Start { after } => self.start(*after),
            Command::Snapshot { host } => {
                self.require_no_final_pause()?;
                self.require_room()?;
                let (answer, hold) = self.take_hold(HoldKind::Snapshot, host);
                hold.request_id = Some(request.id.clone());
                let key = Key::taker(hold.epoch);
                request.caller.iter().for_each(|caller| self.file(key, naming(caller)));
                Ok(answer)
            }
        }
    }

    fn renew(
        &mut self,
        epoch: Epoch,
        ttl: Option<Duration>,
        request: &Request,
    ) -> Result<Answer, Refusal> {
        let until = self.expiry(ttl);
        match self.state.hold_mut(|hold| hold.is_pause_at(epoch)) {
            Some(hold) => (hold.until, hold.ttls[1]) = (until, named_ttl(request).or(hold.ttls[1])),
            None => return Err(self.unless_forgotten(self.no_such_hold(epoch))),
        }
        self.next_epoch();
        Ok(Answer::accepted(epoch))
    }

    fn end_hold_for(&mut self, request: &Request) -> Option<Hold> {
        let hold = self.end_hold(|hold| hold.is_ended_by(&request.command))?;
        if hold.owner != request.caller {
            self.file(Key::broken(hold.epoch), Receipt::Noted);
        }
        Some(hold)
    }

    /// A job takes success to mean that its hold has lasted, so a hold that ended in any other way
    /// is refused as a resume by its epoch would be.
    fn cancel_pause(&mut self, pause: &str, request: &Request) -> Result<Answer, Refusal> {
        if let Some(hold) = self.end_hold_for(request) {
            hold.require_whole_for(request)?;
            if hold.owner == request.caller {
                self.file(Key::cancelled(hold.epoch), Receipt::Noted);
            }
            return Ok(self.released());
        }
        let outcome = if request.closes_snapshot() { Ok(()) } else { self.require_unbroken(pause) };
        let (next, last_hold) = self.next_try_of(pause);
        last_hold.map_or(Ok(()), |hold| self.call_off(pause, hold, request))?;
        let (key, barrer) = (Key::request(&next), Key::sole_barrer(&next));
        let by = request.caller.as_deref().map(naming);
        if self.receipts.get(key).is_none() && !self.receipts.has_faded(key) {
            self.remember(&next, &Command::Withdraw, outcome.clone().and(Err(Refusal::Cancelled)));
            // Otherwise the id may have had a try already.
            if let (Some(by), None, Ok(())) = (by, last_hold, &outcome) {
                self.file(barrer, by);
            }
        } else if self.receipts.get(barrer).is_some_and(|first| Some(first) != by.as_ref()) {
            self.file(barrer, Receipt::Noted);
        }
        outcome.map(|()| self.released())
    }

    /// For a snapshot whose last try took `hold`. Only the daemon that writes a file can give it up.
    fn call_off(&mut self, snapshot: &str, hold: Epoch, request: &Request) -> Result<(), Refusal> {
        let taker = self.receipts.get(Key::taker(hold));
        if request.caller.as_ref().zip(taker).is_some_and(|(caller, it)| *it != naming(caller)) {
            return Err(Refusal::HeldByAnother(hold));
        }
        if request.has_called_off {
            self.file(Key::cancelled(hold), Receipt::Noted);
        }
        let may_be_kept =
            self.receipts.has_noted(Key::request(&snapshot_capture_id(snapshot, hold)))
                && !self.receipts.has_noted(Key::cancelled(hold));
        if may_be_kept { Err(Refusal::Cancelled) } else { Ok(()) }
    }

    /// The id under which a repeat would act: its own, unless it is a snapshot's that has had holds.
    /// Ends because each of those tries has a later hold.
    fn next_try_of(&self, request_id: &str) -> (String, Option<Epoch>) {
        let (mut id, mut last) = (request_id.to_owned(), None);
        while let Some(Receipt::Answered {
            outcome: Ok(Answer::CapturedBefore { epoch, .. }), ..
        }) = self.receipts.get(Key::request(&id))
            && last < Some(*epoch)
        {
            (id, last) = (snapshot_try_id(request_id, *epoch), Some(*epoch));
        }
        (id, last)
    }

    /// For a pause that has no hold now. Fails unless it took none, or its owner has ended that by
    /// the pause's request id.
    pub(super) fn require_unbroken(&self, pause: &str) -> Result<(), Refusal> {
        let too_old = Err(Refusal::TooOld(self.state.epoch));
        match self.receipts.get(Key::request(pause)) {
            Some(Receipt::Answered { outcome: Ok(Answer::Held { epoch, .. }), .. })
                if !self.receipts.has_noted(Key::cancelled(*epoch)) =>
            {
                Err(self.no_such_hold(*epoch))
            }
            Some(Receipt::Answered { outcome: Err(Refusal::TooOld(_)), .. }) => too_old,
            None if self.receipts.has_faded(Key::request(pause)) => too_old,
            // The pause may have reached only a copy that was lost.
            None if self.was_recovered() => too_old,
            None if is_automatic_id(pause) && !self.receipts.recognise_back_to(0) => too_old,
            _ => Ok(()),
        }
    }

    /// Once a hold has ended, only its receipt links it to its request.
    pub(super) fn keep_receipt_of(&mut self, ended: &Hold) {
        if let Some(id) = ended.request_id.as_deref().filter(|_| ended.kind == HoldKind::Pause)
            && self.receipts.get(Key::request(id)).is_none()
        {
            let held = Answer::held(ended.epoch, ended.was_executing);
            self.remember(id, &Command::Pause { ttl: None, holder: String::new() }, Ok(held));
        }
    }

    fn remember(&mut self, id: &str, command: &Command, outcome: Result<Answer, Refusal>) {
        // A withdrawal stands for the pause that it bars. It and a snapshot go without, if need be.
        let is_lasting = (command.could_act_twice()
            || matches!(command, Command::Snapshot { .. } | Command::Withdraw))
            && !is_automatic_id(id)
            && self.receipts.has_room_for_lasting();
        let receipt = Receipt::Answered { fingerprint: fingerprint(command), outcome };
        let key = Key::request(id);
        self.file_as(is_lasting, key, receipt);
        // A successor refuses these by their stamps.
        if !matches!(command, Command::Resume { .. } | Command::Wake { .. }) {
            let kind = Kind::of(fingerprint(command), is_lasting);
            self.state.served.add(key.short(), kind, self.state.clock);
        }
    }

    pub(super) fn require_room(&self) -> Result<(), Refusal> {
        if self.state.holds.len() < MAX_HOLDS { Ok(()) } else { Err(Refusal::TooManyHolds) }
    }

    fn expiry(&self, ttl: Option<Duration>) -> Option<Duration> {
        ttl.map(|ttl| self.state.clock.saturating_add(ttl))
    }

    pub(super) fn released(&self) -> Answer {
        Answer::released(self.state.epoch, self.state.run_state(), self.state.holds.len() as u32)
    }
}

/// A caller's name, in a form that earlier releases carry.
fn naming(caller: &str) -> Receipt {
    Receipt::of_number(XxHash3_128::oneshot(caller.as_bytes()) as u64)
}

/// For [`Hold::ttls`]. Nobody uses an automatic id for two requests.
fn named_ttl(request: &Request) -> Option<(u64, Option<Duration>)> {
    let (Command::Pause { ttl, .. } | Command::Renew { ttl, .. }) = request.command else {
        return None;
    };
    (!is_automatic_id(&request.id))
        .then(|| (XxHash3_128::oneshot(request.id.as_bytes()) as u64, ttl))
}

/// It has a receipt of its own, since earlier releases must find the same fingerprint.
fn named_timeout(request: &Request) -> Option<(Key, Receipt)> {
    let Command::Shutdown { timeout, .. } = request.command else { return None };
    (!is_automatic_id(&request.id))
        .then(|| (Key::timeout(&request.id), Receipt::of_number(timeout.as_millis() as u64)))
}

impl Hold {
    /// Its owner takes success to mean that nothing has changed. Anybody else only wants it gone.
    pub(super) fn require_whole_for(&self, end: &Request) -> Result<(), Refusal> {
        let is_told = self.is_broken && self.owner.is_some() && self.owner == end.caller;
        if is_told { Err(Refusal::HoldLapsed(self.epoch)) } else { Ok(()) }
    }

    fn had_another_ttl_from(&self, request: &Request) -> bool {
        named_ttl(request).is_some_and(|(id, ttl)| {
            self.ttls.iter().flatten().any(|first| first.0 == id && first.1 != ttl)
        })
    }

    /// Whether `request` would end or renew this hold, without being its owner's.
    fn is_anothers_in(&self, request: &Request) -> bool {
        let named = match &request.command {
            Command::Renew { epoch, .. } => self.is_pause_at(*epoch),
            command => self.is_ended_by(command),
        };
        named && request.caller.is_some() && request.caller != self.owner
    }

    fn is_ended_by(&self, command: &Command) -> bool {
        match command {
            Command::Resume { epoch } => self.is_pause_at(*epoch) || self.is_disk_error_at(*epoch),
            Command::CancelPause { request_id } => self.is_pause_of(request_id),
            _ => false,
        }
    }

    fn is_pause_at(&self, epoch: Epoch) -> bool {
        self.kind == HoldKind::Pause && self.epoch == epoch
    }

    fn is_disk_error_at(&self, epoch: Epoch) -> bool {
        self.kind == HoldKind::DiskError && self.epoch == epoch
    }

    pub(crate) fn is_pause_of(&self, request_id: &str) -> bool {
        self.kind == HoldKind::Pause && self.request_id.as_deref() == Some(request_id)
    }
}
