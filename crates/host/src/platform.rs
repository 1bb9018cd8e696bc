//! The real machine under the daemon, and whether it can take a guest.

use stillpoint_api::HostProblem;
use stillpoint_wire::HostFacts;

use crate::Host;

/// Neither call may wait for a disk or the network.
pub trait Platform: Send + Sync {
    /// What keeps the machine from taking guests now.
    fn problems(&self) -> Vec<HostProblem>;
}

impl Host {
    /// How this host describes itself now.
    pub(crate) fn facts(&self) -> HostFacts {
        HostFacts { problems: self.problems(), ..self.config.facts.clone() }
    }

    fn problems(&self) -> Vec<HostProblem> {
        self.config.platform.as_ref().map_or_else(Vec::new, |platform| platform.problems())
    }
}
