//! Hosts' copies of VMs' local disks.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// One host's copy of all the local disks of one VM.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DiskCopy {
    pub id: String,
    pub host: String,
    /// The VM's name.
    pub guest: String,
    /// As in the VM's definition. The files may end in `.incoming` or `.leaving`.
    pub paths: Vec<String>,
    /// To within a sixteenth, or 4 MiB.
    pub data_bytes: u64,
    pub state: DiskState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DiskState {
    /// The VM runs on it, or is moving to or from it.
    InUse,
    /// The VM is lost, and can start here.
    Current,
    /// A move was cut short. It is current unless the VM ran on the other host.
    InDoubt,
    /// A move to it did not commit. It is kept for a retry, and until the source is heard.
    Partial,
    /// A later copy exists, or an operator has accepted another.
    Outdated,
    /// No known VM has it: that was deleted, or every record of it is lost.
    Orphaned,
    /// A file is missing or has two names, or the folder cannot be read.
    #[serde(other)]
    Damaged,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DiskList {
    pub disks: Vec<DiskCopy>,
    pub next: Option<String>,
    /// The first 100 hosts that have yet to answer or to read their local folder, and may have more.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub awaited: Vec<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DiskRemoval {
    /// Also remove a copy that no known VM has, though it may be the last of a VM that is forgotten.
    pub orphaned: bool,
}
