//! The calls that wait for one guest, in order.

use std::collections::{HashMap, VecDeque};
use std::os::fd::OwnedFd;

use parking_lot::Mutex;
use stillpoint_machine::{MachineError, Result};
use stillpoint_runstate::{Answer, Authority, Command, Order};
use tokio::sync::{Notify, oneshot};

use super::outdated;
use crate::protocol::{Call, Numbered, Reply};

/// Past this many unsent calls, those that nobody waits for any more are dropped. The socket's
/// buffer bounds the ones that were sent.
const BACKLOG: usize = 1024;

#[derive(Default)]
pub struct Calls {
    queues: Mutex<Queues>,
    queued: Notify,
}

#[derive(Default)]
struct Queues {
    last_number: u64,
    unsent: VecDeque<(Unsent, Caller)>,
    /// How many unsent calls survived the last purge.
    survivors: usize,
    unanswered: HashMap<u64, Caller>,
    closed: Option<MachineError>,
    outdated_release: Option<String>,
}

type Unsent = (Numbered<Call>, Vec<OwnedFd>);

struct Caller {
    number: u64,
    reply: oneshot::Sender<Result<Reply>>,
    takes_engine_hold: bool,
}

/// A call whose reply has not been read.
struct Waiting<'a> {
    calls: &'a Calls,
    reply: oneshot::Receiver<Result<Reply>>,
    takes_engine_hold: bool,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.reply.close();
        if let (true, Ok(unread)) = (self.takes_engine_hold, self.reply.try_recv()) {
            self.calls.release_unclaimed(unread);
        }
    }
}

fn takes_engine_hold(call: &Call) -> bool {
    match call {
        Call::Submit { request, .. } => matches!(request.command, Command::Snapshot { .. }),
        Call::Order { order, .. } => Authority::order_stops(order),
        _ => false,
    }
}

impl Calls {
    pub async fn call(&self, call: Call, descriptors: Vec<OwnedFd>) -> Result<Reply> {
        let takes_engine_hold = takes_engine_hold(&call);
        let reply = self.queue(call, descriptors)?;
        let mut waiting = Waiting { calls: self, reply, takes_engine_hold };
        (&mut waiting.reply).await.unwrap_or(Err(MachineError::Silent))
    }

    /// Makes a call whose reply is of no interest.
    pub fn tell(&self, call: Call) {
        drop(self.queue(call, Vec::new()));
    }

    fn queue(
        &self,
        call: Call,
        descriptors: Vec<OwnedFd>,
    ) -> Result<oneshot::Receiver<Result<Reply>>> {
        let mut queues = self.queues.lock();
        if let Some(error) = &queues.closed {
            return Err(error.clone());
        }
        if queues.unsent.len() >= BACKLOG.max(2 * queues.survivors) {
            queues.unsent.retain(|(_, caller)| !caller.reply.is_closed());
            queues.survivors = queues.unsent.len();
        }
        queues.last_number += 1;
        let (number, takes_engine_hold) = (queues.last_number, takes_engine_hold(&call));
        let unsent = (Numbered { number, body: call }, descriptors);
        let (reply, receiver) = oneshot::channel();
        queues.unsent.push_back((unsent, Caller { number, reply, takes_engine_hold }));
        self.queued.notify_one();
        Ok(receiver)
    }

    pub async fn next_to_send(&self) -> Unsent {
        loop {
            {
                let mut queues = self.queues.lock();
                if let Some((unsent, caller)) = queues.unsent.pop_front() {
                    queues.unanswered.insert(caller.number, caller);
                    return unsent;
                }
            }
            self.queued.notified().await;
        }
    }

    pub fn answer(&self, number: u64, result: Result<Reply>) {
        let caller = self.queues.lock().unanswered.remove(&number);
        if let Some(Caller { reply, takes_engine_hold, .. }) = caller
            && let (Err(unread), true) = (reply.send(result), takes_engine_hold)
        {
            self.release_unclaimed(unread);
        }
    }

    /// The engine cannot end a hold whose stamp it never learnt, and pings would keep it for ever.
    fn release_unclaimed(&self, unread: Result<Reply>) {
        if let Ok(Reply::Answer(Answer::Held { epoch, .. })) = unread {
            self.tell(Call::Order { order: Order::Release(epoch), deadline_ns: u64::MAX });
        }
    }

    /// The process has taken a new connection, and will read no more from the last. So what it had
    /// not answered either has acted or never will, and what nobody waits for must not act now.
    pub fn connected(&self) {
        let mut queues = self.queues.lock();
        queues.unsent.retain(|(_, caller)| !caller.reply.is_closed());
        for (_, caller) in queues.unanswered.drain() {
            drop(caller.reply.send(Err(MachineError::Silent)));
        }
    }

    /// Leaves the process alone from now on. Its guest is then neither lost nor known.
    pub fn close_as_outdated(&self, release: &str) -> MachineError {
        let error = outdated::refusal(release);
        self.queues.lock().outdated_release = Some(release.into());
        self.close(error.clone());
        error
    }

    pub fn outdated_release(&self) -> Option<String> {
        self.queues.lock().outdated_release.clone()
    }

    /// Fails every call, now and later.
    pub fn close(&self, error: MachineError) {
        let mut guard = self.queues.lock();
        let queues = &mut *guard;
        let unsent = queues.unsent.drain(..).map(|(_, caller)| caller);
        for caller in unsent.chain(queues.unanswered.drain().map(|(_, caller)| caller)) {
            drop(caller.reply.send(Err(error.clone())));
        }
        queues.closed = Some(error);
    }
}
