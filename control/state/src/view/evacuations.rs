//! The room that evacuations reserve, and the copies that cross each uplink.

use std::collections::{BTreeMap, BTreeSet};

use stillpoint_handoff::{AttemptId, GuestId, Side};

use super::apply::{shift, toggle};
use super::{Event, View};
use crate::drains::evacuation::{Evacuation, Step};
use crate::records::AttemptRecord;

#[derive(Default)]
pub struct Evacuations {
    /// By the host that each empties.
    pub plans: BTreeMap<String, Evacuation>,
    /// Each guest's steps, as a plan's host and a place in it.
    steps: BTreeMap<GuestId, Vec<(String, usize)>>,
    /// What has been added to hosts for each guest: the host, memory, vCPUs and disk space.
    reserved: BTreeMap<GuestId, Vec<(String, u64, u32, u64)>>,
    /// The attempts in flight out of a rack, as its source, or into it.
    crossing: BTreeSet<(String, Side, AttemptId)>,
    /// Their racks as they were counted, since labels change.
    racks: BTreeMap<AttemptId, Vec<(String, Side)>>,
}

impl View {
    /// With the hosts whose plans they are in.
    pub fn steps_of(&self, guest: GuestId) -> impl Iterator<Item = (&str, &Step)> {
        let places = self.evacuations.steps.get(&guest).into_iter().flatten();
        let steps = places.map(|(host, at)| (&**host, &self.evacuations.plans[host].steps[*at]));
        steps.filter(|(_, step)| step.is_pending(self))
    }

    pub fn crossing(&self, rack: &str, side: Side) -> impl Iterator<Item = AttemptId> {
        let at = |id| (rack.to_owned(), side, AttemptId(id));
        self.evacuations.crossing.range(at(0)..=at(u128::MAX)).map(|(.., id)| *id)
    }

    /// The racks whose uplinks lie between two hosts.
    pub fn racks_between(&self, from: &str, to: &str) -> Vec<(&str, Side)> {
        let racks = [from, to].map(|name| self.hosts.get(name)?.rack());
        let ends = racks.into_iter().zip([Side::Source, Side::Destination]);
        let crossed = ends.filter(|_| racks[0] != racks[1]);
        crossed.filter_map(|(rack, side)| Some((rack?, side))).collect()
    }

    pub(super) fn write_evacuation(
        &mut self,
        host: &str,
        new: Option<Evacuation>,
        events: &mut Vec<Event>,
    ) {
        let Evacuations { plans, steps, .. } = &mut self.evacuations;
        let mut guests = BTreeSet::new();
        for step in plans.remove(host).iter().flat_map(|old| &old.steps) {
            if guests.insert(step.guest)
                && let Some(places) = steps.get_mut(&step.guest)
            {
                places.retain(|(other, _)| other != host);
                if places.is_empty() {
                    steps.remove(&step.guest);
                }
            }
        }
        for (at, step) in new.iter().flat_map(|new| &new.steps).enumerate() {
            guests.insert(step.guest);
            steps.entry(step.guest).or_default().push((host.to_owned(), at));
        }
        plans.extend(new.map(|new| (host.to_owned(), new)));
        guests.into_iter().for_each(|guest| self.count_steps(guest, &mut Vec::new()));
        events.push(Event::Load(host.to_owned()));
    }

    /// After any write of the guest, its attempts or its steps.
    pub(super) fn count_steps(&mut self, guest: GuestId, events: &mut Vec<Event>) {
        let plans = self.evacuations.steps.get(&guest).into_iter().flatten();
        events.extend(plans.map(|(host, _)| Event::Load(host.clone())));
        let waiting = self.steps_of(guest).filter(|(_, step)| !step.is_under_way(self));
        let room = |(_, step): (_, &Step)| {
            let guest = &self.guests[&guest];
            let disk_bytes =
                self.disk_bytes(guest).saturating_sub(self.disk_bytes_on(&step.to, guest));
            (step.to.clone(), guest.facts.memory_bytes, u32::from(guest.facts.vcpus), disk_bytes)
        };
        let new: Vec<_> = waiting.map(room).collect();
        let old = self.evacuations.reserved.remove(&guest).unwrap_or_default();
        for (rooms, add) in [(&old, false), (&new, true)].into_iter().filter(|_| old != new) {
            for (name, bytes, vcpus, disk_bytes) in rooms {
                self.change_host(name, |host| {
                    shift(&mut host.planned_bytes, *bytes, add);
                    shift(&mut host.planned_vcpus, *vcpus, add);
                    shift(&mut host.planned_disk_bytes, *disk_bytes, add);
                });
            }
        }
        if !new.is_empty() {
            self.evacuations.reserved.insert(guest, new);
        }
    }

    pub(super) fn count_crossing(&mut self, record: &AttemptRecord, add: bool) {
        let ticket = record.ticket();
        let racks = if add && record.decision.is_in_flight() {
            let racks = self.racks_between(&ticket.from, &ticket.to).into_iter();
            racks.map(|(rack, side)| (rack.to_owned(), side)).collect()
        } else {
            self.evacuations.racks.remove(&ticket.attempt).unwrap_or_default()
        };
        for (rack, side) in racks.iter().cloned() {
            toggle(&mut self.evacuations.crossing, (rack, side, ticket.attempt), add);
        }
        if add && !racks.is_empty() {
            self.evacuations.racks.insert(ticket.attempt, racks);
        }
    }
}
