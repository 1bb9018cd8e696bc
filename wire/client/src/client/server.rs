//! One trip to one server.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HeaderValue};
use hyper::{Method, Request, Response, StatusCode, Uri};
use parking_lot::Mutex;
use serde::Serialize;
use stillpoint_api::{Code, Problem, Result};
use stillpoint_protocol::COMMAND_BUDGET;
use tokio::time::Instant;

use super::homes::Homes;
use super::link::{Link, root_cause};

/// How long a server that failed or fell silent is tried last.
const SHUN_FOR: Duration = Duration::from_secs(5);

/// How long a call may take.
#[derive(Clone, Copy, PartialEq)]
pub enum Pace {
    /// A run-state command.
    Command,
    Ordinary,
    /// It reads or writes a guest's whole memory, or waits for a power switch.
    Lengthy,
    /// It fetches a file.
    File,
    /// It fetches a file that a controller passes on, perhaps slowly.
    Relayed,
}

impl Pace {
    pub fn limit(self) -> Duration {
        match self {
            // The rest of the promised 2 s is for being woken late on a saturated machine.
            Self::Command => COMMAND_BUDGET + Duration::from_millis(250),
            Self::Ordinary => Duration::from_secs(30),
            Self::Lengthy | Self::File | Self::Relayed => Duration::from_secs(3600),
        }
    }

    /// How long a server may answer nobody before the next one is asked as well.
    pub fn patience(self) -> Duration {
        match self {
            Self::Command => Duration::from_millis(400),
            Self::Ordinary => Duration::from_secs(2),
            Self::Lengthy | Self::File | Self::Relayed => Duration::from_secs(30),
        }
    }
}

pub struct Call {
    pub pace: Pace,
    /// The client made the command's request id, or that of the pause which it withdraws.
    pub has_own_id: bool,
    pub receipt: Option<HeaderValue>,
    method: Method,
    pub path: String,
    body: Bytes,
}

impl Call {
    pub fn bare(method: Method, pace: Pace, path: String) -> Self {
        Self { pace, has_own_id: false, receipt: None, method, path, body: Bytes::new() }
    }

    pub fn post(pace: Pace, path: String, body: &impl Serialize) -> Self {
        Self::new(Method::POST, pace, path, body)
    }

    pub fn new(method: Method, pace: Pace, path: String, body: &impl Serialize) -> Self {
        let body = serde_json::to_vec(body).expect("bodies have only string keys").into();
        Self { pace, has_own_id: false, receipt: None, method, path, body }
    }
}

/// Why a trip brought no answer.
pub enum Failure {
    Refused(Problem),
    /// The connection failed, so a new one may do better.
    Broken(Problem),
    /// The server does not know where the guest is.
    Astray(Problem),
}

impl Failure {
    pub fn may_have_acted(&self) -> bool {
        let (Self::Refused(problem) | Self::Broken(problem) | Self::Astray(problem)) = self;
        problem.outcome_unknown()
    }
}

pub struct Server {
    pub url: String,
    authorization: HeaderValue,
    /// Commands have HTTP/2 connections of their own, so that none waits behind a long list. One
    /// connection is one task at each end, and so no faster than a core.
    commands: [Link; 4],
    turn: AtomicUsize,
    others: Link,
    origin: Uri,
    tls: rustls::ClientConfig,
    standing: Mutex<Standing>,
    /// None if this is itself one of them.
    homes: Option<Arc<Homes>>,
}

#[derive(Default)]
struct Standing {
    last_answer: Option<Instant>,
    /// A controller that is cut off from the hosts still serves other calls.
    last_answer_to_a_command: Option<Instant>,
    shunned_until: Option<Instant>,
    /// Its time was up, and one call is finding out whether it is back.
    is_on_trial: bool,
}

impl Server {
    pub fn new(
        url: &str,
        tls: &rustls::ClientConfig,
        token: &str,
        homes: Option<Arc<Homes>>,
    ) -> Result<Self> {
        let is_origin = |uri: &Uri| uri.scheme_str() == Some("https") && uri.path() == "/";
        let Some(origin) = url.parse().ok().filter(is_origin) else {
            return Err(Problem::invalid(format!("{url:?} is not like \"https://HOST:PORT\"")));
        };
        let mut authorization = HeaderValue::try_from(format!("Bearer {}", token.trim()))
            .map_err(|_| Problem::invalid("the token has characters that no token has"))?;
        authorization.set_sensitive(true);
        Ok(Self {
            url: url.trim_end_matches('/').into(),
            authorization,
            commands: std::array::from_fn(|_| Link::new(&origin, tls, false)),
            turn: AtomicUsize::new(0),
            others: Link::new(&origin, tls, false),
            origin,
            tls: tls.clone(),
            standing: Mutex::default(),
            homes,
        })
    }

    /// Whether it has served any such call within their patience.
    pub fn has_answered_lately(&self, pace: Pace) -> bool {
        let Standing { last_answer, last_answer_to_a_command, .. } = *self.standing.lock();
        let last = if pace == Pace::Command { last_answer_to_a_command } else { last_answer };
        last.is_some_and(|at| at.elapsed() < pace.patience())
    }

