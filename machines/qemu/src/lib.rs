//! Runs a real VM under stock QEMU, as a backend of the supervisor.
//!
//! Each copy of a VM is two processes: its supervisor, and a QEMU that dies with it. The threads:
//!
//! | Thread | Job |
//! | --- | --- |
//! | control | Serves the daemon and keeps the authority. It never talks to QEMU. |
//! | runner | Has QEMU's only monitor. It holds one pass of the gate whenever QEMU may run a vCPU. |
//! | relay | Carries a stream between QEMU and the daemon, mends it and digests it. |
//! | trap | Makes QEMU's writes to a move's stream, and names its pages to the daemon. |
//! | lane | Copies pages between QEMU's RAM and a buffer of the daemon's. |
//! | disks | Sends or stores local disks. It has the runner give QEMU its commands. |
//! | backup | Keeps a backup, or sends one of its files. |
//! | throttle | Keeps the vCPUs back in slices, while a move needs that. |
//! | console | Reads the serial port. |
//! | log | Watches the size of the serial log. |

mod agent;
mod backend;
pub mod backup;
mod board;
mod comparison;
mod confine;
mod console;
pub mod definition;
mod devices;
mod disks;
mod drives;
mod editions;
mod feeder;
mod files;
mod firmware;
mod flash;
pub mod hook;
mod image_locks;
mod incoming;
mod injection;
pub mod inspection;
mod intake;
mod kernel_log;
mod lanes;
mod laps;
pub mod launch;
mod locks;
mod memory;
mod mending;
mod mounts;
mod naming;
pub mod network;
mod odometer;
mod outgoing;
mod page_map;
mod power;
mod preface;
pub mod probe;
mod qmp;
mod records;
mod rehearsal;
mod runner;
mod saved;
mod sieve;
mod tally;
mod tap;
mod terms;
mod throttle;
mod trap;
mod unguarded;
mod volumes;
pub mod whereabouts;

pub use confine::FIRST_ARGUMENTS;
pub use disks::compressed::growth_of;

/// Runs a VM's supervisor. `args` are those after `guest-process`.
pub fn main(args: impl IntoIterator<Item = std::ffi::OsString>) -> std::process::ExitCode {
    stillpoint_supervisor::server::main::<backend::Backend>(args)
}
