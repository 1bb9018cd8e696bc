//! What hosts ask of a controller about their attempts.

use std::time::Duration;

use stillpoint_api::{Code, Problem, Result};
use stillpoint_handoff::{AttemptId, GuestId, Mark, Side, Word};
use stillpoint_protocol::{Attempt, CopyReport, Inventory, Report, Signed, Statement};
use stillpoint_state::key::Key;
use stillpoint_state::records::{AttemptRecord, Life};
use stillpoint_state::view::View;
use tokio::time::Instant;

use super::TICKETS;
use super::adopt::{RESTARTED, awaits_adoption};
use super::endings::side_of_ending;
use crate::Controller;

/// Longer than the ledger may take to answer.
const SEEN_WITHIN: Duration = Duration::from_secs(60);

/// A source that is refused tries every other controller, so it is kept waiting for a while.
const ADOPTED_WITHIN: Duration = Duration::from_millis(500);

fn side_of(host: &str, attempt: &Attempt) -> Result<Side> {
    let side = Side::BOTH.into_iter().find(|side| side.host(&attempt.ticket) == host);
    side.ok_or_else(|| Problem::new(Code::Forbidden, format!("{host} has no part in this attempt")))
}

/// Whether the word is of an attempt and a guest that have been trimmed. It tells of nothing that
/// its host's inventory would not.
fn is_outdated(view: &View, attempt: &Attempt, word: Word) -> bool {
    let is_unknown = !view.attempts.contains_key(&attempt.ticket.attempt)
        && !view.guests.contains_key(&attempt.guest.id);
    is_unknown && view.has_all_answers() && word.finished && !word.died && word.mark != Mark::Saved
}

/// Whether the guest has since left this side's copy, or been deleted. None if it has no record.
fn has_gone_on(view: &View, attempt: &Attempt, side: Side) -> Option<bool> {
    let there = attempt.ticket.generation + u64::from(side == Side::Destination);
    view.guests.get(&attempt.guest.id).map(|it| it.life == Life::Deleted || it.generation > there)
}

/// What the ledger may tell the other host of this one.
pub(super) fn word_to_pass_on(view: &View, record: &AttemptRecord, side: Side) -> Option<Word> {
    record.decision.word_to_pass_on(side, has_gone_on(view, &record.attempt, side) == Some(true))
}

impl Controller {
    /// False if the ledger does not have the attempt. Another controller may just have recorded it.
    async fn knows(&self, id: AttemptId) -> Result<bool> {
        let knows = |view: &View| view.attempts.contains_key(&id);
        if knows(&self.store.view()) {
            return Ok(true);
        }
        // A view that lags shows the recording long before it has caught up.
        let shown = self.store.wait_for(Key::Attempt(id), Instant::now() + SEEN_WITHIN, knows);
        tokio::select! {
            biased;
            true = shown => Ok(true),
            synced = self.store.sync() => synced.map(|()| knows(&self.store.view())),
        }
    }

    /// Lets a source stop its guest. The controller that recorded the attempt waits for no view.
    pub(crate) async fn clear_attempt(&self, host: &str, attempt: &Attempt) -> Result<()> {
        let id = attempt.ticket.attempt;
        if side_of(host, attempt)? != Side::Source {
            return Err(Problem::new(Code::Forbidden, "only the source asks for clearance"));
        }
        self.check_keeps_its_power(&self.store.view(), &attempt.ticket.to)?;
        if self.clear_unseen(attempt).await? {
            return Ok(());
        }
        self.knows(id).await?;
        let awaits =
            |view: &View| view.attempts.get(&id).is_some_and(|it| awaits_adoption(view, it));
        if awaits(&self.store.view()) {
            let until = Instant::now() + ADOPTED_WITHIN;
            self.store.wait_for(Key::Attempt(id), until, |view| !awaits(view)).await;
        }
        let mut tried = None;
        let cleared = self.store.transact_urgently(|edit| {
            let (incarnation, mut is_cleared) = (edit.view.incarnation, false);
            let record = edit.view.attempts.get(&id);
            if awaits(edit.view) {
                return Err(Problem::unsent("the ledger has restarted, and is asking both hosts"));
            }
            if record.is_none_or(|record| record.decision.is_orphan(incarnation)) {
                return Err(Problem::new(Code::TooLate, RESTARTED));
            }
            // An earlier term may have aborted it then, and the source's timer may be a little behind.
            let late = record
                .filter(|it| !self.is_of_this_term(it) && self.expires_at(it) <= Instant::now());
            if let Some(record) = late {
                let reason = match record.inherited {
                    true => {
                        "etcd has had an election, and its deadline has come by the wall clock \
                         of a restarted controller"
                    }
                    false => "it did not finish within its deadline",
                };
                return Err(Problem::new(Code::TooLate, reason));
            }
            let clear =
                |record: &mut AttemptRecord| is_cleared = record.decision.clear(incarnation);
            self.amend_latest(edit, attempt, &mut tried, clear)?;
            is_cleared.then_some(()).ok_or_else(|| Problem::new(Code::TooLate, "it was called off"))
        });
        cleared.await
    }

