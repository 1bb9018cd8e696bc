//! Drains: emptying a set of hosts.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Span;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct NewDrain {
    pub hosts: Vec<String>,
    /// Also drains every host that has all of these labels.
    #[serde(with = "serde_with::rust::maps_duplicate_key_is_error")]
    pub labels: BTreeMap<String, String>,
    /// Shown with its cordons. At most 200 bytes.
    pub reason: Option<String>,
    /// For each migration.
    pub deadline: Option<Span>,
    pub max_blackout: Option<Span>,
    /// If a guest writes too fast for `max_blackout`, its next tries may raise that up to this.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub blackout_ceiling: Option<Span>,
    /// What follows if that is not enough, for guests with no rule of their own. Neither passes a guest's own `max_blackout`.
    #[serde(skip_serializing_if = "IfStuck::is_wait")]
    pub if_stuck: IfStuck,
    /// Guests get their notices, but no drain of these hosts waits for them.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub urgent: bool,
    pub max_in_flight: Option<u32>,
    /// Forces this many copies at once from each host, which then share its link.
    pub per_host: Option<u32>,
    /// The most migrations into one host at once.
    pub per_destination: Option<u32>,
    /// The most hosts being emptied at once, in the order given. All are cordoned from the start.
    pub max_hosts_at_once: Option<u32>,
    /// Destinations to fill before any other, each a host's name or a label as `KEY=VALUE`.
    pub prefer: Vec<String>,
    /// Destinations never to use, written like `prefer`.
    pub avoid: Vec<String>,
    /// First takes over all the running domains of its hosts' libvirt, and answers only then. If one
    /// cannot be taken, it is refused and takes none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub import: Option<crate::ImportTerms>,
    /// Changes nothing, and answers with the blockers and the expected time.
    pub dry_run: bool,
    pub request_id: Option<String>,
}

/// What a drain may do with a guest that no live move can carry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum IfStuck {
    /// It blocks its host, and is tried again now and then.
    #[default]
    Wait,
    /// It is stopped for as long as its move takes to end.
    Pause,
    /// It is shut down by its power button, moved and started.
    Restart,
}

impl IfStuck {
    pub fn is_wait(&self) -> bool {
        *self == Self::Wait
    }
}

/// What a migration was allowed after an earlier one had failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LastResort {
    RaisedBlackout,
    Pause,
    Restart,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DrainState {
    Running,
    Done,
    /// Only guests remain that it cannot move. It keeps trying.
    Blocked,
    Cancelled,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Drain {
    pub id: String,
    pub state: DrainState,
    pub dry_run: bool,
    pub hosts: Vec<DrainedHost>,
    pub blockers: Vec<Blocker>,
    /// Up to 100 hosts that make its moves slow, or that its plans have left for being slow.
    #[serde(default)]
    pub slow_hosts: Vec<SlowHost>,
    /// For a dry run: what it could not check, and why the real one may end otherwise.
    #[serde(default)]
    pub doubts: Vec<String>,
    /// For a dry run with `import`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub domains: Option<crate::DomainCount>,
    /// Guests of its hosts that were lost while it ran, first those that still are. None of them
    /// counts as moved.
    pub lost: Vec<LostGuest>,
    /// Attempts that are recorded and not yet decided.
    pub in_flight: u32,
    /// The guests that it has moved so far, and their memory.
    pub moved_guests: u32,
    pub moved_bytes: u64,
    /// The memory of the guests that are left.
    pub remaining_bytes: u64,
    pub elapsed_s: f64,
    /// As if every page had to be sent once. Where links have no limit it goes by the pace so far,
    /// and is null until a guest has moved.
    pub time_left_s: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DrainedHost {
    pub name: String,
    pub guests_left: u32,
    /// How many of their notices are running, or for a dry run would be given.
    #[serde(default)]
    pub notices: u32,
    /// Whether it has been called safe, or retired. This stays true through its reboot and return.
    #[serde(default)]
    pub emptied: bool,
    pub retired: bool,
    /// Whether this drain's cordon is still on it.
    pub cordoned: bool,
    /// Never true once this drain's cordon is ended.
    pub safe_to_reboot: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LostGuest {
    pub guest: String,
    pub guest_id: String,
    /// Where it was last placed.
    pub host: String,
    /// The snapshot of its last copy, while it can be recovered from that.
    #[serde(default)]
    pub rescued: Option<String>,
    /// What has become of it. Null once its record is gone.
    #[serde(default)]
    pub now: Option<Fate>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Fate {
    Lost,
    /// It has been restarted or recovered, perhaps under a new id.
    Restarted,
    Deleted,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Blocker {
    /// Empty if the host itself is what blocks.
    pub guest: String,
    pub host: String,
    pub reason: String,
}

/// The most that one answer names.
pub const MAX_SLOW_HOSTS: usize = 100;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SlowHost {
    pub host: String,
    pub cause: SlowCause,
    pub reason: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SlowCause {
    /// Its daemon says that it often waits for a core, or is frozen.
    Stalls,
    SendsSlowly,
    ReceivesSlowly,
    /// It is slow to one destination, and it is not known yet which end is at fault.
    SlowPath,
}
