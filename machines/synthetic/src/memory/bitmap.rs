//! One atomic bit for each page, and the dirty log that is made of them.

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Release};

use stillpoint_machine::PageNumber;
use stillpoint_supervisor::protocol::{DirtyWord, set_bits};

use super::words::Words;

pub struct Bitmap(Words);

impl Bitmap {
    pub fn new(bits: u32) -> io::Result<Self> {
        Words::zeroed(bits.div_ceil(64) as usize).map(Self)
    }

    fn locate(&self, bit: u32) -> (&AtomicU64, u64) {
        (&self.0[bit as usize / 64], 1 << (bit % 64))
    }

    pub fn get(&self, bit: u32) -> bool {
        let (word, mask) = self.locate(bit);
        word.load(Acquire) & mask != 0
    }

    /// Returns whether it was set before.
    pub fn set(&self, bit: u32) -> bool {
        let (word, mask) = self.locate(bit);
        word.fetch_or(mask, AcqRel) & mask != 0
    }

    pub fn clear(&self, bit: u32) {
        let (word, mask) = self.locate(bit);
        word.fetch_and(!mask, Release);
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        self.0
            .iter()
            .map(|word| word.load(Acquire).to_le_bytes())
            .collect::<Vec<_>>()
            .into_flattened()
    }

    fn take_word(&self, index: u32) -> u64 {
        let word = &self.0[index as usize];
        if word.load(Acquire) == 0 { 0 } else { word.swap(0, AcqRel) }
    }
}

/// Stands in for the hardware's log. Writers write, then mark; the engine clears, then copies. So a
/// write is either in the copy or still marked.
pub struct DirtyLog {
    pages: Bitmap,
    /// A bit for each word of `pages`, so that clean memory costs one load for each 16 MiB.
    summary: Bitmap,
}

impl DirtyLog {
    pub fn new(pages: PageNumber) -> io::Result<Self> {
        Ok(Self { pages: Bitmap::new(pages)?, summary: Bitmap::new(pages.div_ceil(64))? })
    }

    pub fn is_dirty(&self, page: PageNumber) -> bool {
        self.pages.get(page)
    }

    /// Always writes the bit, even one that is set: that is what orders the page's data before a
    /// later [`take`](Self::take).
    pub fn mark(&self, page: PageNumber) {
        if !self.pages.set(page) {
            self.summary.set(page / 64);
        }
    }

    /// Clears the log. A mark that is still under way shows in this call or in the next.
    pub fn take(&self) -> Vec<DirtyWord> {
        (0..self.summary.0.len() as u32)
            .flat_map(|at| set_bits(self.summary.take_word(at)).map(move |bit| at * 64 + bit))
            .map(|index| DirtyWord(index * 64, self.pages.take_word(index)))
            .filter(|DirtyWord(_, bits)| *bits != 0)
            .collect()
    }
}
