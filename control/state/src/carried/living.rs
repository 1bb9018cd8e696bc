//! The entries of living guests, by which a ledger that is lost with a host knows what ran there.
//!
//! An entry's label depends on the guest's id alone. So a move changes nothing that hosts carry, a
//! ledger that was rebuilt from inventories agrees with them, and the view keeps no second copy of
//! each definition.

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

fn bare(id: GuestId) -> Arc<Item> {
    Item::new(&Subject::Guest(id), Version::default(), b"", false)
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
        let [old, new] = [old, new].map(|it| it.filter(is_carried).map(|guest| guest.facts.id));
        let id = old.xor(new)?;
        let place = (spot(&Subject::Guest(id)), id);
        match new {
            Some(_) => self.0.insert(place, bare(id).label.digest),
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
    let lasting = GuestRecord { dispute: None, inferred_in: None, ..guest.clone() };
    let record = serde_json::to_string(&lasting).expect("it has only string keys");
    Item::of(Entry { guest: Some(record), ..bare(guest.facts.id).entry.clone() })
}

impl View {
    pub fn may_lack_guest(&self, id: GuestId) -> bool {
        !self.guests.contains_key(&id) && !self.has_grave(id)
    }

    /// The guest's carriers but for its own host, each with whether it is fit to store an entry.
    pub fn other_carriers(&self, guest: &GuestRecord) -> Vec<(Peer, bool)> {
        let subject = Subject::Guest(guest.facts.id);
        let others = self.carried.carriers_of(&subject).filter(|name| *name != guest.host);
        let hosts = others.map(|name| &self.hosts[name]).filter(|host| host.audited);
        hosts.filter_map(|host| Some((host.peer()?, host.problems().next().is_none()))).collect()
    }
}
