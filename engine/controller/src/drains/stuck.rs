//! Moves that neither go on nor end, as when a guest's process hangs.

use std::time::Duration;

use stillpoint_api::{Blocker, HostState};
use stillpoint_handoff::part::Part;
use stillpoint_handoff::{GuestId, Mark, Side};
use tokio::time::Instant;

use crate::attempts::is_movable;
use crate::records::{AttemptRecord, DrainId, Life};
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

/// For a guest that waits for another's move, which is stuck for this `reason`.
pub fn behind(record: &AttemptRecord, reason: &str) -> String {
    format!("it waits for the move of {}: {reason}", record.attempt.guest.name)
}

/// Why the guest waits for good for another member of its group.
pub fn of_peer(view: &View, guest: GuestId, now: Instant) -> Option<String> {
    let peer = view.moving_peer(guest)?;
    let moves = view.open_attempts(peer.id);
    let mut moves = moves.filter(|it| it.is_undecided() || it.decision.is_in_transit());
    let reason = moves.find_map(|record| of_move(view, record, now))?;
    Some(format!("it waits for the move of {}, of its spread group: {reason}", peer.name))
}

/// Why the drain can start nothing, if moves that are stuck use up its `max_in_flight`.
pub fn of_seats(view: &View, drain: DrainId, now: Instant) -> Option<String> {
    let (seats, taken) = (view.drains[&drain].max_in_flight?, view.in_flight.get(&drain)?);
    let mut records = taken.iter().map(|id| &view.attempts[id]);
    let first = records.next().filter(|_| taken.len() >= seats as usize)?;
    let reason = of_move(view, first, now)?;
    records.all(|it| of_move(view, it, now).is_some()).then(|| behind(first, &reason))
}

/// The moves that are stuck, and that a host's turn would wait for.
pub fn of_host(view: &View, host: &HostEntry, now: Instant) -> Vec<Blocker> {
    let held = host.guests.iter().filter(|(_, id)| !is_movable(view, &view.guests[id]));
    let records = view.attempts_of(host).chain(held.flat_map(|(_, id)| view.open_attempts(*id)));
    let mut blockers: Vec<Blocker> = Vec::new();
    for record in records {
        let guest = &record.attempt.guest.name;
        let reason = of_move(view, record, now);
        if let Some(reason) = reason.filter(|_| blockers.iter().all(|it| it.guest != *guest)) {
            blockers.push(Blocker { guest: guest.clone(), host: host.name.clone(), reason });
        }
    }
    blockers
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
        let uncalled = |side| view.hosts.get(record.host(side))?.uncalled();
        let cause = Side::BOTH.into_iter().find_map(uncalled);
        let cause = cause.as_deref().unwrap_or("its process does not answer");
        format!("{cause}, so its move from {} to {} cannot be cleared up", ticket.from, ticket.to)
    })
}

/// A lost guest's last copy, which keeps the host from being safe however empty it is.
pub fn last_copy(view: &View, host: &HostEntry) -> Option<Blocker> {
    let (guest, reason) = crate::hosts::rescues::obstacle(view, host, None)?;
    Some(Blocker { guest, host: host.name.clone(), reason })
}
