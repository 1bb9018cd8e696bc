//! What has been sent or stored of each page of RAM.

use std::sync::LazyLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use twox_hash::XxHash3_64;

use crate::checksum::mix;
use crate::{PAGE_BYTES, PageNumber};

pub static ZEROS: [u8; PAGE_BYTES] = [0; PAGE_BYTES];
static HASH_OF_ZEROS: LazyLock<u64> = LazyLock::new(|| XxHash3_64::oneshot(&ZEROS));

/// Zeros hash to 0, so that a tally takes no memory for them. A source of 0.5.1 hashes alike.
pub fn hash(page: &[u8]) -> u64 {
    if page == ZEROS { 0 } else { XxHash3_64::oneshot(page) ^ *HASH_OF_ZEROS }
}

/// The [`hash`] of each page's latest version. One thread at a time may note a page.
pub struct Tally {
    hashes: Vec<AtomicU64>,
    sum: AtomicU64,
}

impl Tally {
    pub fn new(pages: PageNumber) -> Self {
        let hashes = vec![0; pages as usize];
        Self { hashes: hashes.into_iter().map(AtomicU64::new).collect(), sum: 0.into() }
    }

    pub fn of(&self, page: PageNumber) -> u64 {
        self.hashes[page as usize].load(Relaxed)
    }

    /// Takes pages with their hashes.
    pub fn note(&self, pages: impl IntoIterator<Item = (PageNumber, u64)>) {
        let mut change = 0u64;
        for (page, hash) in pages {
            let step = hash.wrapping_sub(self.of(page));
            if step != 0 {
                self.hashes[page as usize].store(hash, Relaxed);
                change = change.wrapping_add(step.wrapping_mul(mix(page.into()) | 1));
            }
        }
        self.sum.fetch_add(change, Relaxed);
    }

    /// It depends on where each page is, and not on its earlier versions or the order of noting.
    pub fn sum(&self) -> u64 {
        self.sum.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sum_shows_a_stale_a_missing_and_a_misplaced_page() {
        let sum = |pages: &[(PageNumber, u8)]| {
            let tally = Tally::new(4);
            tally.note(pages.iter().map(|(page, byte)| (*page, hash(&[*byte; PAGE_BYTES]))));
            tally.sum()
        };
        let right = sum(&[(0, 1), (1, 2)]);
        assert_eq!(right, sum(&[(1, 9), (2, 9), (1, 2), (0, 1), (2, 0)]));
        for wrong in [&[(0, 1), (1, 2), (1, 9)][..], &[(0, 1)], &[(0, 2), (1, 1)]] {
            assert_ne!(right, sum(wrong));
        }
    }
}
