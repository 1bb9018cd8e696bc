//! The fleet in a few figures, from memory alone.

use stillpoint_api::{Census, DrainState, OldestHold, RolloutState};
use stillpoint_state::hosts::heartbeat_interval;
use stillpoint_state::rollouts::standing::Standing;
use stillpoint_state::view::View;

use crate::Controller;
use crate::drains::{report, slow_hosts};

fn oldest<'a>(holds: impl Iterator<Item = &'a OldestHold>) -> Option<OldestHold> {
    holds.max_by(|a, b| a.age_s.total_cmp(&b.age_s)).cloned()
}

impl Controller {
    pub(crate) fn take_census(&self) -> Census {
        let ledger = self.store.condition();
        let view = self.store.view();
        let (tally, guests) = (view.tally, view.names.len());
        let lost = view.losses.guests().map(|id| &view.guests[&id]).filter(|it| view.is_lost(it));
        // As in the log, a VM that is off for its host's patch is lost only if it does not come back.
        let guests_lost =
            lost.filter(|it| !(it.is_loss_untold && view.is_off_for_reboot(it))).count();
        let controllers = view.members.len();
        let controllers_aside = view.members.values().filter(|member| member.is_aside).count();
        let (drains_blocked, rollouts_stuck) = self.count_stuck(&view);
        let (fullest_host_bytes, its_room) = view.fullest_host();
        let hosts_missing = view.hosts.len() - tally.not_missing;
        let others = view.members.iter().filter(|(address, _)| **address != self.config.address);
        let their_hold = oldest(others.filter_map(|(_, other)| other.oldest_hold.as_ref()));
        let (hosts_fenced, switches_broken) = (view.power.fenced.len(), view.power.broken.len());
        let restarts = view.losses.guests().filter(|id| !view.rules.of(*id).restart.is_never());
        let restarts_waiting = restarts
            .map(|id| &view.guests[&id])
            .filter(|it| view.is_lost(it) || view.awaits_roll_call(it))
            .count();
        let hosts_unaccounted = view.absent_in(self.store.era(&view)).map_or(0, |it| it.len());
        let (hosts_slow, slow_hosts) = slow_hosts::of_fleet(&view, &self.setbacks.lock().pace);
        drop(view);
        let oldest_hold = oldest(their_hold.iter().chain(&self.oldest_own_hold()));
        Census {
            hosts_up: tally.up,
            hosts_silent: tally.silent,
            hosts_missing,
            hosts_fenced,
            hosts_slow,
            slow_hosts,
            hosts_retired: tally.retired,
            switches_broken,
            restarts_waiting,
            hosts_unaccounted,
            hosts_cordoned: tally.cordoned,
            guests,
            guests_lost,
            in_flight: tally.undecided,
            drains_blocked,
            rollouts_stuck,
            free_bytes: tally.room_bytes - its_room,
            fullest_host_bytes,
            oldest_hold,
            controllers,
            controllers_aside,
            ledger_members: ledger.members,
            ledger_members_serving: ledger.usable,
            ledger_answer_age_s: self.store.age().map(|age| age.as_secs_f64()),
            ledger_refusing_writes_s: self.store.refusing_for().unwrap_or_default().as_secs_f64(),
            ledger_has_alarm: ledger.has_alarm,
        }
    }

    /// On the hosts that report to this controller. A hold of one that has fallen silent stays, but
    /// gets no older: it may have lapsed, or ended with its guest.
    pub(crate) fn oldest_own_hold(&self) -> Option<OldestHold> {
        let view = self.store.view();
        let lately = heartbeat_interval(&view) * 3;
        let may_last = |name: &str, hold: &OldestHold| {
            self.keeps_host(&view, name)
                && view.guests_named(&hold.guest).any(|it| it.host == name && !view.is_lost(it))
        };
        let mut hosts = self.presence.lock();
        oldest(hosts.iter_mut().filter_map(|(name, host)| {
            let is_heard = host.heard.is_some_and(|at| at.elapsed() < lately);
            host.oldest_hold.take_if(|hold| !is_heard && !may_last(name, hold));
            host.oldest_hold.as_ref()
        }))
    }

    /// Returns how many drains, and how many rollouts, wait for an operator.
    fn count_stuck(&self, view: &View) -> (usize, usize) {
        let (mut stuck, is_behind, now) = ((0, 0), self.is_behind(view), self.wall_ms());
        for (id, order) in view.drains.iter().filter(|(_, order)| order.ended.is_none()) {
            if let Some(rollout) = Standing::of(view, *id) {
                let state = crate::rollouts::report::state(rollout, now);
                stuck.1 +=
                    usize::from(matches!(state, RolloutState::Blocked | RolloutState::Halted));
            } else if order.is_drain() {
                let state = report::describe(view, *id, order, is_behind, now).state;
                stuck.0 += usize::from(state == DrainState::Blocked);
            }
        }
        stuck
    }
}
