//! A host that no controller answers asks its neighbours which tokens are revoked.
//!
//! It cannot verify their word, so that only makes it doubt a token, and only until the ledger's.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use stillpoint_api::{Bearer, Problem, Result};
use stillpoint_protocol::{PeerClient, Revocations, spawn};
use tokio::time::{Instant, timeout};

use crate::Host;

const BUDGET: Duration = Duration::from_secs(1);
/// An outage of the controllers has the whole fleet ask.
const ASK_EVERY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Hearsay {
    /// A controller has answered this daemon, or its neighbours have had their chance.
    pub(super) has_asked: bool,
    /// When a controller last answered, or the neighbours were asked.
    last: Option<Instant>,
    /// By neighbour.
    lists: BTreeMap<String, Revocations>,
}

impl Hearsay {
    pub(super) fn check(&self, host: &str, bearer: &Bearer) -> Result<()> {
        if !self.has_asked {
            return Err(Problem::unsent(format!(
                "{host} has just started, and is still asking which tokens are revoked"
            )));
        }
        match self.lists.iter().find(|(_, list)| list.check(bearer).is_err()) {
            Some((neighbour, _)) => Err(Problem::unsent(format!(
                "{neighbour} says that the token has ended, and {host} cannot ask the ledger"
            ))),
            None => Ok(()),
        }
    }

    pub(super) fn forget(&mut self) {
        self.lists.clear();
    }
}

impl Host {
    /// Follows a heartbeat.
    pub(super) fn follow_hearsay(&self, is_answered: bool) {
        let is_due = self.update(|registry| {
            let hearsay = &mut registry.hearsay;
            let is_due = !is_answered && hearsay.last.is_none_or(|it| it.elapsed() >= ASK_EVERY);
            hearsay.has_asked |= is_answered;
            if is_answered || is_due {
                hearsay.last = Some(Instant::now());
            }
            is_due
        });
        if is_due {
            spawn(self.shared().ask_neighbours());
        }
    }

    async fn ask_neighbours(self: Arc<Self>) {
        let neighbours = timeout(BUDGET, self.neighbours()).await.unwrap_or_default();
        let (this, has) = (&*self, self.registry.lock().notes.record.revocations_digest());
        let ask = |(name, peer)| async move {
            let to = PeerClient { network: &*this.network, peer: &peer, budget: BUDGET };
            if let Ok(ids) = to.revoked_ids(has).await {
                let list = ids.iter().map(|id| (id.as_str(), None)).collect();
                this.registry.lock().hearsay.lists.insert(name, list);
            }
        };
        join_all(neighbours.into_iter().map(ask)).await;
        self.update(|registry| registry.hearsay.has_asked = true);
    }

    /// For a neighbour whose revocations have this digest.
    pub(crate) fn revoked_ids_unless(&self, digest: u64) -> Vec<String> {
        let record = &self.registry.lock().notes.record;
        match record.revocations_digest() == digest {
            true => Vec::new(),
            false => record.revoked_ids().map(Into::into).collect(),
        }
    }
}
