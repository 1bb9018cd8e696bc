//! What is left of receipts that have left the window: enough to tell that they existed.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::Epoch;

/// How many windows of receipts a guest still recognises. Each takes up to 256 KiB.
pub const DIGESTED_WINDOWS: usize = 64;

/// A new key is taken for an old one once in 2^43 commands at most, and is then refused.
pub(crate) type Digest = [u8; 8];

/// The keys of one window of the log. It never changes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Run {
    /// The position after its last entry.
    pub end: u64,
    /// The epoch of its last entry.
    epoch: Epoch,
    /// Digests, in order.
    #[serde(with = "serde_bytes")]
    sorted: Vec<u8>,
}

impl Run {
    pub fn new(end: u64, epoch: Epoch, sorted: impl Iterator<Item = Digest>) -> Self {
        Self { end, epoch, sorted: sorted.flatten().collect() }
    }

    fn has(&self, digest: Digest) -> bool {
        let number = |digest: &Digest| u64::from_be_bytes(*digest);
        self.sorted.as_chunks().0.binary_search_by_key(&number(&digest), number).is_ok()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Digests {
    /// Oldest first.
    pub runs: VecDeque<Run>,
    /// The epoch of the newest entry of which nothing is left.
    pub oblivion: Option<Epoch>,
}

impl Digests {
    pub fn has(&self, digest: Digest) -> bool {
        self.runs.iter().any(|run| run.has(digest))
    }

    /// Does nothing if it has that run.
    pub fn add(&mut self, run: Run) {
        if self.runs.back().is_none_or(|last| last.end < run.end) {
            self.runs.push_back(run);
        }
        if self.runs.len() > DIGESTED_WINDOWS {
            self.oblivion = self.oblivion.max(self.runs.pop_front().map(|oldest| oldest.epoch));
        }
    }
}
