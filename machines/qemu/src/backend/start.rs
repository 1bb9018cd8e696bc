//! From a launch to a QEMU that follows its authority.

use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::{io, process};

use stillpoint_api::Vm;
use stillpoint_machine::{MachineError, Origin, Result, Shape, Start};
use stillpoint_priority::Role;
use stillpoint_runstate::{Authority, Order, RunState};
use stillpoint_supervisor::Badge;
use stillpoint_supervisor::server::{Expendable, Launch, cannot, first_authority, thread};
use stillpoint_supervisor::witness::Recorder;

use super::reshape::with_device_ids;
use super::takeover::Handoff;
use super::{Backend, no_snapshot, off};
use crate::backup::Backups;
use crate::board::{Restart, Shared};
use crate::definition::Arrival;
use crate::definition::own_files::BootFiles;
use crate::definition::uncached::Uncached;
use crate::files::editions::Edition;
use crate::files::image::blames_content;
use crate::migration::incoming::Snapshot;
use crate::process::disks::Disks;
use crate::process::flash::Watch;
use crate::process::launch::{self, Qemu};
use crate::process::memory::Ram;
use crate::process::qmp::Qmp;
use crate::runner::{self, Log, Runner};
use crate::stream::preface::Preface;
use crate::stream::saved::{SavedVcpus, decode};
use crate::takeover::import::Import;
use crate::takeover::ticket;

/// What the runner's thread needs.
struct Plan {
    badge: Badge,
    witness_dir: Option<PathBuf>,
    authority: Authority,
    vcpus: SavedVcpus,
    memory: Memory,
    /// What a file has brought along.
    boot: Option<BootFiles>,
    editions: Vec<Edition>,
    writable: Vec<Edition>,
    vendor: Option<String>,
    uncached: Option<Vec<String>>,
    writes_disks: bool,
}

enum Memory {
    Fresh,
    Incoming,
    /// With the authority that the guest is to get.
    Libvirts(Box<Authority>),
    File(Box<Snapshot>),
}

pub fn start(Launch { badge, origin, witness_dir, settings }: Launch) -> Result<Backend> {
    let arrival = match origin {
        Origin::New { is_successor: false, .. } => Arrival::Alone,
        Origin::Incoming(_) => Arrival::Incoming,
        _ => Arrival::Again,
    };
    let mut plan = plan(badge, origin, witness_dir)?;
    let settings = settings.unwrap_or_default().to_owned();
    let (launched, outcome) = mpsc::channel();
    // QEMU ends with the thread that has started it.
    let run = move || {
        let is_loading = !matches!(plan.memory, Memory::Fresh);
        crate::hook::leave_disks_to_libvirt(matches!(plan.memory, Memory::Libvirts(_)));
        let (shape, boot) = (&plan.badge.shape, plan.boot.take());
        let mut qemu = match launch::start(shape, &settings, arrival, boot, is_loading) {
            Ok(qemu) => qemu,
            Err(cause) if arrival != Arrival::Incoming && blames_content(&cause) => {
                return drop(launched.send(Err(MachineError::Invalid(cause))));
            }
            // Another host may have what this one lacks.
            Err(cause) => return drop(launched.send(Err(MachineError::NoRoom(cause)))),
        };
        Role::Control.assume();
        let mut launched = Some(launched);
        let ending = supervise(&mut qemu, plan, arrival == Arrival::Alone, |backend| {
            let _ = launched.take().map(|launched| launched.send(Ok(backend)).is_ok());
        });
        let _ = (qemu.child.kill(), qemu.child.wait());
        match (ending, launched) {
            (Ok(()), _) => {
                drop(qemu);
                crate::definition::hook::release();
            }
            (Err(MachineError::Failed(cause)), Some(launched)) => {
                let cause = format!("{cause}: {}", qemu.last_words());
                drop(launched.send(Err(MachineError::Failed(cause))));
            }
            (Err(error), Some(launched)) => drop(launched.send(Err(error))),
            // A copy is gone when its supervisor is.
            (Err(_), None) => process::exit(1),
        }
    };
    thread("runner").spawn(run).map_err(cannot("start a thread"))?;
    outcome.recv().unwrap_or(Err(MachineError::Gone))
}

