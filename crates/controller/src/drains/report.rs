//! How a drain stands, read from the view.

use std::time::Duration;

use stillpoint_api::{Blocker, Drain, DrainState, DrainedHost, HostState};
use stillpoint_handoff::{Ruling, Side};

use super::forecast::time_left;
use crate::records::{DrainId, DrainRecord, Ending};
use crate::view::{HostEntry, View};

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Emptying,
    /// It was found empty, or retired. It may have been rebooted and refilled since.
    Finished,
    /// It was uncordoned first.
    Released,
}

fn stage(host: &HostEntry, order: &DrainRecord) -> Stage {
    if host.emptied() >= order.stamp || host.mark.retired {
        Stage::Finished
    } else if host.mark.lifted > order.stamp {
        Stage::Released
    } else {
        Stage::Emptying
    }
}

/// How the drain has ended, whether or not its record says so yet.
pub fn ending(view: &View, order: &DrainRecord) -> Option<Ending> {
    order.ended.or_else(|| {
        let mut stages = order.hosts.iter().map(|name| stage(&view.hosts[name], order));
        stages.try_fold(Ending::Done, |so_far, stage| match stage {
            Stage::Emptying => None,
            Stage::Released => Some(Ending::Cancelled),
            Stage::Finished => Some(so_far),
        })
    })
}

/// `is_behind` holds back what may only be a ledger that has not caught up.
pub fn describe(
    view: &View,
    id: DrainId,
    order: &DrainRecord,
    is_behind: bool,
    wall_ms: u64,
) -> Drain {
    let ending = ending(view, order);
    let (moved_guests, moved_bytes) = view.moved.get(&id).copied().unwrap_or_default();
    let until = if order.ended.is_some() { order.version } else { wall_ms };
    let mut drain = Drain {
        id: id.to_string(),
        state: DrainState::Running,
        dry_run: false,
        hosts: Vec::with_capacity(order.hosts.len()),
        blockers: Vec::new(),
        in_flight: view.in_flight.get(&id).map_or(0, |attempts| attempts.len() as u32),
        moved_guests,
        moved_bytes,
        remaining_bytes: 0,
        elapsed_s: Duration::from_millis(until.saturating_sub(order.stamp)).as_secs_f64(),
        time_left_s: None,
    };
    let (mut can_advance, mut sources) = (is_behind, Vec::new());
    for host in order.hosts.iter().map(|name| &view.hosts[name]) {
        let stage = stage(host, order);
        let is_history = stage == Stage::Finished && host.mark.lifted > order.stamp;
        drain.hosts.push(DrainedHost {
            name: host.name.clone(),
            guests_left: if is_history { 0 } else { host.guests.len() as u32 },
            emptied: stage == Stage::Finished,
            safe_to_reboot: host.is_safe_to_reboot(view.incarnation),
        });
        if stage != Stage::Finished {
            drain.remaining_bytes += host.used_bytes;
        }
        if stage == Stage::Emptying && ending.is_none() && !is_behind {
            can_advance |= !add_blockers(view, host, &mut drain.blockers);
            sources.push(host);
        }
    }
    drain.state = match ending {
        Some(Ending::Done) => DrainState::Done,
        Some(Ending::Cancelled) => DrainState::Cancelled,
        None if can_advance => DrainState::Running,
        None => DrainState::Blocked,
    };
    drain.time_left_s = match drain.state {
        DrainState::Done => Some(0.0),
        DrainState::Running if !is_behind => time_left(view, order, &sources).or_else(|| {
            (moved_bytes > 0)
                .then(|| drain.elapsed_s * drain.remaining_bytes as f64 / moved_bytes as f64)
        }),
        _ => None,
    };
    drain
}

/// Returns whether nothing on the host can move.
pub(super) fn add_blockers(view: &View, host: &HostEntry, blockers: &mut Vec<Blocker>) -> bool {
    let (name, before) = (&host.name, blockers.len());
    let mut block = |guest: &str, reason| {
        blockers.push(Blocker { guest: guest.into(), host: name.clone(), reason })
    };
    let is_silent = |name: &str| view.host_is(name, |host| host.state() == HostState::Silent);
    let retire_it = |name: &str| format!("{name} is silent; if it is dead for good, retire it");
    if !host.is_up() {
        host.guests.iter().for_each(|(_, id)| block(&view.guests[id].facts.name, retire_it(name)));
        if host.guests.is_empty() {
            block("", retire_it(name));
        }
        return true;
    }

    let mut stuck = std::collections::BTreeSet::new();
    for record in view.attempts_of(host) {
        let other = record.host(if record.ticket().from == *name {
            Side::Destination
        } else {
            Side::Source
        });
        let needs_other = match record.decision.ruling() {
            Ruling::Undecided => record.decision.is_orphan(view.incarnation),
            Ruling::Committed => record.ticket().from == *name,
            _ => false,
        };
        if needs_other && is_silent(other) && stuck.insert(record.attempt.guest.id) {
            block(
                &record.attempt.guest.name,
                format!("a stopped copy waits for word of its move: {}", retire_it(other)),
            );
        }
    }
    for (id, reason) in &host.status.blockers {
        let guest = view
            .guests
            .get(id)
            .filter(|guest| host.guests.contains(&(guest.facts.memory_bytes, *id)));
        if let Some(guest) = guest.filter(|_| stuck.insert(*id)) {
            block(&guest.facts.name, reason.clone());
        }
    }
    blockers.len() > before
        && host.guests.iter().all(|(_, id)| stuck.contains(id))
        && view.attempts_of(host).all(|record| stuck.contains(&record.attempt.guest.id))
}
