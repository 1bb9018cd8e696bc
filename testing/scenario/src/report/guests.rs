//! What the drain cost the guests, from their own meters.

use std::time::Duration;

use serde::Serialize;
use stillpoint_synthetic::{Meter, PROGRESS_WINDOW};

use super::Spread;
use crate::meters::Metered;

/// Nobody sees into a VM, so each millisecond for which it runs counts as one write.
const VM_WRITES_S: f64 = 1000.0;

/// What the drain cost some guests.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Impact {
    pub blackout_ms: Spread,
    pub stall_ms: Spread,
    pub lost_work: LostWork,
    /// Null if no guest was meant to run for a whole window.
    pub least_progress: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct LostWork {
    pub overall: f64,
    pub worst_guest: f64,
}

/// One guest's figures.
#[derive(Debug, PartialEq)]
pub struct Cost {
    /// The longest, if it moved while running.
    blackout_ms: Option<f64>,
    stall_ms: f64,
    asked_writes: f64,
    missed_writes: f64,
    least_progress: Option<f64>,
}

impl Cost {
    /// `blackout_bound_ms` is the source's, and stands in where two hosts share no clock.
    pub fn new(
        calm: &Meter,
        metered: &Metered,
        drain: Duration,
        blackout_bound_ms: Option<f64>,
    ) -> Self {
        let meter = &metered.meter;
        let reached_before =
            (calm.meant_to_run_s > 0.0).then(|| calm.writes as f64 / calm.meant_to_run_s);
        let (rate, writes) = if metered.is_vm {
            (VM_WRITES_S, VM_WRITES_S * (meter.meant_to_run_s - meter.stopped_s).max(0.0))
        } else {
            (meter.asked_writes_per_s.or(reached_before).unwrap_or(0.0), meter.writes as f64)
        };
        let blackouts = meter.blackouts_ms.iter().filter_map(|own| own.or(blackout_bound_ms));
        let blackout_ms = blackouts.reduce(f64::max);
        let unmetered = meter.blackouts_ms.iter().filter(|own| own.is_none()).count() as f64;
        let asked =
            rate * (meter.meant_to_run_s + unmetered * blackout_bound_ms.unwrap_or(0.0) / 1e3);
        let missed_writes = (asked - writes).max(0.0);
        // Meters are read one by one, so a period is longer than the drain. All that was missed in
        // it is laid to the drain, and the calm around the drain does not dilute that.
        let share_of_period = drain.div_duration_f64(metered.period).min(1.0);
        let asked_in_window = rate * PROGRESS_WINDOW.as_secs_f64();
        let fewest_writes =
            meter.fewest_writes.filter(|_| asked_in_window >= 1.0 && !metered.is_vm);
        Self {
            blackout_ms,
            stall_ms: meter.longest_stall_ms.max(blackout_ms.unwrap_or(0.0)),
            asked_writes: (asked * share_of_period).max(missed_writes),
            missed_writes,
            least_progress: fewest_writes.map(|fewest| (fewest as f64 / asked_in_window).min(1.0)),
        }
    }
}

impl Impact {
    pub fn of(costs: &[&Cost]) -> Self {
        let share = |missed: f64, asked: f64| if asked >= 1.0 { missed / asked } else { 0.0 };
        let sum = |of: fn(&Cost) -> f64| costs.iter().map(|cost| of(cost)).sum();
        let each = costs.iter().map(|cost| share(cost.missed_writes, cost.asked_writes));
        Self {
            blackout_ms: costs.iter().filter_map(|cost| cost.blackout_ms).collect(),
            stall_ms: costs.iter().map(|cost| cost.stall_ms).collect(),
            lost_work: LostWork {
                overall: share(sum(|cost| cost.missed_writes), sum(|cost| cost.asked_writes)),
                worst_guest: each.fold(0.0, f64::max),
            },
            least_progress: costs.iter().filter_map(|cost| cost.least_progress).reduce(f64::min),
        }
    }
}

/// The share of their asked-for writes that some guests made. `None` if none were asked for.
pub fn writes_delivered<'a>(meters: impl Iterator<Item = &'a Meter>) -> Option<f64> {
    let counts = meters
        .filter_map(|it| Some((it.writes as f64, it.asked_writes_per_s? * it.meant_to_run_s)));
    share_of(counts)
}

pub fn reboots_delivered<'a>(meters: impl Iterator<Item = &'a Meter>) -> Option<f64> {
    share_of(meters.map(|it| (it.reboots as f64, it.reboots_due as f64)))
}

fn share_of(counts: impl Iterator<Item = (f64, f64)>) -> Option<f64> {
    let (done, asked) =
        counts.fold((0.0, 0.0), |sums, (done, asked)| (sums.0 + done, sums.1 + asked));
    (asked >= 1.0).then(|| (done / asked).min(1.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn meter(rate: Option<f64>, meant_to_run_s: f64, writes: u64) -> Meter {
        Meter { asked_writes_per_s: rate, meant_to_run_s, writes, ..Meter::default() }
    }

    fn cost(calm: Meter, meter: Meter, period_s: u64, bound: Option<f64>) -> Cost {
        let metered = Metered { meter, period: Duration::from_secs(period_s), is_vm: false };
        Cost::new(&calm, &metered, Duration::from_secs(4), bound)
    }

    fn lost(costs: &[&Cost]) -> (f64, f64) {
        let LostWork { overall, worst_guest } = Impact::of(costs).lost_work;
        (overall, worst_guest)
    }

    #[test]
    fn one_guests_surplus_does_not_hide_anothers_loss() {
        let slowed = cost(Meter::default(), meter(Some(100.0), 4.0, 300), 4, None);
        let ahead = cost(meter(None, 1.0, 100), meter(None, 4.0, 900), 4, None);
        let asleep = cost(Meter::default(), meter(Some(100.0), 0.0, 0), 4, None);
        assert_eq!(lost(&[&slowed, &ahead, &asleep]), (0.125, 0.25));
    }

    #[test]
    fn a_vm_loses_the_time_for_which_it_was_stopped() {
        let meter = Meter { stopped_s: 1.0, fewest_writes: Some(0), ..meter(None, 4.0, 0) };
        let metered = Metered { meter, period: Duration::from_secs(4), is_vm: true };
        let vm = Cost::new(&Meter::default(), &metered, metered.period, None);
        assert_eq!((lost(&[&vm]), vm.least_progress), ((0.25, 0.25), None));
    }

    #[test]
    fn calm_time_around_the_drain_does_not_dilute_lost_work() {
        let read_late = cost(Meter::default(), meter(Some(100.0), 8.0, 700), 8, None);
        assert_eq!(lost(&[&read_late]), (0.25, 0.25));
    }

    #[test]
    fn without_a_shared_clock_the_sources_bound_counts_as_blackout_stall_and_loss() {
        let moved = Meter {
            blackouts_ms: vec![None],
            fewest_writes: Some(5),
            ..meter(Some(100.0), 3.0, 300)
        };
        let impact = Impact::of(&[&cost(Meter::default(), moved, 4, Some(1000.0))]);
        assert_eq!((impact.blackout_ms.max, impact.stall_ms.max), (Some(1000.0), Some(1000.0)));
        assert_eq!((impact.lost_work.overall, impact.least_progress), (0.25, Some(0.2)));
    }
}
