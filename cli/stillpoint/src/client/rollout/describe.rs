//! Rollouts, in words.

use stillpoint_api::{PatchLog, Rollout, RolloutHost, RolloutState, TurnState};

use crate::client::drain::describe::{blockers, count_losses, losses, name_slow_hosts, slow_hosts};
use crate::client::or_dash;
use crate::terminal::{Table, Tame, local_time, seconds, word};

fn join(tables: impl IntoIterator<Item = Option<Table>>) -> String {
    tables.into_iter().flatten().map(|table| table.to_string()).collect::<Vec<_>>().join("\n\n")
}

fn counts(rollout: &Rollout) -> String {
    use TurnState::*;
    let count = |state| rollout.hosts_in(state).count();
    let skipped = rollout.hosts.iter().filter(|host| host.skipped).count();
    let ended = [(count(Failed) - skipped, word(&Failed)), (skipped, "skipped".into())];
    let others = [Patching, Ready, Emptying, Checking, Waiting].map(|it| (count(it), word(&it)));
    let others = ended.into_iter().chain(others).filter(|(count, _)| *count > 0);
    let others = others.map(|(count, word)| format!(", {count} {word}"));
    format!("{} of {} hosts done{}", count(Done), rollout.hosts.len(), others.collect::<String>())
}

fn state(host: &RolloutHost) -> String {
    if host.skipped { "skipped".into() } else { word(&host.state) }
}

fn soak(rollout: &Rollout) -> Option<String> {
    Some(format!("its canaries soak until {}", local_time(rollout.soak.as_ref()?.until?)))
}

pub fn headline(rollout: &Rollout) -> String {
    let mut parts = vec![counts(rollout)];
    parts.extend(count_losses(&rollout.lost).map(|count| format!("guests: {count}")));
    let time_left_s = rollout.time_left_s.filter(|_| rollout.state == RolloutState::Running);
    parts.extend(time_left_s.map(|left| format!("{} left", seconds(left))));
    parts.extend(soak(rollout));
    let first = rollout.blockers.first().filter(|_| rollout.state == RolloutState::Blocked);
    parts.extend(first.map(|first| format!("blocked ({}: {})", first.host, first.reason)));
    parts.extend(rollout.hosts_in(TurnState::Patching).find(|it| it.detail.is_some()).map(outcome));
    parts.extend(name_slow_hosts(&rollout.slow_hosts));
    parts.join(", ")
}

/// Its detail, with the guests that it keeps off or waits for.
fn note(host: &RolloutHost) -> Option<String> {
    let off = host.shut_down.join(", ");
    let off = match host.state {
        _ if off.is_empty() => None,
        TurnState::Failed if host.cordoned => {
            Some(format!("shut down until it is finished: {off}"))
        }
        TurnState::Done => Some(format!("being started again: {off}")),
        _ => Some(format!("shut down for the patch: {off}")),
    };
    let told = (host.notices > 0).then(|| format!("notices running: {}", host.notices));
    let parts = Vec::from_iter([host.detail.clone(), off, told].into_iter().flatten());
    (!parts.is_empty()).then(|| parts.join("; "))
}

pub fn outcome(host: &RolloutHost) -> String {
    let detail = if host.state == TurnState::Failed { note(host) } else { host.detail.clone() };
    let detail = detail.map(|detail| format!(": {detail}")).unwrap_or_default();
    Tame(format!("{} is {}{detail}", host.name, state(host))).to_string()
}

fn facts(rollout: &Rollout) -> Table {
    let mut facts = Table::default();
    facts.row(&[&"id", &rollout.id]).row(&[&"state", &word(&rollout.state)]);
    rollout.detail.iter().for_each(|detail| _ = facts.row(&[&"because", detail]));
    facts.row(&[&"hosts", &counts(rollout)]).row(&[&"started", &local_time(rollout.since)]);
    rollout.until.iter().for_each(|until| _ = facts.row(&[&"until", &local_time(*until)]));
    let limits = rollout.max_down_per.iter().map(|(key, most)| format!(", {most} per {key}"));
    facts.row(&[&"most down", &format!("{}{}", rollout.max_hosts_down, String::from_iter(limits))]);
    soak(rollout).iter().for_each(|soak| _ = facts.row(&[&"soak", soak]));
    facts.row(&[&"guests moved", &rollout.moved_guests]);
    if rollout.state == RolloutState::Running {
        facts.row(&[&"time left", &or_dash(rollout.time_left_s.map(seconds))]);
    }
    facts
}

