//! Paces the exchanges that heartbeats ask for.
//!
//! The end of a gathering, or a revocation, concerns every host at once, and each exchange may cost
//! a handshake and a file. Those that are put off are asked for again by the next heartbeat.

use std::time::Duration;

use tokio::time::Instant;

/// 400 a second, and after a rest as many at once.
const EACH: Duration = Duration::from_micros(2500);
const BURST: Duration = Duration::from_secs(1);

/// A host's first share is a hundred signatures, which cost as much as a move. A busy controller
/// deals ten a second.
const EACH_GIVING_WAY: Duration = Duration::from_millis(100);

/// The handshakes that exchanges may cost: 25 a second.
const EACH_DIAL: Duration = Duration::from_millis(40);

#[derive(Default)]
pub struct Allowance {
    used_until: Option<Instant>,
    giving_way_until: Option<Instant>,
    dialling_until: Option<Instant>,
}

fn take(used_until: &mut Option<Instant>, each: Duration) -> bool {
    let now = Instant::now();
    let until = used_until.map_or(now, |until| until.max(now)) + each;
    let is_allowed = until <= now + BURST;
    if is_allowed {
        *used_until = Some(until);
    }
    is_allowed
}

impl Allowance {
    pub fn take(&mut self) -> bool {
        take(&mut self.used_until, EACH)
    }

    pub fn take_dial(&mut self) -> bool {
        take(&mut self.dialling_until, EACH_DIAL)
    }

    /// Comes before [`take`](Self::take) for an exchange that gives way to other work.
    pub fn take_sparingly(&mut self) -> bool {
        take(&mut self.giving_way_until, EACH_GIVING_WAY)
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
            assert_eq!((0..8000).filter(|_| allowance.take()).count(), served);
        }
        tokio::time::sleep(BURST).await;
        assert_eq!((0..8000).filter(|_| allowance.take_sparingly()).count(), 10);
    }
}
