//! The headers that keep a request from acting after its client has given up.
//!
//! Each reply has the server's clock, as `ID:MILLISECONDS`. A request gives its deadline in the same
//! form or, before any reply, as `+MILLISECONDS` from when the server accepted the connection.

use std::fmt;
use std::time::Duration;

use hyper::HeaderMap;
use hyper::header::{HeaderName, HeaderValue};

pub const CLOCK: HeaderName = HeaderName::from_static("stillpoint-clock");
pub const DEADLINE: HeaderName = HeaderName::from_static("stillpoint-deadline");

/// No request is begun that has been on its way for longer.
pub const LATEST_ARRIVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Time {
    /// One run of one server. None is the request's connection.
    pub clock: Option<u64>,
    pub since_start: Duration,
}

impl Time {
    /// An error if the header is there and malformed.
    pub fn of(headers: &HeaderMap, name: HeaderName) -> Result<Option<Self>, String> {
        let malformed = || format!("the header {name} is ID:MILLISECONDS or +MILLISECONDS");
        headers.get(&name).map(|value| Self::parse(value).ok_or_else(malformed)).transpose()
    }

    fn parse(value: &HeaderValue) -> Option<Self> {
        let text = value.to_str().ok()?;
        let (clock, millis) = match text.split_once(':') {
            Some((clock, millis)) => (Some(u64::from_str_radix(clock, 16).ok()?), millis),
            None => (None, text.strip_prefix('+')?),
        };
        Some(Self { clock, since_start: Duration::from_millis(millis.parse().ok()?) })
    }
}

impl fmt::Display for Time {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.clock {
            Some(clock) => write!(f, "{clock:x}:{}", self.since_start.as_millis()),
            None => write!(f, "+{}", self.since_start.as_millis()),
        }
    }
}

impl From<Time> for HeaderValue {
    fn from(time: Time) -> Self {
        let mut value = Self::try_from(time.to_string()).expect("it has only digits and signs");
        // No two are alike, so they would only crowd HTTP/2's table of earlier headers.
        value.set_sensitive(true);
        value
    }
}
