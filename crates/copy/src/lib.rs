//! The decisions of a pre-copy, without I/O, threads or clocks.
//!
//! - [`Backlog`] knows which pages are owed, and in which order they go.
//! - [`Convergence`] says when to stop copying, when to slow the guest and when to give up.
//! - [`Schedule`] shares one direction of a host's link, and [`Precedence`] a path that is slower.
//! - [`Layout`] and [`Packets`] size streams and frames, and say what they cost on the wire.
//!
//! Time is always an argument. `docs/copy.md` proves that each loop ends.

mod backlog;
mod convergence;
mod layout;
mod page_set;
mod precedence;
mod schedule;
mod throttle;

pub use backlog::{Backlog, Batch};
pub use convergence::{Convergence, Next, ROUND_LIMIT, RoundEnd, Sample};
pub use layout::{HANDSHAKE_BYTES, Layout, Packets, burst_bytes};
pub use page_set::PageSet;
pub use precedence::{Place, Precedence};
pub use schedule::{Claim, ClaimId, Crowding, Schedule, Turn, Urgency};

/// A page's index in guest memory.
pub type Page = u32;

pub const PAGE_BYTES: usize = 4096;

/// A switch for comparing designs: the number in the environment's `TRY_<name>`.
pub fn trial(name: &str) -> Option<f64> {
    static SWITCHES: std::sync::LazyLock<Vec<(String, f64)>> = std::sync::LazyLock::new(|| {
        let switch = |(key, value): (String, String)| {
            Some((key.strip_prefix("TRY_")?.to_owned(), value.parse().ok()?))
        };
        std::env::vars().filter_map(switch).collect()
    });
    SWITCHES.iter().find(|(key, _)| key == name).map(|(_, value)| *value)
}
