//! Moves that neither go on nor end, as when a guest's process hangs.

use std::time::Duration;

use tokio::time::Instant;

use crate::records::AttemptRecord;
use crate::view::Stored;

/// Longer than a daemon takes to restart, or to be found silent.
const PATIENCE: Duration = Duration::from_secs(6);

/// Why this attempt, which is not settled, blocks a drain of one of its hosts.
pub fn blocker(record: &Stored<AttemptRecord>, now: Instant) -> Option<String> {
    let deadline = record.terms.as_ref().filter(|_| record.is_undecided());
    let due = record.written + deadline.map_or(Duration::ZERO, |terms| terms.deadline) + PATIENCE;
    (now >= due).then(|| {
        let ticket = record.ticket();
        format!(
            "its process does not answer, so its move from {} to {} cannot be cleared up",
            ticket.from, ticket.to
        )
    })
}
