//! The stand-in machine: a process with memory, a dirty log and vCPU threads that really write.
#![allow(dead_code)]

mod checksum;
mod clock;
mod meter;
mod witness;
mod words;

pub use checksum::checksum_of_page;
pub use clock::boot_id;
pub use meter::{Meter, PROGRESS_WINDOW};
pub use stillpoint_process::protocol::monotonic_ns;
pub use witness::{Stretch, VcpuWitness, Witness};

/// Runs a guest process. `args` are those after `guest-process`.
pub fn main(
    _args: impl IntoIterator<Item = impl Into<std::ffi::OsString>>,
) -> std::process::ExitCode {
    std::process::ExitCode::FAILURE
}
