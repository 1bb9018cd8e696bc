//! What a supervisor's threads share.

pub mod accounts;
pub mod agent;
pub mod allowance;
pub mod backlog;
pub mod brake;
pub mod checkpoints;
pub mod errands;
pub mod power;
pub mod throttle;

use std::io;
use std::os::unix::net::UnixStream;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU64};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, RwLock};
use stillpoint_machine::{FolderDate, MachineError};
use stillpoint_runstate::{Admission, Authority, Epoch, HoldKind, Order, RunControl};
use stillpoint_supervisor::meter::Gauges;
use stillpoint_supervisor::server::{Doorbell, Expendable};
use twox_hash::XxHash3_64;

use self::accounts::Accounts;
use self::errands::Errands;
use self::power::Power;
use self::throttle::Throttle;
use crate::definition::own_files::{BootFiles, OwnFiles};
use crate::files::editions::Edition;
use crate::files::image_locks::ImageLocks;
use crate::process::memory::Ram;
use crate::stream::departure::Departure;
use crate::stream::intake::Intake;
use crate::stream::outgoing::Outgoing;
use crate::stream::saved::SavedVcpus;
use crate::stream::terms::Receipt;

/// A QEMU whose monitor is silent for so long is not taken to run its guest.
pub const HANGS_AFTER: Duration = Duration::from_secs(3);

/// What the guest has done to itself. QEMU has stopped it by now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deed {
    Reboot,
    Sleep,
    Halt(HoldKind),
    /// QEMU was ended for a shutdown.
    Cut,
}

/// Asks for a QEMU that has these files, since it reads them only when it starts.
pub struct Restart {
    pub boot: BootFiles,
    /// Gets the socket from which that QEMU loads.
    pub inlet: mpsc::Sender<UnixStream>,
}

/// The sockets of an incoming copy that has all but its devices, or is getting there.
pub struct Inlets {
    pub qemu: UnixStream,
    /// It ends with each seal. Only local disks need another.
    pub side_stream: Option<UnixStream>,
}

/// How far an incoming copy's local disks have come.
#[derive(Clone, Default)]
pub struct Landing {
    pub disk_bytes: Vec<u64>,
    /// Of all extents so far.
    pub digest: XxHash3_64,
}

/// The writable disks as they were when the source's QEMU had let go of them.
#[derive(Clone)]
pub struct Unguarded {
    pub editions: Vec<Edition>,
    pub is_source: bool,
}

pub struct Shared {
    pub control: RunControl,
    /// Whoever has this lock may take the authority's, and not the other way round.
    pub board: Mutex<Board>,
    /// The runner has changed the board.
    pub changed: Condvar,
    pub signals: Arc<Signals>,
    pub control_bell: Doorbell,
    pub steps: Arc<AtomicU64>,
    /// See [`SavedVcpus::zone_s`].
    pub zone_s: AtomicI32,
    pub ram: RwLock<Ram>,
    pub compares_memory: bool,
    pub intake: Intake,
    pub files: Mutex<OwnFiles>,
    pub accounts: Mutex<Accounts>,
    /// The present QEMU has been told to run the guest.
    pub has_run: AtomicBool,
    pub errands: Errands,
    pub console: Arc<Mutex<crate::process::console::Console>>,
    pub freeze: crate::board::agent::Freeze,
    /// See [`SavedVcpus::backup_requests`].
    pub backup_requests: Mutex<Vec<u64>>,
    /// The guest has put itself to sleep in this copy, and QEMU has not woken it since.
    pub is_asleep: AtomicBool,
}

