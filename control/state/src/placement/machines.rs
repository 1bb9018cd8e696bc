//! Which hosts can run a real VM.

use stillpoint_api::{Code, HostState, Labels, Problem, QemuOffer, Result, Vm};
use stillpoint_protocol::{Ability, GuestFacts, Release};

use crate::view::{HostEntry, View};

/// What a guest's machine asks of a host. The stand-in asks nothing.
pub struct Machine<'a> {
    vm: Option<Result<Vm>>,
    last: Option<&'a QemuOffer>,
    is_lost: bool,
}

impl<'a> Machine<'a> {
    /// `host` has the guest, or had it when it was lost.
    pub fn of(guest: &GuestFacts, host: Option<&'a HostEntry>) -> Self {
        let vm = guest.machine.as_deref().map(Vm::described_by);
        Self { vm, last: host.and_then(HostEntry::qemu), is_lost: false }
    }

    /// A guest that is lost is not moved, but started again.
    pub fn if_lost(self, is_lost: bool) -> Self {
        Self { is_lost, ..self }
    }

    /// It reads on from the host's name.
    pub fn obstacle(&self, offer: Option<&QemuOffer>) -> Option<String> {
        match self.vm.as_ref()? {
            Ok(vm) => vm.obstacle_after(self.last, offer).or_else(|| {
                // The ledger does not know whether an upgraded host's VM still has its old process.
                let goes_back = self.last?.reads_0_6 && !offer?.reads_0_6 && !self.is_lost;
                goes_back.then(|| "runs release 0.5.1, to which no VM can move from 0.6.0".into())
            }),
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

/// Gives a new VM the defaults that release 0.5.1 cannot read, if it need not read them.
pub fn with_new_defaults(view: &View, mut vm: Vm, first: &QemuOffer) -> Vm {
    if first.reads_0_6 && view.controller_before_0_6().is_none() {
        vm.nics.iter_mut().for_each(|nic| _ = nic.mac_filter.get_or_insert(true));
    }
    vm
}

impl View {
    /// A controller that cannot read a VM neither moves nor restarts it.
    pub fn check_controllers_read(&self, vm: &Vm) -> Result<()> {
        vm.keys_of_0_6().map_or(Ok(()), |key| self.check_all_current(key))
    }

    /// Refuses a `feature` that a controller of 0.5.1 would ignore.
    pub fn check_all_current(&self, feature: &str) -> Result<()> {
        let Some(address) = self.controller_before_0_6() else { return Ok(()) };
        let detail = format!(
            "the controller at {address} runs a release that cannot read {feature}; upgrade it first"
        );
        Err(Problem::new(Code::NotReady, detail))
    }

    fn controller_before_0_6(&self) -> Option<&String> {
        let reads = |release: Release| release >= Release(0, 6, 0);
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
