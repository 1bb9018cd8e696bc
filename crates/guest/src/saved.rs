//! The part of a guest that is not memory, as the bytes that the engine carries unread: a version
//! byte, then postcard.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stillpoint_machine::{MachineError, Result};
use stillpoint_runstate::Parcel;

use crate::control::RebootTimer;
use crate::meter::SavedGauges;
use crate::vcpu::SavedVcpu;
use crate::workload::Recipe;

const VERSION: u8 = 1;

/// What a migration carries.
#[derive(Serialize, Deserialize)]
pub struct SavedGuest {
    pub authority: Parcel,
    pub recipe: Recipe,
    pub vcpus: Vec<SavedVcpu>,
    pub reboot_timer: RebootTimer,
    pub gauges: SavedGauges,
}

/// What a snapshot file keeps. Those outlive builds, so it holds as little as it can.
#[derive(Serialize, Deserialize)]
pub struct SavedVcpus {
    pub recipe: Recipe,
    pub steps: Vec<u64>,
}

pub fn encode(state: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(state, vec![VERSION]).expect("saved state has no unsized parts")
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    match bytes.split_first() {
        Some((&VERSION, body)) => match postcard::take_from_bytes(body).map_err(damaged)? {
            (state, []) => Ok(state),
            _ => Err(damaged("bytes are left over")),
        },
        Some((other, _)) => Err(MachineError::Invalid(format!(
            "the guest's saved state has version {other}, and this build reads {VERSION}"
        ))),
        None => Err(damaged("it is empty")),
    }
}

pub fn damaged(cause: impl std::fmt::Display) -> MachineError {
    MachineError::Invalid(format!("the guest's saved state is damaged: {cause}"))
}
