//! Runs each guest as a process, and drives it over a unix socket.
//!
//! [`protocol`] and [`frame`] are what both sides speak. [`ProcessHypervisor`] is the daemon's
//! side, and implements the `machine` interface. [`server`] is the guest's side, into which each
//! machine plugs.

mod badge;
mod build;
pub mod capabilities;
pub mod clock;
#[cfg(feature = "driver")]
mod driver;
pub mod frame;
pub mod lanes;
mod marks;
pub mod meter;
pub mod protocol;
#[cfg(feature = "driver")]
mod runtime_folder;
mod scan;
pub mod server;
mod socket_owner;
pub mod v1;
pub mod witness;
pub mod words;

pub use badge::{Badge, SUBCOMMAND};
pub use build::build;
#[cfg(feature = "driver")]
pub use driver::ProcessHypervisor;
pub use marks::MarkFile;
#[cfg(feature = "driver")]
pub use runtime_folder::remove_runtime_folders;
pub use scan::{Found, all_own_guests, find_guests, guests_of_other_users, own_guests};
