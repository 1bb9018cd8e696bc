//! Guests: creating them, finding them, and carrying calls to them.

pub mod acquaintances;
pub mod afresh;
mod aliases;
mod backups;
pub mod bases;
mod calls;
pub mod create;
pub mod disk_ids;
mod disks;
mod generations;
mod graves;
mod keepers;
pub mod left_off;
mod list;
mod lost_stops;
mod namesakes;
mod recover;
pub mod redefine;
pub mod rescues;
pub mod restart;
mod silence;
mod slow_disks;
mod snapshots;
pub mod stops;
pub mod survey;
mod takeover;
pub mod unlisted;
mod unrecorded;

use std::time::Duration;

/// How long a call waits for the ledger, to be sure that a guest is lost or does not exist.
pub const DOUBLE_CHECK: Duration = Duration::from_millis(500);
