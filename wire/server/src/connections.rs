//! Accepts connections, and keeps those without a token, or of one token, from crowding out the rest.

use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use futures_util::TryFutureExt;
use futures_util::future::{Either, ready};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use rustix::net::sockopt;
use stillpoint_http::clock::LATEST_ARRIVAL;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::sleep;
use tokio_rustls::TlsAcceptor;
use tower::ServiceExt;

use crate::Api;
use crate::admission::authenticate;
use crate::deadline::Arrival;
use crate::panics::{Confining, confine_panics};
use crate::policy::MAX_HEAD_BYTES;
use crate::strangers::{Rationed, Strangers, Visitor};
use crate::turnstile::Turnstile;

const ACCEPT_AT_ONCE: u64 = 32;
const PROBE_EVERY: Duration = Duration::from_secs(1);
const IDLE_FOR: Duration = Duration::from_secs(300);
/// hyper refuses a longer head by itself, and gives no reason. So it reads well past the limit.
const READ_HEAD_BYTES: usize = 4 * MAX_HEAD_BYTES;
/// More than the lanes admit, so that a flood gets refusals rather than a queue in its client.
const MAX_STREAMS: u32 = 40_000;

pub async fn serve(
    listener: TcpListener,
    mut tls: rustls::ServerConfig,
    router: Router,
    api: Arc<Api>,
) {
    tls.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    let acceptor = TlsAcceptor::from(Arc::new(tls));
    // Those that have just been accepted, or told to go, have no other place.
    let room = Arc::new(Semaphore::new(api.max_connections + 2 * ACCEPT_AT_ONCE as usize));
    let strangers = Arc::new(Strangers::new(api.max_connections));
    let handshakes = Arc::new(Turnstile::new());
    for number in 1.. {
        // Newcomers wait in the kernel, rather than evict those whose handshakes wait for a thread.
        if number % ACCEPT_AT_ONCE == 0 {
            handshakes.pass().await;
        }
        let socket = accept(&listener).await;
        let Ok(place) = room.clone().try_acquire_owned() else { continue };
        let (visitor, strangers) = (Visitor::new(&strangers), strangers.clone());
        let conversation = converse(
            socket,
            acceptor.clone(),
            handshakes.clone(),
            router.clone(),
            api.clone(),
            visitor.clone(),
        );
        tokio::spawn(confine_panics(async move {
            tokio::select! {
                ending = conversation => tracing::debug!(?ending, "an API connection ended"),
                () = visitor.is_unwelcome(&strangers) => {}
            }
            drop(place);
        }));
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
    api: Arc<Api>,
    visitor: Visitor,
) -> Result<(), tower::BoxError> {
    socket.set_nodelay(true)?;
    drop_when_cut_off(&socket)?;
    let descriptor = socket.as_raw_fd();
    let stream = handshakes.each_step(acceptor.accept(socket)).await?;
    let stream = Rationed::new(stream, visitor.clone());
    let service = hyper::service::service_fn(move |mut request: hyper::Request<_>| {
        if !visitor.may_ask(&request, |headers| Some(authenticate(&api, headers).ok()?.id.clone()))
        {
            return Either::Left(ready(Err(io::Error::from(io::ErrorKind::QuotaExceeded))));
        }
        request.extensions_mut().insert(visitor.clone());
        request.extensions_mut().insert(Arrival::on(descriptor));
        Either::Right(router.clone().oneshot(request).map_err(|never| match never {}))
    });
    let mut http = auto::Builder::new(Confining);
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
    http.serve_connection(TokioIo::new(stream), service).await
}
