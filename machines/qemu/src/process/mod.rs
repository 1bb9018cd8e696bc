//! One QEMU: its start, its confinement, its monitor, its memory and its threads.

pub mod blocks;
pub mod confine;
pub mod console;
pub mod disks;
pub mod faults;
pub mod flash;
mod huge_pages;
mod injection;
pub mod launch;
mod limits;
pub mod logged;
mod long_lines;
pub mod memory;
pub mod page_map;
pub mod pins;
pub mod qmp;
pub mod state_pipe;
pub mod trap;
pub mod vcpus;
pub mod workers;
