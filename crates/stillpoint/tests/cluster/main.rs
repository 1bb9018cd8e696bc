//! Tests on clusters of real processes. Each starts a lab of its own.

mod aborts;
mod access;
mod backups;
mod bad_input;
mod cli;
mod cli_holds;
mod clocks;
mod disks;
mod drains;
mod etcd;
mod floods;
mod footprint;
mod harness;
mod holds;
mod labs;
mod links;
mod moves;
mod network;
mod power;
mod restarts;
mod scenarios;
mod settings;
mod silence;
mod snapshots;
mod swarm;
mod table;
