//! Makes a VM still: no vCPU runs, and no device has a command under way.
//!
//! QEMU's `stop` alone does not. It drains the disks, as each change of exports or nodes does, and a
//! drain only holds back the next step of a command that has several. That step is then made in a
//! stopped VM. On ATA the drain can also wait for it, for ever. See `journal/making-a-vm-still.md`.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use serde_json::{Value, json};
use stillpoint_api::DiskBus;
use stillpoint_runstate::Admission;
use stillpoint_supervisor::clock::nanos;

use super::Signals;
use crate::files::drive::Drive;
use crate::process::disks::{is_under_way, requests_of};
use crate::process::qmp::Qmp;
use crate::process::vcpus::Vcpus;
use crate::process::workers::{self, Sleep};

/// The rests between two looks grow with the wait.
const RESTS: (Duration, Duration) = (Duration::from_micros(20), Duration::from_millis(1));
/// A main loop that has not slept for so long may never do so.
const MAY_SPIN_AFTER: Duration = Duration::from_millis(20);
/// Longer than any pause waits. A stop that cannot be refused then goes on without that guard.
const GUARDS_WITHIN: Duration = Duration::from_secs(3);
/// A main loop that waits so long for a lock may be waiting for a parked vCPU.
const STUCK_AFTER: Duration = Duration::from_millis(250);
/// Where nothing can be parked: for how long no ATA drive must have had a command that can hang,
/// and for how long of that it is watched just before.
const CALM: (Duration, Duration) = (Duration::from_secs(1), Duration::from_millis(20));
/// A stop lets the guest run on for so long, to find it where it can be saved.
const CD_COMMANDS_END_WITHIN: Duration = Duration::from_millis(100);

pub const IN_CD_COMMAND: &str = "the guest is amid a command for its IDE CD, which QEMU cannot \
    save; let it run, and try again";

/// Says when to wait for the disks no longer.
pub type GivesUp<'a> = &'a dyn Fn() -> bool;

/// How far a stop has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// It was given up before QEMU was told.
    Unsent,
    /// It was given up later. The vCPUs stand, and a disk still works.
    Busy,
    Still,
}

/// For one QEMU. Only the runner's thread uses it on the monitor.
pub struct Brake {
    signals: Arc<Signals>,
    /// None for a VM without disks.
    pub qemu: Option<u32>,
    vcpus: Option<Vcpus>,
    /// A command on one of its buses can take several steps.
    pub has_steps: bool,
    /// The ATA drives, each with QEMU's count of the steps that can hang a drain.
    ata: Vec<(String, &'static str)>,
    /// The channel and the unit of each.
    ide_cds: Vec<(u8, u8)>,
    /// Set while QEMU may limit the guest's writes. A step that it holds back wakes no thread.
    pub has_limit: AtomicBool,
    /// Set while local disks are copied, so that a stop leaves what [`Self::has_stayed_still`] needs.
    pub is_watched: AtomicBool,
    counted: Mutex<Option<u64>>,
    /// The sum of the ATA drives' counts, and when it was first seen unless it is zero.
    ata_steps: Mutex<(u64, Option<Instant>)>,
    /// A stop takes it, so that the readers of QEMU's exports ask for nothing more meanwhile.
    pub turn: Arc<RwLock<()>>,
}

impl Brake {
    pub fn new(signals: Arc<Signals>, qemu: u32, vcpus: Option<Vcpus>, drives: &[Drive]) -> Self {
        let devices = drives.iter().filter_map(|it| it.device.clone().zip(it.disk.device.as_ref()));
        let has_steps = devices.clone().any(|(_, device)| device.bus != DiskBus::Virtio);
        let ide_cds = (devices.clone().filter(|(_, it)| it.bus == DiskBus::Ide && it.cdrom))
            .map(|(_, it)| it.unit.map_or((0, 0), |it| (it.target, it.unit)))
            .collect();
        let ata = devices
            .filter(|(_, device)| matches!(device.bus, DiskBus::Ide | DiskBus::Sata))
            .map(|(id, it)| (id, if it.cdrom { "rd_operations" } else { "unmap_operations" }))
            .collect();
        let qemu = drives.first().map(|_| qemu);
        let (has_limit, is_watched, counted, ata_steps, turn) = Default::default();
        Self {
            signals,
            qemu,
            vcpus,
            has_steps,
            ata,
            ide_cds,
            has_limit,
            is_watched,
            counted,
            ata_steps,
            turn,
        }
    }

    pub fn without_disks(signals: Arc<Signals>) -> Self {
        Self::new(signals, 0, None, &[])
    }

