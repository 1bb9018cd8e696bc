//! A set of places on a disk, whose memory is bounded by the disk's size however they are scattered.

use std::collections::BTreeMap;
use std::ops::Range;

use stillpoint_handoff::disks::Extents;

pub const BLOCK_BYTES: u64 = 4096;
const CHUNK_WORDS: u64 = 32;
const CHUNK_BLOCKS: u64 = CHUNK_WORDS * 64;

/// A bit for each block.
type Chunk = [u64; CHUNK_WORDS as usize];
const CLEAR: Chunk = [0; _];
const FULL: Chunk = [u64::MAX; _];

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Blocks {
    /// Where each run of full chunks begins and ends. No two touch.
    full: BTreeMap<u64, u64>,
    /// Those that are neither clear nor full.
    mixed: BTreeMap<u64, Chunk>,
}

impl Blocks {
    /// Adds every block that the bytes touch.
    pub fn insert(&mut self, bytes: Range<u64>) {
        let (mut block, end) = (bytes.start / BLOCK_BYTES, bytes.end.div_ceil(BLOCK_BYTES));
        while block < end {
            let chunk = block / CHUNK_BLOCKS;
            if block % CHUNK_BLOCKS == 0 && chunk < end / CHUNK_BLOCKS {
                self.set(chunk..end / CHUNK_BLOCKS, FULL);
                block = end - end % CHUNK_BLOCKS;
                continue;
            }
            let mut words = CLEAR;
            while block < end.min((chunk + 1) * CHUNK_BLOCKS) {
                let count = (end - block).min(64 - block % 64);
                words[(block / 64 % CHUNK_WORDS) as usize] = ones(count, block % 64);
                block += count;
            }
            self.combine(chunk, &words, |ours, theirs| ours | theirs);
        }
    }

    fn combine(&mut self, chunk: u64, theirs: &Chunk, how: impl Fn(u64, u64) -> u64) {
        let is_full = self.full_run_at(chunk).is_some();
        let ours = self.mixed.get(&chunk).unwrap_or(if is_full { &FULL } else { &CLEAR });
        self.set(chunk..chunk + 1, std::array::from_fn(|at| how(ours[at], theirs[at])));
    }

    fn full_run_at(&self, chunk: u64) -> Option<Range<u64>> {
        let (start, end) = self.full.range(..=chunk).next_back()?;
        (chunk < *end).then_some(*start..*end)
    }

    fn set(&mut self, chunks: Range<u64>, words: Chunk) {
        for edge in [chunks.start, chunks.end] {
            if let Some(run) = self.full_run_at(edge) {
                self.full.extend([(run.start, edge), (edge, run.end)]);
            }
        }
        self.full.extract_if(chunks.clone(), |_, _| true).for_each(drop);
        self.mixed.extract_if(chunks.clone(), |_, _| true).for_each(drop);
        if words == FULL {
            let before = chunks.start.checked_sub(1).and_then(|it| self.full_run_at(it));
            let end = self.full.remove(&chunks.end).unwrap_or(chunks.end);
            self.full.insert(before.unwrap_or(chunks).start, end);
        } else if words != CLEAR {
            self.mixed.extend(chunks.map(|chunk| (chunk, words)));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.full.is_empty() && self.mixed.is_empty()
    }

    pub fn memory_bytes(&self) -> usize {
        self.full.len() * size_of::<[u64; 2]>() + self.mixed.len() * size_of::<Chunk>()
    }

    pub fn bytes(&self) -> u64 {
        let full = self.full.iter().map(|(start, end)| (end - start) * CHUNK_BLOCKS);
        let mixed = self.mixed.values().flatten().map(|word| u64::from(word.count_ones()));
        full.chain(mixed).sum::<u64>() * BLOCK_BYTES
    }

    /// The first from this one on that is not clear.
    fn next_chunk(&self, from: u64) -> Option<(u64, &Chunk)> {
        let later = || self.full.range(from..).next().map(|(start, _)| *start);
        let full = self.full_run_at(from).map(|_| from).or_else(later).map(|it| (it, &FULL));
        let mixed = self.mixed.range(from..).next().map(|(chunk, words)| (*chunk, words));
        full.into_iter().chain(mixed).min_by_key(|(chunk, _)| *chunk)
    }

    /// In bytes, ascending. None has more than 64 blocks.
    pub fn runs_from(&self, byte: u64) -> impl Iterator<Item = Range<u64>> {
        let first = self.next_chunk(byte / BLOCK_BYTES / CHUNK_BLOCKS);
        let chunks = std::iter::successors(first, |(chunk, _)| self.next_chunk(chunk + 1));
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
        other.full.iter().for_each(|(start, end)| self.set(*start..*end, FULL));
        for (chunk, words) in &other.mixed {
            self.combine(*chunk, words, |ours, theirs| ours | theirs);
        }
    }

    fn remove(&mut self, other: &Self) {
        other.full.iter().for_each(|(start, end)| self.set(*start..*end, CLEAR));
        for (chunk, words) in &other.mixed {
            self.combine(*chunk, words, |ours, theirs| ours & !theirs);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    fn blocks_of(bytes: Range<u64>) -> Blocks {
        let mut blocks = Blocks::default();
        blocks.insert(bytes);
        blocks
    }

    #[test]
    fn terabytes_in_long_runs_take_next_to_no_memory() {
        let all = blocks_of(BLOCK_BYTES..(4 << 40) - BLOCK_BYTES);
        let (mut owed, sent) = (all.clone(), blocks_of((1 << 40) + BLOCK_BYTES..2 << 40));
        owed.remove(&sent);
        assert_eq!(owed.bytes(), (3 << 40) - BLOCK_BYTES);
        assert!(owed.memory_bytes() < 1024);
        owed.add(&sent);
        assert_eq!(owed, all);
    }

    /// See `journal/bugs/large-local-disks-move-outgrows-its-memory.md`.
    #[test]
    #[should_panic(expected = "no host has set that aside")]
    fn writes_that_are_strewn_over_a_terabyte_take_little_memory() {
        let mut written = Blocks::default();
        (0..1 << 40).step_by(8 << 20).for_each(|at| written.insert(at..at + 1));
        assert!(written.memory_bytes() < 8 << 20, "no host has set that aside");
    }

    proptest! {
        #[test]
        fn long_runs_are_cut_and_joined_as_sets_are(
            changes in prop::collection::vec((any::<bool>(), 0..40u64, 1..24u64), 0..12),
            from in 0..64u64,
        ) {
            const HALF: u64 = CHUNK_BLOCKS * BLOCK_BYTES / 2;
            let (mut blocks, mut model) = (Blocks::default(), 0);
            for (adds, start, count) in changes {
                let change = blocks_of(start * HALF..(start + count) * HALF);
                if adds {
                    blocks.add(&change);
                    model |= ones(count, start);
                } else {
                    blocks.remove(&change);
                    model &= !ones(count, start);
                }
            }
            let halves = Vec::from_iter((0..64).filter(|it| model >> it & 1 == 1).map(|it| it * HALF));
            let listed = blocks.runs_from(from * HALF).map(|it| it.start).filter(|it| it % HALF == 0);
            prop_assert!(listed.eq(halves.iter().copied().filter(|it| *it >= from * HALF)));
            prop_assert_eq!(blocks.bytes(), halves.len() as u64 * HALF);
            let mut same = Blocks::default();
            halves.iter().rev().for_each(|at| same.insert(*at..at + HALF));
            prop_assert_eq!(blocks, same);
        }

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
