//! One incarnation of a ledger that lives in this process: its entries, its recent changes and its
//! watchers. It shows only what has been published, so its owner can make a batch durable first.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::sync::Arc;

use async_trait::async_trait;
use futures_util::StreamExt;
use futures_util::stream::{self, BoxStream};
use parking_lot::{MappedRwLockReadGuard, RwLock, RwLockReadGuard};
use stillpoint_handoff::Incarnation;
use tokio::sync::Notify;

use crate::*;

/// How far a watcher may fall behind before it is told `Compacted`.
const HISTORY_BYTES: usize = 32 << 20;

/// Roughly what a change takes beyond its keys and values.
const CHANGE_OVERHEAD: usize = 256;

#[derive(Clone, Debug)]
pub(crate) struct Stored {
    pub value: Bytes,
    pub revision: Revision,
}

/// What a disk holds.
#[derive(Clone, Debug, Default)]
pub(crate) struct Contents {
    pub entries: BTreeMap<String, Stored>,
    pub revision: Revision,
}

/// Transactions that have been decided, and that nobody can see yet.
pub(crate) struct Batch {
    /// Each touched key as it will be.
    pub entries: BTreeMap<String, Option<Stored>>,
    pub revision: Revision,
    changes: Vec<Change>,
}

impl Batch {
    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    /// Also carries `key` as it is, unless a transaction has changed it.
    pub fn restate(&mut self, contents: &Contents, key: &str) {
        self.entries.entry(key.to_owned()).or_insert_with(|| contents.entries.get(key).cloned());
    }

    /// Decides a transaction as if the earlier ones of this batch had been published.
    pub fn add(&mut self, contents: &Contents, transaction: Transaction) -> Option<Revision> {
        let Transaction { conditions, mut writes } = transaction;
        let written_at = |key: &String| {
            let stored = self.entries.get(key).map_or(contents.entries.get(key), Option::as_ref);
            stored.map_or(0, |stored| stored.revision)
        };
        if conditions.iter().any(|(key, revision)| written_at(key) != *revision) {
            return None;
        }
        writes.retain(|(key, value)| value.is_some() || written_at(key) != 0);
        self.revision += 1;
        let revision = self.revision;
        for (key, value) in &writes {
            self.entries.insert(key.clone(), value.clone().map(|value| Stored { value, revision }));
        }
        self.changes.push(Change { revision, writes });
        Some(revision)
    }
}

impl Contents {
    pub fn begin(&self) -> Batch {
        Batch { entries: BTreeMap::new(), revision: self.revision, changes: Vec::new() }
    }
}

pub(crate) struct State {
    pub contents: Contents,
    /// The changes up to `contents.revision`, one for each revision.
    history: VecDeque<Change>,
    history_bytes: usize,
}

impl State {
    pub fn publish(&mut self, batch: Batch) {
        for (key, stored) in batch.entries {
            match stored {
                Some(stored) => self.contents.entries.insert(key, stored),
                None => self.contents.entries.remove(&key),
            };
        }
        self.contents.revision = batch.revision;
        self.history_bytes += batch.changes.iter().map(weight).sum::<usize>();
        self.history.extend(batch.changes);
        self.trim_history(HISTORY_BYTES);
    }

    pub fn trim_history(&mut self, bytes: usize) {
        while let Some(oldest) = self.history.pop_front_if(|_| self.history_bytes > bytes) {
            self.history_bytes -= weight(&oldest);
        }
    }

    fn change_after(&self, revision: Revision) -> Result<Option<Change>> {
        let compacted = self.contents.revision - self.history.len() as u64;
        let index = revision.checked_sub(compacted).ok_or(LedgerError::Compacted)?;
        Ok(self.history.get(index as usize).cloned())
    }
}

fn weight(change: &Change) -> usize {
    CHANGE_OVERHEAD + bytes_in(&change.writes)
}

pub(crate) struct Store {
    incarnation: Incarnation,
    /// None once the incarnation has ended.
    state: RwLock<Option<State>>,
    /// Wakes in the order of arrival, which keeps a simulation repeatable.
    changed: Notify,
}

impl Store {
    pub fn new(incarnation: Incarnation, contents: Contents) -> Arc<Self> {
        let state = State { contents, history: VecDeque::new(), history_bytes: 0 };
        Arc::new(Self { incarnation, state: RwLock::new(Some(state)), changed: Notify::new() })
    }

    pub fn read(&self) -> Result<MappedRwLockReadGuard<'_, State>> {
        RwLockReadGuard::try_map(self.state.read(), Option::as_ref)
            .map_err(|_| LedgerError::Reincarnated)
    }

    pub fn update<T>(&self, change: impl FnOnce(&mut State) -> T) -> Result<T> {
        let outcome = self.state.write().as_mut().map(change);
        self.changed.notify_waiters();
        outcome.ok_or(LedgerError::Reincarnated)
    }

    /// From now on every call and every watch fails with `Reincarnated`.
    pub fn end(&self) -> Contents {
        let state = self.state.write().take();
        self.changed.notify_waiters();
        state.map(|state| state.contents).unwrap_or_default()
    }

    async fn next_change(&self, revision: Revision) -> Result<Change> {
        loop {
            // Made before the check, so that a change between the two is not missed.
            let changed = self.changed.notified();
            if let Some(change) = self.read()?.change_after(revision)? {
                return Ok(change);
            }
            changed.await;
        }
    }
}

/// How a checked transaction gets into a [`Store`].
#[async_trait]
pub(crate) trait Writer: Send + Sync {
    async fn write(&self, store: &Store, transaction: Transaction) -> Result<Option<Revision>>;
}

pub(crate) struct LocalLedger<W> {
    pub store: Arc<Store>,
    pub writer: W,
}

fn entry(key: &str, stored: &Stored) -> Entry {
    Entry { key: key.to_owned(), value: stored.value.clone(), revision: stored.revision }
}

#[async_trait]
impl<W: Writer> Ledger for LocalLedger<W> {
    fn incarnation(&self) -> Incarnation {
        self.store.incarnation
    }

    async fn range(&self, prefix: &str) -> Result<(Vec<Entry>, Revision)> {
        let contents = &self.store.read()?.contents;
        let entries = (contents.entries)
            .range::<str, _>((Bound::Included(prefix), Bound::Unbounded))
            .take_while(|(key, _)| key.starts_with(prefix))
            .map(|(key, stored)| entry(key, stored));
        Ok((entries.collect(), contents.revision))
    }

    async fn commit(&self, transaction: Transaction) -> Result<Option<Revision>> {
        transaction.check()?;
        self.writer.write(&self.store, transaction).await
    }

    fn watch(&self, revision: Revision) -> BoxStream<'static, Result<Change>> {
        stream::unfold(Some((self.store.clone(), revision)), |position| async move {
            let (store, revision) = position?;
            let next = store.next_change(revision).await;
            let position = next.as_ref().ok().map(|change| (store, change.revision));
            Some((next, position))
        })
        .boxed()
    }
}
