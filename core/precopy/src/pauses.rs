//! When a final pause may be tried, how long it may last, and when trying again is of no use.
//!
//! A pause that is lifted before the seal costs the guest a moment. One that overruns after the seal
//! costs a longer one, a VM's destination its QEMU, and some moves their whole copy. So a guest is sealed only with time to spare, for as long as a better moment
//! can be expected.

use std::collections::VecDeque;
use std::time::Duration;

/// The tries stop a guest for at most the first of these in any of the second.
const BUDGET: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(10));
/// The share of the blackout limit after which a try is lifted, unless it is the last.
const SEAL_WITHIN: f64 = 0.75;
/// The same for a seal that can be taken back, which leaves the guest time to go on.
const READY_WITHIN: f64 = 0.9;
/// The guest runs for this long after the first miss, and twice as long after each further one.
const RESTS: (Duration, Duration) = (Duration::from_millis(10), Duration::from_secs(1));
/// The first tries are sealed only if the destination may be so many times as late once more.
const CAUTION: (u32, u32) = (3, 3);
/// So many misses show a cost that every try would have, if they differ by less than this factor.
const STEADY: (usize, f64) = (3, 1.25);
/// Or if the source's own share of each was so many times the limit.
const FAR_BEYOND: u32 = 4;
/// The most tries, unless their best steps add up to a pause that fits well.
const MOST_TRIES: u32 = 12;
const REMEMBERED: usize = 8;

/// A try that was lifted.
#[derive(Clone, Copy, Debug)]
pub struct Miss {
    /// For how long the guest could not run.
    pub stopped: Duration,
    /// Until the last pages had landed, without the wait for the destination's answer.
    pub own: Duration,
    /// The destination's quickest answer since the try before.
    pub quickest_answer: Duration,
}

/// The terms of one try.
#[derive(Clone, Copy, Debug)]
pub struct Terms {
    pub limit: Duration,
    /// It gets the whole limit, and the attempt ends if that is not enough.
    pub is_last: bool,
    caution: u32,
}

impl Terms {
    /// When it is lifted, if the last pages have yet to land.
    pub fn patience(&self) -> Duration {
        if self.is_last { self.limit } else { self.limit.mul_f64(SEAL_WITHIN) }
    }

    /// When its seal is taken back, if that is possible and the destination is not ready.
    pub fn handoff_within(&self) -> Duration {
        self.limit.mul_f64(READY_WITHIN)
    }

    /// Whether the handoff is likely to fit, given how long the last pages waited for their `answer`.
    pub fn may_seal(&self, stopped: Duration, answer: Duration, round_trip: Duration) -> bool {
        let handoff = answer + (self.caution - 1) * answer.saturating_sub(round_trip);
        self.is_last || stopped + handoff <= self.limit
    }
}

/// One attempt's final pauses. Times count from any one moment.
#[derive(Clone, Debug, Default)]
pub struct Pauses {
    misses: u32,
    /// The latest, oldest first.
    recent: VecDeque<Miss>,
    /// When each stop within the budget's period ended, and its length.
    stops: VecDeque<(Duration, Duration)>,
    next_at: Duration,
}

impl Pauses {
    /// No try may begin earlier.
    pub fn next_at(&self) -> Duration {
        self.next_at
    }

    /// For a try that begins `now`. None may begin after `pause_by`.
    pub fn terms(&self, limit: Duration, now: Duration, pause_by: Duration) -> Terms {
        let caution = if self.misses < CAUTION.0 { CAUTION.1 } else { 1 };
        let terms = Terms { limit, is_last: false, caution };
        let (mut missed, stopped) = (self.clone(), terms.patience());
        missed.note_stop(stopped, limit, now.saturating_add(stopped));
        Terms { is_last: missed.next_at >= pause_by || self.is_hopeless(limit), ..terms }
    }

    /// The guest has gone on by `now`.
    pub fn note(&mut self, miss: Miss, limit: Duration, now: Duration) {
        self.note_stop(miss.stopped, limit, now);
        self.misses += 1;
        self.recent.push_back(miss);
        self.recent.drain(..self.recent.len().saturating_sub(REMEMBERED));
    }

