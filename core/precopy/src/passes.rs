//! When to stop a machine that chooses its own pages, and when to slow it.
//!
//! Such a machine sends its memory in passes, each of what was written during the one before. The
//! next pass is thus a fair guess at the final pause.

use std::time::Duration;

/// Another pass would gain less than a machine's devices cost anyway.
const NEGLIGIBLE: Duration = Duration::from_millis(2);
/// The share of the blackout limit that memory may take. Devices and the handoff need the rest.
const MEMORYS_SHARE: f64 = 0.5;
/// Another pass is worth its time only if the last has shrunk to this share of the one before.
const SHRINKS_TO: f64 = 0.75;
/// The shares of the time for which the vCPUs are kept asleep, in turn.
const SLOWDOWNS: [u8; 5] = [50, 75, 90, 96, 99];
/// Under QEMU, whatever the slowdown.
const RUNS_BETWEEN_SLEEPS: Duration = Duration::from_millis(10);
/// A machine needs so long to act on a slowdown.
const SLOWDOWN_ACTS_IN: Duration = Duration::from_secs(3);
/// A machine may cut short a pass that lasts longer, and begin the next with what was left of it.
const CUT_SHORT_AFTER: Duration = Duration::from_secs(4);
/// The rate is measured over at least this much, so that buffers do not count.
const RATE_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AfterPass {
    GoOn,
    FinalPause,
    /// By this many percent.
    SlowDown(u8),
    /// The guest may be slowed no further, and the last pass would take so long.
    TooFast(Duration),
}

/// Passes that shrink reach [`NEGLIGIBLE`], and the others use up the slowdowns.
pub struct Passes {
    aim: Duration,
    most_percent: u8,
    percent: u8,
    slowed_at: Option<Duration>,
    last_pass_bytes: u64,
    /// When that pass began, and the bytes that had been confirmed by then.
    judged: (Duration, u64),
    confirmed: u64,
    /// A time, and the bytes that had been confirmed by then.
    measured: (Duration, u64),
    bytes_s: f64,
}

impl Passes {
    pub fn new(max_blackout: Duration, min_progress: f64) -> Self {
        Self {
            aim: max_blackout.mul_f64(MEMORYS_SHARE),
            most_percent: ((1.0 - min_progress) * 100.0).clamp(0.0, 99.0) as u8,
            percent: 0,
            slowed_at: None,
            last_pass_bytes: u64::MAX,
            judged: (Duration::ZERO, 0),
            confirmed: 0,
            measured: (Duration::ZERO, 0),
            bytes_s: 0.0,
        }
    }

    /// So much of the stream has been confirmed by `now`, which counts from its start.
    pub fn observe(&mut self, now: Duration, confirmed: u64) {
        self.confirmed = confirmed;
        let (time, bytes) = (now.saturating_sub(self.measured.0), confirmed - self.measured.1);
        let is_due = bytes >= RATE_BYTES && time >= 10 * NEGLIGIBLE || time.as_secs() >= 1;
        if is_due || self.measured.0.is_zero() {
            self.bytes_s = bytes as f64 / time.as_secs_f64().max(1e-6);
        }
        if is_due {
            self.measured = (now, confirmed);
        }
    }

    /// Call it in place of [`observe`](Self::observe) while the stream waits, which says nothing of
    /// the link or the guest. Returns whether the guest has a slowdown, which must be lifted.
    pub fn wait(&mut self, now: Duration, confirmed: u64) -> bool {
        (self.measured, self.judged, self.confirmed) =
            ((now, confirmed), (now, confirmed), confirmed);
        (self.last_pass_bytes, self.slowed_at) = (u64::MAX, None);
        std::mem::take(&mut self.percent) > 0
    }

    pub fn percent(&self) -> u8 {
        self.percent
    }

    /// How long a vCPU sleeps at a time under this slowdown.
    pub fn sleep_at(percent: u8) -> Duration {
        RUNS_BETWEEN_SLEEPS * u32::from(percent) / (100 - u32::from(percent))
    }

    /// The blackout limit that a last pass of this length fits.
    pub fn limit_for(last_pass: Duration) -> Duration {
        last_pass.div_f64(MEMORYS_SHARE)
    }

    pub fn bytes_s(&self) -> u64 {
        self.bytes_s as u64
    }