fn plan(badge: &Badge, origin: Origin, witness_dir: Option<&Path>) -> Result<Plan> {
    let shape = &badge.shape;
    let vm = Vm::described_by(shape.machine.as_deref().unwrap_or_default());
    let vm = vm.map_err(|problem| MachineError::Invalid(problem.detail))?;
    let writes_disks = vm.writes_disks();
    let is_rescue = matches!(origin, Origin::Rescue { .. });
    let mut preface = None;
    let mut open = |path: &str| {
        let mut snapshot = Snapshot::open(path)?;
        preface = snapshot.take_preface(vm.machine_type.as_deref().unwrap_or_default())?;
        Result::<_>::Ok(snapshot)
    };
    let (mut authority, vcpus, memory) = match origin {
        Origin::New { start: Start::Awaiting, first_epoch, stops, .. } => {
            let later = Authority::owner_from(first_epoch).inheriting(stops);
            let waiting = Authority::incoming(ticket(&badge.host, false, 0)).in_generation(0);
            (waiting, SavedVcpus::default(), Memory::Libvirts(later.into()))
        }
        Origin::New { start, first_epoch, is_successor, stops, generation, .. } => {
            let authority = first_authority(shape, start, first_epoch, is_successor)?;
            (
                authority.in_generation(generation).inheriting(stops),
                SavedVcpus::default(),
                Memory::Fresh,
            )
        }
        Origin::Incoming(ticket) => {
            (Authority::incoming(ticket), SavedVcpus::default(), Memory::Incoming)
        }
        Origin::Snapshot { .. } if writes_disks => return Err(no_snapshot()),
        Origin::Snapshot { path, start, first_epoch, stops } => {
            let snapshot = open(&path)?;
            let header = snapshot.header();
            let like = |shape: &Shape| (shape.vcpus, shape.memory_bytes, shape.machine.is_some());
            if like(&header.shape) != like(shape) {
                let cause = "the snapshot is not of a VM with as many vCPUs and as much memory";
                return Err(MachineError::Invalid(cause.into()));
            }
            let vcpus = decode(&header.saved.bytes)?;
            let authority = first_authority(shape, start, first_epoch, false)?.inheriting(stops);
            (authority, vcpus, Memory::File(snapshot.into()))
        }
        Origin::Rescue { path, generation, needs_memory, fits_local_disks, stops } => {
            let snapshot = open(&path)?;
            let vcpus = decode(&snapshot.header().saved.bytes)?;
            let mut authority =
                snapshot.header().recover(shape, generation, decode)?.inheriting(stops);
            if !writes_disks || is_unwritten(preface.as_ref(), fits_local_disks)? {
                (authority, vcpus, Memory::File(snapshot.into()))
            } else if needs_memory {
                let cause = "the saved copy has no memory that goes with the VM's disks as they are \
                    now; `guest recover` boots it from them";
                return Err(MachineError::Invalid(cause.into()));
            } else {
                snapshot.replay(None)?;
                // Booting afresh counts as a reboot, which would also start a stopped guest.
                if authority.state().run_state() != RunState::Stopped {
                    authority.order(&Order::Reboot)?;
                }
                (authority, vcpus, Memory::Fresh)
            }
        }
    };
    if matches!(memory, Memory::Fresh) && authority.state().stops().shutdown.is_some() {
        authority.power_off("shutdown");
    }
    let (badge, witness_dir) = (badge.clone(), witness_dir.map(Path::to_owned));
    let vendor = preface.as_ref().and_then(|it| it.vendor.clone());
    let uncached = preface.as_ref().and_then(|it| it.uncached.clone());
    let (boot, editions) = preface.map(|it| (it.boot, (it.editions, it.writable))).unzip();
    let boot = boot.flatten();
    let (mut editions, writable) = editions.unwrap_or_default();
    // A local base has another time on each host of the move, which has compared their content.
    editions.retain(|edition| !is_rescue || edition.is_of_shared_file());
    Ok(Plan {
        badge,
        witness_dir,
        authority,
        vcpus,
        memory,
        boot,
        editions,
        writable,
        vendor,
        uncached,
        writes_disks,
    })
}

