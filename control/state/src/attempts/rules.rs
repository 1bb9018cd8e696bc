//! The transactions on an attempt's record. [`Decision`] says what may be decided; this keeps the
//! guest's placement, the reservations and the seats in step with it.

use std::time::Duration;

use stillpoint_api::{Code, Comparison, DEFAULT_MAX_BLACKOUT, Problem, Progress, Result};
use stillpoint_handoff::{AttemptId, Decision, GuestId, Landing, Mark, Side, Ticket, Verdict};
use stillpoint_protocol::{Attempt, Report};

use super::age::offset;
use super::{Panel, terms};
use crate::guests::ownership::Dispute;
use crate::key::{Key, Pool, Seat};
use crate::records::{AttemptRecord, DrainId, GuestRecord, Life, Terms};
use crate::store::Edit;
use crate::view::{HostEntry, Stored, View};

/// A host's reasons are cut to this many characters.
const MAX_REASON: usize = 500;

/// A move that has been checked against the view.
pub struct Move<'a> {
    pub id: AttemptId,
    pub guest: &'a GuestRecord,
    pub to: &'a HostEntry,
    /// The run of its daemon, if that was asked. No other is ever prepared.
    pub boot: Option<u64>,
    pub drain: Option<DrainId>,
    pub deadline: Option<Duration>,
    pub max_blackout: Option<Duration>,
    pub last_resort: Option<stillpoint_api::LastResort>,
    pub shares_link: bool,
    /// The edit has taken them already.
    pub seats: Vec<Seat>,
}

pub fn check_times(deadline: Option<Duration>, max_blackout: Option<Duration>) -> Result<()> {
    match (deadline, max_blackout) {
        (Some(Duration::ZERO), _) => Err(Problem::invalid("deadline must be more than zero")),
        (_, Some(Duration::ZERO)) => Err(Problem::invalid("max_blackout must be more than zero")),
        _ => Ok(()),
    }
}

/// Whether an attempt may yet put the guest somewhere else than where the ledger has it.
pub fn is_in_transit(view: &View, guest: GuestId) -> bool {
    let goes_with_source = |record: &AttemptRecord| {
        record.cannot_stop_its_guest()
            && view.host_is(&record.ticket().from, |it| it.intent.retired || it.is_fenced())
    };
    view.open_attempts(guest).any(|it| it.decision.is_in_transit() && !goes_with_source(it))
}

/// Whether the guest has its right to run back, or has taken it over, after every earlier attempt.
pub fn is_movable(view: &View, guest: &GuestRecord) -> bool {
    let awaits_return = |record: &AttemptRecord| {
        let decision = &record.decision;
        record.ticket().generation == guest.generation
            && (!decision.has_finished(Side::Source) || decision.is_stranded())
    };
    guest.life == Life::Live
        && !is_in_transit(view, guest.facts.id)
        && !view.open_attempts(guest.facts.id).any(|record| awaits_return(record))
}

/// Records a new attempt with its reservation. The source's guard is what keeps a guest to one
/// undecided attempt.
pub fn record(
    edit: &mut Edit,
    step: Move,
    (starter, uptime): (u64, Duration),
    panel: Option<Panel>,
    wall_ms: u64,
) -> AttemptRecord {
    let (facts, from, to) = (&step.guest.facts, &step.guest.host, &step.to.name);
    edit.require(Key::Guest(facts.id));
    let rules = edit.view.rules.of(facts.id);
    edit.guard_rules(facts.id, rules);
    for name in [from, to] {
        edit.touch(Key::HostGuard(name.clone()));
        edit.require(Key::Intent(name.clone()));
    }
    if let Some(drain) = step.drain {
        edit.require(Key::Drain(drain));
    }

    let ticket = Ticket {
        attempt: step.id,
        from: from.clone(),
        to: to.clone(),
        generation: step.guest.generation,
    };
    // Its owner's `if_stuck` says when its own limit may be passed.
    let is_lifted = rules.if_stuck.is_some_and(|it| !it.is_wait())
        && step.last_resort.is_some_and(|it| it != stillpoint_api::LastResort::RaisedBlackout);
    let blackouts =
        [step.max_blackout, rules.max_blackout.filter(|_| !is_lifted).map(|span| span.0)];
    let mut terms = Terms {
        last_resort: step.last_resort,
        drain: step.drain,
        deadline: step.deadline.unwrap_or_else(|| {
            edit.view.default_deadline(
                edit.view.bytes_to_move(step.guest),
                &edit.view.hosts[from],
                step.to,
            )
        }),
        max_blackout: blackouts.into_iter().flatten().min().unwrap_or(DEFAULT_MAX_BLACKOUT),
        shares_link: step.shares_link,
        cause: crate::events::current_cause(),
        starter,
        source_boot: edit.view.hosts[from].boot().unwrap_or(0),
        destination_boot: step.boot.or(step.to.boot()).unwrap_or(0),
        occasion: terms::occasion(edit.view, step.guest),
        ledger_term: edit.term,
        carried_to: None,
        panel: panel.map(Box::new),
        drafted_ms: edit.view.is_upgraded().then_some(uptime.as_millis() as u64),
    };
    if let Some(resort) = step.last_resort {
        terms.max_blackout = terms.max_blackout.min(terms.deadline);
        let limit = stillpoint_api::Span(terms.max_blackout);
        let detail = format!("{}: its blackout may last {limit}", stillpoint_api::word(&resort));
        let event = stillpoint_api::LogEvent::new("last_resort").guest(&facts.name, facts.id);
        edit.log(
            event
                .by(stillpoint_api::BY_ITSELF)
                .host(from)
                .drain(step.drain)
                .subject(step.id)
                .detail(&*detail),
        );
    }
    let record = AttemptRecord {
        decision: Decision::pending(edit.view.incarnation),
        terms: Some(terms),
        seats: step.seats,
        ..rebuilt(edit.view, &Attempt { guest: facts.clone(), ticket }, wall_ms)
    };
    edit.put(Key::Attempt(step.id), &record);
    record
}

