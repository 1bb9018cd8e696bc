//! The production parts and markers around bare processes, for the models that build on the handoff.
//!
//! A host has one process of the guest and one part at most.

use std::sync::Arc;
use std::time::Duration;

use stillpoint_handoff::part::{Action, Condition, Part};
use stillpoint_handoff::{AttemptId, Mark, MarkCell, Marker, Side, Word};
use stillpoint_runstate::Order;

use super::marks::{Cell, Words};

/// One side of one attempt.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Seat(pub usize, pub Side);

impl Seat {
    pub fn id(self) -> AttemptId {
        AttemptId(self.0 as u128)
    }

    pub fn other(self) -> Self {
        Self(self.0, self.1.other())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Process {
    /// It has the right to run.
    Owner,
    Sealed,
    Empty,
    Whole,
    /// It is whole, and has yet to read an order to run.
    Ordered,
    Broken,
}

/// What happens to a seat besides its daemon's work.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Event {
    Prepare,
    Arrive,
    Obey,
    Hear(Word),
    Ask,
    TimeOut,
    /// These three count as faults.
    Pledge,
    Refuse,
    Retire,
}

impl Event {
    pub fn is_fault(self) -> bool {
        matches!(self, Self::Pledge | Self::Refuse | Self::Retire)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Role {
    pub mark: Option<Mark>,
    part: Option<Part>,
    is_barred: bool,
    is_pledged: bool,
    has_died: bool,
    /// The guest's memory is in a file, which is never removed.
    pub has_file: bool,
    pub said: Words,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Attempt {
    pub hosts: [usize; 2],
    roles: [Role; 2],
    pub is_state_sent: bool,
    /// The guest has gone on from that state, which the destination has yet to forget.
    pub is_state_void: bool,
    pub was_state_forgotten: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Moves {
    pub processes: [Option<Process>; 3],
    pub attempts: Vec<Attempt>,
}

impl Moves {
    pub fn new() -> Self {
        Self { processes: [Some(Process::Owner), None, None], attempts: Vec::new() }
    }

    pub fn seats(&self) -> impl Iterator<Item = Seat> + use<> {
        (0..self.attempts.len() * 2).map(|at| Seat(at / 2, Side::BOTH[at % 2]))
    }

    pub fn role(&self, Seat(attempt, side): Seat) -> &Role {
        &self.attempts[attempt].roles[side as usize]
    }

    fn role_mut(&mut self, Seat(attempt, side): Seat) -> &mut Role {
        &mut self.attempts[attempt].roles[side as usize]
    }

    pub fn host(&self, Seat(attempt, side): Seat) -> usize {
        self.attempts[attempt].hosts[side as usize]
    }

    pub fn owners(&self) -> impl Iterator<Item = usize> {
        (0..self.processes.len()).filter(|host| self.processes[*host] == Some(Process::Owner))
    }

    pub fn is_playing(&self, seat: Seat) -> bool {
        self.role(seat).part.is_some()
    }

    pub fn part_on(&self, host: usize) -> Option<Seat> {
        self.seats().find(|seat| self.host(*seat) == host && self.is_playing(*seat))
    }

    pub fn is_vacant(&self, host: usize) -> bool {
        self.processes[host].is_none() && self.part_on(host).is_none()
    }

    /// The owner's host begins an attempt. Returns that host.
    pub fn begin(&mut self, to: usize) -> Option<usize> {
        let from = self.owners().find(|from| *from != to && self.part_on(*from).is_none())?;
        let part = Some(Part::new(Side::Source));
        let roles = [Role { mark: Some(Mark::Open), part, ..Role::default() }, Role::default()];
        self.attempts.push(Attempt { hosts: [from, to], roles, ..Attempt::default() });
        Some(from)
    }

    pub fn seal(&mut self, seat: Seat) -> Option<()> {
        (self.is_playing(seat) && self.role(seat).mark == Some(Mark::Open)).then_some(())?;
        *self.processes[self.host(seat)].as_mut()? = Process::Sealed;
        let role = self.role_mut(seat);
        // That drops the ready of an earlier seal.
        role.part.as_mut()?.next(Condition::Engaged, Mark::Open, Duration::ZERO);
        role.mark = Some(Mark::Frozen);
        Some(())
    }

    /// A source finds its seal late, and may take it back.
    pub fn overrun(&mut self, seat: Seat) -> Option<()> {
        let role = self.role_mut(seat);
        let part = role.part.as_mut().filter(|_| role.mark == Some(Mark::Frozen))?;
        part.allow_reopening(true);
        part.give_by(Duration::ZERO);
        Some(())
    }

    /// A ready destination hears of that. One that has said so to others times out instead.
    pub fn hear_of_reopening(&mut self, seat: Seat) -> Option<()> {
        let is_due = self.attempts[seat.0].is_state_void;
        let role = self.role_mut(seat);
        let part = role.part.as_mut().filter(|_| is_due && role.mark == Some(Mark::Ready))?;
        part.allow_reopening(!role.is_pledged);
        part.hear_of_reopening();
        Some(())
    }

    fn reopen(&mut self, seat: Seat) -> Option<()> {
        let host = self.host(seat);
        if seat.1 == Side::Source {
            self.permit(seat, Order::Reopen(seat.id())).then_some(())?;
            self.processes[host] = Some(Process::Owner);
            let attempt = &mut self.attempts[seat.0];
            attempt.is_state_void = attempt.is_state_sent;
        } else {
            self.processes[host] = Some(Process::Empty);
            let attempt = &mut self.attempts[seat.0];
            (attempt.is_state_sent, attempt.is_state_void) = (false, false);
            attempt.was_state_forgotten = true;
            // The handoff's own model shows that this word cannot pass for a later one.
            self.role_mut(seat).said.remove(Mark::Ready.into());
        }
        self.role_mut(seat).part.as_mut().map(Part::note_reopened)
    }

    pub fn events(&self, seat: Seat) -> impl Iterator<Item = Event> + use<> {
        use Event::*;
        let heard = self.role(seat.other()).said.iter().map(Hear);
        let others: &[Event] = match self.role(seat) {
            Role { part: Some(_), .. } => &[Arrive, Obey, TimeOut, Pledge, Refuse, Retire],
            Role { mark: None, is_barred: false, .. } => &[Ask, Prepare],
            _ => &[Retire],
        };
        heard.chain(others.iter().copied())
    }

    /// None, and no change, if it cannot happen now.
    pub fn apply(&mut self, seat: Seat, event: Event) -> Option<()> {
        let (host, role) = (self.host(seat), self.role(seat));
        let is_new = role.mark.is_none() && !role.is_barred;
        match (event, self.processes[host]) {
            (Event::Ask, _) if is_new => self.role_mut(seat).is_barred = true,
            (Event::Prepare, _) if is_new && self.is_vacant(host) => {
                self.processes[host] = Some(Process::Empty);
                let role = self.role_mut(seat);
                (role.mark, role.part) = (Some(Mark::Open), Some(Part::new(seat.1)));
            }
            (Event::Retire, _) if self.is_playing(seat.other()) => {
                self.role_mut(seat).said.insert(Mark::NoTrace.into());
            }
            _ if role.part.is_none() => return None,
            (Event::Arrive, Some(Process::Empty))
                if self.attempts[seat.0].is_state_sent && role.mark == Some(Mark::Open) =>
            {
                self.processes[host] = Some(Process::Whole);
            }
            (Event::Obey, Some(Process::Ordered)) => {
                let runs = self.permit(seat, Order::Activate(seat.id()));
                self.processes[host] = Some(if runs { Process::Owner } else { Process::Whole });
            }
            (Event::Refuse, Some(Process::Ordered)) => self.processes[host] = Some(Process::Broken),
            _ if role.mark?.is_final() => return None,
            (Event::Hear(word), _) => self.role_mut(seat).part.as_mut()?.hear(word),
            (Event::TimeOut, _) if !role.mark?.is_in_doubt() => {
                let part = self.role_mut(seat).part.as_mut()?;
                part.call_off();
                part.give_by(Duration::ZERO);
            }
            (Event::Pledge, _) if role.mark?.can_pledge(seat.1) && !role.is_pledged => {
                self.role_mut(seat).part.as_mut()?.pledge();
                self.role_mut(seat).is_pledged = true;
            }
            _ => return None,
        }
        Some(())
    }

    fn permit(&mut self, seat: Seat, order: Order) -> bool {
        let Some(mark) = &mut self.role_mut(seat).mark else { return false };
        let cell = Arc::new(Cell((*mark).into()));
        let is_permitted = Marker::new(seat.id(), cell.clone()).permit(&order).is_ok();
        *mark = cell.get();
        is_permitted
    }

    /// The seat's mark, and what its part wants done.
    pub fn due(&self, seat: Seat) -> Option<(Mark, Action)> {
        let (mark, mut part) = (self.role(seat).mark?, self.role(seat).part.clone()?);
        let condition = match self.processes[self.host(seat)] {
            None => Condition::Gone,
            Some(Process::Owner) if mark.is_final() => Condition::Free,
            Some(Process::Whole | Process::Ordered) => Condition::Verified,
            Some(Process::Broken) => Condition::Broken,
            Some(_) => Condition::Engaged,
        };
        Some((mark, part.next(condition, mark, Duration::ZERO)))
    }

    pub fn perform(&mut self, seat: Seat, action: Action) -> Option<()> {
        let host = self.host(seat);
        match action {
            Action::Mark(mark) => self.role_mut(seat).mark = Some(mark),
            Action::Resume => {
                self.permit(seat, Order::Unseal(seat.id())).then_some(())?;
                self.processes[host] = Some(Process::Owner);
            }
            Action::Run(_) if self.processes[host] == Some(Process::Whole) => {
                self.processes[host] = Some(Process::Ordered);
            }
            Action::Save if self.role(seat).has_file => {
                self.role_mut(seat).mark = Some(Mark::Saved)
            }
            Action::Save => self.role_mut(seat).has_file = true,
            Action::Reopen => self.reopen(seat)?,
            Action::End => self.processes[host] = None,
            Action::Done => self.role_mut(seat).part = None,
            _ => return None,
        }
        Some(())
    }

    /// What the host would say now.
    pub fn word(&self, seat: Seat) -> Option<Word> {
        let role = self.role(seat);
        let Some(mark) = role.mark else {
            let mark = if role.has_file { Mark::Saved } else { Mark::NoTrace };
            return role.is_barred.then_some(Word { finished: true, ..mark.into() });
        };
        let died = role.has_died && mark.is_loss(seat.1, || false);
        let word = Word { died, finished: role.part.is_none(), ..mark.into() };
        Some(if role.is_pledged { word.with_pledge(seat.1) } else { word })
    }

    /// From now on its word may arrive at any time, again and again, or never.
    pub fn speak(&mut self, seat: Seat) {
        if let Some(word) = self.word(seat).filter(|word| *word != Mark::Open.into()) {
            self.role_mut(seat).said.insert(word);
        }
    }

    /// Makes one state of those that differ only in what no part will read again.
    pub fn drop_what_is_unread(&mut self) {
        let is_over = |it: &Role| {
            it.is_barred || it.mark.is_some_and(|mark| mark.is_final() || it.part.is_none())
        };
        for seat in self.seats() {
            if is_over(self.role(seat)) {
                let role = self.role_mut(seat);
                role.part = role.part.take().map(|_| Part::new(seat.1));
                let other = self.role_mut(seat.other());
                other.said = Words::default();
                other.has_died &= !other.mark.is_some_and(Mark::is_final);
                // A source that takes its seal back must still know.
                let is_sealed = self.role(Seat(seat.0, Side::Source)).mark == Some(Mark::Frozen);
                self.attempts[seat.0].is_state_sent &= seat.1 == Side::Source || is_sealed;
                self.attempts[seat.0].was_state_forgotten = false;
            }
        }
    }

    /// Drops the marks of an attempt that both hosts are done with, and says whether it is one.
    pub fn forget_if_settled(&mut self, attempt: usize) -> bool {
        let roles = &mut self.attempts[attempt].roles;
        let is_settled =
            roles.iter().all(|it| it.part.is_none() && (it.is_barred || it.mark.is_some()));
        for role in roles.iter_mut().filter(|_| is_settled) {
            *role = Role { has_file: role.has_file, is_barred: true, ..Role::default() };
        }
        is_settled
    }

    pub fn start(&mut self, host: usize) {
        self.processes[host] = Some(Process::Owner);
    }

    pub fn kill(&mut self, host: usize) -> Option<()> {
        self.processes[host].take()?;
        self.change_roles(host, |role, _| role.has_died = role.mark.is_some());
        Some(())
    }

    pub fn restart_daemon(&mut self, host: usize) {
        self.change_roles(host, |role, side| {
            let Some(part) = &mut role.part else { return };
            *part = Part::new(side);
            part.call_off();
            if role.is_pledged {
                part.pledge();
            }
        });
    }

    /// A prepare names its boot, so none is served afterwards.
    pub fn cut_power(&mut self, host: usize) {
        self.processes[host] = None;
        self.change_roles(host, |role, _| {
            let Role { has_file, said, .. } = *role;
            *role = Role { has_file, said, is_barred: true, ..Role::default() };
        });
    }

    fn change_roles(&mut self, host: usize, change: impl Fn(&mut Role, Side)) {
        for seat in self.seats() {
            if self.host(seat) == host {
                change(self.role_mut(seat), seat.1);
            }
        }
    }
}
