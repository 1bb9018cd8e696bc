//! What the ledger records of guests: where they are, and whether they live.

pub mod deletions;
pub mod disks;
pub mod forgotten;
pub mod graves;
pub mod life;
pub mod ownership;
mod replacement;
pub mod rescues;
mod stops;

use std::time::Duration;

pub use self::replacement::being_recovered;

/// A generous bound on any call that touches all of a guest's memory, unless a disk is slow.
pub fn time_to_fill(memory_bytes: u64) -> Duration {
    Duration::from_secs(30 + memory_bytes / (50 << 20))
}
