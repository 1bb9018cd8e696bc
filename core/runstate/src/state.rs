//! What the authority knows about its guest.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Admission, AttemptId, DeliveryId, Served, Shutdown};

/// Counts a guest's accepted changes. It never repeats in the guest's life, on any host.
pub type Epoch = u64;

/// The run state that callers see.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RunState {
    /// Neither suspended nor held from outside.
    Running,
    /// Held by a caller, a snapshot or a disk error.
    Paused,
    /// Asleep until a wake names the suspension's epoch.
    Suspended,
    /// It is off, or has panicked. A start or a reboot boots it.
    Stopped,
}

/// Who owns a hold, which settles its fate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HoldKind {
    /// A caller's pause. It travels, and lasts until resumed or until its time to live ends.
    Pause,
    /// A pending reset. It travels, and ends when the reset has run.
    Reboot,
    /// The engine is capturing a snapshot.
    Snapshot,
    /// The engine is summing all memory.
    Checksum,
    /// A migration's final pause.
    Migration,
    /// The guest has shut itself down. Like the next two it travels, and a reboot ends it.
    PowerOff,
    /// The guest's kernel has panicked.
    Panic,
    /// A disk has failed a request. A resume ends it too, and the request is tried again.
    DiskError,
}

impl HoldKind {
    /// The engine's own holds never travel, and end when it dies or goes silent.
    pub fn is_engines(self) -> bool {
        self.is_capture() || self == Self::Migration
    }

    /// Whether the machine has stopped by itself.
    pub fn is_halt(self) -> bool {
        matches!(self, Self::PowerOff | Self::Panic | Self::DiskError)
    }

    /// Whether memory is being read whole under this hold.
    pub fn is_capture(self) -> bool {
        matches!(self, Self::Snapshot | Self::Checksum)
    }
}

/// One reason for which the vCPUs stay out of guest code.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Hold {
    /// The stamp that a resume must name.
    pub epoch: Epoch,
    /// Who owns it.
    pub kind: HoldKind,
    /// The owner's name for itself.
    pub holder: String,
    /// The [`caller`](crate::Request::caller) that took it.
    pub owner: Option<String>,
    /// The request that took it, if one did.
    pub request_id: Option<String>,
    /// When it was taken, on [`State::clock`].
    pub since: Duration,
    /// When it lapses, on [`State::clock`].
    pub until: Option<Duration>,
    /// The deliveries that were granted this hold. It is withdrawn only when all of them are.
    pub(crate) deliveries: Vec<DeliveryId>,
    /// Once that list is full, the receipts name the deliveries, and this counts those that stand.
    #[serde(default)]
    pub(crate) standing: Option<u32>,
    /// How many of those each group has.
    #[serde(default)]
    pub(crate) trips: BTreeMap<DeliveryId, u32>,
    /// The last delivery that was granted it, once the list is full.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) latest: Option<DeliveryId>,
    /// The ttls that its pause and its last renewal asked for, by the hashes of the ids that their
    /// callers chose. A hold can outlive those receipts.
    #[serde(default)]
    pub(crate) ttls: [Option<(u64, Option<Duration>)>; 2],
    /// The guest has lost its memory under it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_broken: bool,
    /// As its first answer said. A hold can outlive that receipt.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) was_executing: bool,
}

/// An attempt as its two guest processes remember it, which is enough to finish it after every
/// daemon has forgotten.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ticket {
    /// The attempt's id.
    pub attempt: AttemptId,
    /// The source host.
    pub from: String,
    /// The destination host.
    pub to: String,
    /// The guest's [`State::generation`] on the source.
    pub generation: u64,
}

/// Whether this copy of the guest has the right to run.
///
/// ```text
/// source:       Owner ⇄ Leaving ─► Sealed ─► Ended
///                 ▲───────────────────┘ aborted
/// destination:  Incoming ─► Arrived ─► Owner
///                   └──────────┴─► Ended
/// ```
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Tenure {
    /// It has the right.
    Owner,
    /// It has the right, and is being copied.
    Leaving(Ticket),
    /// It has offered the right, and is frozen until the attempt is decided.
    Sealed(Ticket),
    /// It is receiving pages.
    Incoming(Ticket),
    /// It is complete, and frozen until the attempt is decided.
    Arrived(Ticket),
    /// It will never run again.
    Ended,
}

