//! The fault table: each step of a handoff, times each node, times each fault, times each run state.
//!
//! Every case gets a lab of its own. A trap holds the move at its step while the fault lands,
//! callers keep pausing guests meanwhile, and the history checker judges what they and the vCPUs saw.

mod callers;
mod case;
mod command;
mod report;
mod trial;

pub use command::TableArgs;
