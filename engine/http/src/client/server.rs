//! One trip to one server.

use std::error::Error;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HeaderValue};
use hyper::{Method, Request, Response, StatusCode, Uri};
use hyper_rustls::{HttpsConnectorBuilder, MaybeHttpsStream};
use hyper_util::client::legacy::{self, connect::HttpConnector};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use parking_lot::Mutex;
use serde::Serialize;
use stillpoint_api::{Code, Problem, Result};
use stillpoint_protocol::{COMMAND_BUDGET, PeerClock};
use tokio::net::TcpStream;
use tokio::time::Instant;
use tower::BoxError;
use tower::timeout::Timeout;
use tower::util::BoxCloneSyncService;

use crate::clock::{CLOCK, DEADLINE, LATEST_ARRIVAL, Time};

const CONNECT_WITHIN: Duration = Duration::from_secs(5);
/// Pings find a frozen server under a lengthy call.
const PING_EVERY: Duration = Duration::from_secs(2);
const PING_WITHIN: Duration = Duration::from_secs(10);
/// How long a server that failed or fell silent is tried last.
const SHUN_FOR: Duration = Duration::from_secs(5);
/// How long a connection is kept idle, and the reading of its server's clock with it.
const IDLE_FOR: Duration = Duration::from_secs(60);

/// How long a call may take.
#[derive(Clone, Copy, PartialEq)]
pub enum Pace {
    /// A run-state command.
    Command,
    Ordinary,
    /// It reads or writes a guest's whole memory.
    Lengthy,
    /// It fetches a file that a controller passes on, perhaps slowly.
    Relayed,
}

impl Pace {
    pub fn limit(self) -> Duration {
        match self {
            // The rest of the promised 2 s is for being woken late on a saturated machine.
            Self::Command => COMMAND_BUDGET + Duration::from_millis(250),
            Self::Ordinary => Duration::from_secs(30),
            Self::Lengthy | Self::Relayed => Duration::from_secs(3600),
        }
    }

    /// How long a server may answer nobody before the next one is asked as well.
    pub fn patience(self) -> Duration {
        match self {
            Self::Command => Duration::from_millis(400),
            Self::Ordinary => Duration::from_secs(2),
            Self::Lengthy | Self::Relayed => Duration::from_secs(30),
        }
    }
}

pub struct Call {
    pub pace: Pace,
    method: Method,
    path: String,
    body: Bytes,
}

impl Call {
    pub fn bare(method: Method, pace: Pace, path: String) -> Self {
        Self { pace, method, path, body: Bytes::new() }
    }

    pub fn post(pace: Pace, path: String, body: &impl Serialize) -> Self {
        Self::new(Method::POST, pace, path, body)
    }

    pub fn new(method: Method, pace: Pace, path: String, body: &impl Serialize) -> Self {
        let body = serde_json::to_vec(body).expect("bodies have only string keys").into();
        Self { pace, method, path, body }
    }
}

/// Why a trip brought no answer.
pub enum Failure {
    Refused(Problem),
    /// The connection failed, so a new one may do better.
    Broken(Problem),
}

type Dialer = BoxCloneSyncService<Uri, MaybeHttpsStream<TokioIo<TcpStream>>, BoxError>;

struct Connection {
    client: legacy::Client<Dialer, Full<Bytes>>,
    /// The id of the server's clock, and what is known of it.
    clock: Mutex<Option<(u64, PeerClock)>>,
}