impl Tenure {
    /// Whether this copy has the right to run.
    pub fn has_right(&self) -> bool {
        matches!(self, Self::Owner | Self::Leaving(_))
    }

    /// The attempt in which this copy takes part.
    pub fn ticket(&self) -> Option<&Ticket> {
        match self {
            Self::Leaving(t) | Self::Sealed(t) | Self::Incoming(t) | Self::Arrived(t) => Some(t),
            Self::Owner | Self::Ended => None,
        }
    }
}

/// A guest's whole run state. Only its [`Authority`](crate::Authority) changes it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct State {
    /// The epoch of the last accepted change.
    pub epoch: Epoch,
    /// The live holds, oldest first. A busy guest has hundreds, which its copies share.
    pub holds: Vec<Arc<Hold>>,
    /// The epoch that a wake must name.
    pub suspended_at: Option<Epoch>,
    /// How many resets have run.
    pub reboots: u64,
    /// Whether this copy may run.
    pub tenure: Tenure,
    /// How many times the guest has moved.
    pub generation: u64,
    /// The attempt that brought it here.
    pub arrived_by: Option<AttemptId>,
    /// The attempt whose copy this was, if it ended without having run.
    pub shut_out: Option<AttemptId>,
    /// Time spent with the right to run. It stands still during a handoff, so no hold lapses early.
    pub clock: Duration,
    /// The latest, unless a start or a reboot has followed it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shutdown: Option<Shutdown>,
    /// What a successor must not serve again.
    #[serde(default, skip_serializing_if = "Served::is_empty")]
    pub served: Served,
    /// The first epoch after its last restart. The receipts from before are lost.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restarted_at: Option<Epoch>,
    /// How many recoveries it had had by its last restart, which set its counts to zero.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restarts: Option<u64>,
    /// The recovery that has loaded it, in its engine's words, until that says
    /// [`Order::LetRun`](crate::Order::LetRun). Unlike the engine's holds, this outlasts a daemon.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub loaded_by: Option<String>,
    /// How far ahead of UTC its guest keeps the battery clock, once it has had an offset.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub clock_offset_s: Option<i32>,
}

impl State {
    /// What the gate must admit. This is the only place where running is decided.
    pub fn admission(&self) -> Admission {
        if !self.tenure.has_right() || self.suspended_at.is_some() || self.loaded_by.is_some() {
            return Admission::Closed;
        }
        match self.holds.as_slice() {
            [] => Admission::Open,
            [only] if only.kind == HoldKind::Reboot => Admission::Reset,
            _ => Admission::Closed,
        }
    }

    /// The run state that callers see.
    pub fn run_state(&self) -> RunState {
        let has = |kinds: &[HoldKind]| self.holds.iter().any(|hold| kinds.contains(&hold.kind));
        if has(&[HoldKind::PowerOff, HoldKind::Panic]) {
            RunState::Stopped
        } else if self.suspended_at.is_some() {
            RunState::Suspended
        } else if has(&[HoldKind::Pause, HoldKind::Snapshot, HoldKind::DiskError]) {
            RunState::Paused
        } else {
            RunState::Running
        }
    }

    /// The oldest live hold of a kind.
    pub fn hold_of(&self, kind: HoldKind) -> Option<&Hold> {
        self.holds.iter().map(Arc::as_ref).find(|hold| hold.kind == kind)
    }

    pub(crate) fn hold_mut(&mut self, chosen: impl Fn(&Hold) -> bool) -> Option<&mut Hold> {
        self.holds.iter_mut().find(|hold| chosen(hold)).map(Arc::make_mut)
    }

    pub(crate) fn holds_mut(&mut self) -> impl Iterator<Item = &mut Hold> {
        self.holds.iter_mut().map(Arc::make_mut)
    }

    /// How long until a hold lapses or a shutdown falls due, if one will.
    pub fn next_lapse(&self) -> Option<Duration> {
        let first =
            self.holds.iter().filter_map(|hold| hold.until).chain(self.shutdown_timer()).min()?;
        self.tenure.has_right().then(|| first.saturating_sub(self.clock))
    }
}
