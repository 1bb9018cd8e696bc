//! Puts a deadline on the clock of the node that must keep it.
//!
//! A server's replies carry readings of its monotonic clock. A reading is old when it arrives, so a
//! deadline that is worked out from it comes early, never late. The clocks need not agree: they
//! only have to tick alike since the last reply.

use std::time::Duration;

use tokio::time::Instant;

/// However long its caller would wait, a call that has been on its way for longer is not begun.
pub const BEGIN_WITHIN: Duration = Duration::from_secs(2);

/// A reading that came quickly is worth more than a newer one that was held up, for this long.
const KEEP_BEST_FOR: Duration = Duration::from_secs(5);

/// What a caller knows of a server's clock.
#[derive(Clone, Copy, Debug)]
pub struct PeerClock {
    reading: Duration,
    heard_at: Instant,
}

impl PeerClock {
    /// From a reading that has just arrived.
    pub fn new(reading: Duration) -> Self {
        Self { reading, heard_at: Instant::now() }
    }

    pub fn hear(&mut self, reading: Duration) {
        if reading > self.at(Instant::now()) || self.age() > KEEP_BEST_FOR {
            *self = Self::new(reading);
        }
    }

    pub fn age(&self) -> Duration {
        self.heard_at.elapsed()
    }

    /// The least that the server's clock will show at `instant`.
    pub fn at(&self, instant: Instant) -> Duration {
        match instant.checked_duration_since(self.heard_at) {
            Some(after) => self.reading.saturating_add(after),
            None => self.reading.saturating_sub(self.heard_at - instant),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn a_reply_that_was_held_up_shortens_no_deadline() {
        let mut clock = PeerClock::new(SECOND * 100);
        sleep(SECOND * 2).await;
        clock.hear(SECOND * 101);
        assert_eq!(clock.at(Instant::now() + SECOND), SECOND * 103);
    }

    #[tokio::test(start_paused = true)]
    async fn the_error_of_a_slow_clock_does_not_add_up() {
        let mut clock = PeerClock::new(Duration::ZERO);
        for second in 1..1000 {
            sleep(SECOND).await;
            let reading = SECOND.mul_f64(0.9) * second;
            clock.hear(reading);
            assert!(clock.at(Instant::now()) <= reading + KEEP_BEST_FOR / 10);
        }
    }
}
