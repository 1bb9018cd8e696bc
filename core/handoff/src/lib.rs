//! The rules that move a guest's right to run from one host to another, without I/O or clocks.
//!
//! The two hosts decide. The ledger clears an attempt before the guest is stopped, and records
//! afterwards what they did, so no fault of the ledger can run a guest twice.
//!
//! ```text
//! source                                destination
//!   Frozen    ── the guest's state ──►    checks its copy
//!             ◄──────── ready ────────    Ready
//!   Given     ───────── go ──────────►    Ran
//!   Left      ◄──────── ran ──────────
//! ```
//!
//! - [`Mark`] is how far a host has come, and [`Word`] how it says so.
//! - [`Marker`] has the marks that a guest process makes itself.
//! - [`part`] says what a daemon does next, after a restart as at any other time.
//! - [`Decision`] says what the ledger may record.
//! - [`disks`], [`fence`] and [`restart`] are the rules for local disks, fences and restarts.
//! - [`takeover`] has those of another handoff: the one with libvirt.

pub mod copy;
mod decision;
pub mod disks;
mod era;
pub mod fence;
mod mark;
mod marker;
pub mod part;
pub mod restart;
pub mod takeover;

pub use decision::{Decision, Landing};
pub use era::Era;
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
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
