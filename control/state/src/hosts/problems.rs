//! What keeps a host that is up from taking guests.
//!
//! A host reports what it can see of itself, in its facts. Only what needs the ledger is added here.

use stillpoint_api::{HostProblem, HostState};
use stillpoint_protocol::{HostFacts, Inventory, Release};

use crate::records::{HostRecord, Rival};
use crate::view::HostEntry;

pub const SHUTDOWN_DUE: &str = "shutdown_due";

pub const TOO_OLD: &str = "the host's daemon is of a release before 0.6.0, and is refused; \
    upgrade it to 0.6.0, or to this release if it has no guests";

pub const CODE: &str = "unreachable";

/// The facts and boot that heartbeats should have brought, if the ledger lacks them. A host that has
/// long got none through has a problem, which the first that arrives ends.
pub fn unreported_facts(host: &HostEntry, inventory: &Inventory) -> Option<(HostFacts, u64)> {
    let old = host.record.as_ref().filter(|_| host.is_up())?;
    let (mut facts, boot) = match inventory.lost_heartbeat.as_deref() {
        Some(beat) if beat.facts.address == old.facts.address => (beat.facts.clone(), beat.boot),
        // 0.4.0 tells only of a shutdown.
        _ if host.audited => (with_shutdown(&old.facts, inventory.is_going_down), old.boot),
        _ => return None,
    };
    let unheard = HostProblem::new(
        "no_controller",
        "it reaches no controller; see its log, and `controller` in its settings",
    );
    let is_unheard = inventory.is_unheard || old.facts.problems.contains(&unheard);
    if is_unheard && !facts.problems.contains(&unheard) {
        facts.problems.push(unheard);
    }
    (facts != old.facts || boot != old.boot || !host.audited).then_some((facts, boot))
}

fn with_shutdown(facts: &HostFacts, is_due: bool) -> HostFacts {
    let mut facts = facts.clone();
    facts.problems.retain(|problem| is_due || problem.code != SHUTDOWN_DUE);
    if is_due && facts.problems.iter().all(|problem| problem.code != SHUTDOWN_DUE) {
        facts.problems.push(HostProblem::new(SHUTDOWN_DUE, "a shutdown of its machine is due"));
    }
    facts
}

fn second_machine(name: &str, rival: &Rival) -> HostProblem {
    let address = &rival.facts.address;
    let detail = format!(
        "a second machine, at {address}, runs guests under the name {name}; \
         keep its daemon running, and a drain empties both"
    );
    HostProblem::new("second_machine", detail)
}

/// All that a host's record shows by itself.
pub fn recorded(name: &str, record: &HostRecord) -> Vec<HostProblem> {
    let of_qemu = record.facts.qemu.iter().flat_map(|offer| offer.problems());
    let rivals = record.rivals.iter().map(|rival| second_machine(name, rival));
    record.facts.problems.iter().cloned().chain(of_qemu).chain(rivals).collect()
}

impl HostEntry {
    pub fn problems(&self) -> impl Iterator<Item = HostProblem> {
        let own = self.record.iter().flat_map(|record| &record.facts.problems);
        let alarms = self.disputed.values().flatten();
        let second_copies = alarms.map(|alarm| HostProblem::new("second_copy", alarm));
        let too_old = (self.is_too_old() && !self.is_up() && !self.intent.retired)
            .then(|| HostProblem::new("too_old", TOO_OLD));
        let all = own.cloned().chain(self.second_machines()).chain(second_copies);
        all.chain(self.open_cut()).chain(too_old)
    }

    /// As it was last recorded.
    pub fn is_too_old(&self) -> bool {
        self.record.as_ref().is_some_and(|it| it.facts.release() < Release::OLDEST)
    }

    /// Whether it is silent, and no planned reboot explains that.
    pub fn is_missing(&self) -> bool {
        self.state() == HostState::Silent
            && !self.intent.was_cleared()
            && !self.is_ready_to_go_down()
    }

    pub fn is_going_down(&self) -> bool {
        self.problems().any(|problem| problem.code == SHUTDOWN_DUE)
    }

    /// Whether its machine shuts down, and has no guest left but VMs that are off.
    pub fn is_ready_to_go_down(&self) -> bool {
        let is_off = |id| self.record.as_ref().is_some_and(|it| it.facts.stopped.contains(id));
        self.is_going_down()
            && self.attempts.is_empty()
            && self.guests.iter().all(|(_, id)| is_off(id))
    }

    /// If not, it is never safe to reboot, since its name also stands for the other's guests.
    pub fn is_one_machine(&self) -> bool {
        self.second_machines().next().is_none()
    }

    pub fn second_machines(&self) -> impl Iterator<Item = HostProblem> {
        let rivals = self.record.iter().flat_map(|record| &record.rivals);
        rivals.map(|rival| second_machine(&self.name, rival))
    }
}

impl HostEntry {
    /// Why it cannot be emptied, if a controller has noted that it hears the host but cannot call it.
    pub fn uncalled(&self) -> Option<String> {
        let problem = self.problems().find(|problem| problem.code == CODE)?;
        Some(format!("{} cannot be called: {}", self.name, problem.detail))
    }
}
