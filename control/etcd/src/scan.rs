//! Reads of keys, a page at a time and all as of one revision.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, stream};
use stillpoint_ledger::{Entry, LedgerError, Parts, Result, Revision, has_checksum, is_intact};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::connection::Connection;
use crate::guard::Guard;
use crate::ledger::RETRY_AFTER;
use crate::proto::{KeyValue, Operation, Range, RangeReply, Txn, TxnReply};
use crate::session::unavailable;

/// Reads that etcd gets at once. More only make it slow to answer anything.
const MAX_READS: usize = 256;

/// A read is tried this often, which outlasts an election.
const READ_TRIES: usize = 6;

/// For every page, etcd walks its index over all that is left of the range. Small pages would make a
/// long range quadratic, so they grow until they hold about [`PAGE_BYTES`].
const FIRST_PAGE_KEYS: u64 = 4096;
const PAGE_BYTES: usize = 16 << 20;
const PAGE_TIME: Duration = Duration::from_secs(20);
const COUNT_TIME: Duration = Duration::from_secs(3);

/// Each can keep one of etcd's cores busy.
const PARTS_AT_ONCE: usize = 3;

pub(crate) struct Reader {
    guard: Arc<Guard>,
    reads: Semaphore,
}

impl Reader {
    pub fn new(guard: Arc<Guard>) -> Arc<Self> {
        Arc::new(Self { guard, reads: Semaphore::new(MAX_READS) })
    }

    pub async fn revision(&self) -> Result<Revision> {
        Ok(self.read(Vec::new()).await?.1.header.revision)
    }

    /// Also returns who has answered.
    async fn read(&self, reads: Vec<Operation>) -> Result<(Arc<Connection>, TxnReply)> {
        let _turn = self.reads.acquire().await;
        let mut tries_left = READ_TRIES;
        loop {
            tries_left -= 1;
            let seat = self.guard.session.choose().await?;
            match self.guard.send(&seat, Txn::of(reads.clone())).await {
                Err(LedgerError::Unavailable(_)) if tries_left > 0 => sleep(RETRY_AFTER).await,
                outcome => return Ok((seat.connection, outcome?)),
            }
        }
    }

    fn sound_member(&self) -> Option<Arc<Connection>> {
        let mut members = self.guard.session.voters().into_iter().map(|(member, _)| member);
        members.find(|member| !member.has_rot.load(Relaxed))
    }

    /// From a member that has shown no rot, if there is one. It fixes the range's revision.
    async fn page(&self, range: &mut Range) -> Result<(Arc<Connection>, RangeReply)> {
        let (member, mut reply) = self.read(vec![Operation::range(range.clone())]).await?;
        if range.revision == 0 {
            range.revision = reply.header.revision;
        }
        let Some(other) = member.has_rot.load(Relaxed).then(|| self.sound_member()).flatten()
        else {
            return Ok((member, reply.responses.pop().unwrap_or_default().range));
        };
        let page = timeout(PAGE_TIME, self.guard.read_from(&other, range.clone())).await;
        let page =
            page.map_err(|_| unavailable(format!("{}: it has gone silent", other.url)))??;
        Ok((other, page.ok_or(LedgerError::Reincarnated)?))
    }

    /// The whole read fails, since a key that has rotted is also missing from where it belongs.
    fn note_rot(&self, member: &Connection, key: &str, flaw: &str) -> LedgerError {
        let finding = format!("{}: its copy of {key} {flaw}", member.url);
        if !member.has_rot.swap(true, Relaxed) {
            tracing::error!("{finding}");
        }
        if self.sound_member().is_some() {
            return unavailable(finding);
        }
        // Their damaged values may have been written again since, so each gets another turn.
        let voters = self.guard.session.voters();
        let others = voters.iter().filter(|(other, _)| other.url != member.url);
        others.for_each(|(other, _)| other.has_rot.store(false, Relaxed));
        LedgerError::Damaged(key.into())
    }

    /// What the other members have in the range, as they answer.
    fn second_opinions(
        &self,
        member: &Connection,
        range: Range,
        patience: Duration,
    ) -> FuturesUnordered<impl Future<Output = Option<RangeReply>>> {
        let voters = self.guard.session.voters().into_iter().map(|(other, _)| other);
        let ask = |other: Arc<Connection>| {
            let range = range.clone();
            async move { timeout(patience, self.guard.read_from(&other, range)).await.ok()?.ok()? }
        };
        voters.filter(|other| other.url != member.url).map(ask).collect()
    }

