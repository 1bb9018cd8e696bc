//! The last step of a gathering: compares the ledger's guests with those that hosts carry.
//!
//! A guest that only carriers know of is taken back. If the ledger's disk is from before the
//! horizon, a guest that only the ledger knows of may have been deleted.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use stillpoint_api::Result;
use stillpoint_handoff::GuestId;
use stillpoint_ledger::Revision;
use stillpoint_protocol::Peer;
use stillpoint_protocol::record::{Label, Offer};
use stillpoint_state::carried::Subject;
use stillpoint_state::key::Key;
use stillpoint_state::records::{GuestRecord, Life};
use stillpoint_state::store::Edit;
use stillpoint_state::view::Stored;
use tokio::time::timeout;

use super::exchange::Scope;
use crate::Controller;

const PATIENCE: Duration = Duration::from_secs(1);
const HOSTS_AT_ONCE: usize = 256;
const GUESTS_AT_ONCE: usize = 1024;

fn guests_in(labels: &BTreeMap<String, Label>) -> impl Iterator<Item = GuestId> {
    labels.keys().filter_map(|subject| match Subject::parse(subject)? {
        Subject::Guest(id) | Subject::Loss(id) => Some(id),
        _ => None,
    })
}

/// Whether the record is from the ledger's old disk, or from a host's.
fn needs_a_carrier(guest: &Stored<GuestRecord>) -> bool {
    !guest.maybe_deleted
        && match guest.life {
            Life::Starting | Life::Live => guest.inherited,
            Life::Lost => true,
            Life::Deleted => false,
        }
}

impl Controller {
    /// Returns the revision of the horizon by which the guests were judged.
    pub(crate) async fn muster_guests(&self) -> Result<Revision> {
        let (hosts, is_behind, horizon) = {
            let view = self.store.view();
            let is_behind = view.carried.horizon().is_behind;
            // The controllers of a large fleet share the work.
            let asks_all = is_behind || view.tally.hosts <= HOSTS_AT_ONCE;
            let usable = view.hosts.values().filter(|host| host.is_usable());
            let asked = usable.filter(|host| asks_all || self.keeps_host(&view, &host.name));
            let hosts = Vec::from_iter(asked.filter_map(|it| Some((it.name.clone(), it.peer()?))));
            (hosts, is_behind, view.revision_of(&Key::Horizon))
        };
        let ask = |(name, peer): (String, Peer)| async move {
            self.guests_carried_by(&name, &peer, is_behind).await
        };
        let mut answers = stream::iter(hosts).map(ask).buffer_unordered(HOSTS_AT_ONCE);
        let mut carried = BTreeSet::new();
        while let Some(guests) = answers.next().await {
            carried.extend(guests);
        }
        if is_behind {
            self.doubt_all_but(&carried, horizon).await?;
        }
        Ok(horizon)
    }

    /// Takes back those that the ledger lacks. If `all` are wanted, returns those for which the host
    /// can vouch.
    async fn guests_carried_by(&self, name: &str, peer: &Peer, all: bool) -> Vec<GuestId> {
        let mut expected = self.store.view().digests(name);
        // A host lists its share only if that differs.
        expected.share ^= u64::from(all);
        let offer = Offer { expected: Some(expected), ..Offer::default() };
        let Ok(Ok(held)) = timeout(PATIENCE, self.offer(peer, &[], offer)).await else {
            return Vec::new();
        };
        // The host keeps what this fails to take, and its next heartbeat shows that.
        let _ = self.take_back(name, peer, &held.labels, Scope::All).await;
        let vouches = all && self.store.view().is_within_horizon(&held.labels);
        guests_in(&held.labels).filter(|_| vouches).collect()
    }

    async fn doubt_all_but(&self, carried: &BTreeSet<GuestId>, horizon: Revision) -> Result<()> {
        let (doubted, hosts): (Vec<_>, BTreeSet<_>) = {
            let view = self.store.view();
            let others = view.guests.values().filter(|it| !carried.contains(&it.facts.id));
            others.filter(|it| needs_a_carrier(it)).map(|it| (it.facts.id, it.host.clone())).unzip()
        };
        for some in doubted.chunks(GUESTS_AT_ONCE) {
            let doubt = |edit: &mut Edit| {
                let view = edit.view;
                // Or else another controller has done this.
                if view.revision_of(&Key::Horizon) != horizon {
                    return;
                }
                edit.require(Key::Horizon);
                for guest in some.iter().filter_map(|id| view.guests.get(id)) {
                    if needs_a_carrier(guest) && !edit.is_full() {
                        let doubted = GuestRecord { maybe_deleted: true, ..guest.record.clone() };
                        edit.put(Key::Guest(guest.facts.id), &doubted);
                    }
                }
            };
            self.store.transact_in_batches(doubt).await?;
        }
        // An audit ends the doubt about a guest that runs.
        hosts.iter().for_each(|host| self.suspect(host));
        Ok(())
    }
}
