//! The kernel's own log of writes to a VM's RAM, which shows what QEMU's has missed.
//!
//! It write-protects RAM before the first page is sent, and the kernel notes each first write. While
//! the guest runs, written pages are protected again and then hashed. So the hash of every page that
//! was ever written is at hand in the final pause, which reads only the latest writes.
#![allow(unsafe_code)]

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use stillpoint_machine::{PAGE_BYTES, PageNumber};
use stillpoint_priority::Role;
use stillpoint_supervisor::server::thread;

use super::tally::{Tally, hash};
use crate::process::memory::{CHUNK_BYTES, Ram};
use crate::process::page_map::PageMap;

const SLICE_BYTES: u64 = 16 << 20;

const UFFDIO_REGISTER: libc::Ioctl = 0xc020_aa00_u32 as _;
const UFFDIO_UNREGISTER: libc::Ioctl = 0x8010_aa01_u32 as _;
const MODE_PROTECT: u64 = 2;

/// It rests so many times as long as it has worked, since each look costs the guest a fault a page.
const RESTS: u32 = 4;
const LEAST_REST: Duration = Duration::from_millis(20);

pub struct KernelLog {
    ram: Ram,
    map: PageMap,
    /// The hashes of the written pages. None once a write may have been forgotten.
    slices: Vec<Mutex<Option<HashMap<PageNumber, u64>>>>,
    has_ended: Mutex<bool>,
    ending: Condvar,
}

/// Logs the writes during `work`, which gets None if that cannot be done. `pass` tells QEMU's pass.
pub fn during<T>(
    ram: &Ram,
    is_wanted: bool,
    pass: impl Fn() -> u64 + Sync,
    work: impl FnOnce(Option<&Arc<KernelLog>>) -> T,
) -> T {
    let (Some(faults), true, Ok(map)) = (&ram.faults, is_wanted, ram.page_map()) else {
        return work(None);
    };
    let _turn = faults.turn.lock();
    let slices = (0..ram.bytes.div_ceil(SLICE_BYTES)).map(|_| Mutex::new(Some(HashMap::new())));
    let (slices, (has_ended, ending)) = (slices.collect(), Default::default());
    let log = Arc::new(KernelLog { ram: ram.clone(), map, slices, has_ended, ending });
    let begun = faults.ask(UFFDIO_REGISTER, &mut [ram.start(), ram.bytes, MODE_PROTECT, 0]);
    let is_on = begun.and_then(|()| log.map.take_written(0..ram.bytes)).is_ok();
    let outcome = std::thread::scope(|scope| {
        // Without this thread the final pause only has more to read.
        let _ = is_on.then(|| thread("helper").spawn_scoped(scope, || log.keep_up(&pass)));
        let outcome = work(is_on.then_some(&log));
        log.stop_keeping_up();
        outcome
    });
    // A comparison that was given up may still be at work.
    log.slices.iter().for_each(|slice| *slice.lock() = None);
    // It fails only if QEMU has ended.
    let _ = faults.ask(UFFDIO_UNREGISTER, &mut [ram.start(), ram.bytes]);
    outcome
}

impl KernelLog {
    /// Passes shrink as the final pause comes nearer, so it looks once in each after the first.
    fn keep_up(&self, pass: impl Fn() -> u64) {
        Role::Bulk.assume();
        let (mut buffer, mut seen, mut rest) = (Vec::new(), 1, LEAST_REST);
        while self.ending.wait_while_for(&mut self.has_ended.lock(), |it| !*it, rest).timed_out() {
            let (began, pass) = (Instant::now(), pass());
            if pass > std::mem::replace(&mut seen, pass.max(1)) {
                let slices = (0..self.slices()).take_while(|_| !*self.has_ended.lock());
                slices.for_each(|slice| self.catch_up(slice, &mut buffer));
            }
            rest = LEAST_REST.max(RESTS * began.elapsed());
        }
    }

    pub fn stop_keeping_up(&self) {
        *self.has_ended.lock() = true;
        self.ending.notify_one();
    }

    pub fn slices(&self) -> usize {
        self.slices.len()
    }

    /// Hashes what has been written in a slice since the last call.
    fn catch_up(&self, slice: usize, buffer: &mut Vec<u8>) {
        let hashes = &mut *self.slices[slice].lock();
        hashes.take_if(|hashes| self.hash_written(slice, hashes, buffer).is_err());
    }

    /// The pages that are not as they were sent, for a guest that is stopped.
    pub fn compare(
        &self,
        slice: usize,
        sent: &Tally,
        buffer: &mut Vec<u8>,
    ) -> io::Result<Vec<u64>> {
        self.catch_up(slice, buffer);
        let hashes = self.slices[slice].lock();
        let hashes = hashes.as_ref().ok_or(io::ErrorKind::InvalidData)?;
        let pages = hashes.iter().map(|(page, hash)| (u64::from(*page), *hash));
        let missed = pages.filter(|(page, hash)| sent.of(*page) != *hash).map(|(page, _)| page);
        let mut missed = Vec::from_iter(missed.chain(self.freed(slice, sent)?));
        missed.sort_unstable();
        missed.dedup();
        Ok(missed)
    }

    /// The pages that were sent with content, and have been discarded. That is no write.
    fn freed(&self, slice: usize, sent: &Tally) -> io::Result<Vec<u64>> {
        let (Range { mut start, end }, mut freed) = (self.offsets(slice), Vec::new());
        if self.ram.is_reported {
            for kept in self.map.touched(start..end)?.into_iter().chain(std::iter::once(end..end)) {
                let gap = start / PAGE_BYTES as u64..kept.start / PAGE_BYTES as u64;
                freed.extend(gap.filter(|page| sent.of(*page) != 0));
                start = kept.end;
            }
        }
        Ok(freed)
    }

    fn hash_written(
        &self,
        slice: usize,
        hashes: &mut HashMap<PageNumber, u64>,
        buffer: &mut Vec<u8>,
    ) -> io::Result<()> {
        let runs = self.map.take_written(self.offsets(slice))?.into_iter();
        let offsets = runs.flat_map(|run| run.step_by(PAGE_BYTES));
        let written = Vec::from_iter(offsets.map(|at| (at / PAGE_BYTES as u64) as PageNumber));
        for pages in written.chunks(CHUNK_BYTES as usize / PAGE_BYTES) {
            buffer.resize(pages.len() * PAGE_BYTES, 0);
            self.ram.read_pages(pages, buffer)?;
            hashes.extend(pages.iter().copied().zip(buffer.chunks(PAGE_BYTES).map(hash)));
        }
        Ok(())
    }

    fn offsets(&self, slice: usize) -> Range<u64> {
        let start = slice as u64 * SLICE_BYTES;
        start..self.ram.bytes.min(start + SLICE_BYTES)
    }
}
