//! Guests: creating them, finding them, and carrying calls to them.

mod calls;
mod create;
mod list;
mod recover;
mod route;
mod snapshots;

use std::time::Duration;

use stillpoint_api::{Code, Problem};

use crate::records::GuestRecord;

/// How long a call waits for the ledger, to be sure that a guest is lost or does not exist.
const DOUBLE_CHECK: Duration = Duration::from_millis(500);

/// A generous bound on any call that touches all of a guest's memory.
pub fn time_to_fill(memory_bytes: u64) -> Duration {
    Duration::from_secs(30 + memory_bytes / (50 << 20))
}

pub fn lost(guest: &GuestRecord) -> Problem {
    Problem::new(
        Code::Lost,
        format!("{} is lost: its process on {} is gone", guest.facts.name, guest.host),
    )
}
