//! The arguments and replies of the calls.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stillpoint_api::{HostProblem, NewGuest, OldestHold, Progress, QemuOffer, SnapshotsKept, Vm};
use stillpoint_handoff::{AttemptId, GuestId, Ticket};
use twox_hash::XxHash3_64;

use crate::MachineFacts;
use crate::record::Digests;

/// Enough to rebuild an attempt's record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    pub guest: GuestFacts,
    pub ticket: Ticket,
}

/// What never changes about a guest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GuestFacts {
    pub id: GuestId,
    pub name: String,
    pub vcpus: u16,
    pub memory_bytes: u64,
    /// A real VM, as [`Vm::describe`] gives it. None is the stand-in.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub machine: Option<String>,
}

impl GuestFacts {
    /// Of two definitions of one VM, the later has the higher.
    pub fn edition(&self) -> u32 {
        Vm::edition_of(&self.machine)
    }

    /// Its part of a [`digest`], so that a change which the ledger has missed brings on an audit.
    pub fn summed_at(&self, generation: u64) -> (GuestId, u64) {
        (self.id, generation ^ u64::from(self.edition() % (1 << 14)) << 48)
    }

    pub fn of(id: GuestId, new: &NewGuest) -> Self {
        let machine = new.vm.as_ref().map(Vm::describe);
        Self { id, name: new.name.clone(), vcpus: new.vcpus, memory_bytes: new.memory.0, machine }
    }
}

/// What a controller tells both hosts of an attempt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    pub attempt: Attempt,
    /// What remains of the deadline.
    pub time_left: Duration,
    pub max_blackout: Duration,
    /// The least share of its speed that a throttle leaves the guest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub min_progress: Option<f64>,
    /// The guest is shut down first, and started when the attempt has ended.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub restarts: bool,
    /// The destination's release. Controllers up to 0.5.0 name none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub destination: Option<crate::Release>,
    /// The slowest of the links and uplinks on its path, in bytes a second.
    pub link_bytes_s: Option<u64>,
    /// Copy at once, beside the others, instead of waiting for a turn at the link.
    pub shares_link: bool,
}

/// How a host describes itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostFacts {
    /// Where nodes reach it, as `HOST:PORT`.
    pub address: String,
    /// Where clients reach it, as a URL.
    pub api: String,
    pub memory_bytes: u64,
    pub link_bytes_s: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub vcpus: Option<u32>,
    #[serde(deserialize_with = "stillpoint_api::labels::read_trimmed")]
    pub labels: BTreeMap<String, String>,
    #[serde(default, skip_serializing_if = "MachineFacts::is_unknown")]
    pub machine: MachineFacts,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub qemu: Option<Arc<QemuOffer>>,
    /// The mount points under which its folders of VMs lie.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub vm_mounts: BTreeSet<String>,
    /// None without a local folder, and until that has been read.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub disks: Option<Arc<crate::DiskFacts>>,
    /// Its VMs that are stopped, whose moves send no memory. Only forecasts rely on it.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub stopped: BTreeSet<GuestId>,
    /// Each change is a write to the ledger, so a problem's words stay the same while it lasts.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub problems: Vec<HostProblem>,
    /// The share of its time that it loses to stalls or to full cores, if that is much. It changes
    /// only every few seconds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lost_percent: Option<u8>,
    /// Only 0.4.0 reads this, and sends no `needs_hold` to a host without it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub checks_holds: bool,
    /// It obeys the floor of [`crate::Revocations`], which 0.4.0 takes for a token's id.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub expires_revocations: bool,
    /// It copies its guests' stops, keeps others', and starts a guest with them. 0.4.0 does not.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub keeps_stops: bool,
    /// None up to 0.5.0. Ask [`Self::can`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub release: Option<crate::Release>,
}

/// Sent to one controller every [`Pulse::interval`], and at once when a guest dies or is deleted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    pub facts: HostFacts,
    /// Drawn at random when the daemon starts, so that a restart shows.
    pub boot: u64,
    /// [`digest`] of the copies that are `Owner` or `Unknown`. If the ledger's differs for long, the
    /// controller asks for the inventory.
    pub digest: u64,
    /// Whether the inventory has deletions to report.
    pub has_deleted: bool,
    /// The same for dead guests.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_dead: bool,
    /// As in the inventory.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rescues: Option<Vec<crate::RescueReport>>,
    pub record: Digests,
    /// The digest of the revocations on its disk, which may lag behind `record`.
    #[serde(default)]
    pub stored_revocations: Option<u64>,
    /// [`snapshots_digest`], once the host has read its folder.
    pub snapshots: Option<u64>,
    pub oldest_hold: Option<OldestHold>,
    /// The copies that it is sending, once they have measured their paths.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub copies: Vec<RunningCopy>,
}

/// The part of a [`Progress`] that says how fast a copy is.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RunningCopy {
    pub attempt: AttemptId,
    pub sent_bytes: u64,
    pub remaining_bytes: u64,
    pub path_bytes_s: u64,
}

impl RunningCopy {
    pub fn of(attempt: AttemptId, progress: &Progress) -> Option<Self> {
        let Progress { sent_bytes, remaining_bytes, path_bytes_s, .. } = *progress;
        Some(Self { attempt, sent_bytes, remaining_bytes, path_bytes_s: path_bytes_s? })
    }

