//! The stand-in machine: a process with memory, a dirty log and vCPU threads that really write.
//!
//! It has no network and no async runtime, and outlives its daemon. Its threads:
//!
//! | Thread | Job |
//! | --- | --- |
//! | control | Serves the daemon in order and keeps the timers. It alone touches the authority. |
//! | vCPUs | Write memory in short bursts inside the gate, and wait outside it. |
//! | lanes | Move pages between memory and a buffer that the daemon shares. |
//! | helpers | Fill, fault in or sum all memory, and then end. |

mod control;
mod footprint;
mod guest;
mod lane;
mod memory;
mod saved;
mod snapshot;
mod threads;
mod vcpu;
mod workload;

pub use footprint::drop_startup_pages;
pub use stillpoint_supervisor::clock::boot_id;
pub use stillpoint_supervisor::meter::{Meter, PROGRESS_WINDOW};
pub use stillpoint_supervisor::protocol::monotonic_ns;
pub use stillpoint_supervisor::witness::{Stretch, VcpuWitness, Witness};

/// Runs a guest process. `args` are those after `guest-process`.
pub fn main(args: impl IntoIterator<Item = std::ffi::OsString>) -> std::process::ExitCode {
    stillpoint_supervisor::server::main::<control::StandIn>(args)
}
