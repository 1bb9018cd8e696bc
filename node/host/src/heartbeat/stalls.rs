//! Measures how much of its time this host loses, by how late short naps end.
//!
//! Only the host can tell its own stalls from a peer's. It naps while it has a part in a move, after
//! a late heartbeat, and for as long as it says that it stalls.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use tracing::info;

use crate::Host;

const NAP: Duration = Duration::from_millis(20);
/// The timer's own grain.
const ON_TIME: Duration = Duration::from_millis(2);
/// One freeze, however long, does not make a host slow.
const LONGEST_STALL: Duration = Duration::from_millis(300);
const SHORTEST_WATCH_S: f64 = 1.2;
/// Older naps count less, by a factor of e in this time.
const MEMORY_S: f64 = 3.0;
const WATCH_ON_FOR: Duration = Duration::from_secs(2);

const SLOW_FROM_PERCENT: u8 = 30;
const WELL_BELOW_PERCENT: u8 = 10;
/// Each change is a write to the ledger, and may have plans made again.
const LEAST_CHANGE_PERCENT: u8 = 20;
const BETWEEN_CHANGES: Duration = Duration::from_secs(5);

/// Whether a wait that should have ended `ago` is a reason to measure.
pub fn is_late(ago: Duration) -> bool {
    ago > NAP
}

#[derive(Default)]
struct Meter {
    watched_s: f64,
    lost_s: f64,
    lost_percent: Option<u8>,
    since_change: Option<Duration>,
}

impl Meter {
    /// Returns whether `lost_percent` has changed.
    fn note_nap(&mut self, took: Duration) -> bool {
        let lost = took.saturating_sub(NAP + ON_TIME).min(LONGEST_STALL).as_secs_f64();
        let watched = NAP.as_secs_f64() + lost;
        let kept = (-watched / MEMORY_S).exp();
        (self.watched_s, self.lost_s) =
            (self.watched_s * kept + watched, self.lost_s * kept + lost);
        self.since_change = self.since_change.map(|time| time + took);
        let percent = (100.0 * self.lost_s / self.watched_s) as u8;
        let is_news = match self.lost_percent {
            None => percent >= SLOW_FROM_PERCENT,
            Some(old) if percent >= SLOW_FROM_PERCENT => {
                old.abs_diff(percent) >= LEAST_CHANGE_PERCENT
            }
            Some(_) => percent < WELL_BELOW_PERCENT,
        };
        let may_change = self.watched_s >= SHORTEST_WATCH_S
            && self.since_change.is_none_or(|time| time >= BETWEEN_CHANGES);
        if is_news && may_change {
            self.lost_percent = Some(percent).filter(|it| *it >= SLOW_FROM_PERCENT);
            self.since_change = Some(Duration::ZERO);
        }
        is_news && may_change
    }
}

pub async fn watch(host: Arc<Host>, late_beat: Arc<Notify>) {
    let is_moving = || host.registry.lock().attempts.has_parts();
    loop {
        tokio::select! {
            biased;
            () = late_beat.notified() => {}
            () = host.until(|registry| registry.attempts.has_parts().then_some(())) => {}
        }
        let (mut meter, mut needed) = (Meter::default(), Instant::now());
        while needed.elapsed() < WATCH_ON_FOR {
            let began = Instant::now();
            sleep(NAP).await;
            if meter.note_nap(began.elapsed()) {
                match meter.lost_percent {
                    Some(percent) => info!(percent, "the host loses much of its time"),
                    None => info!("the host keeps up again"),
                }
                host.config.link.note_starvation(meter.lost_percent.is_some());
                host.registry.lock().lost_percent = meter.lost_percent;
                host.beat_now.notify_one();
            }
            if meter.lost_percent.is_some() || is_moving() {
                needed = Instant::now();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// So many times, five naps that are on time and one that is `late_ms`. Returns the changes.
    fn play(meter: &mut Meter, times: usize, late_ms: u64) -> Vec<Option<u8>> {
        let naps = [0, 0, 0, 0, 0, late_ms].into_iter().cycle().take(6 * times);
        let note =
            |ms| meter.note_nap(NAP + Duration::from_millis(ms)).then_some(meter.lost_percent);
        naps.filter_map(note).collect()
    }

    #[test]
    fn one_freeze_and_short_delays_change_nothing() {
        let mut meter = Meter::default();
        assert_eq!(play(&mut meter, 1, 60_000), []);
        assert_eq!(play(&mut meter, 500, 10), []);
        assert_eq!(play(&mut meter, 1, 60_000), []);
    }

    #[test]
    fn steady_stalls_are_told_once_and_so_is_their_end() {
        let mut meter = Meter::default();
        assert!(matches!(play(&mut meter, 500, 120)[..], [Some(45..=55)]));
        assert_eq!(play(&mut meter, 50, 0), [None]);
    }
}