#[derive(Default)]
pub struct Board {
    /// The runner enters the gate only once the authority has been told of them.
    pub deeds: Vec<Deed>,
    /// The latest save, unless a move has begun since.
    pub outgoing: Option<Arc<Outgoing>>,
    /// The latest move.
    pub departure: Option<Arc<Departure>>,
    /// Until an incoming copy is given its devices.
    pub inlets: Option<Inlets>,
    /// As an incoming copy's source has listed them.
    pub sources_blocks: Vec<crate::process::blocks::Block>,
    /// How QEMU's loading has ended: with the sum of memory, if that is compared.
    pub loaded: Option<Result<Option<u64>, String>>,
    /// The sum of memory before the devices were loaded, if it was taken then.
    pub early_sum: Option<u64>,
    /// The incoming stream has named its source's disks, and they are these.
    pub knows_editions: bool,
    pub restart: Option<Restart>,
    pub receipt: Receipt,
    /// How the storing of local disks has ended. Unless it has failed, they are flushed.
    pub landed: Option<Result<Landing, String>>,
    /// Until a reopened copy's disks get their next side stream: its QEMU's inlet, and how far they are.
    pub reopened: Option<(UnixStream, Landing)>,
    /// QEMU has loaded its guest or sent it in vain, and may have yet to lock the disks.
    pub lacks_disks: bool,
    /// Until it has them again.
    pub unguarded: Option<Unguarded>,
    /// Until QEMU has answered a call that the runner made after this was set.
    pub wants_sign_of_life: bool,
    /// Only until an incoming copy is verified, for it may then be the last.
    pub expendable: Option<Expendable>,
    /// QEMU is to end, and its supervisor to stay.
    pub is_discarded: bool,
    pub power: Power,
    /// The host's, if a later daemon has sent any.
    pub settings: Option<String>,
    /// That of the latest start.
    pub folder_date: Option<FolderDate>,
}

