//! Watches over an undecided attempt, and aborts it when it cannot succeed.

use std::time::Duration;

use stillpoint_api::{Code, HostState, Result, Span};
use stillpoint_handoff::{AttemptId, Side, Verdict};
use stillpoint_wire::{Attempt, Peer};
use tokio::time::Instant;

use super::rules::amend;
use crate::Controller;
use crate::chores::Alarm;
use crate::records::{AttemptRecord, Ending, Life, Terms};
use crate::view::{Stored, View};

const CHECK_BUDGET: Duration = Duration::from_millis(500);
pub(super) const RETRY_AFTER: Duration = Duration::from_millis(100);

/// A destination that is silent this long after its grant is taken to have heard it.
const CONFIRM_AFTER: Duration = Duration::from_millis(1200);

/// A destination that has restarted, and has no part in the attempt by then, has lost it.
const PREPARE_WITHIN: Duration = Duration::from_secs(1);

/// Why an attempt must end, and whose fault that is.
pub(super) type Grounds = (String, Option<Side>);

impl Terms {
    /// Time for the abort to be written before the deadline.
    pub(super) fn margin(&self) -> Duration {
        (self.deadline / 10).clamp(Duration::from_millis(10), Duration::from_secs(1))
    }

    /// From the recording, as this controller saw it. One that loaded the record later cannot know
    /// its age, and relies on the source, which has the deadline too.
    pub(super) fn abort_at(&self, since: Instant) -> Instant {
        since + self.deadline.saturating_sub(self.margin())
    }
}

fn grounds_for_abort(
    view: &View,
    record: &Stored<AttemptRecord>,
    terms: &Terms,
) -> Option<Grounds> {
    for side in [Side::Destination, Side::Source] {
        let host = &view.hosts[record.host(side)];
        let trouble = match host.state() {
            HostState::Retired => "was retired",
            HostState::Silent => "went silent",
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
    } else if Instant::now() >= terms.abort_at(record.since) {
        format!("it did not finish within its deadline of {}", Span(terms.deadline))
    } else {
        return None;
    };
    Some((reason, None))
}

enum Duty {
    Abort(Grounds),
    /// Ask this run of the host's daemon whether it has its part. The daemon has restarted, perhaps
    /// before the attempt began; or the starter is gone, and may not have told it.
    Check {
        side: Side,
        peer: Peer,
        boot: u64,
        abort_at: Instant,
    },
    FreeSeats(Attempt),
    WaitUntil(Instant),
}

impl Controller {
    /// Proposes an abort, or under a grant, when it is too late for that, the commit. The first
    /// verdict stands, and an orphan's is left to its hosts.
    pub(super) async fn abort(&self, id: AttemptId, (reason, blame): &Grounds) -> Result<()> {
        let abort = self.store.transact(|edit| {
            let Some(record) = edit.view.attempts.get(&id).filter(|record| record.is_undecided())
            else {
                return Ok(());
            };
            let incarnation = edit.view.incarnation;
            let change = |record: &mut AttemptRecord| {
                if record.decision.is_granted() {
                    return record.decision.propose(Verdict::Committed, incarnation);
                }
                record.decision.propose(Verdict::Aborted, incarnation);
                record.explain(Some(reason));
                record.blame = *blame;
            };
            amend(edit, &record.attempt, self.wall_ms(), change).map(drop)
        });
        abort.await
    }

    /// Watches over an undecided attempt.
    pub(crate) async fn oversee(&self, id: AttemptId, alarm: &Alarm) {
        let mut checked = Vec::new();
        while let Some(duty) = self.duty(id, &checked) {
            let done = match duty {
                Duty::WaitUntil(until) => {
                    alarm.sleep_until(until).await;
                    continue;
                }
                Duty::Abort(grounds) => self.abort(id, &grounds).await,
                Duty::FreeSeats(attempt) => {
                    let free = |record: &mut AttemptRecord| record.seats.clear();
                    self.store
                        .transact(|edit| amend(edit, &attempt, self.wall_ms(), free).map(drop))
                        .await
                }
                Duty::Check { side, peer, boot, abort_at } => {
                    let left = || abort_at.saturating_duration_since(Instant::now());
                    match self.host_client(&peer, CHECK_BUDGET.min(left())).progress(id).await {
                        Err(problem) if problem.code != Code::Unreachable => {
                            let host = if side == Side::Source { "source" } else { "destination" };
                            let reason = format!(
                                "its {host} restarted, or its controller stopped before starting it"
                            );
                            self.abort(id, &(reason, None)).await
                        }
                        Err(_) => {
                            alarm.sleep(RETRY_AFTER.min(left())).await;
                            continue;
                        }
                        Ok(_) => {
                            checked.push((side, boot));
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

    fn duty(&self, id: AttemptId, checked: &[(Side, u64)]) -> Option<Duty> {
        let view = self.store.view();
        let record =
            view.attempts.get(&id).filter(|r| r.is_undecided() && self.oversees(&view, r))?;
        let source = &view.hosts[&record.ticket().from];
        let Some(terms) =
            record.terms.as_ref().filter(|_| !record.decision.is_orphan(view.incarnation))
        else {
            // It waits for a source that may never answer, and must not hold up other hosts' moves.
            let hogs = !source.is_up() && !record.seats.is_empty();
            return hogs.then(|| Duty::FreeSeats(record.attempt.clone()));
        };
        if let Some(grounds) = grounds_for_abort(&view, record, terms) {
            return Some(Duty::Abort(grounds));
        }
        let abort_at = terms.abort_at(record.since);
        if record.decision.is_granted() {
            let due = abort_at.min(record.written + CONFIRM_AFTER);
            return Some(if Instant::now() < due {
                Duty::WaitUntil(due)
            } else {
                Duty::Abort((
                    "its destination did not hear the ledger".into(),
                    Some(Side::Destination),
                ))
            });
        }
        let is_launching = self.launching.lock().contains(&id);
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
                .filter(|boot| Some(*boot) != told && !checked.contains(&(side, *boot)))?;
            Some(Duty::Check { side, peer: host.peer()?, boot, abort_at })
        });
        let until = if awaits_prepare { abort_at.min(prepared_by) } else { abort_at };
        Some(check.unwrap_or(Duty::WaitUntil(until)))
    }
}
