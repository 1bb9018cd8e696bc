//! Moves that neither go on nor end, as when a guest's process hangs.

use std::time::Duration;

use stillpoint_api::Blocker;
use stillpoint_handoff::GuestId;
use stillpoint_state::attempts::is_movable;
use stillpoint_state::drains::blockers::{PATIENCE, blocker, of_move};
use stillpoint_state::records::{AttemptRecord, DrainId, Life};
use stillpoint_state::view::{HostEntry, View};
use tokio::time::Instant;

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
