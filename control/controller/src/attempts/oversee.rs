//! Watches over an attempt: calls it off when it cannot succeed, gives it an outcome by its
//! deadline, and closes it if its guest went on at neither host.

use std::time::Duration;

use stillpoint_api::{Code, HostState, Result, Span};
use stillpoint_handoff::{AttemptId, GuestId, Mark, Side};
use stillpoint_protocol::Peer;
use stillpoint_runstate::moves_of;
use stillpoint_state::alarm::Alarm;
use stillpoint_state::attempts::rules::amend;
use stillpoint_state::attempts::terms::LEAST_MARGIN;
use stillpoint_state::drains::record::Ending;
use stillpoint_state::key::Key;
use stillpoint_state::records::{AttemptRecord, GuestRecord, Life, Terms};
use stillpoint_state::store::Edit;
use stillpoint_state::view::{Stored, View};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::adopt::{RESTARTED, awaits_adoption};
use super::bring_back::has_saved_guest;
use super::question::QUESTION_BUDGET;
use crate::Controller;

pub(super) const CHECK_BUDGET: Duration = Duration::from_millis(500);
pub(super) const RETRY_AFTER: Duration = Duration::from_millis(100);

/// A destination that has restarted, and has no part in the attempt by then, has lost it.
const PREPARE_WITHIN: Duration = Duration::from_secs(1);

/// The deadline of an attempt that was rebuilt from a host's word, which does not give one.
const REBUILT_DEADLINE: Duration = Duration::from_secs(3);

const AUDIT_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// Why an attempt must end, and whose fault that is.
pub(super) type Grounds = (String, Option<Side>);

fn grounds_to_call_off(view: &View, record: &Stored<AttemptRecord>) -> Option<Grounds> {
    let may_go_on = !record.decision.is_orphan(view.incarnation) || awaits_adoption(view, record);
    let terms = record.terms.as_ref().filter(|_| may_go_on);
    let Some(terms) = terms else { return Some((RESTARTED.into(), None)) };
    for side in [Side::Destination, Side::Source] {
        let host = &view.hosts[record.host(side)];
        let trouble = match host.state() {
            HostState::Retired => "was retired",
            HostState::Silent => "went silent",
            HostState::Fenced => "is off",
            HostState::Up if record.decision.has_finished(side) => "has lost its copy",
            HostState::Up => continue,
        };
        return Some((format!("{} {trouble}", host.name), Some(side)));
    }
    let drain = terms.drain.and_then(|id| view.drains.get(&id));
    let guest = view.guests.get(&record.attempt.guest.id);
    let reason = if drain.is_some_and(|drain| drain.ended == Some(Ending::Cancelled)) {
        "the drain was cancelled".to_owned()
    } else if guest.is_none_or(|guest| guest.life == Life::Deleted) {
        "the guest was deleted".to_owned()
    } else if terms.deadline <= LEAST_MARGIN {
        let (deadline, margin) = (Span(terms.deadline), Span(LEAST_MARGIN));
        format!(
            "it did not finish within its deadline of {deadline}, of which an outcome needs {margin}"
        )
    } else if Instant::now() >= terms.abort_at(record.since) {
        format!("it did not finish within its deadline of {}", Span(terms.deadline))
    } else {
        return None;
    };
    Some((reason, None))
}

/// Of a stranded attempt's guest: whether it is lost, with no later move. None until its source has
/// been audited, and while the guest may be on a host that has not answered.
pub fn is_lost(view: &View, record: &AttemptRecord) -> Option<bool> {
    let guest = view.guests.get(&record.attempt.guest.id);
    let ticket = record.ticket();
    if guest.is_some_and(|guest| has_been_lost(view, record, guest)) {
        return Some(true);
    }
    // A record from an old disk lacks the moves before this one, so it may name any host.
    let may_turn_up =
        |guest: &GuestRecord| guest.host == ticket.from || guest.generation < ticket.generation;
    // A lost guest is recorded on the host that has its saved copy, which may be the destination.
    match guest.filter(|guest| guest.generation <= ticket.generation) {
        Some(guest) if guest.life == Life::Live && may_turn_up(guest) => None,
        Some(guest) if guest.life == Life::Lost => view.is_lost(guest).then_some(true),
        Some(guest) if guest.life == Life::Deleted => Some(guest.was_lost),
        _ => Some(false),
    }
}

