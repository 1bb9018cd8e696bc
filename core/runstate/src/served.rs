//! The requests that a guest has served. Unlike its receipts, this is small enough to be copied.
//!
//! Its sieves refuse ever more new ids as they fill, so they count only where an
//! [archive](crate::Archive) is missing.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::digests::LASTS_FOR;
use crate::sieve::Sieve;

/// In a copy.
const BYTES_PER_DIGEST: usize = 20;
/// In a final pause.
const MOST_SIFTED_AT_ONCE: usize = 2048;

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
    /// How many that list has ever taken.
    pushed: u64,
    /// Those of which the process has exact digests too. There are few, since each is filled for as
    /// long as it is then kept.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    older: Vec<Sieve>,
    /// Those of earlier processes whose archives were missing. These are at most two.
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
        self.pushed += 1;
        while self.latest.len() > kind.listed()
            && let Some(oldest) = self.latest.pop_front()
        {
            self.sift(oldest, kind, now);
        }
    }

    fn sift(&mut self, digest: u64, kind: Kind, now: Duration) {
        let Some(bytes) = kind.sieve_bytes() else { return };
        let open = self.older.pop_if(|it| it.until >= now.saturating_add(LASTS_FOR));
        let new = || Sieve::new(bytes, now.saturating_add(2 * LASTS_FOR));
        self.older.push_mut(open.unwrap_or_else(new)).add(digest);
    }

    fn unlisted(&self) -> u64 {
        self.pushed.saturating_sub(self.latest.len() as u64)
    }

    fn has_older(&self, now: Duration) -> bool {
        self.older.iter().any(|it| it.until > now)
    }

    /// Whether its list has all that came after the first so many.
    fn lists_all_after(&self, archived: Option<u64>) -> bool {
        archived.is_some_and(|it| it.saturating_add(self.latest.len() as u64) >= self.pushed)
    }
}

/// Only those that end in one stretch are merged, or the oldest digests would never go.
fn inherit(sieves: &mut Vec<Sieve>, mut sieve: Sieve, now: Duration) {
    sieve.until = sieve.until.min(now.saturating_add(LASTS_FOR));
    let stretch = |it: &Sieve| it.until.as_secs() / LASTS_FOR.as_secs();
    let own = stretch(&sieve);
    let merged = sieves.extract_if(.., |it| stretch(it) == own).fold(sieve, Sieve::union);
    sieves.push(merged);
    sieves.retain(|it| it.until > now);
}

/// How many requests of each kind a process had served at some time. That of a later time is greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tally(pub(crate) [u64; Kind::ALL.len()]);

