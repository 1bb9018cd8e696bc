//! The copies on the links between two hosts, as the planning crate judges them.

use std::time::Duration;

use stillpoint_planning::links::{self, ASSUMED_BYTES_S, Admission, Copy, Link};
use stillpoint_state::records::AttemptRecord;
use stillpoint_state::view::{HostEntry, Stored, View};
use tokio::time::Instant;

use super::pace::Pace;

pub struct Traffic<'a> {
    pub view: &'a View,
    pub pace: &'a Pace,
    pub now: Instant,
}

impl<'a> Traffic<'a> {
    pub fn copy(
        &self,
        from: &'a HostEntry,
        to: &HostEntry,
        bytes: u64,
        time_left: Duration,
    ) -> Copy<'a> {
        let rates = [self.view.path_bytes_s(from, to), self.pace.link_bytes_s(to, self.now)];
        let bytes_s = rates.into_iter().flatten().min().unwrap_or(ASSUMED_BYTES_S);
        Copy { source: &from.name, bytes, bytes_s, time_left }
    }

    /// Those that the host is sending, or has queued.
    pub fn leaving(&self, host: &'a HostEntry) -> Vec<Copy<'a>> {
        self.copies(self.view.attempts_of(host).filter(|record| record.ticket().from == host.name))
    }

    /// At its destination's link, and at the uplinks on its path.
    pub fn admit(&self, new: &Copy, to: &'a HostEntry) -> [Admission; 2] {
        let view = self.view;
        let arriving = view.attempts_of(to).filter(|record| record.ticket().to == to.name);
        let bytes_s = self.pace.link_bytes_s(to, self.now).unwrap_or(new.bytes_s);
        let mut links = vec![Link { bytes_s, copies: self.copies(arriving) }];
        for (rack, side) in view.racks_between(new.source, &to.name) {
            let crossing = view.crossing(rack, side).map(|id| &view.attempts[&id]);
            links.extend(
                view.uplink(rack).map(|bytes_s| Link { bytes_s, copies: self.copies(crossing) }),
            );
        }
        [&links[..1], &links[1..]].map(|links| links::admit(new, links))
    }

    fn copies(&self, records: impl Iterator<Item = &'a Stored<AttemptRecord>>) -> Vec<Copy<'a>> {
        let copy = |record: &'a Stored<AttemptRecord>| {
            let (terms, ticket) = (record.terms.as_ref()?, record.ticket());
            let (from, to) = (&self.view.hosts[&ticket.from], &self.view.hosts[&ticket.to]);
            let time_left = terms.deadline.saturating_sub(self.now - record.since);
            let guest = &record.attempt.guest;
            let disk_bytes =
                self.view.guests.get(&guest.id).map_or(0, |it| self.view.disk_bytes(it));
            Some(self.copy(from, to, guest.memory_bytes + disk_bytes, time_left))
        };
        records.filter(|record| record.decision.is_in_flight()).filter_map(copy).collect()
    }
}
