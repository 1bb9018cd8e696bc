//! The fleet in a few figures.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Census {
    pub hosts_up: usize,
    pub hosts_silent: usize,
    /// Of those that are up or silent.
    pub hosts_cordoned: usize,
    pub guests: usize,
    pub guests_lost: usize,
    /// Migrations that have no outcome yet.
    pub in_flight: usize,
    /// On the hosts that report to this controller, as of a few seconds ago.
    pub oldest_hold: Option<OldestHold>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct OldestHold {
    /// The guest's name.
    pub guest: String,
    pub age_s: f64,
}
