//! What this host has of each attempt: its mark, which outlives the daemon and the copy, and the
//! figures, which do not.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::io;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use stillpoint_api::{Handoff, Progress, Result, word};
use stillpoint_handoff::copy::assumed_mark;
use stillpoint_handoff::part::{self as rules, Action, Condition};
use stillpoint_handoff::{AttemptId, GuestId, Mark, Side, Word};
use stillpoint_machine::StoredMark;
use stillpoint_protocol::{Attempt, LocalDisks, Report, Signed, Statement, spawn};
use stillpoint_runstate::State;
use tokio::sync::Notify;
use tokio::time::Instant;
use tracing::warn;

use super::forget::KEPT;
use super::label::Label;
use super::{Failure, Part};
use crate::copy::{GuestCopy, facts_of};
use crate::local_disks::{Files, Lease, User};
use crate::recent::Recent;
use crate::registry::Registry;
use crate::{Host, problem_of};

pub struct Trace {
    pub label: Label,
    pub cell: Arc<dyn StoredMark>,
    pub progress: Arc<Mutex<Progress>>,
    pub ran_at: OnceLock<Instant>,
    pub time_given: OnceLock<Duration>,
    pub shortfall: OnceLock<stillpoint_protocol::Shortfall>,
    /// Whether this daemon began the part, and so has its figures.
    pub is_own: bool,
    /// The guest's local disks, which the part has until it finishes.
    disks: Mutex<Option<Lease>>,
    made: Instant,
    reason: Mutex<Option<String>>,
}

impl Trace {
    fn new(host: &Host, label: Label, cell: Arc<dyn StoredMark>, is_own: bool) -> Arc<Self> {
        let guest = Some(&label.attempt.guest).filter(|_| !cell.is_finished());
        let disks = guest.and_then(|it| host.lease_disks(&it.name, &it.machine, User::Part)).into();
        let reason = label.reason.lock().ok().and_then(|it| it.clone()).into();
        let (progress, ran_at, time_given) = Default::default();
        Arc::new(Self {
            label,
            cell,
            progress,
            ran_at,
            time_given,
            shortfall: OnceLock::new(),
            is_own,
            disks,
            made: Instant::now(),
            reason,
        })
    }

    pub fn disks(&self) -> Option<Arc<Files>> {
        self.disks.lock().as_ref().map(|lease| lease.files.clone())
    }

    /// Whether the local disks' names bear this mark out.
    pub fn may_say(&self, mark: Mark) -> bool {
        let (id, side) = (self.label.attempt.ticket.attempt, self.label.side);
        self.disks().is_none_or(|disks| disks.may_say(id, side, mark))
    }

    async fn until_it_may_speak(&self) {
        while let Some(disks) = self.disks() {
            let changed = disks.changed.notified();
            if self.may_say(self.cell.get()) {
                return;
            }
            changed.await;
        }
    }

    fn host(&self) -> &str {
        self.label.side.host(&self.label.attempt.ticket)
    }

    pub fn store_label(&self) -> io::Result<()> {
        self.cell.relabel(&self.label.to_bytes())
    }

    /// It is set before each final pause, since this daemon may not see the end of it.
    pub fn note_overrun(&self, may_have: bool) {
        if self.label.may_have_overrun.swap(may_have, SeqCst) != may_have {
            // A figure is not worth a move.
            let _ = self.store_label();
        }
    }

    /// Whether its mark was made step by step, and not assumed from the copy's state.
    pub fn is_genuine(&self) -> bool {
        self.label.signed.is_some() && !self.label.is_restored.load(SeqCst)
    }

    /// Whether this host's end of it rules out a commit. A source may have pledged one for a copy
    /// that was dropped after it had been verified.
    pub fn proves_abort(&self) -> bool {
        match self.cell.get() {
            Mark::Kept => true,
            Mark::Dropped => self.figures().is_some_and(|it| it.destination_checksum.is_none()),
            _ => false,
        }
    }

    /// Whether the guest has gone from this process to another, or to a file. A death in the
    /// switch-over proves neither.
    fn is_departure(&self) -> bool {
        self.label.side == Side::Source && matches!(self.cell.get(), Mark::Left | Mark::Saved)
    }

