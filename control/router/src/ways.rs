//! The way by which a command reaches its host.
//!
//! A controller dials the host, until commands cost it more handshakes than it can spare. Beyond
//! that they take the connection that the host keeps for its heartbeats, through whichever
//! controller has it. See `journal/ways-to-a-host.md`.

use std::collections::HashMap;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::future::{BoxFuture, select_ok};
use parking_lot::Mutex;
use stillpoint_api::{Code, Problem, Result};
use stillpoint_protocol::{HostClient, Identity, Network, Peer, Stream, refusal};
use tokio::time::Instant;

use crate::{Router, name_of, time_until};

/// An answer that is no older shows that the host's answers arrive.
const JUST_NOW: Duration = Duration::from_millis(100);

/// Commands may cost a handshake this often, and so many at once.
const DIAL_EVERY: Duration = Duration::from_millis(20);
const DIALS_AT_ONCE: u32 = 512;

/// What a silent controller may cost a command, before its host is dialled after all.
const PATIENCE: Duration = Duration::from_millis(400);

/// Begins a call that is to be passed on, as no JSON does. The host's name, its address and the
/// request follow, with the same byte between them.
const MARK: u8 = 0;

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Way {
    Dialled,
    /// Over the host's connection to this controller.
    Back,
    /// Over its connection to that one.
    Through(Peer),
}

#[derive(Default)]
pub(crate) struct Ways {
    /// By which way each host last answered, and when. A failure removes it.
    answered: Mutex<HashMap<Peer, (Way, Instant)>>,
    /// The handshakes so far use up the allowance until then.
    dials_paid_at: Mutex<Option<Instant>>,
}

impl Ways {
    fn has_spare_dial(&self) -> bool {
        self.dials_paid_at.lock().is_none_or(|at| time_until(at) < DIAL_EVERY * DIALS_AT_ONCE)
    }

    fn may_dial(&self) -> bool {
        let (may, now) = (self.has_spare_dial(), Instant::now());
        if may {
            let paid_at = &mut *self.dials_paid_at.lock();
            *paid_at = Some(paid_at.unwrap_or(now).max(now) + DIAL_EVERY);
        }
        may
    }

    fn note(&self, peer: &Peer, way: &Way, has_answered: bool) {
        let (mut answered, now) = (self.answered.lock(), Instant::now());
        match answered.get_mut(peer) {
            _ if !has_answered => _ = answered.remove(peer),
            Some((known, at)) if known == way => *at = now,
            _ => _ = answered.insert(peer.clone(), (way.clone(), now)),
        }
    }
}

/// The network, by one way.
pub(crate) struct Route<'a> {
    router: &'a Router,
    pub way: Way,
}

impl<'a> Route<'a> {
    /// Notes whether the host has answered.
    pub async fn ask<T, F: Future<Output = Result<T>>>(
        &'a self,
        peer: &'a Peer,
        deadline: Instant,
        call: impl FnOnce(HostClient<'a>) -> F,
    ) -> Result<T> {
        let outcome = call(HostClient { network: self, peer, budget: time_until(deadline) }).await;
        let is_silent = outcome.as_ref().is_err_and(|problem| problem.code == Code::Unreachable);
        if outcome.is_ok() || is_silent {
            self.router.ways.note(peer, &self.way, outcome.is_ok());
        }
        outcome
    }
}

#[async_trait]
impl Network for Route<'_> {
    async fn call(&self, to: &Peer, request: Bytes, budget: Duration) -> Result<Bytes> {
        let network = &self.router.network;
        match &self.way {
            Way::Dialled => network.call(to, request, budget).await,
            Way::Back => network.call_back(to, request, budget).await,
            Way::Through(gateway) => {
                let parts = [&[], name_of(to).as_bytes(), to.address.as_bytes(), &request];
                network.call(gateway, parts.join(&MARK).into(), budget).await
            }
        }
    }

    async fn open_stream(&self, to: &Peer) -> std::io::Result<Box<dyn Stream>> {
        self.router.network.open_stream(to).await
    }

    fn stream_bytes(&self) -> u64 {
        self.router.network.stream_bytes()
    }
}

/// Until when a way that needs no handshake is tried.
fn soon(deadline: Instant) -> Instant {
    Instant::now() + PATIENCE.min(time_until(deadline) / 2)
}

