//! The production in-memory ledger, behind delays, lost replies and a disk that can fill up.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use async_trait::async_trait;
use futures_util::StreamExt;
use futures_util::stream::BoxStream;
use parking_lot::Mutex;
use stillpoint_handoff::Incarnation;
use stillpoint_ledger::*;

use super::disk::Troubles;
use super::network::Wires;
use super::stage::{Stage, note};

/// The ledger's name on the network, if it is a node of its own.
pub const LEDGER: &str = "ledger";

#[derive(Default)]
pub struct Store {
    pub memory: Memory,
    pub troubles: Arc<Troubles>,
    /// How many faults that break its connections are in force.
    pub flaky: AtomicU32,
    /// The keys of the guests whose deletion it has ever recorded.
    pub deletions: Mutex<BTreeSet<String>>,
}

/// One controller's way to the [`Store`].
#[derive(Clone)]
pub struct Access {
    pub stage: Arc<Stage>,
    pub store: Arc<Store>,
    /// With the controller's name, unless it embeds the ledger.
    pub remote: Option<(Arc<Wires>, String)>,
}

impl Access {
    async fn trip(&self, is_reply: bool) -> Result<()> {
        if let Some((wires, controller)) = &self.remote {
            let (from, to) =
                if is_reply { (LEDGER, &**controller) } else { (&**controller, LEDGER) };
            wires.wait_for_link(from, to).await;
        }
        self.store.troubles.delay(&self.stage).await;
        match self.store.flaky.load(Relaxed) > 0 && self.stage.dice.percent(30) {
            true => Err(LedgerError::Unavailable("the connection broke".into())),
            false => Ok(()),
        }
    }

    async fn round_trip<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        self.trip(false).await?;
        let outcome = work.await;
        self.trip(true).await?;
        outcome
    }
}

#[async_trait]
impl LedgerSource for Access {
    async fn open(&self) -> Result<Arc<dyn Ledger>> {
        let inner = self.round_trip(self.store.memory.open()).await?;
        Ok(Arc::new(Handle { access: self.clone(), inner }))
    }
}

#[derive(Clone)]
struct Handle {
    access: Access,
    inner: Arc<dyn Ledger>,
}

impl Handle {
    /// A write that was sent goes on after its caller has given up or died.
    async fn send(&self, transaction: Transaction) -> Result<Option<Revision>> {
        let this = self.clone();
        let write = async move { this.access.round_trip(this.write(transaction)).await };
        self.access.stage.outside.spawn(write).await.unwrap_or(Err(LedgerError::Reincarnated))
    }

    async fn write(&self, transaction: Transaction) -> Result<Option<Revision>> {
        let Access { stage, store, .. } = &self.access;
        if store.troubles.is_full() {
            return Err(LedgerError::Unavailable("no space left on device".into()));
        }
        let writes = transaction.writes.clone();
        let outcome = self.inner.commit(transaction).await;
        match outcome {
            Ok(Some(revision)) => {
                for (key, value) in writes {
                    if value.is_none() && key.starts_with("attempt/") {
                        stage.mark("ledger: an attempt is trimmed");
                    }
                    let text = String::from_utf8_lossy(value.as_deref().unwrap_or_default());
                    if text.ends_with(r#""life":"deleted"}"#) {
                        store.deletions.lock().insert(key.clone());
                    }
                    note!(stage, "ledger r{revision} {key} = {text}");
                }
            }
            Ok(None) => stage.mark("ledger: a compare-and-swap fails"),
            Err(_) => stage.mark("ledger: a write meets a new incarnation"),
        }
        outcome
    }
}

#[async_trait]
impl Ledger for Handle {
    fn incarnation(&self) -> Incarnation {
        self.inner.incarnation()
    }

    async fn range(&self, prefix: &str) -> Result<(Vec<Entry>, Revision)> {
        self.access.round_trip(self.inner.range(prefix)).await
    }

    async fn commit(&self, transaction: Transaction) -> Result<Option<Revision>> {
        self.send(transaction).await
    }

    fn watch(&self, revision: Revision) -> BoxStream<'static, Result<Change>> {
        let access = self.access.clone();
        let delayed = self.inner.watch(revision).then(move |change| {
            let access = access.clone();
            async move {
                // A watch rides out broken connections.
                drop(access.trip(true).await);
                change
            }
        });
        delayed.boxed()
    }
}
