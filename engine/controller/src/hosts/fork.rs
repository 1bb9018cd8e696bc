//! Merges a host's mark with the one that a ledger wrote after it had forgotten that.

use super::cordons::{MAX_CORDONS, REMEMBERED_REQUESTS};
use super::mark::{self, Cordon, Mark, Settings};
use crate::rollouts::record::{Stage, Turn};
use crate::store::Edit;
use crate::view::HostEntry;

/// A cordon of either mark stands unless it is known to have ended, and no turn goes back.
pub fn merge(edit: &mut Edit, host: &HostEntry, forgotten: Mark) {
    let receipts = &edit.view.receipts;
    mark::amend(edit, host, forgotten.stamp, |mark| {
        mark.ancestors.extend(forgotten.ancestors.into_iter().chain([forgotten.stamp]));
        mark.ancestors.sort_unstable();
        mark.ancestors.dedup();
        mark.requests.retain(|request| !forgotten.requests.contains(request));
        mark.requests.splice(..0, forgotten.requests);
        mark.requests.drain(..mark.requests.len().saturating_sub(REMEMBERED_REQUESTS));
        (mark.lifted, mark.emptied) =
            (mark.lifted.max(forgotten.lifted), mark.emptied.max(forgotten.emptied));
        mark.ledger_members.extend(forgotten.ledger_members);
        merge_settings(&mut mark.settings, forgotten.settings);
        merge_turns(&mut mark.turns, forgotten.turns);
        merge_cordons(&mut mark.ended, forgotten.ended);
        merge_cordons(&mut mark.cordons, forgotten.cordons);

        let has_ended = |cordon: &&Cordon| {
            mark.ended.iter().any(|ended| ended.id == cordon.id)
                || receipts.ended_cordon(cordon.id..=cordon.id).is_some()
                || cordon.drain.is_some_and(|id| mark.is_done_in(id))
                || cordon.is_shared() && cordon.since < mark.lifted
        };
        let ended: Vec<_> = mark.cordons.iter().filter(has_ended).map(|it| it.id).collect();
        mark.cordons.retain(|cordon| !ended.contains(&cordon.id));
        if !mark.cordons.iter().any(|cordon| cordon.found_safe) {
            mark.ledger_members.clear();
        }
        // So that the mark still fits one transaction.
        mark.cordons.iter_mut().skip(MAX_CORDONS).for_each(|cordon| cordon.reason = None);
    });
}

fn merge_cordons(cordons: &mut Vec<Cordon>, forgotten: Vec<Cordon>) {
    for cordon in forgotten {
        match cordons.iter_mut().find(|known| known.id == cordon.id) {
            Some(known) => known.found_safe |= cordon.found_safe,
            None => cordons.push(cordon),
        }
    }
    cordons.sort_by_key(|cordon| cordon.since);
}

fn merge_turns(turns: &mut Vec<Turn>, forgotten: Vec<Turn>) {
    let progress = |turn: &Turn| match turn.stage {
        Stage::Emptying => 0,
        Stage::Patching => 1,
        Stage::Returning => 2,
        Stage::Failed => 3,
        Stage::Done => 4,
    };
    for turn in forgotten {
        match turns.iter_mut().find(|known| known.rollout == turn.rollout) {
            Some(known) if progress(known) > progress(&turn) => {}
            Some(known) => *known = turn,
            None => turns.push(turn),
        }
    }
    turns.sort_by_key(|turn| turn.emptying_ms);
}

/// Neither mark says which settings it changed, so the later one's stand if it has any.
fn merge_settings(settings: &mut Settings, forgotten: Settings) {
    if settings.is_empty() {
        *settings = forgotten;
    }
}
