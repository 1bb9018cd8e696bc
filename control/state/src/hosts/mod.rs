//! What the ledger records of hosts: their machines, and what operators intend for them.

mod absence;
pub mod addresses;
pub mod cordons;
pub mod fork;
pub mod holder;
pub mod intent;
pub mod joins;
pub mod problems;
pub mod retirees;
pub mod settings;
mod snapshots;

use std::time::Duration;

pub use self::snapshots::Snapshots;
use crate::view::View;

/// A second, and longer in a large fleet, so that there are at most 10,000 heartbeats a second.
pub fn heartbeat_interval(view: &View) -> Duration {
    Duration::from_secs(view.tally.hosts.div_ceil(10_000).max(1) as u64)
}
