//! What this host has of each attempt: its mark, which outlives the daemon and the copy, and the
//! figures, which do not.

use std::collections::{BTreeMap, VecDeque};
use std::fmt::Display;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stillpoint_api::{Code, Handoff, Problem, Progress, Result, word};
use stillpoint_handoff::copy::assumed_mark;
use stillpoint_handoff::part::{self as rules, Action, Condition};
use stillpoint_handoff::{AttemptId, GuestId, Mark, Side, Word};
use stillpoint_machine::StoredMark;
use stillpoint_protocol::{Attempt, Mandate, Peer, Report, Signed, Statement, spawn};
use stillpoint_runstate::State;
use tokio::time::Instant;

use super::{Failure, Part};
use crate::copy::{GuestCopy, facts_of};
use crate::recent::Recent;
use crate::registry::Registry;
use crate::{Host, problem_of};

/// Beyond this many finished attempts, the oldest that the ledger has settled are forgotten.
const KEPT: usize = 1024;
const FORGOTTEN_AT_ONCE: usize = 64;

/// What is stored beside a mark. Later builds must go on reading it.
#[derive(Serialize, Deserialize)]
pub struct Label {
    pub attempt: Attempt,
    /// None for an attempt that began under a build without marks, as is `peer`.
    pub signed: Option<Signed<Attempt>>,
    pub side: Side,
    /// The copy's process.
    pub instance: u64,
    pub peer: Option<Peer>,
}

impl Label {
    pub fn new(attempt: &Attempt, mandate: Mandate, side: Side, copy: &GuestCopy) -> Self {
        let (signed, peer) = (Some(mandate.signed), Some(mandate.peer));
        Self { signed, peer, ..assumed(attempt.clone(), side, copy) }
    }
}

pub struct Trace {
    pub label: Label,
    pub cell: Arc<dyn StoredMark>,
    pub progress: Arc<Mutex<Progress>>,
    pub ran_at: OnceLock<Instant>,
    /// Whether this daemon began the part, and so has its figures.
    pub is_own: bool,
    reason: Mutex<Option<String>>,
}

impl Trace {
    fn new(label: Label, cell: Arc<dyn StoredMark>, is_own: bool) -> Arc<Self> {
        let (progress, ran_at, reason) = Default::default();
        Arc::new(Self { label, cell, progress, ran_at, is_own, reason })
    }

    fn host(&self) -> &str {
        self.label.side.host(&self.label.attempt.ticket)
    }

    /// Keeps the first reason: later ones only echo it.
    pub fn explain(&self, cause: impl Display) {
        self.reason.lock().get_or_insert_with(|| format!("{}: {cause}", self.host()));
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
    /// Oldest first.
    finished: VecDeque<AttemptId>,
    /// This host has said that it has no trace of these, so it must not begin them.
    barred: Recent<AttemptId, ()>,
}

impl Attempts {
    pub(super) fn has_seen(&self, id: AttemptId) -> bool {
        self.traces.contains_key(&id) || self.barred.get(&id).is_some()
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
        trace.cell.finish();
        self.parts.remove(&id);
        self.finished.push_back(id);
    }

