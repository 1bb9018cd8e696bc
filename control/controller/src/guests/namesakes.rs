//! A request that is repeated by name must not act on a later guest of that name.

use std::cmp::Reverse;

use futures_util::future::join_all;
use stillpoint_handoff::GuestId;
use stillpoint_runstate::Stops;
use stillpoint_state::records::GuestRecord;

use super::DOUBLE_CHECK;
use super::stops::Copies;
use crate::Controller;

/// How many deleted guests of one name are compared.
const MAX_COMPARED: usize = 64;

impl Controller {
    /// What the last guest of the `new` one's name has served, as far as the hosts that answer know.
    pub(super) async fn requests_of_namesake(&self, new: &GuestRecord) -> Option<Stops> {
        let candidates = {
            let view = self.store.view();
            let deleted = view.deleted_names.ids_of(&new.facts.name).map(|id| &view.guests[&id]);
            let mut earlier = match &new.replaces {
                Some(lost) => vec![view.guests.get(lost)?],
                None => Vec::from_iter(deleted),
            };
            earlier.sort_by_key(|it| Reverse(it.revision));
            // Hosts give deletions back to a lost ledger in any order, and without the terms.
            let is_rebuilt = earlier.first()?.terms.is_none();
            let earlier = earlier.iter().take(if is_rebuilt { MAX_COMPARED } else { 1 });
            Vec::from_iter(earlier.map(|it| (it.facts.id, it.host.clone())))
        };
        let asked = candidates.into_iter().map(|(id, host)| self.requests_of(id, host));
        let found = join_all(asked).await.into_iter().flatten();
        found.rev().max_by_key(|it| it.served.namesakes())
    }

    async fn requests_of(&self, id: GuestId, host: String) -> Option<Stops> {
        let keepers = {
            let view = self.store.view();
            let neighbours = view.neighbours(&host).into_iter().map(|it| it.name);
            let keepers = neighbours.chain([host.clone()]).filter_map(|name| {
                let peer = view.hosts.get(&name).filter(|it| it.is_up())?.peer()?;
                Some((name, peer))
            });
            Vec::from_iter(keepers)
        };
        let calls = keepers.into_iter().map(|(name, peer)| async move {
            let traces = self.host_client(&peer, DOUBLE_CHECK).traces(id, None, None).await;
            Some((name, traces.ok()?.stops?))
        });
        let kept = join_all(calls).await;
        let copies = Copies(kept.iter().flatten().map(|(name, kept)| (&**name, kept)).collect());
        copies.stops_of(&self.store.view(), copies.newest()?).for_namesake()
    }
}
