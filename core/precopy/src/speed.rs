//! Keeps a dirty limit from slowing a guest below a share of its own speed.
//!
//! Speed is steps a second, which every machine counts. How it follows the limit depends on the
//! workload, so the least limit starts at what the guest dirties unhindered, and comes down only
//! while the measured speed allows.

use std::time::Duration;

const WINDOW_S: f64 = 0.04;
/// Aimed at, over the promised share, since each measurement is a little off.
const MARGIN: f64 = 1.15;
/// Within this factor of the aim, there is nothing left to gain.
const NEAR: f64 = 1.2;
/// The most that one window lowers the limit, and raises it.
const STEPS: (f64, f64) = (0.75, 2.0);
/// A host that is short of CPU slows the guest whatever the limit, which must not grow for ever.
const MOST_OVER_FREE: f64 = 8.0;

/// What a guest did in a time through which it ran.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stride {
    pub elapsed: Duration,
    pub steps: u64,
    /// Those of the vCPU that made the most.
    pub busiest: u64,
    pub dirtied: u64,
}

impl Stride {
    fn add(&mut self, other: Self) {
        self.elapsed += other.elapsed;
        self.steps += other.steps;
        self.busiest += other.busiest;
        self.dirtied += other.dirtied;
    }

    fn rate(&self, count: u64) -> f64 {
        count as f64 / self.elapsed.as_secs_f64()
    }

    fn is_long(&self) -> bool {
        self.elapsed.as_secs_f64() >= WINDOW_S
    }
}

/// Limits are in pages a second for each vCPU.
#[derive(Debug)]
pub(crate) struct Speed {
    aim: f64,
    free: Stride,
    limited: Stride,
    least: Option<f64>,
    is_reached: bool,
}

impl Speed {
    pub fn new(min_progress: f64) -> Self {
        let aim = min_progress * MARGIN;
        let (free, limited) = Default::default();
        Self { aim, free, limited, least: None, is_reached: aim >= 1.0 }
    }

    /// Infinite if the guest must not be limited, or its speed is not known yet.
    pub fn least_limit(&self) -> f64 {
        self.least.or(self.free_limit()).unwrap_or(f64::INFINITY)
    }

    /// Whether the guest has been slowed as far as it may be.
    pub fn is_reached(&self) -> bool {
        self.is_reached
    }

    fn free_limit(&self) -> Option<f64> {
        let Stride { steps, busiest, dirtied, .. } = self.free;
        let is_known = self.free.is_long() && steps > 0 && self.aim < 1.0;
        is_known.then(|| self.free.rate(dirtied) * busiest as f64 / steps as f64)
    }

    /// `limit` is the one that the guest had meanwhile.
    pub fn note(&mut self, stride: Stride, limit: Option<u32>) {
        let Some((limit, free_limit)) = limit.zip(self.free_limit()) else {
            return self.free.add(stride);
        };
        self.limited.add(stride);
        if self.limited.is_long() {
            let window = std::mem::take(&mut self.limited);
            let share = window.rate(window.steps) / self.free.rate(self.free.steps);
            // Speed falls faster than the limit where some pages are hot, hence the root.
            let step = (self.aim / share).sqrt().clamp(STEPS.0, STEPS.1);
            self.least = Some((f64::from(limit) * step).min(free_limit * MOST_OVER_FREE));
            self.is_reached |= share <= self.aim * NEAR;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The shares of its speed that a guest has in each window, when always given the least limit.
    /// Its speed is the share of its free dirty rate that the limit allows, to this power.
    fn shares(min_progress: f64, power: f64) -> (Vec<f64>, bool) {
        let (mut speed, elapsed) = (Speed::new(min_progress), Duration::from_millis(50));
        let stride = |share: f64| {
            let steps = (1e6 * share) as u64;
            Stride { elapsed, steps, busiest: steps / 4, dirtied: 4000 }
        };
        assert_eq!(speed.least_limit(), f64::INFINITY);
        speed.note(stride(1.0), None);
        let shares = (0..40).map(|_| {
            let limit = speed.least_limit();
            let share = (limit / 20_000.0).min(1.0).powf(power);
            speed.note(stride(share), limit.is_finite().then_some(limit as u32));
            share
        });
        (shares.collect(), speed.is_reached())
    }

    #[test]
    fn a_guest_is_slowed_to_its_share_and_never_below_whatever_its_workload() {
        for (min_progress, power) in [(0.1, 1.0), (0.1, 2.0), (0.5, 1.0), (0.5, 2.0), (0.8, 2.0)] {
            let (shares, is_reached) = shares(min_progress, power);
            assert!(shares.iter().all(|share| *share >= min_progress), "{shares:?}");
            assert!(is_reached && shares[39] < min_progress * 1.2, "{shares:?}");
        }
    }

    #[test]
    fn a_guest_that_must_keep_its_whole_speed_gets_no_limit() {
        assert_eq!(shares(1.0, 1.0), (vec![1.0; 40], true));
    }
}
