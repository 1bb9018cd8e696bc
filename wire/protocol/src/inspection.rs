//! What a host finds when it looks at a VM's files and bridges for a dry run.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

/// An edition is a file's size and time of modification.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Inspection {
    /// It could take the VM, if that has these editions. They are of read-only disks, by path, on
    /// which the VM's lock does not show, and of local bases.
    Fit(BTreeMap<String, String>),
    Unfit(String),
    /// The VM is here, and has these editions open.
    Resident(BTreeSet<String>),
    Unknown(String),
}
