//! Takes a VM from libvirt's QEMU on the same host, and gives one back, both in QEMU's plain stream.
//!
//! The daemon decides each step. `journal/takeover.md` has the rules.

mod battery;
pub mod disks;
pub mod export;
pub mod import;
mod mend;

use std::hash::{BuildHasher, RandomState};

use stillpoint_machine::takeover::LIBVIRT;
use stillpoint_runstate::{AttemptId, Ticket};

/// For a copy on `host` that is `leaving`, or else coming.
pub fn ticket(host: &str, is_leaving: bool, generation: u64) -> Ticket {
    let attempt = AttemptId(RandomState::new().hash_one(()).into());
    let [from, to] = if is_leaving { [host, LIBVIRT] } else { [LIBVIRT, host] }.map(Into::into);
    Ticket { attempt, from, to, generation }
}
