//! A part that is being played: its rules, and what the daemon has learnt for them.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use stillpoint_handoff::part::{self as rules, Action, Condition};
use stillpoint_handoff::{AttemptId, Mark, Side, Word};
use stillpoint_machine::{MachineError, Purpose, Status};
use stillpoint_protocol::{Attempt, COMMAND_BUDGET, Network};
use stillpoint_runstate::{Admission, Change, HoldKind};
use stillpoint_transfer::{Inbound, TransferError};
use tokio::sync::{Notify, OnceCell};
use tokio::time::{Instant, timeout};

use super::Failure;
use super::blackout::Blackout;
use super::rest::rest_left;
use super::trace::Trace;
use crate::copy::GuestCopy;

/// A source waits so long beyond the blackout limit for a VM to start. The figure then stays unknown.
const START_PATIENCE: Duration = Duration::from_secs(3);
const LOOK_AT_LEAST_EVERY: Duration = Duration::from_millis(100);
const DIES_WITHIN: Duration = Duration::from_millis(250);

pub struct Part {
    pub trace: Arc<Trace>,
    pub copy: Arc<GuestCopy>,
    /// Where the source's streams go, on a destination that this daemon prepared.
    pub inbound: Option<Arc<Inbound>>,
    pub way_out: OnceLock<Arc<dyn Network>>,
    pub blackout: Mutex<Option<Blackout>>,
    pub may_have_saved: AtomicBool,
    pub has_witness: AtomicBool,
    pub may_be_cleared: AtomicBool,
    known: Mutex<(rules::Part, Condition)>,
    /// The rules' times count from here.
    born: Instant,
    changed: Notify,
    follows_mark: OnceCell<()>,
}

impl Part {
    pub fn new(trace: Arc<Trace>, copy: &Arc<GuestCopy>, inbound: Option<Arc<Inbound>>) -> Self {
        let mut rules = rules::Part::new(trace.label.side);
        if trace.label.is_pledged.load(SeqCst) {
            rules.pledge();
        }
        rules.allow_reopening(inbound.is_some());
        Self {
            known: Mutex::new((rules, Condition::Engaged)),
            may_have_saved: (!trace.is_own).into(),
            has_witness: false.into(),
            may_be_cleared: (!trace.is_own).into(),
            trace,
            copy: copy.clone(),
            inbound,
            way_out: OnceLock::new(),
            blackout: Mutex::default(),
            born: Instant::now(),
            changed: Notify::new(),
            follows_mark: OnceCell::new(),
        }
    }

    pub fn attempt(&self) -> &Attempt {
        &self.trace.label.attempt
    }

    pub fn id(&self) -> AttemptId {
        self.attempt().ticket.attempt
    }

    pub fn side(&self) -> Side {
        self.trace.label.side
    }

    pub fn mark(&self) -> Mark {
        self.trace.cell.get()
    }

    pub fn condition(&self) -> Condition {
        self.known.lock().1
    }

    pub fn peer(&self) -> Option<Word> {
        self.known.lock().0.peer()
    }

    pub fn instant(&self, time: Duration) -> Instant {
        self.born + time
    }

    /// Hands the mark to the guest process, before any order that needs it.
    pub async fn share_mark(&self) -> Result<(), MachineError> {
        let share = || self.copy.machine.follow_mark(self.id(), self.trace.cell.clone());
        self.follows_mark.get_or_try_init(share).await.copied()
    }

    pub fn find(&self, condition: Condition) {
        self.learn(|_, known| {
            if *known != Condition::Gone {
                *known = condition;
            }
        });
    }

    /// `running_for` is how long a destination that ran has had the guest. While a VM has yet to start
    /// there, that is zero, and the word counts as not heard, so that the blackout's end is.
    pub fn hear(&self, word: Word, running_for: Option<Duration>) {
        if word.mark == Mark::Ran && self.is_vm() && running_for == Some(Duration::ZERO) {
            if self
                .blackout
                .lock()
                .as_ref()
                .is_some_and(|it| it.age() < it.limit.saturating_add(START_PATIENCE))
            {
                return self.note_lasting_blackout();
            }
        } else if word.mark == Mark::Ran {
            self.hear_of_run(running_for.unwrap_or_default());
        }
        self.learn(|rules, _| rules.hear(word));
    }

    /// A long blackout stays open until the destination has been asked once more.
    fn hear_of_run(&self, ago: Duration) {
        let mut open = self.blackout.lock();
        let Some(blackout) = open.as_mut() else { return };
        let ago = ago.min(blackout.since_last_step());
        if blackout.seems_long(ago) {
            blackout.ended_by = blackout.ended_by.into_iter().chain([Instant::now() - ago]).min();
        } else {
            drop(open);
            self.end_blackout(ago);
        }
    }

    /// Ends a blackout that is still open after the guest has left, if anything shows its end.
    pub fn settle_blackout(&self) {
        let ended_by = self.blackout.lock().as_ref().and_then(|blackout| blackout.ended_by);
        ended_by.into_iter().for_each(|at| self.end_blackout(at.elapsed()));
    }

