//! A ledger without threads, files or clocks, whose disk can be copied, rolled back or emptied.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::Mutex;
use stillpoint_handoff::Incarnation;

use crate::store::{Contents, LocalLedger, Store, Stored, Writer};
use crate::*;

/// Any number of controllers may open it, and share one incarnation until it restarts. Calls
/// complete at once; wrap the [`Ledger`] to add delay or lose replies.
pub struct Memory {
    current: Mutex<(Incarnation, Arc<Store>, AtOnce)>,
}

/// A copy of a [`Memory`]'s disk. The default is an empty disk.
#[derive(Clone, Debug, Default)]
pub struct Backup(Contents);

impl Memory {
    /// An empty ledger. Its incarnations count up from 1.
    pub fn new() -> Self {
        let first = Incarnation(1);
        Self {
            current: Mutex::new((first, Store::new(first, Contents::default()), AtOnce::default())),
        }
    }

    pub fn backup(&self) -> Backup {
        let (_, store, writer) = &*self.current.lock();
        let mut disk = store.read().map(|state| state.contents.clone()).unwrap_or_default();
        for (key, stored) in writer.on_disk.lock().clone() {
            disk.set(key, stored);
        }
        Backup(disk)
    }

    /// Begins a new incarnation that has lost only the fleeting writes.
    pub fn restart(&self) {
        self.restore(self.backup());
    }

    /// Begins a new incarnation from an old or empty disk.
    pub fn restore(&self, backup: Backup) {
        let (incarnation, store, writer) = &mut *self.current.lock();
        store.end();
        incarnation.0 += 1;
        (*store, *writer) = (Store::new(*incarnation, backup.0), AtOnce::default());
    }

    /// Forgets all changes so far: a watcher that is behind gets [`LedgerError::Compacted`].
    pub fn compact(&self) {
        // A store that has just ended has no history either.
        let _ = self.current.lock().1.update(|state| state.trim_history(0));
    }
}

impl Default for Memory {
    fn default() -> Self {
        Self::new()
    }
}

#[async_trait]
impl LedgerSource for Memory {
    async fn open(&self) -> Result<Arc<dyn Ledger>> {
        let (_, store, writer) = self.current.lock().clone();
        Ok(Arc::new(LocalLedger { store, writer }))
    }
}

#[derive(Clone, Default)]
struct AtOnce {
    /// What the disk has under the keys whose last write was fleeting.
    on_disk: Arc<Mutex<BTreeMap<String, Option<Stored>>>>,
}

impl AtOnce {
    fn commit(
        &self,
        store: &Store,
        transaction: Transaction,
        lasts: bool,
    ) -> Result<Option<Revision>> {
        store.update(|state| {
            let keys = transaction.writes.iter().map(|(key, _)| key);
            let before: Vec<_> =
                keys.map(|key| (key.clone(), state.contents.entries.get(key).cloned())).collect();
            let revision = state.commit(transaction)?;
            let on_disk = &mut *self.on_disk.lock();
            for (key, stored) in before {
                if lasts {
                    on_disk.remove(&key);
                } else {
                    on_disk.entry(key).or_insert(stored);
                }
            }
            Some(revision)
        })
    }
}

#[async_trait]
impl Writer for AtOnce {
    async fn write(&self, store: &Store, transaction: Transaction) -> Result<Option<Revision>> {
        self.commit(store, transaction, true)
    }

    async fn write_fleeting(
        &self,
        store: &Store,
        transaction: Transaction,
    ) -> Result<Option<Revision>> {
        self.commit(store, transaction, false)
    }
}
