//! `migrate` and `migration`.

use std::ops::ControlFlow;

use anyhow::Result;
use clap::{Args, Subcommand};
use stillpoint_api::{
    BlackoutParts, Comparison, Filter, HandoffList, Landed, Migration, NewMigration, Outcome,
    Phase, Span,
};
use stillpoint_http::{Client, ClientConfig, MigrationList};

use super::waiting::{follow, ride_out, start};
use super::{Narrowing, Repeatable, Session, or_dash};
use crate::exit::Unfinished;
use crate::terminal::{Progress, Table, Tame, bytes, seconds, word};

/// The limits of each migration.
#[derive(Args)]
pub struct Limits {
    /// Abort a migration that takes longer [default: 60s, plus 20s a GiB; more on a slow path]
    #[arg(long, value_name = "DURATION")]
    pub deadline: Option<Span>,
    /// The longest that the final pause may stop a guest [default: 300ms]
    #[arg(long, value_name = "DURATION")]
    pub max_blackout: Option<Span>,
}

#[derive(Args)]
pub struct Migrate {
    /// The guest's name or id
    guest: String,
    /// The destination [default: one with room]
    #[arg(long, value_name = "HOST")]
    to: Option<String>,
    #[command(flatten)]
    limits: Limits,
    /// Print the migration's id and return at once
    #[arg(long)]
    detach: bool,
    #[command(flatten)]
    repeatable: Repeatable,
}

#[derive(Subcommand)]
pub enum Command {
    /// List recent migrations
    List {
        #[command(flatten)]
        narrowing: Narrowing,
        /// Only those of this drain
        #[arg(long, value_name = "ID")]
        drain: Option<String>,
        /// With `--state in_flight`, this shows what is stuck
        #[arg(long)]
        oldest_first: bool,
    },
    /// Show a migration's figures
    Show { id: String },
    /// Show a migration's progress until it ends
    Watch { id: String },
    /// Abort a migration, which leaves its guest where it was
    Cancel { id: String },
    /// Ask a host what it has done in its migrations, when no controller can say
    Handoffs {
        /// The host's own API, such as https://host-1:7400
        url: String,
    },
}

impl Migrate {
    pub async fn run(self, session: &Session) -> Result<()> {
        let Self { guest, to, limits: Limits { deadline, max_blackout }, detach, repeatable } =
            self;
        let request_id = repeatable.request_id;
        let new = NewMigration { guest, to, deadline, max_blackout, request_id };
        let call = async |request_id| {
            session.client.migrate(NewMigration { request_id, ..new.clone() }).await
        };
        let migration =
            start("migration", ride_out(&session.client, new.request_id.clone(), call)).await?;
        if detach {
            session.show(&migration, |migration| migration.id.clone());
            return Ok(());
        }
        watch(session, &migration.id).await
    }
}

impl Command {
    pub async fn run(self, session: &Session) -> Result<()> {
        let client = &session.client;
        match self {
            Self::List { narrowing, drain, oldest_first } => {
                let oldest_first = oldest_first.then_some(true);
                let page =
                    client.migrations(Filter { drain, oldest_first, ..narrowing.into() }).await?;
                let headings = "ID GUEST FROM TO STATUS SENT BLACKOUT REASON";
                session.show_list::<MigrationList, _>(page, headings, add_row);
            }
            Self::Show { id } => session.show(&client.migration(&id).await?, describe),
            Self::Watch { id } => watch(session, &id).await?,
            Self::Cancel { id } => session.show(&client.cancel_migration(&id).await?, describe),
            Self::Handoffs { url } => {
                let host = Client::new(&ClientConfig { api: vec![url], ..session.config.clone() })?;
                session.show(&host.handoffs().await?, describe_handoffs);
            }
        }
        Ok(())
    }
}

fn describe_handoffs(list: &HandoffList) -> Table {
    let mut table = Table::default();
    table.row(&[&"ID", &"GUEST", &"FROM", &"TO", &"MARK", &"REASON"]);
    for it in &list.handoffs {
        let mark = format!("{}{}", it.mark, if it.died { ", died" } else { "" });
        table.row(&[
            &it.migration,
            &it.guest,
            &it.from,
            &it.to,
            &mark,
            &or_dash(it.reason.as_ref()),
        ]);
    }
    table
}

async fn watch(session: &Session, id: &str) -> Result<()> {
    let mut bar = Progress::new();
    let look = move |migration: &Migration| {
        let progress = &migration.progress;
        match migration.outcome {
            Some(Outcome::Aborted) => return ControlFlow::Break(()),
            _ if progress.phase == Phase::Done => return ControlFlow::Break(()),
            // Its hosts are not both answering, and the deadline no longer binds them.
            Some(Outcome::Committed) if bar.age().as_secs_f64() > migration.deadline_s => {
                return ControlFlow::Break(());
            }
            _ => bar.show(progress.sent_bytes, progress.remaining_bytes, &headline(migration)),
        }
        ControlFlow::Continue(())
    };
    let migration =
        follow(("migration", id), async || session.client.migration(id).await, look).await?;
    let Migration { guest, from, to, .. } = &migration;
    let failure = match (migration.landed, migration.outcome) {
        (Some(Landed::Destination), _)
            if migration.progress.comparison == Some(Comparison::Differed) =>
        {
            format!("{guest} has lost writes on its way to {to}, and is held; see `guest show`")
        }
        (Some(Landed::Destination), _) => {
            session.show(&migration, |migration| Tame(summary(migration)));
            return Ok(());
        }
        (Some(Landed::Saved), _) => {
            format!("{guest} was saved, and `guest recover` brings it back")
        }
        (Some(Landed::Lost), _) => format!("{guest} was lost"),
        (_, Some(Outcome::Aborted)) => format!("aborted, so {guest} stays on {from}"),
        (Some(Landed::Source), _) => format!("{guest} stays on {from}"),
        (None, Some(Outcome::Committed)) => {
            format!("{guest} is committed to {to}, which has not taken over")
        }
        (None, _) => format!("no host knows how the move of {guest} ended"),
    };
    if session.json {
        crate::terminal::print_json(&migration);
    }
    let reason = migration.reason.as_ref().map(|reason| format!(": {reason}"));
    Err(Unfinished(failure + &reason.unwrap_or_default()).into())
}

