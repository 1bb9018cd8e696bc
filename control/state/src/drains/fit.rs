//! Guests' rules, as the steps of evacuations must keep them.

use stillpoint_handoff::GuestId;
use stillpoint_planning::{Breach, Spread, domain};
use stillpoint_protocol::GuestFacts;
use tokio::time::Instant;

use super::blockers;
use super::evacuation::Step;
use crate::attempts::is_in_transit;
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
        members.flat_map(|(id, guest)| self.places_taken_by(guest).map(move |host| (id, host)))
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

    /// Whether the step could be made now, or once those in its way have left.
    pub fn will_fit(&self, step: &Step, to: &HostEntry, now: Instant) -> bool {
        let guest = &self.guests[&step.guest];
        match self.check_now(guest, to) {
            Ok(()) => true,
            Err(Breach::Memory | Breach::Vcpus) => {
                let (mut bytes, mut vcpus) =
                    (to.used_bytes + to.reserved_bytes, to.used_vcpus + to.reserved_vcpus);
                for leaver in self.leaving(to, now) {
                    bytes = bytes.saturating_sub(leaver.memory_bytes);
                    vcpus = vcpus.saturating_sub(leaver.vcpus.into());
                }
                bytes + guest.facts.memory_bytes <= to.memory_bytes()
                    && to.vcpus().is_none_or(|all| vcpus + u32::from(guest.facts.vcpus) <= all)
            }
            Err(Breach::Spread { group, by }) => {
                let domain_of = |name| domain(&by, name, self.hosts.get(name)?.labels());
                let peers = self.places_of(&group).filter(|(id, _)| *id != step.guest);
                let mut in_the_way = peers.filter(|(_, at)| domain_of(*at) == domain_of(&to.name));
                in_the_way.all(|(id, at)| self.is_moving(id) || self.leaves_before(id, at, step))
            }
            Err(_) => false,
        }
    }

    /// The guests and copies that will give back their room on the host.
    fn leaving<'a>(
        &'a self,
        host: &'a HostEntry,
        now: Instant,
    ) -> impl Iterator<Item = &'a GuestFacts> {
        let has_step = move |id| self.steps_of(id).any(|(_, step)| step.from == host.name);
        let goes_on = move |record| blockers::of_move(self, record, now).is_none();
        let residents = host.guests.iter().map(|(_, id)| *id).filter(move |id| {
            let mut moves = self.open_attempts(*id).filter(|it| it.decision.is_in_transit());
            (has_step(*id) || is_in_transit(self, *id)) && moves.all(goes_on)
        });
        let copies = self.attempts_of(host).filter(move |record| {
            let id = record.attempt.guest.id;
            let is_resident = host.guests.contains(&(record.attempt.guest.memory_bytes, id));
            let is_arriving = record.ticket().to == host.name && record.decision.is_in_transit();
            !is_resident && (!is_arriving || has_step(id)) && goes_on(*record)
        });
        residents.map(|id| &self.guests[&id].facts).chain(copies.map(|it| &it.attempt.guest))
    }

    /// Whether an earlier step of the same plan takes the guest off that host.
    fn leaves_before(&self, guest: GuestId, host: &str, step: &Step) -> bool {
        let plan = self.steps_of(step.guest).find(|(_, it)| *it == step);
        let steps = plan.into_iter().flat_map(|(name, _)| &self.evacuations.plans[name].steps);
        let mut earlier = steps.take_while(|it| *it != step);
        earlier.any(|it| it.guest == guest && it.from == host && it.is_pending(self))
    }
}