fn rebuilt(view: &View, attempt: &Attempt, wall_ms: u64) -> AttemptRecord {
    let recorded_ms = view.chronicle.last().map_or(wall_ms, |(last, _)| wall_ms.max(last + 1));
    AttemptRecord {
        attempt: attempt.clone(),
        decision: Decision::rebuilt(),
        terms: None,
        seats: Vec::new(),
        recorded_ms,
        offset_ms: offset(recorded_ms, wall_ms),
        elapsed: None,
        reason: None,
        shortfall: None,
        blame: None,
        progress: None,
        is_answer: false,
        is_barred: false,
        is_noted_uncleared: None,
        is_noted_kept: false,
        ended_by: None,
        settled_by: None,
        settled_at: None,
        is_imported: false,
    }
}

/// Records an attempt that a host knows, if the ledger does not.
pub fn rebuild(edit: &mut Edit, attempt: &Attempt, wall_ms: u64) -> Result<()> {
    amend(edit, attempt, wall_ms, |_| {})
}

/// Applies `change` to the attempt's record, which is rebuilt first if the ledger has none.
pub fn amend(
    edit: &mut Edit,
    attempt: &Attempt,
    wall_ms: u64,
    change: impl FnOnce(&mut AttemptRecord),
) -> Result<()> {
    let old = edit.view.attempts.get(&attempt.ticket.attempt);
    amend_from(edit, old, attempt, wall_ms, change).map(drop)
}

/// The same from a record that may be newer than the view's. Returns the new one, if it differs.
pub fn amend_from(
    edit: &mut Edit,
    old: Option<&Stored<AttemptRecord>>,
    attempt: &Attempt,
    wall_ms: u64,
    change: impl FnOnce(&mut AttemptRecord),
) -> Result<Option<AttemptRecord>> {
    let (view, id) = (edit.view, attempt.ticket.attempt);
    if old.is_some_and(|old| {
        old.ticket() != &attempt.ticket || old.attempt.guest.id != attempt.guest.id
    }) {
        return Err(Problem::new(Code::Forbidden, format!("attempt {id} was recorded otherwise")));
    }
    let mut new = old.map_or_else(|| rebuilt(view, attempt, wall_ms), |old| old.record.clone());
    change(&mut new);
    // A host that has no trace of a forgotten attempt gives nothing back.
    let is_traceless =
        Side::BOTH.iter().any(|side| new.decision.mark(*side) == Some(Mark::NoTrace));
    if old.map_or(is_traceless, |old| old.record == new) {
        return Ok(None);
    }
    if let Some(old) = old.filter(|old| old.decision.is_settled()) {
        new.settled_at.get_or_insert(old.revision);
    }

    if !new.is_undecided() {
        new.elapsed.get_or_insert(match old {
            Some(old) if !old.inherited => old.since.elapsed(),
            Some(old) => new.age(wall_ms, old.since.elapsed()),
            None => Duration::ZERO,
        });
    }
    if !new.is_undecided() {
        new.seats.clear();
        new.terms.iter_mut().for_each(|terms| terms.panel = None);
    } else if !new.decision.is_in_flight() || new.decision.is_over() {
        // One that waits for a silent host must not hold up the whole fleet's moves. Its guest may
        // be stopped, though, so it still counts against its own drain's limit.
        new.seats.retain(|seat| seat.pool != Pool::Fleet);
    }
    let held = old.iter().flat_map(|old| &old.seats);
    held.filter(|seat| !new.seats.contains(seat)).for_each(|seat| edit.leave_seat(*seat));
    if old.is_none() {
        edit.touch(Key::HostGuard(attempt.ticket.from.clone()));
        edit.touch(Key::HostGuard(attempt.ticket.to.clone()));
    }
    if old.is_none_or(|old| old.decision.landed() != new.decision.landed()) {
        place(edit, &new);
        if new.has_moved() && new.decision.verdict() == Some(Verdict::Aborted) {
            record_revival(edit, &mut new, wall_ms);
        }
    }
    old.into_iter().for_each(|old| crate::events::note_failure(edit, old, &new));
    crate::events::note_comparison(edit, old.map(|old| &old.record), &new);
    new.sign(old.map(|old| &old.record), edit.author);
    edit.put(Key::Attempt(id), &new);
    edit.require_at(Key::Attempt(id), old.map_or(0, |old| old.revision));
    Ok(Some(new))
}