    /// How long it has been measured for.
    pub fn time(&self) -> Duration {
        Duration::from_millis(self.sent_bytes.saturating_mul(1000) / self.path_bytes_s.max(1))
    }
}

/// Zero if there are none.
pub fn snapshots_digest(kept: &SnapshotsKept) -> u64 {
    let mix = |sum, id: &String| XxHash3_64::oneshot_with_seed(sum, id.as_bytes());
    kept.snapshots.iter().fold(kept.snapshot_count as u64, mix)
}

/// Sums guests and their generations, in any order.
pub fn digest(guests: impl IntoIterator<Item = (GuestId, u64)>) -> u64 {
    let mixed = |(id, generation): (GuestId, u64)| {
        (id.0 as u64 ^ (id.0 >> 64) as u64 | 1).wrapping_mul(2 * generation + 1)
    };
    guests.into_iter().map(mixed).fold(0, u64::wrapping_add)
}

/// A controller's answer to a heartbeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pulse {
    pub interval: Duration,
    /// The live controllers' addresses, in the order in which this host should try them.
    pub controllers: Vec<String>,
    /// The controller cannot show that its view is current, so another is better.
    pub is_stale: bool,
    /// The digest of all revocations. None while the ledger may lack some.
    #[serde(default)]
    pub revocations: Option<u64>,
    /// The heartbeat's digest was that of a list which is known to be whole.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_all_revocations: bool,
    /// The host carries just the guests' names that it should.
    #[serde(default)]
    pub has_names: bool,
    /// Its guests are not the ledger's and calls to it fail, so it should ask for its `strays`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_have_strays: bool,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub neighbours: Vec<crate::Neighbour>,
    /// The addresses at which the host should knock, since their machines' power may be cut.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sought: Vec<String>,
    /// The ledger knows that its machine shuts down, and awaits no more news of it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_go_down: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inventory {
    /// [`MachineFacts::boot`] of the machine that answered, for an address may change hands.
    pub machine_boot: u64,
    /// Of the daemon that answered.
    pub boot: u64,
    pub copies: Vec<CopyReport>,
    /// The guests whose copies here a controller has paused as [strays](crate::Stray).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub strays: Vec<GuestId>,
    /// Those in which it has a part now.
    pub attempts: Vec<crate::Signed<Attempt>>,
    /// Those that brought its guests.
    pub arrivals: Vec<crate::Signed<Attempt>>,
    /// The latest guests to have left, and by which attempts. It outlasts a reboot.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub departures: Vec<(GuestId, Ticket)>,
    /// Guests that were deleted here, until `forget_deleted`.
    pub deleted: Vec<GuestId>,
    /// The same for a ledger that does not know them and, on request, all of the last 12 hours.
    pub graves: Vec<GuestFacts>,
    /// The generations of those copies, where they are known.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub deleted_at: Vec<(GuestId, u64)>,
    /// Who asked for those deletions, where this run of the daemon was told.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub deleted_by: Vec<(GuestId, stillpoint_api::Cause)>,
    /// Guests that ran here and have died, with their generations, until `forget_deleted`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub dead: Vec<(GuestFacts, u64)>,
    /// Those of them that only an earlier daemon has seen, which may not have noted a last move.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub presumed_dead: Vec<GuestId>,
    pub unfinished_snapshots: u32,
    pub snapshots: Option<SnapshotsKept>,
    /// None if the folder could not be read, and may have one.
    #[serde(default)]
    pub rescues: Option<Vec<crate::RescueReport>>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub disks: Vec<crate::DiskReport>,
    pub record: Digests,
    /// A pulse has told this run of the daemon so. No revocation has succeeded without it since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_all_revocations: bool,
    /// It has lost its revocations, and no ledger that has them all has answered it since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_revocations: bool,
    /// The stamp of its own entry, if that cordons it and is on its disk.
    pub stored_cordon: Option<u64>,
    /// The same stamp, if the host obeys it and its disk is too sick to take it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unstored_cordon: Option<u64>,
    /// Its heartbeats have long gone unanswered, so it cannot report that itself.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unheard: bool,
    /// What a heartbeat would say now, if the last one got no pulse, or a stale one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lost_heartbeat: Option<Box<Heartbeat>>,
    /// Whether a shutdown of its machine is due now.
    #[serde(default)]
    pub is_going_down: bool,
    /// What else a reboot would end. Only a host that is cordoned and runs nothing looks for that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reboot_obstacle: Option<String>,
    /// Those of `copies` that are off, that it refuses to start, and that a reboot would not lose.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub staying: BTreeSet<GuestId>,
}

/// One guest process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyReport {
    pub guest: GuestFacts,
    pub generation: u64,
    pub role: Role,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// A new guest whose memory is being filled.
    Starting,
    /// It has the right to run, and may be leaving.
    Owner(Option<Ticket>),
    /// A sealed source, or the stopped copy that it keeps after a commit.
    Sealed(Ticket),
    /// A destination that has not taken over.
    Incoming(Ticket),
    /// Adopted, and has not answered yet. It proves neither ownership nor loss, and its
    /// `generation` means nothing.
    Unknown,
}

/// A shutdown or a start that a guest has accepted, for the event log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PowerRequest {
    pub guest: GuestId,
    pub name: String,
    pub command: stillpoint_runstate::Command,
    /// Of its answer.
    pub epoch: stillpoint_runstate::Epoch,
    pub cause: stillpoint_api::Cause,
}
