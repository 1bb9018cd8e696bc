//! Finds out how much a guest writes during the first pass, of which QEMU says nothing.
//!
//! It hashes one page from each equal part of RAM, again and again. A write that changes no byte
//! escapes it, so QEMU's log has the last word.

use std::hash::{BuildHasher, RandomState};
use std::io;

use stillpoint_machine::{PAGE_BYTES, Sample};

use crate::tally::hash;

const PAGES: u64 = 1024;
const PAGE: u64 = PAGE_BYTES as u64;

pub struct Sampler<Read> {
    read: Read,
    /// The offset and hash of each page that has not changed yet.
    unchanged: Vec<(u64, u64)>,
    sample: Sample,
}

impl<Read: Fn(u64, &mut [u8]) -> io::Result<()>> Sampler<Read> {
    pub fn new(memory_bytes: u64, read: Read) -> io::Result<Self> {
        let (pages, dice) = ((memory_bytes / PAGE / PAGES).max(1), RandomState::new());
        let sample = Sample { unit_bytes: pages * PAGE, ..Sample::default() };
        let mut sampler = Self { read, unchanged: Vec::new(), sample };
        for part in 0..memory_bytes / sample.unit_bytes {
            let offset = (part * pages + dice.hash_one(part) % pages) * PAGE;
            let hash = sampler.hash_at(offset)?;
            sampler.sample.filled_bytes += sample.unit_bytes * u64::from(hash != 0);
            sampler.unchanged.push((offset, hash));
        }
        Ok(sampler)
    }

    pub fn look(&mut self) -> io::Result<Sample> {
        for (offset, before) in std::mem::take(&mut self.unchanged) {
            match self.hash_at(offset)? {
                // Zeros cost the link nothing.
                hash if hash == before || hash == 0 => self.unchanged.push((offset, hash)),
                _ => self.sample.written_bytes += self.sample.unit_bytes,
            }
        }
        Ok(self.sample)
    }

    fn hash_at(&self, offset: u64) -> io::Result<u64> {
        let mut page = [0; PAGE_BYTES];
        (self.read)(offset, &mut page).map(|()| hash(&page))
    }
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
            sampler.look().map(|it| (it.written_bytes / MIB, it.filled_bytes / MIB)).unwrap()
        };
        assert_eq!(after(0, 1), (0, 32));
        assert_eq!([after(8 * MIB, 2), after(8 * MIB, 3)], [(8, 32); 2]);
        assert_eq!(after(16 * MIB, 0), (8, 32), "they have become zeros");
    }
}
