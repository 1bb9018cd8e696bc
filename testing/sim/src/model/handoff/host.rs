//! The hosts' daemons, which do what their real parts say.

use std::time::Duration;

use stillpoint_handoff::copy::assumed_mark;
use stillpoint_handoff::part::{Action, Condition, Part};
use stillpoint_handoff::{Mark, Side, Word};
use stillpoint_runstate::{Authority, Order, Tenure};

use super::world::{Attempt, Errand, Playing, Process, Role, Seat, World};

/// After every limit.
const LATE: Duration = Duration::from_secs(10);

impl World {
    fn begin(&mut self, seat: Seat, process: usize, mark: Mark, is_own: bool) {
        let mut rules = Part::new(seat.1);
        rules.allow_reopening(is_own && seat.1 == Side::Destination && self.reopenings_left > 0);
        let mut condition = Condition::Engaged;
        if !is_own {
            rules.call_off();
            if (seat.1, mark) == (Side::Destination, Mark::Open) {
                condition = Condition::Verifying;
            }
        }
        let role = self.role_mut(seat);
        if role.is_pledged {
            rules.pledge();
        }
        (role.mark, role.process) = (Some(mark), process);
        role.part = Some(Playing { rules, condition, is_own, is_cleared: false, hold: None });
    }

    fn is_new_to(&self, seat: Seat) -> Option<()> {
        let role = self.role(seat);
        (role.mark.is_none() && !role.is_barred && !role.is_forgotten).then_some(())
    }

    /// A prepare or a send arrives, for the first time or again.
    pub fn start(&mut self, seat: Seat) -> Option<()> {
        self.is_new_to(seat)?;
        let (host, attempt) = (self.host_of(seat), &self.attempts[seat.0]);
        if seat.1 == Side::Destination {
            (attempt.boot == self.hosts[host].boot).then_some(())?;
            self.processes.push(Process::new(host, Authority::incoming(self.ticket(seat))));
            self.attempts[seat.0].is_prepared = true;
            self.begin(seat, self.processes.len() - 1, Mark::Open, true);
            return Some(());
        }
        let owner = self.owner().filter(|owner| self.processes[*owner].host == host)?;
        let generation = self.processes[owner].image?.authority.state().generation;
        let is_busy = self.seats().any(|it| {
            it.1 == Side::Source && self.role(it).part.is_some() && self.role(it).process == owner
        });
        (attempt.is_prepared && generation == attempt.generation && !is_busy).then_some(())?;
        self.attempts[seat.0].source_boot = self.hosts[host].boot;
        self.begin(seat, owner, Mark::Open, true);
        Some(())
    }

    /// Makes the marks that are due, and returns what else is.
    pub fn advance(&mut self, seat: Seat, now: Duration) -> Option<Action> {
        // Pages and a state on its way are a whole copy too, unless their hosts were given up.
        let is_needed = self.is_state_due(seat.0) && !self.has_retired(&self.attempts[seat.0]);
        // An assumed mark proves no go, and only a ledger asks.
        let Attempt { decision, facts, .. } = &self.attempts[seat.0];
        let notes_go = decision.is_some() && !facts.is_released;
        let role = self.role_mut(seat);
        let (part, mark) = (role.part.as_mut()?, role.mark.as_mut()?);
        loop {
            match part.rules.next(part.condition, *mark, now) {
                Action::Mark(new) => {
                    role.has_given |= notes_go && (*mark, new) == (Mark::Given, Mark::Recalled);
                    *mark = new;
                }
                action => {
                    let is_given_up = *mark == Mark::Dropped && part.condition == Condition::Filled;
                    self.ended_last_copy |= is_needed && is_given_up;
                    return Some(action);
                }
            }
        }
    }

    /// A limit or a deadline passes, or the page stream breaks.
    pub fn time_out(&mut self, seat: Seat) -> Option<()> {
        let role = self.role_mut(seat);
        let part = role.part.as_mut()?;
        match (seat.1, role.mark?) {
            (Side::Destination, Mark::Open) if part.condition == Condition::Engaged => {
                part.condition = Condition::Broken;
            }
            (Side::Destination, Mark::Open) => {
                let frees_it =
                    |word: Word| word.has_resumed() || word.mark == Mark::Open && word.died;
                if part.condition == Condition::Verifying && part.rules.peer().is_some_and(frees_it)
                {
                    part.condition = Condition::Broken;
                }
                part.rules.call_off();
            }
            (Side::Source, Mark::Open | Mark::Frozen)
                if !part.rules.is_late(LATE)
                    || part.rules.clone().next(part.condition, Mark::Open, Duration::ZERO)
                        == Action::Reopen =>
            {
                part.rules.call_off();
            }
            _ => {}
        }
        self.advance(seat, LATE).map(drop)
    }

