//! Names the hosts that keep copies of each host's guests' stops.

use std::collections::BTreeSet;

use stillpoint_api::{Code, Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::record::host_subject;
use stillpoint_protocol::{Neighbour, StopsReview};

use crate::key::hash;
use crate::records::Life;
use crate::view::View;

/// With the host itself they are five, so that two can be away.
const NEIGHBOURS: usize = 4;

impl View {
    /// The hosts before it on the record's ring.
    pub fn neighbours(&self, host: &str) -> Vec<Neighbour> {
        let others = self.carried.carriers_at(hash(&host_subject(host))).filter(|it| *it != host);
        let neighbour = |name: &str| {
            let host = self.hosts.get(name).filter(|host| !host.is_fenced())?;
            let record = host.record.as_ref().filter(|it| it.facts.keeps_stops)?;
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
        let retired = hosts.into_iter().filter(|name| self.host_is(name, |it| it.intent.retired));
        StopsReview { needless: guests, retired: retired.collect(), addresses }
    }
}
