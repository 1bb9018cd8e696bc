//! Questions an attempt's hosts until it is settled, and records what they say.

use std::time::Duration;

use stillpoint_api::{HostState, Problem, Result};
use stillpoint_handoff::{AttemptId, Landing, Mark, Side};
use stillpoint_protocol::{Attempt, Peer, Report, Statement};
use stillpoint_state::alarm::Alarm;
use stillpoint_state::attempts::rules::{amend, cut_short};
use stillpoint_state::records::AttemptRecord;
use stillpoint_state::store::Edit;
use stillpoint_state::view::{Stored, View};
use tokio::time::Instant;

use super::words::word_to_pass_on;
use crate::Controller;
use crate::chores::Chore;
use crate::guests::rescues;

pub(super) const QUESTION_BUDGET: Duration = Duration::from_secs(2);

/// After a move both hosts report unasked, so questions would only double the calls.
const MOVE_GRACE: Duration = Duration::from_millis(500);

const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// A silent host's return wakes its questions, so they are repeated only now and then.
const SILENT_PAUSE: Duration = Duration::from_secs(30);

struct Question {
    attempt: Attempt,
    /// The other host's last word.
    heard: Option<Statement>,
    wants_pledge: bool,
    has_moved: bool,
    state: HostState,
    peer: Option<Peer>,
}

impl Question {
    fn new(view: &View, record: &AttemptRecord, side: Side) -> Option<Self> {
        let host = view.hosts.get(record.host(side))?;
        Some(Self {
            attempt: record.attempt.clone(),
            heard: word_to_pass_on(view, record, side.other()).map(Statement::from),
            wants_pledge: record.decision.awaits_pledge(side),
            has_moved: record.decision.landed() == Some(Landing::Destination),
            state: host.state(),
            peer: host.peer(),
        })
    }

    async fn ask(&self, controller: &Controller, side: Side, budget: Duration) -> Result<Report> {
        let is_off = controller.has_lost_power_in(&self.attempt, side).await;
        match (self.state, &self.peer) {
            (state, _) if is_off || state == HostState::Retired => {
                Ok(Report { may_have_run: true, ..Report::finished(Mark::NoTrace) })
            }
            (_, Some(peer)) => {
                let to = controller.host_client(peer, budget);
                let pledge = self.wants_pledge.then_some(true);
                to.question(self.attempt.clone(), side, self.heard, true, pledge).await
            }
            (_, None) => Err(Problem::unsent("the host has not reported")),
        }
    }
}

/// A daemon that has run since before the attempt has lost no mark. If it has none, it never began.
fn has_never_begun(record: &AttemptRecord, side: Side, report: &Report) -> bool {
    record.terms.as_ref().is_some_and(|terms| {
        let boot = if side == Side::Source { terms.source_boot } else { terms.destination_boot };
        report.never_began_in == Some(boot)
    })
}

/// A source whose disk has failed moves its guest without taking back its note that the move is
/// uncleared. So that counts only once the destination has answered, and knows nothing against it.
fn weigh_notes(record: &mut AttemptRecord, side: Side, report: &Report) {
    match side {
        Side::Source if report.was_never_cleared => {
            _ = record.is_noted_uncleared.get_or_insert(true)
        }
        Side::Destination if report.may_have_run => record.is_noted_uncleared = Some(false),
        _ => {}
    }
    record.is_noted_kept |= report.has_noted_abort && side == Side::Source;
    let is_uncleared =
        record.is_noted_uncleared == Some(true) && record.decision.has_finished(Side::Destination);
    if is_uncleared || report.has_noted_abort {
        record.decision.prove_abort();
    }
}

fn check_side(side: Side, report: &Report) -> Result<()> {
    let is_its_own = report.statement.word.mark.is_of(side);
    is_its_own.then_some(()).ok_or_else(|| Problem::invalid("that mark is the other side's"))
}

fn note_rescue(edit: &mut Edit, attempt: &Attempt, report: &Report) {
    if let (Mark::Saved, Some(snapshot)) = (report.statement.word.mark, &report.rescued) {
        rescues::note(edit, attempt, snapshot);
    }
}

impl Controller {
    pub(crate) fn wake_questions(&self, view: &View, record: &Stored<AttemptRecord>) {
        for side in Side::BOTH.into_iter().filter(|side| self.must_question(view, record, *side)) {
            self.wake(Chore::Question(record.ticket().attempt, side));
        }
    }

    fn must_question(&self, view: &View, record: &Stored<AttemptRecord>, side: Side) -> bool {
        let decision = &record.decision;
        decision.is_over() && !decision.has_finished(side) && self.attends(view, record)
    }

