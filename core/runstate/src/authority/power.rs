//! Shutdowns and starts. A guest is off while it has a hold of the kind `PowerOff`.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Authority;
use crate::receipts::Key;
use crate::{Admission, Answer, AttemptId, Epoch, HoldKind, Refusal, RunState, State, Tenure};

/// Has the reboot hold of a guest that was stopped, and has not run since.
const STARTER: &str = "start";

/// A guest that powers off so long after it should have may still be obeying its button.
const LATE_BY: Duration = Duration::from_secs(600);

/// A guest that is booting misses a press, and nobody is awake to repeat a rollout's.
const PRESS_EVERY: Duration = Duration::from_secs(30);

/// A shutdown that was called off after its press is kept as that of a move which has ended. So
/// release 0.5.0 too starts the guest again.
const NO_MOVE: AttemptId = AttemptId(0);

/// A guest's latest shutdown. Its times are on [`State::clock`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Shutdown {
    /// Its stamp.
    pub epoch: Epoch,
    /// When it is given up. None once it is over.
    pub until: Option<Duration>,
    /// When the power is cut, if it is forced.
    pub cut_at: Option<Duration>,
    /// The guest has had its power button pressed.
    pub is_pressed: bool,
    /// The attempt that it is for. The guest is started when that ends, or else at this time.
    #[serde(default)]
    pub for_move: Option<(AttemptId, Duration)>,
    /// Until then the guest may obey a press that has been sent, for this shutdown or an earlier one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub may_obey_until: Option<Duration>,
    /// A rollout has ordered it, and owes the guest a start.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_for_patch: bool,
}

impl Shutdown {
    /// Whether the guest has yet to obey it.
    pub fn is_pending(&self) -> bool {
        self.until.is_some() || self.cut_at.is_some()
    }

    /// Whether this attempt has ordered it, and nobody has called it off.
    pub fn is_for(&self, attempt: AttemptId) -> bool {
        self.for_move.is_some_and(|(id, _)| id == attempt)
    }

    /// When a rollout's button is next pressed, counted back from the time at which it is given up.
    fn next_press_after(&self, clock: Duration) -> Option<Duration> {
        let until = self.until.filter(|_| self.is_for_patch)?;
        let presses = until.checked_sub(clock)?.as_nanos().checked_sub(1)? / PRESS_EVERY.as_nanos();
        (presses > 0).then(|| until - PRESS_EVERY.saturating_mul(presses as u32))
    }

    fn note_press(&mut self) {
        let slack = if self.for_move.is_some() { Duration::ZERO } else { LATE_BY };
        let latest = self.until.map(|at| at.saturating_add(slack));
        self.may_obey_until = self.may_obey_until.max(latest);
    }
}

/// What a shutdown needs of the machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Switch {
    /// Call [`Authority::pressing_button`] with this stamp, press the button, and then call
    /// [`Authority::button_pressed`].
    Press(Epoch),
    /// Stop it for good, and then call [`Authority::power_cut`].
    Cut,
}

impl State {
    /// Whether it is off, or is to be, only until a move has ended. Nobody has stopped it then.
    pub fn is_restarting(&self) -> bool {
        self.shutdown.is_some_and(|it| it.for_move.is_some())
    }

    /// The shutdown that is under way.
    pub fn pending_shutdown(&self) -> Option<Shutdown> {
        self.shutdown.filter(Shutdown::is_pending)
    }

    /// Whether it is stopped, or has been started and has yet to boot.
    pub fn is_off(&self) -> bool {
        self.run_state() == RunState::Stopped || self.is_starting()
    }

    /// Whether only a caller, or the end of a move, lets it run again.
    pub fn is_at_rest(&self) -> bool {
        self.suspended_at.is_some() || self.holds.iter().any(|hold| hold.is_lasting())
    }

    /// Whether a caller, a snapshot or a disk error holds it, even if it is off.
    pub fn is_held(&self) -> bool {
        [HoldKind::Pause, HoldKind::Snapshot, HoldKind::DiskError]
            .into_iter()
            .any(|kind| self.hold_of(kind).is_some())
    }

    fn has_callers_shutdown(&self) -> bool {
        self.pending_shutdown().is_some() && !self.is_restarting()
    }

    /// None if no press is left to obey.
    fn may_obey_until(&self) -> Option<Duration> {
        let mut shutdown = self.shutdown?;
        // Release 0.5.0 notes a press only afterwards.
        if shutdown.is_pressed {
            shutdown.note_press();
        }
        shutdown.may_obey_until.filter(|at| *at > self.clock)
    }

