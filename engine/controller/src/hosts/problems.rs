//! What keeps a host that is up from taking guests.
//!
//! A host reports what it can see of itself, in its facts. Only what needs the ledger is added here.

use stillpoint_api::HostProblem;

use super::repair::Evidence;
use crate::key::Key;
use crate::store::Edit;
use crate::view::HostEntry;

/// Notes that a host answers calls but gets no heartbeat through. The first that does ends it,
/// since its facts then differ. Returns whether this is news.
pub fn note_unheard(edit: &mut Edit, evidence: &Evidence) -> bool {
    let (view, name) = (edit.view, evidence.host);
    let problem = HostProblem::new(
        "no_controller",
        "it reaches no controller; see its log, and `controller` in its settings",
    );
    let old = view.hosts.get(name).and_then(|host| host.record.as_ref());
    let is_news = |problems: &[HostProblem]| !problems.contains(&problem);
    let Some(old) = old.filter(|old| evidence.inventory.is_unheard && is_news(&old.facts.problems))
    else {
        return false;
    };
    let mut record = old.record.clone();
    record.facts.problems.push(problem);
    edit.put(Key::Host(name.into()), &record);
    true
}

pub(super) const SHUTDOWN_DUE: &str = "shutdown_due";

impl HostEntry {
    pub fn problems(&self) -> impl Iterator<Item = HostProblem> {
        let own = self.record.iter().flat_map(|record| &record.facts.problems);
        let alarms = self.disputed.values().flatten();
        let second_copies = alarms.map(|alarm| HostProblem::new("second_copy", alarm));
        own.cloned().chain(self.second_machines()).chain(second_copies)
    }

    /// As of its last heartbeat.
    pub fn is_going_down(&self) -> bool {
        self.problems().any(|problem| problem.code == SHUTDOWN_DUE)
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