/// Digests of requests.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct Served {
    kinds: Box<[Log; Kind::ALL.len()]>,
    /// How many earlier guests of its name have passed theirs on.
    namesakes: u32,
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

    pub(crate) fn tally(&self) -> Tally {
        Tally(self.kinds.each_ref().map(|log| log.pushed))
    }

    /// Each with the number of its digests that an archive with this `tally` has.
    fn logs(&self, tally: Option<Tally>) -> impl Iterator<Item = (&Log, Kind, Option<u64>)> {
        let logs = self.kinds.iter().zip(Kind::ALL);
        logs.map(move |(log, kind)| (log, kind, tally.map(|it| it.0[kind as usize])))
    }

    /// Whether an archive with this `tally` must grow, to stay ahead of what leaves the lists.
    pub fn is_ahead_of(&self, tally: Option<Tally>, now: Duration) -> bool {
        self.logs(tally).any(|(log, kind, archived)| {
            log.has_older(now)
                && archived.is_none_or(|it| log.pushed >= it + kind.listed() as u64 / 4)
        })
    }

    /// Whether an archive with this `tally` has all that the lists lack.
    pub fn is_within(&self, tally: Option<Tally>) -> bool {
        self.logs(tally)
            .all(|(log, _, archived)| log.older.is_empty() || log.lists_all_after(archived))
    }

    /// Takes over what is older than an earlier process's [latest](Self::latest), whose archive had
    /// this `tally`.
    pub(crate) fn inherit_older(&mut self, earlier: &Self, tally: Option<Tally>, now: Duration) {
        self.namesakes = earlier.namesakes.max(self.namesakes);
        for (log, (theirs, kind, archived)) in self.kinds.iter_mut().zip(earlier.logs(tally)) {
            if kind.sieve_bytes().is_none() {
                log.pushed += theirs.unlisted();
            }
            theirs.inherited.iter().for_each(|it| inherit(&mut log.inherited, it.clone(), now));
            let is_exact = theirs.lists_all_after(archived);
            let sieves = if is_exact { &mut log.older } else { &mut log.inherited };
            theirs.older.iter().for_each(|it| inherit(sieves, it.clone(), now));
        }
    }

    /// For digests that the process has, and whose kinds are not known.
    pub(crate) fn add_older_of_any_kind(
        &mut self,
        mut digests: impl Iterator<Item = u64>,
        now: Duration,
    ) {
        for digest in digests.by_ref().take(MOST_SIFTED_AT_ONCE) {
            self.kinds
                .iter_mut()
                .zip(Kind::ALL)
                .for_each(|(log, kind)| log.sift(digest, kind, now));
        }
        if digests.next().is_some() {
            self.fill(|log| &mut log.older, now.saturating_add(LASTS_FOR), now);
        }
    }

    /// For when the inherited sieves are gone.
    pub(crate) fn inherit_anything(&mut self, until: Duration, now: Duration) {
        self.fill(|log| &mut log.inherited, until, now);
    }

    fn fill(&mut self, sieves: fn(&mut Log) -> &mut Vec<Sieve>, until: Duration, now: Duration) {
        for (log, kind) in self.kinds.iter_mut().zip(Kind::ALL) {
            let Some(bytes) = kind.sieve_bytes() else { continue };
            inherit(sieves(log), Sieve::full(bytes, until), now);
        }
    }

    /// When the last of the inherited sieves ends.
    pub(crate) fn inherited_until(&self) -> Option<Duration> {
        self.kinds.iter().flat_map(|log| &log.inherited).map(|it| it.until).max()
    }

    pub(crate) fn may_have_inherited(&self, digest: u64, kind: Kind, now: Duration) -> bool {
        let mut sieves = self.kinds[kind as usize].inherited.iter();
        sieves.any(|it| it.until > now && it.may_have(digest))
    }

    /// Whether the digest may have left its list.
    pub(crate) fn may_have_dropped(&self, digest: u64, kind: Kind) -> bool {
        let log = &self.kinds[kind as usize];
        match kind.sieve_bytes() {
            Some(_) => log.sieves().any(|it| it.may_have(digest)),
            None => log.unlisted() > 0,
        }
    }

    /// Whether it has served more under automatic ids than it lists.
    pub(crate) fn lacks_automatic(&self) -> bool {
        let logs = [Kind::DrasticAutomatic, Kind::Other].map(|kind| &self.kinds[kind as usize]);
        logs.iter().any(|log| log.unlisted() > 0)
    }

    /// Takes over an earlier guest's [latest](Self::latest).
    pub(crate) fn follow_namesake(&mut self, earlier: &Self, now: Duration) {
        self.namesakes = earlier.namesakes.saturating_add(1);
        for (log, (theirs, kind, _)) in self.kinds.iter_mut().zip(earlier.logs(None)) {
            if kind.sieve_bytes().is_some() {
                theirs.latest.iter().for_each(|digest| log.sift(*digest, kind, now));
            } else {
                log.latest.extend(&theirs.latest);
                log.pushed += theirs.latest.len() as u64;
            }
        }
    }

    /// Of several guests of one name, the last has the most.
    pub fn namesakes(&self) -> u32 {
        self.namesakes
    }
}

/// How one [`Served`] differs from an earlier one with the same sieves, by the places of its kinds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ServedPatch(Vec<(usize, LogPatch)>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct LogPatch {
    /// So many have left the front of its list.
    dropped: usize,
    added: Vec<u64>,
    pushed: u64,
    /// Of the sieve that is being filled.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    digits: Vec<(usize, char)>,
}

impl Served {
    /// It misses any other change, so try it.
    pub(crate) fn patch_from(&self, old: &Self) -> ServedPatch {
        let patch = |new: &Log, old: &Log| {
            let goes_on = |at: &usize| {
                old.latest.range(at..).eq(new.latest.iter().take(old.latest.len() - at))
            };
            let dropped = (0..old.latest.len()).find(goes_on).unwrap_or(old.latest.len());
            let added = new.latest.iter().skip(old.latest.len() - dropped).copied().collect();
            let open = new.older.last().zip(old.older.last());
            let digits = open.map(|(new, old)| new.changes_from(old)).unwrap_or_default();
            LogPatch { dropped, added, pushed: new.pushed, digits }
        };
        let logs = self.kinds.iter().zip(old.kinds.iter()).enumerate();
        let changed = logs.filter(|(_, (new, old))| new != old);
        ServedPatch(changed.map(|(kind, (new, old))| (kind, patch(new, old))).collect())
    }

    pub(crate) fn patched(&self, patch: &ServedPatch) -> Option<Self> {
        let mut new = self.clone();
        for (kind, LogPatch { dropped, added, pushed, digits }) in &patch.0 {
            let log = new.kinds.get_mut(*kind).filter(|it| *dropped <= it.latest.len())?;
            log.latest.drain(..dropped);
            log.latest.extend(added);
            log.pushed = *pushed;
            digits.iter().try_for_each(|(at, digit)| log.older.last_mut()?.set(*at, *digit))?;
        }
        Some(new)
    }
}
