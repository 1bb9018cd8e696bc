//! Any number of digests in a fixed room: a Bloom filter. The fuller it is, the more strangers it
//! takes for its own, but it never misses one.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

const BITS_PER_DIGIT: usize = 5;
const RADIX: u32 = 1 << BITS_PER_DIGIT;
const BITS_PER_DIGEST: u64 = 5;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Sieve {
    /// Text, since it goes as JSON with each copy.
    digits: Arc<String>,
    /// When it may be dropped, on the guest's clock.
    pub until: Duration,
}

fn value(digit: char) -> u32 {
    digit.to_digit(RADIX).unwrap_or(RADIX - 1)
}

fn digit(value: u32) -> char {
    char::from_digit(value, RADIX).expect("it has only a digit's bits")
}

impl Sieve {
    pub fn new(bytes: usize, until: Duration) -> Self {
        Self { digits: "0".repeat(bytes).into(), until }
    }

    /// One that takes every digest for its own.
    pub fn full(bytes: usize, until: Duration) -> Self {
        Self { digits: String::from(digit(RADIX - 1)).repeat(bytes).into(), until }
    }

    pub fn bytes(&self) -> usize {
        self.digits.len()
    }

    /// For each of the digest's bits, its digit and its mask.
    fn places(&self, digest: u64) -> impl Iterator<Item = (usize, u32)> + use<> {
        let bits = (self.bytes() * BITS_PER_DIGIT).max(1) as u64;
        (0..BITS_PER_DIGEST).map(move |nth| {
            let bit = ((u64::from(digest as u32) + nth * (digest >> 32)) % bits) as usize;
            (bit / BITS_PER_DIGIT, 1 << (bit % BITS_PER_DIGIT))
        })
    }

    pub fn add(&mut self, digest: u64) {
        for (at, mask) in self.places(digest) {
            if let Some(old) = self.digits.get(at..=at).and_then(|it| it.chars().next()) {
                Arc::make_mut(&mut self.digits)
                    .replace_range(at..=at, digit(value(old) | mask).encode_utf8(&mut [0]));
            }
        }
    }

    pub fn may_have(&self, digest: u64) -> bool {
        self.places(digest).all(|(at, mask)| {
            self.digits.as_bytes().get(at).is_none_or(|it| value(char::from(*it)) & mask != 0)
        })
    }

    /// The places at which its digits differ from those of `old`, with its own.
    pub fn changes_from(&self, old: &Self) -> Vec<(usize, char)> {
        const CHUNK: usize = 64;
        let chunks = self.digits.as_bytes().chunks(CHUNK).zip(old.digits.as_bytes().chunks(CHUNK));
        let changed = chunks.enumerate().filter(|(_, (new, old))| new != old);
        let digits = changed.flat_map(|(nth, (new, old))| (nth * CHUNK..).zip(new.iter().zip(old)));
        digits
            .filter(|(_, (new, old))| new != old)
            .map(|(at, (new, _))| (at, char::from(*new)))
            .collect()
    }

    /// None if it has no such place.
    pub fn set(&mut self, at: usize, digit: char) -> Option<()> {
        self.digits.get(at..at.checked_add(1)?).filter(|_| digit.is_ascii())?;
        Arc::make_mut(&mut self.digits).replace_range(at..=at, digit.encode_utf8(&mut [0]));
        Some(())
    }

    /// Of two that have one size.
    pub fn union(self, other: Self) -> Self {
        let pairs = self.digits.chars().zip(other.digits.chars());
        let digits = pairs.map(|(ours, theirs)| digit(value(ours) | value(theirs)));
        Self { digits: Arc::new(digits.collect()), until: self.until.max(other.until) }
    }
}
