//! A whole Stillpoint cluster on one machine, each node its own process, and faults to inject.
//!
//! Faults come from outside the process and need no root: signals, and a proxy in front of each
//! node. Only a [`Trap`], which holds a host at a step of the handoff, needs the `failpoints`
//! feature. However a lab ends, its processes end with it.

mod addresses;
mod capacity;
mod cluster;
mod command;
mod config;
mod cores;
mod daemon;
mod diallers;
mod faults;
mod folder;
mod hook;
mod layout;
mod leftovers;
mod node;
mod plan;
mod processes;
mod proxy;
mod readiness;
mod reaper;
mod traps;

pub use capacity::Needs;
pub use cluster::Cluster;
pub use command::Command;
pub use config::{LabConfig, LedgerKind, Share};
pub use faults::{Fault, FaultKind, OldDisk};
pub use hook::StepArgs;
pub use layout::host_name;
pub use node::{LabFile, Node, Role};
pub use processes::Process;
pub use proxy::Cut;
pub use stillpoint_host::Step;
pub use traps::{Reached, Trap};
