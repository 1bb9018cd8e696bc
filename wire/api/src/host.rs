//! Hosts.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HostState {
    Up,
    /// Its guests are unreachable, not dead.
    Silent,
    /// Known to be off. It is `up` again when it returns.
    Fenced,
    /// Declared dead for good.
    Retired,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Host {
    pub name: String,
    pub state: HostState,
    /// It has not answered since the ledger started, so `not_found` and `lost` wait for it.
    #[serde(default)]
    pub awaited: bool,
    /// The ledger has forgotten guests that it, or the retired machine of its name, may have had.
    #[serde(default)]
    pub guests_unknown: bool,
    /// Whether it has a cordon.
    pub cordoned: bool,
    pub cordons: Vec<Cordon>,
    /// It has no guest, and gets none until every cordon is ended. The ledger can do without it.
    pub safe_to_reboot: bool,
    /// What keeps it from taking guests. It stays up, and can be drained. Only `switch_broken`,
    /// `not_cut` and `write_log_missed` keep no guest away.
    pub problems: Vec<HostProblem>,
    /// Lost guests' saved copies on its disk. They outlive a reboot, but not a reinstall.
    #[serde(default)]
    pub last_copies: Vec<LastCopy>,
    pub memory_bytes: u64,
    pub used_bytes: u64,
    pub reserved_bytes: u64,
    /// For its lost guests that may return, until they are recovered or deleted.
    #[serde(default)]
    pub kept_bytes: u64,
    /// The most that it offers. Null if it has no limit.
    #[serde(default)]
    pub vcpus: Option<u32>,
    #[serde(default)]
    pub used_vcpus: u32,
    pub guests: u32,
    /// Null if the link has no limit.
    pub link_bytes_s: Option<u64>,
    pub labels: BTreeMap<String, String>,
    /// What it offers to real VMs. Null if it has no `--vm-folder`.
    #[serde(default)]
    pub qemu: Option<crate::QemuOffer>,
    /// Its own HTTPS address.
    pub api: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LastCopy {
    pub guest: String,
    pub snapshot: String,
}

/// Keeps new guests off a host until it is ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Cordon {
    pub id: String,
    /// The name of the token that took it. Null for one from before 0.3.0, which is everybody's.
    pub owner: Option<String>,
    pub reason: Option<String>,
    /// The drain or rollout that took it.
    pub drain: Option<String>,
    /// In seconds since 1970.
    pub since: f64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct NewCordon {
    /// At most 200 bytes.
    pub reason: Option<String>,
    pub request_id: Option<String>,
}

/// A host, and the id of the cordon that the call took.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Cordoned {
    pub cordon: String,
    #[serde(flatten)]
    pub host: Host,
}

/// Which cordons to end. With neither `id` nor `drain`, they are the caller's own.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Uncordon {
    pub id: Option<String>,
    pub drain: Option<String>,
    /// Ends the named cordon whoever owns it, or all of them if none is named.
    pub force: bool,
    pub request_id: Option<String>,
}

/// A reason why a host takes no guests.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HostProblem {
    /// `disk_failing`, `cannot_save`, `cannot_start_guests`, `few_threads`, `few_files`,
    /// `runtime_folder_failing`, `libvirt_stuck`, `no_controller`, `shutdown_due`, `second_machine`, `second_copy`,
    /// `local_folder_failing`, `records_damaged`, `damaged_copy`, `bridge_down`, `vm_unplugged`, `qemu_unusable`, `unreachable`, `being_fenced`,
    /// `write_log_missed`, `switch_broken` or `not_cut`. Later versions may add others.
    pub code: String,
    pub detail: String,
}

impl HostProblem {
    pub const SWITCH_BROKEN: &str = "switch_broken";
    pub const NOT_CUT: &str = "not_cut";
    pub const QEMU_UNUSABLE: &str = "qemu_unusable";
    pub const WRITE_LOG_MISSED: &str = "write_log_missed";

    pub fn keeps_guests_away(&self) -> bool {
        ![Self::SWITCH_BROKEN, Self::NOT_CUT, Self::QEMU_UNUSABLE, Self::WRITE_LOG_MISSED]
            .contains(&&*self.code)
    }

    pub fn new(code: &str, detail: impl Into<String>) -> Self {
        Self { code: code.to_owned(), detail: detail.into() }
    }
}

/// What a host's daemon has counted since it started.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct HostStats {
    /// Bytes that it sent on page streams, by the kernel's count.
    pub wire_bytes: u64,
    /// The times at which each outbound copy started and stopped sending pages, in seconds since
    /// 1970 on this host's clock. The newest 4,096.
    pub copies: Vec<(f64, f64)>,
}
