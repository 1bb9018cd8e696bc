//! Exhaustive checks of the production state machines.
//!
//! Progress is checked as safety: from every reachable state, the actors' own retries must lead to
//! a good end without further help. So a hang is a counterexample with a trace, like any other.

pub mod authority;
pub mod disks;
pub mod fencing;
pub mod handoff;
mod marks;
mod moves;
pub mod power;
pub mod takeover;

use std::fmt::{self, Debug};
use std::hash::Hash;
use std::time::{Duration, Instant};

use stateright::{Checker, Expectation, HasDiscoveries, Model};

/// What a search found.
pub struct Findings {
    pub states: usize,
    pub elapsed: Duration,
    /// Each broken rule with the steps that break it, and each case that was never reached.
    pub failures: Vec<String>,
}

/// Visits every state of `model`, or stops at the first broken rule.
pub fn explore<M>(model: M, threads: usize) -> Findings
where
    M: Model + Send + Sync + 'static,
    M::State: Hash + Send + Sync + Clone + PartialEq + 'static,
    M::Action: Debug + Clone + PartialEq,
{
    let started = Instant::now();
    let properties = model.properties();
    let builder = model.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
    let checker = builder.spawn_bfs().join();
    let (cases, rules): (Vec<_>, Vec<_>) =
        properties.iter().partition(|property| property.expectation == Expectation::Sometimes);

    let mut failures = Vec::new();
    for rule in rules {
        if let Some(path) = checker.discovery(rule.name) {
            let steps: String = path.into_actions().iter().map(|a| format!("\n  {a:?}")).collect();
            failures.push(format!("broken: {}{steps}", rule.name));
        }
    }
    if failures.is_empty() {
        let missed = cases.iter().filter(|case| checker.discovery(case.name).is_none());
        failures.extend(missed.map(|case| format!("never reached: {}", case.name)));
    }
    Findings { states: checker.unique_state_count(), elapsed: started.elapsed(), failures }
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} states in {:.1?}", self.states, self.elapsed)?;
        self.failures.iter().try_for_each(|failure| write!(f, "\n{failure}"))
    }
}
