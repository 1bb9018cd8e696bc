//! Which waiting hosts' guests get notice, so that it has run when their turns come.

use std::time::Duration;

use stillpoint_api::Rollout;
use stillpoint_handoff::GuestId;
use stillpoint_state::rollouts::gate::Gate;
use stillpoint_state::rollouts::standing::Standing;
use stillpoint_state::view::{HostEntry, View};

/// Until a turn has been timed. Too many only make a notice early, and too few make the rollout wait.
const FIRST_WAVES: u128 = 8;
/// For turns that are quicker than the mean, and hosts that are passed over.
const SPARE_WAVES: u128 = 2;

/// None for a host that a pinned guest blocks anyway.
fn guests_of(view: &View, host: &HostEntry) -> Vec<GuestId> {
    let blocks = |id| view.rules.of(id).pinned && !view.rules.of(id).may_stay();
    let mut guests = Vec::from_iter(view.to_be_told(host, true));
    if !guests.is_empty() && host.guests.iter().any(|(_, id)| blocks(*id)) {
        guests.clear();
    }
    guests
}

/// Such a host gets no turn, so that it keeps none from a host that could use it.
pub fn must_wait(view: &View, host: &HostEntry) -> bool {
    guests_of(view, host).into_iter().any(|id| view.awaits_notice(host, id))
}

/// Those on the hosts that are likely to get turns before the longest notice has run.
pub fn due(rollout: Standing, may_go: impl Fn(&HostEntry) -> bool) -> Vec<GuestId> {
    let Some(longest) = rollout.view.rules.longest_notice().filter(|_| rollout.is_open()) else {
        return Vec::new();
    };
    let count = rollout.count();
    let waves = match count.healthy_ms.checked_div(count.healthy.into()) {
        Some(turn_ms) => longest.as_millis().div_ceil(turn_ms.max(1).into()) + SPARE_WAVES,
        None => FIRST_WAVES,
    };
    let hosts = usize::try_from(waves * u128::from(rollout.limit(count))).unwrap_or(usize::MAX);
    let gate = Gate::of(rollout);
    let next = rollout.queue().filter(|host| may_go(host) && gate.before_turn(host).is_none());
    next.take(hosts).flat_map(|host| guests_of(rollout.view, host)).collect()
}

/// Adds to a dry run whom it would tell and shut down. Only its first wave waits for notices.
pub fn rehearse(view: &View, night: &mut Rollout) {
    for shown in &mut night.hosts {
        let Some(host) = view.hosts.get(&shown.name) else { continue };
        let guests = host.guests.iter().map(|(_, id)| &view.guests[id]);
        let running =
            guests.filter(|it| view.rules.of(it.facts.id).may_stay() && !view.is_stopped(it));
        shown.shut_down = running.map(|guest| guest.facts.name.clone()).collect();
        shown.notices = guests_of(view, host).len() as u32;
    }
    let first = night.waves.iter().take(1).flatten().filter_map(|name| view.hosts.get(name));
    let notices =
        first.flat_map(|host| guests_of(view, host)).filter_map(|id| view.rules.of(id).notice);
    let wait = notices.map(|span| span.0).max().unwrap_or(Duration::ZERO);
    night.time_left_s = night.time_left_s.map(|time| time + wait.as_secs_f64());
}