    /// Keeps the first reason: later ones only echo it.
    pub fn explain(&self, cause: impl Display) {
        self.reason.lock().get_or_insert_with(|| format!("{}: {cause}", self.host()));
    }

    /// In an outage, it may be the next daemon that a controller asks. Call it once the part has
    /// finished, since only then is a label replaced whole or not at all.
    fn store_reason(&self) {
        let Some(reason) = self.reason() else { return };
        if let Ok(mut stored) = self.label.reason.lock() {
            *stored = Some(reason);
        }
        let _ = self.store_label();
    }

    pub fn note_saved(&self, snapshot: &str) {
        *self.reason.lock() =
            Some(format!("{} saved the guest as snapshot {snapshot}", self.host()));
    }

    pub fn reason(&self) -> Option<String> {
        self.reason.lock().clone()
    }

    pub fn figures(&self) -> Option<Progress> {
        self.is_own.then(|| self.progress.lock().clone())
    }
}

#[derive(Default)]
pub struct Attempts {
    /// Those in which this host has a part now. It never has both parts of one.
    pub(super) parts: BTreeMap<AttemptId, Arc<Part>>,
    pub(super) traces: BTreeMap<AttemptId, Arc<Trace>>,
    /// With their serial numbers, so oldest first.
    pub(super) finished: BTreeSet<(u64, AttemptId)>,
    last_serial: u64,
    /// Told whenever more have finished than are kept.
    pub(super) crowded: Arc<Notify>,
    /// This host has said that it has no trace of these, so it must not begin them.
    barred: Recent<AttemptId, ()>,
}

impl Attempts {
    pub(super) fn has_seen(&self, id: AttemptId) -> bool {
        self.traces.contains_key(&id) || self.barred.get(&id).is_some()
    }

    pub(super) fn bar(&mut self, id: AttemptId) {
        self.barred.insert(id, ());
    }

    pub(super) fn may_have_forgotten(&self) -> bool {
        self.traces.len() >= KEPT
    }

    pub(super) fn begin(&mut self, part: Part) -> Arc<Part> {
        let part = Arc::new(part);
        self.parts.insert(part.id(), part.clone());
        part
    }

    pub(super) fn finish(&mut self, trace: &Trace) {
        let id = trace.label.attempt.ticket.attempt;
        if trace.is_departure() {
            self.note_departures(|instance| instance == trace.label.instance);
        }
        trace.give_up_comparison();
        trace.cell.finish();
        trace.store_reason();
        trace.disks.lock().take();
        self.parts.remove(&id);
        self.finished.insert((trace.label.serial, id));
        if self.finished.len() > KEPT {
            self.crowded.notify_one();
        }
    }

    /// Notes in the earlier marks of these processes that their guest has left, since the mark that
    /// shows it may be forgotten first.
    fn note_departures(&self, has_left: impl Fn(u64) -> bool) {
        for trace in self.traces.values().filter(|trace| has_left(trace.label.instance)) {
            let had_guest = matches!(trace.cell.get(), Mark::Kept | Mark::Ran);
            if had_guest && !trace.label.has_gone_on.swap(true, SeqCst) {
                // If that fails, the next daemon may have a needless copy saved, and ends none.
                let _ = trace.store_label();
            }
        }
    }

    fn next_serial(&mut self) -> u64 {
        self.last_serial += 1;
        self.last_serial
    }

    /// Those that are under way, for a ledger that has forgotten them.
    pub fn under_way(&self) -> Vec<Signed<Attempt>> {
        // One that still owes a hold has no part if its process died before this daemon started.
        let is_open =
            |(id, it): &(&AttemptId, &Arc<Trace>)| self.parts.contains_key(id) || it.owes_hold();
        self.traces.iter().filter(is_open).filter_map(|(_, it)| it.label.signed.clone()).collect()
    }

    pub fn has_parts(&self) -> bool {
        !self.parts.is_empty()
    }

