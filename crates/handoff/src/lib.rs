//! The rules that move a guest's right to run from one host to another, without I/O or clocks.
//!
//! The ledger decides each attempt, and the first write wins. A ledger can also forget, so only
//! the incarnation that recorded an attempt may *choose* its outcome. Any later one may only record
//! what a guest process has already made irrevocable. Every recorded verdict is therefore safe to
//! act on for ever, whichever disk it is read from and however late it arrives.
//!
//! An ordinary commit begins as a *grant*, on which the destination runs. A destination that does
//! not hear it can give it back, and the attempt can then still abort.
//!
//! - [`ledger`] says what may be written.
//! - [`host`] says what a daemon does next with a copy, after a restart as at any other time.

pub mod copy;
mod decision;
pub mod host;
pub mod ledger;
mod mark;
mod marker;
pub mod part;

pub use decision::{Decision, Landing};
pub use mark::{Mark, MarkCell, Word};
pub use marker::Marker;
use serde::{Deserialize, Serialize};
pub use stillpoint_runstate::{AttemptId, Ticket};

stillpoint_runstate::opaque_id! {
    /// Names a guest for its whole life. Never reused.
    GuestId
}

stillpoint_runstate::opaque_id! {
    /// Names a stretch of the ledger's life in which it cannot have lost a write.
    Incarnation
}

/// How an attempt ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Committed,
    Aborted,
}

/// One of an attempt's two hosts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Side {
    Source,
    Destination,
}

impl Side {
    pub const BOTH: [Self; 2] = [Self::Source, Self::Destination];

    pub fn other(self) -> Self {
        match self {
            Self::Source => Self::Destination,
            Self::Destination => Self::Source,
        }
    }

    pub fn host(self, ticket: &Ticket) -> &str {
        match self {
            Self::Source => &ticket.from,
            Self::Destination => &ticket.to,
        }
    }
}

/// What the ledger tells a host about an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ruling {
    /// Not decided yet. Ask again.
    Undecided,
    Aborted,
    /// The destination may run, and has not yet reported that it does.
    Committed,
    /// The destination has taken over.
    Activated,
    /// The destination's copy is gone, and may have run first.
    Stranded,
}

/// What a host says of its part in an attempt. All but `Sealed` stay true for ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Testimony {
    /// The source has the guest, and this attempt can no longer take it.
    Kept,
    /// The source's copy waits for the verdict.
    Sealed,
    /// The destination took the right to run.
    TookOver,
    /// The destination's copy ended without having run.
    ShutOut,
    /// The host has no trace of the attempt, or has been retired.
    Nothing,
}
