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
    /// For one that may never have started.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub state: Option<stillpoint_api::GuestState>,
    pub pass: Pass,
}
