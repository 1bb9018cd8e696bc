//! The writes that start and end hosts' turns.

use stillpoint_api::Blocker;

use super::record::{Rollout, Stage, Turn};
use super::standing::Standing;
use crate::drains::losses;
use crate::hosts::majority;
use crate::hosts::mark::{self, Cordon, CordonId};
use crate::key::Key;
use crate::records::{DrainId, DrainRecord, Ending, Mark};
use crate::store::Edit;
use crate::view::{HostEntry, View};

/// Turns that are kept although their rollouts are not known to run. A ledger that forgets may get
/// such a rollout back as running, and must not hand the host out again.
const SPARE_TURNS: usize = 8;

/// Rewritten by whatever adds to the hosts that are down, handed out or failed. So two decisions
/// that each counted them cannot both be made.
fn guard(edit: &mut Edit, id: DrainId) {
    edit.touch(Key::name_guard(id.0 as u64));
    edit.require(Key::Drain(id));
}

/// The most [telling](is_telling) turns of one host. They all are in its mark.
const MAX_TELLING: usize = 256;

/// Whether its rollout is still remembered, and would show the host otherwise without it.
fn is_telling(view: &View, turn: &Turn) -> bool {
    Standing::of(view, turn.rollout)
        .is_some_and(|it| it.order.ended != Some(Ending::Done) || turn.stage != Stage::Done)
}

/// Why the host's mark has no room for another turn.
pub fn too_many(view: &View, host: &HostEntry) -> Option<Blocker> {
    let telling = host.mark.turns.iter().filter(|turn| is_telling(view, turn)).count();
    (telling >= MAX_TELLING).then(|| Blocker {
        guest: String::new(),
        host: host.name.clone(),
        reason: format!(
            "{} has had turns in {MAX_TELLING} rollouts that it failed or that were not finished; \
             it gets another once the oldest is forgotten",
            host.name
        ),
    })
}

fn change(mark: &mut Mark, id: DrainId, change: impl FnOnce(&mut Turn)) {
    mark.turns.iter_mut().find(|turn| turn.rollout == id).map(change);
}

pub fn start(edit: &mut Edit, rollout: Standing, host: &HostEntry, wall_ms: u64) {
    guard(edit, rollout.id);
    mark::amend(edit, host, wall_ms, |mark| {
        let spare = mark.turns.split_off(mark.turns.len().saturating_sub(SPARE_TURNS));
        let holds = |turn: &Turn| mark.cordons.iter().any(|it| it.drain == Some(turn.rollout));
        mark.turns.retain(|turn| {
            host.drains.contains_key(&turn.rollout) || holds(turn) || is_telling(rollout.view, turn)
        });
        mark.turns.extend(spare);
        mark.turns.push(Turn::new(rollout.id, wall_ms));
        let cordon = Cordon::of_drain(rollout.id, rollout.order);
        mark.cordons.push(Cordon { since: wall_ms, ..cordon });
    });
}

pub fn hand_out(edit: &mut Edit, id: DrainId, host: &HostEntry, claim: u64, wall_ms: u64) {
    guard(edit, id);
    edit.require(Key::Host(host.name.clone()));
    edit.require(Key::Status(host.name.clone()));
    mark::amend(edit, host, wall_ms, |mark| {
        change(mark, id, |turn| {
            (turn.stage, turn.claim) = (Stage::Patching, Some(claim));
            turn.patching_ms = Some(wall_ms);
        })
    });
}

pub fn await_return(edit: &mut Edit, id: DrainId, host: &HostEntry, wall_ms: u64) {
    mark::amend(edit, host, wall_ms, |mark| {
        change(mark, id, |turn| {
            (turn.stage, turn.failure, turn.ended_ms) = (Stage::Returning, None, None)
        })
    });
}

pub fn fail(edit: &mut Edit, id: DrainId, host: &HostEntry, failure: &str, wall_ms: u64) {
    guard(edit, id);
    mark::amend(edit, host, wall_ms, |mark| {
        change(mark, id, |turn| {
            (turn.stage, turn.ended_ms) = (Stage::Failed, Some(wall_ms));
            turn.failure = Some(failure.to_owned());
        })
    });
}

pub fn complete(edit: &mut Edit, id: DrainId, host: &HostEntry, wall_ms: u64) {
    edit.require(Key::Host(host.name.clone()));
    uncordon(edit, id, host, wall_ms, |mark| {
        change(mark, id, |turn| {
            (turn.stage, turn.failure, turn.ended_ms) = (Stage::Done, None, Some(wall_ms))
        })
    });
}

/// For a host whose name passes to a new machine. Its retirement had made it done.
pub fn keep_done(view: &View, host: &HostEntry, mark: &mut Mark, wall_ms: u64) {
    for id in host.drains.keys().copied().filter(|id| Standing::of(view, *id).is_some()) {
        if mark.turn(id).is_none_or(|turn| turn.stage == Stage::Emptying) {
            mark.end(&[CordonId(id.0)], host.emptied());
            mark.turns.retain(|turn| turn.rollout != id);
            mark.turns.push(Turn { stage: Stage::Done, ..Turn::new(id, wall_ms) });
        }
    }
}

/// The host, which was never handed out, waits again.
pub fn take_back(edit: &mut Edit, id: DrainId, host: &HostEntry, wall_ms: u64) {
    // Refuses a move that was planned while it still had its turn.
    edit.touch(Key::HostGuard(host.name.clone()));
    uncordon(edit, id, host, wall_ms, |mark| mark.turns.retain(|turn| turn.rollout != id));
}

fn uncordon(
    edit: &mut Edit,
    id: DrainId,
    host: &HostEntry,
    wall_ms: u64,
    change: impl FnOnce(&mut Mark),
) {
    if !host.mark.ledger_members.is_empty() {
        edit.touch(majority::guard());
    }
    mark::amend(edit, host, wall_ms, |mark| {
        mark.end(&[CordonId(id.0)], host.emptied());
        mark.ended.retain(|cordon| cordon.drain != Some(id));
        change(mark);
    });
}

/// Rewrites the order, if these terms, this ending or a lost guest are news.
pub fn update(
    edit: &mut Edit,
    rollout: Standing,
    terms: Rollout,
    ended: Option<Ending>,
    wall_ms: u64,
) {
    let Standing { view, id, order, .. } = rollout;
    let lost = losses::to_record(view, id, order);
    if ended.is_some() || terms != *rollout.terms || lost.len() > order.lost.len() {
        let (version, rollout) = (view.next_stamp(wall_ms), Some(terms));
        let ended_ms = ended.map(|_| wall_ms);
        let order = DrainRecord { ended, ended_ms, version, lost, rollout, ..order.clone() };
        edit.put(Key::Drain(id), &order);
    }
}
