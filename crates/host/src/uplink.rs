//! Calls to whichever controller answers.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use stillpoint_api::{Problem, Result};
use stillpoint_wire::{ControllerClient, Identity, Network, Peer};

/// Short enough to try a second controller well inside a stall of 2 s.
const BUDGET: Duration = Duration::from_millis(700);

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
}

/// Which controller to try first.
#[derive(Clone, Copy, PartialEq)]
pub enum First {
    /// The one that this host is assigned to, which watches its health.
    Assigned,
    LastToAnswer,
}

impl Uplink {
    pub fn new(network: Arc<dyn Network>, configured: Vec<String>) -> Self {
        Self { network, configured, addresses: Mutex::default() }
    }

    pub fn set_live(&self, controllers: Vec<String>) {
        self.addresses.lock().live = controllers;
    }

    /// Tries each controller once, until one gives an answer that another would not improve on.
    pub async fn call<T>(
        &self,
        first: First,
        call: impl for<'a> Fn(ControllerClient<'a>) -> BoxFuture<'a, Result<T>>,
    ) -> Result<T> {
        let mut outcome = Err(Problem::unsent("no controller is configured"));
        for address in self.candidates(first) {
            let peer = Peer { identity: Identity::Controller, address };
            outcome =
                call(ControllerClient { network: &*self.network, peer: &peer, budget: BUDGET })
                    .await;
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
