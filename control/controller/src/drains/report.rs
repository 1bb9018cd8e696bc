//! How a drain stands, read from the view.

use stillpoint_api::{Blocker, Drain, DrainState, DrainedHost, Fate, HostState, LostGuest};
use stillpoint_handoff::Side;
use stillpoint_state::drains::blockers;
use stillpoint_state::drains::progress::{Phase, is_cordoned_by, phase};
use stillpoint_state::drains::record::{DrainRecord, Ending, Loss};
use stillpoint_state::guests::rescues::rescued;
use stillpoint_state::records::{DrainId, Life};
use stillpoint_state::view::{HostEntry, View};
use tokio::time::Instant;

use super::forecast::time_left;
use super::losses::{doubts, losses};
use super::stuck;

/// How the drain has ended, whether or not its record says so yet.
pub fn ending(view: &View, id: DrainId, order: &DrainRecord) -> Option<Ending> {
    order.ended.or_else(|| {
        let progress = view.progress.of(id).filter(|progress| progress.emptying == 0)?;
        let ending = Some(if progress.released > 0 { Ending::Cancelled } else { Ending::Done });
        ending.filter(|_| doubts(view, id, order).is_empty())
    })
}

/// Those that are still lost come first.
pub fn describe_losses(view: &View, losses: Vec<Loss>) -> Vec<LostGuest> {
    let mut lost = Vec::from_iter(losses.into_iter().map(|loss| {
        let guest = view.guests.get(&loss.id);
        let now = guest.map(|guest| match guest.life {
            Life::Lost | Life::Starting => Fate::Lost,
            Life::Live => Fate::Restarted,
            Life::Deleted if guest.successor.is_some() => Fate::Restarted,
            Life::Deleted => Fate::Deleted,
        });
        let rescued = guest.and_then(|guest| rescued(view, guest));
        LostGuest { guest: loss.name, guest_id: loss.id.to_string(), host: loss.host, rescued, now }
    }));
    lost.sort_by_key(|it| it.now != Some(Fate::Lost));
    lost
}

/// `is_behind` holds back what may only be a ledger that has not caught up.
pub fn describe(
    view: &View,
    id: DrainId,
    order: &DrainRecord,
    is_behind: bool,
    wall_ms: u64,
) -> Drain {
    let ending = ending(view, id, order);
    let (mut moved_guests, mut moved_bytes) = view.moved.get(&id).copied().unwrap_or_default();
    let losses = losses(view, id, order);
    for loss in &losses {
        let last_move = loss.attempt.and_then(|attempt| view.attempts.get(&attempt));
        if let Some(counted) = last_move.filter(|it| it.drain() == Some(id) && it.has_moved()) {
            moved_guests = moved_guests.saturating_sub(1);
            moved_bytes = moved_bytes.saturating_sub(counted.attempt.guest.memory_bytes);
        }
    }
    let mut drain = Drain {
        id: id.to_string(),
        state: DrainState::Running,
        dry_run: false,
        doubts: Vec::new(),
        domains: None,
        slow_hosts: Vec::new(),
        hosts: Vec::with_capacity(order.hosts.len()),
        blockers: if is_behind { Vec::new() } else { doubts(view, id, order) },
        lost: describe_losses(view, losses),
        in_flight: view.in_flight.get(&id).map_or(0, |attempts| attempts.len() as u32),
        moved_guests,
        moved_bytes,
        remaining_bytes: 0,
        elapsed_s: order.elapsed(wall_ms).as_secs_f64(),
        time_left_s: None,
    };
    let (mut can_advance, mut sources) = (is_behind, Vec::new());
    for host in order.hosts.iter().map(|name| &view.hosts[name]) {
        let (phase, cordoned) = (phase(host, id, order), is_cordoned_by(host, id, order));
        let is_history = phase == Phase::Finished && !cordoned;
        // Under another's cordon alone, the host could get guests at any moment.
        let is_held = host.intent.cordon_of(id, order).is_some_and(|cordon| cordon.found_safe);
        drain.hosts.push(DrainedHost {
            name: host.name.clone(),
            guests_left: if is_history { 0 } else { host.guests.len() as u32 },
            notices: host.notices.running,
            emptied: phase == Phase::Finished,
            retired: host.intent.retired,
            cordoned,
            safe_to_reboot: is_held && host.is_safe_to_reboot(view.incarnation),
        });
        if phase != Phase::Finished {
            drain.remaining_bytes += host.used_bytes;
        }
        if phase == Phase::Emptying && ending.is_none() && !is_behind {
            let before = drain.blockers.len();
            can_advance |= !add_blockers(view, host, &mut drain.blockers);
            if let Some(mover) = host.drain().filter(|mover| *mover != id) {
                let note = format!(" (the drain {mover} sets the limits on this host)");
                let of_guests =
                    drain.blockers[before..].iter_mut().filter(|it| !it.guest.is_empty());
                of_guests.for_each(|blocker| blocker.reason += &note);
            }
            sources.push(host);
        } else if let Some((guest, reason)) = host.status.obstacle.clone().filter(|_| is_held) {
            drain.blockers.push(Blocker { guest, host: host.name.clone(), reason });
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
pub fn add_blockers(view: &View, host: &HostEntry, blockers: &mut Vec<Blocker>) -> bool {
    let (name, before) = (&host.name, blockers.len());
    let mut block = |guest: &str, reason| {
        blockers.push(Blocker { guest: guest.into(), host: name.clone(), reason })
    };
    if matches!(host.state(), HostState::Silent | HostState::Fenced) {
        host.guests.iter().for_each(|(_, id)| block(&view.guests[id].facts.name, host.why_away()));
        if host.guests.is_empty() {
            block("", host.why_away());
        }
        return true;
    }

    if host.is_at_rest() {
        host.second_machines().for_each(|problem| block("", problem.detail));
    }
    if let Some((guest, reason)) = host.status.obstacle.as_ref().filter(|_| host.is_at_rest()) {
        block(guest, reason.clone());
    }

    let stays = host.intent.stays.iter().filter(|stay| host.drain() == Some(stay.rollout));
    stays
        .filter_map(|stay| view.blocker_of_stay(host, stay))
        .for_each(|it| block(&it.guest, it.reason));

    if let Some(reason) = host.uncalled() {
        block("", reason);
    }

    if host.record.as_ref().is_some_and(|it| !host.audited && stuck::is_overdue(it.written)) {
        block("", format!("the ledger has not been able to record what is on {name}"));
        return true;
    }
    if let Some(cut_off) = host.problems().find(|problem| problem.code == "no_controller") {
        block("", format!("{name} can send no guest away, since {}", cut_off.detail));
        return true;
    }

    let mut stuck = std::collections::BTreeSet::new();
    for record in view.attempts_of(host) {
        let side = if record.ticket().from == *name { Side::Source } else { Side::Destination };
        if let Some(other) = blockers::awaited(view, record, side)
            && stuck.insert(record.attempt.guest.id)
        {
            block(
                &record.attempt.guest.name,
                format!(
                    "a stopped copy waits for word of its move: {}",
                    view.hosts[other].why_away()
                ),
            );
        } else if let Some(reason) = blockers::blocker(view, record, Instant::now())
            && stuck.insert(record.attempt.guest.id)
        {
            block(&record.attempt.guest.name, reason);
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
        && (host.status.stalled
            || host.guests.iter().all(|(_, id)| stuck.contains(id) || view.stays_on(host, *id)))
        && view.attempts_of(host).all(|record| stuck.contains(&record.attempt.guest.id))
}
