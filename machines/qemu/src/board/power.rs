//! Decides when a VM has a QEMU, and works its power button and switch.
//!
//! A stopped VM is only its supervisor, with the authority and the marks on the files. A move or a
//! snapshot gets it a QEMU that has never run, so that nothing else needs to know.

use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, TryRecvError};
use std::time::{Duration, Instant};

use rustix::process::{Signal, pidfd_send_signal};
use serde_json::json;
use stillpoint_machine::{MachineError, Result, Shape};
use stillpoint_runstate::{
    Admission, Authority, Epoch, HoldKind, Refusal, RunState, Switch, Tenure,
};

use super::{Board, Shared};

/// How long QEMU has to close its images, before it is killed.
pub const CLOSES_WITHIN: Duration = Duration::from_secs(5);
/// Commands wait meanwhile, so that a VM that shows as stopped has let go of its images.
const ENDS_WITHIN: Duration = Duration::from_millis(250);
const STARTS_WITHIN: Duration = Duration::from_secs(30);

/// Whether a QEMU is wanted.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Need {
    /// One that is there may have the guest's memory, and none is started.
    #[default]
    AsItIs,
    Qemu,
    NoQemu,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Phase {
    #[default]
    On,
    /// QEMU has been told to end, whatever its guest is doing.
    Cut(Option<Instant>),
    Ending,
    Off,
    Starting,
}

#[derive(Default)]
pub struct Power {
    pub need: Need,
    pub phase: Phase,
    /// QEMU's process.
    pub pidfd: Option<OwnedFd>,
    /// Why the QEMU that is needed has not started.
    pub fault: Option<String>,
    pub change: Option<Change>,
    press: Option<Press>,
}

/// A change, between the control thread and the runner.
pub struct Change {
    pub shape: Shape,
    /// With whether a writable image has bitmaps.
    pub outcome: Option<Result<bool>>,
}

impl Change {
    pub fn is_due(&self) -> bool {
        self.outcome.is_none()
    }
}

/// A press that waits for QEMU. Dropping it withdraws it, unless it has been written.
struct Press {
    shutdown: Epoch,
    /// Whether it has found the guest running.
    told: Receiver<bool>,
    _wanted: Arc<()>,
}

impl Power {
    /// Returns whether the runner has something new to do.
    pub fn follow(&mut self, authority: &mut Authority) -> bool {
        if let Some(cause) = &self.fault
            && authority.state().admission() == Admission::Reset
        {
            authority.power_off(&format!("a start that failed ({cause})"));
        }
        let state = authority.state();
        let pending = state.pending_shutdown().map(|it| it.epoch);
        self.press.take_if(|press| Some(press.shutdown) != pending);
        let has = |kind| state.hold_of(kind).is_some();
        let need = match (&state.tenure, state.run_state()) {
            (Tenure::Ended, _) => Need::AsItIs,
            _ if has(HoldKind::Snapshot) => Need::Qemu,
            (Tenure::Owner, RunState::Stopped) if !has(HoldKind::Checksum) => Need::NoQemu,
            (Tenure::Owner, _) if state.admission() == Admission::Closed => Need::AsItIs,
            _ => Need::Qemu,
        };
        self.fault.take_if(|_| need != Need::Qemu);
        std::mem::replace(&mut self.need, need) != need
    }

    /// The daemon asks again after a refusal.
    pub fn require_qemu(&self) -> Result<()> {
        match (&self.fault, self.phase) {
            (_, Phase::On) => Ok(()),
            (Some(cause), _) => Err(MachineError::Failed(cause.clone())),
            (None, _) => Err(Refusal::Capturing.into()),
        }
    }

    fn signal(&self, signal: Signal) {
        // It fails only if QEMU has ended already.
        let _ = self.pidfd.as_ref().map(|qemu| pidfd_send_signal(qemu, signal));
    }
}

impl Shared {
    /// It is called again for as long as `switch` is due.
    pub fn work_switch(&self, switch: Switch) {
        let Board { power, outgoing, departure, .. } = &mut *self.board.lock();
        match (switch, power.phase) {
            (Switch::Press(stamp), Phase::On) => self.press(power, stamp),
            (Switch::Cut, Phase::On) => {
                outgoing.iter().for_each(|stream| stream.fail("the VM's power was cut"));
                departure.iter().for_each(|it| it.fail("the VM's power was cut"));
                power.phase = Phase::Cut(Some(Instant::now() + CLOSES_WITHIN));
                power.signal(Signal::TERM);
            }
            _ => {}
        }
    }

    fn press(&self, power: &mut Power, stamp: Epoch) {
        if let Some(Press { shutdown: stamp, told, .. }) = &power.press {
            match told.try_recv() {
                Err(TryRecvError::Empty) => {}
                Ok(true) => {
                    self.control.with(|authority| authority.button_pressed(*stamp));
                    power.press = None;
                }
                _ => power.press = None,
            }
            return;
        }
        if !self.control.with(|authority| authority.pressing_button(stamp)) {
            return;
        }
        let wanted = Arc::new(());
        let wish = Arc::downgrade(&wanted);
        let told = self.errands.post(move |qmp| {
            let is_running = qmp.call("query-status", json!({}))?["running"] == true;
            let is_wanted = wish.strong_count() > 0;
            Ok(is_running && is_wanted && qmp.ask("system_powerdown", json!({}))?.is_ok())
        });
        power.press = Some(Press { shutdown: stamp, told, _wanted: wanted });
    }

    /// Follows each change of [`Need`]. Returns how soon to call it again.
    pub fn tend_power(&self, is_new: bool) -> Option<Duration> {
        let board = &mut self.board.lock();
        if is_new && board.power.need == Need::NoQemu {
            self.changed.wait_while_for(board, |it| it.power.phase != Phase::Off, ENDS_WITHIN);
        }
        let Phase::Cut(Some(kill_at)) = board.power.phase else { return None };
        let left = kill_at.checked_duration_since(Instant::now());
        if left.is_none() {
            board.power.phase = Phase::Cut(None);
            board.power.signal(Signal::KILL);
        }
        left
    }

    /// For another thread than the control thread, under a hold.
    pub fn await_qemu(&self) -> Result<()> {
        let is_starting = |it: &mut Board| it.power.phase != Phase::On && it.power.fault.is_none();
        let board = &mut self.board.lock();
        self.changed.wait_while_for(board, is_starting, STARTS_WITHIN);
        board.power.require_qemu()
    }
}
