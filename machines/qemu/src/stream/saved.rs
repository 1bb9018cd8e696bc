//! What a VM takes along besides its memory and its files.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stillpoint_machine::{MachineError, Result, encoding};
use stillpoint_runstate::Parcel;
use stillpoint_supervisor::meter::SavedGauges;
use stillpoint_supervisor::protocol::Addendum;

/// What a migration carries.
#[derive(Serialize, Deserialize)]
pub struct SavedVm {
    pub authority: Parcel,
    pub vcpus: SavedVcpus,
    pub gauges: SavedGauges,
    pub proof: Proof,
    /// The [end](super::device_state::ending) of the destination's stream, packed. One of 0.5.1 has its own.
    #[serde(default, with = "serde_bytes")]
    pub devices: Option<Vec<u8>>,
    #[serde(default)]
    pub console: Option<crate::process::console::SavedConsole>,
    /// The stream had UEFI's variables as they were at its end. Before release 0.5.1, none did.
    #[serde(default)]
    pub mends_flash: bool,
    /// The source can take the shared images back while its destination bars other writers.
    #[serde(default)]
    pub shares_locks: bool,
    /// The writable disks as the source has left them, if nothing bars other writers meanwhile.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unguarded: Option<Vec<crate::files::editions::Edition>>,
    /// As [told](crate::definition::uncached::Uncached::told) in the final pause.
    #[serde(default)]
    pub uncached: Option<Vec<String>>,
    #[serde(default, skip_serializing)]
    pub addendum: Option<Addendum>,
}

/// What a snapshot file keeps too.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SavedVcpus {
    pub steps: u64,
    /// How far ahead of UTC the guest keeps its battery clock.
    #[serde(default)]
    pub zone_s: i32,
    /// Its file systems may be frozen.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub owes_thaw: bool,
    /// Hashes of the ids that have last begun backups.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub backup_requests: Vec<u64>,
}

/// What both ends of a move must find alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    pub stream_bytes: u64,
    pub stream_digest: u64,
    /// If the VM's definition asks for it.
    pub memory: Option<u64>,
    /// The digest of its local disks' extents.
    #[serde(default)]
    pub disks: Option<u64>,
    /// The sum of the pages that lanes have carried.
    #[serde(default)]
    pub pages: u64,
}

impl Proof {
    pub fn checksum(&self) -> u64 {
        self.memory.unwrap_or(self.digest())
    }

    pub fn digest(&self) -> u64 {
        self.stream_digest.wrapping_add(self.pages)
    }
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    encoding::decode(bytes)
        .map_err(|cause| MachineError::Invalid(format!("a VM's saved state is damaged: {cause}")))
}
