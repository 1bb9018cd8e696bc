//! A seeded shuffle of a guest's pages that is computed, so that no table is built or sent.

use stillpoint_machine::checksum::mix;

const ROUNDS: u64 = 4;

/// A Feistel network over the next power of four. A result that is too large goes through again,
/// which ends because it walks a cycle that contains its start.
pub struct Permutation {
    size: u32,
    half_bits: u32,
    seed: u64,
}

impl Permutation {
    pub fn new(size: u32, seed: u64) -> Self {
        Self { size, half_bits: size.next_power_of_two().ilog2().div_ceil(2), seed }
    }

    pub fn forward(&self, index: u32) -> u32 {
        self.walk(index, || 0..ROUNDS)
    }

    pub fn inverse(&self, value: u32) -> u32 {
        self.walk(value, || (0..ROUNDS).rev())
    }

    fn walk<R: Iterator<Item = u64>>(&self, mut value: u32, rounds: impl Fn() -> R) -> u32 {
        let mask = (1 << self.half_bits) - 1;
        loop {
            let (mut left, mut right) = (value >> self.half_bits, value & mask);
            for round in rounds() {
                let scramble = mix(self.seed ^ (round << 32 | u64::from(right))) as u32;
                (left, right) = (right, left ^ scramble & mask);
            }
            value = right << self.half_bits | left;
            if value < self.size {
                return value;
            }
        }
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn every_index_has_its_own_value(size in 1..5000u32, seed: u64) {
        let order = Permutation::new(size, seed);
        for index in 0..size {
            let value = order.forward(index);
            proptest::prop_assert!(value < size && order.inverse(value) == index);
        }
    }
}
