//! The fleet in a few figures, from memory alone.

use stillpoint_api::{Census, HostState};

use crate::Controller;
use crate::hosts::heartbeat_interval;

impl Controller {
    pub(crate) fn take_census(&self) -> Census {
        let view = self.store.view();
        let tally = view.tally;
        let hosts = view.hosts.values();
        let cordoned =
            hosts.filter(|host| host.is_cordoned() && host.state() != HostState::Retired);
        let (presence, lately) = (self.presence.lock(), heartbeat_interval(&view) * 3);
        let holds = (presence.values())
            .filter(|host| host.heard.is_some_and(|at| at.elapsed() < lately))
            .filter_map(|host| host.oldest_hold.as_ref());
        Census {
            hosts_up: tally.hosts - tally.silent,
            hosts_silent: tally.silent,
            hosts_cordoned: cordoned.count(),
            guests: view.names.len(),
            guests_lost: view.losses.guests().filter(|id| view.is_lost(&view.guests[id])).count(),
            in_flight: tally.undecided,
            oldest_hold: holds.max_by(|a, b| a.age_s.total_cmp(&b.age_s)).cloned(),
        }
    }
}
