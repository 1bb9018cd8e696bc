//! How old an attempt is to a controller that did not see it begin. That has only the recorder's
//! wall time, which it checks against the hosts' steady clocks.

use std::time::Duration;

use stillpoint_handoff::{AttemptId, Side};
use stillpoint_protocol::Peer;
use stillpoint_state::records::AttemptRecord;
use stillpoint_state::view::View;
use tokio::time::Instant;

use crate::Controller;

impl Controller {
    /// A later term refuses a clearance by the date, so a wall clock that is ahead is found out now.
    /// After an election that is too late: an abort may have been shown by the old date, and lost.
    pub(super) async fn check_date(&self, id: AttemptId, source: &Peer, budget: Duration) {
        let seems_older = |view: &View, ago: Duration| {
            view.attempts.get(&id).is_some_and(|it| {
                (it.inherited && self.store.term().is_some() && self.is_of_this_term(it))
                    && !it.decision.is_over()
                    && self.wall_ms().saturating_sub(it.began_ms())
                        > (ago + it.lead()).as_millis() as u64
            })
        };
        let attempt = {
            let view = self.store.view();
            seems_older(&view, Duration::ZERO).then(|| view.attempts[&id].attempt.clone())
        };
        let Some(attempt) = attempt else { return };
        let (asked, to) = (Instant::now(), self.host_client(source, budget));
        let answer = to.question(attempt, Side::Source, None, false, None).await;
        let Some(ago) = answer.ok().and_then(|it| it.began_ago) else { return };
        let date = |view: &View, record: &mut AttemptRecord| {
            let ago = ago + asked.elapsed();
            if seems_older(view, ago) {
                record.date(self.wall_ms(), ago);
            }
        };
        if seems_older(&self.store.view(), ago) && self.learn_term().await.is_ok() {
            // If that fails, an election costs a needless abort.
            let _ = self.amend_known(id, date).await;
        }
    }
}
