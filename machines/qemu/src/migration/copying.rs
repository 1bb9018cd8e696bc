//! The daemon's calls on a departing VM's memory. Each may take long, so none runs on the control thread.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use rustix::net::sockopt::set_socket_send_buffer_size;
use stillpoint_machine::tracker::{LoggedRam, PageBits, Reading};
use stillpoint_machine::{LastPages, MachineError, PAGE_BYTES, PageNumber, Result};
use stillpoint_runstate::{Epoch, Refusal};
use stillpoint_supervisor::server::cannot;

use super::throttle;
use crate::board::Shared;
use crate::board::brake::IN_CD_COMMAND;
use crate::process::blocks::AllMemory;
use crate::process::logged::QemuRam;
use crate::stream::departure::{Course, Departure, Stage, Tracker};
use crate::stream::saved::Proof;

const SHALLOW_BYTES: usize = 96 << 10;
const LOOK_AT_DISKS_EVERY: Duration = Duration::from_millis(5);
const LOOK_AT_LANES_EVERY: Duration = Duration::from_micros(50);
/// A final pause compares at least so many bytes a second. The check before it has no priority, so
/// on a busy host its own time says too little.
const COMPARED_BYTES_S: f64 = 1e9;

pub struct Copying {
    pub shared: Arc<Shared>,
    pub departure: Arc<Departure>,
}

impl Copying {
    /// The first call begins the log, and so finds nothing.
    pub fn take_dirty(&self) -> Result<Option<PageBits>> {
        let has_begun = self.departure.course.lock().tracker.is_some();
        let dirty = match has_begun {
            true => Some(self.departure.tracker()?.take_dirty()?),
            false => self.begin_log().map(|()| None)?,
        };
        let spoiled = self.departure.tracker()?.spoiled_pages();
        throttle::note_spoiled(&self.shared.signals, spoiled).map_err(cannot("start a thread"))?;
        Ok(dirty)
    }

    fn begin_log(&self) -> Result<()> {
        let Self { shared, departure } = self;
        departure.course.lock().check()?;
        let blocks = departure.course.lock().blocks.clone().ok_or(Refusal::Capturing)?;
        let (ram, has_disks) = (shared.ram.read().clone(), !shared.files.lock().drives.is_empty());
        let ram = AllMemory::new(&ram, &blocks, &blocks).and_then(|memory| {
            QemuRam::new(memory, has_disks, Box::new(Arc::downgrade(departure)))
        });
        let tracker = Arc::new(Tracker::begin(ram.map_err(cannot("log the VM's writes"))?)?);
        let mut course = departure.course.lock();
        course.check().map(|()| course.tracker = Some(tracker.clone()))
    }

    /// Returns how many pages the log has missed.
    pub fn check_log(&self) -> Result<u64> {
        let Self { departure, .. } = self;
        if departure.course.lock().flow.compares_all_in.is_some() {
            return Ok(0);
        }
        // The end is near, and what the side stream holds would delay it.
        let _ = set_socket_send_buffer_size(&departure.daemons, SHALLOW_BYTES);
        // A disk that is slow would leave what it may fill to the final pause.
        let awaited = departure.tracker()?.pending_wait();
        while awaited.is_some() && departure.tracker()?.pending_wait() == awaited {
            std::thread::sleep(LOOK_AT_DISKS_EVERY);
        }
        let (began, missed) = (Instant::now(), departure.tracker()?.check()?);
        let bytes = departure.tracker()?.used_pages() * PAGE_BYTES as u64;
        let at_worst = Duration::from_secs_f64(bytes as f64 / COMPARED_BYTES_S);
        let mut course = departure.course.lock();
        course.flow.compares_all_in = Some(began.elapsed().min(at_worst));
        course.findings.missed += missed;
        Ok(missed)
    }

