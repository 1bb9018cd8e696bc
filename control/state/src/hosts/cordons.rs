//! The limits on a host's cordons.

use stillpoint_api::{Code, Problem, Result};

use super::intent;
use crate::carried::Subject;
use crate::view::{HostEntry, View};

/// With these, an intent fits one transaction whatever its reasons hold.
pub const MAX_CORDONS: usize = 512;

/// A ledger that has restarted may lack a cordon, and a new intent would then end it for good.
pub fn check_known(view: &View, host: &HostEntry) -> Result<()> {
    let subject = Subject::Host(host.name.clone());
    let has_answered = |name: &str| view.host_is(name, |host| host.audited);
    if host.audited || host.intent.retired || view.carried.carriers_of(&subject).any(has_answered) {
        return Ok(());
    }
    Err(Problem::unsent(format!(
        "neither {} nor a host that keeps its cordons has answered since the ledger started",
        host.name
    )))
}

/// Whether the host can be given one more cordon.
pub fn check_room(view: &View, host: &HostEntry) -> Result<()> {
    check_known(view, host)?;
    if host.intent.cordons.len() + intent::unwritten_cordons(view, host).count() < MAX_CORDONS {
        return Ok(());
    }
    let detail = format!("{} has {MAX_CORDONS} cordons; end some first", host.name);
    Err(Problem::new(Code::Overloaded, detail))
}
