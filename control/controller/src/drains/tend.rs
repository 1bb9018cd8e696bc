//! The chore that looks after a drain as a whole: its cordons, its hosts' turns, its losses and
//! its end.

use std::time::Duration;

use stillpoint_state::alarm::Alarm;
use stillpoint_state::drains::record::{DrainRecord, Ending, Turns};
use stillpoint_state::hosts::intent;
use stillpoint_state::key::Key;
use stillpoint_state::records::DrainId;
use stillpoint_state::store::Edit;
use stillpoint_state::view::HostEntry;
use tokio::time::sleep;

use super::losses;
use super::report::ending;
use crate::Controller;

/// Each look goes through the lost guests.
const REST_PER_LOSS: Duration = Duration::from_micros(20);

const RETRY_AFTER: Duration = Duration::from_millis(200);

impl Controller {
    pub(crate) async fn tend_drain(&self, id: DrainId, alarm: &Alarm) {
        if self.store.view().drains.get(&id).is_some_and(|order| order.is_rebalance) {
            return Box::pin(self.tend_rebalance(id)).await;
        }
        let (mut lost, mut has_doubts) = (0, false);
        let outcome = self.store.transact_in_batches(|edit| {
            let order = edit.view.drains.get(&id).filter(|order| order.ended.is_none());
            // A ledger that had forgotten the order could not tell its kind when this was woken.
            let order = order.filter(|order| order.rollout.is_none() && !order.is_rebalance);
            let Some(order) = order else { return };
            lost = edit.view.losses.guests().count() as u32;
            has_doubts =
                edit.view.is_gathering() || !losses::doubts(edit.view, id, order).is_empty();
            tend(edit, id, order, self.wall_ms());
        });
        // A doubt ends with news of some other host, which does not wake this chore.
        if outcome.await.is_err() || has_doubts {
            sleep(RETRY_AFTER).await;
            alarm.ring();
        }
        sleep(REST_PER_LOSS * (lost + 1)).await;
    }
}

pub fn tend(edit: &mut Edit, id: DrainId, order: &DrainRecord, wall_ms: u64) {
    // A drain can come back before its hosts' intents, and a write would then outrank those.
    if !edit.view.is_gathering() {
        cordon(edit, id, wall_ms);
    }
    if edit.is_full() {
        return;
    }
    let ended = ending(edit.view, id, order);
    if ended.is_none() {
        give_turns(edit, id, order);
    }
    if !edit.is_full() {
        update(edit, id, order, ended, wall_ms);
    }
}

/// Records a running drain's losses, and its end.
pub fn update(
    edit: &mut Edit,
    id: DrainId,
    order: &DrainRecord,
    ended: Option<Ending>,
    wall_ms: u64,
) {
    let lost = losses::to_record(edit.view, id, order, ended.is_some());
    if ended.is_some() || lost.len() > order.lost.len() {
        let (version, ended_ms) = (edit.view.next_stamp(wall_ms), ended.map(|_| wall_ms));
        edit.put(Key::Drain(id), &DrainRecord { ended, ended_ms, version, lost, ..order.header() });
    }
}

/// Writes the drain's cordons into its hosts' intents, where they outlast it.
pub fn cordon(edit: &mut Edit, id: DrainId, wall_ms: u64) {
    let view = edit.view;
    for place in view.progress.of(id).iter().flat_map(|progress| &progress.unwritten) {
        if edit.is_full() {
            return;
        }
        intent::amend(edit, &view.hosts[&view.drains[&id].hosts[*place as usize]], wall_ms, |_| {});
    }
}

/// Keeps `max_hosts_at_once` hosts at work. One that cannot go on gives its turn to the next.
pub fn give_turns(edit: &mut Edit, id: DrainId, order: &DrainRecord) {
    let Some(limit) = order.max_hosts_at_once else { return };
    let view = edit.view;
    let can_use_turn = |host: &HostEntry| {
        host.drain() == Some(id)
            && host.is_up()
            && !host.guests.is_empty()
            && !host.status.stalled
            && !view.only_awaits_notices(host)
    };
    let old = view.turns.get(&id).cloned().unwrap_or_default();
    let mut turns: Turns = old.clone();
    for host in old.iter().filter_map(|name| view.hosts.get(name)) {
        if !can_use_turn(host) && (host.outbound == 0 || !host.is_up()) && !edit.is_full() {
            // Refuses an attempt that was planned while it still had its turn.
            edit.touch(Key::HostGuard(host.name.clone()));
            turns.remove(&host.name);
        }
    }
    let able = view.progress.of(id).into_iter().flat_map(|progress| &progress.able);
    let waiting = able.map(|at| &order.hosts[*at as usize]).filter(|name| !old.contains(*name));
    let waiting = waiting.filter(|name| !view.only_awaits_notices(&view.hosts[*name]));
    let vacant = (limit as usize).saturating_sub(turns.len());
    turns.extend(waiting.take(vacant).cloned());
    if turns != old {
        edit.put(Key::Turns(id), &turns);
    }
}
