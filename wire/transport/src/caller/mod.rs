//! The calling side: one line to each peer, which dials when there is something to send.

mod conversation;

use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use stillpoint_api::{Problem, Result};
use stillpoint_protocol::{Identity, Peer};
use tokio::runtime::Handle;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

use self::conversation::converse;
use crate::dial::Dialer;
use crate::frame::check_length;
use crate::hello::Purpose;
use crate::network::cannot_reach;

/// Calls that may wait to be sent to one peer. Further ones fail unsent.
const MAX_QUEUED: usize = 8192;

/// Lines beyond this many close soon after their last call.
const LASTING_LINES: usize = 2048;

/// Keeps a deadline within what a clock can count.
const LONGEST_BUDGET: Duration = Duration::from_secs(365 * 24 * 3600);

enum Outcome {
    Served(Bytes),
    /// The peer got the request too late, and will never serve it.
    Late,
    /// Why no reply will come.
    Broken(String),
}

type Answer = oneshot::Sender<Outcome>;

struct Call {
    body: Bytes,
    deadline: Instant,
    answer: Answer,
}

/// Whoever takes the call out decides whether it is sent: the line, or a caller who gives up.
type Slot = Mutex<Option<Call>>;

/// The calls that wait for one peer. It has a task for as long as it is in the pool.
#[derive(Default)]
struct Line {
    /// Weak, so that dropping a caller's future withdraws its call.
    queue: Mutex<VecDeque<Weak<Slot>>>,
    queued: Notify,
    hung_up: Notify,
    /// Its connection has owed a word for too long, so the next call dials afresh.
    is_in_doubt: AtomicBool,
    /// The pool was full when it was opened.
    is_surplus: bool,
}

impl Line {
    fn push(&self, slot: &Arc<Slot>) -> bool {
        let mut queue = self.queue.lock();
        while queue.pop_front_if(|slot| slot.strong_count() == 0).is_some() {}
        let has_room = queue.len() < MAX_QUEUED;
        if has_room {
            queue.push_back(Arc::downgrade(slot));
            self.queued.notify_waiters();
        }
        has_room
    }

    /// The oldest call whose caller still waits. From here on it counts as sent.
    fn pop(&self) -> Option<Call> {
        // An expired call stays in its slot, so that its caller learns that it never left.
        let in_time = |call: &mut Call| Instant::now() < call.deadline;
        let mut queue = self.queue.lock();
        std::iter::from_fn(|| queue.pop_front()).find_map(|s| s.upgrade()?.lock().take_if(in_time))
    }

    fn is_wanted(&self) -> bool {
        let mut queue = self.queue.lock();
        queue.retain(|slot| slot.strong_count() > 0);
        !queue.is_empty()
    }

    /// Fails the waiting calls, and leaves each in its slot as proof that it was not sent.
    fn refuse(&self, reason: &str) {
        for slot in self.queue.lock().drain(..).filter_map(|slot| slot.upgrade()) {
            if let Some(call) = &mut *slot.lock() {
                let answer = std::mem::replace(&mut call.answer, oneshot::channel().0);
                let _ = answer.send(Outcome::Broken(reason.to_owned()));
            }
        }
    }
}

pub(crate) struct Pool {
    pub dialer: Dialer,
    lines: Mutex<HashMap<Peer, Arc<Line>>>,
    closed: CancellationToken,
    /// Every line runs here, whoever calls first.
    home: Handle,
    /// Does the handshakes that tasks from elsewhere cause.
    pub handshakes: OnceLock<Handle>,
}

impl Pool {
    pub fn new(dialer: Dialer, closed: CancellationToken) -> Arc<Self> {
        let (lines, handshakes) = Default::default();
        Arc::new(Self { dialer, lines, closed, home: Handle::current(), handshakes })
    }

