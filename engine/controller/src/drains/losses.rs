//! The guests that were lost during a drain: on its hosts, on their way, or where it had put them.

use std::collections::BTreeSet;

use stillpoint_api::Blocker;
use stillpoint_handoff::GuestId;

use super::record::Loss;
use crate::records::{AttemptRecord, DrainId, DrainRecord, GuestRecord};
use crate::view::{Stored, View};

/// A record's losses may fill it up to this, which leaves a transaction room for the rest.
const MAX_RECORD_BYTES: usize = 940 << 10;
const MAX_LOSS_BYTES: usize = 256;

/// What a new drain of these hosts must not count as its own losses.
pub fn lost_before(view: &View, hosts: &[String]) -> BTreeSet<GuestId> {
    hosts.iter().flat_map(|name| &view.hosts[name].lost).copied().collect()
}

/// The guests that have gone missing while it runs, and that its record does not name yet.
fn missing<'v>(view: &'v View, id: DrainId, order: &DrainRecord) -> Vec<&'v Stored<GuestRecord>> {
    if order.ended.is_some() {
        return Vec::new();
    }
    let named: BTreeSet<GuestId> = order.lost.iter().map(|loss| loss.id).collect();
    let is_old = |guest| order.lost_before.as_ref().is_some_and(|before| before.contains(&guest));
    let is_drained = |name: &str| {
        view.host_is(name, |host| match order.rollout {
            Some(_) => host.drains.contains_key(&id) && !host.mark.is_done_in(id),
            None => host.is_drained_by(id),
        })
    };
    let is_concerned = |record: &AttemptRecord| {
        let lasted_ms = record.elapsed.map(|elapsed| elapsed.as_millis() as u64);
        let was_open = lasted_ms.is_none_or(|lasted| record.recorded_ms + lasted >= order.stamp);
        record.drain() == Some(id) || was_open && is_drained(&record.ticket().from)
    };
    let is_ours = |guest: &&Stored<GuestRecord>| {
        let attempt = view.losses.last_attempt(guest.facts.id);
        order.lost_before.is_some() && is_drained(&guest.host)
            || attempt.is_some_and(|attempt| is_concerned(&view.attempts[&attempt]))
    };
    let new = view.losses.guests().filter(|guest| !named.contains(guest) && !is_old(*guest));
    new.map(|guest| &view.guests[&guest]).filter(is_ours).collect()
}

/// Those in its record, and those that the view shows while it runs.
pub fn losses(view: &View, id: DrainId, order: &DrainRecord) -> Vec<Loss> {
    let new = missing(view, id, order).into_iter().filter(|guest| view.is_lost(guest));
    let new = new.map(|guest| Loss {
        id: guest.facts.id,
        name: guest.facts.name.clone(),
        host: guest.host.clone(),
        attempt: view.losses.last_attempt(guest.facts.id),
    });
    order.lost.iter().cloned().chain(new).collect()
}

/// The missing guests that may be on a host that has not answered. The drain cannot end before it
/// knows, or it might report a success that hides a loss.
pub fn doubts(view: &View, id: DrainId, order: &DrainRecord) -> Vec<Blocker> {
    if view.has_all_answers() {
        return Vec::new();
    }
    let doubtful = missing(view, id, order).into_iter().filter(|guest| !view.is_lost(guest));
    let blocker = |guest: &Stored<GuestRecord>| Blocker {
        guest: guest.facts.name.clone(),
        host: guest.host.clone(),
        reason: view.lost(guest).detail,
    };
    doubtful.map(blocker).collect()
}

/// The same, as far as its record has room. That is for 160 at the least.
pub fn to_record(view: &View, id: DrainId, order: &DrainRecord) -> Vec<Loss> {
    let mut losses = losses(view, id, order);
    if losses.len() > order.lost.len() {
        let bytes = serde_json::to_vec(order).expect("records have only string keys").len();
        losses.truncate(order.lost.len() + MAX_RECORD_BYTES.saturating_sub(bytes) / MAX_LOSS_BYTES);
    }
    losses
}
