//! What nodes say to each other about VMs' local disks.

use serde::{Deserialize, Serialize};
use stillpoint_api::Vm;
pub use stillpoint_handoff::disks::DiskSet;
use stillpoint_handoff::disks::{Claim, Generation, Tenant, Tenants};

/// A VM's disks that move with it.
#[derive(Clone, Debug)]
pub struct LocalDisks {
    pub set: DiskSet,
    pub paths: Vec<String>,
    /// Those in the local folder, which are sent to a host that lacks them.
    pub bases: Vec<String>,
}

impl LocalDisks {
    /// `machine` is a guest's description.
    pub fn of(machine: &Option<String>) -> Option<Self> {
        let (set, vm) = (Self::set_of(machine)?, Vm::shown(machine)?);
        let bases = vm.bases().filter(|it| it.is_local()).map(|it| it.path.clone()).collect();
        Some(Self { set, bases, paths: vm.local_disks().map(|disk| disk.path.clone()).collect() })
    }

    /// Plans ask this of every guest, so it parses no JSON. In a string, these quotes would be escaped.
    pub fn set_of(machine: &Option<String>) -> Option<DiskSet> {
        machine.as_ref()?.split_once(r#","disk_set":""#)?.1.split_once('"')?.0.parse().ok()
    }
}

/// What is in a host's local folder. Each change is a write to the ledger, so the figures follow
/// the truth only in steps.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskFacts {
    /// Less what the copies that are arriving still need.
    pub free_bytes: u64,
    /// In the order of their sets.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub copies: Vec<DiskReport>,
    /// How far the host knows their guests to have got on them. None from 0.5.0 and earlier, which drop
    /// the ticks of each note that they write.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ticks: Option<Vec<Tenant>>,
    /// Those that moves have brought.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub bases: Vec<BaseReport>,
}

/// A base in a host's local folder, which is unchanged since it was read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BaseReport {
    pub path: String,
    pub bytes: u64,
    pub digest: [u8; 32],
    /// A move has made the file, and no operator.
    pub was_brought: bool,
    pub is_in_use: bool,
}

impl DiskFacts {
    pub fn copy(&self, set: DiskSet) -> Option<&DiskReport> {
        self.copies.binary_search_by_key(&set, |copy| copy.set).ok().map(|at| &self.copies[at])
    }
}

/// One host's copy of one VM's disks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskReport {
    pub set: DiskSet,
    /// The VM's name.
    pub guest: String,
    pub paths: Vec<String>,
    pub data_bytes: u64,
    /// Of the VM's local bases, if it has any and its host knows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base_bytes: Option<u64>,
    pub generation: Generation,
    #[serde(default)]
    pub tenants: Tenants,
    pub state: FilesAre,
    /// Its note says that the VM runs, on other files than these. So it may lack later writes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_restored: bool,
}

impl DiskReport {
    /// In a note, in place of a VM's name. No VM has had that file.
    pub const UPLOAD: &str = "(upload)";

    /// Whether the guest, which has got so far, may start on it, for all that this copy shows.
    pub fn is_fit_for(&self, known: Tenant) -> bool {
        self.state == FilesAre::Whole && !self.is_restored && !self.tenants.predate(self.set, known)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FilesAre {
    /// A process or a move has them.
    InUse,
    /// All have their plain names.
    Whole,
    Leaving,
    /// They have all of a final pause, and the guest never ran on them.
    Sealed,
    Incoming,
    /// A file is missing, or has two names, or the folder cannot be read.
    #[serde(other)]
    Damaged,
}

/// A host's answer to another's [`Claim`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct DiskWord {
    pub claim: Option<Claim>,
    pub release: Option<Claim>,
    pub data_bytes: u64,
    /// Of the VM's local bases, if it has any and its host knows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base_bytes: Option<u64>,
    /// Its process lives, and so knows what a retry need not send.
    pub may_retry: bool,
    /// The VM is there, on whole files.
    #[serde(default)]
    pub has_guest: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskOrder {
    /// Settle what can be settled now.
    Tell,
    /// An operator accepts this copy. It is void unless `pass` is that of the host's last answer.
    Accept { line: u64, pass: u64, tenant: Tenant },
    /// An operator wants the files gone. The host looks for the proof itself, and needs none for
    /// files that no known VM has if they may be `orphaned`.
    Remove { orphaned: bool },
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DiskAnswer {
    pub copy: Option<DiskReport>,
    pub pass: u64,
    /// The last that the host has noted for this copy. No heartbeat may have told it yet.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tick: Option<Tenant>,
}
