//! Which hosts can run a real VM.

use stillpoint_api::{Code, HostState, Labels, Problem, QemuOffer, Result, Vm};
use stillpoint_protocol::{Ability, GuestFacts, Release};

use crate::view::{HostEntry, View};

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

/// Fixes all that a definition leaves open, by its first host and by the others that could take it.
pub fn complete(view: &View, vm: Vm, id: u128, first: &QemuOffer, requires: &Labels) -> Vm {
    let could_take = |host: &&HostEntry| {
        host.record.is_some()
            && host.state() != HostState::Retired
            && requires.iter().all(|(key, value)| host.labels().get(key) == Some(value))
    };
    let offers = view.hosts.values().filter(could_take).filter_map(HostEntry::qemu);
    vm.completed(id, first).with_baseline(offers)
}

impl View {
    /// A controller that cannot read a VM neither moves nor restarts it.
    pub fn check_controllers_read(&self, vm: &Vm) -> Result<()> {
        let Some((keys, address)) = vm.beyond_0_5().zip(self.controller_before_0_5_1()) else {
            return Ok(());
        };
        let detail = format!(
            "the controller at {address} runs a release that cannot read {keys}; upgrade it first"
        );
        Err(Problem::new(Code::NotReady, detail))
    }

    /// Whether a VM can be given `device_ids`, and still go to any host.
    pub fn all_read_device_ids(&self) -> bool {
        let hosts = self.hosts.values().filter(|host| host.state() != HostState::Retired);
        self.is_upgraded()
            && self.controller_before_0_5_1().is_none()
            && hosts.filter_map(HostEntry::qemu).all(|offer| offer.places_cards)
    }

    fn controller_before_0_5_1(&self) -> Option<&String> {
        let reads = |release: Release| release.can(Ability::ReadSlotsAndDevices);
        self.members.iter().find(|(_, it)| !it.release.is_some_and(reads)).map(|it| it.0)
    }
}

impl HostEntry {
    /// False also for a host of which the ledger has no record.
    pub fn can(&self, ability: Ability) -> bool {
        self.record.as_ref().is_some_and(|it| it.facts.can(ability))
    }

    pub fn qemu(&self) -> Option<&QemuOffer> {
        self.record.as_ref()?.facts.qemu.as_deref()
    }
}
