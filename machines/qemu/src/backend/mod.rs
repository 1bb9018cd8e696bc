//! A VM as a backend of the supervisor.

mod folder_date;
mod moving;
mod network;
mod off;
mod replaced;
mod reshape;
mod start;
mod takeover;

use std::hash::Hasher;
use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use stillpoint_machine::encoding::encode;
use stillpoint_machine::{Checksums, MachineError, Origin, Purpose, Result, Saved, Shape};
use stillpoint_runstate::{
    Admission, HoldKind, Order, Parcel, ReceiptBatch, Refusal, RunControl, RunState, Switch, Tenure,
};
use stillpoint_supervisor::frame::Inbox;
use stillpoint_supervisor::lanes::Lanes;
use stillpoint_supervisor::meter::Counts;
use stillpoint_supervisor::protocol::{Addendum, Call, Reply};
use stillpoint_supervisor::server::{self, Doorbell, Job, Launch, cannot, out_of_place, thread};

use crate::backup::Backups;
use crate::board::{Board, Deed, Shared, Unguarded};
use crate::definition::uncached::Uncached;
use crate::files::editions::Edition;
use crate::migration::incoming::{self, Fed, LOADS_WITHIN};
use crate::migration::unguarded;
use crate::stream::device_state;
use crate::stream::outgoing::Outgoing;
use crate::stream::saved::{Proof, SavedVm, decode};
use crate::stream::terms::Terms;

/// Commands wait meanwhile, so a QEMU that is slower than this starts after the answer.
const STARTS_WITHIN: Duration = Duration::from_millis(250);
/// A copy that waits for this serves no commands.
const ANSWERS_WITHIN: Duration = Duration::from_millis(500);

pub struct Backend {
    shared: Arc<Shared>,
    shape: Shape,
    is_reshaped: bool,
    /// Until an incoming copy's stream begins.
    inlet: Option<UnixStream>,
    fed: Fed,
    writes_disks: bool,
    saves_latest: bool,
    /// The latest outlet had no memory.
    saves_nothing: bool,
    backups: Box<Backups>,
    handoff: takeover::Handoff,
    /// The VM has been stopped since then, and still has a QEMU.
    unneeded_since: Option<Instant>,
}

impl server::Backend for Backend {
    type Session = Lanes;

    fn launches_quickly(_: &Shape, _: &Origin) -> bool {
        false
    }

    fn launch(launch: Launch) -> Result<Self> {
        start::start(launch)
    }

    fn control(&self) -> &RunControl {
        &self.shared.control
    }

    fn doorbell(&self) -> &Doorbell {
        &self.shared.control_bell
    }

    fn steps(&self) -> Vec<u64> {
        vec![self.shared.steps.load(Relaxed)]
    }

    fn stalled_for(&self) -> Option<Duration> {
        self.shared.stalled_for()
    }

    fn running_for(&self) -> Option<Duration> {
        let signals = &self.shared.signals;
        let is_running = *signals.is_running.lock();
        is_running.then(|| signals.started_at.lock().elapsed())
    }

    /// QEMU takes its images after a save, and would repair one that looks unclean.
    fn saves_latest(&self) -> bool {
        let is_dated = !self.shared.files.lock().writable.is_undated;
        self.saves_latest && is_dated && !self.shared.locks().may_have_lazy_writer()
    }

    fn is_hashing(&self) -> bool {
        crate::files::bases::is_reading_ahead()
    }

    fn new_shape(&self) -> Option<Box<Shape>> {
        self.is_reshaped.then(|| self.shape.clone().into())
    }