    pub fn time_for(&self, bytes: u64) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.bytes_s.max(1.0))
    }

    pub fn fits(&self, bytes: u64) -> bool {
        self.time_for(bytes) <= self.aim
    }

    /// A pass of so many bytes, which is not the first, has just begun. The one before was last seen
    /// with `left_bytes` to send.
    pub fn judge(&mut self, now: Duration, pass_bytes: u64, left_bytes: u64) -> AfterPass {
        let (began, confirmed) = std::mem::replace(&mut self.judged, (now, self.confirmed));
        let is_long = now >= began + CUT_SHORT_AFTER;
        if is_long && confirmed == self.confirmed {
            return if self.wait(now, confirmed) {
                AfterPass::SlowDown(0)
            } else {
                AfterPass::GoOn
            };
        }
        let before = std::mem::replace(&mut self.last_pass_bytes, pass_bytes);
        let blackout = self.time_for(pass_bytes);
        let unsent = if is_long { left_bytes.min(before).min(pass_bytes) } else { 0 };
        // On a slow link, all that has landed meanwhile may have come out of buffers.
        let sent = (before - unsent).max(if is_long { self.confirmed - confirmed } else { 0 });
        let shrinks = ((pass_bytes - unsent) as f64) < sent as f64 * SHRINKS_TO;
        // A guest that is slowed pays for each further pass.
        let is_done = blackout <= NEGLIGIBLE || !shrinks || self.percent > 0;
        if is_done && self.fits(pass_bytes) {
            return AfterPass::FinalPause;
        }
        let is_last = self.percent == self.most_percent;
        let acts_in = SLOWDOWN_ACTS_IN * if is_last { 2 } else { 1 };
        if shrinks || self.slowed_at.is_some_and(|then| now < then + acts_in) {
            return AfterPass::GoOn;
        }
        match SLOWDOWNS.into_iter().find(|percent| *percent > self.percent) {
            Some(percent) if !is_last => {
                (self.percent, self.slowed_at) = (percent.min(self.most_percent), Some(now));
                AfterPass::SlowDown(self.percent)
            }
            _ => AfterPass::TooFast(blackout),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is said to a guest that writes so many MB/s over a working set, on a link of 100 MB/s.
    fn verdicts(writes: f64, working_set: f64, min_progress: f64) -> Vec<AfterPass> {
        let mut passes = Passes::new(Duration::from_millis(300), min_progress);
        let (mut sent, mut pass, mut speed, mut said) = (0.0, 500.0, 1.0, Vec::new());
        while !matches!(said.last(), Some(AfterPass::FinalPause | AfterPass::TooFast(_))) {
            sent += pass;
            pass = (pass / 100.0 * writes * speed).min(working_set);
            let now = Duration::from_secs_f64(sent / 100.0);
            passes.observe(now, (sent * 1e6) as u64);
            match passes.judge(now, (pass * 1e6) as u64, 0) {
                AfterPass::GoOn => {}
                AfterPass::SlowDown(percent) => {
                    speed = 1.0 - f64::from(percent) / 100.0;
                    said.push(AfterPass::SlowDown(percent));
                }
                last => said.push(last),
            }
        }
        said
    }

    #[test]
    fn a_guest_is_slowed_only_as_far_as_it_must_and_may_be() {
        use AfterPass::{FinalPause, SlowDown, TooFast};
        assert_eq!(verdicts(20.0, 400.0, 0.0), [FinalPause]);
        assert_eq!(verdicts(1e6, 10.0, 0.0), [FinalPause]);
        assert_eq!(verdicts(250.0, 400.0, 0.0), [SlowDown(50), SlowDown(75), FinalPause]);
        assert!(matches!(verdicts(250.0, 400.0, 0.6)[..], [SlowDown(40), TooFast(_)]));
        assert!(matches!(verdicts(250.0, 400.0, 1.0)[..], [TooFast(_)]));
        assert!(matches!(verdicts(1e6, 400.0, 0.0)[..], [.., SlowDown(99), TooFast(_)]));
    }

    #[test]
    fn the_limit_that_is_advised_lets_the_same_pass_through() {
        let verdict = |limit| {
            let mut passes = Passes::new(limit, 1.0);
            passes.observe(Duration::from_secs(1), 100_000_000);
            passes.judge(Duration::from_secs(1), 50_000_000, 0);
            passes.judge(Duration::from_secs(2), 50_000_000, 0)
        };
        let last_pass = Duration::from_millis(500);
        assert_eq!(verdict(last_pass), AfterPass::TooFast(last_pass));
        assert_eq!(verdict(Passes::limit_for(last_pass)), AfterPass::FinalPause);
    }

    /// What is said in a pass of 8 GB that is cut short every 5 s, at so many MB/s each way.
    fn in_a_long_pass(passes: &mut Passes, sends: u64, writes: u64) -> Vec<AfterPass> {
        let (since, confirmed) = passes.judged;
        let mut left = 8_000_000_000;
        let judge = |tick: u64| {
            let now = since + Duration::from_secs(5 * tick);
            passes.observe(now, confirmed + tick * sends * 5_000_000);
            let unsent = left - sends * 5_000_000;
            left = unsent + writes * 5_000_000;
            passes.judge(now, left, unsent)
        };
        (1..=4).map(judge).filter(|said| *said != AfterPass::GoOn).collect()
    }

    #[test]
    fn a_long_pass_is_judged_by_what_was_written_against_what_was_sent() {
        let fresh = || Passes::new(Duration::from_millis(300), 0.0);
        assert_eq!(in_a_long_pass(&mut fresh(), 100, 0), []);
        assert_eq!(in_a_long_pass(&mut fresh(), 100, 50), []);
        assert_eq!(in_a_long_pass(&mut fresh(), 100, 150), [50, 75, 90].map(AfterPass::SlowDown));
    }

    #[test]
    fn a_long_pass_that_stands_while_its_buffers_drain_does_not_slow_an_idle_guest() {
        let mut passes = Passes::new(Duration::from_millis(300), 0.0);
        for tick in 1..=4 {
            let now = Duration::from_secs(5 * tick);
            passes.observe(now, tick * 500_000);
            assert_eq!(passes.judge(now, 30_000_000, 30_000_000), AfterPass::GoOn);
        }
    }

    #[test]
    fn a_stream_that_waits_does_not_slow_its_guest() {
        let mut passes = Passes::new(Duration::from_millis(300), 0.0);
        in_a_long_pass(&mut passes, 100, 150);
        assert_eq!(in_a_long_pass(&mut passes, 0, 150), [AfterPass::SlowDown(0)]);

        assert_eq!(in_a_long_pass(&mut passes, 100, 150)[0], AfterPass::SlowDown(50));
        let (later, confirmed) = (passes.judged.0 + Duration::from_secs(60), passes.confirmed);
        assert!(passes.wait(later, confirmed) && !passes.wait(later, confirmed));
        passes.observe(later + Duration::from_secs(1), confirmed + 100_000_000);
        assert_eq!(passes.bytes_s(), 100_000_000);
    }
}
