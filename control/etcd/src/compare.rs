//! Finds members that hold different stores.
//!
//! Raft cannot take back what a member has applied. If the others are restored from older copies and
//! outvote it, it goes on serving its own past as if it were theirs. Two members of one store give
//! revisions that never fall from one read to the next, and the same hash for the same revision.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::timeout;

use crate::connection::Connection;
use crate::layout::marks;
use crate::proto::*;

const READ_TIME: Duration = Duration::from_secs(1);
const HASH_TIME: Duration = Duration::from_secs(10);

/// A member takes no write while it hashes its whole store: about a second for 600,000 keys.
pub const LARGEST_HASHED_WHOLE: u64 = 16 << 20;

#[derive(Clone, Copy)]
pub enum Depth<'a> {
    Revisions,
    /// Of a small store, everything. Of a large one, only the doubts' marks and these keys. They are
    /// written after any restore, and a member that is ahead skips those writes.
    Hashes(&'a [Vec<u8>]),
}

/// How many of the others were shown to hold another store than this member, and how many that
/// answered were not.
#[derive(Clone, Copy, Default)]
pub struct Tally {
    pub against: usize,
    pub with: usize,
    /// Of the latter, those that were shown to hold the same store. A missing hash shows nothing.
    pub matching: usize,
}

impl Tally {
    /// In a tie, nobody can say which store is the ledger.
    pub fn is_outvoted(self) -> bool {
        self.against > self.with
    }
}

/// One for each connection, or `None` if it did not answer. A difference counts only if a second
/// look finds it too.
pub async fn tally(members: &[&Connection], depth: Depth<'_>) -> Vec<Option<Tally>> {
    let first = look(members, depth).await;
    if first.iter().flatten().all(|tally| tally.against == 0) {
        return first;
    }
    let milder = |(first, second): (Option<Tally>, Option<Tally>)| {
        Some(std::cmp::min_by_key(first?, second?, |it| (it.against, Reverse(it.matching))))
    };
    first.into_iter().zip(look(members, depth).await).map(milder).collect()
}

struct Sample {
    cluster_id: u64,
    member_id: u64,
    /// Every member's `earlier` revision was read before any member's `later` one.
    earlier: u64,
    later: u64,
    hash: Option<StoreHash>,
}

impl Sample {
    fn differs_from(&self, other: &Self) -> bool {
        // Hashes cover the history since the last compaction, which may fall between two of them.
        let hashes = self.hash.as_ref().zip(other.hash.as_ref());
        self.cluster_id != other.cluster_id
            || self.earlier > other.later
            || other.earlier > self.later
            || hashes.is_some_and(|(a, b)| a.compact_revision == b.compact_revision && a != b)
    }

    fn matches(&self, other: &Self) -> bool {
        self.hash.is_some() && self.hash == other.hash && !self.differs_from(other)
    }

    fn tally(&self, samples: &[Option<Self>]) -> Tally {
        // A member that is known by two URLs counts once.
        let id = |sample: &Self| (sample.cluster_id, sample.member_id);
        let mut others: HashMap<_, _> = samples.iter().flatten().map(|it| (id(it), it)).collect();
        others.remove(&id(self));
        let others = || others.values();
        let against = others().filter(|other| self.differs_from(other)).count();
        let matching = others().filter(|other| self.matches(other)).count();
        Tally { against, with: others().count() - against, matching }
    }
}

async fn look(members: &[&Connection], depth: Depth<'_>) -> Vec<Option<Tally>> {
    let earlier = join_all(members.iter().map(|member| read(member))).await;
    let mut samples = join_all(members.iter().zip(earlier).map(|(member, earlier)| async {
        let (earlier, later) = (earlier?.revision, read(member).await?);
        let Header { cluster_id, member_id, revision: later, .. } = later;
        Some(Sample { cluster_id, member_id, earlier, later, hash: None })
    }))
    .await;
    // An outvoted member's revision may be one that the others have compacted.
    let credible = samples.iter().flatten().filter(|sample| !sample.tally(&samples).is_outvoted());
    if let Some(revision) = credible.map(|sample| sample.later).min()
        && let Depth::Hashes(keys) = depth
        && samples.iter().flatten().count() > 1
    {
        // A member that does not tell its size must not get all the others a shallow look.
        let answering = members.iter().zip(&samples).filter(|(_, sample)| sample.is_some());
        let sizes = join_all(answering.map(|(it, _)| store_bytes(it))).await;
        let is_small = match sizes.into_iter().flatten().max() {
            Some(largest) => largest <= LARGEST_HASHED_WHOLE,
            None => return vec![None; members.len()],
        };
        join_all(members.iter().zip(&mut samples).map(|(member, sample)| async move {
            let Some(sample) = sample else { return };
            let hash = async {
                match is_small {
                    true => member.call(HashStore { revision }).await,
                    false => hash_keys(member, keys, revision).await,
                }
            };
            sample.hash = timeout(HASH_TIME, hash).await.ok().and_then(Result::ok);
        }))
        .await;
    }
    samples.iter().map(|sample| Some(sample.as_ref()?.tally(&samples))).collect()
}

pub async fn is_small(member: &Connection) -> bool {
    store_bytes(member).await.is_some_and(|bytes| bytes <= LARGEST_HASHED_WHOLE)
}

async fn store_bytes(member: &Connection) -> Option<u64> {
    Some(timeout(HASH_TIME, member.call(Status {})).await.ok()?.ok()?.store_bytes)
}

async fn hash_keys(
    member: &Connection,
    keys: &[Vec<u8>],
    revision: u64,
) -> tonic::Result<StoreHash> {
    let singles = keys.iter().map(|key| Range { key: key.clone(), ..Range::default() });
    let reads = singles.chain([marks()]).map(|range| Operation::range(Range { revision, ..range }));
    let (reply, mut hasher) = (member.call(Txn::of(reads.collect())).await?, DefaultHasher::new());
    for stored in reply.responses.iter().flat_map(|response| &response.range.kvs) {
        (&stored.key, &stored.value, stored.mod_revision, stored.version).hash(&mut hasher);
    }
    Ok(StoreHash { hash: hasher.finish() as u32, compact_revision: 0 })
}

async fn read(member: &Connection) -> Option<Header> {
    Some(timeout(READ_TIME, member.call(linearizable_read())).await.ok()?.ok()?.header)
}