    pub(crate) async fn note_report(
        &self,
        host: &str,
        attempt: &Attempt,
        signed: Option<Signed<Attempt>>,
        report: &Report,
    ) -> Result<()> {
        let (id, side) = (attempt.ticket.attempt, side_of(host, attempt)?);
        let is_signed = || {
            let signed = signed.and_then(|signed| self.config.key.verify(TICKETS, &signed));
            signed.as_ref() == Some(attempt)
        };
        if !self.knows(id).await? && !is_signed() {
            return Err(Problem::new(Code::Forbidden, "no controller has signed this attempt"));
        }
        if is_outdated(&self.store.view(), attempt, report.statement.word) {
            return Ok(());
        }
        match side_of_ending(report.statement.word) == Some(side) {
            true => self.take_ending(attempt, side, report).await,
            false => self.record_words(attempt, &[(side, report)]).await,
        }
    }

    /// Of a host's report that another controller has passed on.
    pub(crate) async fn note_ending(&self, attempt: &Attempt, report: &Report) -> Result<()> {
        let is_known = self.knows(attempt.ticket.attempt).await?;
        match side_of_ending(report.statement.word).filter(|_| is_known) {
            Some(side) => self.record_ending(attempt, side, report).await,
            None => Err(Problem::new(Code::Forbidden, "that is not the end of a recorded move")),
        }
    }

    /// Those of a host's attempts that it may give back to the ledger.
    pub(crate) fn forgotten_attempts(&self, host: &str, all: &[Signed<Attempt>]) -> Vec<Attempt> {
        let is_new =
            |attempt: Attempt| !self.store.view().attempts.contains_key(&attempt.ticket.attempt);
        let new = all.iter().filter(|signed| signed.unverified().is_some_and(is_new));
        let signed = new.filter_map(|signed| self.config.key.verify(TICKETS, signed));
        signed.filter(|attempt| side_of(host, attempt).is_ok()).collect()
    }

    /// Those of a host's guests that the ledger has elsewhere, and whose ticket shows how they came.
    pub(crate) fn proven_arrivals(&self, host: &str, inventory: &Inventory) -> Vec<GuestId> {
        let is_news = |Attempt { guest, ticket }: Attempt| {
            let has = |copy: &CopyReport| {
                (copy.guest.id, copy.generation) == (guest.id, ticket.generation + 1)
            };
            let is_elsewhere =
                self.store.view().guests.get(&guest.id).is_some_and(|it| it.host != host);
            is_elsewhere && ticket.to == host && inventory.copies.iter().any(has)
        };
        let news =
            inventory.arrivals.iter().filter(|signed| signed.unverified().is_some_and(is_news));
        news.filter_map(|signed| Some(self.config.key.verify(TICKETS, signed)?.guest.id)).collect()
    }

    /// Carries a host's word to the other, and brings the answer back. It needs no ledger, unless that
    /// host has no trace.
    pub(crate) async fn relay_word(
        &self,
        host: &str,
        attempt: Attempt,
        statement: Statement,
        budget: Duration,
    ) -> Result<Report> {
        let side = side_of(host, &attempt)?.other();
        let recorded = |read: fn(&View, &AttemptRecord, Side) -> Option<Word>| {
            let view = self.store.view();
            let record = view.attempts.get(&attempt.ticket.attempt);
            record.filter(|record| record.attempt == attempt).and_then(|it| read(&view, it, side))
        };
        // Such a word needs the source itself as its witness.
        let is_revival = statement.word.mark == Mark::Revived;
        if let Some(word) = recorded(word_to_pass_on).filter(|word| word.finished && !is_revival) {
            return Ok(Report::of(word));
        }
        let other = side.host(&attempt.ticket);
        let is_retired = self.store.view().host_is(other, |it| it.intent.retired);
        let peer = self.store.view().hosts.get(other).and_then(|it| it.peer());
        let answer = match peer {
            _ if is_retired || self.has_lost_power_in(&attempt, side).await => {
                Ok(Report::finished(Mark::NoTrace))
            }
            Some(peer) => {
                let to = self.host_client(&peer, budget.mul_f64(0.75));
                to.question(attempt.clone(), side, Some(statement), false, None).await
            }
            None => return Err(Problem::unsent("the other host has not reported")),
        };
        match answer {
            // What it told the ledger before it lost its marks may let the asker's copy go on.
            Ok(answer) if answer.statement.word.mark == Mark::NoTrace => {
                self.store.sync().await?;
                let earlier = recorded(|_, record, side| record.decision.word(side));
                Ok(Report::of(answer.statement.word.merged_with(earlier)))
            }
            answer => answer.or_else(|it| recorded(word_to_pass_on).map(Report::of).ok_or(it)),
        }
    }

    /// Those of a host's attempts whose marks nobody needs any more.
    pub(crate) async fn settled_among(&self, mut ids: Vec<AttemptId>) -> Result<Vec<AttemptId>> {
        self.caught_up().await?;
        let view = self.store.view();
        ids.retain(|id| view.attempts.get(id).is_none_or(|record| record.decision.is_settled()));
        Ok(ids)
    }
}