    /// It follows the call that took a hold, so no deed is missing from a seal.
    fn upkeep(&mut self) -> Option<Duration> {
        self.follow_import();
        network::follow(&self.shared);
        self.follow_change();
        let mut board = self.shared.board.lock();
        let Board { deeds, outgoing, departure, power, .. } = &mut *board;
        let (has_deeds, mut has_new_need) = (!deeds.is_empty(), false);
        let has_news = self.shared.control.with(|authority| {
            for deed in deeds.drain(..) {
                // It is refused only if the guest has been deleted.
                let _ = match deed {
                    Deed::Reboot => authority.order(&Order::Reboot).map(drop),
                    Deed::Sleep => authority.fell_asleep(),
                    Deed::Halt(kind) => authority.halted(kind),
                    Deed::Cut => authority.power_cut(),
                };
            }
            authority.note_clock_offset(self.shared.zone_s.load(Relaxed));
            has_new_need = power.follow(authority);
            outgoing.as_ref().is_some_and(|outgoing| outgoing.obey(authority.state()))
                | departure.as_ref().is_some_and(|departure| departure.obey(authority.state()))
        });
        drop(board);
        if self.shared.signals.throttle.is_on() && self.live_departure().is_none() {
            self.shared.signals.throttle.lift();
        }
        if has_deeds || has_news || has_new_need {
            self.shared.signals.runner_bell.ring();
        }
        let input = self.shared.console.lock().pass_input_on(self.shared.admission());
        let thaw = crate::board::agent::tend(&self.shared);
        let kill = self.end_unneeded_qemu();
        [self.shared.tend_power(has_new_need), input, thaw, kill].into_iter().flatten().min()
    }

    fn work_switch(&mut self, switch: Switch) {
        self.shared.work_switch(switch);
    }

    fn is_slowed(&self) -> bool {
        self.shared.signals.throttle.is_on()
    }

    /// A move goes on if its daemon has only stalled. One that has ended has closed the side stream.
    fn engine_gone(&mut self) {
        self.shared.signals.throttle.lift();
        self.call_off_export();
        if let Some(outgoing) = self.live_save() {
            outgoing.fail("the daemon fell silent during the VM's stream");
            self.shared.signals.runner_bell.ring();
        }
    }

    /// A QEMU that is killed frees its memory before it closes its monitor.
    fn is_responsive(&self) -> bool {
        // A save can block QEMU, until the claim ends it.
        if self.live_save().is_some() {
            return true;
        }
        let board = &mut self.shared.board.lock();
        if !std::mem::replace(&mut board.wants_sign_of_life, true) {
            self.shared.signals.runner_bell.ring();
            self.shared.changed.wait_while_for(board, |it| it.wants_sign_of_life, ANSWERS_WITHIN);
        }
        !board.wants_sign_of_life
    }

    /// An earlier daemon ends a blackout with the answer that follows this.
    fn take_over(&mut self) {
        self.upkeep();
        let shared = &*self.shared;
        let is_starting = |board: &mut Board| {
            board.lacks_disks
                || shared.admission() != Admission::Closed
                    && board.deeds.is_empty()
                    && !*shared.signals.is_running.lock()
        };
        shared.changed.wait_while_for(&mut shared.board.lock(), is_starting, STARTS_WITHIN);
        shared.intake.end();
    }

    fn discard_memory(&mut self) {
        self.shared.board.lock().is_discarded = true;
        self.shared.signals.runner_bell.ring();
    }