    fn note_stop(&mut self, stopped: Duration, limit: Duration, now: Duration) {
        let (allowed, period) = BUDGET;
        self.stops.retain(|(ended, _)| ended.saturating_add(period) > now);
        self.stops.push_back((now, stopped));
        let rest = RESTS.0.saturating_mul(2u32.saturating_pow(self.misses)).max(stopped);
        self.next_at = now.saturating_add(rest.min(RESTS.1));
        // The next may last for the whole limit, and the stops that do not fit beside it must be over
        // by the start of the period that it ends.
        let mut left = allowed.saturating_sub(limit);
        for (ended, length) in self.stops.iter().rev() {
            if *length > left {
                let free_at = ended.saturating_add(period - limit.min(allowed)) - left;
                self.next_at = self.next_at.max(free_at);
                break;
            }
            left -= *length;
        }
    }

    fn is_hopeless(&self, limit: Duration) -> bool {
        let latest = || self.recent.iter().rev().take(STEADY.0).map(|miss| miss.own);
        let (least, most) =
            (latest().min().unwrap_or_default(), latest().max().unwrap_or_default());
        let is_steady = least > limit / 2 && most <= least.mul_f64(STEADY.1);
        let best = |of: fn(&Miss) -> Duration| self.recent.iter().map(of).min().unwrap_or_default();
        let fits_well = best(|it| it.own) + 2 * best(|it| it.quickest_answer) <= limit / 2;
        self.recent.len() >= STEADY.0 && (is_steady || least / FAR_BEYOND > limit)
            || self.misses + 1 >= MOST_TRIES && !fits_well
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const LIMIT: Duration = ms(300);

    const fn ms(time: u64) -> Duration {
        Duration::from_millis(time)
    }

    /// The number of the last try, and when it begins, if each is made as soon as it may be.
    fn last_try(limit: Duration, miss: impl Fn(u64) -> (u64, u64)) -> (u64, Duration) {
        let mut pauses = Pauses::default();
        for number in 1.. {
            let now = pauses.next_at();
            let terms = pauses.terms(limit, now, ms(600_000));
            if terms.is_last {
                return (number, now);
            }
            let ((own, answer), stopped) = (miss(number), terms.patience());
            let miss = Miss { stopped, own: ms(own), quickest_answer: ms(answer) };
            pauses.note(miss, limit, now + stopped);
        }
        unreachable!()
    }

    #[test]
    fn a_destination_that_stalls_is_tried_until_the_deadline() {
        let (tries, at) = last_try(LIMIT, |_| (5, 2));
        assert!(tries > 150 && at > ms(590_000), "{tries} tries by {at:?}");
    }

    #[test]
    fn a_source_that_is_quick_now_and_then_is_tried_until_the_deadline() {
        assert!(last_try(LIMIT, |n| (if n % 5 == 0 { 20 } else { 200 * (n % 5) }, 2)).0 > 150);
    }

    #[test]
    fn a_cost_that_every_try_has_makes_the_fourth_the_last() {
        assert_eq!(last_try(LIMIT, |n| (400 + 10 * n, 1)).0, 4);
        assert_eq!(last_try(ms(1), |n| (5 * n, 1)).0, 4);
    }

    #[test]
    fn a_limit_that_the_best_steps_do_not_fit_is_given_up_soon() {
        let (tries, at) = last_try(ms(3), |n| (2 + n % 3, 1));
        assert!(tries == 12 && at < ms(6000), "{tries} tries by {at:?}");
        assert_eq!(last_try(LIMIT, |_| (5, 400)).0, 12);
    }

    #[test]
    fn distance_needs_no_margin_and_a_stall_does() {
        let terms = Pauses::default().terms(LIMIT, ms(0), ms(60_000));
        assert!(terms.may_seal(ms(90), ms(88), ms(85)));
        assert!(!terms.may_seal(ms(90), ms(88), ms(1)));
    }

    proptest! {
        #[test]
        fn no_ten_seconds_have_more_than_one_of_stops(
            limit in 1u64..=1000,
            percents in prop::collection::vec(1u64..=100, 1..80),
        ) {
            let (mut pauses, mut stops, limit) = (Pauses::default(), vec![], ms(limit));
            for percent in percents {
                let (began, stopped) = (pauses.next_at(), limit * percent as u32 / 100);
                stops.push((began, began + stopped));
                pauses.note(Miss { stopped, own: ms(1), quickest_answer: ms(1) }, limit, began + stopped);
            }
            for (_, end) in &stops {
                let start = end.saturating_sub(BUDGET.1);
                let within = stops.iter().map(|(from, to)| to.min(end).saturating_sub(start.max(*from)));
                prop_assert!(within.sum::<Duration>() <= BUDGET.0);
            }
        }
    }
}
