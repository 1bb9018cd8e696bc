//! Drains that share a host. One of them moves its guests, and must keep the limits of all.

use std::collections::BTreeMap;

use stillpoint_api::{Code, Problem, Result};

use crate::key::{Key, hash};
use crate::records::{DrainId, DrainRecord};
use crate::store::Edit;
use crate::view::View;

/// Few enough for one transaction, and enough that drains of other hosts seldom wait.
const GUARDS: u64 = 64;

/// Makes the transaction fail if another drain of one of these hosts gets there first.
pub fn guard(edit: &mut Edit, order: &DrainRecord) {
    order.hosts.iter().for_each(|name| edit.touch(Key::name_guard(hash(name) % GUARDS)));
}

/// Whether the new drain must leave its shared hosts to the drains that are emptying them.
pub fn must_follow(view: &View, new: &DrainRecord) -> Result<bool> {
    let mut shared: BTreeMap<DrainId, Vec<&str>> = BTreeMap::new();
    let mut rivals = BTreeMap::new();
    for host in new.hosts.iter().map(|name| &view.hosts[name]) {
        for (id, _) in host.open_drains() {
            shared.entry(id).or_default().push(&host.name);
            if !host.guests.is_empty() || host.inbound > 0 {
                rivals.insert(id, &view.drains[&id].record);
            }
        }
    }
    let can_lead = |old: &DrainRecord| keeps_limits(new, old) && !is_paced(old) && !is_paced(new);
    if rivals.values().all(|old| can_lead(old)) {
        return Ok(false);
    }
    let can_follow = |id: &DrainId, old: &DrainRecord| {
        let keeps_pace = shared[id].len() == new.hosts.len()
            && is_within(old.max_in_flight, new.max_in_flight)
            && is_within(old.max_hosts_at_once, new.max_hosts_at_once);
        keeps_limits(old, new) && (!is_paced(new) || keeps_pace)
    };
    let Some((id, _)) = rivals.iter().find(|(id, old)| !can_follow(id, old)) else {
        return Ok(true);
    };
    let detail = format!(
        "the drain {id} is emptying {} under other limits; wait for it, or cancel it",
        shared[id][0]
    );
    Err(Problem::new(Code::AlreadyExists, detail))
}

/// Whether it has limits that count across its hosts.
pub fn is_paced(order: &DrainRecord) -> bool {
    order.max_in_flight.is_some() || order.max_hosts_at_once.is_some()
}

/// Whether each move of `mover` is within the limits of `other`.
fn keeps_limits(mover: &DrainRecord, other: &DrainRecord) -> bool {
    mover.avoid.includes(&other.avoid)
        && is_within(mover.deadline, other.deadline)
        && is_within(mover.max_blackout, other.max_blackout)
        && is_within(mover.per_host, other.per_host)
        && is_within(mover.per_destination, other.per_destination)
}

fn is_within<T: Ord>(own: Option<T>, limit: Option<T>) -> bool {
    limit.is_none_or(|limit| own.is_some_and(|own| own <= limit))
}