impl Router {
    /// Passes on another controller's call, if `request` is one. That controller still owns it, and
    /// withdraws it if need be.
    pub async fn pass_on(
        &self,
        from: &Identity,
        request: &Bytes,
        budget: Duration,
    ) -> Option<Bytes> {
        let rest = request.strip_prefix(&[MARK]).filter(|_| *from == Identity::Controller)?;
        let mut parts = rest.splitn(3, |byte| *byte == MARK);
        let mut text = || Some(str::from_utf8(parts.next()?).ok()?.to_owned());
        let to = Peer { identity: Identity::Host(text()?), address: text()? };
        let reply = self.network.call_back(&to, request.slice_ref(parts.next()?), budget).await;
        Some(reply.unwrap_or_else(refusal))
    }

    /// A way for a command. One that `takes_hold` goes only where the host has just answered, since a
    /// host whose answers are being lost must not be given a hold to take.
    pub(crate) async fn route_to(
        &self,
        peer: &Peer,
        takes_hold: bool,
        deadline: Instant,
    ) -> Result<Route<'_>> {
        let last = self.ways.answered.lock().get(peer).cloned();
        let way = match last {
            Some((way, at)) if at.elapsed() <= JUST_NOW && !self.has_shorter_way(peer, &way) => way,
            _ if !takes_hold && self.network.is_connected(peer) => Way::Dialled,
            _ => self.probe(peer, None, deadline).await.map_err(Problem::unsent)?,
        };
        Ok(self.route(way))
    }

    /// For a caller that asks many hosts. Past the handshakes that can be spared, it goes through the
    /// host's `keeper`, and dials only if that fails.
    pub async fn ask_one_of_many<T>(
        &self,
        (peer, keeper): (&Peer, Option<String>),
        deadline: Instant,
        call: impl for<'a> Fn(HostClient<'a>) -> BoxFuture<'a, Result<T>>,
    ) -> Result<T> {
        let call = &call;
        let by = |way, deadline| async move {
            let (network, budget) = (&self.route(way), time_until(deadline));
            call(HostClient { network, peer, budget }).await
        };
        if let Some(address) = keeper.filter(|_| !self.may_call_directly(peer)) {
            let way = match address == self.address {
                true => Way::Back,
                false => Way::Through(Peer { identity: Identity::Controller, address }),
            };
            if let Ok(found) = by(way, soon(deadline)).await {
                return Ok(found);
            }
        }
        by(Way::Dialled, deadline).await
    }

    fn may_call_directly(&self, peer: &Peer) -> bool {
        self.network.is_connected(peer) || self.ways.may_dial()
    }

    /// Busy hosts ask most often, and so get most of the handshakes.
    fn has_shorter_way(&self, peer: &Peer, way: &Way) -> bool {
        matches!(way, Way::Through(_))
            && (self.network.is_connected(peer) || self.ways.has_spare_dial())
    }

    pub(crate) fn route(&self, way: Way) -> Route<'_> {
        Route { router: self, way }
    }

    /// Has the host answer, and judge the `token` if there is one. Only a dialled host is believed to
    /// refuse, since a controller on the way may be of a release that passes on nothing.
    pub(crate) async fn probe(
        &self,
        peer: &Peer,
        token: Option<String>,
        deadline: Instant,
    ) -> Result<Way> {
        let token = &token;
        let by = |way, deadline| async move {
            let route = self.route(way);
            let budget = time_until(deadline);
            HostClient { network: &route, peer, budget }.judge(token.clone()).await?;
            Ok(route.way)
        };
        let without_dialling = async {
            if self.may_call_directly(peer) {
                return None;
            }
            let soon = soon(deadline);
            let last = self.ways.answered.lock().get(peer).map(|(way, _)| way.clone());
            let gateway = last.filter(|way| matches!(way, Way::Through(_)));
            for way in [Way::Back].into_iter().chain(gateway) {
                if let Ok(way) = by(way, soon).await {
                    return Some(way);
                }
            }
            let through = |address: &String| {
                let gateway = Peer { identity: Identity::Controller, address: address.clone() };
                Box::pin(by(Way::Through(gateway), soon))
            };
            let outline = self.directory.outline();
            let others = outline.controllers.iter().filter(|it| **it != self.address);
            let asked = Some(Vec::from_iter(others.map(through))).filter(|it| !it.is_empty())?;
            Some(select_ok(asked).await.ok()?.0)
        };
        let found: Result<Way> = match without_dialling.await {
            Some(way) => Ok(way),
            None => by(Way::Dialled, deadline).await,
        };
        self.ways.note(peer, found.as_ref().unwrap_or(&Way::Dialled), found.is_ok());
        found
    }
}
