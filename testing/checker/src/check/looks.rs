//! Holds what guests were seen to do against the model.

use std::collections::BTreeSet;

use super::model::{Kind, Model, Stop};
use super::requests::Request;
use super::{Record, SECOND, Verdict, World, require};
use crate::*;

/// A running guest that takes no step for this long, with nothing left to disturb it, is stuck.
pub const STUCK_AFTER: Nanos = 3 * SECOND;

/// Each look shows every stop that is surely in force, and none that cannot be.
pub fn show_the_model(record: &Record, model: &Model) -> Verdict {
    let mut waiting: Vec<&Stop> =
        model.stops(Kind::Pause).chain(model.stops(Kind::Suspension)).collect();
    waiting.sort_unstable_by_key(|stop| std::cmp::Reverse(stop.sure().start));
    let mut in_force = Vec::new();
    let mut moves_before = 0;
    for look in &record.looks {
        while let Some(stop) = waiting.pop_if(|stop| stop.sure().start <= look.epoch) {
            in_force.push(stop);
        }
        in_force.retain(|stop| stop.sure().contains(&look.epoch));
        let moved = look.moves != std::mem::replace(&mut moves_before, look.moves);
        shows_all(look, &in_force, moved)?;
        shows_no_other(look, model)?;
        agrees_with_itself(look)?;
    }
    Ok(())
}

fn pauses(look: &Look) -> impl Iterator<Item = &Hold> {
    look.holds.iter().filter(|hold| hold.kind == HoldKind::Pause)
}

fn shows_all(look: &Look, in_force: &[&Stop], moved: bool) -> Verdict {
    let shown: BTreeSet<Epoch> = pauses(look).map(|it| it.epoch).chain(look.suspended_at).collect();
    for stop in in_force {
        let stamp = stop.sure().start;
        require!(
            shown.contains(&stamp),
            if moved { Promise::P4 } else { stop.promise() },
            "the {:?} at epoch {stamp} was gone at epoch {} on {:?}, though nobody had ended it",
            stop.kind,
            look.epoch,
            look.host
        );
    }
    Ok(())
}

fn shows_no_other(look: &Look, model: &Model) -> Verdict {
    let possible = |stop: Option<&Stop>, kind| {
        stop.is_some_and(|stop| stop.kind == kind && stop.possible().contains(&look.epoch))
    };
    for Hold { epoch, request, .. } in pauses(look) {
        let stop = model.stamped(*epoch).or_else(|| model.pause_of(request.as_deref()?));
        // A lost delivery's hold must be gone before a retry is granted another.
        let superseded =
            stop.and_then(|it| it.stamp).is_some_and(|it| it != *epoch && it <= look.epoch);
        require!(
            possible(stop, Kind::Pause) && !superseded,
            Promise::P1,
            "at epoch {} it had a hold at epoch {epoch} for request {request:?}, which was \
             refused, ended or never sent",
            look.epoch
        );
    }
    if let Some(stamp) = look.suspended_at {
        require!(
            possible(model.stamped(stamp), Kind::Suspension),
            Promise::P4,
            "at epoch {} it had a suspension at epoch {stamp}, which was ended or never asked for",
            look.epoch
        );
    }
    Ok(())
}

fn agrees_with_itself(look: &Look) -> Verdict {
    let outside = |hold: &Hold| {
        matches!(hold.kind, HoldKind::Pause | HoldKind::Snapshot | HoldKind::DiskError)
    };
    let due = match look.suspended_at {
        _ if look.holds.iter().any(|hold| hold.kind == HoldKind::Halt) => RunState::Stopped,
        Some(_) => RunState::Suspended,
        None if look.holds.iter().any(outside) => RunState::Paused,
        None => RunState::Running,
    };
    let Look { epoch, state, .. } = look;
    require!(*state == due, Promise::P4, "at epoch {epoch} it was {state:?} and not {due:?}");
    require!(
        due == RunState::Running || !look.executing,
        Promise::P1,
        "at epoch {epoch} it was executing while {due:?}"
    );
    Ok(())
}

