//! The controllers, and the real decision that they keep of each attempt.
//!
//! Without a decision, the model's ledger clears and calls off any attempt at any time.

use stillpoint_handoff::{Decision, Incarnation, Mark, Side, Word};

use super::world::{Attempt, Facts, Seat, World};

/// What a ledger is left with. Whatever else an old disk has, it can hear or decide again.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Disk {
    Whole,
    Empty,
    Recorded,
    Cleared,
}

impl World {
    pub fn current(&self) -> Incarnation {
        Incarnation(self.incarnation.into())
    }

    /// A ledger that may be wrong asks for any move of the guest, at any time.
    pub fn record(&mut self, to: usize, has_ledger: bool) -> Option<()> {
        let owner = &self.processes[self.owner()?];
        (owner.host != to).then_some(())?;
        self.attempts.push(Attempt {
            hosts: [owner.host, to],
            generation: owner.image?.authority.state().generation,
            boot: self.hosts[to].boot,
            source_boot: 0,
            is_prepared: false,
            has_said_never_began: false,
            is_noted_aborted: false,
            is_of_an_old_term: false,
            has_asked: false,
            is_overdue: false,
            may_pledge: [false; 2],
            stream: None,
            parcel: None,
            says_ready: false,
            says_reopening: false,
            roles: Default::default(),
            decision: has_ledger.then(|| Decision::pending(self.current())),
            facts: Facts::default(),
        });
        Some(())
    }

    pub fn ask_for_clearance(&mut self, seat: Seat) -> Option<()> {
        let current = self.current();
        let may_go_back = self.ledger_faults_left > 0;
        let Attempt { decision, is_of_an_old_term, has_asked, is_overdue, .. } =
            &mut self.attempts[seat.0];
        let is_orphan = decision.as_ref().is_some_and(|it| it.is_orphan(current));
        *has_asked |= may_go_back || *is_of_an_old_term || is_orphan;
        if decision.as_ref().is_some_and(|it| it.may_adopt(current)) {
            return Some(());
        }
        let is_cleared = !*is_overdue && decision.as_mut().is_none_or(|it| it.clear(current));
        let part = self.role_mut(seat).part.as_mut()?;
        part.is_cleared = is_cleared;
        if !is_cleared {
            part.rules.call_off();
        }
        Some(())
    }

    /// A cancel, a deadline, a silent host or a restart.
    pub fn call_off(&mut self, attempt: usize) -> Option<()> {
        let current = self.current();
        let Attempt { hosts, decision, is_of_an_old_term, is_overdue, .. } =
            &mut self.attempts[attempt];
        let decision = decision.as_mut()?;
        let had_outcome = decision.verdict().is_some();
        match is_of_an_old_term {
            true => decision.ask_hosts_to_end(),
            false => decision.call_off(current),
        }
        // Unless a host knows of it, a ledger that may go back aborts only at the deadline.
        let has_finished = |side| decision.has_finished(side);
        let knows = |side| has_finished(side) && !self.hosts[hosts[side as usize]].is_retired;
        let is_known =
            Side::BOTH.into_iter().any(knows) || Side::BOTH.into_iter().all(has_finished);
        let has_aborted = !had_outcome && decision.verdict().is_some();
        *is_overdue |= has_aborted && !is_known && self.ledger_faults_left > 0;
        Some(())
    }

    /// The source's daemon says that it has yet to ask for clearance.
    pub fn carry(&mut self, attempt: usize) -> Option<()> {
        let Attempt { roles: [source, _], is_of_an_old_term, has_asked, .. } =
            &mut self.attempts[attempt];
        (source.part.as_ref()?.is_own && !*has_asked).then(|| *is_of_an_old_term = false)
    }

    /// Both hosts answer a new incarnation, and their clocks show that the deadline has not come.
    pub fn adopt_copy(&mut self, attempt: usize) -> Option<()> {
        let current = self.current();
        let [source, destination] = Side::BOTH.map(|side| self.word(Seat(attempt, side)));
        let has_retired = self.has_retired(&self.attempts[attempt]);
        let Attempt { roles, decision, has_asked, is_overdue, is_of_an_old_term, .. } =
            &mut self.attempts[attempt];
        let are_timed = roles.iter().all(|role| role.part.as_ref().is_some_and(|it| it.is_own));
        (are_timed && !*is_overdue && !has_retired).then_some(())?;
        let is_adopted = decision.as_mut()?.adopt(current, [source?, destination?], *has_asked);
        is_adopted.then(|| *is_of_an_old_term = false)
    }

    pub fn hear_never_began(&mut self, attempt: usize) -> Option<()> {
        let Attempt { decision, has_said_never_began, .. } = &mut self.attempts[attempt];
        decision.as_mut().filter(|_| *has_said_never_began)?.never_began(Side::Destination);
        Some(())
    }

    pub fn hear_of_note(&mut self, attempt: usize) -> Option<()> {
        let Attempt { decision, is_noted_aborted, .. } = &mut self.attempts[attempt];
        decision.as_mut().filter(|_| *is_noted_aborted).map(Decision::prove_abort)
    }

