//! How long an attempt stops its guest, and where the time goes.

use std::time::Duration;

use stillpoint_api::{BlackoutParts, Progress};
use tokio::time::Instant;

/// A final pause. It begins before the guest stops and ends after it goes on, so its length is
/// never less than the guest's own figure.
pub struct Blackout {
    pub limit: Duration,
    began: Instant,
    /// When each of its steps ended.
    laps: Vec<Instant>,
    /// The figures of the longest earlier one.
    earlier: (Option<f64>, Option<BlackoutParts>),
}

impl Blackout {
    /// Withholds an earlier pause's figures. This one may be longer, and its end may go unseen.
    pub fn begin(limit: Duration, began: Instant, progress: &mut Progress) -> Self {
        let earlier = (progress.blackout_ms.take(), progress.blackout_parts.take());
        Self { limit, began, laps: Vec::new(), earlier }
    }

    pub fn lap(&mut self) {
        self.laps.push(Instant::now());
    }

    /// The guest went on so long `ago`. An attempt reports the longest of its final pauses.
    pub fn end(self, ago: Duration, progress: &mut Progress) {
        let last_lap = self.laps.last().copied().unwrap_or(self.began);
        let ended = last_lap + last_lap.elapsed().saturating_sub(ago);
        let ms = |time: Duration| time.as_secs_f64() * 1e3;
        if self.earlier.0 > Some(ms(ended - self.began)) {
            (progress.blackout_ms, progress.blackout_parts) = self.earlier;
            return;
        }
        let mut since = self.began;
        // Steps that were not reached took no time.
        let [stop_ms, last_pages_ms, seal_ms, handoff_ms] = std::array::from_fn(|step| {
            let lap = self.laps.get(step).copied().unwrap_or(ended);
            ms(lap - std::mem::replace(&mut since, lap))
        });
        progress.blackout_ms = Some(ms(ended - self.began));
        progress.blackout_parts =
            Some(BlackoutParts { stop_ms, last_pages_ms, seal_ms, handoff_ms });
        progress.overran = ended - self.began > self.limit;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_longest_pause_is_reported_and_none_while_one_has_not_ended() {
        let mut progress = Progress::default();
        for (length, longest) in [(200, 200.0), (100, 200.0), (600, 600.0)] {
            let blackout =
                Blackout::begin(Duration::from_millis(300), Instant::now(), &mut progress);
            assert_eq!(progress.blackout_ms, None);
            tokio::time::advance(Duration::from_millis(length)).await;
            blackout.end(Duration::ZERO, &mut progress);
            assert_eq!((progress.blackout_ms, progress.overran), (Some(longest), length > 300));
        }
    }
}
