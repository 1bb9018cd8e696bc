//! One HTTP/2 connection to a server, made when it is needed.

use std::convert::Infallible;
use std::error::Error;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, WeakShared};
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper::{Request, Response, Uri};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use parking_lot::Mutex;
use stillpoint_api::{Problem, Result};
use stillpoint_protocol::PeerClock;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tower::{BoxError, ServiceExt};

use crate::clock::{CLOCK, DEADLINE, LATEST_ARRIVAL, Time};

const CONNECT_WITHIN: Duration = Duration::from_secs(5);
/// Pings find a frozen server under a lengthy call.
const PING_EVERY: Duration = Duration::from_secs(2);
const PING_WITHIN: Duration = Duration::from_secs(10);
/// How long a connection is kept idle, and the reading of its server's clock with it.
const IDLE_FOR: Duration = Duration::from_secs(60);

pub struct Link {
    origin: Uri,
    connector: HttpsConnector<HttpConnector>,
    adapts_window: bool,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    open: Option<Arc<Connection>>,
    /// All who wait share it, and it ends when the last of them gives up.
    dial: Option<WeakShared<BoxFuture<'static, Result<Arc<Connection>>>>>,
}

struct Connection {
    sender: SendRequest<Full<Bytes>>,
    /// The end of the handshake, by which the server had accepted the connection.
    made: Instant,
    used: Mutex<Instant>,
    /// The id of the server's clock, and what is known of it.
    clock: Mutex<Option<(u64, PeerClock)>>,
}

impl Link {
    pub fn new(origin: &Uri, tls: &rustls::ClientConfig, adapts_window: bool) -> Self {
        let mut tcp = HttpConnector::new();
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        let connector = HttpsConnectorBuilder::new()
            .with_tls_config(tls.clone())
            .https_only()
            .enable_http2()
            .wrap_connector(tcp);
        Self { origin: origin.clone(), connector, adapts_window, state: Arc::default() }
    }

    /// Tells the server not to act after `deadline`. An error has only the cause as its detail.
    pub async fn send(
        &self,
        mut request: Request<Full<Bytes>>,
        deadline: Instant,
    ) -> Result<Response<Incoming>> {
        let connection = self.connection().await?;
        let due = connection.time_at(deadline.min(Instant::now() + LATEST_ARRIVAL));
        request.headers_mut().insert(DEADLINE, due.into());
        match connection.sender.clone().try_send_request(request).await {
            Ok(response) => {
                connection.hear(&response);
                Ok(response)
            }
            Err(mut failure) => {
                let unsent = failure.take_message().is_some();
                let error = failure.into_error();
                // A server that has said goodbye takes no new calls, though it ends its old ones.
                self.state.lock().open.take_if(|open| Arc::ptr_eq(open, &connection));
                Err(Problem { unsent, ..Problem::unreachable(root_cause(&error)) })
            }
        }
    }

    pub async fn connect(&self) -> Result<()> {
        self.connection().await.map(drop)
    }

    /// Keeps a connection from being closed as idle, and dials none.
    pub async fn keep_open(&self) -> Infallible {
        loop {
            self.state.lock().open.iter().for_each(|open| *open.used.lock() = Instant::now());
            sleep(IDLE_FOR / 3).await;
        }
    }

    async fn connection(&self) -> Result<Arc<Connection>> {
        let dial = {
            let mut state = self.state.lock();
            if let Some(open) = state.open.as_ref().filter(|open| !open.sender.is_closed()) {
                *open.used.lock() = Instant::now();
                return Ok(open.clone());
            }
            let shared = state.dial.as_ref().and_then(WeakShared::upgrade);
            let dial = shared.unwrap_or_else(|| self.dial().boxed().shared());
            state.dial = dial.downgrade();
            dial
        };
        dial.await
    }

    fn dial(&self) -> impl Future<Output = Result<Arc<Connection>>> + use<> {
        let connect = self.connector.clone().oneshot(self.origin.clone());
        let mut http = Builder::new(TokioExecutor::new());
        http.adaptive_window(self.adapts_window)
            .timer(TokioTimer::new())
            .keep_alive_interval(PING_EVERY)
            .keep_alive_timeout(PING_WITHIN)
            // A server that thaws answers all the calls that were given up meanwhile.
            .max_local_error_reset_streams(None);
        let shake_hands = async move {
            let stream = timeout(CONNECT_WITHIN, connect).await??;
            let made = Instant::now();
            let (sender, work) = http.handshake(stream).await?;
            tokio::spawn(work);
            let (used, clock) = (Mutex::new(made), Mutex::default());
            Ok::<_, BoxError>(Arc::new(Connection { sender, made, used, clock }))
        };
        let state = self.state.clone();
        async move {
            let outcome = shake_hands.await.map_err(|error| Problem::unsent(root_cause(&*error)));
            *state.lock() = State { open: outcome.clone().ok(), dial: None };
            if let Ok(connection) = &outcome {
                tokio::spawn(close_when_idle(Arc::downgrade(&state), Arc::downgrade(connection)));
            }
            outcome
        }
    }
}

/// Calls that are under way on it run to their end.
async fn close_when_idle(state: Weak<Mutex<State>>, connection: Weak<Connection>) {
    let idle_at = || Some(*connection.upgrade()?.used.lock() + IDLE_FOR);
    while let Some(at) = idle_at().filter(|at| *at > Instant::now()) {
        sleep_until(at).await;
    }
    if let Some(state) = state.upgrade() {
        state.lock().open.take_if(|open| Arc::as_ptr(open) == connection.as_ptr());
    }
}

impl Connection {
    /// The least that the server's clock will show at `instant`.
    fn time_at(&self, instant: Instant) -> Time {
        match *self.clock.lock() {
            Some((id, clock)) => Time { clock: Some(id), since_start: clock.at(instant) },
            None => Time { clock: None, since_start: instant.saturating_duration_since(self.made) },
        }
    }

    fn hear(&self, response: &Response<Incoming>) {
        if let Ok(Some(Time { clock: Some(id), since_start })) = Time::of(response.headers(), CLOCK)
        {
            match &mut *self.clock.lock() {
                Some((known, clock)) if *known == id => clock.hear(since_start),
                other => *other = Some((id, PeerClock::new(since_start))),
            }
        }
    }
}

pub fn root_cause(error: &(dyn Error + 'static)) -> String {
    let causes = std::iter::successors(Some(error), |&error| error.source());
    causes.last().unwrap_or(error).to_string()
}

#[cfg(test)]
mod tests {
    use hyper_util::rt::TokioIo;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_idle_connection_stays_only_while_it_is_kept() {
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let tls = rustls::ClientConfig::builder_with_provider(provider);
        let tls = tls.with_safe_default_protocol_versions().unwrap();
        let tls = tls.with_root_certificates(rustls::RootCertStore::empty()).with_no_client_auth();
        let link = Link::new(&Uri::default(), &tls, false);

        let ((near, _far), made) = (tokio::io::duplex(4096), Instant::now());
        let http = Builder::new(TokioExecutor::new());
        let (sender, _work) = http.handshake(TokioIo::new(near)).await.unwrap();
        let open = Arc::new(Connection { sender, made, used: made.into(), clock: None.into() });
        tokio::spawn(close_when_idle(Arc::downgrade(&link.state), Arc::downgrade(&open)));
        link.state.lock().open = Some(open);

        timeout(10 * IDLE_FOR, link.keep_open()).await.unwrap_err();
        assert!(link.state.lock().open.is_some());
        sleep(2 * IDLE_FOR).await;
        assert!(link.state.lock().open.is_none());
    }
}
