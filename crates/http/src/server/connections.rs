//! Accepts connections, and keeps those without a token from crowding out the rest.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tower::ServiceExt;

const MAX_CONNECTIONS: usize = 16_384;
/// Connections that have shown no good token yet. Past this many, the oldest is closed.
const MAX_STRANGERS: usize = 1024;
const TOKEN_WITHIN: Duration = Duration::from_secs(10);
const IDLE_FOR: Duration = Duration::from_secs(300);
const MAX_HEAD_BYTES: usize = 16 << 10;
/// More than the lanes admit, so that a flood gets refusals rather than a queue in its client.
const MAX_STREAMS: u32 = 40_000;

enum Fate {
    Welcomed,
    Evicted,
}

/// In order of arrival.
type Strangers = Arc<Mutex<BTreeMap<u64, oneshot::Sender<Fate>>>>;

/// The connection on which a request came.
#[derive(Clone)]
pub struct Visitor {
    number: u64,
    strangers: Strangers,
    turn: Arc<tokio::sync::Mutex<()>>,
}

impl Visitor {
    fn arrive(number: u64, strangers: &Strangers) -> (Self, oneshot::Receiver<Fate>) {
        let (sender, fate) = oneshot::channel();
        let mut waiting = strangers.lock();
        waiting.insert(number, sender);
        if waiting.len() > MAX_STRANGERS
            && let Some((_, oldest)) = waiting.pop_first()
        {
            _ = oldest.send(Fate::Evicted);
        }
        (Self { number, strangers: strangers.clone(), turn: Arc::default() }, fate)
    }

    /// Lets costly work go ahead one call at a time, each behind every other task that is ready. So
    /// a connection full of wrong tokens gets no more of the server than any other.
    pub async fn take_turn(&self) -> impl Sized {
        let turn = self.turn.lock().await;
        tokio::task::yield_now().await;
        turn
    }

    /// It has shown a good token, and may stay.
    pub fn welcome(&self) {
        if let Some(stranger) = self.strangers.lock().remove(&self.number) {
            _ = stranger.send(Fate::Welcomed);
        }
    }
}

pub async fn serve(listener: TcpListener, mut tls: rustls::ServerConfig, router: Router) {
    tls.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    let acceptor = TlsAcceptor::from(Arc::new(tls));
    let room = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    let strangers = Strangers::default();
    for number in 0.. {
        let socket = accept(&listener).await;
        let Ok(place) = room.clone().try_acquire_owned() else { continue };
        let (visitor, fate) = Visitor::arrive(number, &strangers);
        let conversation = converse(socket, acceptor.clone(), router.clone(), visitor.clone());
        tokio::spawn(async move {
            tokio::select! {
                ending = conversation => tracing::debug!(?ending, "an API connection ended"),
                () = unwelcome(fate) => {}
            }
            visitor.strangers.lock().remove(&number);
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

/// Returns when the connection must be closed, and never for one that was welcomed.
async fn unwelcome(fate: oneshot::Receiver<Fate>) {
    if let Ok(Ok(Fate::Welcomed)) = timeout(TOKEN_WITHIN, fate).await {
        std::future::pending().await
    }
}

async fn converse(
    socket: TcpStream,
    acceptor: TlsAcceptor,
    router: Router,
    visitor: Visitor,
) -> Result<(), tower::BoxError> {
    socket.set_nodelay(true)?;
    let stream = acceptor.accept(socket).await?;
    let service = router.map_request(move |mut request: hyper::Request<_>| {
        request.extensions_mut().insert(visitor.clone());
        request
    });
    let mut http = auto::Builder::new(TokioExecutor::new());
    http.http1()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_FOR)
        .max_buf_size(MAX_HEAD_BYTES);
    http.http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(Duration::from_secs(60))
        .max_header_list_size(MAX_HEAD_BYTES as u32)
        .max_concurrent_streams(MAX_STREAMS)
        // After a freeze, the socket holds every call that its client has given up meanwhile.
        .max_pending_accept_reset_streams(MAX_STREAMS as usize);
    http.serve_connection(TokioIo::new(stream), TowerToHyperService::new(service)).await
}
