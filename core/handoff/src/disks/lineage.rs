//! Which copy of a guest's disks counts, once an operator has accepted an older one.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Generation {
    /// Rises when an operator accepts an older copy. In one line, names alone say which copy boots.
    pub line: u64,
    pub moves: u32,
}

impl Generation {
    pub(super) fn next(self) -> Self {
        Self { moves: self.moves + 1, ..self }
    }
}

/// The ledger's record of a guest's disks. No move writes it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lineage<H: Ord> {
    line: u64,
    /// The last line that was offered to a host, which may never have taken it.
    offered: u64,
    /// The ledger has lost no write since that offer, so no line is later.
    is_offer_last: bool,
    /// Hosts that may have a later line.
    awaited: BTreeSet<H>,
    /// The earlier offers that may be the latest line.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    earlier: BTreeSet<u64>,
    /// More than one acceptance has been heard of.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_several: bool,
}

impl<H: Ord> Lineage<H> {
    /// An operator accepts this host's copy. Record that before the host is told its new line.
    ///
    /// The wall `clock` keeps it apart from a line that the ledger has lost, whose host is silent.
    pub fn offer(&mut self, host: H, clock: u64) -> u64 {
        self.awaited.insert(host);
        self.earlier.insert(self.offered);
        self.earlier.retain(|it| *it >= self.line.max(1));
        self.offered = clock.max(self.offered.max(self.line) + 1);
        self.is_offer_last = true;
        self.offered
    }

    /// The ledger may have lost writes.
    pub fn doubt(&mut self, hosts: impl IntoIterator<Item = H>) {
        self.awaited.extend(hosts);
        self.is_offer_last = false;
    }

    /// Other hosts remember this offer, which the ledger may have lost. Its host may have taken it.
    pub fn recall(&mut self, host: H, line: u64) {
        if line > self.line && line != self.offered && !self.earlier.contains(&line) {
            self.awaited.insert(host);
            self.is_offer_last &= line < self.offered;
        }
    }

    /// A host has told its [line](super::Folder::line), and refuses every earlier offer from now on.
    pub fn hear(&mut self, host: &H, line: u64) {
        self.awaited.remove(host);
        self.learn(line);
        if self.is_offer_last && line == self.offered {
            self.awaited.clear();
        }
    }

    /// Some host has had this line, by a word that may be old.
    pub fn learn(&mut self, line: u64) {
        self.has_several |= line != self.line && line.min(self.line) > 0;
        self.line = self.line.max(line);
    }

    pub fn learn_from(&mut self, other: &Self) {
        self.learn(other.line);
        self.has_several |= other.has_several;
    }

    /// Whether only a clock says which acceptance came last, since this ledger did not offer the
    /// highest line. One more acceptance settles that.
    pub fn is_contested(&self) -> bool {
        self.has_several && self.line != self.offered && !self.earlier.contains(&self.line)
    }

    pub fn line(&self) -> u64 {
        self.line
    }

    pub fn awaited(&self) -> impl Iterator<Item = &H> {
        self.awaited.iter()
    }

    /// Whether a copy of this generation may start or move.
    pub fn allows(&self, generation: Generation) -> bool {
        self.awaited.is_empty() && !self.is_contested() && generation.line == self.line
    }
}
