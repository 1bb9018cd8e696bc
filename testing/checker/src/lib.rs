//! A record of what clients sent and got back and of what vCPUs did, and a checker that holds it
//! against the promises.
//!
//! The checker shares no code with the engine. It has no clock and does no I/O of its own, so the
//! lab, the tests and the simulator all feed it the same [`Event`]s.

mod check;
mod event;
mod file;
#[cfg(feature = "api")]
mod from_api;

use std::fmt;

pub use check::{Restart, STUCK_AFTER};
pub use event::*;
pub use file::ReadError;
use serde::Serialize;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct History {
    /// Names the recorder's clock. An [`Execution`] on the same clock is compared with its calls.
    pub clock: String,
    pub events: Vec<Event>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Promise {
    /// A pause answers in 2 s, and nothing moves until its hold ends.
    P1,
    /// A migration ends within its deadline, and an abort leaves the guest as it was.
    P2,
    /// A guest executes on one host at a time, and no write is lost.
    P3,
    /// A guest keeps its run state, unless an acknowledged command changed it.
    P4,
    /// A crash never starts a guest twice, and loses only the guests of a machine that died.
    P5,
    /// A move never costs a guest that could have been kept.
    P6,
    /// A host that is called safe to reboot has no guest on it.
    P7,
    /// Power is cut, and a guest is started again, only where its owner has allowed that, and never
    /// for silence alone.
    P8,
    /// No two guests of a spread group share a host or a rack, or move at once.
    Placement,
    /// A rollout keeps its limits.
    Limit,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    pub promise: Promise,
    pub guest: String,
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}, guest {}: {}", self.promise, self.guest.escape_debug(), self.detail)
    }
}