    pub fn take_last_dirty(&self, trusts_log: bool) -> Result<LastPages> {
        let Self { shared, departure } = self;
        let (tracker, hold) = (departure.tracker()?, departure.course.lock().final_hold);
        let ram_pages = (shared.ram.read().bytes / PAGE_BYTES as u64) as PageNumber;
        let reading = match trusts_log {
            false => Reading::All,
            // The sums cover only RAM.
            true if shared.compares_memory => Reading::AllFrom(ram_pages),
            true => Reading::Logged,
        };
        let mut last = match tracker.take_last_dirty(reading) {
            Err(MachineError::Refused(Refusal::HoldLapsed(_))) => {
                let pages = tracker.take_dirty()?.pages().collect();
                return Ok(LastPages { pages, ..LastPages::default() });
            }
            last => last?,
        };
        last.is_compared |= shared.compares_memory;
        let mut course = departure.course.lock();
        course.findings.missed += last.missed;
        course.findings.is_compared = last.is_compared;
        if let Some(halt) = hold.and_then(|hold| course.halt_under(hold)) {
            halt.has_named_last_pages = true;
            departure.news.notify_all();
        }
        Ok(last)
    }

    /// See [`Streaming::settle`](stillpoint_machine::Streaming::settle).
    pub fn settle(&self) -> Result<()> {
        let hold = self.departure.course.lock().final_hold;
        match hold.map_or(Ok(()), |hold| self.settle_under(hold)) {
            Err(MachineError::Refused(Refusal::HoldLapsed(_))) => Ok(()),
            settled => settled,
        }
    }

    fn settle_under(&self, hold: Epoch) -> Result<()> {
        let Self { shared, departure } = self;
        departure.await_under(hold, |course| course.halt_under(hold).map(drop))?;
        self.flush_images()?;
        departure.await_under(hold, |course| course.halt_under(hold)?.has_saved.then_some(()))?;
        let memory =
            shared.if_compared(|| shared.ram.read().sum()).map_err(MachineError::Failed)?;
        let proof = departure.await_under(hold, |course| {
            let disks = match course.disks {
                Stage::None => None,
                Stage::Sent(under, digest) if under == hold => Some(digest),
                _ => return None,
            };
            let (stream_bytes, stream_digest) = course.preface?;
            course.halt_under(hold).filter(|halt| halt.devices.is_some())?;
            Some(Proof { stream_bytes, stream_digest, memory, disks, pages: 0 })
        })?;
        // The guest may run again by the time of the answer.
        let checked = self.check_cds();
        departure.await_under(hold, |_| Some(())).and(checked)?;
        if self.has_memory_changed(hold)? {
            shared.lift_final_pause(hold);
            return Ok(());
        }
        departure.await_under(hold, |course| {
            course.halt_under(hold).map(|halt| halt.proof = Some(proof))
        })
    }

    fn check_cds(&self) -> Result<()> {
        let brake = self.shared.errands.brake();
        if !brake.has_ide_cd() {
            return Ok(());
        }
        let found = self.shared.errands.run(move |qmp| brake.is_in_cd_command(qmp));
        match found.map_err(cannot("look at the VM's CD"))? {
            true => Err(MachineError::Failed(IN_CD_COMMAND.into())),
            false => Ok(()),
        }
    }

    /// Waits until all else has been read.
    fn has_memory_changed(&self, hold: Epoch) -> Result<bool> {
        let Self { departure, .. } = self;
        let is_named = |course: &mut Course| Some(course.halt_under(hold)?.has_named_last_pages);
        departure.await_under(hold, |course| is_named(course)?.then_some(()))?;
        let began = Instant::now();
        loop {
            if let Some(has_changed) = departure.tracker()?.look_again()? {
                return Ok(has_changed);
            }
            std::thread::sleep(
                (began.elapsed() / 8).clamp(LOOK_AT_LANES_EVERY, LOOK_AT_DISKS_EVERY),
            );
            departure.await_under(hold, is_named)?;
        }
    }

    /// QEMU's stop has flushed them, but does not say whether that failed.
    fn flush_images(&self) -> Result<()> {
        if !self.shared.has_run.load(SeqCst) {
            return Ok(());
        }
        let mut drives = self.shared.files.lock().drives.clone();
        drives.retain(|it| it.needs_sound_flushes());
        let flush = |index: usize| drives[index].flush().map_err(cannot("flush the VM's disks"));
        self.departure.tracker()?.ram().spread(drives.len(), &flush)
    }
}
