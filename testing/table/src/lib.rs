//! The fault table: each step of a handoff, times each fault or pair of faults, times each run state.
//!
//! Every case gets a lab of its own. A trap holds the move at its step while the faults land,
//! callers keep pausing guests meanwhile, and the history checker judges what they and the vCPUs saw.

mod callers;
mod case;
mod command;
mod disks;
mod expectation;
mod finding;
mod recovery;
mod report;
mod rows;
mod saboteur;
mod trial;
mod vm;
mod watch;

pub use command::TableArgs;
