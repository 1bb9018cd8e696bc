//! Tells a plan where each VM can run, as a label that those hosts have and the VM requires.

use std::collections::{BTreeMap, BTreeSet};

use stillpoint_api::{Labels, QemuOffer};
use stillpoint_planning::{Fleet, Standing};
use stillpoint_protocol::GuestFacts;
use stillpoint_state::placement::Machine;
use stillpoint_state::view::HostEntry;

/// No label of an operator's has this in its key.
const OWN_LABEL: char = '=';

#[derive(Default)]
pub struct Fitness {
    /// The hosts that offer the same. A fleet has few such kinds.
    kinds: Vec<(Option<QemuOffer>, BTreeSet<usize>)>,
    /// By the kinds that suit a VM.
    labels: BTreeMap<Vec<bool>, String>,
    /// For each guest that some host cannot run, one example.
    pub obstacles: BTreeMap<u128, String>,
}

impl Fitness {
    /// `hosts` are in the order of the fleet's.
    pub fn new<'a>(hosts: impl Iterator<Item = &'a HostEntry>) -> Self {
        let mut kinds = BTreeMap::<_, BTreeSet<_>>::new();
        for (index, host) in hosts.enumerate() {
            kinds.entry(host.qemu()).or_default().insert(index);
        }
        let kinds = kinds.into_iter().map(|(offer, hosts)| (offer.cloned(), hosts));
        Self { kinds: kinds.collect(), ..Self::default() }
    }

    pub fn is_own_label(key: &str) -> bool {
        key.starts_with(OWN_LABEL)
    }

    /// Adds the labels of a host that may have changed. None if it is the first of its kind.
    pub fn relabel(&mut self, index: usize, host: &HostEntry, labels: &mut Labels) -> Option<()> {
        let kind = self.kinds.iter().position(|(offer, _)| offer.as_ref() == host.qemu())?;
        if !self.kinds[kind].1.contains(&index) {
            self.kinds.iter_mut().for_each(|(_, hosts)| _ = hosts.remove(&index));
            self.kinds[kind].1.insert(index);
        }
        let own = self.labels.iter().filter(|(suits, _)| suits[kind]);
        labels.extend(own.map(|(_, key)| (key.clone(), String::new())));
        Some(())
    }

    /// Adds to what the guest `requires`, unless every host can run it.
    pub fn narrow(
        &mut self,
        fleet: &mut Fleet,
        (guest, host): (&GuestFacts, &HostEntry),
        mut requires: Labels,
    ) -> Labels {
        if guest.machine.is_none() {
            return requires;
        }
        let (machine, kinds) = (Machine::of(guest, Some(host)), &self.kinds);
        let verdicts = Vec::from_iter(kinds.iter().map(|(it, _)| machine.obstacle(it.as_ref())));
        let mut examples = kinds.iter().zip(&verdicts).filter_map(|((_, hosts), verdict)| {
            let mut hosts = hosts.iter().map(|index| &fleet.hosts()[*index]);
            Some((verdict.as_ref()?, hosts.find(|host| host.standing != Standing::Closed)?))
        });
        // One that runs no VMs at all sorts first, and says the least.
        if let Some((cause, host)) = examples.next_back() {
            self.obstacles.insert(guest.id.0, format!("{} {cause}", host.name));
        }
        if verdicts.iter().any(Option::is_some) {
            let key = format!("{OWN_LABEL}{}", self.labels.len());
            let suits = verdicts.iter().map(Option::is_none).collect();
            let key = self.labels.entry(suits).or_insert_with_key(|suits| {
                let fit = kinds.iter().zip(suits).filter(|(_, suits)| **suits);
                fleet.add_label(&key, fit.flat_map(|((_, hosts), _)| hosts).copied());
                key
            });
            requires.insert(key.clone(), String::new());
        }
        requires
    }
}