    fn summer(&self) -> impl FnOnce() -> Result<Checksums> + Send + 'static {
        let shared = self.shared.clone();
        let has_no_memory = shared.control.with(|authority| {
            authority.state().is_off() && authority.state().hold_of(HoldKind::Snapshot).is_none()
        });
        move || {
            if has_no_memory {
                return Ok(Checksums { running: 0, memory: 0 });
            }
            shared.await_qemu()?;
            let memory = shared.ram.read().sum().map_err(cannot("read the VM's memory"))?;
            Ok(Checksums { running: memory, memory })
        }
    }

    fn encode_ahead(&self, receipts: ReceiptBatch) -> Vec<u8> {
        encode(&receipts)
    }

    fn load_ahead(
        &self,
        bytes: &[u8],
        absorb: impl FnOnce(ReceiptBatch) -> Result<()>,
    ) -> Result<()> {
        absorb(decode(bytes)?)
    }

    fn save(&self, authority: Parcel) -> Result<Saved> {
        let (proof, devices) = self.departure()?.sealed()?;
        let (vcpus, gauges) = (self.shared.save_vcpus(), self.shared.signals.gauges.save());
        let console = Some(self.shared.console.lock().save());
        let bytes = encode(&SavedVm {
            authority,
            vcpus,
            gauges,
            proof,
            devices: Some(devices),
            console,
            mends_flash: true,
            shares_locks: !self.shared.locks().leaves_some_to_qemu,
            unguarded: self.shared.board.lock().unguarded.as_ref().map(Unguarded::editions),
            uncached: self.shared.files.lock().uncached.lock().told(),
            addendum: None,
        });
        Ok(Saved { bytes, checksum: proof.checksum() })
    }

    fn arrive(&mut self, saved: &Saved) -> Result<u64> {
        let SavedVm {
            authority,
            vcpus,
            gauges,
            proof: sent,
            devices,
            console,
            mends_flash,
            shares_locks,
            unguarded,
            uncached,
            addendum,
        } = decode(&saved.bytes)?;
        let is_repeat = match self.tenure() {
            Tenure::Incoming(_) => false,
            Tenure::Arrived(_) => true,
            _ => return Err(Refusal::WrongAttempt.into()),
        };
        if let Some(devices) = devices {
            let damaged = || MachineError::Invalid("a VM's saved devices are damaged".into());
            let files = self.shared.files.lock().clone();
            files.take_uncached(Uncached::from_told(uncached, &files.drives));
            self.load_devices(device_state::unpack(&devices).ok_or_else(damaged)?);
        }
        let found = self.await_proof()?;
        if found != sent {
            let (expected, found) = match found.memory == sent.memory {
                true => (sent.digest(), found.digest()),
                false => (sent.checksum(), found.checksum()),
            };
            return Err(MachineError::Mismatch { expected, found });
        }
        if !is_repeat {
            if let Some(addendum) = addendum {
                self.check_addendum(addendum)?;
            } else if !self.shared.board.lock().knows_editions {
                let was_running = authority.state().run_state() == RunState::Running;
                let came_at = SystemTime::now().checked_sub(authority.time_on_source());
                let editions = &self.shared.files.lock().editions;
                let judged =
                    editions.require_of_old_source(came_at.unwrap_or(UNIX_EPOCH), was_running);
                judged.map_err(MachineError::Invalid)?;
            }
            if !mends_flash {
                self.reload_flash()?;
            }
            // A stopped VM's source would not take its images back, and so never lift this bar.
            let is_on = authority.state().run_state() != RunState::Stopped;
            self.shared.control.with(|ours| ours.arrive(authority))?;
            if shares_locks && is_on {
                // It matters only if the source dies, so nothing waits for it.
                let locks = self.shared.locks();
                self.shared.errands.post(move |_| Ok(locks.bar_writers()));
            }
            if !shares_locks || unguarded.is_some() {
                unguarded::note_arrival(&self.shared, unguarded);
            }
            self.shared.load_vcpus(vcpus);
            console.into_iter().for_each(|saved| self.shared.console.lock().load(saved));
            self.shared.signals.gauges.load(gauges);
            self.shared.board.lock().expendable = None;
        }
        Ok(found.checksum())
    }

    fn job_for(&self, call: &Call) -> Option<Job> {
        match call {
            Call::Takeover(call) => self.takeover_job(call),
            _ => self.copying_job(call),
        }
    }

    fn perform(&mut self, call: Call, lanes: &mut Lanes, inbox: &mut Inbox) -> Result<Reply> {
        let mut pipe = || {
            let missing = || MachineError::Failed("a stream's socket did not arrive".into());
            inbox.take_descriptor().ok_or_else(missing)
        };
        match call {
            Call::OpenOutlet(purpose) => self.open_outlet(purpose, pipe()?)?,
            Call::OpenSideStream { purpose, terms } => {
                let pipe = pipe()?;
                self.begin_move(purpose, decode(&terms)?, pipe)?;
            }
            Call::Takeover(call) => return self.takeover_call(call, pipe),
            Call::Terms => {
                let shares_locks = !self.shared.locks().leaves_some_to_qemu;
                let boot = self.shared.files.lock().boot_digest;
                let terms = Terms { takes_devices: true, boot, shares_locks, keeps_caches: true };
                return Ok(Reply::Terms(encode(&terms).into()));
            }
            Call::OpenLane => return lanes.open(self.shared.clone(), inbox).map(|()| Reply::Done),
            Call::OpenInlet => {
                let (pipe, shared) = (pipe()?, self.shared.clone());
                let reopened = shared.board.lock().reopened.take();
                let started = match (self.inlet.take(), reopened) {
                    (Some(qemu), _) => incoming::relay(shared, pipe, qemu, self.fed.clone()),
                    (_, Some((qemu, landing))) => {
                        incoming::relay_again(shared, pipe, qemu, landing)
                    }
                    _ => return Err(out_of_place()),
                };
                started.map_err(cannot("start a thread"))?;
            }
            Call::Flow => {
                self.give_up_on_hung_qemu();
                let (board, throttle) = (self.shared.board.lock(), &self.shared.signals.throttle);
                let flow = match (&board.outgoing, &board.departure) {
                    _ if self.saves_nothing => Ok(Default::default()),
                    (Some(outgoing), _) => outgoing.check().map(|()| Default::default()),
                    (None, Some(departure)) => departure.flow().map(|it| throttle.add_to(it)),
                    (None, None) => board.check_inlet().map(|()| Default::default()),
                };
                return flow.map(Reply::Flow);
            }
            Call::LimitDirtying(pages_s) => {
                return self.limit_dirtying(pages_s).map(|()| Reply::Done);
            }
            Call::ExpectPages(_) | Call::RespectBlackout { .. } => return Ok(Reply::Done),
            Call::Findings => {
                let findings = self.departure().map(|it| it.course.lock().findings);
                return Ok(Reply::Findings(findings.unwrap_or_default()));
            }
            Call::ReuseDisks(left_by) => self.shared.board.lock().receipt.left_by = Some(left_by),
            Call::Receipt if self.shared.files.lock().luggage.is_empty() => {
                return Ok(Reply::Receipt(None));
            }
            Call::Receipt => {
                let board = self.shared.board.lock();
                return board
                    .check_inlet()
                    .map(|()| Reply::Receipt(Some(encode(&board.receipt).into())));
            }
            Call::TakeReceipt(receipt) => {
                let receipt = decode(&receipt)?;
                self.departure()?.change(|course| course.receipt = receipt);
            }
            Call::Settings(settings) => self.shared.board.lock().settings = Some(settings),
            Call::RequireFolder(date) => self.shared.board.lock().folder_date = Some(date),
            Call::Reshape(shape) => self.reshape(shape)?,
            Call::Console { typed, after } => {
                let state = self.shared.control.with(|authority| authority.state().clone());
                return self.shared.console.lock().serve(&state, typed, after).map(Reply::Printed);
            }
            Call::Backup { call, disk } => {
                let reader = disk.map(|disk| pipe().map(|pipe| (disk, pipe))).transpose()?;
                let call = serde_json::from_str(&call)
                    .map_err(|cause| MachineError::Unsupported(cause.to_string()))?;
                if !self.tenure().has_right() {
                    return Err(Refusal::SwitchingOver.into());
                }
                let answer = self.backups.serve(&self.shape, call, reader);
                return Ok(Reply::Backup(serde_json::json!(answer).to_string()));
            }
            Call::SaveVcpus => {
                if self.tenure().has_right() {
                    self.check_snapshot()?;
                }
                let bytes = encode(&self.shared.save_vcpus());
                return Ok(Reply::Saved(Saved { bytes, checksum: 0 }));
            }
            Call::Meter { restart, request_id } => {
                let gauges = &self.shared.signals.gauges;
                let reboots = self.shared.control.with(|authority| authority.state().reboots);
                let counts = Counts { reboots, ..Counts::default() };
                let meter =
                    gauges.answer(counts, restart, request_id, || gauges.read(counts, None));
                return Ok(Reply::Meter(serde_json::json!(meter).to_string()));
            }
            _ => return Err(out_of_place()),
        }
        self.shared.signals.runner_bell.ring();
        Ok(Reply::Done)
    }
}