    /// Questions one host until it has nothing left of the attempt. This is also how it learns that
    /// the attempt is called off.
    pub(crate) async fn question(&self, id: AttemptId, side: Side, alarm: &Alarm) {
        let grace_ends = Instant::now() + MOVE_GRACE;
        let (mut pause, mut has_caught_up) = (FIRST_PAUSE, false);
        while let Some(question) = self.next_question(id, side) {
            if question.has_moved && Instant::now() < grace_ends {
                alarm.sleep_until(grace_ends).await;
                continue;
            }
            // Its report may be in the ledger already, and only the view late.
            if question.has_moved && !std::mem::replace(&mut has_caught_up, true) {
                let _ = self.store.sync().await;
                continue;
            }
            if let Ok(report) = question.ask(self, side, QUESTION_BUDGET).await {
                let _ = self.hear(&question.attempt, side, &report).await;
            }
            let is_silent = question.state == HostState::Silent;
            alarm.sleep(if is_silent { SILENT_PAUSE } else { pause }).await;
            pause = (pause * 2).min(LONGEST_PAUSE);
        }
    }

    /// Asks one host once, and returns whether it answered. It fails only if the host has news, and
    /// that cannot be recorded.
    pub(super) async fn refresh_word(
        &self,
        id: AttemptId,
        side: Side,
        budget: Duration,
    ) -> Result<bool> {
        let Some(question) = self.next_question(id, side) else { return Ok(false) };
        let Ok(report) = question.ask(self, side, budget).await else { return Ok(false) };
        let known = self.store.view().attempts.get(&id).and_then(|it| it.decision.word(side));
        if known != Some(report.statement.word) {
            self.hear(&question.attempt, side, &report).await?;
        }
        Ok(true)
    }

    fn next_question(&self, id: AttemptId, side: Side) -> Option<Question> {
        let view = self.store.view();
        let record = view.attempts.get(&id).filter(|it| self.must_question(&view, it, side))?;
        Question::new(&view, record, side)
    }

    /// Learns whether the source has witnessed a revival. From then on it witnesses none.
    pub(super) async fn ask_witness(&self, id: AttemptId) -> Result<()> {
        let question = {
            let view = self.store.view();
            view.attempts.get(&id).and_then(|record| Question::new(&view, record, Side::Source))
        };
        let Some(question) = question else { return Ok(()) };
        let report = question.ask(self, Side::Source, QUESTION_BUDGET).await?;
        self.hear(&question.attempt, Side::Source, &report).await
    }

    /// Records a host's word, and returns once the view shows it.
    pub(super) async fn hear(&self, attempt: &Attempt, side: Side, report: &Report) -> Result<()> {
        check_side(side, report)?;
        let hear = |edit: &mut Edit| {
            let view = edit.view;
            amend(edit, attempt, self.wall_ms(), |record| {
                self.take_in(view, record, side, report)
            })?;
            note_rescue(edit, attempt, report);
            Ok(())
        };
        self.store.transact(hear).await
    }

    /// Returns once the words are durable.
    pub(super) async fn record_words(
        &self,
        attempt: &Attempt,
        words: &[(Side, &Report)],
    ) -> Result<()> {
        words.iter().try_for_each(|(side, report)| check_side(*side, report))?;
        let mut tried = None;
        let record = |edit: &mut Edit| {
            let view = edit.view;
            let change = |record: &mut AttemptRecord| {
                words.iter().for_each(|(side, report)| self.take_in(view, record, *side, report))
            };
            self.amend_latest(edit, attempt, &mut tried, change)?;
            words.iter().for_each(|(_, report)| note_rescue(edit, attempt, report));
            Ok(())
        };
        self.store.transact_urgently(record).await
    }

    fn take_in(&self, view: &View, record: &mut AttemptRecord, side: Side, report: &Report) {
        let word = report.statement.word;
        let is_inherited =
            view.attempts.get(&record.ticket().attempt).is_some_and(|it| it.inherited);
        if let Some(ago) = report.began_ago.filter(|_| is_inherited && record.is_undecided()) {
            record.date(self.wall_ms(), ago);
        }
        match has_never_begun(record, side, report) {
            true => record.decision.never_began(side),
            false => record.decision.hear(side, word),
        }
        weigh_notes(record, side, report);
        if report.has_heard_revival && side == Side::Source {
            record.decision.hear_of_revival();
        }
        record.explain(report.reason.as_deref());
        if side == Side::Source {
            record.shortfall = record.shortfall.or(report.shortfall);
        }
        if let (Mark::Saved, Some(reason)) = (word.mark, &report.reason) {
            // It says where the copy went.
            record.reason = Some(cut_short(reason));
        }
        if let Some(figures) = &report.progress {
            record.absorb(side, figures);
        }
        let is_unmeasured = record.decision.mark(Side::Source) == Some(Mark::NoTrace);
        if is_unmeasured && record.decision.is_cleared() {
            record.progress.get_or_insert_default().overran = true;
        }
    }
}