/// Whether the attempt cost a guest that has been recovered or deleted before it was closed.
fn has_been_lost(view: &View, record: &AttemptRecord, guest: &GuestRecord) -> bool {
    let (decision, began_at) = (&record.decision, record.ticket().generation);
    let recoveries = |generation| generation - moves_of(generation);
    let is_latest = !decision.is_orphan(view.incarnation)
        || moves_of(guest.generation) <= moves_of(began_at) + 1;
    let was_lost = Side::BOTH.iter().any(|side| decision.mark(*side) == Some(Mark::Saved))
        || decision.word(Side::Source).is_some_and(|word| word.died);
    is_latest
        && (recoveries(guest.generation) > recoveries(began_at)
            || guest.life == Life::Deleted && was_lost)
}

fn was_deleted_on_source(view: &View, record: &AttemptRecord) -> bool {
    let ticket = record.ticket();
    // A record from an old disk may lack the move, and have taken the deletion from another host.
    !record.decision.is_orphan(view.incarnation)
        && view.guests.get(&record.attempt.guest.id).is_some_and(|it| {
            (it.life, &it.host, it.generation) == (Life::Deleted, &ticket.from, ticket.generation)
        })
}

fn close(view: &View, record: &mut AttemptRecord, has_lost_nothing: bool) {
    if let Some(is_lost) = is_lost(view, record) {
        if !is_lost && was_deleted_on_source(view, record) {
            record.decision.close_on_source();
        } else if record.is_noted_kept {
            record.decision.close_as_kept();
        }
        match has_lost_nothing || record.is_barred {
            true => record.decision.close(is_lost, view.incarnation),
            false => record.decision.close_in_doubt(is_lost),
        }
    }
}

pub(super) enum Duty {
    CallOff(Grounds),
    AbortUncleared,
    Adopt,
    /// Ask the source whether an election can have lost its clearance.
    Carry {
        source: Peer,
        abort_at: Instant,
    },
    Vouch,
    Close {
        asks_witness: bool,
    },
    /// Ask this run of the host's daemon whether it has its part. The daemon has restarted, perhaps
    /// before the attempt began; or the starter is gone, and may not have told it.
    Check {
        side: Side,
        peer: Peer,
        boot: u64,
        abort_at: Instant,
    },
    Amend(fn(&View, &mut AttemptRecord)),
    /// Give the hosts this long to answer, and then have one of them decide.
    Expire(Duration),
    Audit(String, GuestId),
    WaitUntil(Instant),
}

/// What an attempt's hosts need not be asked again.
#[derive(Default)]
pub(super) struct Asked {
    /// These runs of their daemons have their parts.
    checked: Vec<(Side, u64)>,
    may_be_cleared: bool,
}

impl Controller {
    /// Whether this controller looks after the attempt now.
    pub(super) fn attends(&self, view: &View, record: &Stored<AttemptRecord>) -> bool {
        self.oversees(view, record)
            || record.is_undecided() && self.overdue_at(view, record) <= Instant::now()
    }

    /// When every controller steps in, in case the one that oversees the attempt is cut off.
    fn overdue_at(&self, view: &View, record: &Stored<AttemptRecord>) -> Instant {
        let Some(terms) = &record.terms else { return record.since + REBUILT_DEADLINE };
        let due = match record.decision.is_over() && self.stands_in_for_outsider(view, record) {
            true => self.expires_at(record),
            false => terms.abort_at(record.since),
        };
        due + terms.margin() / 4
    }

    /// Aborts an attempt that it knows was never cleared. Of any other, the hosts decide.
    pub(crate) async fn call_off(&self, id: AttemptId, grounds: &Grounds) -> Result<()> {
        self.call_off_and_log(id, grounds, None).await
    }

    /// The `event` is logged only if it is this call that calls the attempt off.
    pub(super) async fn call_off_and_log(
        &self,
        id: AttemptId,
        (reason, blame): &Grounds,
        event: Option<stillpoint_api::LogEvent>,
    ) -> Result<()> {
        let call_off = |view: &View, record: &mut AttemptRecord| {
            if !record.decision.is_over() {
                // A ledger with terms must be asked for its term after the call-off.
                match self.store.term().is_none()
                    && self.would_abort_last(view, &view.attempts[&id])
                {
                    true => record.decision.call_off(view.incarnation),
                    false => record.decision.ask_hosts_to_end(),
                }
                record.explain(Some(reason));
                record.blame = *blame;
            }
        };
        let written = self.store.transact(|edit| {
            event.iter().for_each(|event| edit.log(event.clone()));
            self.amend_in(edit, id, call_off)
        });
        written.await?;
        self.abort_uncleared(id).await
    }