    /// The guest goes on here. It may have taken itself back long ago, while this daemon was silent.
    pub async fn end_blackout_here(&self) {
        self.look_for_start().await;
        let mut ago = None;
        if self.blackout.lock().as_ref().is_some_and(|it| it.seems_long(Duration::ZERO)) {
            ago = timeout(COMMAND_BUDGET, self.since_final_pause()).await.ok().flatten();
        }
        let age = self.blackout.lock().as_ref().map(Blackout::age);
        self.end_blackout(ago.filter(|ago| Some(*ago) < age).unwrap_or_default());
    }

    /// The copy goes on after a final pause, and so does the guest unless its vCPUs still hang.
    pub async fn end_lifted_pause(&self, runs: bool) {
        if runs {
            self.end_blackout_here().await;
        }
        self.trace.progress.lock().phase = stillpoint_api::Phase::Copying;
    }

    /// A machine may end its guest's rest by itself, until it is sealed.
    pub async fn look_for_start(&self) {
        if self.blackout.lock().as_ref().is_some_and(Blackout::is_at_rest) {
            let status = timeout(COMMAND_BUDGET, self.copy.machine.status()).await;
            if !matches!(status, Ok(Ok(it)) if rest_left(&it.state).is_some()) {
                self.blackout.lock().iter_mut().for_each(Blackout::note_start);
            }
        }
    }

    async fn since_final_pause(&self) -> Option<Duration> {
        let machine = &self.copy.machine;
        let last_end = machine.history().await.ok()?.iter().rev().find_map(|event| {
            let (Change::Held(hold) | Change::Released(hold) | Change::Lapsed(hold)) =
                &event.change
            else {
                return None;
            };
            let is_end = !matches!(event.change, Change::Held(_));
            (hold.kind == HoldKind::Migration).then(|| is_end.then_some(event.at))
        })??;
        let Status { state, running_for, .. } = machine.status().await.ok()?;
        let ago = state.clock.saturating_sub(last_end);
        match self.is_vm() && state.admission() == Admission::Open {
            true => Some(ago.min(running_for?)),
            false => Some(ago),
        }
    }

    pub fn lose_peer(&self) {
        self.learn(|rules, _| rules.lose_peer());
    }

    pub fn call_off(&self) {
        self.learn(|rules, _| rules.call_off());
    }

    pub fn is_called_off(&self) -> bool {
        self.known.lock().0.is_called_off()
    }

    /// Does nothing unless the mark allows it, and the next daemon will know of it. A pledged copy
    /// may have to go on from a file, which must not cost it its memory.
    pub fn pledge(&self) {
        if !self.copy.can_save_whole() {
            return;
        }
        let (trace, is_pledged) = (&self.trace, &self.trace.label.is_pledged);
        self.learn(|rules, _| {
            if !rules.is_pledged() && self.mark().can_pledge(self.side()) && trace.is_genuine() {
                is_pledged.store(true, SeqCst);
                match trace.store_label() {
                    Ok(()) => rules.pledge(),
                    Err(_) => is_pledged.store(false, SeqCst),
                }
            }
        });
    }

    pub fn is_pledged(&self) -> bool {
        self.known.lock().0.is_pledged()
    }

    pub fn needs_witness(&self) -> bool {
        !self.has_witness.load(SeqCst) && self.known.lock().0.needs_witness(self.mark())
    }

    pub fn purpose_of_save(&self) -> Purpose {
        let is_latest = self.known.lock().0.saves_for_pledge();
        if is_latest && self.copy.writes_disks() { Purpose::SaveLatest } else { Purpose::Save }
    }

    pub fn fail(&self, failure: Failure) {
        self.trace.explain(failure);
        self.call_off();
    }

    /// A source that calls its part off marks that it keeps the guest, so it first looks for a death.
    /// A supervisor tells of its QEMU's end as a failure, just before its own.
    pub async fn fail_unless_dead(&self, failure: Failure) {
        let may_be_dead = match &failure {
            Failure::Machine(cause) | Failure::Transfer(TransferError::Machine(cause)) => {
                match cause {
                    MachineError::Gone => true,
                    MachineError::Failed(_) => self.blackout.lock().is_none(),
                    _ => false,
                }
            }
            _ => false,
        };
        self.trace.explain(failure);
        if may_be_dead && self.mark() == Mark::Open {
            let is_gone = |part: &Self| (part.condition() == Condition::Gone).then_some(());
            let _ = timeout(DIES_WITHIN, self.until(is_gone)).await;
        }
        self.call_off();
    }

    pub fn give_by(&self, limit: Instant, may_reopen: bool) {
        self.learn(|rules, _| {
            rules.give_by(limit - self.born);
            rules.allow_reopening(may_reopen);
        });
    }

    /// Whether `Ready` may be said outside the page stream. If so, it stands.
    pub fn stand_by_ready(&self) -> bool {
        let (rules, _) = &mut *self.known.lock();
        let is_past_open = self.mark() != Mark::Open;
        if is_past_open {
            rules.stand_by_ready();
        }
        is_past_open
    }

    pub fn hear_of_reopening(&self) {
        self.learn(|rules, _| rules.hear_of_reopening());
    }