    /// Stops the guest, and returns once its disks have ended all commands and are flushed.
    pub fn stop(&self, qmp: &mut Qmp, gives_up: GivesUp) -> io::Result<Stop> {
        let _turn = self.turn.write();
        if !self.prepare_stop(qmp, gives_up)? {
            return Ok(Stop::Unsent);
        }
        qmp.call("stop", json!({}))?;
        qmp.release();
        // Each further pass follows a step that a limit had held back, and a drain has let through.
        let (counted, has_limit) = (&mut *self.counted.lock(), self.has_limit.load(SeqCst));
        *counted = None;
        while self.await_dry(gives_up) {
            if !self.has_steps {
                return Ok(Stop::Still);
            }
            let counts = has_limit || self.is_watched.load(SeqCst);
            let count = counts.then(|| count_requests(qmp)).transpose()?;
            if has_limit && count == *counted {
                return Ok(Stop::Still);
            }
            // It flushes what the last steps wrote.
            qmp.call("stop", json!({}))?;
            *counted = count;
            if !has_limit {
                return Ok(Stop::Still);
            }
        }
        Ok(Stop::Busy)
    }

    /// False if a disk has made a step since the last stop or call. A bitmap misses a second write.
    pub fn has_stayed_still(&self, qmp: &mut Qmp) -> io::Result<bool> {
        let (Some(counted), began) = (*self.counted.lock(), Instant::now()) else {
            return Ok(true);
        };
        let is_late = || {
            began.elapsed() > GUARDS_WITHIN || self.signals.wish.lock().admission == Admission::Open
        };
        let (is_dry, count) = (self.await_dry(&is_late), count_requests(qmp)?);
        *self.counted.lock() = Some(count);
        Ok(is_dry && count == counted)
    }

    pub fn has_ide_cd(&self) -> bool {
        !self.ide_cds.is_empty()
    }

