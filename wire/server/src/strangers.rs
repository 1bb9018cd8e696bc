//! Bounds what a connection costs until it has shown a good token that has room for it.

use std::io;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use axum::http::request::Parts;
use axum::http::{HeaderMap, Request, Version};
use stillpoint_api::{Code, Problem};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::lobby::Lobby;
use crate::policy::MAX_HEAD_BYTES;
use crate::room::{Room, Seat};

/// Past this many, the oldest is closed.
const MAX_STRANGERS: usize = 1024;
/// The same, for those that have sent more than [`FEW_REQUESTS`] or [`SIP_BYTES`].
const MAX_TALKATIVE: usize = 32;
const TOKEN_WITHIN: Duration = Duration::from_secs(10);
const FEW_REQUESTS: u32 = 16;
const MAX_REQUESTS: u32 = 256;
/// As in HTTP/1.1. In HTTP/2 a header can take one byte to send, and a hundred to keep.
const MAX_HEADERS: usize = 100;
/// HTTP/2 opens a stream for every request in what it has read, before any can be counted.
const SIP_BYTES: usize = 4 << 10;
/// Enough for the longest head that is answered.
const MAX_BYTES: usize = 5 * MAX_HEAD_BYTES;

pub struct Strangers {
    all: Lobby,
    talkative: Lobby,
    /// Where they go once they have shown a token.
    welcome: Room,
}

impl Strangers {
    /// The places of all `connections` are shared out so that a newcomer always finds one.
    pub fn new(connections: usize) -> Self {
        let strangers = MAX_STRANGERS.min(connections / 4);
        let welcome = Room::of_at_most(connections - strangers);
        Self { all: Lobby::new(strangers), talkative: Lobby::new(MAX_TALKATIVE), welcome }
    }
}

/// The connection on which a request came.
#[derive(Clone)]
pub struct Visitor {
    standing: watch::Sender<Standing>,
    pub accepted: Instant,
    room: Room,
    seat: Arc<OnceLock<Seat>>,
}

#[derive(Clone, Copy, Default)]
struct Standing {
    is_welcome: bool,
    /// It speaks HTTP/1, and so costs no more than one request.
    is_serial: bool,
    requests: u32,
    bytes: usize,
}

impl Standing {
    fn is_talkative(self) -> bool {
        self.requests > FEW_REQUESTS || self.bytes > SIP_BYTES
    }

    fn has_had_its_share(self) -> bool {
        !self.is_welcome && (self.requests > MAX_REQUESTS || self.bytes > MAX_BYTES)
    }
}

impl Visitor {
    pub fn new(strangers: &Strangers) -> Self {
        let (room, seat) = (strangers.welcome.clone(), Arc::default());
        Self { standing: watch::Sender::default(), accepted: Instant::now(), room, seat }
    }

    pub fn of(request: &Parts) -> &Self {
        request.extensions.get().expect("each request came on a connection")
    }

    /// Counts a request as it arrives, and says whether to serve it. The first one's token is
    /// checked at once, so that a client may begin with any number of calls.
    pub fn may_ask<B>(
        &self,
        request: &Request<B>,
        id_in: impl Fn(&HeaderMap) -> Option<String>,
    ) -> bool {
        let Standing { is_welcome, requests, .. } = *self.standing.borrow();
        let is_let_in = || id_in(request.headers()).is_some_and(|id| self.welcome(&id).is_ok());
        if is_welcome || requests == 0 && is_let_in() {
            return true;
        }
        let weight = if request.headers().len() > MAX_HEADERS { MAX_REQUESTS + 1 } else { 1 };
        self.standing.send_modify(|standing| {
            standing.requests = standing.requests.saturating_add(weight);
            standing.is_serial = request.version() < Version::HTTP_2;
        });
        !self.standing.borrow().has_had_its_share()
    }

    pub fn is_welcome(&self) -> bool {
        self.standing.borrow().is_welcome
    }

    /// The connection counts for the first good token that it shows.
    pub fn welcome(&self, token_id: &str) -> Result<(), Problem> {
        if !self.is_welcome() {
            let seat = self.room.enter(token_id).map_err(|taken| {
                Problem::new(Code::Overloaded, format!("{taken} connections are open already"))
            })?;
            drop(self.seat.set(seat));
            self.standing.send_modify(|standing| standing.is_welcome = true);
        }
        Ok(())
    }

    /// Returns when the connection must be closed, and never once it has shown a good token.
    pub async fn is_unwelcome(&self, strangers: &Strangers) {
        let mut changes = self.standing.subscribe();
        let stay = async {
            drop(changes.wait_for(|now| now.is_welcome || now.is_talkative()).await);
            let settled = changes.wait_for(|now| now.is_welcome || now.has_had_its_share());
            strangers.talkative.wait(async { drop(settled.await) }).await
        };
        _ = timeout(TOKEN_WITHIN, strangers.all.wait(stay)).await;
        if self.is_welcome() {
            std::future::pending().await
        }
    }
}

/// Reads a stranger's bytes in sips, and lets each be counted before the next.
pub struct Rationed<S> {
    stream: S,
    visitor: Visitor,
    has_sipped: bool,
}

impl<S> Rationed<S> {
    pub fn new(stream: S, visitor: Visitor) -> Self {
        Self { stream, visitor, has_sipped: false }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Rationed<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let standing = *self.visitor.standing.borrow();
        if standing.is_welcome || standing.is_serial {
            return Pin::new(&mut self.stream).poll_read(context, buffer);
        }
        if standing.has_had_its_share() {
            return Poll::Ready(Err(io::ErrorKind::QuotaExceeded.into()));
        }
        if std::mem::take(&mut self.has_sipped) {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let mut sip =
            ReadBuf::new(buffer.initialize_unfilled_to(buffer.remaining().min(SIP_BYTES)));
        ready!(Pin::new(&mut self.stream).poll_read(context, &mut sip))?;
        let length = sip.filled().len();
        buffer.advance(length);
        self.has_sipped = true;
        self.visitor.standing.send_modify(|standing| standing.bytes += length);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Rationed<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
