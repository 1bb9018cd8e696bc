//! Gets a call answered by whichever server can, within the call's limit.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hyper::Response;
use hyper::body::Incoming;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::de::DeserializeOwned;
use stillpoint_api::{Code, Problem, Result};
use stillpoint_protocol::Traffic;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::ClientConfig;
use super::backlog::Backlog;
use super::server::{Call, Failure, Pace, Server};
use crate::Deleted;

pub struct Servers {
    servers: Vec<Server>,
    turn: AtomicUsize,
    pub backlog: Arc<Backlog>,
    pub traffic: Traffic<String>,
}

impl Servers {
    pub fn new(config: &ClientConfig) -> Result<Self> {
        if config.api.is_empty() {
            return Err(Problem::invalid("the config's \"api\" lists no server"));
        }
        let tls = trusting(&config.ca).map_err(|cause| {
            let path = config.ca.display();
            Problem::invalid(format!("cannot read the certificate authority {path}: {cause}"))
        })?;
        let servers = config.api.iter().map(|url| Server::new(url, &tls, &config.token));
        let turn = AtomicUsize::new(rand::random::<u32>() as usize);
        let (backlog, traffic) = Default::default();
        Ok(Self { servers: servers.collect::<Result<_>>()?, turn, backlog, traffic })
    }

    pub async fn call<T: DeserializeOwned>(&self, call: &Call) -> Result<T> {
        parse(&self.race(call.pace, |server, deadline| server.fetch(call, deadline)).await?)
    }

    /// Like `call`, but a final refusal that is not `decisive` is taken to the other servers too.
    pub async fn ask_each<T: DeserializeOwned>(
        &self,
        call: &Call,
        decisive: fn(&Problem) -> bool,
    ) -> Result<T> {
        let mut refusal = match self.call(call).await {
            Err(problem) if !problem.retryable && !decisive(&problem) => problem,
            outcome => return outcome,
        };
        for server in &self.servers {
            let deadline = Instant::now() + call.pace.limit();
            match timeout_at(deadline, server.fetch(call, deadline)).await {
                Ok(Ok(body)) => return parse(&body),
                Ok(Err(Failure::Refused(problem))) if decisive(&problem) => return Err(problem),
                Ok(Err(Failure::Refused(problem))) if problem.retryable => refusal = problem,
                Ok(Err(Failure::Refused(_))) => {}
                // It may be the only one that would take the call.
                Ok(Err(Failure::Broken(_))) | Err(_) => {
                    refusal = Problem::unreachable(format!("{} did not answer", server.url));
                }
            }
        }
        Err(refusal)
    }

    /// Succeeds also if the thing is gone, and another trip of this call may have deleted it.
    pub async fn delete(&self, call: &Call) -> Result<()> {
        let unsettled = &AtomicUsize::new(0);
        let outcome = self.race(call.pace, |server, deadline| async move {
            // A trip that is still dialling has deleted nothing.
            server.connect().await?;
            unsettled.fetch_add(1, Ordering::Relaxed);
            server.fetch(call, deadline).await.inspect_err(|failure| {
                unsettled.fetch_sub((!failure.may_have_acted()).into(), Ordering::Relaxed);
            })
        });
        match outcome.await {
            Err(gone) if gone.code == Code::NotFound && unsettled.load(Ordering::Relaxed) > 0 => {
                Ok(())
            }
            outcome => parse::<Deleted>(&outcome?).map(drop),
        }
    }

    /// Like `call`, but leaves the body to be read.
    pub async fn open(&self, call: &Call) -> Result<Response<Incoming>> {
        self.race(call.pace, |server, deadline| server.send(call, deadline)).await
    }

