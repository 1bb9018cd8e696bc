//! Stores the pages that lanes bring straight in the memory of a QEMU that waits for its stream.

use std::io;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, Once, RwLock};
use stillpoint_machine::tracker::{Tally, ZEROS, hash};
use stillpoint_machine::{LANE_PAGES, MachineError, PAGE_BYTES, PageNumber, Result};
use stillpoint_runstate::Refusal;
use stillpoint_supervisor::server::cannot;

use crate::process::blocks::AllMemory;
use crate::process::page_map::PageMap;

/// The daemon has given up by then.
const OPENS_WITHIN: Duration = Duration::from_secs(10);
const HUGE_PAGES: PageNumber = 512;
const ZEROED_AT_ONCE: usize = 16;

#[derive(Default)]
pub struct Intake {
    stage: RwLock<Stage>,
    is_decided: Mutex<bool>,
    has_opened: Condvar,
}

#[derive(Default)]
enum Stage {
    #[default]
    Early,
    /// With a flag for each huge page.
    Open(AllMemory, Tally, Vec<Once>),
    /// With the sum of what was stored, and what that was until the copy [ends](Intake::end) this.
    Shut(u64, Option<(AllMemory, Tally)>),
}

/// The pages that had been stored.
pub struct Kept {
    pub pages: Vec<PageNumber>,
    /// In one piece, since the allocator would keep many small ones when they are freed.
    pub contents: Vec<u8>,
    /// These were no longer as they had been stored, and are now zero.
    pub changed: Vec<PageNumber>,
}

impl Intake {
    /// Call it once this QEMU is the one that will load the stream.
    pub fn open(&self, memory: AllMemory) -> io::Result<()> {
        // The source does not send zeros, and QEMU has filled its ROMs.
        let (map, mut buffer) = (PageMap::open(memory.ram.pid())?, Vec::new());
        for (first, addresses) in memory.parts(0..memory.pages()) {
            let page = |at: u64| first + ((at - addresses.start) / PAGE_BYTES as u64) as PageNumber;
            let touched = map.touched(addresses.clone())?.into_iter();
            let touched = Vec::from_iter(touched.flat_map(|run| page(run.start)..page(run.end)));
            for pages in touched.chunks(LANE_PAGES) {
                buffer.resize(pages.len() * PAGE_BYTES, 0);
                memory.write(pages, &buffer)?;
            }
        }
        if let stage @ Stage::Early = &mut *self.stage.write() {
            let stored = Tally::new(memory.pages());
            let touched = (0..memory.pages().div_ceil(HUGE_PAGES)).map(|_| Once::new()).collect();
            *stage = Stage::Open(memory, stored, touched);
        }
        self.end_wait();
        Ok(())
    }

    /// Returns the sum of what was stored. No write is under way afterwards.
    pub fn shut(&self) -> u64 {
        let mut stage = self.stage.write();
        let (sum, stored) = match std::mem::take(&mut *stage) {
            Stage::Early => (0, None),
            Stage::Open(memory, stored, _) => (stored.sum(), Some((memory, stored))),
            Stage::Shut(sum, stored) => (sum, stored),
        };
        *stage = Stage::Shut(sum, stored);
        drop(stage);
        self.end_wait();
        sum
    }

    /// Shuts it for good.
    pub fn end(&self) {
        let sum = self.shut();
        *self.stage.write() = Stage::Shut(sum, None);
    }

    /// Reads back all that a shut intake has stored. It can then be opened for another QEMU.
    pub fn take_out(&self) -> io::Result<Kept> {
        let mut stage = self.stage.write();
        let Stage::Shut(_, Some((memory, stored))) = &*stage else {
            return Err(io::Error::other("it has no pages to keep"));
        };
        let filled = Vec::from_iter((0..memory.pages()).filter(|page| stored.of(*page) != 0));
        let (mut contents, mut changed) = (vec![0; filled.len() * PAGE_BYTES], Vec::new());
        let batches = filled.chunks(LANE_PAGES).zip(contents.chunks_mut(LANE_PAGES * PAGE_BYTES));
        for (pages, bytes) in batches {
            memory.read(pages, bytes)?;
            for (page, content) in pages.iter().zip(bytes.chunks_mut(PAGE_BYTES)) {
                if hash(content) != stored.of(*page) {
                    content.fill(0);
                    changed.push(*page);
                }
            }
        }
        *stage = Stage::Early;
        Ok(Kept { pages: filled, contents, changed })
    }

    fn end_wait(&self) {
        *self.is_decided.lock() = true;
        self.has_opened.notify_all();
    }

    pub fn write(&self, pages: &[PageNumber], zeroed: &[PageNumber], buffer: &[u8]) -> Result<()> {
        self.has_opened.wait_while_for(&mut self.is_decided.lock(), |it| !*it, OPENS_WITHIN);
        let Stage::Open(memory, stored, touched) = &*self.stage.read() else {
            return Err(MachineError::Refused(Refusal::WrongAttempt));
        };
        let buffer = &buffer[..pages.len() * PAGE_BYTES];
        // Two lanes that met an untouched huge page together would each have the kernel clear one.
        for (page, content) in pages.iter().zip(buffer.chunks(PAGE_BYTES)) {
            // A failure shows again below.
            let touch = |once: &Once| once.call_once(|| _ = memory.write(&[*page], content));
            touched.get((page / HUGE_PAGES) as usize).into_iter().for_each(touch);
        }
        // A page that was never stored is zero already, and a write would only take memory.
        let is_stored = |page: &PageNumber| *page >= memory.pages() || stored.of(*page) != 0;
        let zeroed = Vec::from_iter(zeroed.iter().copied().filter(is_stored));
        let zeros = ZEROS.repeat(zeroed.len().min(ZEROED_AT_ONCE));
        let clear = |pages: &[PageNumber]| memory.write(pages, &zeros[..pages.len() * PAGE_BYTES]);
        (memory
            .write(pages, buffer)
            .and_then(|()| zeroed.chunks(ZEROED_AT_ONCE).try_for_each(clear)))
        .map_err(cannot("write the VM's memory"))?;
        let hashes = buffer.chunks(PAGE_BYTES).map(hash).chain(std::iter::repeat(0));
        stored.note(pages.iter().chain(&zeroed).copied().zip(hashes));
        Ok(())
    }
}