fn no_snapshot() -> MachineError {
    MachineError::Invalid(
        "a VM that can write to a disk has no snapshots, since its memory would not match the \
         disk later"
            .into(),
    )
}

impl Backend {
    fn tenure(&self) -> Tenure {
        self.shared.control.with(|authority| authority.state().tenure.clone())
    }

    fn live_save(&self) -> Option<Arc<Outgoing>> {
        self.shared.board.lock().outgoing.clone().filter(|outgoing| !outgoing.is_over())
    }

    fn check_snapshot(&self) -> Result<()> {
        if self.writes_disks {
            return Err(no_snapshot());
        } else if self.live_departure().is_some() {
            let cause = "QEMU cannot save a VM while it is being moved; try again afterwards";
            return Err(MachineError::Failed(cause.into()));
        }
        Ok(())
    }

    fn open_outlet(&mut self, purpose: Purpose, pipe: OwnedFd) -> Result<()> {
        let state = self.shared.control.with(|authority| authority.state().clone());
        let snapshots = state.hold_of(HoldKind::Snapshot).map(|hold| hold.epoch);
        let live = self.live_save();
        // After a stream QEMU takes its images back unasked, and writes any bitmaps past our locks.
        let is_undated = self.shared.files.lock().writable.is_undated;
        let purpose =
            if purpose == Purpose::SaveLatest && is_undated { Purpose::Save } else { purpose };
        self.shared.files.lock().names_writable = purpose == Purpose::SaveLatest;
        let hold = match (purpose, &state.tenure) {
            (Purpose::Move { .. }, _) => return Err(out_of_place()),
            (Purpose::Save, _) if snapshots.is_some() => {
                self.check_snapshot()?;
                snapshots
            }
            // The other copy may have written to the disks, which this memory would then damage.
            (Purpose::Save, Tenure::Sealed(_) | Tenure::Arrived(_)) if self.writes_disks => {
                self.saves_nothing = true;
                let (files, mut pipe) = (self.shared.files.lock().clone(), UnixStream::from(pipe));
                let save = move || files.write(None, None, |piece| pipe.write_all(piece));
                return thread("relay").spawn(save).map(drop).map_err(cannot("start a thread"));
            }
            (Purpose::Save | Purpose::SaveLatest, Tenure::Sealed(_) | Tenure::Arrived(_)) => None,
            _ => return Err(Refusal::WrongAttempt.into()),
        };
        self.shared.board.lock().power.require_qemu()?;
        self.saves_nothing = false;
        live.iter().for_each(|earlier| earlier.fail("the VM is being saved"));
        let outgoing =
            Outgoing::start(&self.shared, hold, pipe).map_err(cannot("begin a stream"))?;
        self.shared.board.lock().outgoing = Some(outgoing);
        Ok(())
    }

