//! Gets a call answered by whichever server can, within the call's limit.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::select_all;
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
use super::backlog::Share;
use super::homes::{Direct, Home, Homes};
use super::server::{Call, Failure, Pace, Server};
use crate::Deleted;

/// How long a shunned controller has to answer, before the guest's host is asked as well.
const SECOND_CHANCE: Duration = Duration::from_millis(100);

pub struct Servers {
    servers: Vec<Server>,
    turn: AtomicUsize,
    pub homes: Arc<Homes>,
    pub backlog: Share,
    pub traffic: Traffic<String>,
}

impl Servers {
    pub fn new(config: &ClientConfig, direct: Direct) -> Result<Self> {
        if config.api.is_empty() {
            return Err(Problem::invalid("the config's \"api\" lists no server"));
        }
        let tls = trusting(&config.ca).map_err(|cause| {
            let path = config.ca.display();
            Problem::invalid(format!("cannot read the certificate authority {path}: {cause}"))
        })?;
        let homes = Arc::new(Homes::new(direct, tls.clone(), config.token.clone()));
        let server = |url: &String| Server::new(url, &tls, &config.token, Some(homes.clone()));
        let servers = config.api.iter().map(server).collect::<Result<_>>()?;
        let turn = AtomicUsize::new(rand::random::<u32>() as usize);
        let (backlog, traffic) = (Share::new(), Traffic::default());
        Ok(Self { servers, turn, homes, backlog, traffic })
    }

    pub async fn call<T: DeserializeOwned>(&self, call: &Call) -> Result<T> {
        let home = (call.pace == Pace::Command).then(|| self.homes.of(&call.path)).flatten();
        let outcome =
            self.race_with(home.as_deref(), call.pace, |server, by| server.fetch(call, by));
        parse(&outcome.await?)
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
                Ok(Err(Failure::Astray(problem))) => refusal = problem,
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
        self.race_with(None, pace, trip).await
    }

    /// The guest's `home` gets a trip too, once the controllers have failed, been shunned or used up
    /// half of the time. But a controller that refuses may know why the host must not be asked.
    pub async fn race_with<'a, T, F>(
        &'a self,
        mut home: Option<&'a Home>,
        pace: Pace,
        trip: impl Fn(&'a Server, Instant) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        let _under_way = (pace == Pace::Command).then(|| self.backlog.enter());
        let deadline = Instant::now() + pace.limit();
        let halfway = deadline - pace.limit() / 2;
        let start = |(server, is_second): (&'a Server, bool)| {
            let outcome = trip(server, deadline);
            async move { (server, is_second, outcome.await) }
        };
        let mut waiting: Vec<_> = self.worst_first().map(|server| (server, false)).collect();
        let mut trips = FuturesUnordered::new();
        let mut refusal: Option<Problem> = None;
        let mut has_answer = false;
        let mut is_first = true;
        loop {
            // One controller is always asked, since a shunned one may be back.
            let is_homes_turn = |_: &mut _| {
                let is_hopeless =
                    |(next, is_second): &(&Server, bool)| !is_second && next.is_shunned();
                self.homes.direct == Direct::Always
                    || !is_first
                        && (waiting.last().is_none_or(is_hopeless) || Instant::now() > halfway)
            };
            let host = home.take_if(is_homes_turn).and_then(|home| self.homes.server(home));
            let Some(next @ (newest, _)) = host.map(|it| (it, false)).or_else(|| waiting.pop())
            else {
                break;
            };
            let is_likely_down =
                home.is_some() && newest.is_shunned() && !newest.has_answered_lately(pace);
            let patience = if is_likely_down { SECOND_CHANCE } else { pace.patience() };
            is_first = false;
            newest.put_on_trial_if_due();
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
                                (has_answer, home) = (true, None);
                                problem
                            }
                            Err(Failure::Astray(problem)) => {
                                if Instant::now() > halfway {
                                    waiting.clear();
                                }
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
                        if !waiting.is_empty() || home.is_some() {
                            break;
                        }
                    }
                    () = sleep_until(deadline) => {
                        let limit = pace.limit();
                        let silence = format!("{} did not answer within {limit:?}", newest.url);
                        return Err(weightier(refusal, Problem::unreachable(silence)));
                    }
                    () = sleep(patience), if !waiting.is_empty() || home.is_some() => {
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

    pub async fn keep_connections(&self) -> Infallible {
        let links = self.servers.iter().flat_map(Server::command_links);
        select_all(links.map(|link| Box::pin(link.keep_open()))).await.0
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
    let pem = std::fs::read(ca)?;
    for authority in
        CertificateDer::pem_slice_iter(pem.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&pem))
    {
        roots.add(authority?)?;
    }
    if roots.is_empty() {
        return Err(rustls::pki_types::pem::Error::NoItemsFound.into());
    }
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    Ok(rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth())
}
