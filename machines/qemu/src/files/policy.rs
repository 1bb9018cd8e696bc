//! What a host's operator lets its VMs use.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

/// What a host's operator allows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Policy {
    /// QEMU itself, by its absolute path.
    pub program: PathBuf,
    pub folders: Vec<PathBuf>,
    #[serde(default)]
    pub local_folder: Option<PathBuf>,
    pub bridges: BTreeSet<String>,
    /// By bridge, for those whose uplinks the operator has named. Only the daemon needs them.
    #[serde(skip)]
    pub uplinks: BTreeMap<String, BTreeSet<String>>,
    /// Those into which the hook plugs cards.
    #[serde(default)]
    pub networks: BTreeSet<String>,
    /// The one that the operator insists on. Only the daemon needs it.
    #[serde(skip)]
    pub accelerator: Option<stillpoint_api::Accelerator>,
    /// Block devices, and folders of them.
    #[serde(default)]
    pub devices: Vec<PathBuf>,
    #[serde(default)]
    pub hook: Option<Hook>,
    /// The host's own folders, with their links resolved.
    #[serde(default)]
    pub private: Vec<PathBuf>,
    /// QEMU's, as the daemon's probe found it.
    #[serde(default)]
    pub version: String,
}

/// The host's own program, which runs before a VM arrives and after it has gone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hook {
    pub program: PathBuf,
    /// It gets what the program prints.
    pub log: PathBuf,
    /// A folder that lasts until the host reboots, for the notes of cleanups that are owed.
    #[serde(default)]
    pub notes: Option<PathBuf>,
}
