//! Keeps an old view from sending calls to a host that has been retired since, whose guests may have
//! been deleted and their names passed on.
//!
//! Calls on a guest wait neither for a ledger that is out of reach, nor for one on an old disk to
//! gather. So meanwhile the other controllers and the host's carriers are asked directly.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use stillpoint_api::{Problem, Result};
use stillpoint_handoff::{GuestId, Incarnation};
use stillpoint_protocol::record::{Entry, Offer};
use stillpoint_protocol::{ControllerClient, Identity, Peer};
use stillpoint_state::carried::Subject;
use stillpoint_state::carried::index::{CARRIERS, DOMAIN};
use stillpoint_state::records::Life;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep, timeout};

use super::restore::restore;
use crate::Controller;

const CALL_BUDGET: Duration = Duration::from_millis(1500);

/// What a silent node may cost a pause.
const PATIENCE: Duration = Duration::from_millis(200);
/// Controllers answer first, over connections that stay open. Each carrier may cost a handshake.
const HEAD_START: Duration = Duration::from_millis(50);

/// A host that is up is not retired sooner than this.
const LEAST_TIME_TO_RETIRE: Duration = Duration::from_secs(2);
/// For how long calls through a stale view share an answer.
const SHARED_FOR: Duration = Duration::from_secs(1);

/// By host, the highest rank that others have given its entry in one incarnation, and when they
/// were asked.
#[derive(Default)]
pub struct Ranks(Incarnation, BTreeMap<String, (Instant, Arc<OnceCell<u64>>)>);

impl Controller {
    /// Gives the ledger entries that this controller has kept itself.
    pub(crate) async fn restore_retirements(&self, kept: &[Entry]) -> Result<()> {
        self.store.transact_in_batches(|edit| restore(edit, kept)).await
    }

    /// Takes back a host's own entry, if that tells of a later retirement or a successor.
    pub(crate) async fn recall_succession(&self, host: &str, peer: &Peer) -> Result<()> {
        let known = self.store.view().carried.own(host).label.version.rank;
        match self.entry_given_by(peer, host).await {
            Some(entry) if entry.version.rank > known => self.restore_retirements(&[entry]).await,
            _ => Ok(()),
        }
    }

    pub(crate) async fn check_home_not_retired(&self, guest: GuestId) -> Result<()> {
        let home = self.store.view().guests.get(&guest).map(|it| (it.host.clone(), it.life));
        match home {
            Some((host, life)) if life == Life::Live || !self.is_retired(&host) => {
                self.check_not_retired(&host).await
            }
            _ => Ok(()),
        }
    }

    /// Costs nothing while the view is current.
    pub(crate) async fn check_not_retired(&self, host: &str) -> Result<()> {
        let (outline, hint) = (self.router.directory.outline(), self.router.directory.host(host));
        let is_stale = match hint.is_up {
            true => !self.store.was_confirmed_within(LEAST_TIME_TO_RETIRE),
            false => !self.store.is_current(),
        };
        if !is_stale && outline.has_gathered {
            return Ok(());
        }
        let incarnation = outline.incarnation;
        let known = self.known_rank(host);
        let rank = {
            let mut ranks = self.ranks.lock();
            if ranks.0 != incarnation {
                *ranks = Ranks(incarnation, BTreeMap::new());
            }
            let unasked = || (Instant::now(), Arc::default());
            let shared = ranks.1.entry(host.into()).or_insert_with(unasked);
            if is_stale && shared.0.elapsed() >= SHARED_FOR {
                *shared = unasked();
            }
            shared.1.clone()
        };
        let given = rank.get_or_init(|| Box::pin(self.rank_given_by_others(host, known, is_stale)));
        // The view may have the retirement, and not yet the loss of the host's guests.
        if *given.await > known || self.is_retired(host) {
            return Err(Problem::unsent(format!(
                "the guest was last known on {host}, which has been retired since"
            )));
        }
        Ok(())
    }

