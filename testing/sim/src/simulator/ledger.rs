//! The production in-memory ledger, behind delays, lost replies and a disk that can fill up,
//! fail its syncs or go back in time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use futures_util::StreamExt;
use futures_util::stream::{self, BoxStream};
use parking_lot::Mutex;
use serde::Deserialize;
use stillpoint_handoff::{Decision, Incarnation};
use stillpoint_ledger::*;
use tokio::time::Instant;

use super::disk::Troubles;
use super::network::Wires;
use super::stage::{Stage, note};
use super::truth::Truth;

/// The ledger's name on the network, if it is a node of its own.
pub const LEDGER: &str = "ledger";

pub struct Store {
    truth: Arc<Truth>,
    pub memory: Memory,
    pub troubles: Arc<Troubles>,
    /// How many faults that break its connections are in force.
    pub flaky: AtomicU32,
    /// Only scripts give it any.
    pub members: Mutex<Vec<Member>>,
    /// How much later these controllers' requests arrive.
    pub delays: Mutex<BTreeMap<String, Duration>>,
    /// How much later every watch brings each change.
    pub lag: Mutex<Duration>,
    /// When it then brings those of these revisions.
    due: Mutex<BTreeMap<Revision, Instant>>,
    /// These controllers have seen nothing that a rollback lost, so their watches outlast it.
    pub unwitting: Mutex<BTreeSet<String>>,
    /// The keys of the guests whose deletion it has ever recorded.
    pub deletions: Mutex<BTreeSet<String>>,
    /// What the controllers are told. It stays through a rollback that nobody notices.
    incarnation: Mutex<Incarnation>,
    /// Rises whenever it goes back, noticed or not.
    pub term: AtomicU64,
    /// The disk, while it has a write that was reported to have failed and that nobody has seen.
    unseen: Mutex<Option<Backup>>,
}

impl Store {
    pub fn new(truth: Arc<Truth>) -> Self {
        let (memory, troubles, flaky, delays, deletions, unseen) = Default::default();
        let (incarnation, term, unwitting) = (Incarnation(1).into(), 1.into(), Mutex::default());
        Self {
            truth,
            members: Mutex::default(),
            memory,
            troubles,
            flaky,
            delays,
            lag: Mutex::default(),
            due: Mutex::default(),
            unwitting,
            deletions,
            incarnation,
            term,
            unseen,
        }
    }

    /// With an `old` disk, it comes back on that one.
    pub fn restart(&self, old: Option<Backup>) {
        self.incarnation.lock().0 += 1;
        match (old, self.unseen.lock().take()) {
            (Some(old), _) => self.roll_back(old),
            (None, Some(disk)) => {
                self.truth.stage.mark("ledger: a restart shows a write that had failed");
                self.memory.restore(disk);
            }
            (None, None) => self.memory.restart(),
        }
    }

    pub fn has_unseen_write(&self) -> bool {
        self.unseen.lock().is_some()
    }

    pub fn roll_back(&self, old: Backup) {
        self.truth.ledger_forgets();
        self.term.fetch_add(1, Relaxed);
        self.memory.restore(old);
    }

    /// As the embedded ledger's file may after a failed sync, until its next write.
    async fn keep_unseen(&self, transaction: Transaction) -> Result<()> {
        let disk = Memory::new();
        disk.restore(self.memory.backup());
        disk.open().await?.commit(transaction).await?;
        *self.unseen.lock() = Some(disk.backup());
        Ok(())
    }

    fn observe(&self, key: &str, value: Option<&[u8]>) {
        #[derive(Deserialize)]
        struct Record {
            decision: Decision,
        }
        match (key.strip_prefix("attempt/").and_then(|id| id.parse().ok()), value) {
            (Some(_), None) => self.truth.stage.mark("ledger: an attempt is trimmed"),
            (Some(id), Some(value)) => {
                let record: Record = serde_json::from_slice(value).expect("the engine wrote it");
                self.truth.ledger_records(id, &record.decision);
            }
            (None, Some(value)) if key.starts_with("events/") => {
                self.truth.tenants.note_events(&self.truth.stage, value);
            }
            (None, Some(value))
                if String::from_utf8_lossy(value).contains(r#""life":"deleted""#) =>
            {
                self.deletions.lock().insert(key.into());
            }
            _ => {}
        }
    }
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
            let delay = self.store.delays.lock().get(from).copied();
            if let Some(delay) = delay {
                tokio::time::sleep(delay).await;
            }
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
        let open = async { Ok((self.store.memory.open().await?, *self.store.incarnation.lock())) };
        let (inner, incarnation) = self.round_trip(open).await?;
        Ok(Arc::new(Handle { access: self.clone(), inner, incarnation, term: Arc::default() }))
    }
}

