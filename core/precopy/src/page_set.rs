//! A set of pages whose operations cost time in proportion to the pages they touch.

use crate::Page;

/// A bitmap under a tree of summaries, so finding a member never scans empty memory.
#[derive(Clone, Debug)]
pub struct PageSet {
    /// Level 0 has a bit for each page. Each further level has a bit for each word of the one
    /// below, set if that word is not zero. The last level is one word.
    levels: Vec<Vec<u64>>,
    len: u32,
}

impl PageSet {
    /// Can hold the pages below `pages`.
    pub fn empty(pages: u32) -> Self {
        let mut levels = vec![vec![0; pages.div_ceil(64).max(1) as usize]];
        while let words @ 2.. = levels[levels.len() - 1].len() {
            levels.push(vec![0; words.div_ceil(64)]);
        }
        Self { levels, len: 0 }
    }

    pub fn full(pages: u32) -> Self {
        let mut set = Self::empty(pages);
        let mut bits = pages as usize;
        for level in &mut set.levels {
            level[..bits / 64].fill(u64::MAX);
            if !bits.is_multiple_of(64) {
                level[bits / 64] = (1 << (bits % 64)) - 1;
            }
            bits = bits.div_ceil(64);
        }
        set.len = pages;
        set
    }

    /// Those whose bit is set, the lowest first. Pages past the `bitmap`'s end are members.
    pub fn from_bitmap(pages: u32, bitmap: &[u8]) -> Self {
        let mut set = Self::full(pages);
        for (word, bytes) in set.levels[0].iter_mut().zip(bitmap.as_chunks().0) {
            *word &= u64::from_le_bytes(*bytes);
        }
        set.len = set.levels[0].iter().map(|word| word.count_ones()).sum();
        for level in 1..set.levels.len() {
            let summary = |words: &[u64]| {
                words.iter().rfold(0, |bits, word| bits << 1 | u64::from(*word != 0))
            };
            set.levels[level] = set.levels[level - 1].chunks(64).map(summary).collect();
        }
        set
    }

    pub fn len(&self) -> u32 {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn contains(&self, page: Page) -> bool {
        self.levels[0][page as usize / 64] >> (page % 64) & 1 == 1
    }

    /// Returns whether the page is new to the set.
    pub fn insert(&mut self, page: Page) -> bool {
        if self.contains(page) {
            return false;
        }
        self.len += 1;
        self.flip(page);
        true
    }

    /// Returns whether the page was in the set.
    pub fn remove(&mut self, page: Page) -> bool {
        if !self.contains(page) {
            return false;
        }
        self.len -= 1;
        self.flip(page);
        true
    }

    /// Moves the lowest pages to `taken`, until that holds `most` or the set is empty.
    pub fn drain_into(&mut self, taken: &mut Vec<Page>, most: usize) {
        while taken.len() < most && !self.is_empty() {
            let lowest_below = |index: usize, level: &Vec<u64>| {
                index * 64 + level[index].trailing_zeros() as usize
            };
            let word = self.levels[1..].iter().rev().fold(0, lowest_below);
            while taken.len() < most && self.levels[0][word] != 0 {
                let page = lowest_below(word, &self.levels[0]) as Page;
                self.remove(page);
                taken.push(page);
            }
        }
    }

    /// Flips the page's bit, and the summary of each word that becomes or stops being zero.
    fn flip(&mut self, page: Page) {
        let mut index = page as usize;
        for level in &mut self.levels {
            let (word, bit) = (&mut level[index / 64], 1 << (index % 64));
            *word ^= bit;
            if *word & !bit != 0 {
                break;
            }
            index /= 64;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_full_set_drains_every_page_once_at_any_size() {
        for pages in [0, 1, 63, 64, 65, 4095, 4096, 4097, 262_144, 262_145] {
            let (mut set, mut taken) = (PageSet::full(pages), Vec::new());
            set.drain_into(&mut taken, usize::MAX);
            assert!(taken.into_iter().eq(0..pages), "{pages} pages");
        }
    }

    proptest! {
        #[test]
        fn behaves_like_an_ordered_set(
            pages in 1u32..600_000,
            steps in prop::collection::vec((0u8..4, any::<u32>()), 0..300),
        ) {
            let (mut set, mut model) = (PageSet::empty(pages), BTreeSet::new());
            for (action, number) in steps {
                // Half of the pages are neighbours, so that words fill and empty.
                let page = if number % 2 == 0 { number % pages } else { number % pages.min(130) };
                match action {
                    0 | 1 => prop_assert_eq!(set.insert(page), model.insert(page)),
                    2 => prop_assert_eq!(set.remove(page), model.remove(&page)),
                    _ => {
                        let (most, mut taken) = (number as usize % 3, Vec::new());
                        set.drain_into(&mut taken, most);
                        let lowest: Vec<_> = (0..most).filter_map(|_| model.pop_first()).collect();
                        prop_assert_eq!(taken, lowest);
                    }
                }
                prop_assert_eq!(set.len() as usize, model.len());
            }
        }
    }
}
