//! Which seats are taken.

use std::collections::BTreeMap;

use crate::key::{Pool, Seat};

/// A bitmap for each pool.
#[derive(Default)]
pub struct Seats(BTreeMap<Pool, Vec<u64>>);

impl Seats {
    pub fn set(&mut self, seat: Seat, taken: bool) {
        let words = self.0.entry(seat.pool).or_default();
        let (index, bit) = (seat.number as usize / 64, 1 << (seat.number % 64));
        words.resize(words.len().max(index + 1), 0);
        words[index] = if taken { words[index] | bit } else { words[index] & !bit };
        if words.iter().all(|word| *word == 0) {
            self.0.remove(&seat.pool);
        }
    }

    /// The free seats below `limit`, from a random place so that controllers seldom pick the same.
    pub fn free(&self, pool: Pool, limit: u32, dice: u64) -> impl Iterator<Item = Seat> {
        let words = self.0.get(&pool).map_or(&[][..], Vec::as_slice);
        let count = limit.div_ceil(64);
        let (first_word, first_bit) = ((dice >> 32) as u32 % count.max(1), dice as u32 % 64);
        (first_word..count)
            .chain(0..first_word)
            .map(move |index| (index, words.get(index as usize).copied().unwrap_or(0)))
            .filter(|(_, word)| *word != u64::MAX)
            .flat_map(move |(index, word)| {
                let bits = (first_bit..64).chain(0..first_bit);
                bits.filter(move |bit| word & 1 << bit == 0).map(move |bit| index * 64 + bit)
            })
            .filter(move |number| *number < limit)
            .map(move |number| Seat { pool, number })
    }
}