    /// Those that this host is sending.
    pub fn running_copies(&self) -> Vec<stillpoint_protocol::RunningCopy> {
        let sent = self.parts.iter().filter(|(_, part)| part.side() == Side::Source);
        let figures = sent.filter_map(|(id, part)| {
            let progress = part.trace.progress.lock();
            let is_copying = progress.phase == stillpoint_api::Phase::Copying;
            stillpoint_protocol::RunningCopy::of(*id, &progress).filter(|_| is_copying)
        });
        figures.collect()
    }

    /// Whether another host may have a whole copy of the guest, and save it if this one dies. Nothing
    /// tells a source when the destination of a move that has failed gives its copy up.
    pub fn may_have_left_a_copy(&self, guest: GuestId, generation: Option<u64>) -> bool {
        self.traces.iter().any(|(id, trace)| {
            let attempt = &trace.label.attempt;
            attempt.guest.id == guest
                && (self.parts.contains_key(id) || Some(attempt.ticket.generation) == generation)
        })
    }

    /// The other host of that attempt.
    pub fn peer_in(&self, id: AttemptId) -> Option<stillpoint_protocol::Peer> {
        self.traces.get(&id)?.label.peer.clone()
    }

    /// Ends the attempts of a copy that is to be deleted. False if one has gone too far for that.
    pub fn keep(&self, copy: &Arc<GuestCopy>) -> bool {
        self.parts.values().filter(|part| Arc::ptr_eq(&part.copy, copy)).all(|part| {
            if part.side() == Side::Source && part.mark() == Mark::Open {
                part.trace.explain("the guest was deleted");
                part.call_off();
            }
            matches!(part.mark(), Mark::Kept | Mark::Ran)
        })
    }

    /// Whether the guest falls to this copy, which has yet to claim it.
    pub fn await_claim_of(&self, copy: &Arc<GuestCopy>) -> bool {
        let mut parts = self.parts.values().filter(|part| Arc::ptr_eq(&part.copy, copy));
        parts.any(|part| matches!(part.mark(), Mark::Recalled | Mark::Revived))
    }
}

impl Registry {
    /// The signed attempts that brought the guests which are here.
    pub fn arrivals(&self) -> Vec<Signed<Attempt>> {
        let arrived_by = self.owners().filter_map(|copy| copy.state()?.arrived_by);
        arrived_by.filter_map(|id| self.attempts.traces.get(&id)?.label.signed.clone()).collect()
    }
}

impl Host {
    /// What this host has done in each attempt that it remembers: those under way, then the newest.
    pub fn handoffs(&self) -> Vec<Handoff> {
        let traces: Vec<_> = {
            let Attempts { parts, traces, finished, .. } = &self.registry.lock().attempts;
            let newest = finished.iter().rev().map(|(_, id)| id);
            parts.keys().chain(newest).map(|id| traces[id].clone()).collect()
        };
        let describe = |trace: Arc<Trace>| {
            let Attempt { guest, ticket } = trace.label.attempt.clone();
            let Word { mark, died, finished, .. } = self.plain_word(&trace);
            Handoff {
                migration: ticket.attempt.to_string(),
                guest: guest.name,
                guest_id: guest.id.to_string(),
                from: ticket.from,
                to: ticket.to,
                mark: word(&mark),
                died,
                finished,
                reason: trace.reason(),
            }
        };
        traces.into_iter().map(describe).collect()
    }

    pub fn guests_with_traces(&self) -> Vec<GuestId> {
        let traces = &self.registry.lock().attempts.traces;
        traces.values().map(|trace| trace.label.attempt.guest.id).collect()
    }

    /// The highest generation from which the guest may have moved, as far as this host has seen.
    pub fn newest_move_of(&self, guest: GuestId, fruitless: &[AttemptId]) -> u64 {
        let traces = &self.registry.lock().attempts.traces;
        let moved_from = |trace: &Arc<Trace>| {
            let ticket = &trace.label.attempt.ticket;
            // Such an attempt proves only the move that came before it.
            let has_stayed = match trace.cell.get() {
                Mark::Open | Mark::Kept | Mark::Dropped => true,
                Mark::Frozen | Mark::Given | Mark::Recalled => fruitless.contains(&ticket.attempt),
                _ => false,
            };
            ticket.generation.saturating_sub(has_stayed.into())
        };
        let its = traces.values().filter(|trace| trace.label.attempt.guest.id == guest);
        its.map(moved_from).max().unwrap_or(0)
    }