/// The placement follows where the guest landed. Whether it is lost is left to the hosts' reports.
fn place(edit: &mut Edit, record: &AttemptRecord) {
    let (ticket, facts) = (record.ticket(), &record.attempt.guest);
    let key = Key::Guest(facts.id);
    let moves = match edit.view.guests.get(&facts.id) {
        _ if edit.has_written(&key) => false,
        None => {
            record.decision.landed().is_none_or(|it| it == Landing::Source) || record.has_moved()
        }
        Some(guest) if guest.life == Life::Deleted => false,
        Some(guest) if record.has_moved() => guest.generation <= ticket.generation,
        // Format 1 moved the placement with the outcome.
        Some(guest) => {
            record.decision.landed() == Some(Landing::Source)
                && record.decision.verdict() == Some(Verdict::Committed)
                && (&guest.host, guest.generation) == (&ticket.to, ticket.generation + 1)
        }
    };
    if moves {
        let (host, generation) = match record.has_moved() {
            true => (&ticket.to, ticket.generation + 1),
            false => (&ticket.from, ticket.generation),
        };
        // A host tells an old ledger of a deletion only once, perhaps before the move that led to it.
        let deletion = edit.view.guests.get(&facts.id).and_then(|guest| guest.dispute.clone());
        let dispute =
            deletion.filter(|it| it.is_deleted).map(|it| Dispute { generation, ..*it }.into());
        let placed = GuestRecord::new(facts.clone(), host.clone(), generation, Life::Live);
        let inferred_in = Some(edit.view.incarnation).filter(|now| record.decision.is_orphan(*now));
        edit.put(
            key,
            &GuestRecord { dispute, inferred_in, ..placed.with_workload_from(edit.view) },
        );
    } else if record.has_moved() {
        edit.require(key);
    }
}

/// The destination's copy went on under an abort: that of a ledger which has lost the clearance
/// unnoticed, or of version 0.3. The outcome stands, so that is a move of its own.
fn record_revival(edit: &mut Edit, aborted: &mut AttemptRecord, wall_ms: u64) {
    let id = AttemptId(!aborted.ticket().attempt.0);
    let ticket = Ticket { attempt: id, ..aborted.ticket().clone() };
    aborted.reason =
        Some(format!("the guest went on at {} all the same, as migration {id}", ticket.to));
    let mut revival = rebuilt(edit.view, &Attempt { ticket, ..aborted.attempt.clone() }, wall_ms);
    for (side, mark) in [(Side::Destination, Mark::Ran), (Side::Source, Mark::Left)] {
        revival.decision.hear(side, Report::finished(mark).statement.word);
    }
    (revival.elapsed, revival.progress) = (Some(Duration::ZERO), aborted.progress.clone());
    revival.sign(None, edit.author);
    edit.put(Key::Attempt(id), &revival);
}

pub fn cut_short(reason: &str) -> String {
    reason.chars().take(MAX_REASON).collect()
}

impl AttemptRecord {
    /// Keeps the first reason: later ones only echo it.
    pub fn explain(&mut self, reason: Option<&str>) {
        if self.reason.is_none() {
            self.reason = reason.map(cut_short);
        }
    }

    /// A source that has finished makes no comparison that it has not reported.
    pub fn comparison(&self) -> Option<Comparison> {
        match self.progress.as_ref()?.comparison? {
            Comparison::Pending if self.decision.has_finished(Side::Source) => {
                Some(Comparison::NotMade)
            }
            reported => Some(reported),
        }
    }

    /// Adds a host's figures. A daemon that restarted has lost its own, and must not erase them.
    pub fn absorb(&mut self, side: Side, figures: &Progress) {
        let old = self.progress.take().unwrap_or_default();
        // Reports can overtake each other, and nothing is sent after a final pause.
        let stage = |it: &Progress| (it.sent_bytes, it.blackout_ms.is_some());
        let is_newer = side == Side::Source && stage(figures) >= stage(&old);
        let (mut kept, other) =
            if is_newer { (figures.clone(), old) } else { (old, figures.clone()) };
        // The source's measurement ends the doubt that it had before.
        kept.overran |= other.overran && !(is_newer && kept.blackout_ms.is_some());
        kept.blackout_ms = kept.blackout_ms.or(other.blackout_ms);
        kept.comparison = kept.comparison.max(other.comparison);
        kept.blackout_parts = kept.blackout_parts.or(other.blackout_parts);
        kept.source_checksum = kept.source_checksum.or(other.source_checksum);
        kept.destination_checksum = kept.destination_checksum.or(other.destination_checksum);
        self.progress = Some(kept);
    }
}
