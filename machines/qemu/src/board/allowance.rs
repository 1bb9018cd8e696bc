//! Turns a limit on the pages that a VM may spoil into the share of the time that it may run.
//!
//! The kernel's log makes no vCPU wait. So each reading of it shows how fast the guest spoils pages
//! while it runs. A page that is owed anyway costs the link nothing more, and does not count.

use std::time::Duration;

/// Rates are averaged over about this long, and what was spoiled beyond the limit is made up for in it.
const MEMORY_S: f64 = 0.1;
/// Below this the slices would be too short to serve an interrupt.
const LEAST_SHARE: f64 = 0.002;
/// The most that one reading raises the share. A guest that was idle may burst.
const RISE: f64 = 1.5;

pub struct Allowance {
    least_share: f64,
    pages_s: Option<f64>,
    share: f64,
    /// At the latest reading: its time, how long the guest had been kept back, and what it had spoiled.
    latest: Option<(Duration, Duration, u64)>,
    /// Sums in which older readings count less.
    ran_s: f64,
    spoiled: f64,
    /// What it has spoiled beyond the limit.
    debt: f64,
}

impl Default for Allowance {
    fn default() -> Self {
        Self::new(0)
    }
}

impl Allowance {
    pub fn new(least_percent: u8) -> Self {
        let least_share = (f64::from(least_percent) / 100.0).clamp(LEAST_SHARE, 1.0);
        Self {
            least_share,
            pages_s: None,
            share: 1.0,
            latest: None,
            ran_s: 0.0,
            spoiled: 0.0,
            debt: 0.0,
        }
    }

    pub fn share(&self) -> f64 {
        self.share
    }

    pub fn has_limit(&self) -> bool {
        self.pages_s.is_some()
    }

    /// Whether a lower limit would slow it no further.
    pub fn is_slowest(&self) -> bool {
        self.pages_s.is_some() && self.share <= self.least_share
    }

    /// For all vCPUs together.
    pub fn limit(&mut self, pages_s: Option<f64>) {
        self.debt = if self.pages_s.is_some() { self.debt } else { 0.0 };
        self.pages_s = pages_s;
        self.steer();
    }

    /// All three only grow.
    pub fn note(&mut self, now: Duration, held: Duration, spoiled: u64) {
        let Some((then, held_then, before)) = self.latest.replace((now, held, spoiled)) else {
            return;
        };
        let (elapsed, spoiled) = (now.saturating_sub(then), spoiled.saturating_sub(before) as f64);
        let kept = (-elapsed.as_secs_f64() / MEMORY_S).exp();
        let ran = elapsed.saturating_sub(held.saturating_sub(held_then));
        self.ran_s = self.ran_s * kept + ran.as_secs_f64();
        self.spoiled = self.spoiled * kept + spoiled;
        let allowed = self.pages_s.unwrap_or_default();
        let debt = self.debt + spoiled - allowed * elapsed.as_secs_f64();
        self.debt = debt.clamp(0.0, allowed * MEMORY_S / 2.0);
        self.steer();
    }

    fn steer(&mut self) {
        self.share = self.pages_s.map_or(1.0, |allowed| {
            let rate = self.spoiled / self.ran_s.max(1e-6);
            let share = (allowed - self.debt / MEMORY_S) / rate.max(1e-6);
            share.min(self.share * RISE).clamp(self.least_share, 1.0)
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the pages a second that a guest spoils in the end, which spoils so many unhindered.
    fn play(allowance: &mut Allowance, free_pages_s: f64) -> f64 {
        let step = Duration::from_millis(20);
        let (mut now, mut held, mut spoiled) = allowance.latest.unwrap_or_default();
        for _ in 0..50 {
            spoiled += (free_pages_s * allowance.share() * step.as_secs_f64()) as u64;
            (now, held) = (now + step, held + step.mul_f64(1.0 - allowance.share()));
            allowance.note(now, held, spoiled);
        }
        free_pages_s * allowance.share()
    }

    #[test]
    fn a_guest_is_held_to_its_limit_keeps_its_least_share_and_is_let_go_in_a_lull() {
        let mut allowance = Allowance::new(10);
        assert_eq!(play(&mut allowance, 100_000.0), 100_000.0);
        allowance.limit(Some(30_000.0));
        assert!((allowance.share() - 0.3).abs() < 0.01, "it acts before the next reading");
        assert!((play(&mut allowance, 200_000.0) / 30_000.0 - 1.0).abs() < 0.05);
        assert!(!allowance.is_slowest());
        assert_eq!((play(&mut allowance, 1e6), allowance.is_slowest()), (1e5, true));
        assert_eq!(play(&mut allowance, 1000.0), 1000.0);
    }
}
