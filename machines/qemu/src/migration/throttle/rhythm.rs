//! How long to hold the vCPUs and how long to let them run, so that they get their share.

use std::time::Duration;

/// About what a guest needs to take an interrupt and answer a request.
const RUN: Duration = Duration::from_millis(1);
/// Shorter holds would only cost more switches.
const SHORTEST_HOLD: Duration = Duration::from_millis(5);
const LONGEST_HOLD: Duration = Duration::from_millis(100);
/// A hold may be followed at once by the final pause, which aims at half of the limit.
const HOLDS_IN_A_BLACKOUT: u32 = 3;
/// What the guest has run beyond its share is otherwise forgiven.
const MOST_DEBT_S: f64 = 0.2;

/// Every wait ends late, so it keeps an account.
pub struct Rhythm {
    longest: f64,
    /// The seconds for which the vCPUs have yet to be held. Below zero, they were held too long.
    debt: f64,
}

impl Rhythm {
    pub fn new(max_blackout: Duration) -> Self {
        let longest = LONGEST_HOLD.min(max_blackout / HOLDS_IN_A_BLACKOUT).as_secs_f64();
        Self { longest, debt: 0.0 }
    }

    /// A debt is paid off over several holds.
    pub fn hold(&self, share: f64) -> Duration {
        let most = (2.0 * self.usual_hold(share)).min(self.longest);
        Duration::from_secs_f64(self.debt.clamp(0.0, most))
    }

    pub fn run(&self, share: f64) -> Duration {
        let hold = self.usual_hold(share);
        Duration::from_secs_f64((hold - self.debt).max(hold / 2.0) / held_for_each_run(share))
    }

    pub fn note_run(&mut self, time: Duration, share: f64) {
        self.debt = (self.debt + time.as_secs_f64() * held_for_each_run(share)).min(MOST_DEBT_S);
    }

    fn usual_hold(&self, share: f64) -> f64 {
        let hold = RUN.as_secs_f64() * held_for_each_run(share);
        hold.max(SHORTEST_HOLD.as_secs_f64()).min(self.longest)
    }

    pub fn note_hold(&mut self, time: Duration) {
        self.debt -= time.as_secs_f64();
    }
}

/// `share` is above 0 and below 1.
fn held_for_each_run(share: f64) -> f64 {
    (1.0 - share) / share
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_guest_gets_its_share_in_short_holds_even_if_every_wait_ends_late() {
        let (limit, late) = (Duration::from_millis(90), Duration::from_micros(200));
        for share in [0.02, 0.1, 0.5, 0.9] {
            let (mut rhythm, mut ran, mut held) = (Rhythm::new(limit), 0.0, 0.0);
            for _ in 0..1000 {
                let run = rhythm.run(share) + late / 4;
                rhythm.note_run(run, share);
                let hold = rhythm.hold(share);
                assert!(hold <= limit / 3);
                rhythm.note_hold(hold + late);
                (ran, held) = (ran + run.as_secs_f64(), held + (hold + late).as_secs_f64());
            }
            let got = ran / (ran + held);
            assert!((got / share - 1.0).abs() < 0.01, "{got} for {share}");
        }
    }
}
