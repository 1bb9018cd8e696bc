//! What is said about machines that may have been taken for dead.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stillpoint_handoff::GuestId;
use stillpoint_runstate::Request;

use crate::MachineFacts;

/// A controller has heard a machine under a host's name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignOfLife {
    pub address: String,
    /// An answer to a call may give only `boot`.
    pub machine: MachineFacts,
    pub has_guests: bool,
    /// None if it has answered a call that was made for this very question.
    pub age: Option<Duration>,
}

/// By the address of each controller that has answered.
pub type SignsOfLife = BTreeMap<String, Vec<SignOfLife>>;

/// A copy of a guest that has been recovered or deleted as lost, and the request that pauses it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stray {
    pub guest: GuestId,
    pub generation: u64,
    pub pause: Request,
}
