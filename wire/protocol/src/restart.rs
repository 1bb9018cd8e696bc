//! The order that starts a failed guest again.

use serde::{Deserialize, Serialize};
use stillpoint_handoff::restart::Pass;
use stillpoint_runstate::{Epoch, Stops};

use crate::GuestFacts;

/// Boots a guest afresh under its old id.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestartOrder {
    pub guest: GuestFacts,
    /// A stand-in's, as JSON.
    pub workload: String,
    pub generation: u64,
    pub first_epoch: Epoch,
    pub stops: Stops,
    pub pass: Pass,
}
