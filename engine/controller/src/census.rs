//! The fleet in a few figures, from memory alone.

use stillpoint_api::{Census, DrainState, RolloutState};

use crate::hosts::heartbeat_interval;
use crate::rollouts::standing::Standing;
use crate::view::View;
use crate::{Controller, drains, rollouts};

impl Controller {
    pub(crate) fn take_census(&self) -> Census {
        let ledger = self.store.condition();
        let view = self.store.view();
        let (tally, guests, lately) = (view.tally, view.names.len(), heartbeat_interval(&view) * 3);
        let guests_lost = view.losses.guests().filter(|id| view.is_lost(&view.guests[id])).count();
        let controllers = view.members.len();
        let controllers_aside = view.members.values().filter(|member| member.is_aside).count();
        let (drains_blocked, rollouts_stuck) = self.count_stuck(&view);
        let (free_bytes, fullest_host_bytes) =
            view.hosts.values().fold((0, 0), |(free, most), host| {
                (
                    free + if host.takes_guests() { host.free_bytes() } else { 0 },
                    host.used_bytes.max(most),
                )
            });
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
            drains_blocked,
            rollouts_stuck,
            free_bytes,
            fullest_host_bytes,
            oldest_hold: holds.max_by(|a, b| a.age_s.total_cmp(&b.age_s)).cloned(),
            controllers,
            controllers_aside,
            ledger_members: ledger.members,
            ledger_members_serving: ledger.usable,
            ledger_answer_age_s: self.store.age().map(|age| age.as_secs_f64()),
        }
    }

    /// Returns how many drains, and how many rollouts, wait for an operator.
    fn count_stuck(&self, view: &View) -> (usize, usize) {
        let (mut stuck, is_behind, now) = ((0, 0), self.is_behind(view), self.wall_ms());
        for (id, order) in view.drains.iter().filter(|(_, order)| order.ended.is_none()) {
            if let Some(rollout) = Standing::of(view, *id) {
                let state = rollouts::report::describe(rollout, now).state;
                stuck.1 +=
                    usize::from(matches!(state, RolloutState::Blocked | RolloutState::Halted));
            } else {
                let state = drains::report::describe(view, *id, order, is_behind, now).state;
                stuck.0 += usize::from(state == DrainState::Blocked);
            }
        }
        stuck
    }
}
