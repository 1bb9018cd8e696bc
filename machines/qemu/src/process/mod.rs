//! One QEMU: its start, its confinement, its monitor, its memory and its threads.

pub mod confine;
pub mod console;
pub mod disks;
pub mod faults;
pub mod flash;
mod injection;
pub mod launch;
mod limits;
pub mod memory;
pub mod page_map;
pub mod qmp;
pub mod trap;
pub mod vcpus;