    fn is_starting(&self) -> bool {
        self.hold_of(HoldKind::Reboot).is_some_and(|hold| hold.holder == STARTER)
    }

    /// What is due now. A cut waits for the engine's holds, under which memory is being read.
    pub fn switch_due(&self) -> Option<Switch> {
        let shutdown = self.pending_shutdown().filter(|_| self.tenure.has_right())?;
        if shutdown.cut_at.is_some_and(|at| at <= self.clock) {
            return self.holds.iter().all(|hold| !hold.kind.is_engines()).then_some(Switch::Cut);
        }
        let can_notice = self.admission() == Admission::Open;
        (can_notice && !shutdown.is_pressed).then_some(Switch::Press(shutdown.epoch))
    }

    /// When a shutdown next changes by itself.
    pub(crate) fn shutdown_timer(&self) -> Option<Duration> {
        let shutdown @ Shutdown { until, cut_at, for_move, .. } = self.shutdown?;
        until
            .into_iter()
            .chain(cut_at)
            .chain(shutdown.next_press_after(self.clock))
            .chain(for_move.map(|(_, at)| at))
            .filter(|at| *at > self.clock)
            .min()
    }
}

impl Authority {
    /// Notes a press before it is sent, since nothing calls it back. False if it is no longer due.
    pub fn pressing_button(&mut self, stamp: Epoch) -> bool {
        let is_due = self.state.switch_due() == Some(Switch::Press(stamp));
        if let Some(shutdown) = self.state.shutdown.as_mut().filter(|_| is_due) {
            shutdown.note_press();
        }
        is_due
    }

    /// The press for the shutdown with this stamp has reached the guest.
    pub fn button_pressed(&mut self, stamp: Epoch) {
        if self.state.tenure.has_right()
            && let Some(shutdown) = self.state.shutdown.as_mut().filter(|it| it.epoch == stamp)
        {
            shutdown.is_pressed = true;
        }
    }

    /// The machine has lost its memory for a shutdown. It boots if that has been called off since.
    pub fn power_cut(&mut self) -> Result<(), Refusal> {
        self.require_right()?;
        self.break_holds();
        if self.state.pending_shutdown().is_some() {
            self.power_off("shutdown");
            self.start_if_due();
        } else if self.state.run_state() != RunState::Stopped {
            self.reboot(STARTER);
        }
        Ok(())
    }

    /// The machine is off, and stays so although a reset may be pending. `holder` says why.
    pub fn power_off(&mut self, holder: &str) {
        self.end_hold(|hold| hold.kind == HoldKind::Reboot);
        if self.state.hold_of(HoldKind::PowerOff).is_none() {
            self.take_hold(HoldKind::PowerOff, holder);
        }
        self.finish_shutdown();
    }

    pub(super) fn shut_down(&mut self, timeout: Duration, force: bool) -> Answer {
        let at = self.state.clock.saturating_add(timeout);
        // One caller's patience does not weaken another's shutdown.
        let earlier = self.state.shutdown.filter(|it| it.for_move.is_none()).unwrap_or_default();
        let cut_at = earlier.cut_at.into_iter().chain(force.then_some(at)).min();
        let until = earlier.until.max(Some(at));
        let epoch = self.begin_shutdown(Shutdown { until, cut_at, ..Shutdown::default() });
        if self.state.is_starting() {
            self.power_off("shutdown");
        }
        self.finish_shutdown();
        Answer::accepted(epoch)
    }

    /// Only a guest that runs freely is shut down, so the start that follows undoes nobody's stop.
    pub(super) fn shut_down_for_patch(&mut self, timeout: Duration) -> Result<Answer, Refusal> {
        let state = &self.state;
        if state.is_at_rest() || state.is_held() || state.is_off() || state.has_callers_shutdown() {
            return Err(Refusal::StaleEpoch(state.epoch));
        }
        let until = Some(state.clock.saturating_add(timeout));
        let shutdown = Shutdown { until, is_for_patch: true, ..Shutdown::default() };
        Ok(Answer::accepted(self.begin_shutdown(shutdown)))
    }

    /// Returns its stamp.
    fn begin_shutdown(&mut self, shutdown: Shutdown) -> Epoch {
        let (may_obey_until, epoch) = (self.state.may_obey_until(), self.next_epoch());
        self.state.shutdown = Some(Shutdown { epoch, may_obey_until, ..shutdown });
        epoch
    }

