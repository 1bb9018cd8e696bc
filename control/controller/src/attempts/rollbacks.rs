//! What may be concluded from the lack of a clearance or of an arbiter in an attempt's record.
//!
//! etcd can lose writes unnoticed, even by a controller whose watch goes on, but only in an election.
//! Only those who made or heard of a write can then tell that it is missing. So the source speaks for
//! the clearance, and the controllers for the arbiter.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use stillpoint_api::Result;
use stillpoint_handoff::{AttemptId, Mark, Side};
use stillpoint_protocol::Peer;
use stillpoint_state::attempts::Panel;
use stillpoint_state::records::{AttemptRecord, Terms};
use stillpoint_state::view::{Stored, View};
use tokio::time::Instant;

use crate::Controller;

/// For how long after the deadline a panel vouches. An election takes less.
const VOUCH_WITHIN: Duration = Duration::from_secs(5);

/// By then no panel vouches any more, even if it dates the attempt a little later.
const OUTSIDERS_AFTER: Duration = Duration::from_secs(7);

const REMEMBER_FOR: Duration = Duration::from_secs(3600);

/// The sides whose pledge would contradict a write that this controller has tried at a deadline.
#[derive(Default)]
pub struct RuledOut(Mutex<BTreeMap<(AttemptId, Side), Instant>>);

impl RuledOut {
    pub(super) fn note(&self, id: AttemptId, side: Side) {
        let all = &mut *self.0.lock();
        all.retain(|_, since| since.elapsed() < REMEMBER_FOR);
        all.insert((id, side), Instant::now());
    }

    fn has(&self, id: AttemptId, side: Side) -> bool {
        self.0.lock().contains_key(&(id, side))
    }
}

fn panel_of(record: &AttemptRecord) -> Option<(&Terms, &Panel)> {
    record.terms.as_ref().and_then(|terms| Some((terms, terms.panel.as_deref()?)))
}

/// The latest term in which the record is known to have lost no clearance.
fn term_of_clearance(terms: &Terms) -> Option<u64> {
    terms.ledger_term.max(terms.carried_to)
}

impl Controller {
    pub(super) async fn learn_term(&self) -> Result<()> {
        match self.store.term() {
            Some(_) => self.store.sync().await,
            None => Ok(()),
        }
    }

    pub(super) fn is_of_this_term(&self, record: &AttemptRecord) -> bool {
        record.terms.as_ref().is_some_and(|terms| terms.ledger_term == self.store.term())
    }

    /// Whether no election can have lost a clearance, or anything that followed one.
    pub(super) fn has_lost_no_clearance(&self, record: &AttemptRecord) -> bool {
        record.terms.as_ref().is_some_and(|it| term_of_clearance(it) == self.store.term())
    }

    /// Whether an election may have lost the clearance of an attempt that is still wanted.
    pub(super) fn may_carry(&self, record: &Stored<AttemptRecord>) -> bool {
        record.terms.as_ref().is_some_and(|terms| term_of_clearance(terms) < self.store.term())
            && !record.decision.is_cleared()
            && Instant::now() < self.expires_at(record)
    }

    /// Carries the record into this term, if its source has yet to ask for clearance. The term is read
    /// first, so no earlier one can get that request. False if the source has asked.
    pub(super) async fn carry(
        &self,
        id: AttemptId,
        source: &Peer,
        budget: Duration,
    ) -> Result<bool> {
        let term = self.store.term();
        if self.host_client(source, budget).may_be_cleared(id).await? {
            return Ok(false);
        }
        let carry = |_: &View, record: &mut AttemptRecord| {
            record.terms.iter_mut().for_each(|it| it.carried_to = it.carried_to.max(term));
        };
        self.amend_known(id, carry).await.map(|()| true)
    }

    /// Whether it has been called off in time, as far as this controller knows the term.
    fn seems_uncleared(&self, view: &View, record: &AttemptRecord) -> bool {
        let decision = &record.decision;
        decision.is_over()
            && decision.is_undecided()
            && !decision.is_cleared()
            && !decision.is_orphan(view.incarnation)
            && self.has_lost_no_clearance(record)
    }

    /// Whether an abort would stay true even if the ledger lost it. A host must know of it, or the
    /// deadline must have come by a steady clock, which the source keeps by itself.
    pub(super) fn would_abort_last(&self, view: &View, record: &Stored<AttemptRecord>) -> bool {
        let has_finished = |side| record.decision.has_finished(side);
        let is_retired = |side| view.host_is(record.host(side), |host| host.intent.retired);
        Side::BOTH.into_iter().any(|side| has_finished(side) && !is_retired(side))
            || Side::BOTH.into_iter().all(has_finished)
            || record.terms.as_ref().is_some_and(|it| it.abort_at(record.since) <= Instant::now())
    }

