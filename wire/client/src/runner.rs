//! Runs a rollout's patches: takes each host that is ready, patches it, and says how that went.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt, TryFutureExt};
use stillpoint_api::{Check, Code, Finish, Problem, Result, Rollout, RolloutHost, Seen, TurnState};
use tokio::time::{Instant, sleep, timeout_at};

use crate::{Client, new_request_id};

const RETRY_AFTER: Duration = Duration::from_millis(100);

/// A large rollout always has news, and each answer costs its controller time.
const REST_PER_HOST: Duration = Duration::from_micros(30);

/// A host keeps its turn while it is checked.
const CHECK_TIMEOUT: Duration = Duration::from_secs(300);

/// What a runner does, and is told.
#[allow(async_fn_in_trait)]
pub trait Patcher {
    /// Called once at most for each of a host's turns. It is dropped at `ends`, when its time is over.
    async fn patch(&self, host: &str, ends: Instant) -> Result<(), String>;

    /// What the patch of this host has written. It is asked once, after that has ended.
    async fn output(&self, _host: &str) -> Option<String> {
        None
    }

    /// Whether it answers for hosts that are `checking`.
    fn checks_hosts(&self) -> bool {
        false
    }

    /// Whether the host may be emptied now, or why not. It is dropped at `ends`, which is a refusal.
    async fn check(&self, _host: &str, _ends: Instant) -> Result<(), String> {
        Err("its runner has no check".into())
    }

    /// False for one that only watches.
    fn takes_hosts(&self) -> bool {
        true
    }

    /// Sees each state of the rollout. Once it breaks, no further host is taken.
    fn look(&self, rollout: &Rollout) -> ControlFlow<()>;

    /// The controllers' answer about a host that this runner has had, or may have had.
    fn ended(&self, _host: &str, _answer: &Result<RolloutHost>) {}
}

/// Repeats a call for as long as that may help, until `patience` is over.
async fn insist<T>(patience: Duration, call: impl AsyncFn() -> Result<T>) -> Result<T> {
    insist_unless(&AtomicBool::new(false), patience, call).await
}

async fn insist_unless<T>(
    is_stopped: &AtomicBool,
    patience: Duration,
    call: impl AsyncFn() -> Result<T>,
) -> Result<T> {
    let began = Instant::now();
    loop {
        let problem = match call().await {
            Err(problem) if problem.retryable && began.elapsed() < patience => problem,
            outcome => return outcome,
        };
        sleep(RETRY_AFTER.max(began.elapsed() / 20).min(Duration::from_secs(2))).await;
        if is_stopped.load(Relaxed) {
            return Err(problem);
        }
    }
}

/// Both are in the rollout's order.
fn updated(mut all: Vec<RolloutHost>, changed: Vec<RolloutHost>) -> Vec<RolloutHost> {
    let mut rest = all.iter_mut();
    for new in changed {
        if let Some(old) = rest.find(|old| old.name == new.name) {
            *old = new;
        }
    }
    all
}

impl Client {
    /// Patches hosts until `patcher` has seen enough or `stop` resolves, and then waits for the
    /// patches that have begun. It gives up if no controller answers for as long as `outage`.
    pub async fn run_rollout(
        &self,
        id: &str,
        patcher: &impl Patcher,
        outage: Duration,
        stop: impl Future<Output = ()>,
    ) -> Result<()> {
        let read = async |seen: Seen, rest: Duration| {
            if rest >= Duration::from_millis(2) {
                sleep(rest).await;
            }
            insist(outage, async || self.rollout_since(id, seen.clone()).await).await
        };
        let mut hosts = Vec::new();
        let (is_stopped, is_leaving) = (AtomicBool::new(false), AtomicBool::new(false));
        let stop = async { (stop.await, is_stopped.store(true, Relaxed)).0 }.fuse();
        let (mut taken, mut turns) = (BTreeSet::new(), FuturesUnordered::new());
        let (mut tickets, mut checks) = (BTreeSet::new(), FuturesUnordered::new());
        let (mut reading, mut stop) = (Box::pin(read(Seen::default(), Duration::ZERO)), pin!(stop));
        let mut outcome = loop {
            let mut rollout = tokio::select! {
                biased;
                () = &mut stop => break Ok(()),
                Some(turn) = turns.next() => {
                    let refused = match turn {
                        Ok(refused) => refused,
                        Err(problem) => break Err(problem),
                    };
                    // It may be ready again later.
                    Option::into_iter(refused).for_each(|turn| _ = taken.remove(&turn));
                    continue;
                }
                Some(checked) = checks.next() => match checked {
                    Ok(()) => continue,
                    Err(problem) => break Err(problem),
                },
                rollout = &mut reading => match rollout {
                    Ok(rollout) => rollout,
                    Err(problem) => break Err(problem),
                },
            };
            let rest = REST_PER_HOST * rollout.hosts.len() as u32;
            if std::mem::take(&mut rollout.partial) {
                rollout.hosts = updated(hosts, rollout.hosts);
            }
            if patcher.look(&rollout).is_break() {
                break Ok(());
            }
            let timeout = Duration::from_secs_f64(rollout.patch_timeout_s);
            for host in rollout.hosts_in(TurnState::Ready) {
                let (turn, flags) = ((host.name.clone(), host.retries), [&is_stopped, &is_leaving]);
                if patcher.takes_hosts() && taken.insert(turn.clone()) {
                    let (name, retries) = turn;
                    let taking = self.take_turn(id, name, patcher, timeout, outage, flags);
                    turns.push(taking.map_ok(move |refused| refused.zip(Some(retries))));
                }
            }
            let open = rollout.hosts.iter().filter(|_| patcher.checks_hosts());
            let open = open.filter_map(|it| it.ticket.clone().map(|own| (it.name.clone(), own)));
            let before = std::mem::replace(&mut tickets, open.collect());
            for (name, ticket) in tickets.difference(&before).cloned() {
                checks.push(self.run_check(id, name, ticket, patcher, outage));
            }
            hosts = rollout.hosts;
            let seen = Seen { seen: Some(rollout.version), changed_since: rollout.cursor };
            reading = Box::pin(read(seen, rest));
        };
        drop(checks);
        is_leaving.store(true, Relaxed);
        loop {
            tokio::select! {
                biased;
                () = &mut stop => {}
                turn = turns.next() => match turn {
                    Some(turn) => outcome = outcome.and(turn.map(drop)),
                    None => return outcome,
                },
            }
        }
    }