    pub fn hear_of_revival(&mut self, attempt: usize) -> Option<()> {
        let word = self.word(Seat(attempt, Side::Source))?;
        let Attempt { decision, roles: [source, _], .. } = &mut self.attempts[attempt];
        let is_told = source.has_heard_revival || source.has_given && word.died_stopped();
        decision.as_mut().filter(|_| is_told).map(Decision::hear_of_revival)
    }

    pub fn is_over(&self, attempt: usize) -> bool {
        self.attempts[attempt].decision.as_ref().is_none_or(Decision::is_over)
    }

    pub fn expire(&mut self, attempt: usize) -> Option<()> {
        let decision = self.attempts[attempt].decision.as_mut();
        decision.filter(|it| it.is_over() && it.is_undecided()).map(Decision::expire)
    }

    pub fn appoint(&mut self, seat: Seat) -> Option<()> {
        let current = self.current();
        self.stand_by_ready(seat);
        let word = self.word(seat);
        // The time of the election, or the panel, can show that the other was never appointed.
        let may_have_lost_one =
            self.lost_writes_unnoticed && self.attempts[seat.0].may_pledge[seat.1.other() as usize];
        let decision = self.attempts[seat.0].decision.as_mut()?;
        if decision.is_orphan(current) || may_have_lost_one {
            // Only here does it matter that the host has answered this incarnation and term.
            decision.hear(seat.1, word?);
        }
        (!may_have_lost_one || decision.mark(seat.1) == Some(Mark::Open)).then_some(())?;
        decision.may_appoint(seat.1, current).then(|| decision.appoint(seat.1, current))?;
        self.attempts[seat.0].may_pledge[seat.1 as usize] = true;
        Some(())
    }

    /// What a controller tells the other host, without asking this one.
    pub fn recorded_word(&self, seat: Seat) -> Option<Word> {
        let has_gone_on = self.was_recovered || self.deleted_on.is_some();
        self.attempts[seat.0].decision.as_ref()?.word_to_pass_on(seat.1, has_gone_on)
    }

    /// It waits for as long as the source still has the guest.
    pub fn close(&mut self, attempt: usize) -> Option<()> {
        let Attempt { hosts: [source, _], generation, .. } = self.attempts[attempt];
        let owner = self.owner().map(|owner| &self.processes[owner]);
        let place = owner.and_then(|it| Some((it.host, it.image?.authority.state().generation)));
        (place != Some((source, generation)) || self.hosts[source].is_retired).then_some(())?;
        let is_lost = place.is_none() && self.deleted_on.is_none();
        let current = self.current();
        let decision = self.attempts[attempt].decision.as_ref()?;
        if decision.is_stranded() && decision.awaits_witness() && !self.hosts[source].is_retired {
            self.role_mut(Seat(attempt, Side::Source)).bears_no_witness = true;
            self.hear_of_revival(attempt);
            if self.attempts[attempt].roles[0].mark.is_none() {
                self.attempts[attempt].decision.as_mut()?.hear(Side::Source, Mark::NoTrace.into());
            }
        }
        let Attempt { decision, facts, is_noted_aborted, roles, .. } = &mut self.attempts[attempt];
        let decision = decision.as_mut()?;
        if facts.was_deleted_on_source && !decision.is_orphan(current) {
            decision.close_on_source();
        } else if *is_noted_aborted && roles[0].mark.is_none() && roles[0].went_on {
            decision.close_as_kept();
        }
        match self.lost_writes_unnoticed {
            true => decision.close_in_doubt(is_lost),
            false => decision.close(is_lost, current),
        }
        Some(())
    }

    /// Controllers speak for a retired host.
    pub fn retire(&mut self, host: usize) {
        self.hosts[host].is_retired = true;
        for attempt in &mut self.attempts {
            for side in Side::BOTH.into_iter().filter(|side| attempt.hosts[*side as usize] == host)
            {
                attempt.roles[side as usize].said.insert(Mark::NoTrace.into());
            }
        }
    }

    pub fn lose_writes(&mut self, disk: Disk, is_noticed: bool) -> Option<()> {
        self.ledger_faults_left = self.ledger_faults_left.checked_sub(1)?;
        let recorder = self.current();
        self.incarnation += u8::from(is_noticed);
        self.lost_writes_unnoticed |= !is_noticed;
        for Attempt { decision, facts, is_of_an_old_term, .. } in &mut self.attempts {
            let decision = decision.as_mut().filter(|_| !facts.is_released)?;
            let was_cleared = decision.is_cleared();
            *is_of_an_old_term |= !is_noticed;
            *decision = match disk {
                Disk::Whole => continue,
                Disk::Empty => Decision::rebuilt(),
                Disk::Recorded | Disk::Cleared => Decision::pending(recorder),
            };
            if disk == Disk::Cleared && was_cleared {
                decision.clear(recorder);
            }
        }
        Some(())
    }
}
