//! QEMU's memory under the kernel's log, for a [`PageTracker`](stillpoint_machine::tracker::PageTracker).

use std::io;
use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use stillpoint_machine::tracker::{LoggedRam, Scan};
use stillpoint_machine::{PAGE_BYTES, PageNumber, Result};
use stillpoint_priority::Role;
use stillpoint_supervisor::server::{cannot, thread};

use super::blocks::AllMemory;
use super::faults::KernelLog;
use super::page_map::{PageMap, Runs};
use super::pins::Pins;

/// KVM drops its mappings of all that a protecting scan covers, so one bridges only such gaps.
const LONGEST_GAP: u64 = 2 << 20;
/// Shorter work is not worth another thread: in a final pause, and while the guest runs. A copy rests
/// between two scans by how long one took, so more threads would only make them more frequent.
const HELP_AFTER: (Duration, Duration) = (Duration::from_micros(300), Duration::from_millis(3));

/// The move for whose sake memory is logged.
pub trait Mover: Send + Sync {
    /// See [`LoggedRam::save_devices`].
    fn save_devices(&self) -> Result<()>;

    /// Long work is given up once this fails.
    fn goes_on(&self) -> Result<()>;

    /// Of the threads that share such work.
    fn role(&self) -> Role {
        Role::Bulk
    }
}

pub struct QemuRam {
    memory: AllMemory,
    map: PageMap,
    log: Option<KernelLog>,
    has_disks: bool,
    mover: Box<dyn Mover>,
}

impl QemuRam {
    /// Begins the kernel's log, if the kernel allows one. Dropping this ends it, which may take long.
    pub fn new(memory: AllMemory, has_disks: bool, mover: Box<dyn Mover>) -> io::Result<Self> {
        let map = PageMap::open(memory.ram.pid())?;
        let blocks = memory.parts(0..memory.pages()).map(|(_, addresses)| addresses).collect();
        let log = memory.ram.faults.as_ref().and_then(|faults| faults.log(blocks).ok());
        Ok(Self { memory, map, log, has_disks, mover })
    }

    fn protect(&self, written: &[Range<u64>]) -> io::Result<Runs> {
        let gap = if self.memory.ram.is_emulated { u64::MAX } else { LONGEST_GAP };
        let mut protected = Vec::new();
        for near in written.chunk_by(|run, next| next.start - run.end <= gap) {
            protected.extend(self.map.take_written(near[0].start..near[near.len() - 1].end)?);
        }
        Ok(protected)
    }
}

impl LoggedRam for QemuRam {
    type Requests = Pins;

    fn pages(&self) -> PageNumber {
        self.memory.pages()
    }

    fn has_log(&self) -> bool {
        self.log.is_some()
    }

    fn scan(&self, pages: Range<PageNumber>, protects: bool) -> Result<Scan> {
        let (mut scan, failed) = (Scan::default(), cannot("scan the VM's memory"));
        for (first, addresses) in self.memory.parts(pages) {
            let (written, empty) =
                self.map.written_and_empty(addresses.clone()).map_err(&failed)?;
            let written = match (self.has_log(), protects) {
                (false, _) => Vec::new(),
                (true, false) => written,
                (true, true) => self.protect(&written).map_err(&failed)?,
            };
            let page = |at: u64| first + ((at - addresses.start) / PAGE_BYTES as u64) as PageNumber;
            scan.written.extend(written.into_iter().map(|run| page(run.start)..page(run.end)));
            scan.empty.extend(empty.into_iter().map(|run| page(run.start)..page(run.end)));
        }
        Ok(scan)
    }

    fn disk_requests(&self) -> Pins {
        if self.has_disks { Pins::of(self.memory.ram.pid()) } else { Pins::default() }
    }

    fn have_ended(&self, requests: &mut Pins, may_wait: bool) -> bool {
        requests.have_ended(may_wait)
    }

    fn read(&self, pages: &[PageNumber], buffer: &mut [u8]) -> Result<()> {
        self.memory.read(pages, buffer).map_err(cannot("read the VM's memory"))
    }

    fn save_devices(&self) -> Result<()> {
        self.mover.save_devices()
    }

    fn spread(&self, parts: usize, work: &(dyn Fn(usize) -> Result<()> + Sync)) -> Result<()> {
        let (next, began) = (AtomicUsize::new(0), Instant::now());
        let role = self.mover.role();
        let help_after = if role == Role::Control { HELP_AFTER.0 } else { HELP_AFTER.1 };
        let work_while = |is_alone: &dyn Fn() -> bool| {
            while is_alone()
                && let part = next.fetch_add(1, Relaxed)
                && part < parts
            {
                let done = self.mover.goes_on().and_then(|()| work(part));
                done.inspect_err(|_| next.store(parts, Relaxed))?;
            }
            Ok(())
        };
        work_while(&|| began.elapsed() < help_after)?;
        let done = next.load(Relaxed).min(parts);
        let time_left = began.elapsed().mul_f64((parts - done) as f64 / done.max(1) as f64);
        let worthwhile = (time_left.div_duration_f64(help_after) as usize).min(parts - done);
        let threads = if worthwhile > 1 { worthwhile.min(self.memory.ram.readers()) } else { 1 };
        std::thread::scope(|scope| {
            // With fewer helpers it is only slower.
            let help = || (role.assume(), work_while(&|| true)).1;
            let help = |_| thread("helper").spawn_scoped(scope, help);
            let helpers = Vec::from_iter((1..threads).flat_map(help));
            let own = work_while(&|| true);
            helpers
                .into_iter()
                .try_for_each(|it| it.join().expect("a helper does not panic"))
                .and(own)
        })
    }
}