    /// Stores a new mark. The caller has found that the attempt has none.
    pub(super) fn make_mark(
        &self,
        registry: &mut Registry,
        mut label: Label,
        mark: Mark,
    ) -> Result<Arc<Trace>> {
        label.serial = registry.attempts.next_serial();
        let cell = self.hypervisor.create_mark(&label.to_bytes(), mark).map_err(problem_of)?;
        let trace = Trace::new(self, label, cell, mark == Mark::Open);
        registry.attempts.traces.insert(trace.label.attempt.ticket.attempt, trace.clone());
        Ok(trace)
    }

    /// Takes up the attempts that an earlier daemon left. Its copies have been adopted.
    pub(crate) fn adopt_marks(&self, marks: Vec<Arc<dyn StoredMark>>) {
        let read = |cell: Arc<dyn StoredMark>| match serde_json::from_slice(&cell.label()) {
            Ok(label) => Some((label, cell)),
            Err(cause) => {
                warn!(%cause, "a handoff's mark is damaged, and counts as missing");
                cell.remove();
                None
            }
        };
        let marks: Vec<(Label, _)> = marks.into_iter().filter_map(read).collect();
        self.update(|registry| {
            let attempts = &mut registry.attempts;
            attempts.last_serial = marks.iter().map(|(label, _)| label.serial).max().unwrap_or(0);
            let number = |(mut label, cell): (Label, Arc<dyn StoredMark>)| {
                if label.serial == 0 {
                    label.serial = attempts.next_serial();
                    // Else the next daemon numbers it.
                    let _ = cell.relabel(&label.to_bytes());
                }
                let trace = Trace::new(self, label, cell, false);
                attempts.traces.insert(trace.label.attempt.ticket.attempt, trace.clone());
                trace
            };
            let traces: Vec<_> = marks.into_iter().map(number).collect();
            let departures = traces.iter().filter(|it| it.cell.is_finished() && it.is_departure());
            let left: BTreeSet<_> = departures.map(|trace| trace.label.instance).collect();
            attempts.note_departures(|instance| left.contains(&instance));
            traces.into_iter().for_each(|trace| self.adopt_trace(registry, trace));
        });
        spawn(self.shared().forget_old_marks());
    }

    fn adopt_trace(&self, registry: &mut Registry, trace: Arc<Trace>) {
        let label = &trace.label;
        if trace.cell.is_finished() {
            registry.attempts.finished.insert((label.serial, label.attempt.ticket.attempt));
        } else if let Some(copy) = copy_of(registry, label).cloned() {
            self.take_up(registry, trace, &copy);
        } else {
            let mark = trace.cell.get();
            let next = rules::Part::new(label.side).next(Condition::Gone, mark, Default::default());
            if let Action::Mark(new) = next {
                trace.cell.replace(mark, new);
            }
            trace.explain(Failure::Restarted);
            if !trace.owes_hold() {
                return self.finish_without_copy(registry, trace, true);
            }
            let host = self.shared();
            spawn(async move {
                host.answer_for_difference(&trace).await;
                host.update(|registry| host.finish_without_copy(registry, trace, true));
            });
        }
    }

    fn finish_without_copy(&self, registry: &mut Registry, trace: Arc<Trace>, is_news: bool) {
        let disks = trace.disks();
        let (id, mark) = (trace.label.attempt.ticket.attempt, trace.cell.get());
        let finish = move |host: &Self, registry: &mut Registry| {
            registry.attempts.finish(&trace);
            if is_news {
                host.report_in_background(trace);
            }
        };
        let Some(disks) = disks else { return finish(self, registry) };
        let host = self.shared();
        spawn(async move {
            while disks.follow(|folder, _| folder.before(id, mark, Action::Done)).await.is_err() {
                disks.until(|known| (!known.is_working).then_some(())).await;
            }
            host.update(|registry| finish(&host, registry));
        });
    }

