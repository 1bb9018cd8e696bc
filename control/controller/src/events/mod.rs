//! Serves the event log, and packs it.

mod losses;
mod night;
mod pack;
mod read;
mod reported;
#[cfg(test)]
mod tests;

use std::time::Duration;

use async_trait::async_trait;
use stillpoint_api::{
    EventPage, EventQuery, EventService, LogEvent, MAX_EVENTS, MAX_EVENTS_WAIT, Night, Problem,
    Result, Span,
};
use stillpoint_state::events::Filter;
use tokio::time::{Instant, sleep};

use crate::Controller;

const LOOK_EVERY: Duration = Duration::from_millis(100);
const DEFAULT_LIMIT: u32 = 1000;

#[async_trait]
impl EventService for Controller {
    async fn events(&self, query: EventQuery) -> Result<EventPage> {
        let (limit, wait) = (query.limit.unwrap_or(DEFAULT_LIMIT), query.wait.map(|wait| wait.0));
        if !(1..=MAX_EVENTS).contains(&limit) {
            return Err(Problem::invalid(format!("limit is from 1 to {MAX_EVENTS}")));
        }
        if wait > Some(MAX_EVENTS_WAIT) {
            return Err(Problem::invalid(format!("wait is at most {MAX_EVENTS_WAIT:?}")));
        }
        let filter = Filter {
            since: query.since.as_deref().map(|text| since(text, self.wall_ms())).transpose()?,
            guest: query.guest.as_deref(),
            host: query.host.as_deref(),
            drain: query.drain.as_deref(),
            actor: query.actor.as_deref(),
            kinds: query.kind.iter().flat_map(|kinds| kinds.split(',')).collect(),
            with_gaps: true,
        };
        let mut after = query.after.as_deref().map(str::parse).transpose()?.unwrap_or_default();
        let deadline = Instant::now() + wait.unwrap_or_default();
        self.open_log().await?;
        loop {
            let page = self.page_of_events(after, &filter, limit as usize).await?;
            if !page.events.is_empty() || Instant::now() >= deadline {
                // Earlier releases have stored them.
                let events = page.events.into_iter().map(LogEvent::without_secrets).collect();
                return Ok(EventPage { events, ..page });
            }
            after = page.next.parse()?;
            sleep(LOOK_EVERY.min(deadline - Instant::now())).await;
            if !self.store.is_current() {
                self.open_log().await?;
            }
        }
    }

    async fn night(&self, id: &str) -> Result<Night> {
        self.open_log().await?;
        self.tell_night(id).await
    }
}

impl Controller {
    async fn open_log(&self) -> Result<()> {
        self.store.sync().await?;
        self.store.view().check_upgraded("the event log")
    }
}

fn since(text: &str, wall_ms: u64) -> Result<f64> {
    let seconds = text.parse::<f64>().ok().filter(|seconds| seconds.is_finite());
    let ago = || Some(wall_ms as f64 / 1e3 - text.parse::<Span>().ok()?.0.as_secs_f64());
    let time = || Some(text.parse::<jiff::Timestamp>().ok()?.as_millisecond() as f64 / 1e3);
    seconds.or_else(ago).or_else(time).ok_or_else(|| {
        Problem::invalid(format!(
            "{text:.60} is not a time; write it like 12h, 2030-01-31T06:00:00Z or 1896069600"
        ))
    })
}