fn status(migration: &Migration) -> String {
    match (migration.outcome, migration.landed) {
        (_, Some(landed @ (Landed::Saved | Landed::Lost))) => word(&landed),
        (Some(Outcome::Committed), Some(Landed::Source)) => "given_back".into(),
        (Some(outcome), _) => word(&outcome),
        (None, _) => word(&migration.progress.phase),
    }
}

fn blackout(migration: &Migration) -> String {
    let overran = if migration.progress.overran { " (over its limit)" } else { "" };
    or_dash(migration.progress.blackout_ms.map(|ms| format!("{ms:.1} ms{overran}")))
}

fn parts(BlackoutParts { stop_ms, last_pages_ms, seal_ms, handoff_ms }: BlackoutParts) -> String {
    format!(
        ": stopping vCPUs {stop_ms:.1}, last pages {last_pages_ms:.1}, sealing {seal_ms:.1}, \
         handoff {handoff_ms:.1}"
    )
}

fn rate(bytes_s: u64) -> String {
    format!("{}/s", bytes(bytes_s))
}

fn headline(migration: &Migration) -> String {
    let progress = &migration.progress;
    let mut parts = vec![format!("{} to {}: {}", migration.guest, migration.to, status(migration))];
    if progress.phase == Phase::Copying {
        parts.push(rate(progress.rate_bytes_s));
        parts.extend(progress.time_left_s.map(|left| format!("{} left", seconds(left))));
        parts.push(format!("dirtying {}", rate(progress.dirty_bytes_s)));
        parts.extend(progress.throttle_bytes_s.map(|_| "throttled".into()));
    }
    parts.extend(migration.reason.clone());
    parts.join(", ")
}

fn summary(migration: &Migration) -> String {
    let Migration { guest, from, to, .. } = migration;
    let doubt = match migration.progress.comparison {
        Some(Comparison::Pending | Comparison::NotMade) => "; its memory has not been compared",
        _ => "",
    };
    format!(
        "{guest} moved from {from} to {to} in {}: {} sent, blackout {}{doubt}",
        seconds(migration.elapsed_s),
        bytes(migration.progress.sent_bytes),
        blackout(migration)
    )
}

fn add_row(table: &mut Table, migration: &Migration) {
    let Migration { id, guest, from, to, .. } = migration;
    let (sent, reason) = (bytes(migration.progress.sent_bytes), or_dash(migration.reason.as_ref()));
    table.row(&[id, guest, from, to, &status(migration), &sent, &blackout(migration), &reason]);
}

fn describe(migration: &Migration) -> Table {
    let progress = &migration.progress;
    let time = format!("{} of {}", seconds(migration.elapsed_s), seconds(migration.deadline_s));
    let mut table = Table::default();
    table
        .row(&[&"id", &migration.id])
        .row(&[&"guest", &migration.guest])
        .row(&[&"from", &migration.from])
        .row(&[&"to", &migration.to])
        .row(&[&"status", &status(migration)])
        .row(&[&"outcome", &or_dash(migration.outcome.as_ref().map(word))])
        .row(&[&"landed", &or_dash(migration.landed.as_ref().map(word))])
        .row(&[&"reason", &or_dash(migration.reason.as_ref())])
        .row(&[&"time", &time])
        .row(&[&"sent", &format!("{} in {} rounds", bytes(progress.sent_bytes), progress.rounds)])
        .row(&[&"link retries", &progress.link_retries])
        .row(&[&"final pauses", &progress.final_pauses])
        .row(&[&"slowed for", &or_dash(progress.slowed_ms.map(|ms| seconds(ms / 1e3)))])
        .row(&[&"longest stall", &or_dash(progress.stall_ms.map(|ms| seconds(ms / 1e3)))]);
    let lags =
        [("source lag", progress.source_lag_ms), ("destination lag", progress.destination_lag_ms)];
    for (end, ms) in lags.into_iter().filter(|(_, ms)| *ms > 0) {
        table.row(&[&end, &seconds(ms as f64 / 1e3)]);
    }
    progress.compared_bytes.iter().for_each(|it| _ = table.row(&[&"compared", &bytes(*it)]));
    progress.comparison.iter().for_each(|it| _ = table.row(&[&"comparison", &word(it)]));
    match migration.outcome {
        None => table
            .row(&[&"remaining", &bytes(progress.remaining_bytes)])
            .row(&[&"time left", &or_dash(progress.time_left_s.map(seconds))])
            .row(&[&"rate", &rate(progress.rate_bytes_s)])
            .row(&[&"dirty rate", &rate(progress.dirty_bytes_s)])
            .row(&[&"throttle", &or_dash(progress.throttle_bytes_s.map(rate))]),
        Some(Outcome::Committed) => table
            .row(&[&"activated", &migration.activated])
            .row(&[
                &"blackout",
                &(blackout(migration) + &progress.blackout_parts.map(parts).unwrap_or_default()),
            ])
            .row(&[&"source checksum", &or_dash(progress.source_checksum.as_ref())])
            .row(&[&"destination checksum", &or_dash(progress.destination_checksum.as_ref())]),
        Some(Outcome::Aborted | Outcome::Unknown) => &mut table,
    };
    table
}