impl Connection {
    fn time_at(&self, instant: Instant) -> Time {
        match self.clock.lock().filter(|(_, clock)| clock.age() < IDLE_FOR) {
            Some((id, clock)) => Time { clock: Some(id), since_start: clock.at(instant) },
            None => Time { clock: None, since_start: instant - Instant::now() },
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

pub struct Server {
    pub url: String,
    authorization: HeaderValue,
    /// Commands have HTTP/2 connections of their own, so that none waits behind a long list. One
    /// connection is one task at each end, and so no faster than a core.
    commands: [Connection; 4],
    turn: AtomicUsize,
    /// Asks for as many bytes at a time as its reader and the path need. The usual 2 MiB would fill
    /// a slow link's queue, however slowly they are read.
    relayed: Connection,
    others: Connection,
    standing: Mutex<Standing>,
}

#[derive(Default)]
struct Standing {
    last_answer: Option<Instant>,
    shunned_until: Option<Instant>,
}

impl Server {
    pub fn new(url: &str, tls: &rustls::ClientConfig, token: &str) -> Result<Self> {
        let is_origin = |uri: Uri| uri.scheme_str() == Some("https") && uri.path() == "/";
        if !url.parse().is_ok_and(is_origin) {
            return Err(Problem::invalid(format!("{url:?} is not like \"https://HOST:PORT\"")));
        }
        let mut authorization = HeaderValue::try_from(format!("Bearer {}", token.trim()))
            .map_err(|_| Problem::invalid("the token has characters that no token has"))?;
        authorization.set_sensitive(true);
        Ok(Self {
            url: url.trim_end_matches('/').into(),
            authorization,
            commands: std::array::from_fn(|_| connection(tls, false)),
            turn: AtomicUsize::new(0),
            relayed: connection(tls, true),
            others: connection(tls, false),
            standing: Mutex::default(),
        })
    }

    /// Whether it has served any call in the last `while_`.
    pub fn answered_within(&self, while_: Duration) -> bool {
        self.standing.lock().last_answer.is_some_and(|at| at.elapsed() < while_)
    }

    pub fn is_shunned(&self) -> bool {
        self.standing.lock().shunned_until.is_some_and(|until| Instant::now() < until)
    }

    pub fn shun(&self) {
        self.standing.lock().shunned_until = Some(Instant::now() + SHUN_FOR);
    }

    async fn request(
        &self,
        connection: &Connection,
        call: &Call,
        deadline: Instant,
    ) -> Result<Response<Incoming>, Failure> {
        let request = Request::builder()
            .method(&call.method)
            .uri(format!("{}{}", self.url, call.path))
            .header(AUTHORIZATION, &self.authorization)
            .header(CONTENT_TYPE, HeaderValue::from_static("application/json"))
            .header(DEADLINE, connection.time_at(deadline.min(Instant::now() + LATEST_ARRIVAL)))
            .body(Full::new(call.body.clone()))
            .map_err(|cause| Failure::Refused(Problem::invalid(cause)))?;
        let response = connection.client.request(request).await.map_err(|error| {
            // It may be another run of the server that answers next.
            *connection.clock.lock() = None;
            Failure::Broken(Problem { unsent: error.is_connect(), ..self.broken(&error) })
        })?;
        connection.hear(&response);
        Ok(response)
    }

    /// Returns a successful response, with its body still to be read.
    pub async fn send(
        &self,
        call: &Call,
        deadline: Instant,
    ) -> Result<Response<Incoming>, Failure> {
        let connection = match call.pace {
            Pace::Command => {
                &self.commands[self.turn.fetch_add(1, Ordering::Relaxed) % self.commands.len()]
            }
            Pace::Relayed => &self.relayed,
            Pace::Ordinary | Pace::Lengthy => &self.others,
        };
        let mut response = self.request(connection, call, deadline).await?;
        // It was late, or only seemed so for want of the reading that has now come.
        if response.status() == StatusCode::REQUEST_TIMEOUT {
            response = self.request(connection, call, deadline).await?;
        }
        let status = response.status();
        if status.is_success() {
            self.standing.lock().last_answer = Some(Instant::now());
            return Ok(response);
        }
        let problem = serde_json::from_slice(&self.read(response).await?).unwrap_or_else(|_| {
            Problem::unreachable(format!("{} answered {status} without a reason", self.url))
        });
        // A controller that is cut off from the hosts answers too, but only with this.
        if problem.code != Code::Unreachable {
            self.standing.lock().last_answer = Some(Instant::now());
        }
        Err(Failure::Refused(problem))
    }

    pub async fn read(&self, response: Response<Incoming>) -> Result<Bytes, Failure> {
        let body = response.into_body().collect().await;
        Ok(body.map_err(|error| Failure::Broken(self.broken(&error)))?.to_bytes())
    }

    fn broken(&self, error: &(dyn Error + 'static)) -> Problem {
        self.shun();
        let cause = std::iter::successors(Some(error), |&error| error.source()).last();
        Problem::unreachable(format!("cannot reach {}: {}", self.url, cause.unwrap_or(error)))
    }
}

fn connection(tls: &rustls::ClientConfig, adapts_window: bool) -> Connection {
    let mut tcp = HttpConnector::new();
    tcp.enforce_http(false);
    tcp.set_nodelay(true);
    let https = HttpsConnectorBuilder::new()
        .with_tls_config(tls.clone())
        .https_only()
        .enable_http2()
        .wrap_connector(tcp);
    let client = legacy::Client::builder(TokioExecutor::new())
        .http2_only(true)
        .http2_adaptive_window(adapts_window)
        .timer(TokioTimer::new())
        .pool_timer(TokioTimer::new())
        .pool_idle_timeout(IDLE_FOR)
        .http2_keep_alive_interval(PING_EVERY)
        .http2_keep_alive_timeout(PING_WITHIN)
        // A server that thaws answers all the calls that were given up meanwhile.
        .http2_max_local_error_reset_streams(None)
        .build(Dialer::new(Timeout::new(https, CONNECT_WITHIN)));
    Connection { client, clock: Mutex::default() }
}
