//! The checksum of memory: the wrapping sum of a hash of each 8-byte word and its address.
//!
//! A sum can be kept current by any number of writers, in any order, at the cost of the words they
//! change. A zero word hashes to 0, so untouched memory costs nothing. At one address no two values
//! hash alike, so a single wrong word always shows. It guards against faults, not against forgers.

use serde::{Deserialize, Serialize};

use crate::{PAGE_BYTES, PageNumber};

pub const PAGE_WORDS: usize = PAGE_BYTES / 8;

/// Even, so that every key stays odd.
const KEY_STEP: u64 = 0x3c6e_f372_fe94_f82a;

/// How words are hashed. A guest keeps its formula for life, so that its checksum changes only with
/// its memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Formula {
    /// Of guests that version 0.2 made. Some pages that repeat one value sum the same anywhere.
    First,
    Second,
}

impl Formula {
    pub const NEWEST: Self = Self::Second;
    pub const ALL: [Self; 2] = [Self::First, Self::Second];

    /// What `words` add to the checksum when they lie in `page`, from word `offset` on.
    #[inline]
    pub fn of_words(self, page: PageNumber, offset: usize, words: &[u64]) -> u64 {
        sum_words(self, (mix(page.into()) | 1).wrapping_add(key_steps(offset)), words)
    }

    pub fn of_page(self, page: PageNumber, bytes: &[u8; PAGE_BYTES]) -> u64 {
        self.of_words(page, 0, &words_of(bytes))
    }
}

fn key_steps(words: usize) -> u64 {
    KEY_STEP.wrapping_mul(words as u64)
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512dq", "x86_64+avx2"))]
fn sum_words(formula: Formula, first_key: u64, words: &[u64]) -> u64 {
    // A product depends on few bits of the key if the other factor ends in many zeros. So the high
    // half is folded into the low one, and by the key, so that no value cancels out at every address.
    match formula {
        Formula::First => sum_folded(first_key, words, |high, _| high),
        Formula::Second => {
            sum_folded(first_key, words, |high, key| (high * (key & 0xffff_ffff)) >> 32)
        }
    }
}

#[inline(always)]
fn sum_folded(mut key: u64, words: &[u64], fold: impl Fn(u64, u64) -> u64) -> u64 {
    let mut sum = 0u64;
    for word in words {
        let product = (word ^ fold(word >> 32, key)).wrapping_mul(key);
        sum = sum.wrapping_add(product ^ product >> 29);
        key = key.wrapping_add(KEY_STEP);
    }
    sum
}

/// SplitMix64's output function, a bijection that looks random.
#[inline]
pub fn mix(x: u64) -> u64 {
    let x = x.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}

#[inline]
pub fn words_of(page: &[u8; PAGE_BYTES]) -> [u64; PAGE_WORDS] {
    std::array::from_fn(|index| u64::from_ne_bytes(page.as_chunks().0[index]))
}

/// The sums of some pages by every formula, for a reader that does not know their guest's.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Sums(pub [u64; Formula::ALL.len()]);

impl Sums {
    pub fn add_page(&mut self, page: PageNumber, bytes: &[u8; PAGE_BYTES]) {
        let words = words_of(bytes);
        for (sum, formula) in self.0.iter_mut().zip(Formula::ALL) {
            *sum = sum.wrapping_add(formula.of_words(page, 0, &words));
        }
    }

    /// The newest formula by which the pages sum to `checksum`.
    pub fn formula_of(&self, checksum: u64) -> Option<Formula> {
        Formula::ALL.into_iter().rfind(|formula| self.0[*formula as usize] == checksum)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_that_repeat_a_value_cannot_swap_unseen() {
        let floats =
            [1f32, -1.0, 2.0, -0.0].map(|float| u64::from(float.to_bits()) * 0x1_0000_0001);
        let values: Vec<u64> = (0..64).map(|bit| 1 << bit).chain(floats).chain([0, !0]).collect();
        let sum = |page, value| Formula::NEWEST.of_words(page, 0, &[value; PAGE_WORDS]);
        for (index, &one) in values.iter().enumerate() {
            for &other in &values[..index] {
                for page in 1..16 {
                    let swapped = sum(0, other).wrapping_add(sum(page, one));
                    assert_ne!(
                        sum(0, one).wrapping_add(sum(page, other)),
                        swapped,
                        "{one:x} {other:x}"
                    );
                }
            }
        }
    }
}
