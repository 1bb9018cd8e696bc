//! Sends waiting transactions to etcd together, each nested in one request.
//!
//! A request costs etcd far more than a write inside it does. While etcd keeps up, each transaction
//! leaves alone and at once; batches form only from those that had to wait.

use std::collections::HashSet;
use std::sync::Arc;

use prost::Message;
use stillpoint_ledger::{MAX_TRANSACTION_BYTES, Result, Revision, Transaction};
use tokio::sync::{Semaphore, mpsc, oneshot};

use crate::guard::Guard;
use crate::layout::Layout;
use crate::proto::{Compare, Operation, Txn};
use crate::session::unavailable;

/// Requests that etcd gets at once.
const MAX_IN_FLIGHT: usize = 8;

/// Transactions that may wait for one. Further ones are refused.
const MAX_WAITING: usize = 16_384;

/// etcd's default `--max-txn-ops`. It bounds a request's operations plus those of any one that is
/// nested in it.
const ETCD_OPERATIONS: usize = 128;

type Reply = oneshot::Sender<Result<Option<Revision>>>;

struct Job {
    transaction: Txn,
    reply: Reply,
}

impl Job {
    fn written(&self) -> impl Iterator<Item = &Vec<u8>> {
        self.transaction.success.iter().filter_map(Operation::written_key)
    }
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
        let (reply, outcome) = oneshot::channel();
        (self.0.try_send(Job { transaction, reply }))
            .map_err(|_| unavailable(format!("{MAX_WAITING} transactions are waiting for etcd")))?;
        outcome.await.map_err(|_| unavailable("etcd's reply left this transaction out"))?
    }
}

async fn dispatch(guard: Arc<Guard>, mut jobs: mpsc::Receiver<Job>) {
    let flights = Arc::new(Semaphore::new(MAX_IN_FLIGHT));
    let mut left_over = None;
    loop {
        let flight = flights.clone().acquire_owned().await;
        let first = if left_over.is_some() { left_over.take() } else { jobs.recv().await };
        let Some(first) = first else { return };
        // Chosen before the batch is made, so that nothing is sent whose caller left meanwhile.
        let seat = guard.session.choose().await;
        let mut batch = Batch::default();
        let waiting = std::iter::once(first).chain(std::iter::from_fn(|| jobs.try_recv().ok()));
        left_over = waiting.filter(|job| !job.reply.is_closed()).find_map(|job| batch.add(job));
        if batch.jobs.is_empty() {
            continue;
        }
        let guard = guard.clone();
        tokio::spawn(async move {
            let (request, replies) = batch.into_request(&guard.session.layout);
            match async { guard.send(&seat?, request).await }.await {
                Ok(outcome) => {
                    for (reply, response) in replies.into_iter().zip(outcome.responses) {
                        let _ = reply
                            .send(Ok(response.txn.succeeded.then_some(outcome.header.revision)));
                    }
                }
                Err(error) => {
                    replies.into_iter().for_each(|reply| drop(reply.send(Err(error.clone()))))
                }
            }
            drop(flight);
        });
    }
}

#[derive(Default)]
struct Batch {
    jobs: Vec<Job>,
    written: HashSet<Vec<u8>>,
    bytes: usize,
    /// The most operations in one of them.
    widest: usize,
}

impl Batch {
    /// Gives the job back if it must wait for the next batch.
    fn add(&mut self, job: Job) -> Option<Job> {
        let Txn { compare, success, .. } = &job.transaction;
        let widest = self.widest.max(compare.len()).max(success.len());
        let bytes = self.bytes + job.transaction.encoded_len();
        // This job and the tick make two more.
        let fits =
            self.jobs.len() + 2 + widest <= ETCD_OPERATIONS && bytes <= MAX_TRANSACTION_BYTES;
        // etcd tests all conditions before it writes anything. That equals running the jobs in turn
        // only if none touches what an earlier one writes.
        let tested = compare.iter().map(|compare| &compare.key);
        let is_independent = !tested.chain(job.written()).any(|key| self.written.contains(key));
        if !(self.jobs.is_empty() || fits && is_independent) {
            return Some(job);
        }
        self.written.extend(job.written().cloned());
        (self.widest, self.bytes) = (widest, bytes);
        self.jobs.push(job);
        None
    }

    fn into_request(self, layout: &Layout) -> (Txn, Vec<Reply>) {
        let has_put = |job: &Job| job.transaction.success.iter().any(|write| write.put.is_some());
        let needs_tick = !self.jobs.iter().all(has_put);
        let (mut operations, replies): (Vec<_>, _) = self
            .jobs
            .into_iter()
            .map(|job| (Operation::nested(job.transaction), job.reply))
            .unzip();
        operations.extend(needs_tick.then(|| Operation::put(layout.tick.clone(), Vec::new())));
        (Txn::of(operations), replies)
    }
}
