//! The ledger inside one controller. Reads come from memory. One thread writes whatever
//! transactions are waiting with a single sync, and only then lets anybody see them.

mod file;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use async_trait::async_trait;
use parking_lot::Mutex;
use stillpoint_handoff::Incarnation;
use tokio::sync::mpsc::error::TrySendError;
use tokio::sync::{mpsc, oneshot};

use self::file::LedgerFile;
use crate::store::{LocalLedger, Store, Writer};
use crate::*;

/// Transactions that may wait for the disk. Further ones are refused.
const MAX_WAITING: usize = 16_384;

/// The most transactions under one sync, so that a backlog is answered bit by bit.
const MAX_BATCH: usize = 256;

/// Each [`open`](LedgerSource::open) ends the incarnation before it, because nothing tells whether
/// the file is the newest copy. The file is closed when this value is dropped.
pub struct Embedded {
    path: PathBuf,
    running: Arc<Mutex<Option<Running>>>,
}

impl Embedded {
    /// `path` names the file. The first `open` makes it, and its folder.
    pub fn at(path: impl Into<PathBuf>) -> Self {
        Self { path: path.into(), running: Arc::default() }
    }
}

#[async_trait]
impl LedgerSource for Embedded {
    async fn open(&self) -> Result<Arc<dyn Ledger>> {
        let (path, running) = (self.path.clone(), self.running.clone());
        let open = move || -> Result<Arc<dyn Ledger>> {
            let mut running = running.lock();
            *running = None;
            let (file, contents) = LedgerFile::open(path)?;
            let store = Store::new(Incarnation(rand::random()), contents);
            let writer = running.insert(Running::start(file, store.clone())?).queue();
            Ok(Arc::new(LocalLedger { store, writer }))
        };
        tokio::task::spawn_blocking(open).await.map_err(unavailable)?
    }
}

fn unavailable(cause: impl std::fmt::Display) -> LedgerError {
    LedgerError::Unavailable(cause.to_string())
}

type Reply = oneshot::Sender<Result<Option<Revision>>>;
type Job = (Transaction, Reply);

/// The writing thread, which ends when this is dropped.
struct Running(Option<(mpsc::Sender<Job>, JoinHandle<()>)>);

impl Running {
    fn start(file: LedgerFile, store: Arc<Store>) -> Result<Self> {
        let (queue, jobs) = mpsc::channel(MAX_WAITING);
        let scribe = Scribe { file, store, doubtful: BTreeSet::new() };
        let thread = thread::Builder::new().name("ledger".into()).spawn(|| scribe.run(jobs));
        Ok(Self(Some((queue, thread.map_err(unavailable)?))))
    }

    fn queue(&self) -> Queue {
        Queue(self.0.as_ref().expect("only drop takes it").0.downgrade())
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if let Some((queue, thread)) = self.0.take() {
            drop(queue);
            // A panic there has been printed already.
            let _ = thread.join();
        }
    }
}

struct Queue(mpsc::WeakSender<Job>);

#[async_trait]
impl Writer for Queue {
    async fn write(&self, _: &Store, transaction: Transaction) -> Result<Option<Revision>> {
        let (reply, outcome) = oneshot::channel();
        match self.0.upgrade().map(|queue| queue.try_send((transaction, reply))) {
            Some(Ok(())) => outcome.await.map_err(|_| unavailable("its writer has stopped"))?,
            Some(Err(TrySendError::Full(_))) => {
                Err(unavailable(format!("{MAX_WAITING} transactions are waiting for its disk")))
            }
            Some(Err(TrySendError::Closed(_))) | None => Err(LedgerError::Reincarnated),
        }
    }
}

struct Scribe {
    file: LedgerFile,
    store: Arc<Store>,
    /// Keys that a failed write may have left changed in the file. The next write puts them back,
    /// so a full disk costs no incarnation.
    doubtful: BTreeSet<String>,
}

impl Scribe {
    fn run(mut self, mut queue: mpsc::Receiver<Job>) {
        let mut jobs = Vec::new();
        while queue.blocking_recv_many(&mut jobs, MAX_BATCH) > 0 {
            let wanted = jobs.drain(..).filter(|(_, reply)| !reply.is_closed());
            let (transactions, replies): (Vec<_>, Vec<_>) = wanted.unzip();
            // A failed condition waits for the sync too: it may rest on a write of this batch.
            let outcomes = self.commit(transactions);
            for (index, reply) in replies.into_iter().enumerate() {
                let _ = reply.send(outcomes.as_ref().map(|all| all[index]).map_err(Clone::clone));
            }
        }
    }

    fn commit(&mut self, transactions: Vec<Transaction>) -> Result<Vec<Option<Revision>>> {
        let state = self.store.read()?;
        let mut batch = state.contents.begin();
        let outcomes = transactions.into_iter().map(|t| batch.add(&state.contents, t)).collect();
        if batch.is_empty() {
            return Ok(outcomes);
        }
        for key in &self.doubtful {
            batch.restate(&state.contents, key);
        }
        drop(state);
        if let Err(error) = self.file.write(&batch) {
            if self.doubtful.is_empty() {
                tracing::error!(%error, "the ledger takes no writes until its disk does");
            }
            self.doubtful = batch.entries.into_keys().collect();
            return Err(error);
        }
        self.doubtful.clear();
        self.store.update(|state| state.publish(batch))?;
        Ok(outcomes)
    }
}

impl Drop for Scribe {
    fn drop(&mut self) {
        self.store.end();
    }
}
