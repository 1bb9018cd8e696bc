//! What is left of receipts that have left the window: enough to tell that they existed.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Epoch;
use crate::archive::Record;

/// How many windows of receipts a guest still recognises. Each takes up to 256 KiB. Behind them it
/// has room for as many windows of lasting keys.
pub const DIGESTED_WINDOWS: usize = 64;

/// How long a lasting key is recognised at least, however many follow it.
pub(crate) const LASTS_FOR: Duration = Duration::from_secs(12 * 3600);

/// Inherited digests that end within one such stretch share a remnant.
const STRETCH_SECS: u64 = 600;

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

    pub fn all(&self) -> &[Digest] {
        self.0.as_chunks().0
    }

    fn len(&self) -> usize {
        self.all().len()
    }

    fn has(&self, digest: Digest) -> bool {
        let number = |digest: &Digest| u64::from_be_bytes(*digest);
        self.all().binary_search_by_key(&number(&digest), number).is_ok()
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

/// The lasting keys of runs that are gone, or of an earlier process.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Remnant {
    pub sorted: Sorted,
    /// On the guest's clock. A copy that is still arriving has none.
    pub until: Option<Duration>,
    /// Release 0.5.0 drops this, and then only refuses more.
    #[serde(default)]
    pub is_inherited: bool,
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
            || self.own_remnants().any(|remnant| remnant.sorted.has(digest))
    }

    pub fn has_inherited(&self, digest: Digest) -> bool {
        self.remnants.iter().any(|remnant| remnant.is_inherited && remnant.sorted.has(digest))
    }

    fn own_remnants(&self) -> impl Iterator<Item = &Remnant> {
        self.remnants.iter().filter(|remnant| !remnant.is_inherited)
    }

    /// Each keeps the time that it has, or a guest that often restarts would keep them all.
    pub fn inherit<'a>(&mut self, records: impl Iterator<Item = Record<'a>>, now: Duration) {
        let mut by_end = BTreeMap::<_, Vec<Digest>>::new();
        for Record { until, digests, .. } in records {
            let until = until.unwrap_or(now.saturating_add(LASTS_FOR + Duration::from_secs(1)));
            if until > now && !digests.is_empty() {
                by_end.entry(until.as_secs().div_ceil(STRETCH_SECS)).or_default().extend(digests);
            }
        }
        for (stretches, mut digests) in by_end.into_iter().rev() {
            digests.sort_unstable();
            digests.dedup();
            let until = Some(Duration::from_secs(stretches.saturating_mul(STRETCH_SECS)));
            let sorted = Sorted::new(digests.into_iter());
            self.remnants.push_front(Remnant { sorted, until, is_inherited: true });
        }
    }

    /// The runs do not count, since time alone would never make room in them.
    pub fn has_room(&self, window: usize) -> bool {
        let kept: usize = self.own_remnants().map(|remnant| remnant.sorted.len()).sum();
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
                Some(last) if last.sorted.len() < window && !last.is_inherited => {
                    last.sorted.merge(lasting);
                    last.until = None;
                }
                _ => self.remnants.push_back(Remnant {
                    sorted: lasting,
                    until: None,
                    is_inherited: false,
                }),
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