    pub async fn call(self: &Arc<Self>, to: &Peer, body: Bytes, budget: Duration) -> Result<Bytes> {
        check_length(body.len()).map_err(Problem::invalid)?;
        let deadline = Instant::now() + budget.min(LONGEST_BUDGET);
        loop {
            let (answer, reply) = oneshot::channel();
            let slot = Arc::new(Mutex::new(Some(Call { body: body.clone(), deadline, answer })));
            if !self.enqueue(to, &slot) {
                let reason = format!("{MAX_QUEUED} calls are waiting for it");
                return Err(Problem::unsent(cannot_reach(to, reason)));
            }
            let reason = match self.closed.run_until_cancelled(timeout_at(deadline, reply)).await {
                Some(Ok(Ok(Outcome::Served(reply)))) => return Ok(reply),
                Some(Ok(Ok(Outcome::Late))) => continue,
                Some(Ok(Ok(Outcome::Broken(reason)))) => reason,
                Some(Err(_)) => format!("no answer within {} ms", budget.as_millis()),
                Some(Ok(Err(_))) | None => "this node is stopping".to_owned(),
            };
            let unsent = slot.lock().take().is_some();
            return Err(Problem { unsent, ..Problem::unreachable(cannot_reach(to, reason)) });
        }
    }

    pub fn has_line(&self, to: &Peer) -> bool {
        self.lines.lock().get(to).is_some_and(|line| !line.is_in_doubt.load(Relaxed))
    }

    pub fn connected_controllers(&self) -> Vec<Peer> {
        let lines = self.lines.lock();
        lines.keys().filter(|peer| peer.identity == Identity::Controller).cloned().collect()
    }

    pub fn hang_up(&self, to: &Peer) {
        self.lines.lock().get(to).inspect(|line| line.hung_up.notify_waiters());
    }

    fn enqueue(self: &Arc<Self>, to: &Peer, slot: &Arc<Slot>) -> bool {
        let mut lines = self.lines.lock();
        if let Some(line) = lines.get(to) {
            return line.push(slot);
        }
        let line = Arc::new(Line { is_surplus: lines.len() >= LASTING_LINES, ..Line::default() });
        lines.insert(to.clone(), line.clone());
        let (mut tend, home) =
            (Box::pin(self.clone().tend(to.clone(), line.clone())), self.home.clone());
        // Its sockets and its conversations belong to `home`, wherever it is polled.
        let task = std::future::poll_fn(move |context| {
            let _there = home.enter();
            tend.as_mut().poll(context)
        });
        let elsewhere = self.handshakes.get().filter(|_| Handle::current().id() != self.home.id());
        elsewhere.unwrap_or(&self.home).spawn(self.closed.clone().run_until_cancelled_owned(task));
        line.push(slot)
    }

    /// Keeps the line connected while calls come.
    async fn tend(self: Arc<Self>, to: Peer, line: Arc<Line>) {
        while !self.remove_if_unwanted(&to, &line) {
            // Boxed, because a dial is large and brief, and this task is neither.
            match Box::pin(self.connect(&to, &line)).await {
                Ok(released) => _ = released.await,
                Err(error) => line.refuse(&error.to_string()),
            }
            line.is_in_doubt.store(false, Relaxed);
        }
    }

    /// The result ends when the connection takes no more of the line's calls.
    async fn connect(
        &self,
        to: &Peer,
        line: &Arc<Line>,
    ) -> io::Result<oneshot::Receiver<Infallible>> {
        let outdated = self.dialer.credentials.outdated();
        let connection = self.dialer.dial(to, Purpose::Calls, || line.is_wanted()).await?;
        let (lease, released) = oneshot::channel();
        let needs_padding = !connection.get_ref().0.has_short_timeouts;
        let is_borrowed = self.dialer.has_borrowed(&connection);
        let answering = self.dialer.answering(&connection);
        let (reader, writer) = tokio::io::split(connection);
        // Boxed, or its task would have room for it twice.
        let task = Box::pin(converse(
            reader,
            writer,
            line.clone(),
            (lease, outdated),
            needs_padding,
            is_borrowed,
            answering,
        ));
        tokio::spawn(self.closed.clone().run_until_cancelled_owned(task));
        Ok(released)
    }

    /// Calls are queued under the same lock, so none lands on a line without a task.
    fn remove_if_unwanted(&self, to: &Peer, line: &Line) -> bool {
        let mut lines = self.lines.lock();
        !line.is_wanted() && lines.remove(to).is_some()
    }
}
