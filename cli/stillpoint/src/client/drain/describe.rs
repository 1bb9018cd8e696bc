//! Drains, in words.

use stillpoint_api::{Blocker, Drain, DrainState, Fate, LostGuest, SlowHost};

use crate::client::or_dash;
use crate::terminal::{Table, bytes, seconds, word};

/// A drain's estimate changes only as whole guests move, which may have been `stale_s` ago.
pub fn headline(drain: &Drain, stale_s: f64) -> String {
    let emptied = drain.hosts.iter().filter(|host| host.emptied).count();
    let guests: u32 = drain.hosts.iter().map(|host| host.guests_left).sum();
    let mut parts = vec![
        format!("{emptied} of {} hosts emptied", drain.hosts.len()),
        format!("{} moved, {guests} to go ({})", drain.moved_guests, bytes(drain.remaining_bytes)),
        format!("{} in flight", drain.in_flight),
    ];
    parts.extend(count_losses(&drain.lost));
    let notices: u32 = drain.hosts.iter().map(|host| host.notices).sum();
    parts.extend((notices > 0).then(|| format!("{notices} with notice")));
    let time_left_s = drain.time_left_s.map(|left| left - stale_s);
    let time_left_s = time_left_s.filter(|left| *left >= 0.0 && drain.state == DrainState::Running);
    parts.extend(time_left_s.map(|left| format!("{} left", seconds(left))));
    parts.extend(drain.blockers.first().map(|first| {
        let what = if first.guest.is_empty() { &first.host } else { &first.guest };
        format!("{} blocked ({what}: {})", drain.blockers.len(), first.reason)
    }));
    parts.extend(name_slow_hosts(&drain.slow_hosts));
    parts.join(", ")
}

pub fn name_slow_hosts(slow: &[SlowHost]) -> Option<String> {
    let (first, others) = slow.split_first()?;
    let others =
        if others.is_empty() { String::new() } else { format!(" and {} more", others.len()) };
    Some(format!("slow: {}{others}", first.host))
}

pub fn slow_hosts(slow: &[SlowHost]) -> Option<Table> {
    let mut table = Table::default();
    table.row(&[&"SLOW HOST", &"WHY"]);
    slow.iter().for_each(|it| _ = table.row(&[&it.host, &it.reason]));
    (!slow.is_empty()).then_some(table)
}

pub fn blockers(blockers: &[Blocker]) -> Table {
    let mut table = Table::default();
    table.row(&[&"GUEST", &"HOST", &"BLOCKED BECAUSE"]);
    for blocker in blockers {
        table.row(&[&blocker.guest, &blocker.host, &blocker.reason]);
    }
    table
}

/// Those that are back or deleted are counted apart from those that need help.
pub fn count_losses(lost: &[LostGuest]) -> impl Iterator<Item = String> {
    let fates = [
        (Some(Fate::Lost), "still lost"),
        (Some(Fate::Restarted), "lost and restarted"),
        (Some(Fate::Deleted), "lost and deleted"),
        (None, "lost"),
    ];
    fates.into_iter().filter_map(|(fate, words)| {
        let count = lost.iter().filter(|it| it.now == fate).count();
        (count > 0).then(|| format!("{count} {words}"))
    })
}

pub fn losses<'a>(lost: impl Iterator<Item = &'a LostGuest>) -> Table {
    let mut table = Table::default();
    table.row(&[&"LOST GUEST", &"NOW", &"ID", &"LAST HOST", &"SAVED COPY, FOR `guest recover`"]);
    for loss in lost {
        let rescued = crate::client::or_dash(loss.rescued.as_ref());
        table.row(&[
            &loss.guest,
            &or_dash(loss.now.as_ref().map(word)),
            &loss.guest_id,
            &loss.host,
            &rescued,
        ]);
    }
    table
}

pub fn describe(drain: &Drain) -> String {
    let mut facts = Table::default();
    if drain.dry_run {
        facts.row(&[&"dry run", &"nothing was changed"]);
    } else {
        facts.row(&[&"id", &drain.id]).row(&[&"state", &word(&drain.state)]);
        facts.row(&[&"in flight", &drain.in_flight]);
    }
    facts.row(&[&"to move", &bytes(drain.remaining_bytes)]);
    facts.row(&[
        &if drain.dry_run { "expected time" } else { "time left" },
        &or_dash(drain.time_left_s.map(seconds)),
    ]);
    crate::client::guest::takeover::add_share(&mut facts, &drain.domains);
    drain.doubts.iter().for_each(|doubt| _ = facts.row(&[&"doubt", doubt]));
    let mut hosts = Table::default();
    hosts.row(&[&"HOST", &"GUESTS LEFT", &"SAFE TO REBOOT"]);
    for host in &drain.hosts {
        hosts.row(&[
            &host.name,
            &host.guests_left,
            &match (host.safe_to_reboot, host.emptied) {
                _ if host.retired => "retired",
                (true, _) => "yes",
                (false, true) => "no longer",
                (false, false) => "no",
            },
        ]);
    }
    let mut tables = vec![facts, hosts];
    tables.extend((!drain.blockers.is_empty()).then(|| blockers(&drain.blockers)));
    tables.extend(slow_hosts(&drain.slow_hosts));
    tables.extend((!drain.lost.is_empty()).then(|| losses(drain.lost.iter())));
    tables.iter().map(Table::to_string).collect::<Vec<_>>().join("\n\n")
}
