//! The routes of the event log.

use stillpoint_api::{EventPage, EventQuery, Night, Problem, Result};

use super::server::Pace;
use super::{Client, path};

impl Client {
    pub async fn events(&self, query: &EventQuery) -> Result<EventPage> {
        let is_long = query.wait.is_some_and(|wait| wait.0 >= Pace::Ordinary.patience());
        let pace = if is_long { Pace::Lengthy } else { Pace::Ordinary };
        let query = serde_urlencoded::to_string(query).map_err(Problem::invalid)?;
        self.get(pace, format!("/v1/events?{query}")).await
    }

    /// `id` is a rollout's or a drain's.
    pub async fn night(&self, id: &str) -> Result<Night> {
        self.get(Pace::Ordinary, path("rollouts", id, "/report")).await
    }
}
