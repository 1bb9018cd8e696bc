//! Keeps a stopped VM, which opens its files by their names, from a folder that has gone back in time.

use stillpoint_api::{Code, Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_handoff::disks::{Folder, Next, Tenant};
use stillpoint_protocol::LocalDisks;
use stillpoint_runstate::Command;
use tokio::time::{Instant, timeout_at};

use super::files::{Hindrance, Known};
use crate::Host;
use crate::copy::GuestCopy;

impl Host {
    /// Refuses a command that would boot a VM from such disks.
    pub(crate) async fn check_may_boot(
        &self,
        guest: GuestId,
        command: &Command,
        deadline: Instant,
    ) -> Result<()> {
        let boots = matches!(command, Command::Start { .. } | Command::Reboot);
        let copy = boots.then(|| self.registry.lock().addressee(guest).cloned()).flatten();
        let has_disks = |copy: &GuestCopy| LocalDisks::of(&copy.machine.shape().machine).is_some();
        let Some(copy) = copy.filter(|copy| has_disks(copy)) else { return Ok(()) };
        let check = async {
            // The command finds out by itself if the process has gone.
            let _ = self.refresh(&copy).await;
            self.check_disks_are_current(&copy).await
        };
        let late = |_| Problem::unsent("the VM's process or its local folder does not answer");
        timeout_at(deadline, check).await.map_err(late)?
    }

    /// A VM that is on has its files open, and passes.
    pub(crate) async fn check_disks_are_current(&self, copy: &GuestCopy) -> Result<()> {
        let (shape, state) = (copy.machine.shape(), copy.state());
        let state = state.filter(|state| state.is_off() && state.tenure.has_right());
        let disks = LocalDisks::of(&shape.machine);
        let files = disks.and_then(|it| self.local_disks.all.lock().get(&it.set).cloned());
        let Some((state, files)) = state.zip(files) else { return Ok(()) };
        let own = Tenant { guest: shape.id, generation: state.generation };
        files.read_anew().await.map_err(|cause| self.unusable_folder(cause))?;
        let judge = |folder: &Folder, known: &mut Known| {
            let is_old = folder.note().is_none() || known.label.tenants.predate(files.set, own);
            if is_old { Next::Refuse } else { Next::Proceed }
        };
        files.follow(judge).await.map_err(|hindrance| {
            let Hindrance::Refused = hindrance else { return self.unusable_folder(hindrance) };
            let detail = format!(
                "the local folder of {} is older than {}'s stay there; put the current one back, or \
                 delete the VM and create it again on those files",
                self.config.name, shape.name
            );
            Problem::new(Code::NoCapacity, detail)
        })
    }
}
