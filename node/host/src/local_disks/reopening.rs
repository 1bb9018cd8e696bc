//! Keeps a stopped VM, which opens its files by their names, from a folder that has gone back in time.

use std::time::Duration;

use stillpoint_api::{Code, Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_handoff::disks::{Folder, Next};
use stillpoint_protocol::spawn;
use stillpoint_runstate::Command;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout, timeout_at};

use super::files::{Hindrance, Known};
use crate::Host;
use crate::copy::GuestCopy;

/// A sick folder must not keep a VM from being shut down.
const TICK_WITHIN: Duration = Duration::from_secs(3);

impl Host {
    /// Refuses a command that would boot a VM from such disks. Each run begins and ends with a tick.
    pub(crate) async fn prepare_disks_for(
        &self,
        guest: GuestId,
        command: &Command,
        deadline: Instant,
    ) -> Result<()> {
        let boots = matches!(command, Command::Start { .. } | Command::Reboot);
        let matters = boots || matches!(command, Command::Shutdown { .. });
        let copy = matters.then(|| self.registry.lock().addressee(guest).cloned()).flatten();
        let files = copy.as_ref().and_then(|copy| self.files_of(copy.machine.shape()));
        let Some((copy, files)) = copy.zip(files) else {
            return Ok(());
        };
        if boots {
            let check = async {
                // The command finds out by itself if the process has gone.
                if self.refresh(&copy).await.is_ok_and(|it| it.is_off()) {
                    self.note_stop(guest).await;
                }
                self.check_disks_are_current(&copy).await
            };
            let late = |_| Problem::unsent("the VM's process or its local folder does not answer");
            timeout_at(deadline, check).await.map_err(late)??;
        }
        // A reboot begins a run whether the VM is on or off.
        let is_reboot = matches!(command, Command::Reboot);
        if let Some(state) = copy.state().filter(|it| is_reboot || it.is_off() == boots) {
            let patience = TICK_WITHIN.min(deadline.saturating_duration_since(Instant::now()) / 2);
            let (this, (done, ticked)) = (self.shared(), oneshot::channel());
            spawn(async move {
                let _turn = files.turn.lock().await;
                this.tick(&copy, &state, state.is_off().then_some(deadline)).await;
                this.local_disks.measure_now.notify_one();
                let _ = done.send(());
            });
            let _ = timeout(patience, ticked).await;
        }
        Ok(())
    }

    /// A VM that is on has its files open, and passes.
    pub(crate) async fn check_disks_are_current(&self, copy: &GuestCopy) -> Result<()> {
        let state = copy.state().filter(|state| state.is_off() && state.tenure.has_right());
        let Some((state, files)) = state.zip(self.files_of(copy.machine.shape())) else {
            return Ok(());
        };
        let own = self.tenant_of(copy, &state, &files);
        files.read_anew().await.map_err(|cause| self.unusable_folder(cause))?;
        self.catch_up_with_rest(&files).await.map_err(|cause| self.unusable_folder(cause))?;
        let word = self.word_of_acceptance();
        let (mut has_note, mut is_of_this_stay) = (false, false);
        let is_old = |folder: &Folder, known: &mut Known| {
            let tenants = &known.label.tenants;
            has_note = folder.note().is_some();
            is_of_this_stay =
                tenants.of(own.guest).is_some_and(|it| it.generation == own.generation);
            let is_old = !has_note || tenants.predate(files.set, own);
            if is_old { Next::Refuse } else { Next::Proceed }
        };
        let (host, name) = (&self.config.name, &copy.machine.shape().name);
        let flaw = match files.follow(is_old).await {
            Ok(()) if !self.has_open_run(&files) || !files.known.lock().is_restored() => {
                return Ok(());
            }
            Ok(()) => format!("has other files than {name} last ran on; put those back"),
            Err(Hindrance::Refused) => {
                format!("is older than {name}'s last run there; put the current one back")
            }
            Err(hindrance) => return Err(self.unusable_folder(hindrance)),
        };
        let refusal = |cure: &str| {
            Problem::new(Code::NoCapacity, format!("the local folder of {host} {flaw}, or {cure}"))
        };
        let is_behind = files.known.lock().label.tenants.predate(files.set, own);
        // The note of an earlier stay would tell other hosts that these files are left over.
        if is_behind && !is_of_this_stay || !has_note {
            return Err(refusal("delete the VM and create it again on those files"));
        }
        let is_accepted = files.storage.measure(vec![word.clone()]).await;
        if is_accepted.map_err(|cause| self.unusable_folder(cause))? == [None] {
            let cure =
                format!("to boot these and lose any later writes, make the file {word} in it");
            return Err(refusal(&cure));
        }
        files.storage.remove(&word).await.map_err(|cause| self.unusable_folder(cause))?;
        let accept = files.amend_note(|known| {
            let is_redated = is_behind && known.label.tenants.enter(own);
            known.set_in_use(false) || is_redated
        });
        accept.await.map_err(|cause| self.unusable_folder(cause))
    }
}
