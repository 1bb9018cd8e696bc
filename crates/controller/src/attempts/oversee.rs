//! Starts an attempt, aborts it when it cannot succeed, and questions its hosts until it is settled.

use std::time::Duration;

use stillpoint_api::{Code, HostState, Problem, Result, Span};
use stillpoint_handoff::{AttemptId, Incarnation, Ruling, Side, Testimony, Verdict};
use stillpoint_wire::{Attempt, Peer, Plan, Report, spawn};
use tokio::time::Instant;

use super::rules::amend;
use crate::Controller;
use crate::chores::Alarm;
use crate::records::{AttemptRecord, Ending, Life, Terms};
use crate::view::{Stored, View};

const SEND_BUDGET: Duration = Duration::from_secs(10);
const QUESTION_BUDGET: Duration = Duration::from_secs(2);

/// After a commit both hosts testify unasked, so questions would only double the calls.
const COMMIT_GRACE: Duration = Duration::from_millis(500);

const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// A silent host's return wakes its questions, so they are repeated only now and then.
const SILENT_PAUSE: Duration = Duration::from_secs(30);

/// Why an attempt must end, and whose fault that is.
type Grounds = (String, Option<Side>);

impl Terms {
    /// Time for the abort to be written before the deadline.
    fn margin(&self) -> Duration {
        (self.deadline / 10).clamp(Duration::from_millis(10), Duration::from_secs(1))
    }

    /// From the recording, as this controller saw it. One that loaded the record later cannot know
    /// its age, and relies on the source, which has the deadline too.
    fn abort_at(&self, since: Instant) -> Instant {
        since + self.deadline.saturating_sub(self.margin())
    }
}

fn grounds_for_abort(
    view: &View,
    record: &Stored<AttemptRecord>,
    terms: &Terms,
) -> Option<Grounds> {
    for (side, boot) in
        [(Side::Destination, terms.destination_boot), (Side::Source, terms.source_boot)]
    {
        let host = &view.hosts[record.host(side)];
        let trouble = match host.state() {
            HostState::Retired => "was retired",
            HostState::Silent => "went silent",
            HostState::Up if host.boot() != Some(boot) => "restarted",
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
    /// Its starter is gone, and may not have told the hosts.
    CheckStarted(Peer),
    FreeSeats(Attempt),
    WaitUntil(Instant),
}

impl Controller {
    /// Tells both hosts, once. The watch shows a recording exactly once, even if the reply to the
    /// transaction was lost, so that is where this is called from.
    pub(crate) fn launch(&self, view: &View, record: &Stored<AttemptRecord>) {
        let (source, destination) =
            (&view.hosts[&record.ticket().from], &view.hosts[&record.ticket().to]);
        let (Some(terms), Some(from), Some(to)) =
            (&record.terms, source.peer(), destination.peer())
        else {
            return;
        };
        // The source gives up first, since it knows better why.
        let deadline = terms.abort_at(record.since + terms.margin() / 2) - terms.margin();
        let plan = Plan {
            attempt: record.attempt.clone(),
            time_left: Duration::ZERO,
            max_blackout: terms.max_blackout,
            link_bytes_s: source.link_bytes_s().into_iter().chain(destination.link_bytes_s()).min(),
            shares_link: terms.shares_link,
        };
        let controller = self.shared();
        spawn(async move {
            let id = plan.attempt.ticket.attempt;
            if let Err(grounds) = controller.start_copy(plan, from, to, deadline).await {
                // Ends with the attempt, which its deadline decides at the latest.
                while controller.abort(id, &grounds).await.is_err() {
                    tokio::time::sleep(FIRST_PAUSE).await;
                }
            }
        });
    }

    async fn start_copy(
        &self,
        plan: Plan,
        from: Peer,
        to: Peer,
        deadline: Instant,
    ) -> Result<(), Grounds> {
        let ticket = &plan.attempt.ticket;
        let plan_now = || {
            let view = self.store.view();
            let record = view.attempts.get(&ticket.attempt);
            let wanted =
                record.is_some_and(|r| r.is_undecided() && !r.decision.is_orphan(view.incarnation));
            let time_left = deadline.saturating_duration_since(Instant::now());
            (wanted && !time_left.is_zero()).then(|| Plan { time_left, ..plan.clone() })
        };
        let Some(now) = plan_now() else { return Ok(()) };
        let budget = crate::guests::time_to_fill(plan.attempt.guest.memory_bytes);
        self.host_client(&to, budget).prepare(now).await.map_err(|problem| {
            (format!("{} could not take the guest: {problem}", ticket.to), Some(Side::Destination))
        })?;
        let Some(now) = plan_now() else { return Ok(()) };
        self.host_client(&from, SEND_BUDGET).send(now, to).await.map_err(|problem| {
            self.suspect(&ticket.from);
            (format!("{} could not send the guest: {problem}", ticket.from), Some(Side::Source))
        })
    }

    /// Proposes an abort. The first verdict stands, and an orphan's is left to its hosts.
    pub(super) async fn abort(&self, id: AttemptId, (reason, blame): &Grounds) -> Result<()> {
        let abort = self.store.transact(|edit| {
            let Some(record) = edit.view.attempts.get(&id).filter(|record| record.is_undecided())
            else {
                return Ok(());
            };
            let incarnation = edit.view.incarnation;
            let change = |record: &mut AttemptRecord| {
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
        let mut known_started = false;
        while let Some(duty) = self.duty(id, known_started) {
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
                Duty::CheckStarted(source) => {
                    match self.host_client(&source, QUESTION_BUDGET / 4).progress(id).await {
                        Err(problem) if problem.code != Code::Unreachable => {
                            self.abort(
                                id,
                                &("its controller stopped before starting it".into(), None),
                            )
                            .await
                        }
                        answer => answer.map(|_| known_started = true),
                    }
                }
            };
            if done.is_err() {
                alarm.sleep(FIRST_PAUSE * 2).await;
            }
        }
    }

    fn duty(&self, id: AttemptId, known_started: bool) -> Option<Duty> {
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
        let launched_here = self.started(record) && !record.inherited;
        Some(match (grounds_for_abort(&view, record, terms), source.peer()) {
            (Some(grounds), _) => Duty::Abort(grounds),
            (None, Some(peer)) if !launched_here && !known_started => Duty::CheckStarted(peer),
            (None, _) => Duty::WaitUntil(terms.abort_at(record.since)),
        })
    }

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
