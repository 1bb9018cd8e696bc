//! Whether a final pause compares all of a VM's memory with what was sent.
//!
//! Only that keeps a guest from running without a write that its log has missed. So it is left out
//! only where it cannot fit the blackout limit.

use std::time::Duration;

use crate::Terms;

/// After so many tries that were too slow by themselves, the VM is taken for too large.
const STRIKES: u32 = 2;
/// A comparison that takes less than this part of the limit is never to blame.
const CHEAP: u32 = 10;

/// One attempt's comparisons.
#[derive(Clone, Debug, Default)]
pub struct Comparing {
    /// The latest try's comparison, and all of that try but the wait for the destination.
    latest: (Duration, Duration),
    has_cost_a_try: bool,
    strikes: u32,
}

impl Comparing {
    /// It took `expected` beside the running guest, which is slower than in a final pause. The guest
    /// would not run anyway for so much `rest`.
    pub fn is_due(&self, expected: Duration, terms: Terms, rest: Duration) -> bool {
        // The attempt ends if its last try overruns.
        let (is_tried, allowed) = match terms.is_last {
            true => (!self.has_cost_a_try, terms.limit / 2),
            false => (self.strikes < STRIKES, terms.limit),
        };
        is_tried && expected <= allowed.max(rest / 2)
    }

    pub fn note_try(&mut self, comparison: Duration, own: Duration) {
        self.latest = (comparison, own);
    }

    /// The latest try has been lifted.
    pub fn note_miss(&mut self, limit: Duration) {
        let (comparison, own) = std::mem::take(&mut self.latest);
        if comparison > limit / CHEAP {
            self.has_cost_a_try = true;
            self.strikes += u32::from(own > limit / 2);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Pauses;

    const LIMIT: Duration = ms(300);

    const fn ms(time: u64) -> Duration {
        Duration::from_millis(time)
    }

    fn terms(is_last: bool) -> Terms {
        Pauses::default().terms(LIMIT, ms(0), ms(if is_last { 0 } else { 60_000 }))
    }

    fn after(misses: u32, comparison: u64, own: u64) -> Comparing {
        let mut comparing = Comparing::default();
        for _ in 0..misses {
            comparing.note_try(ms(comparison), ms(own));
            comparing.note_miss(LIMIT);
        }
        comparing
    }

    #[test]
    fn a_vm_is_compared_if_that_may_fit_its_limit_or_its_rest() {
        let is_due = |time, rest| Comparing::default().is_due(ms(time), terms(false), ms(rest));
        assert!(is_due(300, 0) && is_due(4000, 60_000));
        assert!(!is_due(301, 0) && !is_due(4000, 5000));
    }

    #[test]
    fn only_its_own_slowness_ends_the_comparisons() {
        let is_due = |it: Comparing| it.is_due(ms(100), terms(false), ms(0));
        assert!(is_due(after(1, 250, 260)) && !is_due(after(2, 250, 260)));
        assert!(is_due(after(20, 100, 110)), "the destination stalls");
        assert!(is_due(after(20, 5, 260)), "the last pages are slow");
    }

    #[test]
    fn a_last_try_risks_no_comparison_that_has_been_part_of_a_miss() {
        let is_due = |it: Comparing, time| it.is_due(ms(time), terms(true), ms(0));
        assert!(is_due(after(3, 5, 260), 150));
        assert!(!is_due(after(0, 0, 0), 151) && !is_due(after(1, 100, 110), 100));
    }
}
