//! Lets a copy go on that an earlier incarnation of the ledger began.
//!
//! That one may have shown an abort, and lost it. But it did so only if a host had ended its part, if
//! both were retired, or if the deadline had come by a steady clock. So the hosts can rule it out.

use stillpoint_api::{Problem, Result};
use stillpoint_handoff::{AttemptId, Mark, Side, Word};
use stillpoint_protocol::Report;
use stillpoint_state::records::AttemptRecord;
use stillpoint_state::view::View;

use super::oversee::CHECK_BUDGET;
use crate::Controller;

pub(super) const RESTARTED: &str = "the ledger restarted during it";

/// Whether only its hosts' answers are lacking.
pub(super) fn awaits_adoption(view: &View, record: &AttemptRecord) -> bool {
    record.terms.as_ref().is_some_and(|terms| terms.drafted_ms.is_some())
        && record.decision.may_adopt(view.incarnation)
}

/// The source's time was reckoned after the destination had begun. So this holds under any wall
/// clocks, and however late the source was told.
fn has_time_left(source: &Report, destination: &Report) -> bool {
    destination.began_ago.zip(source.time_given).is_some_and(|(spent, given)| spent < given)
}

/// Either word may be the older one.
fn goes_well([source, destination]: [Word; 2]) -> bool {
    matches!(source.mark, Mark::Open | Mark::Frozen | Mark::Given | Mark::Left)
        && matches!(destination.mark, Mark::Open | Mark::Ready)
        && [source, destination].iter().all(|word| !word.died && !word.pledged)
}

impl Controller {
    /// Adopts the attempt, records its end or calls it off. After a failure, try again.
    pub(super) async fn adopt(&self, id: AttemptId) -> Result<()> {
        // The era is read first, so no earlier one can get a request that the source has yet to make.
        let (era, attempt, [from, to]) = {
            let view = self.store.view();
            let Some(record) = view.attempts.get(&id) else { return Ok(()) };
            let peers = Side::BOTH.map(|side| view.hosts.get(record.host(side))?.peer());
            (self.store.era(&view), record.attempt.clone(), peers)
        };
        let (from, to) = from.zip(to).ok_or_else(|| Problem::unsent("a host has not reported"))?;
        let [from, to] = [&from, &to].map(|peer| self.host_client(peer, CHECK_BUDGET));
        let (source, destination) = tokio::try_join!(
            biased;
            from.question(attempt.clone(), Side::Source, None, false, None),
            to.question(attempt.clone(), Side::Destination, None, false, None),
        )?;
        let words = [source.statement.word, destination.statement.word];
        if words[1].mark == Mark::Ran {
            return self.hear(&attempt, Side::Destination, &destination).await;
        }
        if !goes_well(words) || !has_time_left(&source, &destination) {
            // A host may have ended it during the outage.
            let reason = source.reason.or(destination.reason).unwrap_or(RESTARTED.into());
            return self.call_off(id, &(reason, None)).await;
        }
        if words != [Mark::Open.into(); 2] {
            // That ends by itself, within the blackout's limit.
            return Err(Problem::unsent("it is switching over"));
        }
        let (may_be_cleared, (), ()) = tokio::try_join!(
            biased;
            from.may_be_cleared(id),
            self.check_not_retired(&attempt.ticket.from),
            self.check_not_retired(&attempt.ticket.to),
        )?;
        let adopt = |view: &View, record: &mut AttemptRecord| {
            if view.incarnation == era.incarnation
                && record.decision.adopt(era.incarnation, words, may_be_cleared)
                && let Some(terms) = &mut record.terms
            {
                (terms.ledger_term, terms.carried_to, terms.panel) = (era.term, None, None);
            }
        };
        self.amend_known(id, adopt).await
    }
}
