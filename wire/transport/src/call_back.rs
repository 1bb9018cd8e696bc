//! Calls from a controller over the connection that a host has dialled, which need no handshake.
//!
//! A controller's hello offers that. The host then invites such calls now and again, with the port
//! on which it listens and a reading of its clock.

use std::collections::{HashMap, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use stillpoint_api::{Problem, Result};
use stillpoint_protocol::{BEGIN_WITHIN, Endpoint, Identity, Peer, PeerClock};
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::{Instant, timeout_at};

use crate::frame::{Frame, check_length};
use crate::names::NAMES;
use crate::network::cannot_reach;
use crate::server::serve_in_time;

const INVITE_EVERY: Duration = Duration::from_secs(6);
/// Clocks drift apart, so an older reading is not used.
const INVITATION_LASTS: Duration = Duration::from_secs(30);
/// A connection that owes a reply for so long takes no more calls.
const SILENT_AFTER: Duration = Duration::from_secs(1);
const MAX_AWAITED: usize = 8192;

type Key = (Identity, SocketAddr);

/// A controller's connections from hosts. Two machines may share a name, so the address counts too.
#[derive(Default)]
pub(crate) struct Inviters(Mutex<HashMap<Key, Arc<Inviter>>>);

struct Inviter {
    frames: mpsc::Sender<Box<Frame>>,
    /// None once the connection has ended.
    state: Mutex<Option<State>>,
}

struct State {
    clock: PeerClock,
    last_id: u64,
    /// Each gets None if its request came too late to be served.
    awaited: HashMap<u64, oneshot::Sender<Option<Bytes>>>,
    unanswered_since: Option<Instant>,
}

/// Keeps a connection among the [`Inviters`] until it is dropped.
pub(crate) struct Invitation {
    inviters: Arc<Inviters>,
    key: Key,
    inviter: Arc<Inviter>,
}

impl Inviters {
    pub fn add(
        self: &Arc<Self>,
        host: Identity,
        (ip, port): (IpAddr, u16),
        now: Duration,
        frames: mpsc::Sender<Box<Frame>>,
    ) -> Invitation {
        let (clock, awaited) = (PeerClock::new(now), HashMap::new());
        let state = Mutex::new(Some(State { clock, last_id: 0, awaited, unanswered_since: None }));
        let key = (host, SocketAddr::new(ip.to_canonical(), port));
        let inviter = Arc::new(Inviter { frames, state });
        self.0.lock().insert(key.clone(), inviter.clone());
        Invitation { inviters: self.clone(), key, inviter }
    }

    fn find(&self, peer: &Peer) -> Option<Arc<Inviter>> {
        let at = |address| self.0.lock().get(&(peer.identity.clone(), address)).cloned();
        match peer.address.parse() {
            Ok(address) => at(address),
            Err(_) => NAMES.known(&peer.address).into_iter().find_map(at),
        }
    }

    pub async fn call(&self, to: &Peer, body: Bytes, budget: Duration) -> Result<Bytes> {
        check_length(body.len()).map_err(Problem::invalid)?;
        let deadline = Instant::now() + budget.min(BEGIN_WITHIN);
        let unsent = || Problem::unsent(cannot_reach(to, "no connection from it takes calls"));
        let inviter = self.find(to).ok_or_else(unsent)?;
        while Instant::now() < deadline {
            let Ok(Ok(place)) = timeout_at(deadline, inviter.frames.reserve()).await else { break };
            let Some((id, due, reply)) = inviter.begin(deadline) else { break };
            place.send(
                Frame::Request { id, begin_by: due, deadline: due, body: body.clone() }.into(),
            );
            let reason = match timeout_at(deadline, reply).await {
                Ok(Ok(Some(reply))) => return Ok(reply),
                Ok(Ok(None)) => continue,
                Ok(Err(_)) => "it closed the connection".to_owned(),
                Err(_) => format!("no answer within {} ms", budget.as_millis()),
            };
            return Err(Problem::unreachable(cannot_reach(to, reason)));
        }
        Err(unsent())
    }
}

impl Inviter {
    /// The call's id, its deadline on the host's clock, and where its reply will come.
    fn begin(
        &self,
        deadline: Instant,
    ) -> Option<(u64, Duration, oneshot::Receiver<Option<Bytes>>)> {
        let mut state = self.state.lock();
        let state = state.as_mut().filter(|it| {
            it.clock.age() < INVITATION_LASTS
                && it.unanswered_since.is_none_or(|since| since.elapsed() < SILENT_AFTER)
                && it.awaited.len() < MAX_AWAITED
        })?;
        let (answer, reply) = oneshot::channel();
        state.last_id += 1;
        state.awaited.insert(state.last_id, answer);
        state.unanswered_since.get_or_insert_with(Instant::now);
        Some((state.last_id, state.clock.at(deadline), reply))
    }
}

impl Invitation {
    pub fn renew(&self, now: Duration) {
        self.inviter.state.lock().iter_mut().for_each(|state| state.clock.hear(now));
    }

    pub fn take_reply(&self, id: u64, now: Duration, body: Option<Bytes>) {
        let Some(state) = &mut *self.inviter.state.lock() else { return };
        state.clock.hear(now);
        state.unanswered_since = None;
        if let Some(answer) = state.awaited.remove(&id) {
            let _ = answer.send(body);
        }
    }
}

impl Drop for Invitation {
    fn drop(&mut self) {
        *self.inviter.state.lock() = None;
        let mut all = self.inviters.0.lock();
        if all.get(&self.key).is_some_and(|latest| Arc::ptr_eq(latest, &self.inviter)) {
            all.remove(&self.key);
        }
    }
}

/// What a host serves, and on which port.
pub(crate) type Served = (Weak<dyn Endpoint>, u16);

/// The dialling side of one connection. The default invites nobody.
#[derive(Default)]
pub(crate) struct Answering(Option<Arc<Desk>>);

struct Desk {
    served: Served,
    began: Instant,
    invited_at: Mutex<Option<Instant>>,
    outbox: Mutex<VecDeque<Frame>>,
    filled: Notify,
}

impl Desk {
    fn send(&self, frame: Frame) {
        self.outbox.lock().push_back(frame);
        self.filled.notify_one();
    }
}

impl Answering {
    pub fn new(served: Option<Served>) -> Self {
        let (invited_at, outbox, filled) = Default::default();
        let began = Instant::now();
        Self(served.map(|served| Arc::new(Desk { served, began, invited_at, outbox, filled })))
    }

    /// The invitation, if one is due. It goes in the same write as other frames.
    pub fn invitation(&self) -> Option<Frame> {
        let desk = self.0.as_ref()?;
        let mut last = desk.invited_at.lock();
        last.is_none_or(|last| last.elapsed() >= INVITE_EVERY).then(|| {
            *last = Some(Instant::now());
            Frame::Invite { port: desk.served.1, now: desk.began.elapsed() }
        })
    }

    /// False if no call was invited.
    pub fn serve(&self, id: u64, begin_by: Duration, deadline: Duration, body: &Bytes) -> bool {
        let Some(desk) = self.0.clone() else { return false };
        let (Some(endpoint), body) = (desk.served.0.upgrade(), body.clone()) else { return false };
        tokio::spawn(async move {
            let (from, times) = (&Identity::Controller, [begin_by, deadline]);
            desk.send(serve_in_time(&*endpoint, from, desk.began, id, times, body).await);
        });
        true
    }

    /// Safe to cancel.
    pub async fn next_reply(&self) -> Frame {
        let Some(desk) = &self.0 else { return std::future::pending().await };
        loop {
            if let Some(frame) = desk.outbox.lock().pop_front() {
                return frame;
            }
            desk.filled.notified().await;
        }
    }

    /// Waits a little for the calls in service, whose outcome a close would leave unknown.
    pub async fn finish(&self) {
        let (Some(desk), until) = (&self.0, Instant::now() + BEGIN_WITHIN) else { return };
        let is_busy = || Arc::strong_count(desk) > 1 || !desk.outbox.lock().is_empty();
        while is_busy() && Instant::now() < until {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }
}
