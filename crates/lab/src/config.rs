//! What kind of cluster a lab starts.

use std::ffi::OsString;
use std::path::PathBuf;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use stillpoint_api::{Limit, Problem, Rate, Size};

use crate::Needs;
use crate::addresses::MAX_NODES;

const MAX_CONTROLLERS: usize = 16;
const MAX_HOSTS: usize = 4000;
const _: () = assert!(MAX_HOSTS + MAX_CONTROLLERS + 3 <= MAX_NODES);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum LedgerKind {
    /// Inside the one controller.
    #[default]
    Embedded,
    /// Three etcd members.
    Etcd,
}

#[derive(Clone, Debug)]
pub struct LabConfig {
    /// Takes the lab's certificates, data and logs. An earlier lab's are replaced.
    pub dir: PathBuf,
    /// The `stillpoint` binary.
    pub program: PathBuf,
    pub hosts: usize,
    /// Limits each host, each way.
    pub link: Limit<Rate>,
    pub host_memory: Size,
    pub ledger: LedgerKind,
    pub controllers: usize,
    /// Puts a proxy in front of each node. Faults of the network need it, and it costs speed.
    pub proxied: bool,
    /// Makes hosts report each step of a handoff, for traps. Needs the `failpoints` feature.
    pub steps: bool,
    /// Makes guests record when they execute, in the lab's witness folder.
    pub witness: bool,
    /// What the guests will need, for the check that the machine is large enough.
    pub guests: Needs,
    /// Added to the environment of each daemon.
    pub env: Vec<(&'static str, OsString)>,
}

impl LabConfig {
    pub const DEFAULT_HOST_MEMORY: Size = Size(64 << 30);

    /// Two hosts with unlimited links, and one controller.
    pub fn new(dir: impl Into<PathBuf>, program: impl Into<PathBuf>) -> Self {
        Self {
            dir: dir.into(),
            program: program.into(),
            hosts: 2,
            link: Limit(None),
            host_memory: Self::DEFAULT_HOST_MEMORY,
            ledger: LedgerKind::Embedded,
            controllers: 1,
            proxied: false,
            steps: false,
            witness: false,
            guests: Needs::default(),
            env: Vec::new(),
        }
    }

    /// Fails if this lab makes no sense (with an `invalid` [`Problem`]), or the machine is too small.
    pub fn check(&self) -> Result<()> {
        self.check_values()?;
        (self.daemon_needs() + self.guests).check()
    }

    fn check_values(&self) -> Result<(), Problem> {
        let Self { hosts, controllers, .. } = *self;
        let cause = if hosts > MAX_HOSTS {
            format!("a lab has at most {MAX_HOSTS} hosts on one machine, not {hosts}")
        } else if !(1..=MAX_CONTROLLERS).contains(&controllers) {
            format!("a lab has 1 to {MAX_CONTROLLERS} controllers, not {controllers}")
        } else if controllers > 1 && self.ledger == LedgerKind::Embedded {
            "the embedded ledger serves one controller; use --ledger etcd for more".into()
        } else if self.link == Limit(Some(Rate(0))) {
            "a link's rate must be above zero".into()
        } else if self.host_memory == Size(0) {
            "a host's memory must be above zero".into()
        } else {
            return Ok(());
        };
        Err(Problem::invalid(cause))
    }

    fn daemon_needs(&self) -> Needs {
        let cores = std::thread::available_parallelism().map_or(1, usize::from) as u64;
        // A proxy holds both ends of every connection.
        let open_files = if self.proxied { 16 } else { 4 };
        let host = Needs { memory_bytes: 8 << 20, threads: 6, open_files };
        let server = Needs { memory_bytes: 64 << 20, threads: cores + 8, open_files: 64 };
        let members = if self.ledger == LedgerKind::Etcd { 3 } else { 0 };
        host * self.hosts as u64 + server * (self.controllers as u64 + members)
    }
}
