//! How long an attempt stops its guest, and where the time goes.

use std::time::Duration;

use stillpoint_api::{BlackoutParts, Progress};
use tokio::time::Instant;

use super::rest::Stopwatch;

const STEPS: [&str; 4] = [
    "stopping the guest",
    "sending the last pages",
    "sealing the guest",
    "waiting for the destination to verify its copy",
];

/// News that comes later may have waited for this daemon, or on its way.
const PROMPT: Duration = Duration::from_millis(100);

/// A final pause. It begins before the guest stops and ends after it goes on, so its length is
/// never less than the guest's own figure.
pub struct Blackout {
    pub limit: Duration,
    stopwatch: Stopwatch,
    /// When each of its steps ended.
    laps: Vec<Instant>,
    /// The guest had gone on by then, but perhaps long before.
    pub ended_by: Option<Instant>,
    /// The figures of the longest earlier one.
    earlier: (Option<f64>, Option<BlackoutParts>),
    earlier_stall_ms: f64,
}

impl Blackout {
    /// Withholds an earlier pause's figures. This one may be longer, and its end may go unseen.
    pub fn begin(limit: Duration, stopwatch: Stopwatch, progress: &mut Progress) -> Self {
        let earlier = (progress.blackout_ms.take(), progress.blackout_parts.take());
        let earlier_stall_ms = progress.stall_ms.take().unwrap_or(0.0);
        Self { limit, stopwatch, laps: Vec::new(), ended_by: None, earlier, earlier_stall_ms }
    }

    /// The guest would not run anyway, so none of the pause has counted so far.
    pub fn is_at_rest(&self) -> bool {
        self.stopwatch.is_at_rest()
    }

    /// The guest's rest may have ended unseen, so all of the pause counts.
    pub fn note_start(&mut self) {
        self.stopwatch = Stopwatch::since(self.stopwatch.began);
    }

    pub fn lap(&mut self) {
        self.laps.push(Instant::now());
    }

    pub fn age(&self) -> Duration {
        self.stopwatch.began.elapsed()
    }

    /// Whether an end so long `ago` is worth a question about its true time.
    pub fn seems_long(&self, ago: Duration) -> bool {
        self.age().saturating_sub(ago) > PROMPT
    }

    pub fn has_overrun(&self) -> bool {
        self.stopwatch.stopped() > self.limit
    }

    /// Names the step that has taken longest so far.
    pub fn slowest_step(&self, has_local_disks: bool) -> String {
        let (step, took) = STEPS
            .iter()
            .zip(self.steps(self.stopwatch.began, Instant::now()))
            .max_by_key(|it| it.1)
            .expect("there are four");
        let is_with_sync = has_local_disks && STEPS.last() == Some(step);
        let sync = if is_with_sync { " and sync its local folder" } else { "" };
        format!("{} ms went to {step}{sync}", took.as_millis())
    }

    /// Steps that were not reached took no time.
    fn steps(&self, began: Instant, ended: Instant) -> [Duration; 4] {
        let mut since = began;
        std::array::from_fn(|step| {
            let lap = self.laps.get(step).map_or(ended, |lap| *lap.clamp(&began, &ended));
            lap - std::mem::replace(&mut since, lap)
        })
    }

    /// Another host's clock cannot date the end earlier than this.
    pub fn since_last_step(&self) -> Duration {
        self.laps.last().unwrap_or(&self.stopwatch.began).elapsed()
    }

    /// The guest went on so long `ago`. An attempt reports the longest of its final pauses.
    pub fn end(self, ago: Duration, progress: &mut Progress) {
        let ended = self.stopwatch.began + self.age().saturating_sub(ago);
        let began = self.stopwatch.counts_from().map_or(ended, |from| from.min(ended));
        let ms = |time: Duration| time.as_secs_f64() * 1e3;
        progress.stall_ms = Some(ms(ended - began).max(self.earlier_stall_ms));
        if self.earlier.0 > Some(ms(ended - began)) {
            (progress.blackout_ms, progress.blackout_parts) = self.earlier;
            progress.overran = self.earlier.0 > Some(ms(self.limit));
            return;
        }
        let [stop_ms, last_pages_ms, seal_ms, handoff_ms] = self.steps(began, ended).map(ms);
        progress.blackout_ms = Some(ms(ended - began));
        progress.blackout_parts =
            Some(BlackoutParts { stop_ms, last_pages_ms, seal_ms, handoff_ms });
        progress.overran = ended - began > self.limit;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_slowest_step_is_named_and_not_the_one_in_which_time_ran_out() {
        let mut blackout = Blackout::begin(
            Duration::ZERO,
            Stopwatch::since(Instant::now()),
            &mut Progress::default(),
        );
        for length in [1, 220, 1] {
            tokio::time::advance(Duration::from_millis(length)).await;
            blackout.lap();
        }
        tokio::time::advance(Duration::from_millis(78)).await;
        assert_eq!(blackout.slowest_step(true), "220 ms went to sending the last pages");
    }

    #[tokio::test(start_paused = true)]
    async fn the_longest_pause_is_reported_and_none_while_one_has_not_ended() {
        let mut progress = Progress::default();
        for (length, longest) in [(200, 200.0), (100, 200.0), (600, 600.0)] {
            let blackout = Blackout::begin(
                Duration::from_millis(300),
                Stopwatch::since(Instant::now()),
                &mut progress,
            );
            assert_eq!(progress.blackout_ms, None);
            tokio::time::advance(Duration::from_millis(length)).await;
            blackout.end(Duration::ZERO, &mut progress);
            assert_eq!((progress.blackout_ms, progress.overran), (Some(longest), length > 300));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_destination_of_local_disks_has_its_folder_named() {
        let mut blackout =
            Blackout::begin(PROMPT, Stopwatch::since(Instant::now()), &mut Progress::default());
        (0..3).for_each(|_| blackout.lap());
        tokio::time::sleep(2 * PROMPT).await;
        let names_it = [false, true].map(|it| blackout.slowest_step(it).contains("local folder"));
        assert_eq!(names_it, [false, true]);
    }
}
