//! How old an attempt is to a controller that did not see it begin. That has only the recorder's
//! wall time, which it checks against the hosts' steady clocks.

use std::time::Duration;

use stillpoint_handoff::{AttemptId, Side};
use stillpoint_protocol::Peer;
use tokio::time::Instant;

use crate::Controller;
use crate::guests::time_to_fill;
use crate::records::AttemptRecord;
use crate::view::View;

/// A report may take this long to be recorded, and clocks may differ by so much.
const SLACK: Duration = Duration::from_secs(2);

/// If no host has timed it, more than this is taken for a jump of the clock.
const OLDEST: Duration = Duration::from_secs(30 * 24 * 3600);

pub(super) fn offset(recorded_ms: u64, wall_ms: u64) -> Option<i64> {
    wall_ms.checked_signed_diff(recorded_ms).filter(|offset| *offset != 0)
}

impl AttemptRecord {
    /// By the wall clock.
    pub fn began_ms(&self) -> u64 {
        self.recorded_ms.saturating_add_signed(self.offset_ms.unwrap_or(0))
    }

    /// This controller has known of it for `seen`.
    pub(super) fn age(&self, wall_ms: u64, seen: Duration) -> Duration {
        let age = Duration::from_millis(wall_ms.saturating_sub(self.began_ms()));
        if age > OLDEST { seen } else { age.max(seen) }
    }

    /// A host begins its part only once the destination has made room.
    fn lead(&self) -> Duration {
        time_to_fill(self.attempt.guest.memory_bytes) + SLACK
    }

    /// Dates it anew if the wall clock contradicts a host that began its part `ago`.
    pub(super) fn date(&mut self, wall_ms: u64, ago: Duration) {
        let by_host = wall_ms.saturating_sub(ago.as_millis() as u64);
        let earliest = by_host.saturating_sub(self.lead().as_millis() as u64);
        if !(earliest..=by_host + SLACK.as_millis() as u64).contains(&self.began_ms()) {
            self.offset_ms = offset(self.recorded_ms, by_host);
        }
    }
}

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
