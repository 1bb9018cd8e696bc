//! A vCPU's state, and the limit on how fast it may dirty pages.

mod allowance;
mod thread;

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::allowance::Allowance;
pub use self::thread::run;

/// A number or nothing, in one atomic word.
#[derive(Default)]
pub struct AtomicOption(AtomicU64);

impl AtomicOption {
    pub fn get(&self) -> Option<u64> {
        self.0.load(Relaxed).checked_sub(1)
    }

    pub fn set(&self, value: Option<u64>) {
        self.0.store(value.map_or(0, |value| value.saturating_add(1)), Relaxed);
    }
}

/// Its own thread changes this, and only while it has a pass. So it is exact under a hold, and the
/// control thread never waits for the lock.
#[derive(Default)]
#[repr(align(64))]
pub struct Vcpu {
    /// Writes and resets.
    steps: AtomicU64,
    writes: AtomicU64,
    /// When the dirty limit first refused the next write, in time meant to run.
    throttled_since: AtomicOption,
    /// The writes that have been earned, in running time.
    pace: Mutex<Allowance>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedVcpu {
    steps: u64,
    writes: u64,
    throttled_since: Option<u64>,
    pace: Allowance,
}

impl Vcpu {
    /// The vCPUs start out of step with each other, so that a slow guest writes evenly.
    pub fn new(index: u16, count: u16, steps: u64) -> Self {
        let head_start = f64::from(index) / f64::from(count);
        Self {
            steps: steps.into(),
            pace: Allowance::starting_at(head_start).into(),
            ..Self::default()
        }
    }

    pub fn steps(&self) -> u64 {
        self.steps.load(Relaxed)
    }

    pub fn writes(&self) -> u64 {
        self.writes.load(Relaxed)
    }

    pub fn throttled_since(&self) -> Option<u64> {
        self.throttled_since.get()
    }

    pub fn save(&self) -> SavedVcpu {
        SavedVcpu {
            steps: self.steps(),
            writes: self.writes(),
            throttled_since: self.throttled_since(),
            pace: *self.pace.lock(),
        }
    }

    pub fn load(&self, saved: &SavedVcpu) {
        self.steps.store(saved.steps, Relaxed);
        self.writes.store(saved.writes, Relaxed);
        self.throttled_since.set(saved.throttled_since);
        *self.pace.lock() = saved.pace;
    }
}
