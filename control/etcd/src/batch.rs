//! Sends waiting transactions to etcd together, each nested in one request.
//!
//! A request costs etcd far more than a write inside it does, and each is a message to every watch.
//! A watch that falls behind is served at most 1,000 revisions every 100 ms, and may never catch up.
//! So a lone transaction leaves at once, but requests that would overlap are spaced out.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use prost::Message;
use stillpoint_ledger::{MAX_TRANSACTION_BYTES, Result, Revision, Transaction};
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::guard::Guard;
use crate::layout::Layout;
use crate::proto::{Compare, Operation, Txn, TxnReply};
use crate::session::unavailable;

/// Requests that etcd gets at once.
const MAX_IN_FLIGHT: usize = 8;

/// Between two requests of a busy controller: so much for each caller in the last one, within bounds.
const SPACING: Duration = Duration::from_millis(2);
const SPACINGS: (usize, usize) = (2, 6);

/// Transactions that may wait for one. Further ones are refused.
const MAX_WAITING: usize = 16_384;

/// etcd's default `--max-txn-ops`. It bounds a request's operations plus those of any one that is
/// nested in it.
const ETCD_OPERATIONS: usize = 128;

type Reply<T> = oneshot::Sender<Result<T>>;

enum Job {
    Commit(Txn, Reply<Option<Revision>>),
    /// The reply to any request has the revision.
    Revision(Reply<Revision>),
}

/// Its task ends when it is dropped.
pub(crate) struct Batcher(mpsc::Sender<Job>);

impl Batcher {
    pub fn start(guard: Arc<Guard>) -> Self {
        let (queue, jobs) = mpsc::channel(MAX_WAITING);
        tokio::spawn(dispatch(guard, jobs));
        Self(queue)
    }

    /// Never sends it twice: a second try could not tell its own success from a rival's.
    pub async fn commit(
        &self,
        layout: &Layout,
        transaction: Transaction,
    ) -> Result<Option<Revision>> {
        let Transaction { conditions, writes } = transaction;
        let compare = conditions.iter().map(|(key, at)| Compare::written_at(layout.key(key), *at));
        let writes = writes.into_iter().map(|(key, value)| match value {
            Some(value) => Operation::put(layout.key(&key), value.into()),
            None => Operation::delete(layout.key(&key)),
        });
        let transaction = Txn { compare: compare.collect(), ..Txn::of(writes.collect()) };
        self.submit(|reply| Job::Commit(transaction, reply)).await
    }

    pub async fn revision(&self) -> Result<Revision> {
        self.submit(Job::Revision).await
    }

    async fn submit<T>(&self, job: impl FnOnce(Reply<T>) -> Job) -> Result<T> {
        let (reply, outcome) = oneshot::channel();
        (self.0.try_send(job(reply)))
            .map_err(|_| unavailable(format!("{MAX_WAITING} transactions are waiting for etcd")))?;
        outcome.await.map_err(|_| unavailable("etcd's reply left this transaction out"))?
    }
}

async fn dispatch(guard: Arc<Guard>, mut jobs: mpsc::Receiver<Job>) {
    let flights = Arc::new(Semaphore::new(MAX_IN_FLIGHT));
    let (mut left_over, mut last_sent, mut last_callers) = (None, Instant::now(), 0);
    loop {
        let flight = flights.clone().acquire_owned().await;
        let first = match left_over.take() {
            Some(job) => job,
            None => {
                let Some(job) = jobs.recv().await else { return };
                let is_busy = last_callers > 1 || flights.available_permits() < MAX_IN_FLIGHT - 1;
                let spacing = SPACING * usize::clamp(last_callers, SPACINGS.0, SPACINGS.1) as u32;
                if is_busy && last_sent.elapsed() < spacing {
                    sleep_until(last_sent + spacing).await;
                }
                job
            }
        };
        // Chosen before the batch is made, so that nothing is sent whose caller left meanwhile.
        let seat = guard.session.choose().await;
        let mut batch = Batch::default();
        let mut waiting = std::iter::once(first).chain(std::iter::from_fn(|| jobs.try_recv().ok()));
        left_over = waiting.find_map(|job| batch.add(job));
        if batch.callers() == 0 {
            continue;
        }
        (last_sent, last_callers) = (Instant::now(), batch.callers());
        let guard = guard.clone();
        tokio::spawn(async move {
            let request = batch.take_request(&guard.session.layout);
            let outcome = async { guard.send(&seat?, request).await }.await;
            // First, so that a caller's next transaction does not seem to overlap this one.
            drop(flight);
            batch.answer(outcome);
        });
    }
}

#[derive(Default)]
struct Batch {
    transactions: Vec<Txn>,
    writers: Vec<Reply<Option<Revision>>>,
    readers: Vec<Reply<Revision>>,
    written: HashSet<Vec<u8>>,
    bytes: usize,
    /// The most operations in one of them.
    widest: usize,
}

impl Batch {
    fn callers(&self) -> usize {
        self.writers.len() + self.readers.len()
    }

    /// Gives the job back if it must wait for the next batch.
    fn add(&mut self, job: Job) -> Option<Job> {
        match job {
            Job::Revision(reply) => self.readers.push(reply),
            Job::Commit(_, reply) if reply.is_closed() => {}
            Job::Commit(transaction, reply) => {
                if !self.make_room(&transaction) {
                    return Some(Job::Commit(transaction, reply));
                }
                self.transactions.push(transaction);
                self.writers.push(reply);
            }
        }
        None
    }

    fn make_room(&mut self, transaction: &Txn) -> bool {
        let Txn { compare, success, .. } = transaction;
        let widest = self.widest.max(compare.len()).max(success.len());
        let bytes = self.bytes + transaction.encoded_len();
        // This one and the tick make two more.
        let fits =
            self.writers.len() + 2 + widest <= ETCD_OPERATIONS && bytes <= MAX_TRANSACTION_BYTES;
        // etcd tests all conditions before it writes anything. That equals running the jobs in turn
        // only if none touches what an earlier one writes.
        let written = success.iter().filter_map(Operation::written_key);
        let tested = compare.iter().map(|compare| &compare.key);
        let is_independent = !tested.chain(written.clone()).any(|key| self.written.contains(key));
        let has_room = self.writers.is_empty() || fits && is_independent;
        if has_room {
            self.written.extend(written.cloned());
            (self.widest, self.bytes) = (widest, bytes);
        }
        has_room
    }

    fn take_request(&mut self, layout: &Layout) -> Txn {
        let has_put = |txn: &Txn| txn.success.iter().any(|write| write.put.is_some());
        let needs_tick = !self.transactions.iter().all(has_put);
        let tick = needs_tick.then(|| Operation::put(layout.tick.clone(), Vec::new()));
        Txn::of(self.transactions.drain(..).map(Operation::nested).chain(tick).collect())
    }

    fn answer(self, outcome: Result<TxnReply>) {
        let revision = outcome.as_ref().map(|reply| reply.header.revision).map_err(Clone::clone);
        self.readers.into_iter().for_each(|reader| drop(reader.send(revision.clone())));
        match outcome {
            Ok(TxnReply { header, responses, .. }) => {
                for (writer, response) in self.writers.into_iter().zip(responses) {
                    let _ = writer.send(Ok(response.txn.succeeded.then_some(header.revision)));
                }
            }
            Err(error) => {
                self.writers.into_iter().for_each(|writer| drop(writer.send(Err(error.clone()))))
            }
        }
    }
}