    /// Takes up the attempt in which an adopted copy was caught, if that has no mark.
    pub(crate) fn adopt_unmarked(&self, copy: &Arc<GuestCopy>, state: &State) -> Result<()> {
        let Some(ticket) = state.tenure.ticket() else {
            if let Some(attempt) = state.shut_out {
                self.note(|notes| notes.shut_out.insert(attempt, ()));
            }
            return Ok(());
        };
        let side = if ticket.from == self.config.name { Side::Source } else { Side::Destination };
        let attempt = Attempt { guest: facts_of(copy.machine.shape()), ticket: ticket.clone() };
        self.update(|registry| {
            let is_new = !registry.attempts.traces.contains_key(&ticket.attempt);
            if let Some(mark) = assumed_mark(side, ticket, state).filter(|_| is_new) {
                let is_pledged = registry.notes.pledged.get(&ticket.attempt).is_some().into();
                let label = Label { is_pledged, ..Label::assumed(attempt, side, copy) };
                let trace = self.make_mark(registry, label, mark)?;
                self.take_up(registry, trace, copy);
            }
            Ok(())
        })
    }

    fn take_up(&self, registry: &mut Registry, trace: Arc<Trace>, copy: &Arc<GuestCopy>) {
        let (host, part) = (self.shared(), registry.attempts.begin(Part::new(trace, copy, None)));
        let may_be_whole = (part.side(), part.mark()) == (Side::Destination, Mark::Open);
        if may_be_whole {
            part.find(Condition::Verifying);
        }
        part.fail(Failure::Restarted);
        spawn(async move {
            let examine = async {
                if may_be_whole {
                    host.examine(&part).await;
                }
            };
            host.play(&part, examine).await;
        });
    }

    /// The attempt's trace, or else the mark that this host can answer with. `is_final` makes that
    /// last, by barring the attempt.
    pub(super) async fn look_for_trace(
        &self,
        attempt: &Attempt,
        side: Side,
        is_final: bool,
    ) -> Result<Result<Arc<Trace>, Mark>> {
        loop {
            let changed = self.changed.notified();
            let found = self.find_trace(&mut self.registry.lock(), attempt, side, is_final);
            match found? {
                Some(Err(Mark::NoTrace)) => {
                    let saved = self.rescue_of(attempt.ticket.attempt).await?;
                    // The owner's answer just before its deletion, which no later step can change.
                    let was_kept = side == Side::Source
                        && self.registry.lock().notes.generation_deleted(attempt.guest.id)
                            == Some(attempt.ticket.generation);
                    let unsaved = if was_kept { Mark::Kept } else { Mark::NoTrace };
                    return Ok(Err(saved.map_or(unsaved, |_| Mark::Saved)));
                }
                Some(Ok(trace)) => {
                    trace.until_it_may_speak().await;
                    return Ok(Ok(trace));
                }
                Some(found) => return Ok(found),
                None => changed.await,
            }
        }
    }

    /// None while a process that may be concerned is starting or has not answered.
    fn find_trace(
        &self,
        registry: &mut Registry,
        attempt: &Attempt,
        side: Side,
        is_final: bool,
    ) -> Result<Option<Result<Arc<Trace>, Mark>>> {
        let (ticket, guest) = (&attempt.ticket, attempt.guest.id);
        if let Some(trace) = registry.attempts.traces.get(&ticket.attempt) {
            return Ok(Some(Ok(trace.clone())));
        }
        let mut is_unsure = registry.is_launching(guest);
        for copy in registry.copies_of(guest).to_vec() {
            let state = copy.state().filter(|state| state.tenure.ticket() != Some(ticket));
            match state.map(|state| assumed_mark(side, ticket, &state)) {
                Some(Some(mark)) if is_final => {
                    let label = Label::assumed(attempt.clone(), side, &copy);
                    let trace = self.make_mark(registry, label, mark)?;
                    self.finish_without_copy(registry, trace.clone(), false);
                    return Ok(Some(Ok(trace)));
                }
                Some(Some(mark)) => return Ok(Some(Err(mark))),
                Some(None) => {}
                // It is being adopted, and may be about to get its mark.
                None => is_unsure = true,
            }
        }
        if is_unsure {
            return Ok(None);
        }
        registry.attempts.barred.insert(ticket.attempt, ());
        if side == Side::Source && registry.notes.departures.get(&guest) == Some(ticket) {
            return Ok(Some(Err(Mark::Left)));
        }
        if side == Side::Destination && registry.notes.revived.get(&ticket.attempt).is_some() {
            return Ok(Some(Err(Mark::Ran)));
        }
        // That note says nothing of the names of local disks.
        let shut_out = registry.notes.shut_out.get(&ticket.attempt);
        let shut_out = shut_out.filter(|_| LocalDisks::of(&attempt.guest.machine).is_none());
        Ok(Some(Err(shut_out.map_or(Mark::NoTrace, |()| Mark::Dropped))))
    }