    /// A filled destination finds that the daemon which sent its pages has died.
    pub fn miss_source(&mut self, attempt: usize) -> Option<()> {
        let Attempt { hosts, source_boot, roles: [_, destination], .. } =
            &mut self.attempts[attempt];
        let part = destination.part.as_mut().filter(|it| it.condition == Condition::Filled)?;
        (self.hosts[hosts[0]].boot != *source_boot).then(|| part.rules.lose_peer())
    }

    /// The daemon does the next thing that takes time.
    pub fn work(&mut self, seat: Seat) -> Option<()> {
        let action = self.advance(seat, Duration::ZERO)?;
        let process = self.role(seat).process;
        match action {
            Action::Resume => self.send(seat, Errand::Resume, Some(Order::Unseal(seat.id()))),
            Action::Reopen => self.send(seat, Errand::Reopen, None),
            Action::Run(_) => {
                let role = self.role(seat);
                if role.part.as_ref()?.rules.needs_witness(role.mark?) && !self.find_witness(seat) {
                    self.role_mut(seat).part.as_mut()?.condition = Condition::Broken;
                    return Some(());
                }
                self.send(seat, Errand::Run, Some(Order::Activate(seat.id())))
            }
            Action::Save if self.role(seat).file.is_none() => {
                self.role_mut(seat).file = Some(self.processes[process].image?);
                self.attempts[seat.0].facts.was_saved = true;
                Some(())
            }
            Action::Save => self.role_mut(seat).mark.replace(Mark::Saved).map(drop),
            Action::End => {
                let tenure = self.processes[process].image?.authority.state().tenure.clone();
                // One that was not checked in time has no mark that says so.
                let is_whole = seat.1 == Side::Source || self.attempts[seat.0].facts.was_ready;
                let other = self.role(seat.other());
                // A process that knows no marks may have been marked for, and still be stopped.
                let is_stopped = self.processes[other.process].image.is_some_and(|image| {
                    image.authority.state().tenure == Tenure::Sealed(self.ticket(seat))
                });
                let has_gone_on = other.went_on && !(seat.1 == Side::Destination && is_stopped);
                let is_spare = has_gone_on || self.role(seat).file.is_some();
                self.ended_last_copy |= tenure.has_right() || is_whole && !is_spare;
                self.processes[process].kill();
                self.notice_death(process)
            }
            _ => self.move_pages(seat),
        }
    }

    /// The source is asked first, since the ledger hears of that at any later time, or never.
    fn find_witness(&mut self, seat: Seat) -> bool {
        let is_retired = self.hosts[self.host_of(seat)].is_retired;
        let Attempt { decision: Some(decision), roles: [source, _], .. } =
            &mut self.attempts[seat.0]
        else {
            return true;
        };
        if source.mark.is_some() {
            source.has_heard_revival = true;
            return !source.bears_no_witness;
        }
        if !is_retired {
            decision.hear_of_revival();
        }
        !is_retired
    }

    fn send(&mut self, seat: Seat, errand: Errand, needs: Option<Order>) -> Option<()> {
        let at = self.role(seat).process;
        let process = &mut self.processes[at];
        process.inbox.is_none().then_some(())?;
        process.follows = Some(seat);
        process.inbox = process.image.map(|_| (seat, errand, true));
        if let Some(order) = needs.filter(|_| process.is_released) {
            self.permit(at, &order).ok()?;
        }
        Some(())
    }