    pub(crate) async fn amend_known(
        &self,
        id: AttemptId,
        change: impl Fn(&View, &mut AttemptRecord),
    ) -> Result<()> {
        self.store.transact(|edit| self.amend_in(edit, id, &change)).await
    }

    fn amend_in(
        &self,
        edit: &mut Edit,
        id: AttemptId,
        change: impl Fn(&View, &mut AttemptRecord),
    ) -> Result<()> {
        let view = edit.view;
        let Some(record) = view.attempts.get(&id) else { return Ok(()) };
        amend(edit, &record.attempt, self.wall_ms(), |record| change(view, record))
    }

    /// Asks both hosts, since a recorded word may be old. If that gives no outcome, one that has
    /// answered is asked to pledge one.
    async fn expire(&self, id: AttemptId, patience: Duration) -> Result<()> {
        let asked_in = self.store.view().incarnation;
        let ask = |side| self.refresh_word(id, side, patience);
        // The others must not wait for a vouch while this one waits for a silent host.
        let learn_term = async {
            self.learn_term().await?;
            self.vouch(id).await
        };
        let (source, destination, term) =
            tokio::join!(biased; ask(Side::Source), ask(Side::Destination), learn_term);
        term?;
        // An abort comes first, since it takes nothing from a source that is well.
        let answers = [(Side::Destination, destination?), (Side::Source, source?)];
        let expire = |view: &View, record: &mut AttemptRecord| {
            if view.incarnation == asked_in {
                let was_undecided = record.is_undecided();
                record.decision.expire();
                if was_undecided && !record.is_undecided() {
                    self.ruled_out.note(id, Side::Destination);
                }
                for (side, _) in answers.into_iter().filter(|(_, has_answered)| *has_answered) {
                    if self.may_appoint(view, record, side) {
                        self.ruled_out.note(id, side.other());
                        record.decision.appoint(side, asked_in);
                    }
                }
            }
        };
        self.amend_known(id, expire).await?;
        for (side, _) in answers {
            let awaits = |it: &Stored<AttemptRecord>| it.decision.awaits_pledge(side);
            if self.store.view().attempts.get(&id).is_some_and(awaits) {
                self.refresh_word(id, side, QUESTION_BUDGET).await?;
            }
        }
        Ok(())
    }

    pub(crate) async fn oversee(&self, id: AttemptId, alarm: &Alarm) {
        let (not_yet, may_come_back) = oneshot::channel();
        let bring_back = async {
            let _ = may_come_back.await;
            self.bring_back(id).await;
        };
        tokio::join!(biased; self.do_duties(id, alarm, Some(not_yet)), bring_back);
    }

