//! A guest's latest changes of run state, kept for people to read.

use std::collections::VecDeque;
use std::hash::{Hash, Hasher};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Epoch, Hold, HoldKind};

/// How many events a guest keeps. They all travel in the final pause.
pub const HISTORY_LENGTH: usize = 64;

/// One change of run state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// The epoch that the change took.
    pub epoch: Epoch,
    /// When, on [`State::clock`](crate::State::clock).
    pub at: Duration,
    /// What changed.
    pub change: Change,
}

/// What an [`Event`] changed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// A hold was taken.
    Held(HoldName),
    /// Its owner ended a hold. For a reboot's, the reset ran.
    Released(HoldName),
    /// A hold ended without its owner.
    Lapsed(HoldName),
    /// The guest went to sleep.
    Suspended,
    /// The guest was woken.
    Woken,
    /// The guest took over here, coming from the named host.
    MovedFrom(String),
}

/// Enough to recognise a hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldName {
    /// Its stamp.
    pub epoch: Epoch,
    /// Its kind.
    pub kind: HoldKind,
    /// Its owner's name for itself.
    pub holder: String,
}

impl From<&Hold> for HoldName {
    fn from(hold: &Hold) -> Self {
        Self { epoch: hold.epoch, kind: hold.kind, holder: hold.holder.clone() }
    }
}

/// No rule reads it, so authorities that differ only here are equal, and a model checker need not
/// tell them apart.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct History(pub VecDeque<Event>);

impl History {
    pub fn push(&mut self, event: Event) {
        if self.0.len() >= HISTORY_LENGTH {
            self.0.pop_front();
        }
        self.0.push_back(event);
    }
}

impl PartialEq for History {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for History {}

impl Hash for History {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}
