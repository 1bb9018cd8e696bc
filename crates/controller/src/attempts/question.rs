//! Questions an attempt's hosts until it is settled, and records what they say.

use std::time::Duration;

use stillpoint_api::{HostState, Problem, Result};
use stillpoint_handoff::{AttemptId, Incarnation, Ruling, Side, Testimony};
use stillpoint_wire::{Attempt, Peer, Report};
use tokio::time::Instant;

use super::rules::{amend, cut_short};
use crate::Controller;
use crate::chores::Alarm;
use crate::records::AttemptRecord;

const QUESTION_BUDGET: Duration = Duration::from_secs(2);

/// After a commit both hosts testify unasked, so questions would only double the calls.
const COMMIT_GRACE: Duration = Duration::from_millis(500);

const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// A silent host's return wakes its questions, so they are repeated only now and then.
const SILENT_PAUSE: Duration = Duration::from_secs(30);

impl Controller {
    /// Questions one host until it has nothing left of the attempt. This is also how an abort
    /// reaches it.
    pub(crate) async fn question(&self, id: AttemptId, side: Side, alarm: &Alarm) {
        let grace_ends = Instant::now() + COMMIT_GRACE;
        let mut pause = FIRST_PAUSE;
        while let Some(question) = self.next_question(id, side) {
            let Question { attempt, ruling, incarnation, state, peer } = question;
            if matches!(ruling, Ruling::Committed | Ruling::Activated)
                && Instant::now() < grace_ends
            {
                alarm.sleep_until(grace_ends).await;
                continue;
            }
            let report = match (state, peer) {
                (HostState::Retired, _) => {
                    Ok(Report { testimony: Testimony::Nothing, reason: None, progress: None })
                }
                (_, Some(peer)) => {
                    self.host_client(&peer, QUESTION_BUDGET)
                        .question(attempt.clone(), side, ruling)
                        .await
                }
                (_, None) => Err(Problem::unsent("the host has not reported")),
            };
            if let Ok(report) = report {
                let _ = self.hear(&attempt, side, &report, Some(incarnation)).await;
            }
            alarm.sleep(if state == HostState::Silent { SILENT_PAUSE } else { pause }).await;
            pause = (pause * 2).min(LONGEST_PAUSE);
        }
    }

    fn next_question(&self, id: AttemptId, side: Side) -> Option<Question> {
        let view = self.store.view();
        let record = view.attempts.get(&id)?;
        let due =
            record.decision.may_question(side, view.incarnation) && self.oversees(&view, record);
        let host = view.hosts.get(record.host(side)).filter(|_| due)?;
        Some(Question {
            attempt: record.attempt.clone(),
            ruling: record.decision.ruling(),
            incarnation: view.incarnation,
            state: host.state(),
            peer: host.peer(),
        })
    }

    /// Records a host's word. An answer counts only in the incarnation in which it was `asked`: the
    /// record that allowed the question may since have been forgotten.
    pub(super) async fn hear(
        &self,
        attempt: &Attempt,
        side: Side,
        report: &Report,
        asked: Option<Incarnation>,
    ) -> Result<()> {
        let heard = self.store.transact(|edit| {
            let is_unknown = !edit.view.attempts.contains_key(&attempt.ticket.attempt);
            if asked.is_some_and(|asked| asked != edit.view.incarnation)
                || is_unknown && report.testimony == Testimony::Nothing
            {
                return Ok(None);
            }
            let change = |record: &mut AttemptRecord| {
                record.decision.hear(side, report.testimony);
                record.explain(report.reason.as_deref());
                if side == Side::Source
                    && report.testimony == Testimony::Nothing
                    && record.decision.ruling() == Ruling::Stranded
                {
                    // It says where its stopped copy went.
                    record.reason = report.reason.as_deref().map(cut_short);
                }
                if let Some(figures) = &report.progress {
                    record.absorb(side, figures);
                }
            };
            amend(edit, attempt, self.wall_ms(), change).map(Some)
        });
        if heard.await?.is_some_and(|decision| decision.ruling() == Ruling::Stranded) {
            self.suspect(&attempt.ticket.to);
        }
        Ok(())
    }
}

struct Question {
    attempt: Attempt,
    ruling: Ruling,
    incarnation: Incarnation,
    state: HostState,
    peer: Option<Peer>,
}
