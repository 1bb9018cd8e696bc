//! Tells a new create from the repeat of one that the ledger has forgotten.
//!
//! The forgotten guest may run on a host that has not answered, for which a new guest must not
//! wait. So hosts also carry the names of the guests in their sectors, wherever those run.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::{self, FuturesUnordered};
use stillpoint_api::Result;
use stillpoint_protocol::record::{HORIZON, Offer};
use stillpoint_protocol::{Peer, spawn};
use stillpoint_state::carried::guest_name;
use stillpoint_state::key::hash;
use stillpoint_state::records::GuestRecord;
use tokio::time::timeout;

use crate::Controller;

/// How long a create waits for the carriers of its name.
const PATIENCE: Duration = Duration::from_secs(1);
const HOSTS_AT_ONCE: usize = 256;

impl Controller {
    fn carriers_of_name(&self, name: u64) -> Vec<(String, Peer)> {
        let view = self.store.view();
        let carriers = view.carried.carriers_at(name).map(|name| &view.hosts[name]);
        carriers.filter_map(|host| Some((host.name.clone(), host.peer()?))).collect()
    }

    /// Refuses, for now, a name that a guest on a host that has not answered may have.
    pub(crate) async fn check_not_forgotten(&self, name: &str) -> Result<()> {
        if self.store.view().unanswered().next().is_none() {
            return Ok(());
        }
        let hash = hash(name);
        let asked = self.carriers_of_name(hash).into_iter().map(|(_, peer)| async move {
            let offer = Offer { look_up_name: Some(hash), ..Offer::default() };
            timeout(PATIENCE, self.offer(&peer, &[], offer)).await.ok()?.ok()
        });
        let answers = join_all(asked).await;
        let is_whole = answers.iter().all(Option::is_some);
        let answers: Vec<_> = answers.into_iter().flatten().collect();
        let view = self.store.view();
        let is_forgotten =
            answers.iter().flat_map(|held| &held.named).any(|it| !view.carried.has_name(it));
        // Just after an upgrade no host has names yet. But a disk that was kept may be an old one,
        // so it cannot speak for a carrier that has not answered.
        let would_know = answers.iter().any(|held| held.knows_name)
            || is_whole && view.remembers_the_unanswered();
        if is_forgotten || !would_know {
            view.all_answered(format_args!("a guest named {name:?} may exist"))?;
        }
        Ok(())
    }

    /// Whether a host carries the name of a guest that the ledger has forgotten, and cannot get back.
    /// On a host that carries definitions too, such a name is of a create that was never answered.
    pub(crate) async fn lacks_named_guests(&self) -> bool {
        let _ = self.muster_guests().await;
        let peers: Vec<_> = {
            let view = self.store.view();
            view.hosts.values().filter(|it| it.is_up()).filter_map(|it| it.peer()).collect()
        };
        let ask = |peer: Peer| async move {
            let offer = Offer { lists_names: true, want: vec![HORIZON.into()], ..Offer::default() };
            timeout(PATIENCE, self.offer(&peer, &[], offer)).await.ok()?.ok()
        };
        let mut answers = stream::iter(peers).map(ask).buffered(HOSTS_AT_ONCE);
        while let Some(held) = answers.next().await {
            let view = self.store.view();
            // While a host is awaited, the others keep the names of trimmed guests too.
            let is_known = |it| view.carried.has_name(&it) || view.used_names.contains_carried(it);
            if held.is_some_and(|held| {
                held.entries.is_empty() && !held.named.into_iter().all(is_known)
            }) {
                return true;
            }
        }
        false
    }

    /// Returns once a host other than the guest's own carries its name, or that has failed.
    pub(crate) async fn spread_name(&self, guest: &GuestRecord, exists: bool) {
        let name = guest_name(&guest.facts);
        let carriers = self.carriers_of_name(name.0).into_iter();
        // Its own host is told too, since that speaks for the name after the guest has moved on.
        let calls = carriers.map(|(host, peer)| {
            let is_another = host != guest.host;
            let (add_name, remove_name) = (exists.then_some(name), (!exists).then_some(name));
            let (this, offer) = (
                self.shared(),
                Offer { add_name, remove_name, entry_follows: true, ..Offer::default() },
            );
            spawn(async move { this.offer(&peer, &[], offer).await.is_ok() && is_another })
        });
        let calls: FuturesUnordered<_> = calls.collect();
        // A name that one carrier has kept would hold up the create's next try.
        let enough = calls.any(|is_told| async move { exists && is_told.unwrap_or(false) });
        let _ = timeout(PATIENCE, enough).await;
    }
}