/// Whether a file has memory beside its writable disks, and those are as they were then.
fn is_unwritten(preface: Option<&Preface>, fits_local_disks: bool) -> Result<bool> {
    let disks = preface.map_or(&[][..], |it| &it.writable);
    let current =
        disks.iter().map(|disk| disk.is_current(fits_local_disks)).collect::<io::Result<Vec<_>>>();
    let current = current
        .map_err(|cause| MachineError::NoRoom(format!("cannot look at the VM's disks: {cause}")))?;
    Ok(!current.is_empty() && !current.contains(&false))
}

/// Takes hold of a QEMU that has just been started.
pub(super) fn meet(qemu: &Qemu, shape: &Shape) -> io::Result<(Expendable, Qmp, Ram, Disks)> {
    let pid = qemu.child.id();
    let expendable = Expendable::new(pid)
        .map_err(|cause| io::Error::other(format!("cannot set QEMU's oom_score_adj: {cause}")))?;
    let mut qmp = qemu.monitor.try_clone().and_then(Qmp::greet)?;
    runner::configure(&mut qmp)?;
    let mut ram = Ram::find(&mut qmp, pid, shape.memory_bytes, qemu.opened.accelerator)?;
    ram.faults = qemu.faults.clone();
    if qemu.opened.has_flash() {
        ram.find_flash(&mut qmp)?;
    }
    let disks = match qemu.vm.drives().next().is_none() {
        true => Disks::default(),
        false => Disks::new(pid, qemu.opened.writable_disks()?),
    };
    Ok((expendable, qmp, ram, disks))
}

pub(super) fn equip(runner: &mut Runner, qemu: &Qemu, shared: &Shared) -> io::Result<()> {
    if let Some(port) = &qemu.opened.port {
        let watch = |(file, name)| Log::watch(file, name, port.clone());
        runner.log = qemu.opened.log()?.map(watch).transpose()?;
        crate::process::console::connect(&shared.console, port)?;
    }
    follow(runner, qemu, shared)
}

/// For each of a copy's QEMUs, once `shared` has its memory.
fn follow(runner: &mut Runner, qemu: &Qemu, shared: &Shared) -> io::Result<()> {
    let flash = shared.ram.read().flash().zip(qemu.opened.own.nvram().cloned());
    runner.flash = flash.map(|(flash, nvram)| Watch::new(flash, nvram, qemu.complaints.clone()));
    runner.taps = qemu.opened.taps.iter().map(Arc::downgrade).collect();
    runner.complaints = Some(qemu.complaints.clone());
    runner.find_vcpus(qemu.child.id(), &qemu.opened.drives)
}

/// No lane may write to a process that has taken QEMU's id.
struct ShutsIntake<'a>(&'a Shared);

impl Drop for ShutsIntake<'_> {
    fn drop(&mut self) {
        self.0.intake.end();
    }
}

