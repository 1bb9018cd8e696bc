//! `rollout report`: the morning after.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use stillpoint_api::{Code, EventQuery, GAP, LogEvent, Night, NightTurn, Problem, Rollout};

use super::describe;
use super::run::verdict;
use crate::client::events::particulars;
use crate::client::{Session, or_dash};
use crate::terminal::{Table, local_time};

const TIMELINE_COLUMNS: usize = 48;
const MAX_ROWS: usize = 40;

/// A rollout's record is trimmed long before its events, and one from before the log has none.
#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    rollout: Option<Rollout>,
    night: Option<Night>,
}

pub async fn report(session: &Session, id: &str) -> Result<()> {
    let is_absent = |problem: &Problem| matches!(problem.code, Code::NotFound | Code::Invalid);
    let mut report = match tokio::join!(session.client.rollout(id), session.client.night(id)) {
        (Err(problem), Ok(night)) if is_absent(&problem) => {
            Report { rollout: None, night: Some(night) }
        }
        (rollout, Err(problem)) if is_absent(&problem) => {
            Report { rollout: Some(rollout?), night: None }
        }
        // In an upgrade, the ledger has no log yet.
        (Ok(rollout), Err(problem)) if problem.code == Code::NotReady => {
            crate::terminal::note(format!("The report lacks its events: {}", problem.detail));
            Report { rollout: Some(rollout), night: None }
        }
        (rollout, night) => Report { rollout: Some(rollout?), night: Some(night?) },
    };
    // A new ledger has none of the records from which the rollout counts.
    if let Report { rollout: Some(rollout), night: Some(night) } = &mut report {
        let logged = night.counts.get("migration_committed").copied().unwrap_or(0);
        rollout.moved_guests = rollout.moved_guests.max(logged.try_into().unwrap_or(u32::MAX));
    }
    session.show(&report, |Report { rollout, night }| {
        let parts = rollout.iter().map(describe::report).chain(night.iter().flat_map(sections));
        Vec::from_iter(parts).join("\n\n")
    });
    match report {
        Report { rollout: Some(rollout), .. } => Ok(verdict(&rollout)?),
        Report { night, .. } => night.iter().try_for_each(judge),
    }
}

fn judge(night: &Night) -> Result<()> {
    let end = night.course.last().filter(|event| event.kind.ends_with("_done"));
    let end = end.context("the log does not show that it was done")?;
    let is_repaired = |failure: &LogEvent| night.repairs.iter().any(|it| it.host == failure.host);
    let has_all_failures = night.cut_short.iter().all(|list| list != "failures");
    ensure!(has_all_failures && night.failures.iter().all(is_repaired), "hosts failed");
    let was_patched = |host| {
        night.turns.iter().any(|it| Some(&it.host) == host && it.ended_at.is_some() && !it.failed)
    };
    let mut skips = night.course.iter().filter(|event| event.kind == "host_skipped");
    ensure!(skips.all(|skip| was_patched(skip.host.as_ref())), "hosts were skipped");
    // Release 0.5.0 does not say which of the fleet's losses were its own.
    let any_loss = || night.guests.iter().any(|it| it.kind == "guest_lost");
    ensure!(!end.lost.map_or_else(any_loss, |lost| lost > 0), "guests were lost while it ran");
    ensure!(night.incidents.iter().all(|it| it.kind != GAP), "the log lacks some of its events");
    Ok(())
}

fn sections(night: &Night) -> Vec<String> {
    let count = |kind| night.counts.get(kind).unwrap_or(&0);
    let (commits, aborts) = (count("migration_committed"), count("migration_aborted"));
    let mut sections = vec![format!("{commits} migrations committed, and {aborts} aborted.")];
    sections.extend(timeline(&night.turns));
    let lists = [
        ("COURSE", "course", &night.course, MAX_ROWS),
        ("FAILED HOSTS", "failures", &night.failures, usize::MAX),
        ("REPAIRED HOSTS", "repairs", &night.repairs, usize::MAX),
        ("GUESTS, IN THE WHOLE FLEET", "guests", &night.guests, usize::MAX),
        ("INCIDENTS, IN THE WHOLE FLEET", "incidents", &night.incidents, usize::MAX),
        ("ABORTS", "aborts", &night.aborts, MAX_ROWS),
        ("WORST BLACKOUTS", "", &night.worst_blackouts, MAX_ROWS),
        ("WORST STALLS", "", &night.worst_stalls, MAX_ROWS),
    ];
    for (title, name, events, most) in lists.into_iter().filter(|list| !list.2.is_empty()) {
        let mut table = Table::default();
        for event in events.iter().take(most) {
            let time = or_dash((event.time > 0.0).then(|| local_time(event.time)));
            table.row(&[&time, &event.actor, &event.kind, &particulars(event)]);
        }
        let has_more = events.len() > most || night.cut_short.iter().any(|it| it == name);
        let more = if has_more { "\nFor the rest: stillpoint events" } else { "" };
        sections.push(format!("{title}\n{table}{more}"));
    }
    sections
}

