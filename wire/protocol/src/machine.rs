//! How one machine is told from another.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

stillpoint_runstate::opaque_id! {
    /// A machine's SMBIOS UUID, which its BMC also gives.
    MachineUuid
}

impl MachineUuid {
    /// With or without dashes. None also for the two values by which firmware says that it has none.
    pub fn read(text: &str) -> Option<Self> {
        let uuid: Self = text.trim().replace('-', "").to_lowercase().parse().ok()?;
        (![0, u128::MAX].contains(&uuid.0)).then_some(uuid)
    }
}

/// Digests of what marks a machine. No one of them is enough: a reboot changes the first, an image
/// copies the next two, and disks and cards are replaced. Each is 0 if the machine has no such thing.
///
/// The default says nothing, as in a record from before hosts said which machine they are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct MachineFacts {
    /// This boot of the kernel, and the namespaces in which the daemon looks for guests. Two
    /// daemons that agree in it see the same guests.
    pub boot: u64,
    /// `/etc/machine-id`.
    pub system: u64,
    /// Drawn when the data folder was first used.
    pub folder: u64,
    /// The addresses of its physical network cards.
    pub cards: u64,
    /// Shows that a power switch is this machine's.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub uuid: Option<MachineUuid>,
    /// The other names under which guests of this cluster ran here when the daemon started.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub other_names: Vec<String>,
    /// Its IP addresses and its advertised name, in lower case. A member of the ledger that has one
    /// of them goes down with it.
    pub addresses: BTreeSet<String>,
}

impl MachineFacts {
    pub fn is_unknown(&self) -> bool {
        self.boot == 0
    }
}