    fn note_answer(&self, pace: Pace) {
        let standing = &mut *self.standing.lock();
        standing.last_answer = Some(Instant::now());
        if std::mem::take(&mut standing.is_on_trial) {
            standing.shunned_until = None;
        }
        if pace == Pace::Command {
            standing.last_answer_to_a_command = standing.last_answer;
        }
    }

    pub fn is_shunned(&self) -> bool {
        self.standing.lock().shunned_until.is_some_and(|until| Instant::now() < until)
    }

    pub fn shun(&self) {
        let standing = &mut *self.standing.lock();
        (standing.shunned_until, standing.is_on_trial) = (Some(Instant::now() + SHUN_FOR), false);
    }

    /// For a call that is about to ask it. Others go on shunning it until it has answered, or a dead
    /// server would hold up its share of all calls again and again.
    pub fn put_on_trial_if_due(&self) {
        let (standing, now) = (&mut *self.standing.lock(), Instant::now());
        if standing.shunned_until.is_some_and(|until| until <= now) {
            (standing.shunned_until, standing.is_on_trial) = (Some(now + SHUN_FOR), true);
        }
    }

    async fn request(
        &self,
        link: &Link,
        call: &Call,
        deadline: Instant,
    ) -> Result<Response<Incoming>, Failure> {
        let mut request = Request::builder();
        if call.has_own_id {
            request = request.header(crate::OWN_ID, HeaderValue::from_static("1"));
        }
        if let Some(receipt) = &call.receipt {
            request = request.header(crate::RECEIPT, receipt);
        }
        let request = request
            .method(&call.method)
            .uri(format!("{}{}", self.url, call.path))
            .header(AUTHORIZATION, &self.authorization)
            .header(CONTENT_TYPE, HeaderValue::from_static("application/json"))
            .body(Full::new(call.body.clone()))
            .map_err(|cause| Failure::Refused(Problem::invalid(cause)))?;
        link.send(request, deadline).await.map_err(|cause| self.broken(cause))
    }

    /// Makes the connection that ordinary and lengthy calls take, and sends nothing.
    pub async fn connect(&self) -> Result<(), Failure> {
        self.others.connect().await.map_err(|cause| self.broken(cause))
    }

    pub fn command_links(&self) -> &[Link] {
        &self.commands
    }

    /// Returns the body of a successful response.
    pub async fn fetch(&self, call: &Call, deadline: Instant) -> Result<Bytes, Failure> {
        self.read(self.send(call, deadline).await?).await
    }

    /// Returns a successful response, with its body still to be read.
    pub async fn send(
        &self,
        call: &Call,
        deadline: Instant,
    ) -> Result<Response<Incoming>, Failure> {
        let link = match call.pace {
            // A client may call thousands of hosts.
            Pace::Command if self.homes.is_none() => &self.commands[0],
            Pace::Command => {
                &self.commands[self.turn.fetch_add(1, Ordering::Relaxed) % self.commands.len()]
            }
            // A file that is not read would hold up all else on its connection. A relayed one asks for
            // no more bytes at a time than it needs: the usual 2 MiB would fill a slow link's queue.
            Pace::File | Pace::Relayed => {
                &Link::new(&self.origin, &self.tls, call.pace == Pace::Relayed)
            }
            Pace::Ordinary | Pace::Lengthy => &self.others,
        };
        let mut response = self.request(link, call, deadline).await?;
        // It was late, or only seemed so for want of the reading that has now come.
        if response.status() == StatusCode::REQUEST_TIMEOUT {
            response = self.request(link, call, deadline).await?;
        }
        let status = response.status();
        let host = response.headers().get(crate::GUEST_HOST);
        let is_astray = host.is_some_and(|it| it == crate::UNKNOWN_HOST);
        if let Some(homes) = self.homes.as_ref().filter(|_| !is_astray) {
            homes.note(&call.path, host);
        }
        if status.is_success() {
            self.note_answer(call.pace);
            return Ok(response);
        }
        let problem = serde_json::from_slice(&self.read(response).await?).unwrap_or_else(|_| {
            Problem::unreachable(format!("{} answered {status} without a reason", self.url))
        });
        // A controller that is cut off from the hosts answers too, but only with this.
        if problem.code != Code::Unreachable {
            self.note_answer(call.pace);
        }
        Err(match problem.code {
            Code::NotHere if self.homes.is_none() => Failure::Astray(Problem::unsent(problem)),
            Code::Unreachable if is_astray => Failure::Astray(problem),
            _ => Failure::Refused(problem),
        })
    }

    async fn read(&self, response: Response<Incoming>) -> Result<Bytes, Failure> {
        let body = response.into_body().collect().await;
        Ok(body.map_err(|error| self.broken(Problem::unreachable(root_cause(&error))))?.to_bytes())
    }

    fn broken(&self, cause: Problem) -> Failure {
        self.shun();
        Failure::Broken(Problem { detail: format!("cannot reach {}: {cause}", self.url), ..cause })
    }
}