    pub(super) fn statement(&self, trace: &Trace) -> Statement {
        let label = &trace.label;
        let part = self.registry.lock().attempts.parts.get(&label.attempt.ticket.attempt).cloned();
        // Before the mark, which could still change any way until the pledge.
        let is_pledged =
            part.as_ref().map_or_else(|| label.is_pledged.load(SeqCst), |it| it.is_pledged());
        let word = self.plain_word(trace).in_public();
        let has_reopened = word.mark == Mark::Ready && part.is_some_and(|it| !it.stand_by_ready());
        if has_reopened || !trace.may_say(word.mark) {
            return Word::from(Mark::Open).into();
        }
        let word = if is_pledged { word.with_pledge(label.side) } else { word };
        let is_starting = trace.is_own && word.mark == Mark::Ran && !word.finished;
        let running_for = trace.ran_at.get().map(Instant::elapsed);
        Statement { word, running_for: running_for.or(is_starting.then_some(Duration::ZERO)) }
    }

    fn plain_word(&self, trace: &Trace) -> Word {
        let (label, registry) = (&trace.label, self.registry.lock());
        let parts = &registry.attempts.parts;
        // A mark that is read after the process is known to be dead cannot change under it. The
        // part must know too, since it marks for a process of version 1.
        let part = parts.get(&label.attempt.ticket.attempt);
        let is_gone = copy_of(&registry, label).is_none()
            && part.is_none_or(|part| part.condition() == Condition::Gone);
        let finished = trace.cell.is_finished();
        let mark = trace.cell.get();
        if mark == Mark::NoTrace {
            // It is damaged, and until it is restored this host has nothing to say.
            return if finished { Mark::NoTrace } else { Mark::Open }.into();
        }
        let has_gone_on = || {
            let is_later = |it: &Arc<Part>| {
                it.trace.label.instance == label.instance && it.trace.is_departure()
            };
            label.has_gone_on.load(SeqCst)
                || registry.notes.departed.get(&label.attempt.guest.id) == Some(&None)
                || parts.values().any(is_later)
        };
        Word { died: is_gone && mark.is_loss(label.side, has_gone_on), finished, ..mark.into() }
    }

    pub(super) fn report_of(&self, trace: &Trace) -> Report {
        let (statement, mut progress) = (self.statement(trace), trace.figures());
        let is_last = statement.word.finished || !trace.is_own;
        if is_last && trace.label.may_have_overrun.load(SeqCst) {
            progress.get_or_insert_default().overran = true;
        }
        if let Some(comparison) = trace.comparison() {
            progress.get_or_insert_default().comparison = Some(comparison);
        }
        // An order that followed its go may lie unread until the revival, and needs no witness.
        let implies_revival = trace.label.has_given.load(SeqCst) && statement.word.died_stopped();
        Report {
            rescued: self.snapshots.rescue_from(&trace.label.attempt),
            statement,
            reason: trace.reason(),
            shortfall: trace.shortfall.get().copied(),
            progress,
            never_began_in: None,
            was_never_cleared: false,
            has_noted_abort: false,
            may_have_run: false,
            has_heard_revival: implies_revival || trace.label.has_heard_revival.load(SeqCst),
            time_given: trace.time_given.get().copied(),
            began_ago: trace.is_own.then(|| trace.made.elapsed()),
            tells_of_deaths: true,
        }
    }
}

pub(super) fn copy_of<'a>(registry: &'a Registry, label: &Label) -> Option<&'a Arc<GuestCopy>> {
    let copies = registry.copies_of(label.attempt.guest.id);
    copies.iter().find(|copy| copy.machine.instance() == label.instance)
}
