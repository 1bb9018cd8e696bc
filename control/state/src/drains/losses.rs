//! The drains against which a guest's loss counts.

use std::collections::BTreeSet;

use super::record::DrainRecord;
use crate::records::{DrainId, GuestRecord, Life};
use crate::view::{HostEntry, View};

/// Whether the drain answers for the guests that are on the host now.
pub fn watches(id: DrainId, order: &DrainRecord, host: &HostEntry) -> bool {
    match order.rollout {
        Some(_) => host.drains.contains_key(&id) && !host.intent.is_done_in(id),
        None => host.is_drained_by(id),
    }
}

/// The running drains that answer for the guest once it is on `to`. Its record keeps them, since
/// its attempts are trimmed, and no clock can tell which of those a drain has met.
pub fn watchers(view: &View, old: &GuestRecord, to: &str) -> BTreeSet<DrainId> {
    let mut drains = old.drains.clone();
    if let Some(from) =
        view.hosts.get(&old.host).filter(|it| it.name != to && old.life != Life::Lost)
    {
        drains.extend(from.drains.keys().filter(|id| watches(**id, &view.drains[id], from)));
        drains.extend(view.open_attempts(old.facts.id).filter_map(|record| record.drain()));
    }
    drains.retain(|id| view.drains.get(id).is_some_and(|order| order.ended.is_none()));
    drains
}
