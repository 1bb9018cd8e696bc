//! What a drain would do, and how long it will take.

use std::collections::BTreeSet;

use stillpoint_api::{Blocker, Drain, DrainState, DrainedHost};
use stillpoint_handoff::GuestId;

use super::choice::no_room;
use super::report::add_blockers;
use crate::placement::packing::pack;
use crate::records::{DrainId, DrainRecord};
use crate::view::{HostEntry, View};

/// In seconds, if every page of the guests that are not blocked crosses once and no link idles.
pub fn time_left(view: &View, order: &DrainRecord, sources: &[&HostEntry]) -> Option<f64> {
    let mut times = Vec::new();
    for source in sources.iter().filter(|source| source.is_up()) {
        let blocked = source.status.blockers.keys().filter_map(|id| view.guests.get(id));
        let blocked_bytes = blocked.map(|guest| guest.facts.memory_bytes).sum();
        let bytes = source.used_bytes.saturating_sub(blocked_bytes);
        if bytes > 0 {
            times.push(bytes as f64 / source.link_bytes_s()?.max(1) as f64);
        }
    }
    // Before a drain is recorded, its own hosts still count as open.
    let destinations =
        view.openings.len() - sources.iter().filter(|host| host.takes_guests()).count();
    let seats = order.max_in_flight.map(|seats| seats.div_ceil(order.per_host.unwrap_or(1)));
    let limits = [seats, order.max_hosts_at_once].into_iter().flatten().map(|limit| limit as usize);
    let links = limits.fold(destinations, usize::min).max(1);
    let longest = times.iter().copied().fold(0.0, f64::max);
    Some(longest.max(times.iter().sum::<f64>() / links as f64))
}

/// A dry run. It copies what it needs, so that packing does not hold the view.
pub struct Rehearsal {
    drain: Drain,
    guests: Vec<GuestId>,
    sizes: Vec<u64>,
    rooms: Vec<u64>,
}

impl Rehearsal {
    pub fn new(view: &View, id: DrainId, order: &DrainRecord) -> Self {
        let sources: Vec<&HostEntry> = order.hosts.iter().map(|name| &view.hosts[name]).collect();
        let names: BTreeSet<&String> = order.hosts.iter().collect();
        let is_open = |host: &&HostEntry| {
            host.takes_guests() && !order.avoid.matches(host) && !names.contains(&host.name)
        };
        let (up, down): (Vec<&HostEntry>, Vec<_>) = sources.iter().partition(|host| host.is_up());
        let (sizes, guests) = up.iter().flat_map(|host| host.guests.iter().copied()).unzip();
        let mut blockers = Vec::new();
        for host in down.iter().filter(|host| !host.mark.retired) {
            add_blockers(view, host, &mut blockers);
        }
        let describe = |host: &&HostEntry| DrainedHost {
            name: host.name.clone(),
            guests_left: host.guests.len() as u32,
            emptied: false,
            retired: host.mark.retired,
            cordoned: false,
            safe_to_reboot: host.is_safe_to_reboot(view.incarnation),
        };
        let drain = Drain {
            id: id.to_string(),
            state: DrainState::Done,
            dry_run: true,
            hosts: sources.iter().map(describe).collect(),
            blockers,
            lost: Vec::new(),
            in_flight: 0,
            moved_guests: 0,
            moved_bytes: 0,
            remaining_bytes: sources.iter().map(|host| host.used_bytes).sum(),
            elapsed_s: 0.0,
            time_left_s: time_left(view, order, &sources),
        };
        let rooms = view.hosts.values().filter(is_open).map(HostEntry::free_bytes).collect();
        Self { drain, guests, sizes, rooms }
    }

    /// The guests that would find no room.
    pub fn homeless(&self) -> Vec<GuestId> {
        let places = pack(&self.sizes, &self.rooms, |_, _| true);
        self.guests
            .iter()
            .zip(places)
            .filter(|(_, place)| place.is_none())
            .map(|(id, _)| *id)
            .collect()
    }

    pub fn finish(mut self, view: &View, order: &DrainRecord, homeless: &[GuestId]) -> Drain {
        self.drain.blockers.extend(homeless.iter().filter_map(|id| view.guests.get(id)).map(
            |guest| Blocker {
                guest: guest.facts.name.clone(),
                host: guest.host.clone(),
                reason: no_room(guest.facts.memory_bytes, order),
            },
        ));
        if !self.drain.blockers.is_empty() {
            self.drain.state = DrainState::Blocked;
        }
        self.drain
    }
}
