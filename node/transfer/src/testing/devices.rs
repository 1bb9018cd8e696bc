//! Gives a [`MemoryMachine`] a disk that fills pages late, freed pages and a kernel's log. The
//! production tracker makes a dirty log of those.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::Mutex;
use stillpoint_machine::tracker::{LoggedRam, PageTracker, Reading, Scan, ZEROS};
use stillpoint_machine::{Devices, Findings, LastPages, PAGE_BYTES, PageNumber, Result};

use super::machine::{Inner, MemoryMachine};

pub(super) type Tracker = PageTracker<Kernel>;

pub(super) struct Kernel(Arc<Mutex<Inner>>);

#[derive(Default)]
pub(super) struct Board {
    /// The pinned pages, by the number of their request.
    reads: BTreeMap<u64, PageNumber>,
    reads_begun: u64,
    is_stopped: bool,
    findings: Findings,
}

impl Inner {
    fn end_disk_read(&mut self) -> Option<()> {
        let (number, page) = self.board.reads.pop_first()?;
        self.page(page)[..8].copy_from_slice(&(!number).to_le_bytes());
        Some(())
    }
}

impl MemoryMachine {
    /// From now on it is the source of one move.
    pub fn attach_devices(&self) {
        let begin =
            || PageTracker::begin(Kernel(self.inner.clone())).expect("no scan fails").into();
        self.tracker.get_or_init(begin);
    }

    fn unless_stopped(&self, act: impl FnOnce(&mut Inner)) {
        let inner = &mut *self.inner.lock();
        if !inner.board.is_stopped {
            act(inner);
        }
    }

    /// The pin is logged, and the later write is not.
    pub fn begin_disk_read(&self, page: PageNumber) {
        self.unless_stopped(|inner| {
            inner.dirty.insert(page);
            inner.board.reads_begun += 1;
            inner.board.reads.insert(inner.board.reads_begun, page);
        });
    }

    /// The oldest.
    pub fn end_disk_read(&self) {
        self.inner.lock().end_disk_read();
    }

    pub fn free(&self, page: PageNumber) {
        self.unless_stopped(|inner| {
            inner.page(page).fill(0);
            inner.dirty.remove(&page);
        });
    }

    pub fn write_unlogged(&self, page: PageNumber, fill: impl FnOnce(&mut [u8])) {
        fill(self.inner.lock().page(page));
    }

    /// Lifts a final pause.
    pub fn run_on(&self) {
        self.inner.lock().board.is_stopped = false;
    }

    fn tracked(&self) -> &Tracker {
        self.tracker.get().expect("only a machine with devices is asked")
    }
}

impl LoggedRam for Kernel {
    /// The number of the last.
    type Requests = u64;

    fn pages(&self) -> PageNumber {
        (self.0.lock().memory.len() / PAGE_BYTES) as PageNumber
    }

    fn scan(&self, pages: Range<PageNumber>, protects: bool) -> Result<Scan> {
        let (inner, mut scan) = (&mut *self.0.lock(), Scan::default());
        for page in pages {
            let is_pinned = inner.board.reads.values().any(|pinned| *pinned == page);
            if inner.dirty.contains(&page) {
                scan.written.push(page..page + 1);
                inner.dirty.retain(|it| *it != page || !protects);
            } else if *inner.page(page) == ZEROS && !is_pinned {
                scan.empty.push(page..page + 1);
            }
        }
        Ok(scan)
    }

    fn disk_requests(&self) -> u64 {
        self.0.lock().board.reads_begun
    }

    fn have_ended(&self, last: &mut u64, _: bool) -> bool {
        self.0.lock().board.reads.range(..=*last).next().is_none()
    }

    fn read(&self, pages: &[PageNumber], buffer: &mut [u8]) -> Result<()> {
        let mut inner = self.0.lock();
        let slots = pages.iter().zip(buffer.chunks_mut(PAGE_BYTES));
        slots.for_each(|(page, slot)| slot.copy_from_slice(inner.page(*page)));
        Ok(())
    }

    /// That waits for the disk, and counts in the last page.
    fn save_devices(&self) -> Result<()> {
        let (last, inner) = (self.pages() - 1, &mut *self.0.lock());
        inner.board.is_stopped = true;
        while inner.end_disk_read().is_some() {}
        let count = &mut inner.page(last)[0];
        *count = count.wrapping_add(1);
        inner.dirty.insert(last);
        Ok(())
    }
}

#[async_trait]
impl Devices for MemoryMachine {
    async fn check_log(&self) -> Result<u64> {
        let missed = self.tracked().check()?;
        self.inner.lock().board.findings.missed += missed;
        Ok(missed)
    }

    async fn time_to_compare(&self) -> Result<std::time::Duration> {
        Ok(std::time::Duration::ZERO)
    }

    async fn take_last_dirty(&self, trusts_log: bool) -> Result<LastPages> {
        let reading = if trusts_log { Reading::Logged } else { Reading::All };
        let last = self.tracked().take_last_dirty(reading)?;
        let findings = &mut self.inner.lock().board.findings;
        (findings.missed, findings.is_compared) = (findings.missed + last.missed, last.is_compared);
        Ok(last)
    }

    async fn findings(&self) -> Result<Findings> {
        Ok(self.inner.lock().board.findings)
    }

    async fn audit(&self) -> Result<u64> {
        self.tracked().audit()
    }
}
