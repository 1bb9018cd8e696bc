//! A ledger without threads, files or clocks, whose disk can be copied, rolled back or emptied.

use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::Mutex;
use stillpoint_handoff::Incarnation;

use crate::store::{Contents, LocalLedger, Store, Writer};
use crate::*;

/// Any number of controllers may open it, and share one incarnation until it restarts. Calls
/// complete at once; wrap the [`Ledger`] to add delay or lose replies.
pub struct Memory {
    current: Mutex<(Incarnation, Arc<Store>)>,
}

/// A copy of a [`Memory`]'s disk. The default is an empty disk.
#[derive(Clone, Debug, Default)]
pub struct Backup(Contents);

impl Memory {
    /// An empty ledger. Its incarnations count up from 1.
    pub fn new() -> Self {
        let first = Incarnation(1);
        Self { current: Mutex::new((first, Store::new(first, Contents::default()))) }
    }

    pub fn backup(&self) -> Backup {
        let store = self.store();
        Backup(store.read().map(|state| state.contents.clone()).unwrap_or_default())
    }

    /// Begins a new incarnation that has lost nothing.
    pub fn restart(&self) {
        self.reincarnate(|contents| contents);
    }

    /// Begins a new incarnation from an old or empty disk.
    pub fn restore(&self, backup: Backup) {
        self.reincarnate(|_| backup.0);
    }

    /// Forgets all changes so far: a watcher that is behind gets [`LedgerError::Compacted`].
    pub fn compact(&self) {
        // A store that has just ended has no history either.
        let _ = self.store().update(|state| state.trim_history(0));
    }

    fn store(&self) -> Arc<Store> {
        self.current.lock().1.clone()
    }

    fn reincarnate(&self, disk: impl FnOnce(Contents) -> Contents) {
        let (incarnation, store) = &mut *self.current.lock();
        incarnation.0 += 1;
        *store = Store::new(*incarnation, disk(store.end()));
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
        Ok(Arc::new(LocalLedger { store: self.store(), writer: AtOnce }))
    }
}

struct AtOnce;

#[async_trait]
impl Writer for AtOnce {
    async fn write(&self, store: &Store, transaction: Transaction) -> Result<Option<Revision>> {
        store.update(|state| {
            let mut batch = state.contents.begin();
            let outcome = batch.add(&state.contents, transaction);
            state.publish(batch);
            outcome
        })
    }
}
