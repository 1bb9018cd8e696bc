//! The guest's processes: a real authority behind a real marker.

use std::time::Duration;

use stillpoint_handoff::part::Condition;
use stillpoint_handoff::{Mark, Side};
use stillpoint_runstate::{
    Answer, Authority, Command, Order, Refusal, Request, Tenure, recovered_generation,
};

use super::world::{Errand, Process, Seat, World};

const TTL: Duration = Duration::from_secs(1);

impl World {
    pub fn permit(&mut self, process: usize, order: &Order) -> Result<(), Refusal> {
        self.with_marker(process, |marker| marker.permit(order))
    }

    pub fn obey(&mut self, process: usize, order: &Order) -> Result<Answer, Refusal> {
        if !self.processes[process].is_released {
            self.permit(process, order)?;
        }
        let image = self.processes[process].image.as_mut().ok_or(Refusal::Ended)?;
        image.authority.change(|authority| authority.order(order))
    }

    /// The process reads what its daemon sent, however long ago. Until then it hangs.
    pub fn read_inbox(&mut self, process: usize, fails: bool) -> Option<()> {
        let (seat, errand, is_awaited) = self.processes[process].inbox.take()?;
        let found = match errand {
            Errand::Reopen => {
                let is_obeyed = !fails && self.obey(process, &Order::Reopen(seat.id())).is_ok();
                self.note_reopening(seat, is_obeyed, is_awaited);
                None
            }
            _ if fails => Some(Condition::Broken),
            Errand::Hold | Errand::Seal => {
                self.stop(process, seat, errand, is_awaited);
                None
            }
            Errand::Arrive => Some(self.arrive(process, seat)),
            Errand::Resume => {
                let _ = self.obey(process, &Order::Unseal(seat.id()));
                let is_free = self.role(seat).mark == Some(Mark::Kept)
                    && self.obey(process, &Order::Abandon(seat.id())).is_ok();
                Some(if is_free { Condition::Free } else { Condition::Broken })
            }
            Errand::Run => {
                let ran = self.obey(process, &Order::Activate(seat.id()));
                // A daemon stops waiting for this answer when it renounces.
                let is_withdrawn = self.role(seat).mark == Some(Mark::Renounced);
                Some(ran.map_or(Condition::Broken, |_| Condition::Free)).filter(|_| !is_withdrawn)
            }
        };
        let part = self.role_mut(seat).part.as_mut().filter(|_| is_awaited);
        if let Some((part, found)) = part.zip(found) {
            part.condition = found;
        }
        Some(())
    }

    fn stop(&mut self, process: usize, seat: Seat, errand: Errand, is_awaited: bool) {
        let (attempt, state) = (seat.id(), self.processes[process].image.map(|it| it.authority));
        let answer = if errand == Errand::Hold {
            let begun = self.obey(process, &Order::Begin(self.ticket(seat)));
            begun.and_then(|_| self.obey(process, &Order::HoldForMigration(attempt)))
        } else {
            // A dead daemon's seal names the hold that it took.
            let live = state.and_then(|it| Some(it.state().holds.last()?.epoch));
            let hold = self.role(seat).part.as_ref().and_then(|part| part.hold).or(live);
            self.obey(process, &Order::Seal { attempt, hold: hold.unwrap_or(0) })
        };
        let (image, may_reopen) = (self.processes[process].image, self.reopenings_left > 0);
        let Some(part) = self.role_mut(seat).part.as_mut().filter(|_| is_awaited) else { return };
        match answer {
            Ok(Answer::Held { epoch, .. }) => part.hold = Some(epoch),
            Ok(_) => {
                part.rules.give_by(TTL);
                part.rules.allow_reopening(may_reopen);
                self.attempts[seat.0].parcel = image;
            }
            Err(_) => part.rules.call_off(),
        }
    }