    /// Each server gets one trip, and a second if its connection broke, so the loop ends even
    /// before the deadline. Trips overlap only while a server is silent to everybody, so a server
    /// that is merely busy does not have its load doubled.
    pub async fn race<'a, T, F>(
        &'a self,
        pace: Pace,
        trip: impl Fn(&'a Server, Instant) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        let _under_way = (pace == Pace::Command).then(|| self.backlog.enter());
        let deadline = Instant::now() + pace.limit();
        let halfway = deadline - pace.limit() / 2;
        let patience = pace.patience();
        let start = |(server, is_second): (&'a Server, bool)| {
            let outcome = trip(server, deadline);
            async move { (server, is_second, outcome.await) }
        };
        let mut waiting: Vec<_> = self.worst_first().map(|server| (server, false)).collect();
        let mut trips = FuturesUnordered::new();
        let mut refusal: Option<Problem> = None;
        let mut has_answer = false;
        while let Some(next @ (newest, _)) = waiting.pop() {
            trips.push(start(next));
            while !trips.is_empty() {
                tokio::select! {
                    biased;
                    Some((server, is_second, outcome)) = trips.next() => {
                        let problem = match outcome {
                            Ok(answer) => return Ok(answer),
                            Err(Failure::Refused(problem)) if !problem.retryable => {
                                let silence = || Problem::unreachable("one server is silent");
                                let open = (!trips.is_empty()).then(silence);
                                return Err(weightier(open.or(refusal), problem));
                            }
                            Err(Failure::Refused(problem)) => {
                                // A trip that cannot end in time would only turn this clear
                                // refusal into an unknown outcome.
                                if is_the_guests(&problem) || Instant::now() > halfway {
                                    waiting.clear();
                                }
                                // A server's reason says more than that another is down.
                                refusal.take_if(|broken| broken.unsent && !has_answer);
                                has_answer = true;
                                problem
                            }
                            Err(Failure::Broken(problem)) => {
                                if !is_second {
                                    waiting.insert(0, (server, true));
                                }
                                problem
                            }
                        };
                        refusal = Some(weightier(refusal, problem));
                        if !waiting.is_empty() {
                            break;
                        }
                    }
                    () = sleep_until(deadline) => {
                        let limit = pace.limit();
                        let silence = format!("{} did not answer within {limit:?}", newest.url);
                        return Err(weightier(refusal, Problem::unreachable(silence)));
                    }
                    () = sleep(patience), if !waiting.is_empty() => {
                        if !newest.has_answered_lately(pace) {
                            newest.shun();
                            break;
                        }
                    }
                }
            }
        }
        Err(refusal.expect("there is a server, and its trip has failed"))
    }

    fn worst_first(&self) -> impl Iterator<Item = &Server> {
        let (shunned, mut trusted): (Vec<_>, Vec<_>) =
            self.servers.iter().partition(|server| server.is_shunned());
        let turn = self.turn.fetch_add(1, Ordering::Relaxed) % trusted.len().max(1);
        trusted.rotate_left(turn);
        shunned.into_iter().chain(trusted)
    }
}

pub fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    serde_json::from_slice(body)
        .map_err(|cause| Problem::unreachable(format!("the reply is malformed: {cause}")))
}

/// Whether every other server would get the same refusal from the guest.
fn is_the_guests(problem: &Problem) -> bool {
    matches!(problem.code, Code::SwitchingOver | Code::VcpuUnresponsive)
}

/// Which of two refusals of one request to report. Once a try's outcome is unknown, only a refusal
/// that every try must get can say that it did nothing.
pub fn weightier(earlier: Option<Problem>, later: Problem) -> Problem {
    use Code::*;
    let settles = !later.retryable
        && matches!(
            later.code,
            StaleEpoch | HoldLapsed | Suspended | TooLate | NotFound | Lost | Invalid
        );
    let is_news = |earlier: &Problem| !later.retryable && !earlier.detail.contains(&later.detail);
    match earlier {
        Some(earlier) if earlier.outcome_unknown() && !settles && is_news(&earlier) => {
            let detail = format!("{earlier}; that try may still act, though another got: {later}");
            Problem { detail, ..earlier }
        }
        Some(earlier) if earlier.outcome_unknown() && !settles || later.unsent => earlier,
        _ => later,
    }
}

fn trusting(ca: &std::path::Path) -> Result<rustls::ClientConfig, Box<dyn std::error::Error>> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(ca)?)?;
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    Ok(rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth())
}
