//! Paces the exchanges that heartbeats ask for.
//!
//! The end of a gathering, or a revocation, concerns every host at once, and each exchange may cost
//! a handshake and a file. Those that are put off are asked for again by the next heartbeat.

use std::time::Duration;

use tokio::time::Instant;

/// 400 a second, and after a rest as many at once.
const EACH: Duration = Duration::from_micros(2500);
/// An exchange can cost more than a move, so it gives way too when the controller lags.
const SLOWEST: Duration = Duration::from_millis(100);
const BURST: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Allowance {
    used_until: Option<Instant>,
}

impl Allowance {
    pub fn take(&mut self, lag: Duration) -> bool {
        let now = Instant::now();
        let until =
            self.used_until.map_or(now, |until| until.max(now)) + (lag / 2).clamp(EACH, SLOWEST);
        let is_allowed = until <= now + BURST;
        if is_allowed {
            self.used_until = Some(until);
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_crowd_is_served_at_a_pace_and_a_rest_saves_up_one_burst() {
        let mut allowance = Allowance::default();
        for (rest, served) in [(Duration::ZERO, 400), (BURST / 4, 100), (BURST * 60, 400)] {
            tokio::time::sleep(rest).await;
            assert_eq!((0..8000).filter(|_| allowance.take(Duration::ZERO)).count(), served);
        }
        tokio::time::sleep(BURST).await;
        assert_eq!((0..8000).filter(|_| allowance.take(BURST)).count(), 10);
    }
}
