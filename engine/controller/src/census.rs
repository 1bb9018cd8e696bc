//! The fleet in a few figures, from memory alone.

use stillpoint_api::Census;

use crate::Controller;
use crate::hosts::heartbeat_interval;

impl Controller {
    pub(crate) fn take_census(&self) -> Census {
        let ledger = self.store.condition();
        let view = self.store.view();
        let (tally, guests, lately) = (view.tally, view.names.len(), heartbeat_interval(&view) * 3);
        let guests_lost = view.losses.guests().filter(|id| view.is_lost(&view.guests[id])).count();
        let controllers = view.members.len();
        let controllers_aside = view.members.values().filter(|member| member.is_aside).count();
        drop(view);
        let presence = self.presence.lock();
        let holds = presence.values().filter_map(|host| {
            host.oldest_hold.as_ref().filter(|_| host.heard.is_some_and(|at| at.elapsed() < lately))
        });
        Census {
            hosts_up: tally.hosts - tally.silent,
            hosts_silent: tally.silent,
            hosts_cordoned: tally.cordoned,
            guests,
            guests_lost,
            in_flight: tally.undecided,
            oldest_hold: holds.max_by(|a, b| a.age_s.total_cmp(&b.age_s)).cloned(),
            controllers,
            controllers_aside,
            ledger_members: ledger.members,
            ledger_members_serving: ledger.usable,
            ledger_answer_age_s: self.store.age().map(|age| age.as_secs_f64()),
        }
    }
}
