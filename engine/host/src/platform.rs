//! The real machine under the daemon, and whether it can take a guest.

use stillpoint_api::{Code, HostProblem, Problem, Result};
use stillpoint_protocol::HostFacts;

use crate::Host;

pub trait Platform: Send + Sync {
    /// What keeps the machine from taking guests now. It must not wait for a disk or the network.
    fn problems(&self) -> Vec<HostProblem>;
}

impl Host {
    /// How this host describes itself now.
    pub(crate) fn facts(&self) -> HostFacts {
        HostFacts { problems: self.problems(), ..self.config.facts.clone() }
    }

    /// The controllers hear of a problem only with the next heartbeat.
    pub(crate) fn check_fit(&self) -> Result<()> {
        self.problems().first().map_or(Ok(()), |problem| {
            let detail = format!("{} takes no guests: {}", self.config.name, problem.detail);
            Err(Problem::new(Code::NoCapacity, detail))
        })
    }

    fn problems(&self) -> Vec<HostProblem> {
        self.config.platform.as_ref().map_or_else(Vec::new, |platform| platform.problems())
    }
}