    /// Whether one waits for the stopped guest to write a packet, or to fetch data without DMA. QEMU's
    /// stream lacks what such a command was to read, and how.
    pub fn is_in_cd_command(&self, qmp: &mut Qmp) -> io::Result<bool> {
        const WANTS_DATA: u8 = 0x08;
        // Reading these two changes nothing.
        const STATUS_PORTS: [u16; 2] = [0x3f6, 0x376];
        const UNIT_PORTS: [u16; 2] = [0x1f6, 0x176];
        let mut read = |ports: [u16; 2], channel: u8| {
            let line = format!("i /b {:#x}", ports[usize::from(channel != 0)]);
            let answer = qmp.call("human-monitor-command", json!({"command-line": line}))?;
            let digits = answer.as_str().and_then(|it| it.trim().rsplit("0x").next());
            io::Result::Ok(digits.and_then(|it| u8::from_str_radix(it, 16).ok()))
        };
        for &(channel, unit) in &self.ide_cds {
            if read(STATUS_PORTS, channel)?.is_none_or(|it| it & WANTS_DATA != 0)
                && read(UNIT_PORTS, channel)?.is_none_or(|it| it >> 4 & 1 == unit)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Does `work` that drains the disks, and returns for how long the guest was kept back for that.
    /// It leaves `work` uncalled if they do not run dry `within` that time, or a stop is waiting.
    pub fn around_drain(
        &self,
        qmp: &mut Qmp,
        within: Duration,
        work: impl FnOnce(&mut Qmp) -> io::Result<()>,
    ) -> io::Result<Duration> {
        if self.ata.is_empty() || !*self.signals.is_running.lock() {
            return work(qmp).map(|()| Duration::ZERO);
        }
        let began = Instant::now();
        let gives_up = || began.elapsed() > within || self.signals.wish.lock().is_tentative;
        if self.prepare_drain(qmp, &gives_up)? {
            work(qmp)?;
            // QEMU clears an export away after it has answered, and drains only then.
            let answered_at = Instant::now();
            self.await_dry(&|| !qmp.holds() || answered_at.elapsed() > STUCK_AFTER);
            qmp.release();
        }
        let time = if self.vcpus.is_some() { began.elapsed() } else { Duration::ZERO };
        self.signals.throttle.note_hold(time);
        self.signals.gauges.note_stall(nanos(time));
        Ok(time)
    }

    /// Each further pass follows a look at a guest that was amid a command for an IDE CD.
    fn prepare_stop(&self, qmp: &mut Qmp, gives_up: GivesUp) -> io::Result<bool> {
        let began = Instant::now();
        let is_late = || began.elapsed() > CD_COMMANDS_END_WITHIN;
        while self.prepare_drain(qmp, gives_up)? {
            if is_late()
                || !self.is_in_cd_command(qmp)?
                || qmp.call("query-status", json!({}))?["running"] != true
            {
                return Ok(true);
            }
            qmp.release();
            while !is_late() && !gives_up() && self.is_in_cd_command(qmp)? {}
        }
        Ok(false)
    }

    /// Returns whether a drain may follow. The vCPUs may then be parked.
    fn prepare_drain(&self, qmp: &mut Qmp, gives_up: GivesUp) -> io::Result<bool> {
        let Some(qemu) = self.qemu.filter(|_| !self.ata.is_empty()) else { return Ok(true) };
        let began = Instant::now();
        let is_late = || gives_up() || began.elapsed() > GUARDS_WITHIN;
        while qmp.holds() || self.park(qmp, &is_late) {
            // QEMU may want the vCPUs for a stop of its own.
            let wants_them = || Sleep::of(qemu, qemu) == Some(Sleep::Condition);
            if self.await_dry(&|| gives_up() || wants_them()) {
                return Ok(true);
            }
            qmp.release();
            if is_late() {
                break;
            }
            std::thread::sleep(RESTS.1);
        }
        while !is_late() {
            if self.is_calm(qmp, qemu)? {
                return Ok(true);
            }
        }
        Ok(!gives_up())
    }

    /// Keeps the vCPUs from beginning any command, while QEMU's main loop runs on. That lasts until
    /// [`Qmp::release`], or until QEMU waits for them in a command. It fails where tracing is forbidden.
    pub fn park(&self, qmp: &mut Qmp, gives_up: GivesUp) -> bool {
        let Some((qemu, vcpus)) = self.qemu.zip(self.vcpus.as_ref()) else { return false };
        self.signals.throttle.make_way(true);
        let parked = vcpus.park(gives_up);
        self.signals.throttle.make_way(false);
        let Some(parked) = parked else { return false };
        qmp.hold(move |silence| {
            let _owned = &parked;
            match Sleep::of(qemu, qemu) {
                // In a `stop`, it has by then told each of them to run no further.
                Some(Sleep::Condition) => false,
                Some(Sleep::Lock) => silence < STUCK_AFTER,
                // The last of QEMU's threads cannot end while they are held.
                _ => silence < STUCK_AFTER || !workers::has_ended(qemu),
            }
        });
        true
    }

    /// Returns whether the disks have no work left. That lasts while no vCPU runs.
    pub fn await_dry(&self, gives_up: GivesUp) -> bool {
        let (Some(qemu), began) = (self.qemu, Instant::now()) else { return true };
        while !workers::are_idle(qemu) && !workers::has_ended(qemu) {
            if gives_up() {
                return false;
            } else if began.elapsed() > MAY_SPIN_AFTER
                && workers::are_idle_beside_a_spin(qemu, gives_up)
            {
                break;
            }
            std::thread::sleep((began.elapsed() / 8).clamp(RESTS.0, RESTS.1));
        }
        true
    }

    /// It cannot keep the guest from beginning such a command just afterwards.
    fn is_calm(&self, qmp: &mut Qmp, qemu: u32) -> io::Result<bool> {
        let mut count = || {
            let all = qmp.call("query-blockstats", json!({}))?;
            let of = |(id, counter): &(String, &str)| {
                let disk = all.as_array()?.iter().find(|it| it["qdev"] == *id)?;
                disk["stats"][*counter].as_u64()
            };
            io::Result::Ok(self.ata.iter().filter_map(of).fold(0, u64::wrapping_add))
        };
        let (before, in_flight) = (count()?, requests_of(qemu));
        std::thread::sleep(CALM.1);
        let (has_ended, steps) = (!in_flight.iter().any(is_under_way), count()?);
        let seen = &mut *self.ata_steps.lock();
        if seen.0 != steps {
            *seen = (steps, Some(Instant::now()));
        }
        Ok(has_ended && steps == before && seen.1.is_none_or(|at| at.elapsed() > CALM.0))
    }
}

/// It grows with each step that ends on one of the guest's disks.
fn count_requests(qmp: &mut Qmp) -> io::Result<u64> {
    let disks = qmp.call("query-blockstats", json!({}))?;
    let stats = disks.as_array().into_iter().flatten().filter_map(|it| it["stats"].as_object());
    let counts = stats.flatten().filter(|(name, _)| name.ends_with("_operations"));
    Ok(counts.map(|(_, count)| count).filter_map(Value::as_u64).fold(0, u64::wrapping_add))
}