    fn known_rank(&self, host: &str) -> u64 {
        match self.store.check_loaded() {
            Ok(()) => self.router.directory.host(host).rank,
            Err(_) => self.known_hosts.lock().rank_of(host),
        }
    }

    /// By the view, or by what others have answered so far.
    pub(crate) fn is_said_to_be_retired(&self, host: &str) -> bool {
        let given = self.ranks.lock().1.get(host).and_then(|(_, rank)| rank.get().copied());
        given.is_some_and(|given| given > self.known_rank(host)) || self.is_retired(host)
    }

    fn is_retired(&self, host: &str) -> bool {
        self.router.directory.host(host).is_retired
    }

    /// The rank of the host's entry, and whether there can be no later one.
    pub(crate) fn rank_of(&self, host: &str) -> (u64, bool) {
        let (is_current, directory) = (self.store.is_current(), &self.router.directory);
        let is_latest = is_current && directory.outline().has_gathered;
        (directory.host(host).rank.max(self.known_hosts.lock().rank_of(host)), is_latest)
    }

    /// The first above `known`, if there is one.
    async fn rank_given_by_others(&self, host: &str, known: u64, is_stale: bool) -> u64 {
        if !is_stale {
            return self.rank_given_by(&self.carriers(host, false), host, known).await;
        }
        let from_carriers = async {
            sleep(HEAD_START * u32::from(!self.other_controllers().is_empty())).await;
            self.rank_given_by(&self.carriers(host, true), host, known).await
        };
        tokio::select! {
            biased;
            Some(rank) = self.rank_given_by_controllers(host, known) => rank,
            Some(rank) = from_carriers.map(|rank| (rank > known).then_some(rank)) => rank,
            else => known,
        }
    }

    /// None if a controller that has not answered may know of a higher one.
    async fn rank_given_by_controllers(&self, host: &str, known: u64) -> Option<u64> {
        let ask = async |address| {
            let peer = Peer { identity: Identity::Controller, address };
            let other = ControllerClient { network: &*self.network, peer: &peer, budget: PATIENCE };
            other.rank(host.into()).await
        };
        let mut answers =
            FuturesUnordered::from_iter(self.other_controllers().into_iter().map(ask));
        let mut has_all = !answers.is_empty();
        while let Some(answer) = answers.next().await {
            match answer {
                Ok((rank, is_latest)) if is_latest || rank > known => return Some(rank),
                answer => has_all &= answer.is_ok(),
            }
        }
        has_all.then_some(known)
    }

    /// Those that have answered a gathering ledger have given back what they knew.
    fn carriers(&self, host: &str, with_audited: bool) -> Vec<Peer> {
        if self.store.check_loaded().is_err() {
            return self.heard_carriers_of(host, CARRIERS);
        }
        let (view, subject) = (self.store.view(), Subject::Host(host.into()));
        let carriers = view.carried.carriers_of(&subject).map(|name| &view.hosts[name]);
        carriers.filter(|it| with_audited || !it.audited).filter_map(|it| it.peer()).collect()
    }

    async fn rank_given_by(&self, carriers: &[Peer], host: &str, known: u64) -> u64 {
        let ask = async |peer| {
            Some(timeout(PATIENCE, self.entry_given_by(peer, host)).await.ok()??.version.rank)
        };
        let mut answers: FuturesUnordered<_> = carriers.iter().map(ask).collect();
        while let Some(rank) = answers.next().await {
            if let Some(higher) = rank.filter(|rank| *rank > known) {
                return higher;
            }
        }
        known
    }

    async fn entry_given_by(&self, carrier: &Peer, host: &str) -> Option<Entry> {
        let subject = Subject::Host(host.into()).to_string();
        let offer = Offer { want: vec![subject.clone()], ..Offer::default() };
        let held = self.host_client(carrier, CALL_BUDGET).exchange(offer).await.ok()?;
        self.config.key.verify(DOMAIN, held.entries.first()?).filter(|it| it.subject == subject)
    }
}
