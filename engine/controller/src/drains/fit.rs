//! Guests' rules, as the steps of evacuations must keep them.

use stillpoint_handoff::GuestId;
use stillpoint_planning::{Breach, Spread};

use crate::placement::Demand;
use crate::records::GuestRecord;
use crate::view::{HostEntry, View};

impl View {
    pub fn spread_of(&self, guest: GuestId) -> Option<Spread<'_>> {
        let spread = self.rules.of(guest).spread.as_ref();
        spread.map(|spread| Spread { group: &spread.group, by: &spread.by })
    }

    /// The hosts that have a member of the group, or that one is moving to.
    pub fn places_of<'a>(&'a self, group: &str) -> impl Iterator<Item = (GuestId, &'a str)> {
        let members = self.rules.group(group).filter_map(|id| Some((id, self.guests.get(&id)?)));
        members.flat_map(|(id, guest)| self.hosts_of(guest).map(move |host| (id, host)))
    }

    /// Whether a member of the guest's group is moving, or is in a place that is not known.
    pub fn must_await_group(&self, guest: &GuestRecord) -> bool {
        self.moving_peer(guest.facts.id).is_some() || Demand::of(self, &guest.facts).is_err()
    }

    /// Whether a planned move could be made at this moment. What plans reserve counts as free.
    pub fn check_now(&self, guest: &GuestRecord, to: &HostEntry) -> Result<(), Breach> {
        Demand::as_known(self, &guest.facts, self.rules.of(guest.facts.id)).0.check_with(
            to,
            to.memory_bytes().saturating_sub(to.used_bytes + to.reserved_bytes),
            to.vcpus().map(|all| all.saturating_sub(to.used_vcpus + to.reserved_vcpus)),
        )
    }
}
