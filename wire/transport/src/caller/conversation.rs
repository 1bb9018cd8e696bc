//! One connection's life on the calling side.
//!
//! A peer that owes a reply and says nothing is pinged. If it stays silent, the next call takes
//! the line from this connection and dials afresh. The calls already sent wait on, because a peer
//! that is only busy will still answer them.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use stillpoint_protocol::{BEGIN_WITHIN, PeerClock, RecentDelay};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, timeout};

use super::{Answer, Line, Outcome};
use crate::call_back::Answering;
use crate::frame::{Frame, write_frames};
use crate::hello::malformed;
use crate::pki::Outdated;

const PING_AFTER: Duration = Duration::from_millis(250);
/// Where TCP's own timer is slow, so many pings follow a request that gets no word, so far apart. They
/// show TCP that the request was lost, and their answers that the reply was.
const PADDING: (u32, Duration) = (3, Duration::from_millis(20));
/// Counted from the ping. A peer that has lately been slow gets more, since a handshake would slow it further.
const RELEASE_AFTER: Duration = Duration::from_millis(750);
/// Counted from the release.
const GIVE_UP_AFTER: Duration = Duration::from_secs(9);
const CLOSE_IDLE_AFTER: Duration = Duration::from_secs(30);
/// A controller that has just called much of its fleet would otherwise run out of files. It
/// outlasts a short copy, whose hosts are called again at its end.
const CLOSE_SURPLUS_AFTER: Duration = Duration::from_secs(5);
const CLOSE_BORROWED_AFTER: Duration = Duration::from_millis(100);

/// A long request gets this much more time to arrive in, which allows for 100 KB/s.
const TIME_PER_BYTE: Duration = Duration::from_micros(10);

struct Conversation {
    line: Arc<Line>,
    state: Mutex<State>,
    sent: Notify,
    heard: Notify,
    ping_due: Notify,
    answering: Answering,
    outdated: Outdated,
}

struct State {
    /// While this is held, the line's calls are ours to send.
    lease: Option<oneshot::Sender<Infallible>>,
    last_id: u64,
    awaited: HashMap<u64, Answer>,
    /// Whether nothing has been heard since the last request, even if its caller has given up.
    unanswered: bool,
    swept_at: Instant,
    clock: PeerClock,
}

/// Sends the line's calls until `lease` is dropped, and returns when their replies are in. It
/// drops that itself once the credentials of its handshake are `outdated`.
pub(super) async fn converse(
    reader: impl AsyncRead + Unpin,
    writer: impl AsyncWrite + Unpin,
    line: Arc<Line>,
    (lease, outdated): (oneshot::Sender<Infallible>, Outdated),
    needs_padding: bool,
    is_borrowed: bool,
    answering: Answering,
) {
    let state = State {
        lease: Some(lease),
        last_id: 0,
        awaited: HashMap::new(),
        unanswered: false,
        swept_at: Instant::now(),
        // Its hello has just come.
        clock: PeerClock::new(Duration::ZERO),
    };
    let [sent, heard, ping_due] = [(); 3].map(|()| Notify::new());
    let conversation =
        Conversation { line, state: Mutex::new(state), sent, heard, ping_due, answering, outdated };
    let rest = match (is_borrowed, conversation.line.is_surplus) {
        (true, _) => CLOSE_BORROWED_AFTER,
        (false, true) => CLOSE_SURPLUS_AFTER,
        (false, false) => CLOSE_IDLE_AFTER,
    };
    // Reading comes first: a close that has arrived keeps new calls off this connection.
    let Err(error) = tokio::select! {
        biased;
        ended = conversation.read(reader) => ended,
        ended = conversation.write(writer, needs_padding) => ended,
        () = conversation.watch(rest) => Err(io::Error::other("it has gone silent")),
    };
    let reason = match error.kind() {
        io::ErrorKind::UnexpectedEof => "it closed the connection".to_owned(),
        _ => error.to_string(),
    };
    for answer in conversation.state.into_inner().awaited.into_values() {
        let _ = answer.send(Outcome::Broken(reason.clone()));
    }
}

impl Conversation {
    async fn read(&self, mut reader: impl AsyncRead + Unpin) -> io::Result<Infallible> {
        loop {
            let frame = Frame::read(&mut reader).await?;
            let mut state = self.state.lock();
            state.unanswered = false;
            self.heard.notify_waiters();
            let (id, now, outcome) = match frame {
                Frame::Reply { id, now, body } => (id, now, Outcome::Served(body)),
                Frame::Late { id, now } => (id, now, Outcome::Late),
                Frame::Pong => continue,
                Frame::Request { id, begin_by, deadline, body }
                    if self.answering.serve(id, begin_by, deadline, &body) =>
                {
                    continue;
                }
                _ => return Err(malformed("it sent a frame that only a caller may send")),
            };
            state.clock.hear(now);
            if let Some(answer) = state.awaited.remove(&id) {
                let _ = answer.send(outcome);
            }
        }
    }

