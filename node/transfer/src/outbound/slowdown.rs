//! Accounts for what a throttle costs the guest.

use std::time::Duration;

use stillpoint_api::Progress;
use tokio::time::Instant;

/// Up to when the throttle has been counted, while there is one.
#[derive(Default)]
pub(super) struct Slowdown(Option<Instant>);

impl Slowdown {
    /// From now on the throttle keeps a vCPU back for so long at a time, or is lifted.
    pub fn set(&mut self, stall: Option<Duration>, progress: &mut Progress) {
        self.count(progress);
        self.0 = stall.map(|_| Instant::now());
        note_stall(stall.unwrap_or_default(), progress);
    }

    pub fn count(&mut self, progress: &mut Progress) {
        let now = Instant::now();
        let since = self.0.as_mut().map_or(now, |counted| std::mem::replace(counted, now));
        *progress.slowed_ms.get_or_insert(0.0) += (now - since).as_secs_f64() * 1e3;
    }
}

pub(super) fn note_stall(stall: Duration, progress: &mut Progress) {
    if let Some(longest) = &mut progress.stall_ms {
        *longest = longest.max(stall.as_secs_f64() * 1e3);
    }
}
