//! Says which hosts hold a night up, and why.

use std::collections::BTreeSet;

use stillpoint_api::{Drain, DrainState, MAX_SLOW_HOSTS, SlowCause, SlowHost};
use stillpoint_state::records::DrainId;
use stillpoint_state::view::{HostEntry, View};
use tokio::time::Instant;

use super::forecast::MAX_TIMED_MOVES;
use super::pace::Pace;

pub fn rate_text(bytes_s: u64) -> String {
    match bytes_s as f64 * 8.0 {
        bits if bits < 1e6 => format!("{:.0} kb/s", bits / 1e3),
        bits => format!("{:.0} Mb/s", bits / 1e6),
    }
}

fn describe(pace: &Pace, host: &HostEntry, now: Instant) -> Option<SlowHost> {
    let (cause, reason) = if let Some(percent) = host.lost_percent() {
        (
            SlowCause::Stalls,
            format!("it loses about {percent}% of its time to stalls or full cores"),
        )
    } else if let Some(rate) = pace.sent_bytes_s(host, now).map(rate_text) {
        (SlowCause::SendsSlowly, format!("it sends only {rate}, to whichever host"))
    } else if let Some(rate) = pace.received_bytes_s(host, now).map(rate_text) {
        (
            SlowCause::ReceivesSlowly,
            format!("it takes in only {rate}, from a source that is faster elsewhere"),
        )
    } else {
        let path = |(to, rate)| format!("its path to {to} carries only {}", rate_text(rate));
        let paths = pace.suspects_of(&host.name, now).map(path).reduce(|a, b| a + ", and " + &b)?;
        (SlowCause::SlowPath, format!("{paths}; either end may be at fault"))
    };
    Some(SlowHost { host: host.name.clone(), cause, reason })
}

/// The slow ones among the hosts of its moves, sources first, and those that its plans have left.
pub fn of_drain(view: &View, pace: &Pace, id: DrainId) -> Vec<SlowHost> {
    let moves = view.in_flight.get(&id).filter(|_| pace.has_findings(view)).into_iter().flatten();
    let (mut sources, mut destinations) = (BTreeSet::new(), BTreeSet::new());
    for ticket in moves.map(|id| view.attempts[id].ticket()) {
        sources.insert(&ticket.from);
        destinations.insert(&ticket.to);
        destinations
            .extend(view.evacuations.plans.get(&ticket.from).into_iter().flat_map(|it| &it.slow));
    }
    list(view, pace, sources.iter().chain(destinations.difference(&sources)).copied())
}

/// The forecast assumes healthy links, so on a slow path the time left is unknown.
pub fn add_to(drain: Drain, view: &View, pace: &Pace, id: DrainId) -> Drain {
    let is_unknown = drain.state == DrainState::Running && uses_slow_path(view, pace, id);
    let time_left_s = drain.time_left_s.filter(|_| !is_unknown);
    Drain { slow_hosts: of_drain(view, pace, id), time_left_s, ..drain }
}

fn uses_slow_path(view: &View, pace: &Pace, id: DrainId) -> bool {
    let now = Instant::now();
    let is_slow = |from: &String, to: &String| {
        view.host_is(from, |host| pace.sent_bytes_s(host, now).is_some())
            || view.host_is(to, |host| pace.received_bytes_s(host, now).is_some())
            || pace.suspects_of(from, now).any(|(suspect, _)| suspect == to)
    };
    let moves = view.in_flight.get(&id).into_iter().flatten().map(|id| &view.attempts[id]);
    let plans = moves.clone().filter_map(|it| view.evacuations.plans.get(&it.ticket().from));
    let steps = plans.flat_map(|plan| &plan.steps).take(MAX_TIMED_MOVES);
    let mut moves = moves.take(MAX_TIMED_MOVES);
    moves.any(|it| is_slow(&it.ticket().from, &it.ticket().to) || pace.was_slow(view, it, now))
        || steps.filter(|it| it.is_pending(view)).any(|it| is_slow(&it.from, &it.to))
}

/// How many hosts are known to be slow, and the first of them.
pub fn of_fleet(view: &View, pace: &Pace) -> (usize, Vec<SlowHost>) {
    let is_other =
        |name: &&String| !view.stalling.contains(*name) && view.host_is(name, HostEntry::is_up);
    let measured = BTreeSet::from_iter(pace.slow_hosts(Instant::now()).filter(is_other));
    (view.stalling.len() + measured.len(), list(view, pace, view.stalling.iter().chain(measured)))
}

fn list<'a>(view: &View, pace: &Pace, names: impl Iterator<Item = &'a String>) -> Vec<SlowHost> {
    let (hosts, now) = (names.filter_map(|name| view.hosts.get(name)), Instant::now());
    hosts.filter_map(|host| describe(pace, host, now)).take(MAX_SLOW_HOSTS).collect()
}
