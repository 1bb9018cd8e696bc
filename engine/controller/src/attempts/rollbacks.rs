//! What may be concluded from the lack of a clearance or of an arbiter in an attempt's record.
//!
//! etcd can lose writes unnoticed, even by a controller whose watch goes on, but only in an election.

use stillpoint_api::Result;
use stillpoint_handoff::{AttemptId, Mark, Side};

use crate::Controller;
use crate::records::AttemptRecord;
use crate::view::View;

impl Controller {
    pub(super) async fn learn_term(&self) -> Result<()> {
        match self.store.term() {
            Some(_) => self.store.sync().await,
            None => Ok(()),
        }
    }

    fn is_of_this_term(&self, record: &AttemptRecord) -> bool {
        record.terms.as_ref().is_some_and(|terms| terms.ledger_term == self.store.term())
    }

    /// Whether it has been called off in time, as far as this controller knows the term.
    pub(super) fn seems_uncleared(&self, view: &View, record: &AttemptRecord) -> bool {
        let decision = &record.decision;
        decision.is_over()
            && decision.is_undecided()
            && !decision.is_cleared()
            && !decision.is_orphan(view.incarnation)
            && self.is_of_this_term(record)
    }

    /// The term is read after the call-off, which no clearance can follow.
    pub(super) async fn abort_uncleared(&self, id: AttemptId) -> Result<()> {
        let is_due =
            |view: &View| view.attempts.get(&id).is_some_and(|it| self.seems_uncleared(view, it));
        if !is_due(&self.store.view()) {
            return Ok(());
        }
        self.learn_term().await?;
        let abort = |view: &View, record: &mut AttemptRecord| {
            if self.seems_uncleared(view, record) {
                record.decision.call_off(view.incarnation);
            }
        };
        self.amend_known(id, abort).await
    }

    /// A ledger of a later term may have lost the other host's pledge. There was none if the term
    /// began before any was due, or if the destination has yet to say ready.
    pub(super) fn may_appoint(&self, view: &View, record: &AttemptRecord, side: Side) -> bool {
        let has_lost_none = || {
            let stored = view.attempts.get(&record.ticket().attempt);
            record.terms.as_ref().zip(stored).is_some_and(|(terms, stored)| {
                let age = record.age(self.wall_ms(), stored.since.elapsed());
                age.saturating_sub(self.store.age_of_term()) + terms.margin() < terms.deadline
            })
        };
        record.decision.may_appoint(side, view.incarnation)
            && (self.is_of_this_term(record)
                || record.decision.mark(side) == Some(Mark::Open)
                || has_lost_none())
    }
}
