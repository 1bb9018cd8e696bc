//! Reads of keys, a page at a time and all as of one revision.

use std::sync::Arc;

use futures_util::{StreamExt, stream};
use stillpoint_store::{Entry, LedgerError, Parts, Result, Revision};
use tokio::sync::Semaphore;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::guard::Guard;
use crate::ledger::RETRY_AFTER;
use crate::proto::{Operation, Range, Txn, TxnReply};
use crate::session::unavailable;

/// Reads that etcd gets at once. More only make it slow to answer anything.
const MAX_READS: usize = 256;

/// A read is tried this often, which outlasts an election.
const READ_TRIES: usize = 6;

/// For every page, etcd walks its index over all that is left of the range. Small pages would make a
/// long range quadratic, so they grow until they hold about [`PAGE_BYTES`].
const FIRST_PAGE_KEYS: u64 = 4096;
const PAGE_BYTES: usize = 16 << 20;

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

    pub async fn read(&self, reads: Vec<Operation>) -> Result<TxnReply> {
        let _turn = self.reads.acquire().await;
        let mut tries_left = READ_TRIES;
        loop {
            tries_left -= 1;
            match self.guard.send(&self.guard.session.choose().await?, Txn::of(reads.clone())).await
            {
                Err(LedgerError::Unavailable(_)) if tries_left > 0 => sleep(RETRY_AFTER).await,
                outcome => return outcome,
            }
        }
    }

    pub async fn range(&self, range: Range) -> Result<(Vec<Entry>, Revision)> {
        let layout = &self.guard.session.layout;
        let (mut rest, mut entries) = (Range { limit: FIRST_PAGE_KEYS, ..range }, Vec::new());
        // Every page is as of the first one's revision, so what is left only shrinks.
        loop {
            let mut reply = self.read(vec![Operation::range(rest.clone())]).await?;
            let page = reply.responses.pop().unwrap_or_default().range;
            if rest.revision == 0 {
                rest.revision = reply.header.revision;
            }
            let next =
                page.kvs.last().filter(|_| page.more).map(|last| [&last.key, &b"\0"[..]].concat());
            if prost::Message::encoded_len(&page) < PAGE_BYTES {
                rest.limit *= 2;
            }
            entries.extend(page.kvs.into_iter().filter_map(|stored| layout.entry(stored)));
            match next {
                Some(key) => rest.key = key,
                None => return Ok((entries, rest.revision)),
            }
        }
    }

    pub async fn scan(self: Arc<Self>, splits: Vec<String>) -> Result<(Parts, Revision)> {
        let layout = &self.guard.session.layout;
        let all = layout.range("");
        let revision = self.read(Vec::new()).await?.header.revision;
        let splits = splits.iter().map(|split| layout.key(split));
        let bounds: Vec<_> = [all.key].into_iter().chain(splits).chain([all.range_end]).collect();
        let ranges = bounds.windows(2).map(|ends| Range {
            key: ends[0].clone(),
            range_end: ends[1].clone(),
            limit: 0,
            revision,
            serializable: false,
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
