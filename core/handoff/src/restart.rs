//! Who must be asked before a guest restarts, how an order starts it only once, and which saved
//! memory it may resume from.

use serde::{Deserialize, Serialize};

use crate::fence::Boot;
use crate::{Era, Mark, Side, Word};

/// The hosts that may have a lost guest. Each must say that it does not, or be off.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Suspects {
    /// Those on which the ledger had it, or has had it started.
    Recorded,
    /// Also those whose guests the ledger has not learned in this era.
    RecordedOrUnheard,
    All,
}

impl Suspects {
    /// In the era `seen_in`, the guest lived where the ledger had it. It `was_sighted` if a call in
    /// that era found it there with the right to run.
    pub fn of(seen_in: Option<Era>, was_sighted: bool, era: Era) -> Self {
        match seen_in == Some(era) {
            true if was_sighted => Self::Recorded,
            true => Self::RecordedOrUnheard,
            false => Self::All,
        }
    }
}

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
    pub side: Side,
    /// Its move is the guest's last, and was recorded in this era.
    pub is_of_this_era: bool,
    /// No start has been ordered since that move.
    pub is_unused: bool,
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
        self.is_of_this_era && self.is_unused && self.is_marked && self.peer.is_some_and(never_ran)
    }
}