/// Returns when QEMU is of no further use.
fn supervise(
    qemu: &mut Qemu,
    plan: Plan,
    is_first: bool,
    launched: impl FnOnce(Backend),
) -> Result<()> {
    let Plan {
        badge,
        witness_dir,
        authority,
        vcpus,
        memory,
        editions,
        writable,
        vendor,
        uncached,
        writes_disks,
        ..
    } = plan;
    let failed = |cause: io::Error| MachineError::Failed(cause.to_string());
    if matches!(memory, Memory::File(_)) {
        let own = qemu.opened.own.editions_with_bases().map_err(failed)?;
        own.require(&editions).map_err(MachineError::Invalid)?;
        qemu.opened.own.require_vendor(vendor.as_deref()).map_err(MachineError::NoRoom)?;
        let own = &qemu.opened.own;
        if own.take_uncached(Uncached::from_told(uncached, &own.drives)) {
            qemu.restart(&badge.shape, own.boot.clone()).map_err(failed)?;
        }
    }
    let mut met = meet(qemu, &badge.shape);
    if met.is_err() && matches!(memory, Memory::Incoming) && qemu.vm.kernel.is_some() {
        met = qemu.restart_without_boot_files(&badge.shape).and_then(|()| meet(qemu, &badge.shape));
    }
    let ((expendable, qmp, ram, disks), files) = (met.map_err(failed)?, qemu.opened.own.clone());
    let generation = authority.state().generation;
    // Those of a saved copy may be older than the state's.
    let vcpus =
        SavedVcpus { zone_s: authority.state().clock_offset_s.unwrap_or(vcpus.zone_s), ..vcpus };
    let recorder = witness_dir.map(|dir| Recorder::create(&dir, &badge, generation));
    let recorder = recorder.transpose().map_err(cannot("create its witness file"))?;
    let shared =
        Arc::new(Shared::new(authority, ram, qemu.vm.compare_memory, files).map_err(failed)?);
    shared.load_vcpus(vcpus);
    let _shuts_intake = ShutsIntake(&shared);
    let mut runner = Runner::new(&shared, qmp, disks, recorder);
    equip(&mut runner, qemu, &shared).map_err(cannot("watch the serial port"))?;
    off::hand_over_switch(qemu, &shared).map_err(failed)?;
    let is_from_file = matches!(memory, Memory::File(_));
    let mut handoff = Handoff { host: badge.host.clone(), import: None, stream: None };
    let inlet = match memory {
        Memory::Fresh => None,
        Memory::Libvirts(later) => {
            handoff.import = Some(Import::new(*later, &qemu.opened.taps).into());
            Some(runner.listen().map_err(failed)?)
        }
        Memory::Incoming => Some(runner.listen().map_err(failed)?),
        Memory::File(snapshot) => {
            let expected = snapshot.header().saved.checksum;
            let inlet = runner.listen().map_err(failed)?;
            let devices = snapshot.replay(Some((&inlet, &shared)))?;
            runner.load_devices(inlet, devices).map_err(failed)?.map_err(MachineError::Invalid)?;
            shared.board.lock().loaded.take().transpose().map_err(MachineError::Invalid)?;
            let found = shared.sum_as_loaded().map_err(failed)?;
            if found != expected {
                return Err(MachineError::Mismatch { expected, found });
            }
            qemu.opened.own.writable.require(&writable).map_err(failed)?;
            None
        }
    };
    shared.board.lock().expendable = inlet.is_some().then_some(expendable);
    let fed = Default::default();
    let saves_latest = writes_disks && !qemu.opened.own.writable.is_undated;
    // The ledger has the first edition already, and takes only a later one.
    let filled_in = with_device_ids(&badge.shape, qemu, 1).filter(|_| is_first);
    let mut shape = filled_in.unwrap_or_else(|| badge.shape.clone());
    launched(Backend {
        shared: shared.clone(),
        shape: shape.clone(),
        is_reshaped: shape != badge.shape,
        handoff,
        inlet,
        fed,
        writes_disks,
        saves_latest,
        saves_nothing: false,
        unneeded_since: None,
        backups: Backups::new(shared.clone(), qemu.policy.clone()).into(),
    });
    if is_from_file {
        // Not sooner, since a launch that fails must leave the memory for the next. The guest's own
        // writes do the same if this fails.
        let _ = qemu.opened.own.writable.use_up();
    }
    loop {
        let ending = runner.run();
        if off::is_due(&shared) {
            off::stay_off(qemu, &mut runner, &shared, &mut shape).map_err(failed)?;
            continue;
        }
        let Some(Restart { boot, inlet }) = ending.map_err(failed)? else { break };
        qemu.restart(&badge.shape, boot).map_err(failed)?;
        off::hand_over_switch(qemu, &shared).map_err(failed)?;
        let (expendable, qmp, ram, disks) = meet(qemu, &badge.shape).map_err(failed)?;
        shared.board.lock().expendable = Some(expendable);
        *shared.ram.write() = ram;
        *shared.files.lock() = qemu.opened.own.clone();
        runner.replace_qemu(qmp, disks);
        follow(&mut runner, qemu, &shared).map_err(failed)?;
        let _ = inlet.send(runner.listen().map_err(failed)?);
    }
    // The supervisor may stay for long, and must keep neither their memory nor their marks.
    *shared.files.lock() = Default::default();
    shared.errands.close();
    // First, or the end of its log would mend the huge pages of a VM that nobody needs.
    let _ = qemu.child.kill();
    let departure = shared.board.lock().departure.take();
    departure.into_iter().for_each(|it| it.fail("the VM's QEMU has ended"));
    Ok(())
}
