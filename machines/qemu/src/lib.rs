//! Runs a real VM under stock QEMU.

mod confine;
pub mod definition;
mod files;
pub mod launch;
pub mod probe;
mod tap;
