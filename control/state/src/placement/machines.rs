//! Which hosts can run a real VM.

use std::collections::BTreeMap;

use stillpoint_api::{Labels, QemuOffer, Result, Vm};
use stillpoint_planning::Fleet;
use stillpoint_protocol::GuestFacts;

use crate::view::HostEntry;

/// No label of an operator's has this in its key.
const OWN_LABEL: char = '=';

/// What a guest's machine asks of a host. The stand-in asks nothing.
pub struct Machine(Option<Result<Vm>>);

impl Machine {
    pub fn of(guest: &GuestFacts) -> Self {
        Self(guest.machine.as_deref().map(Vm::described_by))
    }

    /// It reads on from the host's name.
    pub fn obstacle(&self, offer: Option<&QemuOffer>) -> Option<String> {
        match self.0.as_ref()? {
            Ok(vm) => vm.obstacle(offer),
            Err(problem) => Some(format!("cannot be judged, since {problem}")),
        }
    }
}

impl HostEntry {
    pub fn qemu(&self) -> Option<&QemuOffer> {
        self.record.as_ref()?.facts.qemu.as_deref()
    }
}

/// Tells a plan where each VM can run, as a label that those hosts have and the VM requires.
pub struct Fitness<'a> {
    hosts: &'a [&'a HostEntry],
    /// The hosts that offer the same, once there is a VM. A fleet has few such kinds.
    kinds: Option<BTreeMap<Option<&'a QemuOffer>, Vec<usize>>>,
    /// By the kinds that suit a VM.
    labels: BTreeMap<Vec<bool>, String>,
    /// For each guest that some host cannot run, one example.
    pub obstacles: BTreeMap<u128, String>,
}

impl<'a> Fitness<'a> {
    /// `hosts` are in the order of the fleet's.
    pub fn new(hosts: &'a [&'a HostEntry]) -> Self {
        Self { hosts, kinds: None, labels: BTreeMap::new(), obstacles: BTreeMap::new() }
    }

    pub fn is_own_label(key: &str) -> bool {
        key.starts_with(OWN_LABEL)
    }

    /// Adds to what the guest `requires`, unless every host can run it.
    pub fn narrow(
        &mut self,
        fleet: &mut Fleet,
        guest: &GuestFacts,
        mut requires: Labels,
    ) -> Labels {
        let machine @ Machine(Some(_)) = Machine::of(guest) else { return requires };
        let kinds = self.kinds.get_or_insert_with(|| {
            let mut kinds = BTreeMap::<_, Vec<_>>::new();
            for (index, host) in self.hosts.iter().enumerate() {
                kinds.entry(host.qemu()).or_default().push(index);
            }
            kinds
        });
        let verdicts: Vec<_> = kinds.keys().map(|offer| machine.obstacle(*offer)).collect();
        let mut examples = kinds.values().zip(&verdicts).filter_map(|(hosts, verdict)| {
            let mut hosts = hosts.iter().map(|index| self.hosts[*index]);
            Some((verdict.as_ref()?, hosts.find(|host| host.takes_guests())?))
        });
        // One that runs no VMs at all sorts first, and says the least.
        if let Some((cause, host)) = examples.next_back() {
            self.obstacles.insert(guest.id.0, format!("{} {cause}", host.name));
        }
        if verdicts.iter().any(Option::is_some) {
            let key = format!("{OWN_LABEL}{}", self.labels.len());
            let suits = verdicts.iter().map(Option::is_none).collect();
            let key = self.labels.entry(suits).or_insert_with_key(|suits| {
                let fit = kinds.values().zip(suits).filter(|(_, suits)| **suits);
                fleet.add_label(&key, fit.flat_map(|(hosts, _)| hosts).copied());
                key
            });
            requires.insert(key.clone(), String::new());
        }
        requires
    }
}
