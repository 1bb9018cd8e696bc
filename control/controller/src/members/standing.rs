//! Whether this controller should leave its share of the work to the others.
//!
//! It compares itself with them and with no fixed limit, since a ledger or a fleet that is slow for
//! all is no reason to move anything.

use std::collections::VecDeque;
use std::time::Duration;

use stillpoint_api::OldestHold;
use stillpoint_state::members::Member;
use tokio::time::Instant;

/// A lag below this costs a drain less than moving hosts would.
const HARMLESS: Duration = Duration::from_millis(100);

/// It steps aside when it is this many times slower than the others, and returns at half of that.
const TIMES_SLOWER: u32 = 4;

/// So many of its last beats must be slow. By then the others have said whether theirs are too.
const SLOW_BEATS: usize = 3;
const BEATS: usize = 5;

/// How long it must keep up before it returns. Each relapse multiplies that, since a controller
/// that is short of CPU keeps up only while it has nothing to do.
const FIRST_PROBATION: Duration = Duration::from_secs(2);
const LONGER_BY: u32 = 4;
const LONGEST_PROBATION: Duration = Duration::from_secs(512);

/// After this long at work, stepping aside is no relapse.
const FORGIVEN_AFTER: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Standing {
    pub oldest_hold: Option<OldestHold>,
    lags: VecDeque<Duration>,
    /// While it is aside: since when it has kept up.
    aside: Option<Instant>,
    probation: Duration,
    returned: Option<Instant>,
    /// The sum of the squares of the seconds by which it woke late, and since when.
    oversleep: (f64, Option<Instant>),
}

impl Standing {
    pub fn is_aside(&self) -> bool {
        self.aside.is_some()
    }

    pub fn member(&self, boot: u64, format: u32) -> Member {
        let lag = self.lags.iter().max().copied().unwrap_or_default();
        let oldest_hold = self.oldest_hold.clone();
        Member {
            boot,
            format,
            release: Some(stillpoint_protocol::Release::CURRENT),
            lag,
            is_aside: self.is_aside(),
            was_missed: false,
            reads_token_changes: true,
            expires_revocations: true,
            has_switches: false,
            oldest_hold,
        }
    }

    pub fn note_oversleep(&mut self, late: Duration) {
        self.oversleep.0 += late.as_secs_f64().powi(2);
    }

    /// How long the hold-ups since the last call were, each weighted by its share of the time. One
    /// hiccup thus counts for little.
    pub fn take_oversleep(&mut self) -> Duration {
        let (squares, since) = std::mem::replace(&mut self.oversleep, (0.0, Some(Instant::now())));
        let seconds = since.map_or(0.0, |since| since.elapsed().as_secs_f64());
        // A hold-up is noted at its end, so it may have begun before the last call.
        Duration::try_from_secs_f64(squares / seconds.max(squares.sqrt())).unwrap_or_default()
    }

    pub fn step_aside(&mut self) {
        if self.aside.replace(Instant::now()).is_none() {
            self.probation = match self.returned.filter(|then| then.elapsed() < FORGIVEN_AFTER) {
                Some(_) => (self.probation * LONGER_BY).min(LONGEST_PROBATION),
                None => FIRST_PROBATION,
            };
        }
    }

    /// Takes in one beat's `lag`, beside all `others` that are listed.
    pub fn judge<'a>(&mut self, lag: Duration, others: impl Iterator<Item = &'a Member>) {
        self.lags.truncate(BEATS - 1);
        self.lags.push_front(lag);
        let (aside, mut working): (Vec<_>, Vec<_>) = others.partition(|other| other.is_aside);
        // The others must be able to carry it all, so at most half step aside.
        if working.len() <= aside.len() {
            self.aside = None;
            return;
        }
        working.sort_by_key(|other| other.lag);
        let theirs = working[working.len() / 2].lag;
        // Others that lag too have no room for its hosts' handshakes.
        let times = if theirs > HARMLESS { TIMES_SLOWER.pow(2) } else { TIMES_SLOWER };
        let limit = (theirs * times).max(HARMLESS);
        let limit = if self.is_aside() { limit / 2 } else { limit };
        let (is_slow, slow_beats) =
            (lag > limit, self.lags.iter().filter(|it| **it > limit).count());
        match self.aside {
            // One slow beat is no sign of anything, so it does not begin a probation anew.
            Some(_) if is_slow && slow_beats > 1 => self.step_aside(),
            Some(since) if !is_slow && since.elapsed() >= self.probation => {
                (self.aside, self.returned) = (None, Some(Instant::now()));
            }
            None if is_slow && slow_beats >= SLOW_BEATS => self.step_aside(),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const QUICK: Duration = Duration::from_millis(5);
    const SLOW: Duration = Duration::from_millis(200);

    fn working(lag: Duration) -> Member {
        Member { lag, ..Member::default() }
    }

    /// How many beats it takes until it has stepped aside or returned, if any number does.
    async fn beats_to_change(own: &mut Standing, lag: Duration, others: &[Member]) -> Option<u32> {
        let was_aside = own.is_aside();
        for beats in 1..2000 {
            advance(Duration::from_millis(500)).await;
            own.judge(lag, others.iter());
            if own.is_aside() != was_aside {
                return Some(beats);
            }
        }
        None
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_slow_minority_steps_aside() {
        let aside = Member { is_aside: true, ..working(SLOW) };
        for (lag, others, beats) in [
            (SLOW, vec![working(QUICK)], Some(3)),
            (SLOW, vec![working(QUICK), working(QUICK), working(SLOW)], Some(3)),
            (SLOW, vec![working(QUICK), working(SLOW)], None),
            (SLOW, vec![working(QUICK), aside], None),
            (SLOW * 5, vec![working(SLOW)], None),
            (SLOW, vec![], None),
            (HARMLESS, vec![working(QUICK)], None),
        ] {
            assert_eq!(beats_to_change(&mut Standing::default(), lag, &others).await, beats);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn each_relapse_keeps_it_aside_for_longer_unless_it_is_needed() {
        let (mut own, others) = (Standing::default(), [working(QUICK)]);
        for probation in [4, 16, 64] {
            assert_eq!(beats_to_change(&mut own, SLOW, &others).await, Some(3));
            assert_eq!(beats_to_change(&mut own, HARMLESS, &others).await, None);
            assert_eq!(beats_to_change(&mut own, QUICK, &others).await, Some(probation));
        }
        assert_eq!(beats_to_change(&mut own, QUICK, &others).await, None);
        own.step_aside();
        assert_eq!(beats_to_change(&mut own, QUICK, &others).await, Some(4));
        own.step_aside();
        assert_eq!(beats_to_change(&mut own, SLOW, &[]).await, Some(1));
    }
}
