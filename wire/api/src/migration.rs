//! Migrations: one attempt each to move a guest.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Span;

pub const DEFAULT_MAX_BLACKOUT: Duration = Duration::from_millis(300);

/// 60 s, plus 20 s a GiB.
pub fn default_deadline(memory_bytes: u64) -> Duration {
    Duration::from_secs(60)
        + Duration::from_secs(20).mul_f64(memory_bytes as f64 / (1 << 30) as f64)
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewMigration {
    pub guest: String,
    pub to: Option<String>,
    pub deadline: Option<Span>,
    pub max_blackout: Option<Span>,
    pub request_id: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// The destination is making room, or the link is busy.
    #[default]
    Preparing,
    Copying,
    FinalPause,
    /// Stopped on the source, and not yet known to have gone on at either host.
    SwitchingOver,
    Done,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Committed,
    Aborted,
    /// Both hosts have lost their records of it, and the guest may have run on either.
    Unknown,
}

/// Where a migration left its guest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Landed {
    Source,
    Destination,
    /// In a snapshot, from which `guest recover` brings it back.
    Saved,
    Lost,
}

/// A migration's figures, as its hosts report them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Progress {
    pub phase: Phase,
    pub sent_bytes: u64,
    /// How much of its local disks and their bases was sent, before packing.
    pub disk_bytes: u64,
    /// Of memory and local disks.
    pub remaining_bytes: u64,
    pub rounds: u32,
    pub link_retries: u32,
    /// How many it has begun. All but the last were too slow, and were lifted.
    pub final_pauses: u32,
    /// About how long the source's own stalls held the copy up. Absent if they did not.
    #[serde(skip_serializing_if = "is_zero")]
    pub source_lag_ms: u64,
    /// The same for the destination and the path to it.
    #[serde(skip_serializing_if = "is_zero")]
    pub destination_lag_ms: u64,
    pub rate_bytes_s: u64,
    /// What the path carried, with headers, while it was this copy's turn. Null until that has lasted 200 ms.
    pub path_bytes_s: Option<u64>,
    pub dirty_bytes_s: u64,
    /// Each vCPU's dirty limit, while there is one.
    pub throttle_bytes_s: Option<u64>,
    pub time_left_s: Option<f64>,
    /// Its longest final pause, until the guest was known to go on: never less than the guest's own
    /// figure. Null until then, and if the source's daemon was restarted.
    pub blackout_ms: Option<f64>,
    /// Whether that passed `max_blackout`, or may have: also true if the source did not see it end.
    pub overran: bool,
    pub blackout_parts: Option<BlackoutParts>,
    /// The longest time for which it kept a vCPU back: a final pause, or the sleep that its strongest
    /// throttle asked for. Null while a final pause has not ended, or if the source has not said.
    pub stall_ms: Option<f64>,
    /// For how long it throttled the guest. Null if the source has not said.
    pub slowed_ms: Option<f64>,
    pub source_checksum: Option<String>,
    pub destination_checksum: Option<String>,
    /// How much of a VM's RAM was read in the final pause, to find writes that its stream missed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub compared_bytes: Option<u64>,
    /// Only for a VM that has left its source, and only if that host has said.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub comparison: Option<crate::Comparison>,
}

fn is_zero(figure: &u64) -> bool {
    *figure == 0
}

/// Where a blackout went, in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BlackoutParts {
    /// Getting every vCPU out of guest code.
    pub stop_ms: f64,
    pub last_pages_ms: f64,
    pub seal_ms: f64,
    /// The destination's check, the source's go and the activation.
    pub handoff_ms: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Migration {
    pub id: String,
    /// The guest's name.
    pub guest: String,
    pub guest_id: String,
    pub from: String,
    pub to: String,
    /// The drain that started it.
    pub drain: Option<String>,
    /// When it was recorded, in seconds since 1970.
    #[serde(default)]
    pub since: f64,
    pub deadline_s: f64,
    /// Set if its drain has let it pass the usual blackout limit.
    #[serde(default)]
    pub last_resort: Option<crate::LastResort>,
    /// From its recording until its outcome, or until now.
    pub elapsed_s: f64,
    /// Null until it has ended.
    pub outcome: Option<Outcome>,
    /// Null while that is unknown.
    #[serde(default)]
    pub landed: Option<Landed>,
    /// Why it aborted, or what it waits for.
    pub reason: Option<String>,
    /// Whether the destination has taken over.
    pub activated: bool,
    #[serde(flatten)]
    pub progress: Progress,
}

/// What one host has done in a migration. It can say so while no controller knows the outcome.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Handoff {
    pub migration: String,
    pub guest: String,
    pub guest_id: String,
    pub from: String,
    pub to: String,
    /// On a source: `open`, `frozen`, `given`, `recalled`, `kept`, `left` or `saved`. On a
    /// destination: `open`, `ready`, `renounced`, `revived`, `ran`, `dropped` or `saved`.
    pub mark: String,
    /// Whether the guest's process on this host has died.
    pub died: bool,
    /// Whether this host has nothing left to do.
    pub finished: bool,
    pub reason: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct HandoffList {
    pub handoffs: Vec<Handoff>,
}
