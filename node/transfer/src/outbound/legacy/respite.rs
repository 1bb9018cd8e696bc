//! Lifts a throttle that gains nothing.

use std::time::Duration;

use stillpoint_precopy::Passes;
use tokio::time::Instant;

use crate::error::{Result, TransferError};

/// Under QEMU's own throttle, whatever the slowdown.
const RUNS_BETWEEN_SLEEPS: Duration = Duration::from_millis(10);
/// The least and the most time between two tries at a guest that outruns its stream.
const RESPITES: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(10));
/// Leaves the time to say why, before the deadline says something else.
const LAST_MOMENT: Duration = Duration::from_millis(100);

/// The slowdown that leaves a guest at least this share of the time.
pub(super) fn percent_of(share: f64) -> u8 {
    ((1.0 - share) * 100.0 + 1e-6).min(99.0) as u8
}

/// How long a vCPU sleeps at a time, if its hypervisor slows it so far.
pub(super) fn sleep_at(percent: u8) -> Duration {
    RUNS_BETWEEN_SLEEPS * u32::from(percent) / (100 - u32::from(percent))
}

/// A guest that outruns its stream at its least share is let go for as long as it was tried, and
/// then tried again: its load may pass before the deadline.
pub(super) struct Respite {
    limit: Duration,
    min_progress: f64,
    /// When the present try began, or the next will.
    try_at: Instant,
    /// The slowdown of the last try, and what its final pause would have taken.
    outrun: Option<(u8, Duration)>,
}

impl Respite {
    pub fn new(limit: Duration, min_progress: f64) -> Self {
        Self { limit, min_progress, try_at: Instant::now(), outrun: None }
    }

    pub fn begin(&mut self, last_pass: Duration, share: f64) {
        self.try_at = Instant::now() + self.try_at.elapsed().clamp(RESPITES.0, RESPITES.1);
        self.outrun = Some((percent_of(share), last_pass));
    }

    /// Fails once there is no time for another try.
    pub fn lasts(&self, time_left: Duration) -> Result<bool> {
        match self.outrun {
            Some((percent, last_pass)) if time_left <= LAST_MOMENT => {
                let (limit, needed) = (self.limit, Passes::limit_for(last_pass));
                Err(TransferError::Outrun {
                    limit,
                    share: self.min_progress,
                    percent,
                    last_pass,
                    needed,
                })
            }
            _ => Ok(self.outrun.is_some() && Instant::now() < self.try_at),
        }
    }
}