    async fn write(
        &self,
        mut writer: impl AsyncWrite + Unpin,
        needs_padding: bool,
    ) -> io::Result<Infallible> {
        let mut pads_left = 0;
        loop {
            // Made before the queue is read, so that a call between the two is not missed.
            let queued = self.line.queued.notified();
            let first = tokio::select! {
                biased;
                () = self.ping_due.notified() => Frame::Ping,
                Some(request) = async { self.next_request() } => {
                    pads_left = if needs_padding { PADDING.0 } else { 0 };
                    request
                }
                reply = self.answering.next_reply() => reply,
                () = queued => continue,
                () = sleep(PADDING.1), if pads_left > 0 => {
                    if !self.state.lock().unanswered {
                        pads_left = 0;
                        continue;
                    }
                    pads_left -= 1;
                    Frame::Ping
                }
            };
            let invitation = || self.answering.invitation().filter(|_| !self.outdated.is_so());
            let more = || self.next_request().or_else(invitation);
            write_frames(&mut writer, first, more).await?;
        }
    }

    fn next_request(&self) -> Option<Frame> {
        let mut state = self.state.lock();
        if self.outdated.is_so() && state.lease.take().is_some() {
            self.sent.notify_one();
        }
        state.lease.as_ref().filter(|_| !self.line.is_in_doubt.load(Relaxed))?;
        let call = self.line.pop()?;
        state.last_id += 1;
        let id = state.last_id;
        state.awaited.insert(id, call.answer);
        state.unanswered = true;
        self.sent.notify_one();
        let arrives_by = Instant::now() + BEGIN_WITHIN + TIME_PER_BYTE * call.body.len() as u32;
        let [begin_by, deadline] =
            [arrives_by.min(call.deadline), call.deadline].map(|time| state.clock.at(time));
        Some(Frame::Request { id, begin_by, deadline, body: call.body })
    }

    /// Returns when the connection is of no more use. Each wait starts when the one before it has
    /// ended, so that a node which was itself frozen does not blame its peer.
    async fn watch(&self, rest: Duration) {
        let hears_within = async |time| timeout(time, self.heard.notified()).await.is_ok();
        let mut slowness = RecentDelay::default();
        loop {
            if !self.expects_word() {
                let is_released = self.state.lock().lease.is_none();
                if is_released {
                    if self.outdated.is_so() {
                        self.answering.finish().await;
                    }
                    return;
                }
                tokio::select! {
                    biased;
                    () = self.sent.notified() => {}
                    () = self.line.hung_up.notified() => {
                        self.state.lock().lease = None;
                        return self.answering.finish().await;
                    }
                    () = sleep(rest) => return,
                }
            } else if !hears_within(PING_AFTER).await {
                self.ping_due.notify_one();
                let pinged = Instant::now();
                if !hears_within(RELEASE_AFTER + slowness.get() * 4).await
                    && !self.doubt_until(hears_within(GIVE_UP_AFTER)).await
                {
                    return;
                }
                slowness.note(pinged.elapsed().min(RELEASE_AFTER));
            }
        }
    }

    /// Keeps the line if the peer is `heard` before another call comes. Else each host would greet a
    /// controller that had once been late with a handshake, and so keep it late.
    async fn doubt_until(&self, heard: impl Future<Output = bool>) -> bool {
        if self.state.lock().lease.is_none() {
            return heard.await;
        }
        let (mut heard, queued) = (std::pin::pin!(heard), self.line.queued.notified());
        self.line.is_in_doubt.store(true, Relaxed);
        if !self.line.is_wanted() {
            tokio::select! {
                biased;
                is_heard = &mut heard => {
                    if is_heard {
                        self.line.is_in_doubt.store(false, Relaxed);
                        self.line.queued.notify_waiters();
                    }
                    return is_heard;
                }
                () = queued => {}
                () = self.line.hung_up.notified() => {}
            }
        }
        self.state.lock().lease = None;
        heard.await
    }

    fn expects_word(&self) -> bool {
        let mut state = self.state.lock();
        if state.swept_at.elapsed() >= PING_AFTER {
            state.swept_at = Instant::now();
            state.awaited.retain(|_, answer| !answer.is_closed());
        }
        state.unanswered || !state.awaited.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::caller::Call;

    #[tokio::test(start_paused = true)]
    async fn pings_follow_a_request_that_gets_no_word_only_where_tcp_needs_them() {
        for (needs_padding, expected) in [(true, &[0, 20, 40, 60, 250][..]), (false, &[0, 250])] {
            let (near, mut far) = tokio::io::duplex(4096);
            let ((reader, writer), line) = (tokio::io::split(near), Arc::new(Line::default()));
            let (began, (answer, _reply)) = (Instant::now(), oneshot::channel());
            let call = Call { body: "hello".into(), deadline: began + GIVE_UP_AFTER, answer };
            let slot = Arc::new(Mutex::new(Some(call)));
            line.push(&slot);
            tokio::spawn(converse(
                reader,
                writer,
                line,
                (oneshot::channel().0, Outdated::default()),
                needs_padding,
                false,
                Answering::default(),
            ));
            for at in expected {
                Frame::read(&mut far).await.unwrap();
                assert_eq!(began.elapsed().as_millis(), *at);
            }
        }
    }
}
