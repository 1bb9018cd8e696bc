//! `lab.json`: how to reach a lab's cluster, and how to start each node again.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LabFile {
    /// The controllers' URLs.
    pub api: Vec<String>,
    pub ca: PathBuf,
    pub token: String,
    pub nodes: Vec<Node>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Host,
    Controller,
    /// An etcd member.
    Ledger,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: Role,
    /// Of the daemon that the lab started, while that lives.
    pub pid: Option<u32>,
    pub api: String,
    pub data_dir: PathBuf,
    /// Starts the node, from any folder and with or without its data.
    pub argv: Vec<String>,
}