    fn move_pages(&mut self, seat: Seat) -> Option<()> {
        let (role, attempt) = (self.role(seat), &self.attempts[seat.0]);
        let part = role.part.as_ref().filter(|_| role.mark == Some(Mark::Open))?;
        match (seat.1, part.hold) {
            // The destination has yet to forget the last state.
            (Side::Source, None) if attempt.parcel.is_some() => None,
            (Side::Source, None) if part.is_cleared => {
                let to = self.role(seat.other());
                to.part.as_ref().filter(|part| part.is_own)?;
                self.attempts[seat.0].stream = Some(to.process);
                self.send(seat, Errand::Hold, None)
            }
            (Side::Source, None) => self.ask_for_clearance(seat),
            (Side::Source, Some(hold)) => {
                // The destination answers under the hold. If it has given up, it may not be heard.
                let to = self.role_mut(seat.other()).part.as_mut();
                if let Some(to) = to.filter(|it| it.is_own && it.condition == Condition::Engaged) {
                    to.condition = Condition::Filled;
                }
                self.send(seat, Errand::Seal, Some(Order::Seal { attempt: seat.id(), hold }))
            }
            _ if !part.is_own => {
                // An adopted copy is asked how far it has come, after any earlier errand.
                let process =
                    Some(&self.processes[role.process]).filter(|it| it.inbox.is_none())?;
                let has_arrived =
                    matches!(process.image?.authority.state().tenure, Tenure::Arrived(_));
                self.role_mut(seat).part.as_mut()?.condition =
                    if has_arrived { Condition::Verified } else { Condition::Broken };
                Some(())
            }
            _ => {
                attempt.parcel.filter(|_| attempt.stream == Some(role.process))?;
                self.role_mut(seat).part.as_mut()?.condition = Condition::Verifying;
                self.send(seat, Errand::Arrive, None)
            }
        }
    }

    pub fn notice_death(&mut self, at: usize) -> Option<()> {
        let process = &mut self.processes[at];
        (process.is_listed && process.image.is_none()).then_some(())?;
        (process.is_listed, process.follows) = (false, None);
        for seat in self.seats() {
            let role = self.role_mut(seat);
            if let Some(part) = role.part.as_mut().filter(|_| role.process == at) {
                part.condition = Condition::Gone;
            }
        }
        Some(())
    }

    /// What a host with a mark would say now.
    pub fn word(&self, seat: Seat) -> Option<Word> {
        let role = self.role(seat);
        let is_later = |other: Seat| {
            let it = self.role(other);
            (other.1, it.process) == (Side::Source, role.process)
                && matches!(it.mark, Some(Mark::Left | Mark::Saved))
        };
        let has_gone_on =
            || self.deleted_on == Some(self.host_of(seat)) || self.seats().any(is_later);
        let mark = role.mark?;
        let died = !self.processes[role.process].is_listed && mark.is_loss(seat.1, has_gone_on);
        let word = Word { died, finished: role.part.is_none(), ..mark.into() }.in_public();
        Some(if role.is_pledged { word.with_pledge(seat.1) } else { word })
    }

    /// A controller or the other host asks. Returns the answer.
    pub fn answer(&mut self, seat: Seat, call_off: bool) -> Word {
        if self.role(seat).mark.is_some() {
            self.stand_by_ready(seat);
            if let Some(part) = self.role_mut(seat).part.as_mut().filter(|_| call_off) {
                part.rules.call_off();
            }
            self.follow_rules(seat);
            let is_asked = call_off && self.attempts[seat.0].may_pledge[seat.1 as usize];
            let role = self.role_mut(seat);
            let may_pledge = is_asked && role.mark.is_some_and(|mark| mark.can_pledge(seat.1));
            if let Some(part) = role.part.as_mut().filter(|_| may_pledge) {
                part.rules.pledge();
                role.is_pledged = true;
                self.follow_rules(seat);
            }
            return self.word(seat).expect("it has a mark");
        }
        let assumed = self.assume(seat);
        // A daemon that has restarted stands for one that has lost its note of the deletion.
        let has_deleted = seat.1 == Side::Source
            && self.attempts[seat.0].facts.was_deleted_on_source
            && self.hosts[self.host_of(seat)].boot == 0;
        let role = self.role_mut(seat);
        match assumed {
            Some((process, mark)) if call_off => (role.process, role.mark) = (process, Some(mark)),
            Some(_) => {}
            None => role.is_barred = true,
        }
        let unsaved = if has_deleted { Mark::Kept } else { Mark::NoTrace };
        let unmarked = role.file.map_or(unsaved, |_| Mark::Saved);
        let mark = assumed.map_or(unmarked, |(_, mark)| mark);
        let word = Word { finished: true, ..mark.into() };
        role.said.insert(word);
        role.went_on |= mark == Mark::Kept;
        let is_sure = (seat.1, mark) == (Side::Destination, Mark::NoTrace) && !role.is_forgotten;
        let (boot, attempt) = (self.hosts[self.host_of(seat)].boot, &mut self.attempts[seat.0]);
        let is_recorded_boot = boot == attempt.boot;
        attempt.has_said_never_began |= is_sure && is_recorded_boot && attempt.decision.is_some();
        word
    }

