//! Moves that neither go on nor end, as when a guest's process hangs.

use std::time::Duration;

use stillpoint_handoff::{GuestId, Side};
use tokio::time::Instant;

use crate::records::{AttemptRecord, Life};
use crate::view::{HostEntry, Stored, View};

/// Longer than a daemon takes to restart, or to be found silent.
const PATIENCE: Duration = Duration::from_secs(6);

/// A large guest fills its memory for a while.
const STARTING: Duration = Duration::from_secs(30);

pub fn is_overdue(since: Instant) -> bool {
    since.elapsed() >= PATIENCE
}

/// Why a guest that cannot be moved now blocks the drain of its host, if it does.
pub fn of_guest(view: &View, host: &HostEntry, id: GuestId, now: Instant) -> Option<String> {
    let guest = &view.guests[&id];
    if guest.life == Life::Starting {
        return (now >= guest.since + STARTING).then(|| "it has not finished starting".to_owned());
    }
    let mut attempts = view.attempts_of(host).filter(|record| record.attempt.guest.id == id);
    attempts.find_map(|record| blocker(view, record, now))
}

/// Why this attempt, which is not settled, blocks a drain of one of its hosts.
pub fn blocker(view: &View, record: &Stored<AttemptRecord>, now: Instant) -> Option<String> {
    let hosts = Side::BOTH.into_iter().filter_map(|side| view.hosts.get(record.host(side)));
    let mut problems = hosts.flat_map(|host| host.problems().map(|it| (&host.name, it)));
    // Such as that its last copy cannot be saved.
    let id = record.ticket().attempt.to_string();
    if let Some((host, problem)) = problems.find(|(_, problem)| problem.detail.contains(&id)) {
        return Some(format!("its move cannot be cleared up on {host}: {}", problem.detail));
    }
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