    /// A saved guest is brought back once `not_yet` is dropped.
    async fn do_duties(
        &self,
        id: AttemptId,
        alarm: &Alarm,
        mut not_yet: Option<oneshot::Sender<()>>,
    ) {
        let mut asked = Asked::default();
        while let Some(duty) = self.next_duty(id, &asked) {
            let done = match duty {
                Duty::WaitUntil(until) => {
                    alarm.sleep_until(until).await;
                    continue;
                }
                Duty::CallOff(grounds) => self.call_off(id, &grounds).await,
                Duty::AbortUncleared => self.abort_uncleared(id).await,
                Duty::Carry { source, abort_at } => {
                    let left = || abort_at.saturating_duration_since(Instant::now());
                    match self.carry(id, &source, CHECK_BUDGET.min(left())).await {
                        Ok(is_carried) => asked.may_be_cleared = !is_carried,
                        Err(_) => alarm.sleep(RETRY_AFTER.min(left())).await,
                    }
                    continue;
                }
                Duty::Adopt => match self.adopt(id).await {
                    Err(_) if self.is_due_by_its_date(id) => {
                        self.call_off(id, &(RESTARTED.into(), None)).await
                    }
                    adopted => adopted,
                },
                Duty::Vouch => self.vouch(id).await,
                Duty::Close { asks_witness } => {
                    if asks_witness && self.ask_witness(id).await.is_err()
                        || self.learn_term().await.is_err()
                    {
                        alarm.sleep(AUDIT_AGAIN_AFTER).await;
                        continue;
                    }
                    let close = |view: &View, record: &mut AttemptRecord| {
                        if asks_witness || !record.decision.awaits_witness() {
                            close(view, record, self.has_lost_no_clearance(record));
                        }
                    };
                    self.amend_known(id, close).await
                }
                Duty::Amend(change) => self.amend_known(id, change).await,
                Duty::Expire(patience) => {
                    let expired = self.expire(id, patience).await;
                    // The only host that could decide may be down, and refuse at once.
                    if expired.is_ok()
                        && matches!(self.next_duty(id, &asked), Some(Duty::Expire(_)))
                    {
                        alarm.sleep(patience).await;
                    }
                    expired
                }
                Duty::Audit(source, guest) => {
                    self.suspect(&source);
                    let is_found_out = |view: &View| {
                        view.attempts.get(&id).is_none_or(|record| is_lost(view, record).is_some())
                    };
                    let until = Instant::now() + AUDIT_AGAIN_AFTER;
                    if !self.store.wait_for(Key::Guest(guest), until, is_found_out).await {
                        // The attempt may wait for a bystander, which its saved guest need not.
                        not_yet.take_if(|_| has_saved_guest(&self.store.view(), id));
                    }
                    continue;
                }
                Duty::Check { side, peer, boot, abort_at } => {
                    let left = || abort_at.saturating_duration_since(Instant::now());
                    match self.host_client(&peer, CHECK_BUDGET.min(left())).progress(id).await {
                        Err(problem) if problem.code != Code::Unreachable => {
                            let host = if side == Side::Source { "source" } else { "destination" };
                            let reason = format!(
                                "its {host} restarted, or its controller stopped before starting it"
                            );
                            self.call_off(id, &(reason, None)).await
                        }
                        Err(_) if self.is_due_by_its_date(id) => {
                            let reason = "it did not finish within its deadline".to_owned();
                            self.call_off(id, &(reason, None)).await
                        }
                        Err(_) => {
                            alarm.sleep(RETRY_AFTER.min(left())).await;
                            continue;
                        }
                        Ok(_) => {
                            if side == Side::Source {
                                self.check_date(id, &peer, CHECK_BUDGET.min(left())).await;
                            }
                            asked.checked.push((side, boot));
                            continue;
                        }
                    }
                }
            };
            if done.is_err() {
                alarm.sleep(RETRY_AFTER).await;
            }
        }
    }

    /// Whether an inherited attempt cannot wait for one more check. Its source keeps the deadline, but
    /// one that does not answer may never have been told. So the wall clock must do.
    fn is_due_by_its_date(&self, id: AttemptId) -> bool {
        let view = self.store.view();
        let Some(record) = view.attempts.get(&id).filter(|it| it.inherited) else { return false };
        let age = record.age(self.wall_ms(), record.since.elapsed()) + RETRY_AFTER + CHECK_BUDGET;
        record.terms.as_ref().is_some_and(|terms| age + terms.margin() >= terms.deadline)
    }

    fn next_duty(&self, id: AttemptId, asked: &Asked) -> Option<Duty> {
        let view = self.store.view();
        self.duty(&view, view.attempts.get(&id)?, asked)
    }

    pub(super) fn duty(
        &self,
        view: &View,
        record: &Stored<AttemptRecord>,
        asked: &Asked,
    ) -> Option<Duty> {
        if !self.attends(view, record) {
            // Its source may yet pass to this controller, which nothing would then wake.
            if record.decision.is_stranded() {
                return Some(Duty::WaitUntil(Instant::now() + AUDIT_AGAIN_AFTER));
            }
            return record.is_undecided().then(|| Duty::WaitUntil(self.overdue_at(view, record)));
        }
        if self.is_abort_due(view, record) {
            return Some(Duty::AbortUncleared);
        }
        if record.decision.is_stranded() {
            // Neither host has more to say, so what they have said must do.
            let mut expired = record.decision.clone();
            expired.expire();
            if !record.is_undecided() && expired != record.decision {
                return Some(Duty::Amend(|_, record| record.decision.expire()));
            }
            return Some(match is_lost(view, record) {
                Some(_) => Duty::Close { asks_witness: record.decision.awaits_witness() },
                None => Duty::Audit(record.ticket().from.clone(), record.attempt.guest.id),
            });
        }
        if !record.is_undecided() {
            return None;
        }
        if record.decision.is_over() {
            return self.duty_once_called_off(view, record);
        }
        match grounds_to_call_off(view, record) {
            Some(grounds) => Some(Duty::CallOff(grounds)),
            None if awaits_adoption(view, record) => Some(Duty::Adopt),
            None => Some(self.duty_in_flight(view, record, record.terms.as_ref()?, asked)),
        }
    }

