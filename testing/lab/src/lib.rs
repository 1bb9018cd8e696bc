//! A whole Stillpoint cluster on one machine, each node its own process, and faults to inject.
//!
//! Faults come from outside the process and need no root: signals, and a switch between the
//! nodes. Only a [`Trap`], which holds a host at a step of the handoff, needs the `failpoints`
//! feature. However a lab ends, its processes end with it.

mod addresses;
mod capacity;
mod cluster;
mod command;
mod config;
mod cores;
mod daemon;
mod data_disk;
mod durable;
mod faults;
mod folder;
mod hook;
mod layout;
mod leftovers;
mod network;
mod node;
mod own_cpu;
mod plan;
mod power;
mod processes;
mod readiness;
mod reaper;
mod syncs;
mod traps;
mod vms;
mod wiring;

pub use capacity::Needs;
pub use cluster::Cluster;
pub use command::Command;
pub use config::{LabConfig, LedgerKind, Share};
pub use data_disk::{DataDisk, DiskKind};
pub use faults::{Aim, Fault, FaultKind, OldDisk};
pub use hook::StepArgs;
pub use layout::host_name;
pub use network::{Cut, Network, NoNetwork, SwitchStats};
pub use node::{LabFile, Node, Role};
pub use own_cpu::{Cores, OwnCpu};
pub use power::{AgentCut, Fencing, machine_uuid};
pub use processes::Process;
pub use stillpoint_host::Step;
pub use syncs::FolderFault;
pub use traps::{Reached, Trap};
pub use vms::{TestGuest, VM_KERNEL_BYTES, VmStatus};
