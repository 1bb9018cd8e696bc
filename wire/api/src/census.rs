//! The fleet in a few figures.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Outcome;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Census {
    pub hosts_up: usize,
    pub hosts_silent: usize,
    /// Silent hosts that were not called safe to reboot, with those of which the ledger has no record.
    #[serde(default)]
    pub hosts_missing: usize,
    /// Known to be off. They are not among the silent.
    #[serde(default)]
    pub hosts_fenced: usize,
    #[serde(default)]
    pub hosts_retired: usize,
    /// Hosts that stall, or whose copies have proved slow. They count among those that are up.
    #[serde(default)]
    pub hosts_slow: usize,
    /// Up to 100 of them.
    #[serde(default)]
    pub slow_hosts: Vec<crate::SlowHost>,
    /// Hosts whose power switch has failed its last use.
    #[serde(default)]
    pub switches_broken: usize,
    /// Lost guests that are to start again by themselves, and have not yet.
    #[serde(default)]
    pub restarts_waiting: usize,
    /// Hosts that have neither answered nor been found off since the ledger's last restart or election.
    #[serde(default)]
    pub hosts_unaccounted: usize,
    /// Of those that are up or silent.
    pub hosts_cordoned: usize,
    pub guests: usize,
    pub guests_lost: usize,
    /// Migrations that have no outcome yet.
    pub in_flight: usize,
    pub drains_blocked: usize,
    /// Blocked or halted.
    pub rollouts_stuck: usize,
    /// The memory that is left for guests on hosts that are up, not cordoned and not the fullest.
    pub free_bytes: u64,
    /// The most guest memory on one host.
    pub fullest_host_bytes: u64,
    /// As of a few seconds ago, or of when its host fell silent.
    pub oldest_hold: Option<OldestHold>,
    pub controllers: usize,
    /// Those of them that are slow or cut off, and have left their work to the others.
    pub controllers_aside: usize,
    /// The etcd members that this controller was told of. Zero on the embedded ledger.
    pub ledger_members: usize,
    /// Those of them that answer this controller, have a leader and hold the majority's store.
    pub ledger_members_serving: usize,
    /// Since the ledger last confirmed this controller's view, if it ever has.
    pub ledger_answer_age_s: Option<f64>,
    // These two are only for `/metrics`.
    /// For how long all of this controller's writes have failed. Zero if the last one succeeded.
    #[serde(skip)]
    pub ledger_refusing_writes_s: f64,
    /// etcd says that a member is out of space or corrupt.
    #[serde(skip)]
    pub ledger_has_alarm: bool,
}

/// What has just become known of a migration's end, for metrics. Each part is told once.
#[derive(Clone, Copy, Debug)]
pub struct MigrationEnd {
    pub outcome: Option<Outcome>,
    pub blackout_ms: Option<f64>,
    pub comparison: Option<crate::Comparison>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct OldestHold {
    /// The guest's name.
    pub guest: String,
    pub age_s: f64,
}
