//! Which hosts' machines have an address.

use std::collections::BTreeSet;

use stillpoint_ledger::Revision;

use crate::key::hash;
use crate::view::{HostEntry, View};

/// The hash of each address, with its host.
#[derive(Default)]
pub struct Addresses(BTreeSet<(u64, String)>);

/// What the index has of one host, and the revision of the record that this is from.
#[derive(Debug, Default)]
pub(crate) struct Filed(Vec<u64>, Option<Revision>);

impl Addresses {
    pub(crate) fn follow(&mut self, host: &HostEntry, filed: &mut Filed) {
        let revision = host.record.as_ref().map(|record| record.revision);
        if revision == filed.1 {
            return;
        }
        let addresses = host.record.iter().flat_map(|record| &record.facts.machine.addresses);
        let old = std::mem::replace(filed, Filed(addresses.map(|it| hash(it)).collect(), revision));
        if old.0 != filed.0 {
            old.0.iter().for_each(|address| _ = self.0.remove(&(*address, host.name.clone())));
            self.0.extend(filed.0.iter().map(|address| (*address, host.name.clone())));
        }
    }
}

impl View {
    /// All hosts that have the address, and seldom another.
    pub fn hosts_at(&self, address: &str) -> impl Iterator<Item = &HostEntry> + use<'_> {
        let wanted = hash(address);
        let rest = self.progress.addresses.0.range((wanted, String::new())..);
        rest.take_while(move |(it, _)| *it == wanted).map(|(_, name)| &self.hosts[name])
    }
}
