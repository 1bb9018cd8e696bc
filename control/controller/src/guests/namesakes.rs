//! A request that is repeated by name must not act on a later guest of that name.

use futures_util::future::join_all;
use stillpoint_runstate::Stops;
use stillpoint_state::records::GuestRecord;

use super::DOUBLE_CHECK;
use super::stops::Copies;
use crate::Controller;

impl Controller {
    /// What the last guest of the `new` one's name has served, as far as the hosts that answer know.
    pub(super) async fn requests_of_namesake(&self, new: &GuestRecord) -> Option<Stops> {
        let (id, keepers) = {
            let view = self.store.view();
            let deleted = view.deleted_names.ids_of(&new.facts.name).map(|id| &view.guests[&id]);
            let last = match &new.replaces {
                Some(lost) => view.guests.get(lost),
                None => deleted.max_by_key(|it| it.revision),
            }?;
            let neighbours = view.neighbours(&last.host).into_iter().map(|it| it.name);
            let keepers = neighbours.chain([last.host.clone()]).filter_map(|name| {
                let peer = view.hosts.get(&name).filter(|it| it.is_up())?.peer()?;
                Some((name, peer))
            });
            (last.facts.id, Vec::from_iter(keepers))
        };
        let calls = keepers.into_iter().map(|(name, peer)| async move {
            let traces = self.host_client(&peer, DOUBLE_CHECK).traces(id, None, None).await;
            Some((name, traces.ok()?.stops?))
        });
        let kept = join_all(calls).await;
        let copies = Copies(kept.iter().flatten().map(|(name, kept)| (&**name, kept)).collect());
        copies.newest()?.stops.clone().for_namesake()
    }
}
