//! The chore that looks after a drain as a whole: its cordons, its hosts' turns and its end.

use std::time::Duration;

use tokio::time::sleep;

use super::report::ending;
use crate::Controller;
use crate::chores::Alarm;
use crate::key::Key;
use crate::records::{DrainId, DrainRecord, Mark, Turns};
use crate::store::Edit;
use crate::view::HostEntry;

/// Each look walks the drain's hosts, so a large drain is looked at less often.
const REST_PER_HOST: Duration = Duration::from_micros(20);

const RETRY_AFTER: Duration = Duration::from_millis(200);

impl Controller {
    pub(crate) async fn tend_drain(&self, id: DrainId, alarm: &Alarm) {
        let mut hosts = 0;
        let outcome = self.store.transact_in_batches(|edit| {
            let order = edit.view.drains.get(&id).filter(|order| order.ended.is_none());
            let Some(order) = order else { return };
            hosts = order.hosts.len() as u32;
            cordon(edit, order);
            if let Some(ending) = ending(edit.view, order).filter(|_| !edit.is_full()) {
                let version = edit.view.next_stamp(self.wall_ms());
                edit.put(
                    Key::Drain(id),
                    &DrainRecord { ended: Some(ending), version, ..order.record.clone() },
                );
            } else {
                give_turns(edit, id, order);
            }
        });
        if outcome.await.is_err() {
            sleep(RETRY_AFTER).await;
            alarm.ring();
        }
        sleep(REST_PER_HOST * hosts).await;
    }
}

/// Writes the drain's cordons into its hosts' marks, where they outlast it.
pub fn cordon(edit: &mut Edit, order: &DrainRecord) {
    let view = edit.view;
    // A ledger that has just forgotten the drain may not know its hosts either.
    for host in order.hosts.iter().filter_map(|name| view.hosts.get(name)) {
        if host.mark.stamp < order.stamp && !edit.is_full() {
            let mark = Mark { stamp: order.stamp, cordoned: true, ..host.mark.clone() };
            edit.put(Key::Mark(host.name.clone()), &mark);
        }
    }
}

/// Keeps `max_hosts_at_once` hosts at work. One that cannot go on gives its turn to the next.
pub fn give_turns(edit: &mut Edit, id: DrainId, order: &DrainRecord) {
    let Some(limit) = order.max_hosts_at_once else { return };
    let view = edit.view;
    let can_use_turn = |host: &HostEntry| {
        host.drain() == Some(id) && host.is_up() && !host.guests.is_empty() && !host.status.stalled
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
    let waiting =
        order.hosts.iter().filter(|name| !old.contains(*name) && can_use_turn(&view.hosts[*name]));
    let vacant = (limit as usize).saturating_sub(turns.len());
    turns.extend(waiting.take(vacant).cloned());
    if turns != old {
        edit.put(Key::Turns(id), &turns);
    }
}
