//! What a power switch's answer proves, and when its host may take guests again.
//!
//! A controller reads a host's [`Fence`], applies one method, and writes it back by compare-and-swap.
//! `journal/fencing-rules.md` has the order of the steps.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::Era;

stillpoint_runstate::opaque_id! {
    /// Names one run of a host's daemon, and so lies within one boot of its machine.
    Boot
}

/// What the agent's `status` said, of a machine whose identity was checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Status {
    On,
    Off,
    Unknown,
}

/// How the agent's `off` ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Ending {
    Confirmed,
    /// It failed or was killed. The switch may still act.
    Failed,
    /// It has been dead for longer than a switch holds a command.
    Lapsed,
}

/// What speaks for and against a cut. Gather it after the [`Question`]. Asking needs none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grounds {
    pub is_allowed: bool,
    /// The host answers somebody or is being patched, or an outage, a partition or a budget forbids it.
    pub is_guarded: bool,
}

/// Ties a call to the host as it was before the agent began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Question {
    era: Era,
    returns: u64,
}

/// The ledger's record of one host's power. `C` names a run of a controller, which makes one cut of
/// a host at a time.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fence<C: Ord> {
    boot: Boot,
    /// Counts changes of `boot`, which a late heartbeat can turn back.
    returns: u64,
    is_off: bool,
    /// When the host was last heard, or found off.
    era: Era,
    /// Whose `off` may yet reach the switch.
    cuts: BTreeSet<C>,
}

impl<C: Ord> Fence<C> {
    pub fn new(boot: Boot, era: Era) -> Self {
        Self { boot, returns: 0, is_off: false, era, cuts: BTreeSet::new() }
    }

    /// The host has reported in this era, and its guests are recorded.
    pub fn hear(&mut self, boot: Boot, era: Era) {
        if (boot, era) != (self.boot, self.era) {
            (self.boot, self.era, self.is_off) = (boot, era, false);
            self.returns += 1;
        }
    }

    /// Takes back an "off", and voids the questions under way.
    pub fn doubt(&mut self) {
        self.is_off = false;
        self.returns += 1;
    }

    pub fn question(&self, era: Era) -> Question {
        Question { era, returns: self.returns }
    }

    /// Lets this controller send `off`, if it returns true and once that is recorded.
    pub fn begin_cut(&mut self, by: C, question: Question, grounds: Grounds, era: Era) -> bool {
        let is_wanted = grounds.is_allowed && !grounds.is_guarded;
        is_wanted && question == self.question(era) && self.cuts.insert(by)
    }

    pub fn end_cut(&mut self, by: &C, ending: Ending) {
        if ending != Ending::Failed {
            self.cuts.remove(by);
        }
    }

    /// In a new era, each controller says whether it has a cut that has not ended.
    pub fn restate_cut(&mut self, by: C, is_open: bool) {
        match is_open {
            true => self.cuts.insert(by),
            false => self.cuts.remove(&by),
        };
    }

    /// An answer says nothing of a host that has returned since the question.
    pub fn answer(&mut self, question: Question, status: Status, era: Era) {
        if status == Status::Off && question == self.question(era) {
            (self.is_off, self.era) = (true, era);
        }
    }

    /// Whether every process that the host was given has ended. The other end of its move may then
    /// be told that it has [no trace](crate::Mark::NoTrace).
    pub fn is_off(&self, era: Era) -> bool {
        self.is_off && self.is_known(era)
    }

    /// In whichever era. It is for showing, and proves nothing.
    pub fn was_found_off(&self) -> bool {
        self.is_off
    }

    pub fn open_cuts(&self) -> &BTreeSet<C> {
        &self.cuts
    }

    /// If not, the host may have any guest.
    pub fn is_known(&self, era: Era) -> bool {
        self.era == era
    }

    /// The last that was heard.
    pub fn boot(&self) -> Boot {
        self.boot
    }

    /// It must hold in the transaction that gives the host a guest. `are_cuts_known` says that every
    /// controller has restated its cuts in this era, or has lapsed.
    pub fn keeps_its_power(&self, are_cuts_known: bool) -> bool {
        are_cuts_known && self.cuts.is_empty()
    }
}