    fn reload_flash(&self) -> Result<()> {
        let nvram = self.shared.files.lock().nvram().cloned();
        let Some((flash, nvram)) = self.shared.ram.read().flash().zip(nvram) else { return Ok(()) };
        crate::process::flash::reload(&flash, &nvram).map_err(cannot("read the VM's nvram"))
    }

    fn check_addendum(&self, Addendum { memory, read_only_disks }: Addendum) -> Result<()> {
        let editions: Vec<_> = read_only_disks.into_iter().map(Edition::from).collect();
        self.shared.files.lock().editions.require(&editions).map_err(MachineError::Invalid)?;
        let Some(expected) = memory else { return Ok(()) };
        match self.shared.sum_as_loaded().map_err(cannot("read the VM's memory"))? {
            found if found == expected => Ok(()),
            found => Err(MachineError::Mismatch { expected, found }),
        }
    }

    /// A repeat does nothing, and any failure shows in the proof.
    fn load_devices(&self, devices: Vec<u8>) {
        let mut board = self.shared.board.lock();
        let is_early = |board: &mut Board| {
            board.inlets.is_none() && board.loaded.is_none() && board.check_inlet().is_ok()
        };
        if self.inlet.is_none() {
            self.shared.changed.wait_while_for(&mut board, is_early, LOADS_WITHIN);
        }
        let inlets = board.inlets.take();
        drop(board);
        if let Some(inlets) = inlets {
            incoming::load_devices(&self.shared, inlets, devices);
        }
    }

    /// What QEMU has loaded, once it has.
    fn await_proof(&self) -> Result<Proof> {
        let has_disks = !self.shared.files.lock().luggage.disks.is_empty();
        let mut board = self.shared.board.lock();
        let until = Instant::now() + LOADS_WITHIN;
        let is_loading = |board: &mut Board| {
            let is_whole = board.loaded.is_some() && board.landed.is_some() == has_disks;
            !is_whole && board.check_inlet().is_ok() && self.inlet.is_none()
        };
        self.shared.changed.wait_while_until(&mut board, is_loading, until);
        board.check_inlet()?;
        let disks = board.landed.iter().flatten().next().map(|it| it.digest.finish());
        if has_disks && disks.is_none() {
            return Err(MachineError::Failed("the VM's disks have not been flushed".into()));
        }
        let loaded = board.loaded.clone().unwrap_or(Err("QEMU has not loaded the VM".into()));
        let (stream_bytes, digest) = &*self.fed.lock();
        let memory = loaded.map_err(MachineError::Failed)?;
        let pages = self.shared.intake.shut();
        Ok(Proof {
            stream_bytes: *stream_bytes,
            stream_digest: digest.finish(),
            memory,
            disks,
            pages,
        })
    }
}
