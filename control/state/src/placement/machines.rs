//! Which hosts can run a real VM.

use stillpoint_api::{QemuOffer, Result, Vm};
use stillpoint_protocol::GuestFacts;

use crate::view::HostEntry;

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
