//! What fencing needs to know of the whole fleet, without a walk over it.

use std::collections::{BTreeMap, BTreeSet};

use stillpoint_api::HostState;
use stillpoint_protocol::MachineUuid;

use super::budget::Cuts;
use super::roll_call::RollCall;
use crate::view::View;

#[derive(Default)]
pub struct Power {
    /// The hosts that are silent, and that nobody was told to take down.
    pub unexplained: BTreeSet<String>,
    /// The other silent ones. They may have been up until a partition.
    pub expected_down: BTreeSet<String>,
    pub fenced: BTreeSet<String>,
    /// The hosts whose switch has failed.
    pub broken: BTreeSet<String>,
    pub cuts: Cuts,
    pub roll_call: Option<RollCall>,
    uuids: BTreeMap<String, MachineUuid>,
    owners: BTreeSet<(MachineUuid, String)>,
}

impl Power {
    /// Another host that gives the same UUID, as cheap boards and clones do.
    pub fn twin_of(&self, host: &str) -> Option<&str> {
        let uuid = *self.uuids.get(host)?;
        let owners = self.owners.range((uuid, String::new())..).take_while(|it| it.0 == uuid);
        owners.map(|(_, name)| &**name).find(|name| *name != host)
    }
}

impl View {
    /// Follows a write of the host's record, intent or fence.
    pub(crate) fn index_power(&mut self, name: &str) {
        let (host, power) = (&self.hosts[name], &mut self.power);
        let is_broken = host.fence.as_ref().is_some_and(|it| it.trouble.is_some());
        let is_silent = host.state() == HostState::Silent;
        for (set, belongs) in [
            (&mut power.unexplained, is_silent && !host.is_expected_down()),
            (&mut power.expected_down, is_silent && host.is_expected_down()),
            (&mut power.fenced, host.is_fenced()),
            (&mut power.broken, is_broken && !host.intent.retired),
        ] {
            _ = if belongs { set.insert(name.into()) } else { set.remove(name) };
        }
        let record = host.record.as_ref().filter(|_| !host.intent.retired);
        let uuid = record.and_then(|record| record.facts.machine.uuid);
        if power.uuids.get(name) != uuid.as_ref() {
            if let Some(old) = power.uuids.remove(name) {
                power.owners.remove(&(old, name.into()));
            }
            power.uuids.extend(uuid.map(|uuid| (name.into(), uuid)));
            power.owners.extend(uuid.map(|uuid| (uuid, name.into())));
        }
    }
}
