//! Finds the window with the fewest writes, without a timer: whoever is about to write samples.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::PROGRESS_WINDOW;

const STEP_NS: u64 = 10_000_000;
/// A window has a sample at each end.
const SAMPLES: usize = (PROGRESS_WINDOW.as_nanos() as u64 / STEP_NS) as usize + 1;

/// Its times are in time meant to run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    pub next_sample_ns: u64,
    /// The guest's total of writes at each of the latest steps.
    totals: VecDeque<u64>,
    pub fewest_writes: Option<u64>,
}

impl Progress {
    pub fn starting_at(meant_ns: u64) -> Self {
        Self { next_sample_ns: meant_ns, ..Self::default() }
    }

    /// No burst has begun since the last sample fell due, so `total` holds for every step since.
    pub fn sample(&mut self, meant_ns: u64, total: u64) {
        let Some(overdue) = meant_ns.checked_sub(self.next_sample_ns) else { return };
        let steps = overdue / STEP_NS + 1;
        self.next_sample_ns = self.next_sample_ns.saturating_add(steps.saturating_mul(STEP_NS));
        for _ in 0..steps.min(SAMPLES as u64) {
            self.totals.push_back(total);
            if self.totals.len() >= SAMPLES
                && let Some(oldest) = self.totals.pop_front()
            {
                let writes = total.saturating_sub(oldest);
                self.fewest_writes = Some(self.fewest_writes.map_or(writes, |f| f.min(writes)));
            }
        }
    }
}
