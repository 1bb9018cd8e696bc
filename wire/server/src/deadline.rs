//! The server's clock, on which clients put their deadlines.

use std::time::Instant;

use axum::http::request::Parts;
use axum::http::{HeaderValue, StatusCode};
use stillpoint_api::Problem;
use stillpoint_http::clock::{DEADLINE, Time};
use stillpoint_protocol::COMMAND_BUDGET;

use crate::exchange::Refusal;
use crate::strangers::Visitor;

pub struct Clock {
    id: u64,
    start: Instant,
}

/// When a request's time is up, if it is a command.
#[derive(Clone, Copy)]
pub struct Due(pub Instant);

impl Clock {
    pub fn new() -> Self {
        Self { id: rand::random(), start: Instant::now() }
    }

    pub fn reading(&self) -> HeaderValue {
        Time { clock: Some(self.id), since_start: self.start.elapsed() }.into()
    }

    /// Refuses a request that has arrived after its deadline.
    pub fn due(&self, request: &Parts) -> Result<Due, Refusal> {
        let now = Instant::now();
        let left = match Time::of(&request.headers, DEADLINE).map_err(Problem::invalid)? {
            Some(Time { clock: None, since_start }) => {
                since_start.checked_sub(now - Visitor::of(request).accepted)
            }
            Some(Time { clock, since_start }) if clock == Some(self.id) => {
                since_start.checked_sub(now - self.start)
            }
            // Another server's clock, as behind a load balancer, says nothing here.
            _ => Some(COMMAND_BUDGET),
        };
        let late = || {
            let problem = Problem::unsent("the request arrived after its deadline");
            Refusal::new(StatusCode::REQUEST_TIMEOUT, problem)
        };
        Ok(Due(now + left.ok_or_else(late)?.min(COMMAND_BUDGET)))
    }
}
