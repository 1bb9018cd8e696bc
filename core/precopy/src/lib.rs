//! The decisions of a pre-copy, without I/O, threads or clocks.
//!
//! - [`Backlog`] knows which pages are owed, and in which order they go.
//! - [`Convergence`] says when to stop copying, when to slow the guest and when to give up.
//! - [`Pauses`] says when a final pause is lifted and tried again.
//! - [`Comparing`] says whether it compares all of a VM's memory.
//! - [`Governor`] finds the rate that keeps the path's queue short.
//! - [`Schedule`] shares one direction of a host's link, and [`Roster`] a path that is slower.
//! - [`Layout`] and [`Packets`] size streams and frames, and say what they cost on the wire.
//!
//! Time is always an argument. This crate's `README.md` proves that each loop ends.

mod backlog;
mod comparing;
mod convergence;
mod governor;
mod layout;
mod page_set;
mod pauses;
mod roster;
mod schedule;
mod speed;
mod throttle;

pub use backlog::{Backlog, Batch};
pub use comparing::Comparing;
pub use convergence::{Convergence, Next, ROUND_LIMIT, RoundEnd, Sample};
pub use governor::{Governor, Reading};
pub use layout::{HANDSHAKE_BYTES, Layout, Packets, burst_bytes};
pub use page_set::PageSet;
pub use pauses::{Miss, Pauses, Terms};
pub use roster::Roster;
pub use schedule::{Claim, ClaimId, Crowding, Schedule, Turn, Urgency};
pub use speed::Stride;

/// A page's index in guest memory.
pub type Page = u32;

pub const PAGE_BYTES: usize = 4096;
