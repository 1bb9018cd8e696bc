//! Drains that share a host. One of them moves its guests, and must keep the limits of all.

use std::collections::{BTreeMap, BTreeSet};

use stillpoint_api::{Code, DEFAULT_MAX_BLACKOUT, Problem, Result, default_deadline};
use stillpoint_planning::links;
use stillpoint_state::drains::progress::DEPTH;
use stillpoint_state::drains::record::{DrainRecord, is_paced};
use stillpoint_state::key::{Key, hash};
use stillpoint_state::records::DrainId;
use stillpoint_state::store::Edit;
use stillpoint_state::view::View;

/// Few enough for one transaction, and enough that drains of other hosts seldom wait.
const GUARDS: u64 = 64;

/// Makes the transaction fail if another drain of one of these hosts gets there first.
pub fn guard(edit: &mut Edit, order: &DrainRecord) {
    let guards = BTreeSet::from_iter(order.hosts.iter().map(|name| hash(name) % GUARDS));
    guards.into_iter().for_each(|guard| edit.touch(Key::name_guard(guard)));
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
    let can_lead = |(id, old): (&DrainId, &&DrainRecord)| {
        let guests = shared[id].iter().flat_map(|name| view.hosts[*name].guests.iter());
        let smallest = guests.map(|(bytes, _)| *bytes).min().unwrap_or(0);
        keeps_limits(new, old)
            && keeps_defaults(new, old, smallest)
            && !is_paced(old)
            && !is_paced(new)
    };
    if rivals.iter().all(can_lead) {
        return Ok(false);
    }
    let can_follow = |id: &DrainId, old: &DrainRecord| {
        let keeps_pace = shared[id].len() == new.hosts.len()
            && is_within(old.max_in_flight, new.max_in_flight)
            && is_within(old.max_hosts_at_once, new.max_hosts_at_once);
        keeps_limits(&at_most(view, old, &shared[id]), new) && (!is_paced(new) || keeps_pace)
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

/// Whether each move of `mover` is within the limits of `other`.
fn keeps_limits(mover: &DrainRecord, other: &DrainRecord) -> bool {
    mover.avoid.includes(&other.avoid)
        && is_within(mover.deadline, other.deadline)
        && is_within(mover.max_blackout, other.max_blackout)
        && super::last_resort::is_as_gentle(mover, other)
        && is_within(mover.per_host, other.per_host)
        && is_within(mover.per_destination, other.per_destination)
}

/// The drain with the most that its defaults allow for the guests of these hosts.
fn at_most(view: &View, order: &DrainRecord, hosts: &[&str]) -> DrainRecord {
    let guests = || hosts.iter().flat_map(|name| view.hosts[*name].guests.iter());
    let bytes = guests().map(|(bytes, _)| *bytes).max().unwrap_or(0);
    let uplinks = view.uplinks.keys().filter_map(|rack| view.uplink(rack));
    let slowest = view.hosts.values().filter_map(|host| host.link_bytes_s()).chain(uplinks).min();
    let deadline = links::default_deadline(default_deadline(bytes), bytes, slowest);
    let blackout = |id| view.rules.of(id).max_blackout.map_or(DEFAULT_MAX_BLACKOUT, |span| span.0);
    DrainRecord {
        deadline: order.deadline.or(Some(deadline)),
        max_blackout: order.max_blackout.or_else(|| guests().map(|(_, id)| blackout(*id)).max()),
        per_host: order.per_host.or(Some(DEPTH)),
        ..order.clone()
    }
}

/// Whether the moves of `mover` are within the limits that `other` has left out, for guests of at
/// least so many `bytes`.
fn keeps_defaults(mover: &DrainRecord, other: &DrainRecord, bytes: u64) -> bool {
    fn keeps<T: Ord>(own: Option<T>, given: Option<T>, default: T) -> bool {
        given.is_some() || own.is_none_or(|own| own <= default)
    }
    keeps(mover.deadline, other.deadline, default_deadline(bytes))
        && keeps(mover.max_blackout, other.max_blackout, DEFAULT_MAX_BLACKOUT)
        && keeps(mover.per_host, other.per_host, 1)
        && keeps(mover.per_destination, other.per_destination, other.per_host.unwrap_or(1))
}

fn is_within<T: Ord>(own: Option<T>, limit: Option<T>) -> bool {
    limit.is_none_or(|limit| own.is_some_and(|own| own <= limit))
}