    pub async fn until_reopening(&self, is_due: bool) {
        self.until(|part| ((part.advance() == Action::Reopen) == is_due).then_some(())).await;
    }

    pub fn note_reopened(&self) {
        {
            let progress = &mut *self.trace.progress.lock();
            (progress.source_checksum, progress.destination_checksum) = (None, None);
        }
        self.learn(|rules, condition| {
            rules.note_reopened();
            if *condition == Condition::Verified {
                *condition = Condition::Filled;
            }
        });
    }

    pub fn allow_for(&self, round_trip: Duration) {
        self.learn(|rules, _| rules.allow_for(round_trip));
    }

    pub fn lap(&self) {
        self.blackout.lock().iter_mut().for_each(Blackout::lap);
    }

    pub fn overrun(&self, limit: Duration) -> Failure {
        let has_disks = self.trace.disks().is_some();
        let slowest = self.blackout.lock().as_ref().map(|it| it.slowest_step(has_disks));
        let tries = match self.trace.progress.lock().final_pauses {
            ..=1 => String::new(),
            tries => format!(", in the last of {tries} tries"),
        };
        Failure::Overrun(limit, slowest.unwrap_or_default() + &tries)
    }

    pub fn is_vm(&self) -> bool {
        self.copy.machine.shape().machine.is_some()
    }

    fn note_lasting_blackout(&self) {
        if let Some(blackout) = &*self.blackout.lock() {
            self.trace.progress.lock().overran |= blackout.has_overrun();
        }
    }

    /// A VM's vCPUs may start long after they are let. Returns when they run, or are held.
    pub async fn until_started(&self) -> Result<(), MachineError> {
        while self.is_vm()
            && let Some(stalled_for) = self.copy.machine.status().await?.stalled_for
        {
            self.note_lasting_blackout();
            tokio::time::sleep((stalled_for / 50).min(LOOK_AT_LEAST_EVERY)).await;
        }
        Ok(())
    }

    pub fn end_blackout(&self, ago: Duration) {
        if let Some(blackout) = self.blackout.lock().take() {
            let overran = {
                let progress = &mut *self.trace.progress.lock();
                blackout.end(ago, progress);
                progress.overran
            };
            self.trace.note_overrun(overran);
        }
    }

    /// Whoever brings news makes the marks that it calls for, so that no answer is behind them.
    fn learn(&self, news: impl FnOnce(&mut rules::Part, &mut Condition)) {
        {
            let (rules, condition) = &mut *self.known.lock();
            news(rules, condition);
        }
        self.advance();
        self.changed.notify_waiters();
    }

    /// Makes the marks that are due, and returns what else is. Marks only rise, so it ends.
    pub fn advance(&self) -> Action {
        let (rules, condition) = &mut *self.known.lock();
        loop {
            let mark = self.mark();
            let action = rules.next(*condition, mark, self.born.elapsed());
            if self
                .trace
                .disks()
                .is_some_and(|it| !it.are_ready(self.id(), self.side(), mark, action))
            {
                return Action::Wait(if let Action::Run(limit) = action { limit } else { None });
            }
            if (mark, action) == (Mark::Given, Action::Mark(Mark::Recalled))
                && self.trace.is_genuine()
            {
                self.trace.label.has_given.store(true, SeqCst);
                // If that fails, only the next daemon does not know.
                let _ = self.trace.store_label();
            }
            match action {
                Action::Mark(new) if self.trace.cell.replace(mark, new) => {
                    self.explain(mark, new, rules.is_late(self.born.elapsed()));
                    self.changed.notify_waiters();
                }
                Action::Mark(_) => {}
                action => return action,
            }
        }
    }

    /// Gives the reason for a step that this host's own timer brought on.
    fn explain(&self, old: Mark, new: Mark, is_late: bool) {
        let limit = self.blackout.lock().as_ref().map(|blackout| blackout.limit);
        match (old, new, limit) {
            (Mark::Frozen, Mark::Recalled, Some(limit)) if is_late => {
                _ = self.trace.shortfall.set(stillpoint_protocol::Shortfall::Overrun);
                self.trace.explain(self.overrun(limit));
            }
            (_, Mark::Renounced, _) if is_late => self.trace.explain(Failure::Renounced),
            _ => {}
        }
    }

    /// Waits until `check` finds something. The caller sets the deadline.
    pub async fn until<T>(&self, mut check: impl FnMut(&Self) -> Option<T>) -> T {
        loop {
            let changed = self.changed.notified();
            if let Some(found) = check(self) {
                return found;
            }
            changed.await;
        }
    }

    /// Returns once the mark passes `test`.
    pub async fn until_marked(&self, test: impl Fn(Mark) -> bool) {
        self.until(|part| test(part.mark()).then_some(())).await;
    }

    /// Swaps a mark that the rules do not make themselves.
    pub fn replace(&self, old: Mark, new: Mark) -> bool {
        let is_replaced = self.trace.cell.replace(old, new);
        self.think_again();
        is_replaced
    }

    pub fn think_again(&self) {
        self.learn(|_, _| {});
    }
}
