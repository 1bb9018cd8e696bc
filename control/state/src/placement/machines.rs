//! Which hosts can run a real VM.

use stillpoint_api::{HostState, Labels, QemuOffer, Result, Vm};
use stillpoint_protocol::GuestFacts;

use crate::view::{HostEntry, View};

/// What a guest's machine asks of a host. The stand-in asks nothing.
pub struct Machine<'a> {
    vm: Option<Result<Vm>>,
    last: Option<&'a QemuOffer>,
}

impl<'a> Machine<'a> {
    /// `host` has the guest, or had it when it was lost.
    pub fn of(guest: &GuestFacts, host: Option<&'a HostEntry>) -> Self {
        let vm = guest.machine.as_deref().map(Vm::described_by);
        Self { vm, last: host.and_then(HostEntry::qemu) }
    }

    /// It reads on from the host's name.
    pub fn obstacle(&self, offer: Option<&QemuOffer>) -> Option<String> {
        match self.vm.as_ref()? {
            Ok(vm) => vm.obstacle_after(self.last, offer),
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

impl HostEntry {
    pub fn qemu(&self) -> Option<&QemuOffer> {
        self.record.as_ref()?.facts.qemu.as_deref()
    }
}
