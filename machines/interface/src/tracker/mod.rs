//! Turns the kernel's log of writes into a dirty log on which a move can rest.
//!
//! That log has three gaps, and [`PageTracker`] closes each:
//!
//! | Gap | Remedy |
//! | --- | --- |
//! | A disk fills a page that it pinned before the scan, with no fault. | Wait for those requests, and only then name the page. If they are slow, compare it once they have ended. |
//! | A discarded page has no write. | Name each empty page that was last read with content. |
//! | Saving the devices can write to memory. | Scan after that. |
//!
//! For gaps that nobody knows of, it keeps a hash of each page as it was last read, and compares
//! memory with those. It has no clock and starts no thread, so the simulator runs this very code.

mod bits;
mod buffer;
mod tally;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};

pub use self::bits::PageBits;
pub use self::buffer::PageBuffer;
pub use self::tally::{Tally, ZEROS, hash};
use crate::{LastPages, MachineError, PAGE_BYTES, PageNumber, Result};

/// The pages in one part of a scan, of a comparison, and in one read for that.
const SCANNED_PAGES: PageNumber = 1 << 16;
const COMPARED_PAGES: PageNumber = 1 << 11;
const READ_PAGES: usize = 256;
/// How many pages in doubt one reading of the log compares, so that it stays short.
const DOUBTS_A_READING: usize = 1 << 13;

/// A machine's memory, as its host's kernel shows it.
pub trait LoggedRam: Sync {
    /// Those that the disks were serving at one instant.
    type Requests: Send;

    fn pages(&self) -> PageNumber;

    /// Without a log no scan finds a write, and each reading compares all memory.
    fn has_log(&self) -> bool {
        true
    }

    /// If it `protects`, the written pages count as unwritten from now on.
    fn scan(&self, pages: Range<PageNumber>, protects: bool) -> Result<Scan>;

    fn disk_requests(&self) -> Self::Requests;

    /// It `may_wait` for a moment, but never halts the guest.
    fn have_ended(&self, requests: &mut Self::Requests, may_wait: bool) -> bool;

    /// Copies the pages to `buffer`, which has just their length.
    fn read(&self, pages: &[PageNumber], buffer: &mut [u8]) -> Result<()>;

    /// Keeps their state for the seal. It fails unless the guest is held and its disks are idle.
    fn save_devices(&self) -> Result<()>;

    /// Does each part of some work, in any order and on any threads.
    fn spread(&self, parts: usize, work: &(dyn Fn(usize) -> Result<()> + Sync)) -> Result<()> {
        (0..parts).try_for_each(work)
    }
}

/// Runs of pages, ascending.
#[derive(Debug, Default)]
pub struct Scan {
    /// Since they were last protected, or ever. A discard erases a write.
    pub written: Vec<Range<PageNumber>>,
    /// Untouched or discarded, and so zero.
    pub empty: Vec<Range<PageNumber>>,
}

/// How much a final pause reads.
#[derive(Clone, Copy)]
pub enum Reading {
    /// What the log names, unless it has missed a write in this move.
    Logged,
    /// The same, and every page from this one on.
    AllFrom(PageNumber),
    All,
}

/// The source's side of one attempt. Its methods may be called from several threads at once.
pub struct PageTracker<R: LoggedRam> {
    ram: R,
    sent: Tally,
    /// Locks are taken in the order of these fields.
    checking: Mutex<()>,
    /// Whoever scans has it. The oldest comes first, and there are two at most.
    waits: Mutex<VecDeque<Wait<R::Requests>>>,
    book: Mutex<Book>,
    has_read: Condvar,
    waits_ended: AtomicU64,
    has_missed: AtomicBool,
}

/// Pages that were protected before these requests were listed.
struct Wait<Requests> {
    requests: Requests,
    pages: PageBits,
}

