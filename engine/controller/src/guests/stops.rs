//! Names the hosts that keep copies of each host's guests' stops, and reads those for a recovery.

use std::collections::{BTreeMap, BTreeSet};

use stillpoint_api::{Code, Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::record::host_subject;
use stillpoint_protocol::{KeptStops, Neighbour, RescueReport, StopsCopy, StopsReview, most_of};
use stillpoint_runstate::Stops;

use crate::key::hash;
use crate::records::Life;
use crate::view::View;

/// With the host itself they are five, so that two can be away.
const NEIGHBOURS: usize = 4;

impl View {
    /// The hosts before it on the record's ring.
    pub fn neighbours(&self, host: &str) -> Vec<Neighbour> {
        let others = self.record.carriers_at(hash(&host_subject(host))).filter(|it| *it != host);
        let neighbour = |name: &str| {
            let record = self.hosts.get(name)?.record.as_ref().filter(|it| it.facts.keeps_stops)?;
            let address = record.facts.address.clone();
            Some(Neighbour { name: name.into(), address, boot: record.boot })
        };
        others.filter_map(neighbour).take(NEIGHBOURS).collect()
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
        let retired = hosts.into_iter().filter(|name| self.host_is(name, |it| it.mark.retired));
        StopsReview { needless: guests, retired: retired.collect(), addresses }
    }
}

/// What the hosts that have answered keep of one guest's stops.
pub(super) struct Copies<'a>(pub BTreeMap<&'a str, &'a KeptStops>);

impl Copies<'_> {
    fn newest(&self) -> Option<&StopsCopy> {
        self.0.values().map(|kept| &kept.copy).max_by_key(|copy| copy.version())
    }

    /// Whether a later durable stop would have reached one of these hosts. One disk may be old.
    fn vouch_for(&self, newest: &StopsCopy) -> bool {
        // Another host's copy of an earlier generation may have been sent after a later one was lost.
        let vote = |host: &String| {
            let kept = self.0.get(host.as_str())?;
            (kept.copy.generation == newest.generation || kept.copy.host == *host).then_some(kept)
        };
        let votes = Vec::from_iter(newest.kept_by.iter().filter_map(vote));
        let hosts = newest.kept_by.len();
        let needed = hosts + 1 - most_of(hosts) + usize::from(votes.iter().any(|it| !it.is_fresh));
        votes.len() >= needed.min(hosts)
    }

    /// Of a guest that is known to have reached this generation.
    pub fn last_stops(&self, view: &View, generation: u64) -> Stops {
        let Some(newest) = self.newest() else {
            return Stops { is_in_doubt: true, ..Stops::default() };
        };
        let is_last = newest.generation >= generation
            && self.vouch_for(newest)
            && !view.ignores_stops(&newest.host);
        Stops { is_in_doubt: !is_last, ..newest.stops.clone() }
    }

    /// None if the copy that `keeper` has saved has them all. `other` is the other host of its move.
    pub fn stops_since(
        &self,
        view: &View,
        saved: &RescueReport,
        keeper: &str,
        other: &str,
    ) -> Option<Stops> {
        let mut stops = self.last_stops(view, saved.generation);
        // A destination calls no stop durable before its source has a copy.
        let is_the_sources =
            |it: &StopsCopy| it.host == keeper && it.generation == saved.generation;
        if self.newest().is_some_and(is_the_sources) && self.0.contains_key(keeper) {
            stops.is_in_doubt = false;
        }
        stops.is_in_doubt |= view.ignores_stops(other);
        if stops.epoch <= saved.epoch {
            stops = Stops { is_in_doubt: stops.is_in_doubt, ..Stops::default() };
        }
        (stops != Stops::default()).then_some(stops)
    }
}
