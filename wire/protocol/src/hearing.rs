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

/// In this time, the kernel repeats a lost packet once.
pub const KNOCK_PATIENCE: Duration = Duration::from_millis(1500);

/// A machine that is looked for before its power is cut.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wanted {
    pub addresses: Vec<String>,
    /// Where else its packets may come from.
    pub sources: Vec<std::net::IpAddr>,
    pub time: Duration,
}

/// A copy of a guest that has been recovered or deleted as lost, and the request that pauses it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stray {
    pub guest: GuestId,
    pub generation: u64,
    pub pause: Request,
}
