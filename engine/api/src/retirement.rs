//! What is given up with a dead host.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Host;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Retirement {
    #[serde(flatten)]
    pub host: Host,
    /// Null if the host has not reported since the ledger was lost.
    pub gave_up: Option<GivenUp>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct GivenUp {
    /// The names of the guests that were on it.
    pub guests: Vec<String>,
    #[serde(flatten)]
    pub snapshots: SnapshotsKept,
}

/// A host's snapshots, as of its last heartbeat.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SnapshotsKept {
    pub snapshot_count: usize,
    /// The ids of the first 64.
    pub snapshots: Vec<String>,
}

impl SnapshotsKept {
    pub const MAX_NAMED: usize = 64;
}
