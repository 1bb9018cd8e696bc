//! Runs a real VM under stock QEMU, as a backend of the supervisor.
//!
//! In a move the daemon copies memory by the kernel's log of writes, which a
//! [`PageTracker`](stillpoint_machine::tracker::PageTracker) guards. QEMU only saves and loads the
//! devices. It writes a whole stream only for a snapshot or a rescue.
//!
//! Each copy of a VM is two processes: its supervisor, and a QEMU that dies with it. The threads:
//!
//! | Thread | Job |
//! | --- | --- |
//! | control | Serves the daemon and keeps the authority. It never talks to QEMU. |
//! | runner | Has QEMU's only monitor. It holds one pass of the gate whenever QEMU may run a vCPU. |
//! | relay | Carries a move's side stream, or the stream of a save, between QEMU and the daemon. |
//! | helper | Scans or compares memory for one of the daemon's calls. |
//! | trap | Judges QEMU's writes to UEFI's variables. |
//! | lane | Copies pages between QEMU's memory and a buffer of the daemon's. |
//! | disks | Sends or stores local disks. It has the runner give QEMU its commands. |
//! | backup | Keeps a backup, or sends one of its files. |
//! | throttle | Keeps the vCPUs back in slices, while a move needs that. |
//! | console | Reads the serial port. |
//! | log | Watches the size of the serial log. |
//!
//! Each part imports only those above it in this table, and `tests/imports.rs` allows no circle.
//!
//! | Part | Has |
//! | --- | --- |
//! | `files`, `network` | What the host allows, and the images, locks and taps within that. |
//! | `definition` | A VM's definition as QEMU's devices. |
//! | `process` | One confined QEMU, with its monitor, its memory and the kernel's log of that. |
//! | `stream` | The form of QEMU's streams, and the state of a move or a save. |
//! | `board` | What the threads share. |
//! | `migration` | The threads of a move or a snapshot. |
//! | `takeover` | The streams from and to libvirt's QEMU. |
//! | `backup` | The threads of a backup. |
//! | `runner` | The thread that has the monitor. |
//! | `backend`, `probe` | What the supervisor and the daemon call. |

mod backend;
pub mod backup;
mod board;
pub mod definition;
mod files;
#[cfg(test)]
mod launch_tests;
mod migration;
mod needs;
pub mod network;
pub mod probe;
mod process;
mod runner;
mod stream;
mod takeover;

pub use definition::hook;
pub use files::compressed::growth_of;
pub use files::{ages, base_cards, identity, inspection, whereabouts};
pub use process::confine::FIRST_ARGUMENTS;
pub use process::launch;

/// Runs a VM's supervisor. `args` are those after `guest-process`.
pub fn main(args: impl IntoIterator<Item = std::ffi::OsString>) -> std::process::ExitCode {
    stillpoint_supervisor::server::main::<backend::Backend>(args)
}
