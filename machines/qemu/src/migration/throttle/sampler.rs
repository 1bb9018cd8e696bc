//! Finds out how much a guest writes during a pass, of which QEMU says nothing until its end.
//!
//! It hashes one page from each equal part of RAM, again and again. A write that changes no byte
//! escapes it, so QEMU's log has the last word.

use std::hash::{BuildHasher, RandomState};
use std::io;
use std::time::Duration;

use stillpoint_machine::{PAGE_BYTES, Sample};

use crate::stream::tally::hash;

const PAGES: u64 = 1024;
const PAGE: u64 = PAGE_BYTES as u64;
/// An idle guest goes on changing a few of them. Fewer than the first number count as that many.
const FEW_PAGES: (usize, usize) = (4, 16);
/// A lull follows an equal time in which so many times as many pages had their last change.
const FALLS_BY: usize = 6;

struct Page {
    offset: u64,
    hash: u64,
    /// For how long the guest had run at its last change.
    changed_at: Option<Duration>,
}

pub struct Sampler<Read> {
    read: Read,
    pages: Vec<Page>,
    lull_since: Option<Duration>,
    sample: Sample,
}

impl<Read: Fn(u64, &mut [u8]) -> io::Result<()>> Sampler<Read> {
    pub fn new(memory_bytes: u64, read: Read) -> io::Result<Self> {
        let (pages, dice) = ((memory_bytes / PAGE / PAGES).max(1), RandomState::new());
        let sample = Sample { unit_bytes: pages * PAGE, ..Sample::default() };
        let mut sampler = Self { read, pages: Vec::new(), lull_since: None, sample };
        for part in 0..memory_bytes / sample.unit_bytes {
            let offset = (part * pages + dice.hash_one(part) % pages) * PAGE;
            let hash = sampler.hash_at(offset)?;
            sampler.sample.filled_bytes += sample.unit_bytes * u64::from(hash != 0);
            sampler.pages.push(Page { offset, hash, changed_at: None });
        }
        Ok(sampler)
    }

    /// `ran` says for how long the guest has run.
    pub fn look(&mut self, ran: impl FnOnce() -> Duration) -> io::Result<Sample> {
        let hashes = self.pages.iter().map(|page| self.hash_at(page.offset));
        let (hashes, ran) = (hashes.collect::<io::Result<Vec<_>>>()?, ran());
        for (page, hash) in self.pages.iter_mut().zip(hashes) {
            // Zeros cost the link nothing.
            if std::mem::replace(&mut page.hash, hash) != hash && hash != 0 {
                page.changed_at = Some(ran);
            }
        }
        let mut changes = Vec::from_iter(self.pages.iter().filter_map(|page| page.changed_at));
        changes.sort_by(|one, other| other.cmp(one));
        self.lull_since = start_of_lull(&changes, ran).or(self.lull_since);
        let bytes = |pages: usize| pages as u64 * self.sample.unit_bytes;
        let lull_bytes =
            self.lull_since.map(|since| bytes(changes.partition_point(|at| *at > since)));
        Ok(Sample { ran, written_bytes: bytes(changes.len()), lull_bytes, ..self.sample })
    }

    fn hash_at(&self, offset: u64) -> io::Result<u64> {
        let mut page = [0; PAGE_BYTES];
        (self.read)(offset, &mut page).map(|()| hash(&page))
    }
}

/// `changes` are each page's last, latest first. So a guest that goes on writing the same pages has
/// no lull, although it spoils no more.
fn start_of_lull(changes: &[Duration], now: Duration) -> Option<Duration> {
    (0..=FEW_PAGES.1).find_map(|few| {
        let (since, many) = (*changes.get(few)?, FALLS_BY * few.max(FEW_PAGES.0));
        (since - *changes.get(few + many)? < now.saturating_sub(since)).then_some(since)
    })
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn a_page_counts_once_however_often_it_is_written() {
        const MIB: u64 = 1 << 20;
        let (written, version) = (Cell::new(0), Cell::new(1));
        let read = |offset, page: &mut [u8]| {
            page[100] =
                if offset < written.get() { version.get() } else { (offset < 32 * MIB).into() };
            Ok(())
        };
        let mut sampler = Sampler::new(64 * MIB, read).unwrap();
        let mut after = |bytes, times| {
            written.set(bytes);
            version.set(times);
            sampler
                .look(Duration::default)
                .map(|it| (it.written_bytes / MIB, it.filled_bytes / MIB))
                .unwrap()
        };
        assert_eq!(after(0, 1), (0, 32));
        assert_eq!([after(8 * MIB, 2), after(8 * MIB, 3)], [(8, 32); 2]);
        assert_eq!(after(16 * MIB, 0), (8, 32), "they have become zeros");
    }

    #[test]
    fn only_a_guest_that_has_all_but_stopped_writing_has_a_lull() {
        let versions = vec![Cell::new(1u64); PAGES as usize];
        let read = |offset, page: &mut [u8]| {
            page[..8].copy_from_slice(&versions[(offset / PAGE) as usize].get().to_le_bytes());
            Ok(())
        };
        let (mut sampler, mut looks) = (Sampler::new(PAGES * PAGE, read).unwrap(), 0usize);
        // At each look it has written so many more pages of its working set.
        let mut lull_after = |times: usize, pages: usize, working_set: usize| {
            let look = |_| {
                looks += 1;
                for version in (0..pages).map(|it| &versions[(looks * pages + it) % working_set]) {
                    version.set(version.get() + 1);
                }
                let sample = sampler.look(|| Duration::from_millis(looks as u64)).unwrap();
                sample.lull_bytes.map(|bytes| bytes / PAGE)
            };
            Vec::from_iter((0..times).map(look))
        };
        assert_eq!(lull_after(30, 10, 100), [None; 30], "it writes what it has spoiled");
        let idle = lull_after(10, 3, 3);
        assert_eq!((idle[0], idle[9]), (None, Some(3)));
        assert_eq!(lull_after(10, 10, 100)[9], Some(100));
    }
}
