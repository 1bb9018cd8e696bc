//! Calls to whichever controller answers.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use stillpoint_api::{Problem, Result};
use stillpoint_wire::{ControllerClient, Heartbeat, Identity, Network, Peer, Pulse};
use tokio::time::Instant;

/// Short enough to try a second controller well inside a stall of 2 s.
const BUDGET: Duration = Duration::from_millis(700);

/// A controller that restarts is blind until its hosts have come back.
const RETRY_AFTER: Duration = Duration::from_millis(200);

pub struct Uplink {
    network: Arc<dyn Network>,
    configured: Vec<String>,
    addresses: Mutex<Addresses>,
}

#[derive(Default)]
struct Addresses {
    /// In the order that the controllers asked for.
    live: Vec<String>,
    last_to_answer: Option<String>,
    /// Between heartbeats. It is longer than a second only in a large fleet.
    interval: Duration,
}

/// Which controller to try first.
#[derive(Clone, Copy, PartialEq)]
enum First {
    /// The one that this host is assigned to, which watches its health.
    Assigned,
    LastToAnswer,
}

impl Uplink {
    pub fn new(network: Arc<dyn Network>, configured: Vec<String>) -> Self {
        Self { network, configured, addresses: Mutex::default() }
    }

    /// Sends a heartbeat to this host's own controller, or else to any, and also says how long to
    /// rest before the next. `jitter` is random, from 0 to 1.
    ///
    /// Each try that times out can cost a controller a handshake. So a large fleet is more patient,
    /// and a host rests the longer the more tries it has spent: else hosts that find the controllers
    /// slow would keep them so.
    pub async fn heartbeat(&self, beat: &Heartbeat, jitter: f64) -> (Result<Pulse>, Duration) {
        let slowness = self.addresses.lock().interval.as_secs_f64().max(1.0);
        let (budget, start) = (BUDGET.mul_f64(slowness), Instant::now());
        let pulse =
            self.try_each(First::Assigned, budget, |to| Box::pin(to.heartbeat(beat.clone()))).await;
        let mut addresses = self.addresses.lock();
        let rest = match &pulse {
            Ok(pulse) => {
                (addresses.live, addresses.interval) = (pulse.controllers.clone(), pulse.interval);
                pulse.interval
            }
            Err(_) => {
                // Bounded, since this host may itself have been frozen meanwhile.
                let spent = start
                    .elapsed()
                    .min(budget * addresses.live.len() as u32)
                    .saturating_sub(budget);
                (RETRY_AFTER.mul_f64(slowness) + spent).mul_f64(0.5 + jitter)
            }
        };
        (pulse, rest)
    }

    pub fn has_lone_controller(&self) -> bool {
        self.addresses.lock().live.len() <= 1
    }

    /// Tries each controller once, until one gives an answer that another would not improve on.
    pub async fn call<T>(
        &self,
        call: impl for<'a> Fn(ControllerClient<'a>) -> BoxFuture<'a, Result<T>>,
    ) -> Result<T> {
        self.try_each(First::LastToAnswer, BUDGET, call).await
    }

    async fn try_each<T>(
        &self,
        first: First,
        budget: Duration,
        call: impl for<'a> Fn(ControllerClient<'a>) -> BoxFuture<'a, Result<T>>,
    ) -> Result<T> {
        let mut outcome = Err(Problem::unsent("no controller is configured"));
        for address in self.candidates(first) {
            let peer = Peer { identity: Identity::Controller, address };
            outcome = call(ControllerClient { network: &*self.network, peer: &peer, budget }).await;
            if !outcome.as_ref().is_err_and(|problem| problem.retryable) {
                self.addresses.lock().last_to_answer = Some(peer.address);
                break;
            }
        }
        outcome
    }

    fn candidates(&self, first: First) -> Vec<String> {
        let addresses = self.addresses.lock();
        let last = addresses.last_to_answer.iter().filter(|_| first == First::LastToAnswer);
        let mut candidates = Vec::new();
        for address in last.chain(&addresses.live).chain(&self.configured) {
            if !candidates.contains(address) {
                candidates.push(address.clone());
            }
        }
        candidates
    }
}
