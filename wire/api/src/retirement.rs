//! What is given up with a dead host.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Host, LastCopy, Problem, Result};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Retire {
    /// A repeat under the same id gets the first answer.
    pub request_id: Option<String>,
    /// Needed for a host that keeps `last_copies`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub give_up_last_copies: bool,
    /// Needed for a host with guests whose machine is on again, as after a reinstall.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_been_off: bool,
}

impl Retire {
    pub fn check(&self, host: &Host) -> Result<()> {
        if self.give_up_last_copies || host.last_copies.is_empty() {
            return Ok(());
        }
        let named = |LastCopy { guest, snapshot }: &LastCopy| format!("{guest} ({snapshot})");
        Err(Problem::invalid(format!(
            "{} keeps the last copy of {}. Start it and recover from that, or if its disk is gone \
             for good, add --give-up-last-copies",
            host.name,
            Vec::from_iter(host.last_copies.iter().map(named)).join(", "),
        )))
    }
}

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
    /// Snapshots need no ledger, so a host that was not drained may have taken more than it reported.
    #[serde(default)]
    pub may_have_more_snapshots: bool,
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
