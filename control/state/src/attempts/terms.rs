//! What follows from the terms on which an attempt was begun.

use std::time::Duration;

use tokio::time::Instant;

use crate::key::hash_with;
use crate::records::{GuestRecord, Terms};
use crate::view::View;

/// A pledge takes three writes to the ledger, and two round trips to a host.
pub const LEAST_MARGIN: Duration = Duration::from_millis(100);

impl Terms {
    /// Time for the outcome to be written before the deadline.
    pub fn margin(&self) -> Duration {
        (self.deadline / 10).clamp(LEAST_MARGIN, Duration::from_secs(1))
    }

    /// The source gives up before the controller does, since it knows better why.
    pub fn give_up_at(&self, since: Instant) -> Instant {
        let lead = (self.deadline / 20).clamp(Duration::from_millis(5), Duration::from_millis(500));
        since + self.deadline.saturating_sub(self.margin() + lead)
    }

    /// From the recording, as this controller saw it. One that loaded the record later cannot know
    /// its age, and relies on the source, which has the deadline too.
    pub fn abort_at(&self, since: Instant) -> Instant {
        since + self.deadline.saturating_sub(self.margin())
    }
}

/// A hash of what a guest's failures may be due to: its host's boot and link, and its rules.
pub fn occasion(view: &View, guest: &GuestRecord) -> u64 {
    let host = &view.hosts[&guest.host];
    let rules = view.rules.record(guest.facts.id).map(|rules| rules.stamp);
    let parts = [host.boot(), host.link_bytes_s(), rules];
    parts.into_iter().fold(0, |seed, part| hash_with(seed ^ part.unwrap_or(0), ""))
}
