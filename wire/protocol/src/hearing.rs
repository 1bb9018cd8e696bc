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
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct SignsOfLife {
    pub heard: BTreeMap<String, Vec<SignOfLife>>,
    /// For how long it has run without a break. It may have missed any heartbeat before that.
    pub listened: BTreeMap<String, Duration>,
}

/// A copy of a guest that has been recovered or deleted as lost, and the request that pauses it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stray {
    pub guest: GuestId,
    pub generation: u64,
    pub pause: Request,
}
