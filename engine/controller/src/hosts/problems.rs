//! What keeps a host that is up from taking guests.
//!
//! A host reports what it can see of itself, in its facts. Only what needs the ledger is added here.

use stillpoint_api::HostProblem;

use crate::view::HostEntry;

impl HostEntry {
    pub fn problems(&self) -> impl Iterator<Item = HostProblem> {
        let own = self.record.iter().flat_map(|record| &record.facts.problems);
        let alarms = self.disputed.values().flatten();
        let second_copies = alarms.map(|alarm| HostProblem::new("second_copy", alarm));
        own.cloned().chain(self.second_machines()).chain(second_copies)
    }

    /// If not, it is never safe to reboot, since its name also stands for the other's guests.
    pub fn is_one_machine(&self) -> bool {
        self.second_machines().next().is_none()
    }

    pub fn second_machines(&self) -> impl Iterator<Item = HostProblem> {
        self.record.iter().flat_map(|record| &record.rivals).map(|rival| {
            let (name, address) = (&self.name, &rival.facts.address);
            let detail = format!(
                "a second machine, at {address}, runs guests under the name {name}; \
                 keep its daemon running, and a drain empties both"
            );
            HostProblem::new("second_machine", detail)
        })
    }
}