    /// A guest that still obeys a press is started again.
    fn call_off_shutdown(&mut self) {
        match self.state.may_obey_until() {
            Some(_) if self.state.shutdown.is_some_and(|it| it.is_for(NO_MOVE)) => {}
            Some(_) => {
                let clock = self.state.clock;
                let (until, for_move) = (self.state.may_obey_until(), Some((NO_MOVE, clock)));
                let pressed = Shutdown { is_pressed: true, ..Shutdown::default() };
                self.begin_shutdown(Shutdown { until, for_move, ..pressed });
            }
            None if self.state.shutdown.take().is_some_and(|it| it.is_pending()) => {
                self.next_epoch();
            }
            None => {}
        }
    }

    /// A guest with a lasting stop moves as it is, and a caller's shutdown stays the caller's.
    pub(super) fn shut_down_for(&mut self, attempt: AttemptId, within: Duration) {
        let is_callers = self.state.has_callers_shutdown();
        let has_ended = self.receipts.get(Key::abandoned(attempt)).is_some();
        if self.state.is_at_rest() || self.state.is_off() || is_callers || has_ended {
            return;
        }
        let at = self.state.clock.saturating_add(within);
        let (until, for_move) = (Some(at.saturating_add(LATE_BY)), Some((attempt, at)));
        self.begin_shutdown(Shutdown { until, for_move, ..Shutdown::default() });
    }

    /// The attempt has ended, here or elsewhere.
    pub(super) fn start_after(&mut self, attempt: AttemptId) {
        let State { shutdown: Some(shutdown), clock, .. } = &mut self.state else { return };
        if let Some((_, at)) = shutdown.for_move.as_mut().filter(|(id, _)| *id == attempt) {
            *at = *clock;
            // A press that has been kept back is of no use now.
            if !shutdown.is_pressed && shutdown.is_pending() {
                self.call_off_shutdown();
            }
        }
        self.start_if_due();
    }

    pub(super) fn start_if_due(&mut self) {
        let State { shutdown, clock, tenure, .. } = &self.state;
        let is_due = shutdown.and_then(|it| it.for_move).is_some_and(|(_, at)| at <= *clock);
        if is_due && *tenure == Tenure::Owner && self.state.run_state() == RunState::Stopped {
            self.state.shutdown = None;
            self.reboot(STARTER);
        }
    }

    pub(super) fn start(&mut self, after: Option<Epoch>) -> Result<Answer, Refusal> {
        let latest = self.state.shutdown.map(|it| it.epoch);
        if let Some(after) = after.filter(|it| latest != Some(*it)) {
            return Err(Refusal::StaleEpoch(after));
        }
        self.call_off_shutdown();
        Ok(match self.state.run_state() {
            RunState::Stopped => self.reboot(STARTER),
            _ => Answer::accepted(self.state.epoch),
        })
    }

    /// A caller's reboot, which overrules a shutdown.
    pub(super) fn reboot_for_caller(&mut self) -> Answer {
        if self.state.shutdown.take().is_some_and(|it| it.is_pending()) {
            self.next_epoch();
        }
        self.reboot(if self.state.run_state() == RunState::Stopped { STARTER } else { "caller" })
    }

    /// Call it after whatever may have stopped the guest.
    pub(super) fn finish_shutdown(&mut self) {
        let has_panicked = self.state.hold_of(HoldKind::Panic).is_some();
        if self.state.run_state() == RunState::Stopped
            && let Some(shutdown) = &mut self.state.shutdown
        {
            (shutdown.until, shutdown.cut_at, shutdown.may_obey_until) = (None, None, None);
            // A panic is no answer to a button.
            shutdown.for_move.take_if(|_| has_panicked);
        }
    }

    pub(super) fn press_again_if_due(&mut self, since: Duration) {
        let State { shutdown: Some(shutdown), clock, .. } = &mut self.state else { return };
        if shutdown.next_press_after(since).is_some_and(|at| at <= *clock) {
            shutdown.is_pressed = false;
        }
    }

    /// A press that a hold has kept back must not surprise anybody days later.
    pub(super) fn give_up_shutdown_if_due(&mut self) {
        let State { shutdown: Some(shutdown), clock, .. } = &mut self.state else { return };
        if shutdown.cut_at.is_none() && shutdown.until.take_if(|at| at <= clock).is_some() {
            shutdown.for_move = None;
            self.next_epoch();
        }
    }
}
