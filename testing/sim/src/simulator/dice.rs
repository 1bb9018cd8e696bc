//! The simulator's one source of randomness.

use std::time::Duration;

use parking_lot::Mutex;
use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

pub struct Dice(Mutex<Xoshiro256PlusPlus>);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(Mutex::new(Xoshiro256PlusPlus::seed_from_u64(seed)))
    }

    pub fn word(&self) -> u64 {
        self.0.lock().random()
    }

    pub fn range<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.0.lock().random_range(range)
    }

    pub fn percent(&self, chance: u32) -> bool {
        chance > 0 && self.range(0..100) < chance
    }

    pub fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.range(0..choices.len())].clone()
    }

    pub fn shuffle<T>(&self, items: &mut [T]) {
        items.shuffle(&mut *self.0.lock());
    }

    /// Up to `longest` milliseconds, with every order of magnitude about as likely as the next.
    pub fn millis(&self, longest: u64) -> Duration {
        let scale = longest >> self.range(0..=longest.max(1).ilog2());
        Duration::from_millis(self.range(0..=scale))
    }
}

/// Lets other tasks run, even if `time` is zero.
pub async fn pass(time: Duration) {
    match time.is_zero() {
        true => tokio::task::yield_now().await,
        false => tokio::time::sleep(time).await,
    }
}
