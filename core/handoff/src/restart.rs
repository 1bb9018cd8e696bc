//! How an order starts a guest only once, and which saved memory it may resume from.

use serde::{Deserialize, Serialize};

use crate::fence::Boot;
use crate::{AttemptId, Mark, Side, Word};

/// Lets one order start a guest on one host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pass {
    pub boot: Boot,
    number: u64,
}

/// A daemon's guard against late and repeated orders to start one guest.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Door(Pass);

impl Door {
    pub fn new(boot: Boot) -> Self {
        Self(Pass { boot, number: 0 })
    }

    /// Voids every earlier pass. Call it before saying that the guest is absent, which a host's first
    /// report in an era says of every guest that it omits.
    pub fn renew(&mut self) -> Pass {
        self.0.number += 1;
        self.0
    }

    /// If this returns true, the guest counts as present from now on.
    pub fn admit(&mut self, pass: Pass) -> bool {
        let is_good = pass == self.0;
        self.0.number += u64::from(is_good);
        is_good
    }
}

/// A file with the guest's memory, as its host tells of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SavedCopy {
    pub attempt: AttemptId,
    pub side: Side,
    /// Its host still has the mark `Saved`. The file alone may be of a save that was overtaken.
    pub is_marked: bool,
    /// What the other host has said in that attempt.
    pub peer: Option<Word>,
}

impl SavedCopy {
    /// Whether the guest has provably never run since.
    pub fn is_latest(self) -> bool {
        let never_ran = |peer: Word| match self.side {
            Side::Source => peer.mark == Mark::Dropped,
            Side::Destination => peer.died_stopped(),
        };
        self.is_marked && self.peer.is_some_and(never_ran)
    }
}
