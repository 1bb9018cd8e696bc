//! A token bucket, for both a vCPU's pace and its dirty limit.

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Allowance {
    level: f64,
    counted_until_ns: u64,
}

impl Allowance {
    pub fn starting_at(level: f64) -> Self {
        Self { level, counted_until_ns: 0 }
    }

    /// Earns `per_second` until `now_ns`, and keeps at most one token more than `depth` earns.
    pub fn earn(&mut self, now_ns: u64, per_second: f64, depth: Duration) {
        let seconds = now_ns.saturating_sub(self.counted_until_ns) as f64 / 1e9;
        let most = 1.0 + per_second * depth.as_secs_f64();
        self.level = (self.level.max(0.0) + seconds * per_second).min(most);
        self.forfeit(now_ns);
    }

    /// Earns nothing for the time until `now_ns`.
    pub fn forfeit(&mut self, now_ns: u64) {
        self.counted_until_ns = self.counted_until_ns.max(now_ns);
    }

    pub fn has_token(&self) -> bool {
        self.level >= 1.0
    }

    pub fn spend(&mut self) {
        self.level -= 1.0;
    }

    pub fn time_to_token(&self, per_second: f64) -> Duration {
        Duration::try_from_secs_f64((1.0 - self.level) / per_second).unwrap_or(Duration::MAX)
    }
}
