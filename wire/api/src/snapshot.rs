//! What taking and listing snapshots, and recovering a lost guest, ask and answer.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Guest, Problem, Snapshot, Span};

/// The longest that a snapshot holds its guest, unless its caller says otherwise.
pub const DEFAULT_MAX_HOLD: Duration = Duration::from_secs(30);
/// So that the call ends within the hour for which a client waits.
pub const LONGEST_MAX_HOLD: Duration = Duration::from_secs(30 * 60);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewSnapshot {
    /// The snapshot is given up if it would hold the guest for longer: 30s by default, 30m at most.
    #[schema(value_type = Option<String>, example = "2m")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_hold: Option<Span>,
    /// A repeat under the same id gets the same snapshot. By default a new one is made.
    pub request_id: Option<String>,
}

impl NewSnapshot {
    pub fn max_hold(&self) -> Result<Duration, Problem> {
        let hold = self.max_hold.map_or(DEFAULT_MAX_HOLD, |span| span.0);
        let is_allowed = (Duration::from_millis(1)..=LONGEST_MAX_HOLD).contains(&hold);
        is_allowed.then_some(hold).ok_or_else(|| Problem::invalid("max_hold is from 1ms to 30m"))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SnapshotList {
    #[serde(rename = "snapshots")]
    pub items: Vec<Snapshot>,
    /// Pass this as `after` to get the next page. Null on the last page.
    pub next: Option<String>,
    /// What this page may lack: hosts that could not be asked, and files that could not be read.
    #[serde(default)]
    pub unlisted: Vec<Unlisted>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Unlisted {
    pub host: String,
    pub detail: String,
}

/// Brings a lost guest back from its saved copy, or afresh.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Recover {
    /// By default the host that has the copy, or else any that can take the guest.
    pub host: Option<String>,
    /// Hosts to go on without, if they do not answer. If one has the guest, it will run twice.
    pub excuse: Vec<String>,
    /// Hosts whose machines you know to be off, or to have been off since they fell silent. It is
    /// needed for each retired or awaited host that may have the guest.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub powered_off: Vec<String>,
    /// For a guest without a saved copy: boots a new one with its name, definition and rules, by
    /// default on its old host. The lost guest is then deleted.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub afresh: bool,
    /// If no host has current local disks, starts from the copy on `host`. Later writes are lost.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub accept_older_disks: bool,
    pub request_id: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Recovered {
    #[serde(flatten)]
    pub guest: Guest,
    /// Says that later writes may be lost.
    pub warning: String,
}

impl Recovered {
    pub fn new(guest: Guest, is_afresh: bool) -> Self {
        let writes_disks = guest.vm.iter().any(|vm| vm.writes_disks());
        let how = match is_afresh {
            true => "is booted afresh, with a new id. Its memory is lost, as are holds with a ttl.",
            false if writes_disks => {
                "boots again from its disks, with its id and holds. Its memory is lost, as are any \
                 later writes. Only a VM that its move saved for a pledge, and whose \
                 disks have not been written since, goes on with its memory instead."
            }
            false => {
                "goes on from its saved copy. Any later writes are lost, as are later holds with a ttl."
            }
        };
        Self { warning: format!("{} {how}", guest.name), guest }
    }
}
