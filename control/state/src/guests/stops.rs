//! Names the hosts that keep copies of each host's guests' stops.

use std::collections::BTreeSet;

use stillpoint_api::{Code, Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::record::host_subject;
use stillpoint_protocol::{Neighbour, StopsReview};

use crate::key::hash;
use crate::records::Life;
use crate::view::{HostEntry, View};

/// With the host itself they are five, so that two can be away.
const NEIGHBOURS: usize = 4;

/// How far the ring is searched for hosts of other racks.
const MAX_CANDIDATES: usize = 48;

/// As few of each rack as the `candidates` allow, with `own` among them, and else the first.
fn spread<'a>(
    own: Option<&str>,
    candidates: impl Iterator<Item = &'a HostEntry>,
) -> Vec<&'a HostEntry> {
    // Of two racks the other takes the odd one, since the loss of a guest's own is what restarts it.
    let crowding = |host: &HostEntry, chosen: &[&HostEntry]| {
        let Some(rack) = host.rack() else { return 0 };
        let mates = chosen.iter().filter(|it| it.rack() == Some(rack)).count();
        2 * mates + 3 * usize::from(own == Some(rack))
    };
    let (mut chosen, mut passed) = (Vec::new(), Vec::new());
    for host in candidates {
        if crowding(host, &chosen) == 0 {
            chosen.push(host)
        } else {
            passed.push(host)
        }
        if chosen.len() == NEIGHBOURS {
            break;
        }
    }
    while chosen.len() < NEIGHBOURS
        && let Some(best) = (0..passed.len()).min_by_key(|at| crowding(passed[*at], &chosen))
    {
        chosen.push(passed.remove(best));
    }
    chosen
}

impl View {
    /// The nearest hosts before it on the record's ring, such that no rack has most of them.
    pub fn neighbours(&self, host: &str) -> Vec<Neighbour> {
        let neighbour = |host: &HostEntry| {
            let record = host.record.as_ref()?;
            let (address, release) = (record.facts.address.clone(), record.facts.release);
            Some(Neighbour { name: host.name.clone(), address, boot: record.boot, release })
        };
        let others = self.carried.ring_from(hash(&host_subject(host))).filter(|it| *it != host);
        let others = others.take(MAX_CANDIDATES).filter_map(|name| self.hosts.get(name));
        let keeps = |it: &&HostEntry| {
            !it.is_fenced() && it.record.as_ref().is_some_and(|it| it.facts.keeps_stops)
        };
        let rack = self.hosts.get(host).and_then(|it| it.rack());
        spread(rack, others.filter(keeps)).into_iter().filter_map(neighbour).collect()
    }

    /// A silent host leaves the ring. These would be among its neighbours, racks aside.
    pub fn silent_neighbours(&self, host: &str) -> Vec<&HostEntry> {
        let place = |name: &str| hash(&host_subject(name));
        let distance = |name: &str| place(host).wrapping_sub(place(name));
        let present = self.neighbours(host);
        let reach = present.iter().map(|it| distance(&it.name)).max();
        let reach = reach.filter(|_| present.len() == NEIGHBOURS).unwrap_or(u64::MAX);
        let silent = self.away.iter().filter(|name| *name != host).map(|name| &self.hosts[name]);
        silent.filter(|it| distance(&it.name) <= reach).collect()
    }

    /// Release 0.4.0 copies no stops, and starts a guest without them.
    pub fn ignores_stops(&self, host: &str) -> bool {
        self.host_is(host, |it| it.record.as_ref().is_some_and(|it| !it.facts.keeps_stops))
    }

    pub fn check_obeys_stops(&self, host: &str) -> Result<()> {
        if !self.ignores_stops(host) {
            return Ok(());
        }
        let detail =
            format!("{host} runs release 0.4.0, which would start the guest without its stops");
        Err(Problem::new(Code::NoCapacity, detail))
    }

    pub fn review_stops(
        &self,
        mut guests: Vec<(GuestId, u64)>,
        hosts: BTreeSet<String>,
    ) -> StopsReview {
        guests.retain(|(id, generation)| match self.guests.get(id) {
            None => self.has_all_answers() && !self.is_gathering(),
            Some(guest) if guest.life == Life::Live => {
                guest.generation > *generation && self.open_attempts(*id).next().is_none()
            }
            Some(guest) => guest.life == Life::Deleted,
        });
        let address = |name: &String| Some((name.clone(), self.hosts.get(name)?.peer()?.address));
        let addresses = hosts.iter().filter_map(address).collect();
        let fenced =
            hosts.iter().filter(|name| self.host_is(name, |it| it.is_fenced())).cloned().collect();
        let is_unknown = |name: &&String| self.has_all_answers() && self.hosts.get(name).is_none();
        let unknown = hosts.iter().filter(is_unknown).cloned().collect();
        let retired = hosts.into_iter().filter(|name| self.host_is(name, |it| it.intent.retired));
        let is_deleted =
            |id: &GuestId| self.guests.get(id).is_some_and(|it| it.life == Life::Deleted);
        let for_namesakes = guests.iter().map(|it| it.0).filter(is_deleted).collect();
        StopsReview {
            needless: guests,
            for_namesakes,
            retired: retired.collect(),
            fenced,
            unknown,
            addresses,
        }
    }
}
