//! Serves the event log, and packs it.

mod losses;
mod night;
mod pack;
mod read;
mod reported;
#[cfg(test)]
mod tests;

use std::iter::successors;
use std::time::Duration;

use async_trait::async_trait;
use stillpoint_api::{
    DEFAULT_EVENTS, EventPage, EventQuery, EventService, LogEvent, MAX_EVENTS, MAX_EVENTS_WAIT,
    Night, Problem, Result, Span,
};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::current_bearer;
use stillpoint_state::events::Filter;
use tokio::time::{Instant, sleep};

use crate::Controller;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Of the guests that were booted in each other's place, in each direction.
const MAX_KIN: usize = 64;

#[async_trait]
impl EventService for Controller {
    async fn events(&self, query: EventQuery) -> Result<EventPage> {
        let (limit, wait) = (query.limit.unwrap_or(DEFAULT_EVENTS), query.wait.map(|wait| wait.0));
        if !(1..=MAX_EVENTS).contains(&limit) {
            return Err(Problem::invalid(format!("limit is from 1 to {MAX_EVENTS}")));
        }
        if wait > Some(MAX_EVENTS_WAIT) {
            return Err(Problem::invalid(format!("wait is at most {MAX_EVENTS_WAIT:?}")));
        }
        let filter = Filter {
            since: query.since.as_deref().map(|text| since(text, self.wall_ms())).transpose()?,
            guest: query.guest.as_deref(),
            kin: &[],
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
            let kin = self.kin_of_own_guest();
            let filter = Filter { kin: &kin, ..filter.clone() };
            let page = self.page_of_events(after, &filter, limit as usize).await?;
            // It may have passed the events of a guest that has just been booted.
            if kin != self.kin_of_own_guest() {
                continue;
            }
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
    /// For a token with labels: the guests that were booted afresh in the place of its own, and those
    /// in whose place that one was. Each has passed its labels on.
    fn kin_of_own_guest(&self) -> Vec<String> {
        let own = current_bearer().and_then(|it| it.confined_to?.0.parse::<GuestId>().ok());
        let view = self.store.view();
        let earlier = |id: &GuestId| view.guests.get(id)?.replaces.as_deref().copied();
        let later = |id: &GuestId| {
            let guest = view.guests.get(id)?;
            let named = view.guests_named(&guest.facts.name).find(|it| it.is_successor_of(*id));
            named.map(|it| it.facts.id).or(guest.successor.as_deref().copied())
        };
        let earlier = successors(own, earlier).skip(1).take(MAX_KIN);
        let kin = earlier.chain(successors(own, later).skip(1).take(MAX_KIN));
        kin.map(|id| id.to_string()).collect()
    }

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
