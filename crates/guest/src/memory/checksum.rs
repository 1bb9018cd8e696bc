//! The checksum of memory: the wrapping sum of a hash of each 8-byte word and its address.
//!
//! A sum can be kept current by any number of writers, in any order, at the cost of the words they
//! change. A zero word hashes to 0, so untouched memory costs nothing. At one address no two values
//! hash alike, so a single wrong word always shows. It guards against faults, not against forgers.

use stillpoint_machine::{PAGE_BYTES, PageNumber};

pub const PAGE_WORDS: usize = PAGE_BYTES / 8;

/// Even, so that every key stays odd.
const KEY_STEP: u64 = 0x3c6e_f372_fe94_f82a;

/// SplitMix64's output function, a bijection that looks random.
#[inline]
pub fn mix(x: u64) -> u64 {
    let x = x.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}

/// What `words` add to the checksum when they lie in `page`, from word `offset` on.
#[multiversion::multiversion(targets("x86_64+avx512f+avx512dq", "x86_64+avx2"))]
pub fn checksum_of_words(page: PageNumber, offset: usize, words: &[u64]) -> u64 {
    let mut key = (mix(page.into()) | 1).wrapping_add(KEY_STEP.wrapping_mul(offset as u64));
    let mut sum = 0u64;
    for word in words {
        let product = (word ^ word >> 32).wrapping_mul(key);
        sum = sum.wrapping_add(product ^ product >> 29);
        key = key.wrapping_add(KEY_STEP);
    }
    sum
}

/// What one page adds to a guest's checksum, which is the wrapping sum over all pages.
pub fn checksum_of_page(page: PageNumber, bytes: &[u8; PAGE_BYTES]) -> u64 {
    checksum_of_words(page, 0, &words_of(bytes))
}

pub fn words_of(page: &[u8; PAGE_BYTES]) -> [u64; PAGE_WORDS] {
    std::array::from_fn(|index| u64::from_ne_bytes(page.as_chunks().0[index]))
}
