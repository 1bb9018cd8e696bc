//! The entries of living guests, by which a ledger that is lost with a host knows what ran there.
//!
//! An entry's label depends on the guest's id and edition alone. So a move changes nothing that hosts
//! carry, a ledger that was rebuilt from inventories agrees with them, and the view keeps no second
//! copy of each definition.

use std::collections::BTreeMap;
use std::sync::Arc;

use stillpoint_handoff::GuestId;
use stillpoint_protocol::Peer;
use stillpoint_protocol::record::{Entry, Sector, Version};

use super::Subject;
use super::index::{Item, MAX_NAMES, spot};
use crate::records::{GuestRecord, Life};
use crate::view::View;

/// The digests of their labels, by place on the ring.
#[derive(Default)]
pub struct Living(BTreeMap<(u64, GuestId), u64>);

pub(super) fn version_of(guest: &GuestRecord) -> Version {
    Version { rank: 0, stamp: guest.facts.edition().into() }
}

fn bare(guest: &GuestRecord) -> Arc<Item> {
    Item::new(&Subject::Guest(guest.facts.id), version_of(guest), b"", false)
}

fn is_carried(guest: &&GuestRecord) -> bool {
    guest.life == Life::Live && !guest.maybe_deleted
}

impl Living {
    /// Follows a write of a guest's record. Returns where on the ring that changed something.
    pub(super) fn note(
        &mut self,
        old: Option<&GuestRecord>,
        new: Option<&GuestRecord>,
    ) -> Option<u64> {
        let [old, new] = [old, new].map(|it| it.filter(is_carried));
        let id = new.or(old).filter(|_| old.map(version_of) != new.map(version_of))?.facts.id;
        let place = (spot(&Subject::Guest(id)), id);
        match new {
            Some(guest) => self.0.insert(place, bare(guest).label.digest),
            None => self.0.remove(&place),
        };
        Some(place.0)
    }

    pub(super) fn within(&self, sector: Sector) -> impl Iterator<Item = (GuestId, u64)> {
        let start = (sector.first, GuestId(0));
        let all = self.0.range(start..).chain(self.0.range(..start));
        let inside = all.take_while(move |((at, _), _)| sector.contains(*at));
        inside.take(MAX_NAMES).map(|((_, id), digest)| (*id, *digest))
    }
}

pub fn item_of(guest: &GuestRecord) -> Arc<Item> {
    let lasting = GuestRecord { dispute: None, inferred_in: None, change: None, ..guest.clone() };
    let record = serde_json::to_string(&lasting).expect("it has only string keys");
    Item::of(Entry { guest: Some(record), ..bare(guest).entry.clone() })
}

impl View {
    pub fn may_lack_guest(&self, id: GuestId) -> bool {
        !self.guests.contains_key(&id) && !self.has_grave(id)
    }

    pub fn may_lack_edition(&self, id: GuestId, version: Version) -> bool {
        let is_older = |it: &GuestRecord| it.life != Life::Deleted && version_of(it) < version;
        version.stamp > 0 && self.guests.get(&id).is_some_and(|it| is_older(it))
    }

    /// The guest's carriers but for its own host, each with whether it is fit to store an entry.
    pub fn other_carriers(&self, guest: &GuestRecord) -> Vec<(Peer, bool)> {
        let subject = Subject::Guest(guest.facts.id);
        let others = self.carried.carriers_of(&subject).filter(|name| *name != guest.host);
        let hosts = others.map(|name| &self.hosts[name]).filter(|host| host.audited);
        hosts.filter_map(|host| Some((host.peer()?, host.problems().next().is_none()))).collect()
    }
}
