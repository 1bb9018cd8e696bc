//! Guest memory. Every change goes through a [`Writer`], which keeps the checksum current.

mod backing;
mod bitmap;
mod checksum;
pub mod words;

use std::io;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use stillpoint_machine::PageNumber;
use stillpoint_machine::checksum::Formula;
pub use stillpoint_machine::checksum::PAGE_WORDS;

use self::backing::Backing;
use self::bitmap::{Bitmap, DirtyLog};
use self::checksum::{Change, RunningChecksum};
use self::words::{Words, load_words, store_words};
use crate::threads::for_each_chunk;

/// Enough to reach the memory bus's limit.
pub const SWEEP_THREADS: usize = 16;

pub struct Memory {
    words: Words,
    pages: PageNumber,
    checksum: RunningChecksum,
    /// A writer owns a page while it replaces words, or two could both take out the same old hash.
    claimed: Bitmap,
    /// The others are known to be zero, so their first writer need not read them.
    ever_written: Bitmap,
    backing: Backing,
    pub dirty: DirtyLog,
}

impl Memory {
    pub fn new(pages: PageNumber) -> io::Result<Self> {
        let words = Words::zeroed(pages as usize * PAGE_WORDS)?;
        words.prefer_huge_pages();
        Ok(Self {
            words,
            pages,
            checksum: RunningChecksum::default(),
            claimed: Bitmap::new(pages)?,
            ever_written: Bitmap::new(pages)?,
            backing: Backing::new(pages)?,
            dirty: DirtyLog::new(pages)?,
        })
    }

    pub fn pages(&self) -> PageNumber {
        self.pages
    }

    /// For reading. A page that is being written may be torn, and is then marked dirty afterwards.
    pub fn page(&self, page: PageNumber) -> &[AtomicU64] {
        &self.words[page as usize * PAGE_WORDS..][..PAGE_WORDS]
    }

    pub fn was_ever_written(&self, page: PageNumber) -> bool {
        self.ever_written.get(page)
    }

    /// A bit for each page that may not be zero. A write sets it before the dirty log shows it.
    pub fn ever_written(&self) -> Vec<u8> {
        self.ever_written.to_bytes()
    }

    pub fn writer(&self) -> Writer<'_> {
        Writer { memory: self, change: Change::default(), scratch: [0; PAGE_WORDS] }
    }

    /// Frees the pages of a copy that has ended. The checksum is not kept.
    pub fn discard(&self) {
        self.words.discard();
    }

    /// Exact when no writer is alive.
    pub fn running_checksum(&self) -> u64 {
        self.checksum.by(self.formula())
    }

    /// The same by the second formula, which sees swaps that the first misses.
    pub fn second_checksum(&self) -> u64 {
        self.checksum.by(Formula::Second)
    }

    pub fn formula(&self) -> Formula {
        self.checksum.formula()
    }

    /// Memory is summed by every formula until it is told its own, which it then keeps.
    pub fn adopt_formula(&self, formula: Formula) {
        self.checksum.settle_on(formula);
    }

    /// Whether memory sums to `checksum`, by its own formula or else by one that it then adopts.
    pub fn adopt_formula_of(&self, checksum: u64) -> bool {
        let fits =
            |it: &Formula| self.checksum.may_be_own(*it) && self.checksum.by(*it) == checksum;
        let found = self.checksum.formulas().rfind(fits);
        found.inspect(|formula| self.adopt_formula(*formula)).is_some()
    }

    /// Reads every page, and trusts nothing that the writers kept.
    pub fn recompute_checksum(&self) -> u64 {
        let (total, formula) = (AtomicU64::new(0), self.formula());
        for_each_chunk(self.pages, SWEEP_THREADS, |chunk| {
            let mut words = [0; PAGE_WORDS];
            let sums = chunk.map(|page| {
                load_words(self.page(page), &mut words);
                formula.of_words(page, 0, &words)
            });
            total.fetch_add(sums.fold(0, u64::wrapping_add), Relaxed);
        });
        total.into_inner()
    }
}

/// Changes memory, and adds its changes to the checksum when it is dropped.
pub struct Writer<'a> {
    memory: &'a Memory,
    change: Change,
    scratch: [u64; PAGE_WORDS],
}

impl Writer<'_> {
    pub fn is_clean(&self, page: PageNumber) -> bool {
        !self.memory.dirty.is_dirty(page)
    }

    /// A guest's write: lets `edit` change some `words` of a page, then marks it. Does nothing and
    /// returns false if another writer has the page.
    pub fn try_write(
        &mut self,
        page: PageNumber,
        words: Range<usize>,
        edit: impl FnOnce(&mut [u64]),
    ) -> bool {
        if self.memory.claimed.set(page) {
            return false;
        }
        self.edit_and_release(page, words, edit);
        self.memory.dirty.mark(page);
        true
    }

    /// Puts a whole page in place before the guest runs, without marking it.
    pub fn place(&mut self, page: PageNumber, edit: impl FnOnce(&mut [u64])) {
        // Only a lane that its daemon has given up on can have the page, and it never waits.
        while self.memory.claimed.set(page) {
            std::thread::yield_now();
        }
        self.edit_and_release(page, 0..PAGE_WORDS, edit);
    }

    fn edit_and_release(
        &mut self,
        page: PageNumber,
        words: Range<usize>,
        edit: impl FnOnce(&mut [u64]),
    ) {
        let (memory, offset) = (self.memory, words.start);
        let (target, scratch) = (&memory.page(page)[words.clone()], &mut self.scratch[words]);
        if memory.ever_written.get(page) {
            load_words(target, scratch);
            self.change.count(&memory.checksum, u64::wrapping_sub, page, offset, scratch);
        } else {
            memory.ever_written.set(page);
            scratch.fill(0);
        }
        edit(scratch);
        store_words(scratch, target);
        self.change.count(&memory.checksum, u64::wrapping_add, page, offset, scratch);
        memory.claimed.clear(page);
    }
}

impl Drop for Writer<'_> {
    fn drop(&mut self) {
        self.memory.checksum.apply(&self.change);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_tells_which_pages_were_ever_written() {
        let memory = Memory::new(70).unwrap();
        memory.writer().place(1, |words| words[0] = 7);
        memory.writer().try_write(64, 0..1, |words| words[0] = 7);
        memory.dirty.take();
        assert_eq!(memory.ever_written(), [2, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0]);
    }

    #[test]
    fn a_write_that_a_copy_overtakes_is_still_marked() {
        let memory = Memory::new(1).unwrap();
        let mut copied = 0;
        memory.writer().try_write(0, 0..1, |words| {
            memory.dirty.take();
            copied = memory.page(0)[0].load(Relaxed);
            words[0] = 7;
        });
        assert_eq!(copied, 0);
        assert!(memory.dirty.is_dirty(0));
    }
}