    fn assume(&self, seat: Seat) -> Option<(usize, Mark)> {
        let (ticket, host) = (self.ticket(seat), self.host_of(seat));
        let mut here = self.processes.iter().enumerate().filter(|(_, it)| it.host == host);
        here.find_map(|(at, it)| {
            Some((at, assumed_mark(seat.1, &ticket, it.image?.authority.state())?))
        })
    }

    /// The source's daemon has the state of a stopped guest, and the destination can still take it.
    fn is_state_due(&self, attempt: usize) -> bool {
        let Attempt { parcel, roles: [source, destination], .. } = &self.attempts[attempt];
        let is_own = |role: &Role| role.part.as_ref().is_some_and(|part| part.is_own);
        parcel.is_some_and(|it| !it.is_stale)
            && is_own(source)
            && !source.mark.is_some_and(Mark::is_final)
            && is_own(destination)
            && destination.mark == Some(Mark::Open)
    }

    /// Follows every change, as the daemon does.
    pub fn follow_rules(&mut self, seat: Seat) {
        let action = self.advance(seat, Duration::ZERO);
        let action = action.filter(|_| seat.1 == Side::Destination || !self.is_state_due(seat.0));
        for is_last in [false, true] {
            let is_private = self.keeps_ready_to_itself(seat);
            self.attempts[seat.0].says_ready |= is_private;
            let word = self.word(seat).filter(|_| !is_private);
            let role = self.role_mut(seat);
            // An open part's word tells the other host nothing.
            word.filter(|word| *word != Mark::Open.into()).inspect(|it| role.said.insert(*it));
            role.went_on |= matches!(role.mark, Some(Mark::Kept | Mark::Ran));
            if is_last || action != Some(Action::Done) {
                break;
            }
            role.part = None;
        }
        let (mark, facts) = (self.role(seat).mark, &mut self.attempts[seat.0].facts);
        facts.was_ready |= matches!(mark, Some(Mark::Ready | Mark::Renounced | Mark::Revived));
        // It may forget a state only if the guest has gone on from that.
        let is_open = (seat.1, mark) == (Side::Destination, Some(Mark::Open));
        facts.was_ready &= !(is_open && facts.is_seal_void);
        facts.was_revived |= mark == Some(Mark::Revived);
    }

    /// A daemon that is down is one whose successor has yet to act. `loses_power` also ends the
    /// host's processes and marks.
    pub fn restart(&mut self, host: usize, loses_power: bool) {
        self.hosts[host].boot += 1;
        for process in self.processes.iter_mut().filter(|process| process.host == host) {
            if loses_power {
                process.kill();
                process.follows = None;
            }
            process.inbox.iter_mut().for_each(|(.., is_awaited)| *is_awaited = false);
            process.is_listed = process.image.is_some();
        }
        for seat in self.seats() {
            if self.host_of(seat) != host {
                continue;
            }
            let is_uncleared = |part: &Playing| part.is_own && !part.is_cleared;
            let Role { mark, part, .. } = self.role(seat);
            let is_noted = match (seat.1, *mark) {
                (Side::Source, Some(Mark::Open)) => part.as_ref().is_some_and(is_uncleared),
                (Side::Source, Some(Mark::Kept)) => true,
                (_, Some(Mark::Dropped)) => !self.attempts[seat.0].facts.was_verified,
                _ => false,
            };
            let attempt = &mut self.attempts[seat.0];
            attempt.is_noted_aborted |= loses_power && is_noted && attempt.decision.is_some();
            let role = self.role_mut(seat);
            role.is_barred = false;
            if loses_power {
                (role.mark, role.part, role.is_pledged) = (None, None, false);
            }
            if let (Some(mark), Some(_), process) = (role.mark, &role.part, role.process) {
                self.begin(seat, process, mark, false);
                if !self.processes[process].is_listed {
                    self.processes[process].is_listed = true;
                    self.notice_death(process);
                }
            }
        }
    }

    /// Takes up a copy that the released build left in mid-attempt.
    pub fn adopt_unmarked(&mut self, seat: Seat) -> Option<()> {
        let (process, mark) = self.assume(seat)?;
        self.processes[process].image?.authority.state().tenure.ticket()?;
        self.begin(seat, process, mark, false);
        Some(())
    }

    /// A ledger that has lost the attempt calls it settled, so a host may forget any finished one.
    pub fn forget(&mut self, seat: Seat) -> Option<()> {
        let role = self.role_mut(seat);
        role.mark.take().filter(|_| role.part.is_none())?;
        role.is_forgotten = true;
        Some(())
    }
}