    /// Whether [`abort_uncleared`](Self::abort_uncleared) has something to write.
    pub(super) fn is_abort_due(&self, view: &View, record: &Stored<AttemptRecord>) -> bool {
        let decision = &record.decision;
        match record.is_barred {
            true => {
                decision.verdict().is_none()
                    && !decision.is_cleared()
                    && self.would_abort_last(view, record)
            }
            false => self.seems_uncleared(view, record),
        }
    }

    /// The term is read after the call-off, which no clearance can follow.
    pub(super) async fn abort_uncleared(&self, id: AttemptId) -> Result<()> {
        let is_due =
            |view: &View| view.attempts.get(&id).is_some_and(|it| self.is_abort_due(view, it));
        if !is_due(&self.store.view()) {
            return Ok(());
        }
        self.learn_term().await?;
        let abort = |view: &View, record: &mut AttemptRecord| match is_due(view) {
            true if self.would_abort_last(view, &view.attempts[&id]) => {
                record.decision.prove_abort()
            }
            true => record.is_barred = true,
            false => {}
        };
        self.amend_known(id, abort).await
    }

    /// A ledger of a later term may have lost the other host's pledge. There was none if the term
    /// began before any was due, if the panel says so, or if the destination has yet to say ready.
    pub(super) fn may_appoint(&self, view: &View, record: &AttemptRecord, side: Side) -> bool {
        let Some(stored) = view.attempts.get(&record.ticket().attempt) else { return false };
        let has_lost_none = || {
            let age = record.age(self.wall_ms(), stored.since.elapsed());
            let began_at = age.saturating_sub(self.store.age_of_term());
            record.terms.as_ref().is_some_and(|terms| began_at + terms.margin() < terms.deadline)
                || panel_of(record).is_some_and(|(_, it)| it.vouches_for(side, self.store.term()))
        };
        record.decision.may_appoint(side, view.incarnation)
            && (record.decision.mark(side) == Some(Mark::Open)
                || self.wait_as_outsider(stored).is_none()
                    && (self.is_of_this_term(record) || has_lost_none()))
    }

    /// For how long this controller must still leave the outcome to the panel.
    pub(super) fn wait_as_outsider(&self, record: &Stored<AttemptRecord>) -> Option<Duration> {
        let (terms, panel) = panel_of(record)?;
        let left = (terms.deadline + OUTSIDERS_AFTER).saturating_sub(self.age_of(record));
        (!panel.boots.contains_key(&self.config.address) && !left.is_zero()).then_some(left)
    }

    /// Whether this controller is of the attempt's panel, and the one that oversees it is not.
    pub(super) fn stands_in_for_outsider(&self, view: &View, record: &AttemptRecord) -> bool {
        let Some((terms, panel)) = panel_of(record) else { return false };
        panel.boots.contains_key(&self.config.address)
            && view.members.values().all(|member| member.boot != terms.starter)
            && view.keeper(&record.ticket().from).is_some_and(|it| !panel.boots.contains_key(it))
    }

    /// The sides for which this controller can vouch in this term, and has not.
    pub(super) fn vouches_due(
        &self,
        record: &Stored<AttemptRecord>,
        term: Option<u64>,
    ) -> Vec<Side> {
        let Some((terms, panel)) = panel_of(record) else { return Vec::new() };
        let is_wanted = terms.ledger_term < term
            && panel.term <= term
            && panel.boots.get(&self.config.address) == Some(&self.boot)
            && record.age(self.wall_ms(), record.since.elapsed()) < terms.deadline + VOUCH_WITHIN;
        let is_due = |side: &Side| {
            !self.ruled_out.has(record.ticket().attempt, *side)
                && !panel.has_vouch(self.boot, *side, term)
        };
        Side::BOTH.into_iter().filter(|side| is_wanted && is_due(side)).collect()
    }

    /// The term is read first, so what this controller writes later reaches no earlier one.
    pub(super) async fn vouch(&self, id: AttemptId) -> Result<()> {
        let term = self.store.term();
        let vouch = |view: &View, record: &mut AttemptRecord| {
            let Some(panel) = record.terms.as_mut().and_then(|it| it.panel.as_mut()) else {
                return;
            };
            for side in self.vouches_due(&view.attempts[&id], term) {
                if std::mem::replace(&mut panel.term, term) != term {
                    panel.vouches.clear();
                }
                panel.vouches.insert((self.boot, side));
            }
        };
        self.amend_known(id, vouch).await
    }
}
