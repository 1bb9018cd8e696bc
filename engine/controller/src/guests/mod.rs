//! Guests: creating them, finding them, and carrying calls to them.

mod afresh;
mod calls;
mod create;
pub mod deletions;
pub mod forgotten;
pub mod graves;
mod list;
mod recover;
mod route;
mod silence;
mod slow_disks;
mod snapshots;
mod stops;

use std::time::Duration;

#[cfg(test)]
pub use afresh::finish_replacement;
#[cfg(test)]
pub use create::note_start;
pub use route::being_recovered;

/// How long a call waits for the ledger, to be sure that a guest is lost or does not exist.
const DOUBLE_CHECK: Duration = Duration::from_millis(500);

/// A generous bound on any call that touches all of a guest's memory, unless a disk is slow.
pub fn time_to_fill(memory_bytes: u64) -> Duration {
    Duration::from_secs(30 + memory_bytes / (50 << 20))
}
