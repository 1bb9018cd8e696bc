//! `events`: prints the event log.

use std::time::Duration;

use anyhow::Result;
use clap::Args;
use stillpoint_api::{EventQuery, LogEvent, Span};
use tokio::time::sleep;

use super::Session;
use crate::terminal::{self, Tame, local_time};

/// Short, so that a frozen controller is soon left for another.
const WAIT: Duration = Duration::from_secs(1);

#[derive(Args)]
pub struct Command {
    /// Go on printing events as they happen, also after an outage
    #[arg(long, short)]
    follow: bool,
    /// Only from then on: 12h for so long ago, or an RFC 3339 time
    #[arg(long, value_name = "TIME")]
    since: Option<String>,
    /// Only after the event that has this cursor
    #[arg(long, value_name = "CURSOR")]
    after: Option<String>,
    /// Only what concerns this guest, by name or id
    #[arg(long)]
    guest: Option<String>,
    /// Only what concerns this host
    #[arg(long)]
    host: Option<String>,
    /// Only what concerns this drain or rollout
    #[arg(long, value_name = "ID", visible_alias = "rollout")]
    drain: Option<String>,
    /// Only what the token of this name did
    #[arg(long, value_name = "NAME")]
    actor: Option<String>,
    /// Only these kinds
    #[arg(long, value_name = "KIND,..")]
    kind: Option<String>,
}

impl Command {
    pub async fn run(self, session: &Session) -> Result<()> {
        let Self { follow, since, after, guest, host, drain, actor, kind } = self;
        // A duration would slide from one page to the next, and so skip events.
        let fixed = |text: String| match text.parse::<Span>() {
            Ok(Span(ago)) if text.parse::<f64>().is_err() => {
                (jiff::Timestamp::now().as_millisecond() as f64 / 1e3 - ago.as_secs_f64())
                    .to_string()
            }
            _ => text,
        };
        let (since, wait) = (since.map(fixed), follow.then_some(Span(WAIT)));
        let mut query =
            EventQuery { after, wait, since, guest, host, drain, actor, kind, limit: None };
        let mut is_away = false;
        while terminal::is_read() {
            let page = match session.client.events(&query).await {
                Err(problem) if follow && problem.retryable => {
                    if !std::mem::replace(&mut is_away, true) {
                        terminal::note(Tame(format!("Waiting for the cluster: {problem}")));
                    }
                    sleep(WAIT).await;
                    continue;
                }
                page => page?,
            };
            page.events.iter().for_each(|event| session.show(event, line));
            if !follow && !page.is_full {
                break;
            }
            (query.after, is_away) = (Some(page.next), false);
        }
        Ok(())
    }
}

/// What it concerns, and its details.
pub fn particulars(event: &LogEvent) -> String {
    let hosts = Vec::from_iter([&event.host, &event.to].into_iter().flatten().cloned());
    let parts = [
        event.guest.clone(),
        (!hosts.is_empty()).then(|| hosts.join(" -> ")),
        event.subject.clone().or(event.drain.clone().filter(|_| hosts.is_empty())),
        event.blackout_ms.map(|ms| format!("blackout {ms} ms")),
        event
            .stall_ms
            .filter(|ms| Some(*ms) > event.blackout_ms)
            .map(|ms| format!("stall {ms} ms")),
        event.detail.clone(),
    ];
    Vec::from_iter(parts.into_iter().flatten()).join(", ")
}

fn line(event: &LogEvent) -> Tame<String> {
    let LogEvent { time, actor, kind, .. } = event;
    Tame(format!("{}  {actor:12}  {kind:20}  {}", local_time(*time), particulars(event)))
}
