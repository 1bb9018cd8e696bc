//! A set of places on a disk, whose memory is bounded by the disk's size however they are scattered.

use std::collections::BTreeMap;
use std::ops::Range;

use stillpoint_handoff::disks::Extents;

pub const BLOCK_BYTES: u64 = 4096;
const CHUNK_WORDS: u64 = 32;

/// A bit for each block. No chunk is all clear.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Blocks(BTreeMap<u64, [u64; CHUNK_WORDS as usize]>);

impl Blocks {
    /// Adds every block that the bytes touch.
    pub fn insert(&mut self, bytes: Range<u64>) {
        let (mut block, end) = (bytes.start / BLOCK_BYTES, bytes.end.div_ceil(BLOCK_BYTES));
        while block < end {
            let (word, bit) = (block / 64, block % 64);
            let count = (end - block).min(64 - bit);
            let chunk = self.0.entry(word / CHUNK_WORDS).or_default();
            chunk[(word % CHUNK_WORDS) as usize] |= ones(count, bit);
            block += count;
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn bytes(&self) -> u64 {
        self.0.values().flatten().map(|word| u64::from(word.count_ones()) * BLOCK_BYTES).sum()
    }

    /// In bytes, ascending. None has more than 64 blocks.
    pub fn runs_from(&self, byte: u64) -> impl Iterator<Item = Range<u64>> {
        let chunks = self.0.range(byte / BLOCK_BYTES / 64 / CHUNK_WORDS..);
        let words = chunks.flat_map(|(chunk, words)| (chunk * CHUNK_WORDS..).zip(*words));
        let runs = words.flat_map(|(word, mut bits)| {
            std::iter::from_fn(move || {
                let bit = u64::from(std::num::NonZero::new(bits)?.trailing_zeros());
                let count = u64::from((bits >> bit).trailing_ones());
                bits &= !ones(count, bit);
                let first = word * 64 + bit;
                Some(first * BLOCK_BYTES..(first + count) * BLOCK_BYTES)
            })
        });
        runs.filter(move |run| run.end > byte)
    }
}

fn ones(count: u64, from: u64) -> u64 {
    (u64::MAX >> (64 - count)) << from
}

impl Extents for Blocks {
    fn add(&mut self, other: &Self) {
        for (chunk, theirs) in &other.0 {
            let ours = self.0.entry(*chunk).or_default();
            ours.iter_mut().zip(theirs).for_each(|(ours, theirs)| *ours |= theirs);
        }
    }

    fn remove(&mut self, other: &Self) {
        for (chunk, theirs) in &other.0 {
            let Some(ours) = self.0.get_mut(chunk) else { continue };
            ours.iter_mut().zip(theirs).for_each(|(ours, theirs)| *ours &= !theirs);
            if ours.iter().all(|word| *word == 0) {
                self.0.remove(chunk);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_is_the_set_of_the_blocks_that_were_touched(
            changes in prop::collection::vec((any::<bool>(), 0..40u64 << 20, 1..9u64 << 20), 0..12),
        ) {
            let (mut blocks, mut model) = (Blocks::default(), BTreeSet::new());
            for (adds, start, length) in changes {
                let mut change = Blocks::default();
                change.insert(start..start + length);
                let touched = start / BLOCK_BYTES..=(start + length - 1) / BLOCK_BYTES;
                if adds {
                    blocks.add(&change);
                    model.extend(touched);
                } else {
                    blocks.remove(&change);
                    model.retain(|block| !touched.contains(block));
                }
            }
            let listed = blocks.runs_from(0).flat_map(|it| it.start / BLOCK_BYTES..it.end / BLOCK_BYTES);
            prop_assert!(listed.eq(model.iter().copied()));
            prop_assert_eq!(blocks.bytes(), model.len() as u64 * BLOCK_BYTES);
            prop_assert_eq!(blocks.is_empty(), model.is_empty());
        }
    }
}
