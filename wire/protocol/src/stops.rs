//! The copies of a guest's stops that its host's neighbours keep.
//!
//! Each copy names the hosts that keep it. A later stop is durable only once most of those have a
//! newer copy. So if enough of them have none, there is no such stop.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use stillpoint_handoff::GuestId;
use stillpoint_runstate::{Epoch, Stops};

/// A host that is to keep another's copies.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Neighbour {
    pub name: String,
    pub address: String,
    /// Of its daemon. A new one may have lost what it kept.
    pub boot: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub release: Option<crate::Release>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StopsCopy {
    pub guest: GuestId,
    pub generation: u64,
    /// Where the guest was.
    pub host: String,
    /// That host, and its neighbours.
    pub kept_by: BTreeSet<String>,
    /// Orders the copies of one epoch.
    pub edition: u64,
    pub stops: Stops,
    /// Its host expected no restart, and so granted holds with a time to live before it copied them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_lack_leases: bool,
}

/// Orders all copies of one guest's stops.
pub type StopsVersion = (u64, Epoch, u64);

impl StopsCopy {
    pub fn version(&self) -> StopsVersion {
        (self.generation, self.stops.epoch, self.edition)
    }
}

/// How many of so many hosts must have a copy.
pub fn most_of(hosts: usize) -> usize {
    hosts / 2 + 1
}

/// The newest copy that a host has.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeptStops {
    pub copy: StopsCopy,
    /// It has been in memory since it was sent. Otherwise it is from a disk, which may be old.
    pub is_fresh: bool,
    /// The guest's own host cannot read the note that a VM leaves when it stops by itself.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_have_halted: bool,
}

/// What a controller says of the guests and hosts that a host's copies name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct StopsReview {
    /// No recovery will ask for the copies of these guests and generations.
    pub needless: Vec<(GuestId, u64)>,
    /// Those of them that are deleted. A later guest of the name would inherit their requests.
    pub for_namesakes: Vec<GuestId>,
    pub retired: BTreeSet<String>,
    pub fenced: BTreeSet<String>,
    /// A ledger that has all its answers has never heard of these, so nobody can retire them.
    pub unknown: BTreeSet<String>,
    pub addresses: BTreeMap<String, String>,
}

/// Part of the [archive](stillpoint_runstate::Archive) of a guest's requests.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArchivePiece {
    pub guest: GuestId,
    pub generation: u64,
    /// Random, and new whenever the archive begins anew.
    pub run: u64,
    pub offset: u64,
    pub bytes: crate::Chunk,
}
