//! A set of pages, as a bit for each.

use std::ops::Range;

use crate::PageNumber;

#[derive(Clone, Debug)]
pub struct PageBits {
    words: Vec<u64>,
    len: u64,
}

/// The words that hold these pages, each with their bits.
fn masks(pages: Range<PageNumber>) -> impl Iterator<Item = (usize, u64)> {
    let (start, end) = (pages.start as usize, pages.end as usize);
    (start / 64..end.div_ceil(64)).map(move |index| {
        let (from, to) = (start.saturating_sub(index * 64), (end - index * 64).min(64));
        (index, u64::MAX << from & u64::MAX >> (64 - to))
    })
}

fn pages_in(index: usize, mut word: u64) -> impl Iterator<Item = PageNumber> {
    (0..word.count_ones()).map(move |_| {
        let bit = word.trailing_zeros();
        word &= word - 1;
        index as PageNumber * 64 + bit
    })
}

impl PageBits {
    pub(super) fn new(pages: PageNumber) -> Self {
        Self { words: vec![0; pages.div_ceil(64) as usize], len: 0 }
    }

    pub fn len(&self) -> u64 {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn contains(&self, page: PageNumber) -> bool {
        self.words[page as usize / 64] >> (page % 64) & 1 != 0
    }

    /// Ascending.
    pub fn pages(&self) -> impl Iterator<Item = PageNumber> {
        self.words().flat_map(|(first, word)| pages_in(first as usize / 64, word))
    }

    /// The first of 64 pages and a bit for each, wherever any is set.
    pub fn words(&self) -> impl Iterator<Item = (PageNumber, u64)> {
        let words = if self.is_empty() { &[] } else { &self.words[..] };
        (0..).step_by(64).zip(words.iter().copied()).filter(|(_, word)| *word != 0)
    }

    pub(super) fn within(&self, pages: Range<PageNumber>) -> impl Iterator<Item = PageNumber> {
        masks(pages).flat_map(|(index, mask)| pages_in(index, self.words[index] & mask))
    }

    pub(super) fn bitmap(&self) -> Vec<u8> {
        self.words.iter().flat_map(|word| word.to_le_bytes()).collect()
    }

    pub(super) fn set(&mut self, page: PageNumber, is_in: bool) {
        self.change(page as usize / 64, 1 << (page % 64), is_in);
    }

    pub(super) fn set_run(&mut self, pages: Range<PageNumber>, is_in: bool) {
        if is_in || !self.is_empty() {
            masks(pages).for_each(|(index, mask)| self.change(index, mask, is_in));
        }
    }

    pub(super) fn set_all(&mut self, pages: &Self, is_in: bool) {
        if is_in || !self.is_empty() {
            pages.words().for_each(|(first, mask)| self.change(first as usize / 64, mask, is_in));
        }
    }

    pub(super) fn clear(&mut self) {
        if !self.is_empty() {
            (self.words, self.len) = (vec![0; self.words.len()], 0);
        }
    }

    /// A word that stays zero is not written, and so takes no memory.
    fn change(&mut self, index: usize, mask: u64, is_in: bool) {
        let before = self.words[index];
        let after = if is_in { before | mask } else { before & !mask };
        if after != before {
            self.words[index] = after;
            self.len = self.len + u64::from(after.count_ones()) - u64::from(before.count_ones());
        }
    }
}
