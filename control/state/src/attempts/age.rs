//! The times in an attempt's record, which are by its recorder's wall clock.

use std::time::Duration;

use crate::guests::time_to_fill;
use crate::records::AttemptRecord;

/// A report may take this long to be recorded, and clocks may differ by so much.
const SLACK: Duration = Duration::from_secs(2);

/// If no host has timed it, more than this is taken for a jump of the clock.
const OLDEST: Duration = Duration::from_secs(30 * 24 * 3600);

pub(super) fn offset(recorded_ms: u64, wall_ms: u64) -> Option<i64> {
    wall_ms.checked_signed_diff(recorded_ms).filter(|offset| *offset != 0)
}

impl AttemptRecord {
    /// By the wall clock.
    pub fn began_ms(&self) -> u64 {
        self.recorded_ms.saturating_add_signed(self.offset_ms.unwrap_or(0))
    }

    /// This controller has known of it for `seen`.
    pub fn age(&self, wall_ms: u64, seen: Duration) -> Duration {
        let age = Duration::from_millis(wall_ms.saturating_sub(self.began_ms()));
        if age > OLDEST { seen } else { age.max(seen) }
    }

    /// A host begins its part only once the destination has made room.
    pub fn lead(&self) -> Duration {
        time_to_fill(self.attempt.guest.memory_bytes) + SLACK
    }

    /// Dates it anew if the wall clock contradicts a host that began its part `ago`.
    pub fn date(&mut self, wall_ms: u64, ago: Duration) {
        let by_host = wall_ms.saturating_sub(ago.as_millis() as u64);
        let earliest = by_host.saturating_sub(self.lead().as_millis() as u64);
        if !(earliest..=by_host + SLACK.as_millis() as u64).contains(&self.began_ms()) {
            self.offset_ms = offset(self.recorded_ms, by_host);
        }
    }
}
