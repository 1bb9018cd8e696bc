//! Keeps a ledger on an old disk from sending calls to a host that has been retired since.
//!
//! Calls on a guest do not wait for the gathering that would bring the retirement back. So meanwhile
//! the host's carriers are asked directly, once for each host.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use stillpoint_api::{Problem, Result};
use stillpoint_handoff::{GuestId, Incarnation};
use stillpoint_protocol::Peer;
use stillpoint_protocol::record::{Entry, Offer};
use tokio::sync::OnceCell;
use tokio::time::timeout;

use super::Subject;
use super::index::DOMAIN;
use super::restore::restore;
use crate::Controller;
use crate::records::Life;

/// What a silent carrier may cost a pause.
const PATIENCE: Duration = Duration::from_millis(200);

/// By host, the highest rank that its carriers have given it in one incarnation.
#[derive(Default)]
pub struct Ranks(Incarnation, BTreeMap<String, Arc<OnceCell<u64>>>);

impl Controller {
    /// Gives the ledger entries that this controller has kept itself.
    pub(crate) async fn restore_retirements(&self, kept: &[Entry]) -> Result<()> {
        self.store.transact_in_batches(|edit| restore(edit, kept)).await
    }

    /// Takes back a host's own entry, if that tells of a later retirement or a successor.
    pub(crate) async fn recall_succession(&self, host: &str, peer: &Peer) -> Result<()> {
        let known = self.store.view().record.own(host).label.version.rank;
        match self.entry_given_by(peer, host).await {
            Some(entry) if entry.version.rank > known => self.restore_retirements(&[entry]).await,
            _ => Ok(()),
        }
    }

    pub(crate) async fn check_home_not_retired(&self, guest: GuestId) -> Result<()> {
        let (host, known, carriers, rank) = {
            let view = self.store.view();
            let Some(guest) = view.guests.get(&guest).filter(|_| view.is_gathering()) else {
                return Ok(());
            };
            // The retirement has just come back, and the host's guests have yet to be given up.
            if guest.life == Life::Live && view.host_is(&guest.host, |host| host.mark.retired) {
                return Err(Problem::unsent(format!("{} has been retired", guest.host)));
            }
            let (host, subject) = (guest.host.clone(), Subject::Host(guest.host.clone()));
            // Those that have answered have given back what they knew.
            let carriers = view.record.carriers_of(&subject).map(|name| &view.hosts[name]);
            let unheard = carriers.filter(|carrier| !carrier.audited);
            let peers: Vec<_> = unheard.filter_map(|carrier| carrier.peer()).collect();
            let mut ranks = self.ranks.lock();
            if ranks.0 != view.incarnation {
                *ranks = Ranks(view.incarnation, BTreeMap::new());
            }
            let rank = ranks.1.entry(host.clone()).or_default().clone();
            (host, view.record.own(&guest.host).label.version.rank, peers, rank)
        };
        if *rank.get_or_init(|| self.rank_given_by(&carriers, &host, known)).await > known {
            return Err(Problem::unsent(format!(
                "the ledger has the guest on {host}, but has an old disk: {host} was retired since"
            )));
        }
        Ok(())
    }

    /// The first above `known`, if there is one.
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
        let held = self.offer(carrier, &[], offer).await.ok()?;
        self.config.key.verify(DOMAIN, held.entries.first()?).filter(|it| it.subject == subject)
    }
}