    /// Those that are under way, for a ledger that has forgotten them.
    pub fn under_way(&self) -> Vec<Signed<Attempt>> {
        self.parts.values().filter_map(|part| part.trace.label.signed.clone()).collect()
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
            parts.keys().chain(finished.iter().rev()).map(|id| traces[id].clone()).collect()
        };
        let describe = |trace: Arc<Trace>| {
            let Attempt { guest, ticket } = trace.label.attempt.clone();
            let Word { mark, died, finished } = self.statement(&trace).word;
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

    /// The highest generation from which this host has seen the guest move, or try to.
    pub fn newest_move_of(&self, guest: GuestId) -> u64 {
        let traces = &self.registry.lock().attempts.traces;
        let attempts = traces.values().map(|trace| &trace.label.attempt);
        attempts.filter(|it| it.guest.id == guest).map(|it| it.ticket.generation).max().unwrap_or(0)
    }

    /// Stores a new mark. The caller has found that the attempt has none.
    pub(super) fn make_mark(
        &self,
        registry: &mut Registry,
        label: Label,
        mark: Mark,
    ) -> Result<Arc<Trace>> {
        let bytes = serde_json::to_vec(&label).expect("a label has only string keys");
        let cell = self.hypervisor.create_mark(&bytes, mark).map_err(problem_of)?;
        let trace = Trace::new(label, cell, mark == Mark::Open);
        registry.attempts.traces.insert(trace.label.attempt.ticket.attempt, trace.clone());
        Ok(trace)
    }

    /// Takes up the attempts that an earlier daemon left. Its copies have been adopted.
    pub(crate) fn adopt_marks(&self, marks: Vec<Arc<dyn StoredMark>>) -> Result<()> {
        for cell in marks {
            let label: Label = serde_json::from_slice(cell.label()).map_err(|cause| {
                Problem::new(Code::Failed, format!("a handoff's mark is damaged: {cause}"))
            })?;
            let (id, trace) = (label.attempt.ticket.attempt, Trace::new(label, cell, false));
            self.update(|registry| {
                registry.attempts.traces.insert(id, trace.clone());
                match copy_of(registry, &trace.label).cloned() {
                    _ if trace.cell.is_finished() => registry.attempts.finished.push_back(id),
                    Some(copy) => self.take_up(registry, trace, &copy),
                    None => {
                        let mark = trace.cell.get();
                        let mut rules = rules::Part::new(trace.label.side);
                        let next = rules.next(Condition::Gone, mark, Default::default());
                        if let Action::Mark(new) = next {
                            trace.cell.replace(mark, new);
                        }
                        trace.explain(Failure::Restarted);
                        registry.attempts.finish(&trace);
                        self.report_in_background(trace);
                    }
                }
            });
        }
        Ok(())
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
                let trace = self.make_mark(registry, assumed(attempt, side, copy), mark)?;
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
                    return Ok(Err(saved.map_or(Mark::NoTrace, |_| Mark::Saved)));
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
                    let label = assumed(attempt.clone(), side, &copy);
                    let trace = self.make_mark(registry, label, mark)?;
                    registry.attempts.finish(&trace);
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
        let shut_out = registry.notes.shut_out.get(&ticket.attempt);
        Ok(Some(Err(shut_out.map_or(Mark::NoTrace, |()| Mark::Dropped))))
    }

    pub(super) fn statement(&self, trace: &Trace) -> Statement {
        let (label, registry) = (&trace.label, self.registry.lock());
        // A mark that is read after the process is known to be dead cannot change under it. The
        // part must know too, since it marks for a process of version 1.
        let part = registry.attempts.parts.get(&label.attempt.ticket.attempt);
        let is_gone = copy_of(&registry, label).is_none()
            && part.is_none_or(|part| part.condition() == Condition::Gone);
        let finished = trace.cell.is_finished();
        let mark = trace.cell.get();
        let has_gone_on = || {
            let is_later = |other: &Arc<Trace>| {
                (other.label.instance, other.label.side) == (label.instance, Side::Source)
                    && !matches!(other.cell.get(), Mark::Open | Mark::Kept)
            };
            registry.notes.departed.get(&label.attempt.guest.id) == Some(&None)
                || registry.attempts.traces.values().any(is_later)
        };
        let died = is_gone && mark.is_loss(label.side, has_gone_on);
        let running_for = trace.ran_at.get().map(Instant::elapsed);
        Statement { word: Word { mark, died, finished }, running_for }
    }

    pub(super) fn report_of(&self, trace: &Trace) -> Report {
        Report {
            rescued: self.snapshots.rescue_from(&trace.label.attempt),
            statement: self.statement(trace),
            reason: trace.reason(),
            progress: trace.figures(),
            never_began_in: None,
        }
    }

    /// Keeps the marks bounded. The other host may still need any that the ledger has not settled.
    pub(super) async fn forget_settled(&self) {
        let oldest: Vec<_> = {
            let finished = &mut self.registry.lock().attempts.finished;
            if finished.len() < KEPT + FORGOTTEN_AT_ONCE {
                return;
            }
            finished.drain(..FORGOTTEN_AT_ONCE).collect()
        };
        let settled = self.uplink.call(|to| Box::pin(to.settled(oldest.clone()))).await;
        let (settled, registry) = (settled.unwrap_or_default(), &mut *self.registry.lock());
        for id in oldest {
            let trace = &registry.attempts.traces[&id];
            let is_arrival =
                trace.cell.get() == Mark::Ran && copy_of(registry, &trace.label).is_some();
            if is_arrival || !settled.contains(&id) {
                registry.attempts.finished.push_back(id);
            } else if let Some(trace) = registry.attempts.traces.remove(&id) {
                trace.cell.remove();
            }
        }
    }
}

fn assumed(attempt: Attempt, side: Side, copy: &GuestCopy) -> Label {
    Label { attempt, signed: None, side, instance: copy.machine.instance(), peer: None }
}

fn copy_of<'a>(registry: &'a Registry, label: &Label) -> Option<&'a Arc<GuestCopy>> {
    let copies = registry.copies_of(label.attempt.guest.id);
    copies.iter().find(|copy| copy.machine.instance() == label.instance)
}