    fn arrive(&mut self, process: usize, seat: Seat) -> Condition {
        let attempt = &mut self.attempts[seat.0];
        let (Some(sent), Some(image)) = (attempt.parcel, &mut self.processes[process].image) else {
            return Condition::Broken;
        };
        let parcel = sent.authority.parcel(0).expect("it was sealed");
        if image.authority.change(|authority| authority.arrive(parcel)).is_err() {
            return Condition::Broken;
        }
        (image.is_stale, attempt.facts.was_verified) = (sent.is_stale, true);
        Condition::Verified
    }

    /// The process takes its daemon for gone, rightly or not.
    pub fn miss_daemon(&mut self, process: usize) -> Option<()> {
        let authority = self.processes[process].image?.authority;
        // Its daemon may change the mark after it has chosen to take the guest back.
        let chosen = match &authority.state().tenure {
            Tenure::Sealed(ticket) => Some(Order::Unseal(ticket.attempt)),
            _ => None,
        };
        let back = self.with_marker(process, |marker| marker.take_back()).or(chosen);
        let back = back.filter(|_| !self.processes[process].is_released);
        for order in back.into_iter().chain([Order::EngineGone]) {
            let _ = self.obey(process, &order);
        }
        Some(())
    }

    /// Takes a lease, or ends the one that was taken. Any copy may be asked.
    pub fn command(&mut self, process: usize) -> Option<()> {
        self.commands_left = self.commands_left.checked_sub(1)?;
        let pause = Command::Pause { ttl: Some(TTL), holder: String::new() };
        let command = self.pause.map_or(pause, |epoch| Command::Resume { epoch });
        let request = Request::new(self.commands_left.to_string(), command);
        let authority = &mut self.processes[process].image.as_mut()?.authority;
        self.pause = match authority.change(|it| it.submit(&request)).ok()? {
            Answer::Held { epoch, .. } => Some(epoch),
            _ => None,
        };
        Some(())
    }

    /// A lease's time passes on every copy. It counts only while the guest has a right to run.
    pub fn let_lease_pass(&mut self) -> Option<()> {
        self.pause?;
        self.pause = self.pause.filter(|_| self.owner().is_none());
        for image in self.processes.iter_mut().flat_map(|process| &mut process.image) {
            image.authority.change(|authority| authority.advance(TTL));
        }
        Some(())
    }

    /// The daemon ends the attempts of a copy before it deletes it.
    pub fn delete(&mut self) -> Option<()> {
        self.commands_left = self.commands_left.checked_sub(1)?;
        let process = self.owner()?;
        for seat in self.seats() {
            let role = self.role_mut(seat);
            let Some(part) = role.part.as_mut().filter(|_| role.process == process) else {
                continue;
            };
            if (seat.1, role.mark) == (Side::Source, Some(Mark::Open)) {
                part.rules.call_off();
                self.advance(seat, Duration::ZERO);
            }
            matches!(self.role(seat).mark, Some(Mark::Kept | Mark::Ran)).then_some(())?;
        }
        let (host, image) = (self.processes[process].host, self.processes[process].image?);
        for it in &mut self.attempts {
            it.facts.was_deleted_on_source =
                (it.hosts[0], it.generation) == (host, image.authority.state().generation);
        }
        self.deleted_on = Some(host);
        self.processes[process].kill();
        Some(())
    }

    /// `guest recover`, which every host allows once it has no process of the guest.
    pub fn recover(&mut self, seat: Seat, host: usize) -> Option<()> {
        let is_dead = self.processes.iter().all(|process| process.image.is_none());
        (is_dead && !self.was_recovered && self.deleted_on.is_none()).then_some(())?;
        let saved = self.role(seat).file?.authority;
        let (state, receipts) = (saved.state().clone(), saved.receipts_since(0));

        let generation = recovered_generation(state.generation, 0);
        let owner = Authority::recovered(state, receipts, saved.history(), generation).ok()?;
        // Later commands may be lost, and the caller is told so.
        self.pause = owner.state().holds.first().map(|hold| hold.epoch);
        self.processes.push(Process::new(host, owner));
        self.was_recovered = true;
        Some(())
    }
}
