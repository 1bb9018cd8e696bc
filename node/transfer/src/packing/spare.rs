//! Measures how many of this process's cores nobody else uses.

use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, sched_getaffinity};
use rustix::time::{ClockId, clock_gettime};

/// The kernel counts in hundredths of a second.
const TICK: Duration = Duration::from_millis(10);
const MEASURE_FOR: Duration = Duration::from_millis(100);
/// An older figure says nothing of the present.
const GOOD_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct SpareCores {
    /// When it last looked, and for how long the cores had been idle or ours by then.
    seen: Option<(Instant, Option<Duration>)>,
    cores: f64,
}

impl SpareCores {
    /// Our own use counts as spare, or packing would drive itself out. What is unknown is not.
    pub fn get(&mut self) -> f64 {
        if self.seen.is_none_or(|(at, _)| at.elapsed() >= MEASURE_FOR) {
            self.note(Instant::now(), idle_or_ours());
        }
        self.cores
    }

    pub fn latest(&self) -> f64 {
        self.cores
    }

    fn note(&mut self, now: Instant, total: Option<Duration>) {
        let before = self.seen.replace((now, total)).filter(|(then, _)| now - *then < GOOD_FOR);
        let measure = |(then, earlier): (Instant, Option<Duration>)| {
            Some(total?.saturating_sub(earlier?).div_duration_f64(now - then))
        };
        self.cores = before.and_then(measure).unwrap_or(0.0);
    }
}

fn idle_or_ours() -> Option<Duration> {
    let stat = std::fs::read_to_string("/proc/stat").ok()?;
    let ours = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).ok()?;
    Some(idle(&stat, &sched_getaffinity(None).ok()?) + ours)
}

fn idle(stat: &str, allowed: &CpuSet) -> Duration {
    let ticks_of = |line: &str| {
        let (number, counts) = line.strip_prefix("cpu")?.split_once(' ')?;
        number.parse().ok().filter(|it| *it < CpuSet::MAX_CPU && allowed.is_set(*it))?;
        // Idle, and waiting for a disk.
        counts.split(' ').skip(3).take(2).map(|it| it.parse::<u64>().ok()).sum::<Option<u64>>()
    };
    let ticks: u64 = stat.lines().filter_map(ticks_of).sum();
    Duration::from_millis(ticks * TICK.as_millis() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_cores_that_this_process_may_use_count() {
        let stat = "cpu  3 0 3 777 9 0\ncpu0 1 0 1 700 4 0\ncpu1 1 0 1 70 3 0\ncpu2 1 0 1 7 2 0\n";
        let mut allowed = CpuSet::new();
        [1, 2].into_iter().for_each(|core| allowed.set(core));
        assert_eq!(idle(stat, &allowed), TICK * 82);
        assert!(idle_or_ours().unwrap() > Duration::ZERO);
    }

    #[test]
    fn no_core_is_spare_until_a_recent_measurement_says_so() {
        let (mut spare, start, ms) = (SpareCores::default(), Instant::now(), Duration::from_millis);
        let looks = [(0, Some(1000)), (250, Some(2000)), (9000, Some(99_000)), (9250, None)];
        let figures = looks.map(|(at, total)| {
            spare.note(start + ms(at), total.map(ms));
            spare.latest()
        });
        assert_eq!(figures, [0.0, 4.0, 0.0, 0.0]);
    }
}
