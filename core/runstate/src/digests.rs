//! What is left of receipts that have left the window: enough to tell that they existed.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Epoch;

/// How many windows of receipts a guest still recognises. Each takes up to 256 KiB. Behind them it
/// has room for as many windows of lasting keys.
pub const DIGESTED_WINDOWS: usize = 64;

/// How long a lasting key is recognised at least, however many follow it.
pub(crate) const LASTS_FOR: Duration = Duration::from_secs(12 * 3600);

/// A new key is taken for an old one once in 2^41 commands at most, and is then refused.
pub(crate) type Digest = [u8; 8];

/// Digests, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct Sorted(#[serde(with = "serde_bytes")] Vec<u8>);

impl Sorted {
    pub fn new(in_order: impl Iterator<Item = Digest>) -> Self {
        Self(in_order.flatten().collect())
    }

    fn len(&self) -> usize {
        self.0.len() / size_of::<Digest>()
    }

    fn has(&self, digest: Digest) -> bool {
        let number = |digest: &Digest| u64::from_be_bytes(*digest);
        self.0.as_chunks().0.binary_search_by_key(&number(&digest), number).is_ok()
    }

    fn merge(&mut self, other: Self) {
        self.0.reserve_exact(other.0.len());
        self.0.extend(other.0);
        self.0.as_chunks_mut().0.sort_by_key(|digest: &Digest| u64::from_be_bytes(*digest));
    }
}

/// The keys of one window of the log. It never changes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Run {
    /// The position after its last entry.
    pub end: u64,
    /// The epoch of its last entry.
    pub epoch: Epoch,
    pub sorted: Sorted,
    /// Those of them that outlive the run.
    #[serde(default)]
    pub lasting: Sorted,
}

/// The lasting keys of runs that are gone.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Remnant {
    sorted: Sorted,
    /// On the guest's clock. A copy that is still arriving has none.
    until: Option<Duration>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Digests {
    /// Oldest first.
    pub runs: VecDeque<Run>,
    /// Oldest first.
    pub remnants: VecDeque<Remnant>,
    /// The epoch of the newest entry of which nothing may be left.
    pub oblivion: Option<Epoch>,
}

impl Digests {
    pub fn has(&self, digest: Digest) -> bool {
        self.runs.iter().any(|run| run.sorted.has(digest))
            || self.remnants.iter().any(|remnant| remnant.sorted.has(digest))
    }

    /// The runs do not count, since time alone would never make room in them.
    pub fn has_room(&self, window: usize) -> bool {
        let kept: usize = self.remnants.iter().map(|remnant| remnant.sorted.len()).sum();
        kept < DIGESTED_WINDOWS * window
    }

    /// Does nothing if it has that run.
    pub fn add(&mut self, run: Run, window: usize) {
        if self.runs.back().is_none_or(|last| last.end < run.end) {
            self.runs.push_back(run);
        }
        if self.runs.len() > DIGESTED_WINDOWS
            && let Some(Run { epoch, lasting, .. }) = self.runs.pop_front()
        {
            self.oblivion = self.oblivion.max(Some(epoch));
            match self.remnants.back_mut() {
                _ if lasting.len() == 0 => {}
                // Every command searches each remnant, so there must be few.
                Some(last) if last.sorted.len() < window => {
                    last.sorted.merge(lasting);
                    last.until = None;
                }
                _ => self.remnants.push_back(Remnant { sorted: lasting, until: None }),
            }
        }
    }

    pub fn advance(&mut self, now: Duration) {
        for new in self.remnants.iter_mut().rev().take_while(|remnant| remnant.until.is_none()) {
            new.until = Some(now.saturating_add(LASTS_FOR));
        }
        while self.remnants.front().is_some_and(|oldest| oldest.until <= Some(now)) {
            self.remnants.pop_front();
        }
    }
}