/// No vCPU steps, no reset runs and no memory changes while a stop is in force.
pub fn stand_still_when_stopped(record: &Record, model: &Model) -> Verdict {
    for [earlier, later] in record.looks.array_windows() {
        let epochs = earlier.epoch..=later.epoch;
        require!(
            !model.surely_stopped.covers(&epochs)
                || (&earlier.steps, earlier.reboots) == (&later.steps, later.reboots),
            Promise::P1,
            "it stepped or rebooted at epochs {epochs:?}, while it was stopped"
        );
    }
    for [earlier, later] in record.sums.array_windows() {
        let epochs = earlier.epoch..=later.epoch;
        require!(
            !model.surely_stopped.covers(&epochs) || earlier.recomputed == later.recomputed,
            Promise::P1,
            "its memory changed at epochs {epochs:?}, while it was stopped"
        );
    }
    Ok(())
}

/// Counts never fall, and memory holds every write that the vCPUs remember making.
pub fn lose_no_work(record: &Record) -> Verdict {
    for [earlier, later] in record.looks.array_windows() {
        let ordered =
            earlier.epoch < later.epoch || earlier.during.returned() < later.during.sent();
        let kept = earlier.steps.len() == later.steps.len()
            && earlier.steps.iter().zip(&later.steps).all(|(before, after)| before <= after)
            && earlier.reboots <= later.reboots
            && earlier.moves <= later.moves;
        require!(
            kept || !ordered,
            Promise::P3,
            "its steps, reboots or moves fell between epoch {} on {:?} and epoch {} on {:?}",
            earlier.epoch,
            earlier.host,
            later.epoch,
            later.host
        );
    }
    for Sum { epoch, running, recomputed, .. } in &record.sums {
        require!(
            running == recomputed,
            Promise::P3,
            "at epoch {epoch} its memory summed to {recomputed:?}, and its writes to {running:?}"
        );
    }
    Ok(())
}

/// Every reboot that was granted or seen pending is still pending, or has been counted.
pub fn lose_no_reboot(record: &Record, requests: &[Request]) -> Verdict {
    let pending = |look: &Look| {
        look.holds.iter().find(|hold| hold.kind == HoldKind::Reboot).map(|hold| hold.epoch)
    };
    let granted = requests.iter().filter(|request| *request.command == Command::Reboot);
    let stamps: BTreeSet<Epoch> = granted.filter_map(Request::stamp).collect();
    for [earlier, later] in record.looks.array_windows() {
        let since = stamps.range(earlier.epoch..=later.epoch).filter(|it| **it > earlier.epoch);
        let due =
            since.copied().chain(pending(earlier)).filter(|it| Some(*it) != pending(later)).count();
        let done = later.reboots.saturating_sub(earlier.reboots);
        require!(
            due as u64 <= done,
            Promise::P4,
            "between epochs {} and {}, {due} reboots stopped being pending, but {done} ran",
            earlier.epoch,
            later.epoch
        );
    }
    Ok(())
}

/// In the end the engine holds nothing, and a guest that is meant to run does.
pub fn end_undisturbed(record: &Record, world: &World) -> Verdict {
    let looks = record.settled_looks(world);
    let (Some(first), Some(last)) = (looks.first(), looks.last()) else { return Ok(()) };
    for Hold { epoch, kind, .. } in &last.holds {
        require!(
            matches!(kind, HoldKind::Pause | HoldKind::Reboot),
            Promise::P2,
            "a {kind:?} hold at epoch {epoch} was left behind"
        );
    }
    let waited = last.during.sent().saturating_sub(first.during.returned());
    let meant_to_run = looks.iter().all(|look| look.state == RunState::Running);
    require!(
        !(meant_to_run && waited >= STUCK_AFTER && first.steps == last.steps),
        Promise::P4,
        "it is running on {:?}, but takes no step",
        last.host
    );
    Ok(())
}
