//! Accepts connections, and keeps those without a token from crowding out the rest.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::http::request::Parts;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use rustix::net::sockopt;
use stillpoint_api::{Code, Problem};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, watch};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tower::ServiceExt;

use super::lobby::Lobby;
use super::policy::MAX_HEAD_BYTES;
use super::turnstile::Turnstile;
use crate::clock::LATEST_ARRIVAL;

const MAX_CONNECTIONS: usize = 16_384;
/// Connections that have shown no good token yet. Past this many, the oldest is closed.
const MAX_STRANGERS: usize = 1024;
const ACCEPT_AT_ONCE: u64 = 32;
const TOKEN_WITHIN: Duration = Duration::from_secs(10);
const MAX_TRIES: u32 = 256;
const PROBE_EVERY: Duration = Duration::from_secs(1);
const IDLE_FOR: Duration = Duration::from_secs(300);
/// hyper refuses a longer head by itself, and gives no reason. So it reads well past the limit.
const READ_HEAD_BYTES: usize = 4 * MAX_HEAD_BYTES;
/// More than the lanes admit, so that a flood gets refusals rather than a queue in its client.
const MAX_STREAMS: u32 = 40_000;

/// The connection on which a request came.
#[derive(Clone)]
pub struct Visitor {
    standing: watch::Sender<Standing>,
    pub accepted: Instant,
}

#[derive(Clone, Copy, Default)]
struct Standing {
    is_welcome: bool,
    refusals: u32,
}

impl Standing {
    fn has_had_its_tries(self) -> bool {
        !self.is_welcome && self.refusals >= MAX_TRIES
    }
}

impl Visitor {
    fn new() -> Self {
        Self { standing: watch::Sender::default(), accepted: Instant::now() }
    }

    pub fn of(request: &Parts) -> &Self {
        request.extensions.get().expect("each request came on a connection")
    }

    pub fn is_guessing(&self) -> bool {
        let standing = *self.standing.borrow();
        !standing.is_welcome && standing.refusals > 0
    }

    /// Runs `check`, which is costly for a wrong token, unless the connection is being closed.
    pub fn screen<T>(&self, check: impl FnOnce() -> Result<T, Problem>) -> Result<T, Problem> {
        let standing = *self.standing.borrow();
        if standing.has_had_its_tries() {
            return Err(Problem::new(
                Code::Unauthorized,
                "too many wrong tokens on one connection",
            ));
        }
        let outcome = check();
        if !standing.is_welcome {
            self.standing.send_modify(|standing| match outcome {
                Ok(_) => standing.is_welcome = true,
                Err(_) => standing.refusals += 1,
            });
        }
        outcome
    }

    /// Returns when the connection must be closed, and never once it has shown a good token.
    async fn is_unwelcome(&self, strangers: &Lobby) {
        let mut changes = self.standing.subscribe();
        let settled = changes.wait_for(|now| now.is_welcome || now.has_had_its_tries());
        _ = timeout(TOKEN_WITHIN, strangers.wait(async { drop(settled.await) })).await;
        if self.standing.borrow().is_welcome {
            std::future::pending().await
        }
    }
}

pub async fn serve(listener: TcpListener, mut tls: rustls::ServerConfig, router: Router) {
    tls.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    let acceptor = TlsAcceptor::from(Arc::new(tls));
    let room = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    let strangers = Arc::new(Lobby::new(MAX_STRANGERS));
    let handshakes = Arc::new(Turnstile::new());
    for number in 1.. {
        // Newcomers wait in the kernel, rather than evict those whose handshakes wait for a thread.
        if number % ACCEPT_AT_ONCE == 0 {
            handshakes.pass().await;
        }
        let socket = accept(&listener).await;
        let Ok(place) = room.clone().try_acquire_owned() else { continue };
        let (visitor, strangers) = (Visitor::new(), strangers.clone());
        let conversation =
            converse(socket, acceptor.clone(), handshakes.clone(), router.clone(), visitor.clone());
        tokio::spawn(async move {
            tokio::select! {
                ending = conversation => tracing::debug!(?ending, "an API connection ended"),
                () = visitor.is_unwelcome(&strangers) => {}
            }
            drop(place);
        });
    }
}

async fn accept(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((socket, _)) => return socket,
            Err(cause) => {
                tracing::warn!(%cause, "cannot accept an API connection");
                sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

/// A client that gives no deadline could otherwise have its request delivered when a partition
/// heals, minutes after it gave up.
fn drop_when_cut_off(socket: &TcpStream) -> rustix::io::Result<()> {
    sockopt::set_tcp_keepidle(socket, PROBE_EVERY)?;
    sockopt::set_tcp_keepintvl(socket, PROBE_EVERY)?;
    sockopt::set_tcp_keepcnt(
        socket,
        (LATEST_ARRIVAL.as_secs() / PROBE_EVERY.as_secs() - 1) as u32,
    )?;
    sockopt::set_socket_keepalive(socket, true)
}

async fn converse(
    socket: TcpStream,
    acceptor: TlsAcceptor,
    handshakes: Arc<Turnstile>,
    router: Router,
    visitor: Visitor,
) -> Result<(), tower::BoxError> {
    socket.set_nodelay(true)?;
    drop_when_cut_off(&socket)?;
    let stream = handshakes.each_step(acceptor.accept(socket)).await?;
    let service = router.map_request(move |mut request: hyper::Request<_>| {
        request.extensions_mut().insert(visitor.clone());
        request
    });
    let mut http = auto::Builder::new(TokioExecutor::new());
    http.http1()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_FOR)
        .max_buf_size(READ_HEAD_BYTES);
    http.http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(Duration::from_secs(60))
        .max_header_list_size(READ_HEAD_BYTES as u32)
        .max_concurrent_streams(MAX_STREAMS)
        // After a freeze, the socket holds every call that its client has given up meanwhile.
        .max_pending_accept_reset_streams(MAX_STREAMS as usize);
    http.serve_connection(TokioIo::new(stream), TowerToHyperService::new(service)).await
}