#[derive(Clone)]
struct Handle {
    access: Access,
    inner: Arc<dyn Ledger>,
    incarnation: Incarnation,
    /// As of its last reading.
    term: Arc<AtomicU64>,
}

impl Handle {
    async fn inner(&self) -> Result<Arc<dyn Ledger>> {
        let Access { store, remote, .. } = &self.access;
        let is_unwitting = remote.as_ref().is_some_and(|it| store.unwitting.lock().contains(&it.1));
        match is_unwitting && self.incarnation == *store.incarnation.lock() {
            true => store.memory.open().await,
            false => Ok(self.inner.clone()),
        }
    }

    /// A write that was sent goes on after its caller has given up or died.
    async fn send(&self, transaction: Transaction) -> Result<Option<Revision>> {
        let this = self.clone();
        let write = async move { this.access.round_trip(this.write(transaction)).await };
        self.access.stage.outside.spawn(write).await.unwrap_or(Err(LedgerError::Reincarnated))
    }

    async fn write(&self, transaction: Transaction) -> Result<Option<Revision>> {
        let Access { stage, store, remote } = &self.access;
        if store.troubles.is_full() {
            return Err(LedgerError::Unavailable("no space left on device".into()));
        }
        let (fails, unsynced) =
            (store.troubles.fails(stage), LedgerError::Unavailable("the sync failed".into()));
        if fails && remote.is_none() {
            // A write of an earlier incarnation fails here.
            self.inner.revision().await?;
            return store.keep_unseen(transaction).await.and(Err(unsynced));
        }
        let writes = transaction.writes.clone();
        let outcome = self.inner().await?.commit(transaction).await;
        match outcome {
            Ok(Some(revision)) => {
                *store.unseen.lock() = None;
                let lag = Some(*store.lag.lock()).filter(|lag| !lag.is_zero());
                store.due.lock().extend(lag.map(|lag| (revision, Instant::now() + lag)));
                for (key, value) in writes {
                    store.observe(&key, value.as_deref());
                    let text = String::from_utf8_lossy(value.as_deref().unwrap_or_default());
                    note!(stage, "ledger r{revision} {key} = {text}");
                }
            }
            Ok(None) => {
                stage.mark("ledger: a compare-and-swap fails");
                note!(stage, "ledger refuses {:?}", Vec::from_iter(writes.iter().map(|it| &it.0)));
            }
            Err(_) => stage.mark("ledger: a write meets a new incarnation"),
        }
        if fails { Err(unsynced) } else { outcome }
    }
}

#[async_trait]
impl Ledger for Handle {
    fn incarnation(&self) -> Incarnation {
        self.incarnation
    }

    fn term(&self) -> Option<u64> {
        self.access.remote.as_ref().map(|_| self.term.load(Relaxed))
    }

    async fn members(&self) -> Result<Vec<Member>> {
        Ok(self.access.store.members.lock().clone())
    }

    async fn range(&self, prefix: &str) -> Result<(Vec<Entry>, Revision)> {
        let read = async {
            Ok((self.inner().await?.range(prefix).await?, self.access.store.term.load(Relaxed)))
        };
        let (found, term) = self.access.round_trip(read).await?;
        self.term.fetch_max(term, Relaxed);
        Ok(found)
    }

    async fn commit(&self, transaction: Transaction) -> Result<Option<Revision>> {
        self.send(transaction).await
    }

    fn watch(&self, revision: Revision) -> BoxStream<'static, Result<Change>> {
        let start = (self.clone(), self.inner.watch(revision), revision);
        let delayed = stream::unfold(start, |(mut this, mut changes, seen)| async move {
            loop {
                let change = changes.next().await?;
                let revision = change.as_ref().map_or(0, |it| it.revision);
                let due = this.access.store.due.lock().get(&revision).copied();
                if let Some(due) = due {
                    tokio::time::sleep_until(due).await;
                }
                // A watch rides out broken connections.
                drop(this.access.trip(true).await);
                let inner = this.inner().await.ok()?;
                if inner.incarnation() == this.inner.incarnation() {
                    let seen = change.as_ref().map_or(seen, |it| it.revision);
                    return Some((change, (this, changes, seen)));
                }
                (changes, this.inner) = (inner.watch(seen), inner);
            }
        });
        delayed.boxed()
    }
}
