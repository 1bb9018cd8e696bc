//! Real guest processes, driven through the `machine` interface.

mod commands;
mod lifetime;
mod migration;
mod releases;
mod rig;
mod snapshots;
mod workloads;
