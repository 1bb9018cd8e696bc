//! Pinned guests that stay on their host, shut down, while a rollout patches it.

use serde::{Deserialize, Serialize};
use stillpoint_handoff::GuestId;
use stillpoint_runstate::Epoch;

/// How far a stay has got. It never goes back, but a guest can get a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StayStage {
    /// The guest may be shut down.
    Stopping,
    /// It is off, and its host refuses to start it.
    Locked,
    /// It is to be started, if the rollout's shutdown is still its latest.
    Ending,
    /// Nothing is owed. The record only remembers how it went.
    Over,
}

/// What a host reads of a stay, in its own entry.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
pub struct StayTerms {
    pub guest: GuestId,
    pub id: u64,
    pub stage: StayStage,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum StayOrder {
    Look,
    /// Only if the host's disk has the stay of this id, and the guest runs freely.
    ShutDown(u64),
    /// Undoes a rollout's shutdown, if that is the guest's latest.
    Start,
}

/// How a guest stands afterwards. A stamp is that of a rollout's shutdown, and never its owner's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StayReport {
    Running,
    /// Why no rollout may shut it down, or reboot its host under it.
    Blocked(String),
    /// It has yet to obey a shutdown, or other hosts have yet to store that it is off.
    Stopping(Option<Epoch>),
    Off(Option<Epoch>),
    /// It has outlasted a rollout's shutdown.
    Ignoring(Epoch),
    /// A caller has called that off, or started it since.
    Roused,
}