    async fn run_check(
        &self,
        id: &str,
        name: String,
        ticket: String,
        patcher: &impl Patcher,
        outage: Duration,
    ) -> Result<()> {
        let ends = Instant::now() + CHECK_TIMEOUT;
        let outcome = timeout_at(ends, patcher.check(&name, ends)).await;
        let reason = outcome.unwrap_or(Err("it took too long".into())).err();
        let said = Check { ticket, ok: reason.is_none(), reason, request_id: None };
        insist(outage, async || self.check_host(id, &name, &said).await).await.map(drop)
    }

    /// False if no controller can tell.
    async fn is_not_handed_out(&self, id: &str, name: &str) -> bool {
        let rollout = self.rollout(id).await;
        rollout.is_ok_and(|it| it.hosts_in(TurnState::Patching).all(|host| host.name != name))
    }

    /// Returns the host's name if it was not handed out.
    async fn take_turn(
        &self,
        id: &str,
        name: String,
        patcher: &impl Patcher,
        timeout: Duration,
        outage: Duration,
        [is_stopped, is_leaving]: [&AtomicBool; 2],
    ) -> Result<Option<String>> {
        let (request, may_have_it) = (new_request_id(), AtomicBool::new(false));
        let begin = async || {
            let asked = Instant::now();
            let begun = self.begin_patch(id, &name, &request).await;
            if let Err(problem) = &begun {
                may_have_it.fetch_or(!problem.unsent, Relaxed);
                // A runner that takes no more hosts does not wait for one that it lacks.
                if is_leaving.load(Relaxed)
                    && (!may_have_it.load(Relaxed)
                        || problem.retryable && self.is_not_handed_out(id, &name).await)
                {
                    return Err(Problem::new(Code::NotReady, &problem.detail));
                }
            }
            let RolloutHost { patch_left_s: left, patch_number, .. } = begun?;
            let left = left.map_or(Ok(timeout), Duration::try_from_secs_f64).unwrap_or_default();
            Ok((asked + left, patch_number))
        };
        let (ends, patch_number) = match insist_unless(is_stopped, outage, begin).await {
            Ok(begun) => begun,
            Err(Problem {
                code: Code::NotReady | Code::AlreadyExists | Code::TooLate,
                retryable: false,
                ..
            }) => return Ok(Some(name)),
            Err(mut problem) if problem.retryable && is_stopped.load(Relaxed) => {
                problem.detail += ". It was not patched; if it was handed out, finish it as failed";
                patcher.ended(&name, &Err(problem));
                return Ok(None);
            }
            Err(problem) => {
                patcher.ended(&name, &Err(problem.clone()));
                return Err(problem);
            }
        };
        let outcome = if is_stopped.load(Relaxed) {
            Err("it was not patched, since its runner was stopped".into())
        } else if ends <= Instant::now() {
            Err("it was not patched, since its runner heard too late that it was handed out".into())
        } else {
            let outcome = timeout_at(ends, patcher.patch(&name, ends)).await;
            let in_time = outcome.ok().filter(|it| it.is_ok() || Instant::now() < ends);
            in_time.unwrap_or(Err("its patch took too long".into()))
        };
        // Controllers that give no number take no output.
        let output = patcher.output(&name).await.filter(|_| patch_number.is_some());
        let said = Finish { patch_number, output, ..Finish::new(outcome) };
        let finish = async || self.finish_patch(id, &name, &said).await;
        patcher.ended(&name, &insist(outage.max(timeout), finish).await);
        Ok(None)
    }
}
