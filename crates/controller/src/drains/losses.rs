//! The guests that were lost during a drain: on its hosts, on their way, or where it had put them.

use std::collections::BTreeSet;

use stillpoint_handoff::GuestId;

use super::record::Loss;
use crate::records::{AttemptRecord, DrainId, DrainRecord};
use crate::view::View;

/// A record's losses may fill it up to this, which leaves a transaction room for the rest.
const MAX_RECORD_BYTES: usize = 940 << 10;
const MAX_LOSS_BYTES: usize = 256;

/// What a new drain of these hosts must not count as its own losses.
pub fn lost_before(view: &View, hosts: &[String]) -> BTreeSet<GuestId> {
    hosts.iter().flat_map(|name| &view.hosts[name].lost).copied().collect()
}

/// Those in its record, and those that the view shows while it runs.
pub fn losses(view: &View, id: DrainId, order: &DrainRecord) -> Vec<Loss> {
    let mut losses = order.lost.clone();
    if order.ended.is_some() {
        return losses;
    }
    let named: BTreeSet<GuestId> = losses.iter().map(|loss| loss.id).collect();
    let is_drained = |name: &str| view.host_is(name, |host| host.is_drained_by(id));
    let is_concerned = |record: &AttemptRecord| {
        let lasted_ms = record.elapsed.map(|elapsed| elapsed.as_millis() as u64);
        let was_open = lasted_ms.is_none_or(|lasted| record.recorded_ms + lasted >= order.stamp);
        record.drain() == Some(id) || was_open && is_drained(&record.ticket().from)
    };
    let guests = view.losses.guests().map(|guest| &view.guests[&guest]);
    for guest in guests.filter(|guest| view.is_lost(guest)) {
        let guest_id = guest.facts.id;
        let is_new = order.lost_before.as_ref().map(|before| !before.contains(&guest_id));
        let attempt = view.losses.last_attempt(guest_id);
        let was_here = is_new.is_some() && is_drained(&guest.host);
        if (was_here || attempt.is_some_and(|attempt| is_concerned(&view.attempts[&attempt])))
            && is_new != Some(false)
            && !named.contains(&guest_id)
        {
            let (name, host) = (guest.facts.name.clone(), guest.host.clone());
            losses.push(Loss { id: guest_id, name, host, attempt });
        }
    }
    losses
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
