//! A hook that plugs in a VM's cards gets the VM's labels.

use std::time::Duration;

use stillpoint_api::{Code, GuestService, Problem, Result, Vm};
use stillpoint_protocol::GuestFacts;
use tokio::time::{sleep, timeout};

use crate::Host;
use crate::copy::shape_of;

/// The controller that is asked may not have seen a new guest yet.
const KNOWN_WITHIN: Duration = Duration::from_secs(3);
const ASK_EVERY: Duration = Duration::from_millis(50);

fn has_hooks_card(machine: &Option<String>) -> bool {
    Vm::shown(machine).is_some_and(|vm| vm.nics.iter().any(|nic| nic.is_hooks()))
}

impl Host {
    /// Before a launch. A hook may filter by them, so no VM starts without.
    pub(crate) async fn fetch_labels_for_hook(&self, guest: &GuestFacts) -> Result<()> {
        let Some(vms) = self.vms().filter(|_| has_hooks_card(&guest.machine)) else {
            return Ok(());
        };
        let ask = async {
            loop {
                match self.recorded_labels(&guest.id.to_string()).await {
                    Some(recorded) => break recorded.labels,
                    None => sleep(ASK_EVERY).await,
                }
            }
        };
        let refuse = |cause: &str| {
            Problem::new(Code::NoCapacity, format!("its hook needs the VM's labels: {cause}"))
        };
        let carried = || Some(self.registry.lock().notes.record.rules(guest.id)?.labels);
        let labels = timeout(KNOWN_WITHIN, ask).await.ok().or_else(carried);
        let labels = labels.ok_or_else(|| refuse("no controller has told them"))?;
        vms.give_labels(&shape_of(guest), &labels).map_err(|cause| refuse(&cause.to_string()))
    }

    /// After a change of the record that this host carries, which has its own guests' labels.
    pub(crate) fn renew_labels_for_hook(&self) {
        let Some(vms) = self.vms() else { return };
        let copies = Vec::from_iter(self.registry.lock().copies().map(|it| it.machine.clone()));
        for shape in copies.iter().map(|it| it.shape()).filter(|it| has_hooks_card(&it.machine)) {
            let Some(rules) = self.registry.lock().notes.record.rules(shape.id) else { continue };
            if let Err(cause) = vms.give_labels(shape, &rules.labels) {
                tracing::warn!(guest = shape.name, %cause, "cannot give the hook new labels");
            }
        }
    }
}
