//! The part of a guest that is not memory, as the bytes that the engine carries unread: a version
//! byte, then the tagged encoding.

mod v1;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stillpoint_machine::checksum::Formula;
use stillpoint_machine::encoding::{self, DecodeError};
use stillpoint_machine::{MachineError, Result};
use stillpoint_runstate::{Parcel, ReceiptBatch};

use crate::control::RebootTimer;
use crate::vcpu::SavedVcpu;
use crate::workload::Recipe;
use stillpoint_supervisor::meter::SavedGauges;

const VERSION: u8 = 2;

/// What a migration carries.
#[derive(Serialize, Deserialize)]
pub struct SavedGuest {
    pub authority: Parcel,
    pub recipe: Recipe,
    pub vcpus: Vec<SavedVcpu>,
    pub reboot_timer: RebootTimer,
    pub gauges: SavedGauges,
    /// Releases up to 0.3.0 send none.
    #[serde(default)]
    pub second_checksum: Option<u64>,
}

/// What goes ahead of the pages.
#[derive(Serialize, Deserialize)]
pub struct Ahead {
    pub receipts: ReceiptBatch,
    #[serde(default = "first_formula")]
    pub formula: Formula,
}

fn first_formula() -> Formula {
    Formula::First
}

/// Version 1 sent the receipts alone.
#[derive(Serialize, Deserialize)]
pub struct AheadV1 {
    receipts: stillpoint_supervisor::v1::ReceiptBatch,
}

/// What a snapshot file keeps. Those outlive builds, so it holds as little as it can.
#[derive(Serialize, Deserialize)]
pub struct SavedVcpus {
    pub recipe: Recipe,
    pub steps: Vec<u64>,
}

/// State that a version-1 process may have saved.
pub trait Stored: DeserializeOwned {
    type V1: Serialize + DeserializeOwned;
}

impl Stored for SavedGuest {
    type V1 = v1::SavedGuest;
}

impl Stored for SavedVcpus {
    type V1 = v1::SavedVcpus;
}

impl Stored for Ahead {
    type V1 = AheadV1;
}

pub fn encode(state: &impl Serialize) -> Vec<u8> {
    let mut bytes = vec![VERSION];
    encoding::append(&mut bytes, state);
    bytes
}

pub fn decode<T: Stored>(bytes: &[u8]) -> Result<T> {
    let decoded = match bytes.split_first().ok_or_else(|| damaged("it is empty"))? {
        (&VERSION, body) => encoding::decode(body),
        (1, body) => stillpoint_supervisor::v1::decode::<T::V1, T>(body),
        (other, _) => {
            return Err(MachineError::Invalid(format!(
                "the guest's saved state has version {other}, and this build reads 1 and {VERSION}"
            )));
        }
    };
    decoded.map_err(|cause| match cause {
        DecodeError::Unknown(_) => {
            MachineError::Invalid(format!("the guest's saved state cannot be read: {cause}"))
        }
        DecodeError::Malformed(cause) => damaged(cause),
    })
}

pub fn damaged(cause: impl std::fmt::Display) -> MachineError {
    MachineError::Invalid(format!("the guest's saved state is damaged: {cause}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_snapshots_vcpus_as_version_1_saved_them_are_read() {
        let bytes = include_bytes!("../../tests/process/version_1/vcpus.bin");
        let saved: SavedVcpus = decode(bytes).unwrap();
        assert_eq!(saved.steps, [0, 0]);
        assert!(serde_json::to_string(&saved.recipe).unwrap().contains("reboot_every"));
    }
}