fn timeline(all: &[NightTurn]) -> Option<String> {
    let turns = &all[..all.len().min(MAX_ROWS)];
    let times =
        || turns.iter().flat_map(|it| [it.emptying_at, it.patching_at, it.ended_at]).flatten();
    let (first, last) = (times().reduce(f64::min)?, times().reduce(f64::max)?);
    let column = |time: f64| ((time - first) / (last - first) * TIMELINE_COLUMNS as f64) as usize;
    let mut table = Table::default();
    for turn in turns {
        let [emptying, patching, end] =
            [turn.emptying_at, turn.patching_at, turn.ended_at].map(|time| time.map(column));
        let cell = |at| match end {
            Some(end) if at > end => ' ',
            Some(end) if at == end && turn.failed => 'X',
            _ if patching.is_some_and(|from| at >= from) => '#',
            _ if emptying.is_some_and(|from| at >= from) => '-',
            _ => ' ',
        };
        let bar = String::from_iter((0..=TIMELINE_COLUMNS).map(cell));
        table.row(&[&turn.host, &format!("|{bar}|"), &or_dash(turn.patched_by.as_ref())]);
    }
    let which = if turns.len() < all.len() { "THE FIRST HOSTS" } else { "HOSTS" };
    let (first, last) = (local_time(first), local_time(last));
    Some(format!("{which}, {first} to {last} (- emptying, # patching, X failed)\n{table}"))
}

/// Every rollout that the log tells of.
pub async fn list(session: &Session) -> Result<()> {
    let kinds = ["started", "paused", "halted", "resumed", "cancelled", "done"];
    let kind = Some(kinds.map(|verb| format!("rollout_{verb}")).join(","));
    let (mut query, mut events) = (EventQuery { kind, ..EventQuery::default() }, Vec::new());
    loop {
        let page = session.client.events(&query).await?;
        events.extend(page.events);
        if !page.is_full {
            break;
        }
        query.after = Some(page.next);
    }
    session.show(&BTreeMap::from([("events", &events)]), |_| nights(&events));
    Ok(())
}

fn nights(events: &[LogEvent]) -> Table {
    let latest = BTreeMap::from_iter(events.iter().map(|event| (&event.drain, event)));
    let mut table = Table::default();
    table.row(&[&"ID", &"STARTED", &"BY", &"LATEST", &"AT", &"REASON"]);
    let mut listed = BTreeSet::new();
    for first in events.iter().filter(|event| event.kind == GAP || listed.insert(&event.drain)) {
        let latest = if first.kind == GAP { first } else { latest[&first.drain] };
        // It may have begun before the log did.
        let start = Some(first).filter(|it| ["rollout_started", GAP].contains(&&*it.kind));
        table.row(&[
            &or_dash(first.drain.as_ref()),
            &or_dash(start.map(|it| local_time(it.time))),
            &or_dash(start.map(|it| &it.actor)),
            &latest.kind.trim_start_matches("rollout_"),
            &local_time(latest.time),
            &or_dash(start.and_then(|it| it.detail.as_ref())),
        ]);
    }
    table
}

#[cfg(test)]
mod tests {
    use super::*;

    fn event(kind: &str) -> LogEvent {
        LogEvent::new(kind).drain(Some("the-night"))
    }

    #[test]
    fn a_night_is_listed_once_although_the_log_lacks_its_start() {
        let table = nights(&["rollout_resumed", "rollout_done"].map(event)).to_string();
        assert_eq!(table.matches("the-night").count(), 1, "{table}");
    }

    #[test]
    fn the_log_gives_the_verdict_that_the_record_gave() {
        let night = |lost, repaired| Night {
            course: vec![LogEvent { lost, ..event("rollout_done") }],
            failures: vec![event("patch_failed").host("a")],
            repairs: vec![event("patch_done").host(repaired)],
            guests: vec![event("guest_lost")],
            ..Night::default()
        };
        let cases = [(Some(0), "a"), (Some(0), "b"), (Some(1), "a"), (None, "a")];
        let verdicts = cases.map(|(lost, repaired)| judge(&night(lost, repaired)).is_ok());
        assert_eq!(verdicts, [true, false, false, false]);
        let mut with_a_skip = night(Some(0), "a");
        with_a_skip.course.insert(0, event("host_skipped").host("b"));
        assert!(judge(&with_a_skip).is_err());
    }
}
