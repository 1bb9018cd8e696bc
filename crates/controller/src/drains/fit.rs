//! Guests' rules, as the steps of evacuations must keep them.

use stillpoint_handoff::GuestId;
use stillpoint_planning::{Breach, Needs, Offer, Spread, check};

use crate::attempts::is_in_transit;
use crate::records::{GuestRecord, Life};
use crate::view::{HostEntry, View};

impl View {
    pub fn spread_of(&self, guest: GuestId) -> Option<Spread<'_>> {
        let spread = self.rules.of(guest).spread.as_ref();
        spread.map(|spread| Spread { group: &spread.group, by: &spread.by })
    }

    /// The hosts that have a member of the group, or that one is moving to.
    pub fn places_of<'a>(&'a self, group: &str) -> impl Iterator<Item = (GuestId, &'a String)> {
        let members = self.rules.group(group).filter_map(|id| Some((id, self.guests.get(&id)?)));
        let members = members.filter(|(_, it)| matches!(it.life, Life::Starting | Life::Live));
        members.flat_map(|(id, guest)| {
            let moves = self.open_attempts(id).filter(|record| record.decision.is_in_transit());
            moves.map(|record| &record.ticket().to).chain([&guest.host]).map(move |host| (id, host))
        })
    }

    pub fn is_group_moving(&self, guest: GuestId) -> bool {
        let mut members =
            self.spread_of(guest).into_iter().flat_map(|it| self.rules.group(it.group));
        members.any(|id| is_in_transit(self, id))
    }

    /// Whether a planned move could be made at this moment. What plans reserve counts as free.
    pub fn check_now(&self, guest: &GuestRecord, to: &HostEntry) -> Result<(), Breach> {
        let (facts, spread) = (&guest.facts, self.spread_of(guest.facts.id));
        let requires = &self.rules.of(facts.id).requires;
        let needs =
            Needs { bytes: facts.memory_bytes, vcpus: facts.vcpus.into(), requires, spread };
        let offer = Offer {
            name: &to.name,
            labels: &to.labels,
            free_bytes: to.memory_bytes().saturating_sub(to.used_bytes + to.reserved_bytes),
            free_vcpus: to.vcpus().map(|all| all.saturating_sub(to.used_vcpus + to.reserved_vcpus)),
        };
        let places = spread.into_iter().flat_map(|spread| self.places_of(spread.group));
        let peers = places.filter(|(id, _)| *id != facts.id).map(|(_, name)| &self.hosts[name]);
        check(&needs, &offer, peers.map(|host| (host.name.as_str(), &host.labels)))
    }
}
