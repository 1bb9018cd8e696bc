//! The server's clock, on which clients put their deadlines.

use std::os::fd::RawFd;
use std::time::{Duration, Instant};

use axum::http::request::Parts;
use axum::http::{Extensions, HeaderValue, StatusCode};
use stillpoint_api::{Code, Problem};
use stillpoint_http::clock::{DEADLINE, Time};
use stillpoint_protocol::COMMAND_BUDGET;

use crate::exchange::Refusal;
use crate::lanes::Lane;
use crate::strangers::Visitor;

pub struct Clock {
    id: u64,
    start: Instant,
}

/// When a request's time is up, if it is a command.
#[derive(Clone, Copy)]
pub struct Due(pub Instant);

/// When a request had reached this machine, at the latest. An overloaded server reads it much later.
#[derive(Clone, Copy)]
pub struct Arrival(Instant);

impl Arrival {
    /// That of a request which has just been read from this socket.
    pub fn on(socket: RawFd) -> Self {
        let waited = stillpoint_transport::since_last_bytes(socket);
        Self(Instant::now().checked_sub(waited).unwrap_or_else(Instant::now))
    }

    pub fn of(request: &Extensions) -> Instant {
        request.get::<Self>().expect("each request came on a connection").0
    }
}

impl Clock {
    pub fn new() -> Self {
        Self { id: rand::random(), start: Instant::now() }
    }

    pub fn reading(&self) -> HeaderValue {
        Time { clock: Some(self.id), since_start: self.start.elapsed() }.into()
    }

    /// Refuses a request that has arrived after its deadline. The time for which its head lay unread
    /// counts against a command, and the time that its sender took over the body does not.
    pub fn due(&self, request: &Parts, lane: Lane, unread_for: Duration) -> Result<Due, Refusal> {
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
        let deadline = now + left.ok_or_else(late)?.min(COMMAND_BUDGET);
        // A release gets its whole time however late it is, or no hold would end in an overload.
        if lane != Lane::Stop {
            return Ok(Due(deadline));
        }
        let limit = now + COMMAND_BUDGET.saturating_sub(unread_for);
        if limit <= now {
            let detail = "the command's time was up before the server could read it";
            return Err(Problem::new(Code::Overloaded, detail).into());
        }
        Ok(Due(deadline.min(limit)))
    }
}
