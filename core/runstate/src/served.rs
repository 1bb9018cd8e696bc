//! The requests that a guest has served. Unlike its receipts, this is small enough to be copied.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::digests::LASTS_FOR;
use crate::sieve::Sieve;

/// In a copy.
const BYTES_PER_DIGEST: usize = 20;

/// No flood of one kind pushes out another.
#[derive(Clone, Copy)]
pub(crate) enum Kind {
    /// Reboots, suspends, shutdowns and starts under ids that their callers chose, and may repeat
    /// much later.
    Drastic,
    /// The same under automatic ids.
    DrasticAutomatic,
    /// Pauses and renewals under ids that their callers chose.
    Chosen,
    Snapshot,
    Other,
}

impl Kind {
    const ALL: [Self; 5] =
        [Self::Drastic, Self::DrasticAutomatic, Self::Chosen, Self::Snapshot, Self::Other];

    fn listed(self) -> usize {
        if matches!(self, Self::Chosen) { 256 } else { 32 }
    }

    /// None if nobody repeats such a request after many others.
    fn sieve_bytes(self) -> Option<usize> {
        match self {
            Self::Drastic => Some(2 << 10),
            Self::Snapshot => Some(4 << 10),
            Self::Chosen => Some(8 << 10),
            Self::DrasticAutomatic | Self::Other => None,
        }
    }
}

/// The digests of one kind.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default)]
struct Log {
    /// Oldest first.
    #[serde(skip_serializing_if = "VecDeque::is_empty")]
    latest: VecDeque<u64>,
    /// Those that have left that list. There are at most two, since each is filled for as long as
    /// it is then kept.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    older: Vec<Sieve>,
    /// The same of earlier processes, whose receipts are lost. These too are at most two.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    inherited: Vec<Sieve>,
}

impl Log {
    fn sieves(&self) -> impl Iterator<Item = &Sieve> {
        self.older.iter().chain(&self.inherited)
    }

    fn push(&mut self, digest: u64, kind: Kind, now: Duration) {
        self.older.retain(|it| it.until > now);
        self.inherited.retain(|it| it.until > now);
        self.latest.push_back(digest);
        self.shorten_to(kind.listed(), kind, now);
    }

    /// Only those that end in one stretch are merged, or the oldest digests would never go.
    fn inherit(&mut self, mut sieve: Sieve, now: Duration) {
        sieve.until = sieve.until.min(now.saturating_add(LASTS_FOR));
        let stretch = |it: &Sieve| it.until.as_secs() / LASTS_FOR.as_secs();
        let own = stretch(&sieve);
        let merged =
            self.inherited.extract_if(.., |it| stretch(it) == own).fold(sieve, Sieve::union);
        self.inherited.push(merged);
        self.inherited.retain(|it| it.until > now);
    }

    fn shorten_to(&mut self, listed: usize, kind: Kind, now: Duration) {
        for oldest in self.latest.drain(..self.latest.len().saturating_sub(listed)) {
            let Some(bytes) = kind.sieve_bytes() else { continue };
            let open = self.older.pop_if(|it| it.until >= now.saturating_add(LASTS_FOR));
            let new = || Sieve::new(bytes, now.saturating_add(2 * LASTS_FOR));
            self.older.push_mut(open.unwrap_or_else(new)).add(oldest);
        }
    }
}

/// Digests of requests.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct Served {
    kinds: Box<[Log; Kind::ALL.len()]>,
}

impl Served {
    /// About how much it adds to a copy.
    pub fn bytes(&self) -> usize {
        let sieves = self.kinds.iter().flat_map(Log::sieves).map(Sieve::bytes);
        sieves.chain(self.kinds.iter().map(|it| it.latest.len() * BYTES_PER_DIGEST)).sum()
    }

    /// Release 0.5.0 keeps none.
    pub fn is_empty(&self) -> bool {
        self.bytes() == 0
    }

    pub(crate) fn add(&mut self, digest: u64, kind: Kind, now: Duration) {
        if !self.kinds[kind as usize].latest.contains(&digest) {
            self.add_new(digest, kind, now);
        }
    }

    pub(crate) fn add_new(&mut self, digest: u64, kind: Kind, now: Duration) {
        self.kinds[kind as usize].push(digest, kind, now);
    }

    pub(crate) fn forget_pause(&mut self, digest: u64) {
        for kind in [Kind::Chosen, Kind::Other] {
            self.kinds[kind as usize].latest.retain(|it| *it != digest);
        }
    }

    pub(crate) fn latest_drastic(&self) -> [&VecDeque<u64>; 2] {
        [Kind::Drastic, Kind::DrasticAutomatic].map(|kind| &self.kinds[kind as usize].latest)
    }

    pub(crate) fn latest(&self) -> impl Iterator<Item = (u64, Kind)> {
        let logs = self.kinds.iter().zip(Kind::ALL);
        logs.flat_map(|(log, kind)| log.latest.iter().map(move |it| (*it, kind)))
    }

    /// Takes over what is older than an earlier process's [latest](Self::latest).
    pub(crate) fn inherit_older(&mut self, earlier: &Self, now: Duration) {
        for (log, theirs) in self.kinds.iter_mut().zip(&*earlier.kinds) {
            theirs.sieves().for_each(|sieve| log.inherit(sieve.clone(), now));
        }
    }

    pub(crate) fn may_have_inherited(&self, digest: u64, kind: Kind, now: Duration) -> bool {
        let mut sieves = self.kinds[kind as usize].inherited.iter();
        sieves.any(|it| it.until > now && it.may_have(digest))
    }

    /// Without its lists, which would also bar the daemons' own requests.
    pub(crate) fn sifted(mut self, now: Duration) -> Self {
        for (log, kind) in self.kinds.iter_mut().zip(Kind::ALL) {
            log.shorten_to(0, kind, now);
        }
        self
    }
}
