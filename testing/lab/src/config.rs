//! What kind of cluster a lab starts.

use std::ffi::OsString;
use std::num::NonZero;
use std::ops::Range;
use std::path::PathBuf;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use stillpoint_api::{Limit, Problem, Rate, Size};

use crate::addresses::MAX_NODES;
use crate::plan::{Plan, Seat};
use crate::{Needs, Network, TestGuest};

pub const ETCD_MEMBERS: usize = 3;
const MAX_CONTROLLERS: usize = 16;
const MAX_HOSTS: usize = 3800;

/// On each machine of a plan, the slots of ports before this one are for controllers and etcd.
pub const FIRST_HOST_SLOT: usize = MAX_CONTROLLERS + ETCD_MEMBERS;
const _: () = assert!(FIRST_HOST_SLOT + MAX_HOSTS <= MAX_NODES);

/// One machine's part of a lab that spans several.
#[derive(Clone, Debug)]
pub struct Share {
    /// A copy of the folder that `lab plan` made. It settles the ledger and the controllers.
    pub plan: PathBuf,
    /// The name or IPv4 address under which the others reach this machine.
    pub machine: String,
    /// The number of its first host.
    pub first_host: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum LedgerKind {
    /// Inside the one controller.
    #[default]
    Embedded,
    /// Three etcd members.
    Etcd,
}

impl LedgerKind {
    pub(crate) fn members(self) -> usize {
        match self {
            Self::Embedded => 0,
            Self::Etcd => ETCD_MEMBERS,
        }
    }

    pub(crate) fn check_controllers(self, count: usize) -> Result<(), Problem> {
        match (self, count) {
            (Self::Embedded, 1) | (Self::Etcd, 1..=MAX_CONTROLLERS) => Ok(()),
            (Self::Embedded, 2..) => {
                Err(Problem::invalid("the embedded ledger serves one controller; more need etcd"))
            }
            _ => Err(Problem::invalid(format!(
                "a lab has 1 to {MAX_CONTROLLERS} controllers, not {count}"
            ))),
        }
    }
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
    /// Host `i` has the label `rack=r<i mod racks>`.
    pub racks: Option<NonZero<usize>>,
    /// Each host's rack in place of that, unless it is empty.
    pub host_racks: Vec<usize>,
    /// Puts each node in a network namespace. Faults of the network need it, and it costs speed.
    pub network: Option<Network>,
    /// Lets the lab answer the daemons' syncs, for [`FailSyncs`](crate::FaultKind::FailSyncs).
    pub fallible_syncs: bool,
    /// A host or controller that loses power also loses all that it and its guests have not synced.
    pub volatile_writes: bool,
    /// Makes hosts report each step of a handoff, for traps. Needs the `failpoints` feature.
    pub steps: bool,
    /// Gives each host a power switch. See [`Cluster::serve_switches`](crate::Cluster::serve_switches).
    pub fence: Option<crate::Fencing>,
    /// Makes guests record when they execute, in the lab's witness folder.
    pub witness: bool,
    /// Lets hosts run the VMs of [`Cluster::define_vm`](crate::Cluster::define_vm).
    pub test_guest: Option<TestGuest>,
    /// Where hosts allow other VMs' files.
    pub vm_folders: Vec<PathBuf>,
    pub vm_bridges: Vec<String>,
    /// What the guests will need, for the check that the machine is large enough.
    pub guests: Needs,
    /// Added to the environment of each daemon.
    pub env: Vec<(&'static str, OsString)>,
    pub share: Option<Share>,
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
            racks: None,
            host_racks: Vec::new(),
            network: None,
            fallible_syncs: false,
            volatile_writes: false,
            steps: false,
            fence: None,
            witness: false,
            test_guest: None,
            vm_folders: Vec::new(),
            vm_bridges: Vec::new(),
            guests: Needs::default(),
            env: Vec::new(),
            share: None,
        }
    }

    /// Fails if this lab makes no sense (with an `invalid` [`Problem`]), or the machine is too small.
    pub fn check(&self) -> Result<()> {
        self.check_values()?;
        self.share.as_ref().map(|share| Plan::load(&share.plan)).transpose()?;
        (self.daemon_needs() + self.guests).check()
    }

    pub(crate) fn host_numbers(&self) -> Range<usize> {
        let first = self.share.as_ref().map_or(0, |share| share.first_host as usize);
        first..first + self.hosts
    }

    /// Whether that controller or etcd member belongs on this machine.
    pub(crate) fn has(&self, seat: &Seat) -> bool {
        self.share.as_ref().is_none_or(|share| share.machine == seat.address.machine)
    }

    /// Without racks, all hosts share one.
    pub(crate) fn rack_of(&self, host_number: usize) -> usize {
        let in_turn = self.racks.map_or(0, |racks| host_number % racks);
        self.host_racks.get(host_number).copied().unwrap_or(in_turn)
    }

    fn check_values(&self) -> Result<(), Problem> {
        let hosts = self.hosts;
        self.ledger.check_controllers(self.controllers)?;
        self.network.iter().try_for_each(|network| network.check(self.racks.is_some()))?;
        let cause = if hosts > MAX_HOSTS {
            format!("a lab has at most {MAX_HOSTS} hosts on one machine, not {hosts}")
        } else if self.network.is_some() && self.share.is_some() {
            "only a lab on one machine can have a network of its own".into()
        } else if self.fence.is_some() && self.share.is_some() {
            "only a lab on one machine can have power switches".into()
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
        // The gateway holds both ends of each client's connection.
        let open_files = if self.network.is_some() { 16 } else { 4 };
        let host = Needs { memory_bytes: 8 << 20, threads: 6, open_files };
        let threads = 2 * crate::cores::count() as u64 + 8;
        let server = Needs { memory_bytes: 64 << 20, threads, open_files: 64 };
        host * self.hosts as u64 + server * (self.controllers + self.ledger.members()) as u64
    }
}