/// Each page that is in none of the first five is as it was last read, unless the log has it.
struct Book {
    /// Named, and not read since.
    owed: PageBits,
    reading: PageBits,
    /// Those of the waits.
    unsettled: PageBits,
    /// Their wait has ended, but they may have been read before that.
    doubted: PageBits,
    /// Found to differ, and to be named next.
    unnamed: PageBits,
    /// Last read with content.
    filled: PageBits,
    /// Taken up by the present check, and neither named nor read since.
    vouched: PageBits,
    /// How many pages have become owed.
    spoiled: u64,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl<R: LoggedRam> PageTracker<R> {
    /// Protects all memory. Each page that is not empty is then [owed](Self::owed_bitmap).
    pub fn begin(ram: R) -> Result<Self> {
        let none = || PageBits::new(ram.pages());
        let book = Book {
            owed: none(),
            reading: none(),
            unsettled: none(),
            doubted: none(),
            unnamed: none(),
            filled: none(),
            vouched: none(),
            spoiled: 0,
        };
        let touched = Mutex::new(none());
        let tracker = Self {
            sent: Tally::new(ram.pages()),
            ram,
            checking: Mutex::default(),
            waits: Mutex::default(),
            book: book.into(),
            has_read: Condvar::new(),
            waits_ended: 0.into(),
            has_missed: false.into(),
        };
        tracker.in_parts(SCANNED_PAGES, |part| {
            let Scan { written, empty } = tracker.ram.scan(part.clone(), true)?;
            let mut touched = lock(&touched);
            for run in between(&empty, part).chain(written) {
                touched.set_run(run, true);
            }
            Ok(())
        })?;
        let touched = touched.into_inner().unwrap_or_else(PoisonError::into_inner);
        tracker.await_disks(&mut lock(&tracker.waits), &touched);
        lock(&tracker.book).owed = touched;
        Ok(tracker)
    }

    pub fn ram(&self) -> &R {
        &self.ram
    }

    /// For [`Pages::ever_written`](crate::Pages::ever_written), before any page is read.
    pub fn owed_bitmap(&self) -> Vec<u8> {
        lock(&self.book).owed.bitmap()
    }

    pub fn owed_pages(&self) -> u64 {
        lock(&self.book).owed.len()
    }

    /// How many pages a comparison of all memory reads.
    pub fn used_pages(&self) -> u64 {
        let book = lock(&self.book);
        book.filled.len() + book.owed.len()
    }

    /// How often a page has been named that was not owed anyway.
    pub fn spoiled_pages(&self) -> u64 {
        lock(&self.book).spoiled
    }

    /// It equals the destination's own [`Tally::sum`] once that has all that was read.
    pub fn sum(&self) -> u64 {
        self.sent.sum()
    }

    /// Whether the log is known to have missed a write in this move.
    pub fn has_missed(&self) -> bool {
        self.has_missed.load(Relaxed)
    }

    /// The number of the oldest wait for the disks that has not ended. A check leaves out its pages.
    pub fn pending_wait(&self) -> Option<u64> {
        let waits = &mut lock(&self.waits);
        self.end_served_waits(waits);
        waits.front().map(|_| self.waits_ended.load(Relaxed))
    }

    /// See [`Pages::take_dirty`](crate::Pages::take_dirty).
    pub fn take_dirty(&self) -> Result<PageBits> {
        if !self.ram.has_log() {
            self.check()?;
        }
        let waits = &mut lock(&self.waits);
        let mut named = self.scan(true)?;
        self.await_disks(waits, &named);
        self.name(&mut named, DOUBTS_A_READING)?;
        Ok(named)
    }

    /// See [`Devices::take_last_dirty`](crate::Devices::take_last_dirty).
    pub fn take_last_dirty(&self, reading: Reading) -> Result<LastPages> {
        self.ram.save_devices()?;
        {
            let waits = &mut lock(&self.waits);
            while !waits.is_empty() {
                self.end_oldest_wait(waits);
            }
        }
        let must_read_all = !self.ram.has_log() || self.has_missed();
        let found = match reading {
            Reading::Logged if !must_read_all => (0, false),
            Reading::AllFrom(first) if !must_read_all => self.check_but(&|it| it.end <= first)?,
            _ => (self.check()?, true),
        };
        let (missed, is_compared) = match found {
            // A log that has just missed a write must not be relied on for the rest.
            (missed @ 1.., false) => (missed + self.check()?, true),
            found => found,
        };
        let _waits = lock(&self.waits);
        // It protects nothing, so these pages are still dirty if the pause is lifted.
        let mut named = self.scan(false)?;
        self.name(&mut named, usize::MAX)?;
        Ok(LastPages { pages: named.pages().collect(), is_compared, missed })
    }

    /// Whether a page has changed since its last read. None until the last pages have all been read.
    ///
    /// The last scan protects nothing, so the log cannot tell of a second write to one of them.
    pub fn look_again(&self) -> Result<Option<bool>> {
        let _waits = lock(&self.waits);
        let is_unread = |book: &Book| !book.owed.is_empty() || !book.reading.is_empty();
        if is_unread(&lock(&self.book)) {
            return Ok(None);
        }
        let (logged, has_changed) = (Vec::from_iter(self.scan(false)?.pages()), false.into());
        let parts = Vec::from_iter(logged.chunks(COMPARED_PAGES as usize));
        self.ram.spread(parts.len(), &|part| {
            AtomicBool::fetch_or(&has_changed, !self.differing(parts[part])?.is_empty(), Relaxed);
            Ok(())
        })?;
        Ok(Some(has_changed.into_inner()))
    }

    /// See [`Lane::read`](crate::Lane::read).
    pub fn read(&self, pages: &[PageNumber], buffer: &mut [u8]) -> Result<Vec<bool>> {
        if let Some(page) = pages.iter().find(|page| **page >= self.ram.pages()) {
            return Err(MachineError::Invalid(format!("the guest has no page {page}")));
        }
        // The lane of a link that was lost may still be reading one of them.
        let is_busy = |book: &mut Book| pages.iter().any(|page| book.reading.contains(*page));
        let book = self.has_read.wait_while(lock(&self.book), is_busy);
        let mut book = book.unwrap_or_else(PoisonError::into_inner);
        for &page in pages {
            book.reading.set(page, true);
            book.owed.set(page, false);
            book.vouched.set(page, false);
        }
        drop(book);
        let buffer = &mut buffer[..pages.len() * PAGE_BYTES];
        let are_zero = self.ram.read(pages, buffer).map(|()| {
            self.sent.note(pages.iter().copied().zip(buffer.chunks(PAGE_BYTES).map(hash)));
            leave_out_zeros(buffer)
        });
        let mut book = lock(&self.book);
        for (index, &page) in pages.iter().enumerate() {
            book.reading.set(page, false);
            match &are_zero {
                Ok(are_zero) => book.filled.set(page, !are_zero[index]),
                Err(_) => book.owed.set(page, true),
            }
        }
        self.has_read.notify_all();
        are_zero
    }

    /// See [`Devices::check_log`](crate::Devices::check_log).
    pub fn check(&self) -> Result<u64> {
        self.check_but(&|_| false).map(|(missed, _)| missed)
    }

    /// See [`Devices::audit`](crate::Devices::audit).
    pub fn audit(&self) -> Result<u64> {
        let differing = AtomicU64::new(0);
        self.in_parts(COMPARED_PAGES, |part| {
            let pages = self.not_known_as_zeros(part)?;
            differing.fetch_add(self.differing(&pages)?.len() as u64, Relaxed);
            Ok(())
        })?;
        Ok(differing.into_inner())
    }

    /// Returns how many pages the log has missed, and whether it has left out no part.
    ///
    /// It passes over owed pages. They are read later, and no seal comes before that.
    fn check_but(
        &self,
        leaves_out: &(dyn Fn(&Range<PageNumber>) -> bool + Sync),
    ) -> Result<(u64, bool)> {
        let _turn = lock(&self.checking);
        let (suspects, is_whole) = (Mutex::new(PageBits::new(self.ram.pages())), true.into());
        self.in_parts(COMPARED_PAGES, |part| {
            if leaves_out(&part) {
                AtomicBool::store(&is_whole, false, Relaxed);
                return Ok(());
            }
            let mut pages = self.not_known_as_zeros(part)?;
            {
                let Book { owed, reading, unsettled, unnamed, vouched, .. } =
                    &mut *lock(&self.book);
                let excused = [owed, reading, unsettled, unnamed];
                pages.retain(|page| excused.iter().all(|set| !set.contains(*page)));
                pages.iter().for_each(|page| vouched.set(*page, true));
            }
            let differing = self.differing(&pages)?;
            let Book { doubted, vouched, .. } = &mut *lock(&self.book);
            if !doubted.is_empty() {
                let are_alike = pages.iter().filter(|page| differing.binary_search(page).is_err());
                are_alike
                    .filter(|it| vouched.contains(**it))
                    .for_each(|it| doubted.set(*it, false));
            }
            let mut suspects = lock(&suspects);
            differing.into_iter().for_each(|page| suspects.set(page, true));
            Ok(())
        })?;
        let missed = self.judge(&lock(&suspects))?;
        Ok((missed, is_whole.into_inner()))
    }

    /// A page that differs was missed only if no scan has named it since, and the next does not.
    fn judge(&self, suspects: &PageBits) -> Result<u64> {
        let _waits = lock(&self.waits);
        let logged = if suspects.is_empty() { None } else { Some(self.scan(false)?) };
        let Book { doubted, unnamed, vouched, .. } = &mut *lock(&self.book);
        let mut missed = 0;
        for page in suspects.pages() {
            if vouched.contains(page) && !logged.as_ref().is_some_and(|it| it.contains(page)) {
                missed += u64::from(self.ram.has_log() && !doubted.contains(page));
                unnamed.set(page, true);
            }
        }
        vouched.clear();
        self.has_missed.fetch_or(missed > 0, Relaxed);
        Ok(missed)
    }

    /// The pages that have been written or discarded.
    fn scan(&self, protects: bool) -> Result<PageBits> {
        let changed = Mutex::new(PageBits::new(self.ram.pages()));
        self.in_parts(SCANNED_PAGES, |part| {
            let Scan { written, empty } = self.ram.scan(part, protects)?;
            let Book { owed, filled, vouched, .. } = &mut *lock(&self.book);
            let mut changed = lock(&changed);
            written.into_iter().for_each(|run| changed.set_run(run, true));
            for run in empty {
                let discarded = filled.within(run.clone()).filter(|page| !owed.contains(*page));
                discarded.for_each(|page| changed.set(page, true));
                // It may have been written and then discarded, which leaves no trace and no change.
                vouched.set_run(run, false);
            }
            Ok(())
        })?;
        Ok(changed.into_inner().unwrap_or_else(PoisonError::into_inner))
    }

    /// These pages have just been `protected`. They stay unsettled if the disks take long.
    fn await_disks(&self, waits: &mut VecDeque<Wait<R::Requests>>, protected: &PageBits) {
        self.end_served_waits(waits);
        if protected.is_empty() || !self.ram.has_log() {
            return;
        }
        let mut requests = self.ram.disk_requests();
        if self.ram.have_ended(&mut requests, waits.is_empty()) {
            return;
        }
        lock(&self.book).unsettled.set_all(protected, true);
        match waits.get_mut(1) {
            // Whichever of its own requests are still under way are among the later ones.
            Some(second) => {
                second.requests = requests;
                second.pages.set_all(protected, true);
            }
            None => waits.push_back(Wait { requests, pages: protected.clone() }),
        }
    }

    fn end_served_waits(&self, waits: &mut VecDeque<Wait<R::Requests>>) {
        while waits.front_mut().is_some_and(|it| self.ram.have_ended(&mut it.requests, false)) {
            self.end_oldest_wait(waits);
        }
    }

    fn end_oldest_wait(&self, waits: &mut VecDeque<Wait<R::Requests>>) {
        let Book { unsettled, doubted, .. } = &mut *lock(&self.book);
        waits.pop_front().iter().for_each(|wait| doubted.set_all(&wait.pages, true));
        unsettled.clear();
        waits.iter().for_each(|wait| unsettled.set_all(&wait.pages, true));
        self.waits_ended.fetch_add(1, Relaxed);
    }

    /// Adds what comparisons have found, and what `most` of the pages in doubt show. All are then owed.
    fn name(&self, named: &mut PageBits, most: usize) -> Result<()> {
        let (mut due, mut book) = (Vec::new(), lock(&self.book));
        let Book { owed, reading, doubted, unnamed, .. } = &mut *book;
        named.set_all(unnamed, true);
        // These will be read from now on, and so after their wait.
        doubted.set_all(named, false);
        doubted.set_all(owed, false);
        for page in doubted.pages().take(most) {
            if reading.contains(page) { named.set(page, true) } else { due.push(page) }
        }
        drop(book);
        let (parts, found) = (Vec::from_iter(due.chunks(COMPARED_PAGES as usize)), named.into());
        self.ram.spread(parts.len(), &|part| {
            let differing = self.differing(parts[part])?;
            let mut found = lock::<&mut PageBits>(&found);
            differing.into_iter().for_each(|page| found.set(page, true));
            Ok(())
        })?;
        let named = &**lock(&found);
        let Book { owed, doubted, unnamed, vouched, spoiled, .. } = &mut *lock(&self.book);
        due.into_iter().for_each(|page| doubted.set(page, false));
        doubted.set_all(named, false);
        vouched.set_all(named, false);
        unnamed.clear();
        let before = owed.len();
        owed.set_all(named, true);
        *spoiled += owed.len() - before;
        Ok(())
    }

    /// All but those that are empty, and were so when they were last read. Ascending.
    fn not_known_as_zeros(&self, part: Range<PageNumber>) -> Result<Vec<PageNumber>> {
        let empty = self.ram.scan(part.clone(), false)?.empty;
        let mut pages = Vec::from_iter(between(&empty, part).flatten());
        let book = lock(&self.book);
        pages.extend(empty.into_iter().flat_map(|run| book.filled.within(run)));
        drop(book);
        pages.sort_unstable();
        Ok(pages)
    }

    /// Those of the pages that are not as they were last read.
    fn differing(&self, pages: &[PageNumber]) -> Result<Vec<PageNumber>> {
        thread_local!(static BUFFER: RefCell<PageBuffer> = PageBuffer::new(READ_PAGES).into());
        let mut differing = Vec::new();
        for pages in pages.chunks(READ_PAGES) {
            BUFFER.with_borrow_mut(|buffer| {
                let buffer = &mut buffer[..pages.len() * PAGE_BYTES];
                self.ram.read(pages, buffer)?;
                let hashes = pages.iter().zip(buffer.chunks(PAGE_BYTES).map(hash));
                differing.extend(hashes.filter(|it| self.sent.of(*it.0) != it.1).map(|it| it.0));
                Ok::<_, MachineError>(())
            })?;
        }
        Ok(differing)
    }

    fn in_parts(
        &self,
        length: PageNumber,
        work: impl Fn(Range<PageNumber>) -> Result<()> + Sync,
    ) -> Result<()> {
        let pages = self.ram.pages();
        self.ram.spread(pages.div_ceil(length) as usize, &|part| {
            let start = part as PageNumber * length;
            work(start..start + length.min(pages - start))
        })
    }
}

/// What `runs` leave of `whole`.
fn between(
    runs: &[Range<PageNumber>],
    whole: Range<PageNumber>,
) -> impl Iterator<Item = Range<PageNumber>> {
    let starts = [whole.start].into_iter().chain(runs.iter().map(|run| run.end));
    let ends = runs.iter().map(|run| run.start).chain([whole.end]);
    starts.zip(ends).map(|(start, end)| start..end).filter(|run| !run.is_empty())
}

/// Closes the gaps in `buffer`, and returns which pages were zero.
fn leave_out_zeros(buffer: &mut [u8]) -> Vec<bool> {
    let (pages, mut filled) = (buffer.len() / PAGE_BYTES, 0);
    let look = |index: usize| {
        let page = index * PAGE_BYTES..(index + 1) * PAGE_BYTES;
        let is_zero = buffer[page.clone()] == ZEROS;
        if !is_zero && filled < index {
            buffer.copy_within(page, filled * PAGE_BYTES);
        }
        filled += usize::from(!is_zero);
        is_zero
    };
    (0..pages).map(look).collect()
}
