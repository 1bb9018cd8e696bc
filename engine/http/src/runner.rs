//! Runs a rollout's patches: takes each host that is ready, patches it, and says how that went.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::pin::pin;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use stillpoint_api::{Code, Finish, Problem, Result, Rollout, RolloutHost, TurnState};
use tokio::time::{Instant, sleep};

use crate::{Client, new_request_id};

const RETRY_AFTER: Duration = Duration::from_millis(100);

/// What a runner does, and is told.
#[allow(async_fn_in_trait)]
pub trait Patcher {
    /// Called once at most for each host. It is dropped when the rollout's `patch_timeout` is over.
    async fn patch(&self, host: &str) -> Result<(), String>;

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
    let began = Instant::now();
    loop {
        match call().await {
            Err(problem) if problem.retryable && began.elapsed() < patience => {}
            outcome => return outcome,
        }
        sleep(RETRY_AFTER.max(began.elapsed() / 20).min(Duration::from_secs(2))).await;
    }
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
        let read = async |seen: Option<String>| {
            insist(outage, async || self.rollout_after(id, seen.clone()).await).await
        };
        let (mut taken, mut turns) = (BTreeSet::new(), FuturesUnordered::new());
        let (mut reading, mut stop) = (Box::pin(read(None)), pin!(stop));
        let outcome = loop {
            let rollout = tokio::select! {
                biased;
                () = &mut stop => break Ok(()),
                Some(refused) = turns.next() => {
                    // It may be ready again later.
                    Option::into_iter(refused).for_each(|name: String| _ = taken.remove(&name));
                    continue;
                }
                rollout = &mut reading => match rollout {
                    Ok(rollout) => rollout,
                    Err(problem) => break Err(problem),
                },
            };
            if patcher.look(&rollout).is_break() {
                break Ok(());
            }
            let timeout = Duration::from_secs_f64(rollout.patch_timeout_s);
            for host in rollout.hosts_in(TurnState::Ready) {
                if patcher.takes_hosts() && taken.insert(host.name.clone()) {
                    turns.push(self.take_turn(id, host.name.clone(), patcher, timeout));
                }
            }
            reading = Box::pin(read(Some(rollout.version)));
        };
        while turns.next().await.is_some() {}
        outcome
    }

    /// Returns the host's name if it was not handed out.
    async fn take_turn(
        &self,
        id: &str,
        name: String,
        patcher: &impl Patcher,
        timeout: Duration,
    ) -> Option<String> {
        let request = new_request_id();
        match insist(timeout, async || self.begin_patch(id, &name, &request).await).await {
            Ok(_) => {}
            Err(Problem { code: Code::NotReady | Code::AlreadyExists | Code::TooLate, .. }) => {
                return Some(name);
            }
            refusal => {
                patcher.ended(&name, &refusal);
                return None;
            }
        }
        let outcome = tokio::time::timeout(timeout, patcher.patch(&name)).await;
        let said = Finish::new(outcome.unwrap_or(Err("its patch took too long".into())));
        let answer = insist(timeout, async || self.finish_patch(id, &name, &said).await).await;
        patcher.ended(&name, &answer);
        None
    }
}