impl Board {
    /// Fails if an incoming stream has.
    pub fn check_inlet(&self) -> Result<(), MachineError> {
        match (&self.landed, &self.loaded) {
            (Some(Err(cause)), _) | (_, Some(Err(cause))) => {
                Err(MachineError::Failed(cause.clone()))
            }
            _ => Ok(()),
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub struct Wish {
    /// What the gate admits, or is about to.
    pub admission: Admission,
    /// It is closed only for a pause that waits, and is refused if the vCPUs go on.
    pub is_tentative: bool,
    /// No other copy may have the disks.
    pub has_right: bool,
}

/// What changes under the authority's lock, which the runner must not take while it has a pass.
pub struct Signals {
    pub wish: Mutex<Wish>,
    /// QEMU has confirmed that the vCPUs run, and has not been told to stop them.
    pub is_running: Mutex<bool>,
    pub started_at: Mutex<Instant>,
    /// Since when the authority has let them run, and they have not.
    stalled_since: Mutex<Option<Instant>>,
    /// When a QEMU that runs its guest was asked a routine question.
    pub unanswered: Mutex<Option<Instant>>,
    pub runner_bell: Doorbell,
    pub gauges: Gauges,
    pub throttle: Throttle,
}

impl Shared {
    pub fn new(
        authority: Authority,
        ram: Ram,
        compares_memory: bool,
        files: OwnFiles,
    ) -> io::Result<Self> {
        let signals = Arc::new(Signals {
            wish: Mutex::new(Wish {
                admission: Admission::Closed,
                is_tentative: false,
                has_right: false,
            }),
            stalled_since: Mutex::new(None),
            unanswered: Mutex::new(None),
            is_running: Mutex::new(false),
            started_at: Mutex::new(Instant::now()),
            runner_bell: Doorbell::new()?,
            gauges: Gauges::default(),
            throttle: Throttle::default(),
        });
        let observer = signals.clone();
        let control = RunControl::observed(authority, move |state, admission| {
            observer.throttle.follow(state, admission);
            let may_run = state.admission() == Admission::Open;
            let is_tentative = may_run && admission == Admission::Closed;
            let wish = Wish { admission, is_tentative, has_right: state.tenure.has_right() };
            if std::mem::replace(&mut *observer.wish.lock(), wish) != wish {
                observer.runner_bell.ring();
            }
            let (is_running, mut since) =
                (*observer.is_running.lock(), observer.stalled_since.lock());
            *since = (may_run && !is_running).then(|| since.unwrap_or_else(Instant::now));
            // A stall ends when QEMU runs, and not when it may.
            if admission != Admission::Open || is_running {
                observer.gauges.observe(state, admission);
            }
        });
        let (board, changed, steps, zone_s, is_asleep) = Default::default();
        let control_bell = Doorbell::new()?;
        Ok(Self {
            control,
            board,
            changed,
            accounts: Mutex::default(),
            has_run: AtomicBool::new(false),
            console: Arc::default(),
            freeze: Default::default(),
            backup_requests: Mutex::default(),
            errands: Errands::new(signals.clone()),
            signals,
            control_bell,
            steps,
            zone_s,
            ram: ram.into(),
            compares_memory,
            intake: Intake::default(),
            files: files.into(),
            is_asleep,
        })
    }

    pub fn admission(&self) -> Admission {
        self.signals.wish.lock().admission
    }

    pub fn locks(&self) -> Arc<ImageLocks> {
        self.files.lock().locks.clone()
    }

    pub fn stalled_for(&self) -> Option<Duration> {
        let since = *self.signals.stalled_since.lock();
        let stalled = since.filter(|_| !*self.signals.is_running.lock());
        stalled.or(self.hangs_since()).map(|since| since.elapsed())
    }

    pub fn hangs_since(&self) -> Option<Instant> {
        self.signals.unanswered.lock().filter(|asked_at| asked_at.elapsed() >= HANGS_AFTER)
    }

    /// Changes the board, and tells the control thread.
    pub fn post(&self, change: impl FnOnce(&mut Board)) {
        change(&mut self.board.lock());
        self.changed.notify_all();
        self.control_bell.ring();
    }

    /// For a VM that has changed under that `hold`. Its seal is then refused, and the copy goes on.
    pub fn lift_final_pause(&self, hold: Epoch) {
        // It fails only if the hold has ended anyway.
        _ = self.control.with(|authority| authority.order(&Order::Release(hold)));
        self.control_bell.ring();
    }

    /// Has the guest's cards send a frame, in the rhythm of QEMU's own after a move.
    pub fn announce(&self) {
        let rhythm_ms = serde_json::json!({"initial": 50, "max": 550, "rounds": 5, "step": 100});
        self.errands.post(move |qmp| qmp.ask("announce-self", rhythm_ms).map(drop));
    }

    pub fn sum_early(&self) {
        let sum = self.ram.read().sum();
        self.board.lock().early_sum = sum.ok();
    }

    /// Of memory as the incoming stream had it. Only before the guest has run.
    pub fn sum_as_loaded(&self) -> io::Result<u64> {
        let early = self.board.lock().early_sum;
        early.map_or_else(|| self.ram.read().sum(), Ok)
    }

    pub fn if_compared(
        &self,
        sum: impl FnOnce() -> io::Result<u64>,
    ) -> Result<Option<u64>, String> {
        let sum = self.compares_memory.then(sum).transpose();
        sum.map_err(|cause| format!("cannot read the VM's memory: {cause}"))
    }

    pub fn save_vcpus(&self) -> SavedVcpus {
        SavedVcpus {
            steps: self.steps.load(Relaxed),
            zone_s: self.zone_s.load(Relaxed),
            owes_thaw: self.freeze.owes_thaw.load(Relaxed),
            backup_requests: self.backup_requests.lock().clone(),
        }
    }

    pub fn load_vcpus(&self, saved: SavedVcpus) {
        self.steps.store(saved.steps, Relaxed);
        self.zone_s.store(saved.zone_s, Relaxed);
        self.freeze.owes_thaw.store(saved.owes_thaw, Relaxed);
        *self.backup_requests.lock() = saved.backup_requests;
    }
}