    /// Release 0.4.0 wrote no checksums, so another member must have the same values.
    async fn confirm(&self, member: &Connection, range: &Range, page: &RangeReply) -> Result<()> {
        let bare = Vec::from_iter(page.kvs.iter().filter(|it| !has_checksum(&it.value)));
        let (Some(first), Some(last)) = (bare.first(), bare.last()) else { return Ok(()) };
        let (key, range_end) = (first.key.clone(), [&last.key, &b"\0"[..]].concat());
        let span = Range { key, range_end, limit: 0, ..range.clone() };
        let (mut answers, mut disputed) =
            (self.second_opinions(member, span, PAGE_TIME), Vec::new());
        while let Some(answer) = answers.next().await {
            let Some(theirs) = answer else { continue };
            let is_disputed = |own: &&KeyValue| {
                let place = theirs.kvs.binary_search_by(|it| it.key.cmp(&own.key));
                !place.is_ok_and(|place| theirs.kvs[place].value == own.value)
            };
            let Some(own) = bare.iter().copied().find(is_disputed) else { return Ok(()) };
            let key = String::from_utf8_lossy(&own.key);
            if disputed.contains(&key) {
                return Err(self.note_rot(member, &key, "differs from those of two other members"));
            }
            disputed.push(key);
        }
        disputed.first().map_or(Ok(()), |key| {
            Err(unavailable(format!("two members differ on {key}, and no third settles that")))
        })
    }

    /// No checksum shows a key that has vanished, so another member counts them too.
    async fn is_outvoted(&self, member: &Connection, range: Range, count: u64) -> bool {
        let mut answers =
            self.second_opinions(member, Range { count_only: true, ..range }, COUNT_TIME);
        let mut against = Vec::new();
        while let Some(answer) = answers.next().await {
            match answer {
                Some(theirs) if theirs.count == count => return false,
                Some(theirs) => against.push(theirs.count),
                None => {}
            }
        }
        // Keys vanish far more easily than they appear.
        against.len() > 1 || against.iter().any(|theirs| *theirs > count)
    }

    pub async fn range(&self, range: Range) -> Result<(Vec<Entry>, Revision)> {
        let layout = &self.guard.session.layout;
        let (mut rest, mut entries) =
            (Range { limit: FIRST_PAGE_KEYS, ..range.clone() }, Vec::new());
        let mut count = 0;
        // Every page is as of the first one's revision, so what is left only shrinks.
        loop {
            let (member, page) = self.page(&mut rest).await?;
            let next =
                page.kvs.last().filter(|_| page.more).map(|last| [&last.key, &b"\0"[..]].concat());
            if prost::Message::encoded_len(&page) < PAGE_BYTES {
                rest.limit *= 2;
            }
            count += page.kvs.len() as u64;
            self.confirm(&member, &rest, &page).await?;
            for entry in page.kvs.into_iter().filter_map(|stored| layout.entry(stored)) {
                if !is_intact(&entry.key, &entry.value) {
                    return Err(self.note_rot(&member, &entry.key, "fails its checksum"));
                }
                entries.push(entry);
            }
            match next {
                Some(key) => rest.key = key,
                None if self
                    .is_outvoted(&member, Range { revision: rest.revision, ..range.clone() }, count)
                    .await =>
                {
                    return Err(self.note_rot(&member, "the ledger", "has lost or gained a key"));
                }
                None => return Ok((entries, rest.revision)),
            }
        }
    }

    pub async fn scan(self: Arc<Self>, splits: Vec<String>) -> Result<(Parts, Revision)> {
        let layout = &self.guard.session.layout;
        let all = layout.range("");
        let revision = self.revision().await?;
        let splits = splits.iter().map(|split| layout.key(split));
        let bounds: Vec<_> = [all.key].into_iter().chain(splits).chain([all.range_end]).collect();
        let ranges = bounds.windows(2).map(|ends| Range {
            key: ends[0].clone(),
            range_end: ends[1].clone(),
            revision,
            ..Range::default()
        });
        let fetch = move |range| {
            let reader = self.clone();
            // A task, so that it goes on while the caller works on an earlier part.
            let task =
                AbortOnDropHandle::new(tokio::spawn(async move { reader.range(range).await }));
            async { Ok(task.await.map_err(|error| unavailable(error.to_string()))??.0) }
        };
        let parts = stream::iter(Vec::from_iter(ranges)).map(fetch).buffered(PARTS_AT_ONCE);
        Ok((parts.boxed(), revision))
    }
}
