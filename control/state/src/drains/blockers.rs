//! What a drain says of the moves and copies that block it.

use std::time::Duration;

use stillpoint_api::{Blocker, HostState};
use stillpoint_handoff::part::Part;
use stillpoint_handoff::{Mark, Side};
use tokio::time::Instant;

use crate::guests::rescues;
use crate::records::AttemptRecord;
use crate::view::{HostEntry, Stored, View};

/// Longer than a daemon takes to restart, or to be found silent.
pub const PATIENCE: Duration = Duration::from_secs(6);

pub fn retire_it(host: &str) -> String {
    format!("{host} is silent; if it is dead for good, retire it")
}

/// The silent host without whose word this side cannot go on.
pub fn awaited<'r>(view: &View, record: &'r AttemptRecord, side: Side) -> Option<&'r str> {
    let needs_other = match record.decision.mark(side) {
        // It has the last pages, and keeps them for a state that the source may yet send.
        Some(Mark::Open) if side == Side::Destination => {
            record.decision.is_cleared() && !record.decision.has_finished(side)
        }
        Some(mark) => Part::depends_on_peer(mark),
        None => record.is_undecided() && record.decision.is_over(),
    };
    let other = record.host(side.other());
    (needs_other && view.host_is(other, |it| it.state() == HostState::Silent)).then_some(other)
}

/// Why this attempt, which is not settled, will not end by itself.
pub fn of_move(view: &View, record: &Stored<AttemptRecord>, now: Instant) -> Option<String> {
    let silent = Side::BOTH.into_iter().find_map(|side| awaited(view, record, side));
    silent.map(retire_it).or_else(|| blocker(view, record, now))
}

/// Why this attempt, which is not settled, blocks a drain of one of its hosts.
pub fn blocker(view: &View, record: &Stored<AttemptRecord>, now: Instant) -> Option<String> {
    let hosts = Side::BOTH.into_iter().filter_map(|side| view.hosts.get(record.host(side)));
    let mut problems = hosts.flat_map(|host| host.problems().map(|it| (&host.name, it)));
    // Such as that its last copy cannot be saved.
    let id = || record.ticket().attempt.to_string();
    if let Some((host, problem)) = problems.find(|(_, problem)| problem.detail.contains(&id())) {
        return Some(format!("its move cannot be cleared up on {host}: {}", problem.detail));
    }
    let deadline = record.terms.as_ref().filter(|_| record.is_undecided());
    let due = record.written + deadline.map_or(Duration::ZERO, |terms| terms.deadline) + PATIENCE;
    (now >= due).then(|| {
        let ticket = record.ticket();
        let uncalled = |side| view.hosts.get(record.host(side))?.uncalled();
        // A host cannot end its part without writing a mark there.
        let unwritable = |side| {
            let host = view.hosts.get(record.host(side))?;
            let problem = host.problems().find(|it| it.code == "runtime_folder_failing")?;
            Some(format!("on {}, {}", host.name, problem.detail))
        };
        let cause = Side::BOTH.into_iter().find_map(|side| uncalled(side).or(unwritable(side)));
        let cause = cause.as_deref().unwrap_or("its process does not answer");
        format!("{cause}, so its move from {} to {} cannot be cleared up", ticket.from, ticket.to)
    })
}

/// A lost guest's last copy, which keeps the host from being safe however empty it is.
pub fn last_copy(view: &View, host: &HostEntry) -> Option<Blocker> {
    let of_disks = || crate::guests::disks::obstacle(view, host, host.disk_copies());
    let (guest, reason) = rescues::obstacle(view, host, None).or_else(of_disks)?;
    Some(Blocker { guest, host: host.name.clone(), reason })
}
