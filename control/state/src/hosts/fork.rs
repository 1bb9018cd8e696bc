//! Merges a host's intent with the one that a ledger wrote after it had forgotten that.

use std::collections::BTreeSet;

use stillpoint_protocol::record::Label;

use super::absence;
use super::cordons::MAX_CORDONS;
use super::intent::{self, ANCESTORS, Cordon, Intent};
use crate::key::Key;
use crate::records::Stamp;
use crate::request::merge_latest;
use crate::rollouts::record::{Stage, Turn};
use crate::store::Edit;
use crate::view::HostEntry;

/// An intent with fewer ancestors lists all that it has.
const LEAST_ANCESTORS: usize = ANCESTORS - 3;

/// A cordon of either intent stands unless it is known to have ended, and no turn goes back.
pub fn merge(edit: &mut Edit, host: &HostEntry, mut forgotten: Intent, label: Label) {
    let receipts = &edit.view.receipts;
    // One from a host's old disk may be an ancestor that the list no longer reaches.
    let later = host.intent.ancestors.iter().filter(|stamp| **stamp > forgotten.stamp);
    if later.count() >= LEAST_ANCESTORS {
        edit.precaution = Some(Key::Intent(host.name.clone()));
    }
    forgotten.lineage.add(label);
    intent::amend(edit, host, forgotten.stamp + 1, |intent| {
        drop_missed(intent, &mut forgotten);
        intent.merge_retirees(&forgotten);
        let parted = last_common(intent, &forgotten);
        intent.settings.merge(forgotten.settings, parted);
        intent.lives = intent.lives.max(forgotten.lives);
        intent.lineage.add_all(forgotten.lineage);
        merge_ancestors(
            &mut intent.ancestors,
            forgotten.ancestors,
            [host.intent.stamp, forgotten.stamp],
        );
        merge_latest(&mut intent.requests, &forgotten.requests);
        merge_latest(&mut intent.offered_lines, &forgotten.offered_lines);
        intent.digests.merge(forgotten.digests);
        forgotten.cuts.retain(|cut| !intent.cuts.contains(cut));
        intent.cuts.extend(forgotten.cuts);
        (intent.lifted, intent.emptied) =
            (intent.lifted.max(forgotten.lifted), intent.emptied.max(forgotten.emptied));
        intent.ledger_members.extend(forgotten.ledger_members);
        merge_turns(&mut intent.turns, forgotten.turns);
        crate::rollouts::stays::merge(&mut intent.stays, forgotten.stays);
        let long_ended = merge_latest(&mut intent.ended_ids, &forgotten.ended_ids);
        merge_cordons(&mut intent.ended, forgotten.ended);
        merge_cordons(&mut intent.cordons, forgotten.cordons);

        let has_ended = |cordon: &&Cordon| {
            intent.ended.iter().any(|ended| ended.id == cordon.id)
                || intent.ended_ids.contains(&cordon.id)
                || long_ended.contains(&cordon.id)
                || receipts.ended_cordon(cordon.id..=cordon.id).is_some()
                || cordon.drain.is_some_and(|id| {
                    intent.is_done_in(id) || intent.turn(id).is_some_and(Turn::is_set_aside)
                })
                || cordon.is_shared() && cordon.since < intent.lifted
        };
        let ended: Vec<_> = intent.cordons.iter().filter(has_ended).map(|it| it.id).collect();
        intent.cordons.retain(|cordon| !ended.contains(&cordon.id));
        if !intent.was_cleared() {
            intent.ledger_members.clear();
        }
        // So that the intent still fits one transaction.
        intent.cordons.iter_mut().skip(MAX_CORDONS).for_each(|cordon| cordon.reason = None);
    });
}

/// Drops the cordons that were ended while the host was silent, unless their turn has got further
/// than the ledger knows.
fn drop_missed(intent: &Intent, forgotten: &mut Intent) {
    let Intent { cordons, turns, .. } = forgotten;
    cordons.retain(|cordon| {
        let is_its = |turn: &Turn| cordon.drain == Some(turn.rollout);
        let reached =
            |turns: &[Turn]| turns.iter().find(|it| is_its(it)).map_or((0, 0), past_emptying);
        let stands = !absence::has_ended(intent, cordon) || reached(turns) > reached(&intent.turns);
        turns.retain(|turn| stands || !is_its(turn));
        stands
    });
}

/// The last intent that both were written over, if their lists reach back to it.
fn last_common(intent: &Intent, forgotten: &Intent) -> Option<Stamp> {
    let is_whole = intent.ancestors.len().max(forgotten.ancestors.len()) < LEAST_ANCESTORS;
    let is_common = |stamp: &Stamp| {
        (*stamp > 0 || is_whole)
            && forgotten.ancestors.contains(stamp)
            && !intent.lineage.differs_at(&forgotten.lineage, *stamp)
    };
    intent.ancestors.iter().copied().rfind(is_common)
}

/// The `parents` stay however old they are, or their holders would refuse the result for ever.
fn merge_ancestors(ancestors: &mut Vec<Stamp>, forgotten: Vec<Stamp>, parents: [Stamp; 2]) {
    let all = BTreeSet::from_iter(ancestors.drain(..).chain(forgotten));
    let gap = (all.len() > LEAST_ANCESTORS).then_some(0);
    ancestors.extend(BTreeSet::from_iter(
        all.into_iter().rev().take(LEAST_ANCESTORS).chain(parents).chain(gap),
    ));
}

fn merge_cordons(cordons: &mut Vec<Cordon>, forgotten: Vec<Cordon>) {
    for cordon in forgotten {
        match cordons.iter_mut().find(|known| known.id == cordon.id) {
            Some(known) => {
                known.found_safe |= cordon.found_safe;
                known.found_ready |= cordon.found_ready;
            }
            None => cordons.push(cordon),
        }
    }
    cordons.sort_by_key(|cordon| cordon.since);
}

/// A turn that is emptying may have been taken back, which leaves no trace.
fn past_emptying(turn: &Turn) -> (u32, u8) {
    if turn.stage == Stage::Emptying { (turn.retries, 0) } else { turn.progress() }
}

fn merge_turns(turns: &mut Vec<Turn>, forgotten: Vec<Turn>) {
    for turn in forgotten {
        match turns.iter_mut().find(|known| known.rollout == turn.rollout) {
            Some(known) if known.progress() > turn.progress() => {}
            Some(known) => *known = turn,
            None => turns.push(turn),
        }
    }
    turns.sort_by_key(|turn| turn.emptying_ms);
}