fn hosts<'a>(hosts: impl Iterator<Item = &'a RolloutHost>) -> Table {
    let between = |from: Option<f64>, to: Option<f64>| {
        or_dash(from.zip(to).map(|(from, to)| seconds((to - from).max(0.0))))
    };
    let mut table = Table::default();
    table.row(&[&"HOST", &"STATE", &"TURN BEGAN", &"EMPTYING", &"PATCHING", &"NOTE"]);
    for host in hosts {
        table.row(&[
            &host.name,
            &state(host),
            &or_dash(host.emptying_at.map(local_time)),
            &between(host.emptying_at, host.patching_at),
            &between(host.patching_at, host.ended_at),
            &or_dash(
                note(host).or((host.retries > 0).then(|| format!("at try {}", host.retries + 1))),
            ),
        ]);
    }
    table
}

fn troubles(rollout: &Rollout) -> [Option<Table>; 3] {
    [
        (!rollout.blockers.is_empty()).then(|| blockers(&rollout.blockers)),
        slow_hosts(&rollout.slow_hosts),
        (!rollout.lost.is_empty()).then(|| losses(rollout.lost.iter())),
    ]
}

pub fn describe(rollout: &Rollout) -> String {
    let first = [Some(facts(rollout)), Some(hosts(rollout.hosts.iter()))];
    join(first.into_iter().chain(troubles(rollout)))
}

/// Of the hosts, only those that need a look.
pub fn report(rollout: &Rollout) -> String {
    let mut facts = facts(rollout);
    let done = || rollout.hosts_in(TurnState::Done);
    let lengths = done().filter_map(|it| Some((it.ended_at? - it.emptying_at?, &it.name)));
    if let Some((length, name)) = lengths.max_by(|a, b| a.0.total_cmp(&b.0)) {
        facts.row(&[&"longest turn", &format!("{} ({name})", seconds(length))]);
    }
    if let Some(last) = done().filter_map(|host| host.ended_at).reduce(f64::max) {
        facts.row(&[&"last host done", &local_time(last)]);
    }
    let is_odd = |host: &&RolloutHost| host.cordoned || host.detail.is_some() || host.retries > 0;
    let odd = rollout.hosts.iter().any(|it| is_odd(&it));
    let odd = odd.then(|| hosts(rollout.hosts.iter().filter(is_odd)));
    join([Some(facts), odd].into_iter().chain(troubles(rollout)))
}

pub fn rehearsal(rollout: &Rollout) -> String {
    let (mut facts, mut waves) = (Table::default(), Table::default());
    facts.row(&[&"dry run", &"nothing was changed"]).row(&[&"moves", &rollout.moved_guests]);
    facts.row(&[&"expected time", &or_dash(rollout.time_left_s.map(seconds))]);
    rollout.detail.iter().for_each(|detail| _ = facts.row(&[&"window", detail]));
    let notices: u32 = rollout.hosts.iter().map(|host| host.notices).sum();
    if notices > 0 {
        facts.row(&[&"notices", &notices]);
    }
    for host in rollout.hosts.iter().filter(|host| !host.shut_down.is_empty()) {
        facts.row(&[&"shuts down", &format!("{} on {}", host.shut_down.join(", "), host.name)]);
    }
    crate::client::guest::takeover::add_share(&mut facts, &rollout.domains);
    rollout.doubts.iter().for_each(|doubt| _ = facts.row(&[&"doubt", doubt]));
    waves.row(&[&"WAVE", &"HOSTS"]);
    (1..).zip(&rollout.waves).for_each(|(number, wave)| _ = waves.row(&[&number, &wave.join(" ")]));
    join([Some(facts), Some(waves)].into_iter().chain(troubles(rollout)))
}

/// Line by line, and with nothing that a terminal would obey. A progress bar shows as it ended.
pub fn log(log: &PatchLog) -> String {
    let tame = |line: &str| {
        let shown = line.rsplit('\r').find(|part| !part.is_empty()).unwrap_or_default();
        Vec::from_iter(shown.split('\t').map(|part| Tame(part).to_string())).join("\t")
    };
    Vec::from_iter(log.text.lines().map(tame)).join("\n")
}
