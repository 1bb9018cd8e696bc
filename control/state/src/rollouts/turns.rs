//! Which turns a host's intent keeps.

use stillpoint_api::Blocker;

use super::record::{Stage, Turn};
use super::standing::Standing;
use crate::drains::record::Ending;
use crate::hosts::intent::Intent;
use crate::view::{HostEntry, View};

/// The most [telling](is_telling) turns of one host. They all are in its intent.
const MAX_TELLING: usize = 256;

/// Whether its rollout is still remembered, and would show the host otherwise without it.
pub fn is_telling(view: &View, turn: &Turn) -> bool {
    Standing::of(view, turn.rollout)
        .is_some_and(|it| it.order.ended != Some(Ending::Done) || turn.stage != Stage::Done)
}

/// Why the host's intent has no room for another turn.
pub fn too_many(view: &View, host: &HostEntry) -> Option<Blocker> {
    let telling = host.intent.turns.iter().filter(|turn| is_telling(view, turn)).count();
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

/// For a host whose name passes to a new machine. Its retirement had made it done.
pub fn keep_done(view: &View, host: &HostEntry, intent: &mut Intent, wall_ms: u64) {
    for id in host.drains.keys().copied().filter(|id| Standing::of(view, *id).is_some()) {
        if intent.turn(id).is_none_or(|turn| turn.stage == Stage::Emptying || turn.awaits_retry()) {
            let retries = intent.turn(id).map_or(0, |turn| turn.retries);
            intent.end_cordon_for_turn(id, host.emptied());
            intent.turns.retain(|turn| turn.rollout != id);
            intent.turns.push(Turn { stage: Stage::Done, retries, ..Turn::new(id, wall_ms) });
        }
    }
}