    /// The wall clock counts only for an attempt that this controller did not see begin.
    pub(super) fn age_of(&self, record: &Stored<AttemptRecord>) -> Duration {
        let seen = record.since.elapsed();
        if record.inherited { record.age(self.wall_ms(), seen) } else { seen }
    }

    /// When its outcome is due. If the wall clock is wrong, one host's word counts early.
    pub(super) fn expires_at(&self, record: &Stored<AttemptRecord>) -> Instant {
        let Some(terms) = &record.terms else { return record.since + REBUILT_DEADLINE };
        let unseen = self.age_of(record).saturating_sub(record.since.elapsed());
        record.since + terms.deadline.saturating_sub(terms.margin() + unseen)
    }

    fn duty_once_called_off(&self, view: &View, record: &Stored<AttemptRecord>) -> Option<Duty> {
        let expires_at = self.expires_at(record);
        let patience = match &record.terms {
            None => CHECK_BUDGET,
            Some(terms) if self.age_of(record) < terms.deadline => terms.margin() / 4,
            // Once the deadline has been missed, haste gains nothing.
            Some(_) => QUESTION_BUDGET,
        };
        if Instant::now() < expires_at {
            return Some(Duty::WaitUntil(expires_at));
        }
        if !self.oversees(view, record) {
            self.wake_questions(view, record);
        }
        let mut expired = record.decision.clone();
        expired.expire();
        let may_appoint = |side| self.may_appoint(view, record, side);
        if !self.vouches_due(record, self.store.term()).is_empty() && !record.is_barred {
            Some(Duty::Vouch)
        } else if expired.verdict().is_some() || Side::BOTH.into_iter().any(may_appoint) {
            Some(Duty::Expire(patience))
        } else {
            let barred = record.terms.as_ref().filter(|_| record.cannot_stop_its_guest());
            let abort_at = barred.map(|terms| terms.abort_at(record.since));
            let turn = self.wait_as_outsider(record).map(|left| Instant::now() + left);
            abort_at.into_iter().chain(turn).min().map(Duty::WaitUntil)
        }
    }

    fn duty_in_flight(
        &self,
        view: &View,
        record: &Stored<AttemptRecord>,
        terms: &Terms,
        asked: &Asked,
    ) -> Duty {
        let abort_at = terms.abort_at(record.since);
        let is_launching = self.launching.lock().contains(&record.ticket().attempt);
        let launched_here = self.started(record) && !record.inherited;
        let told = [
            (Side::Source, launched_here.then_some(terms.source_boot)),
            (Side::Destination, Some(terms.destination_boot)),
        ];
        // A host that has yet to be told has no part either.
        let prepared_by = record.since + PREPARE_WITHIN;
        let awaits_prepare = is_launching && Instant::now() < prepared_by;
        let is_told = |side| if side == Side::Source { !is_launching } else { !awaits_prepare };
        let check = told.into_iter().filter(|(side, _)| is_told(*side)).find_map(|(side, told)| {
            let host = &view.hosts[record.host(side)];
            let boot = host
                .boot()
                .filter(|boot| Some(*boot) != told && !asked.checked.contains(&(side, *boot)))?;
            Some(Duty::Check { side, peer: host.peer()?, boot, abort_at })
        });
        let until = if awaits_prepare { abort_at.min(prepared_by) } else { abort_at };
        let carry = || {
            (!asked.may_be_cleared && self.may_carry(record)).then_some(())?;
            Some(Duty::Carry { source: view.hosts[record.host(Side::Source)].peer()?, abort_at })
        };
        check.or_else(carry).unwrap_or(Duty::WaitUntil(until))
    }
}
