//! Dates a VM's files within its stay, so that a volume which has been rolled back shows.
//!
//! A tick is durable in the folder first. Then the host's notes have it, and then the ledger.

use std::sync::Arc;

use stillpoint_handoff::disks::{DiskSet, Folder, Next, Step, Tenant};
use stillpoint_machine::FolderDate;
use stillpoint_runstate::{State, Tenure};
use tokio::time::Instant;

use super::BootTick;
use super::files::{Files, Hindrance, Known};
use crate::Host;
use crate::copy::GuestCopy;

impl Host {
    /// How far the guest is known to have got on its files.
    pub(super) fn tenant_of(&self, copy: &GuestCopy, state: &State, files: &Files) -> Tenant {
        self.settle_boot(files.set, Some(state), false);
        Tenant::new(copy.machine.shape().id, state.generation).at_least(self.last_tick(files.set))
    }

    pub(super) fn last_tick(&self, set: DiskSet) -> Option<Tenant> {
        self.registry.lock().notes.disk_ticks.get(&set).copied()
    }

    /// A folder that fails is left a tick behind, which makes no current copy look old.
    /// `boot_by` is the deadline of the command that is to boot a VM whose `state` is off. The caller
    /// has the files' turn.
    pub(super) async fn tick(&self, copy: &GuestCopy, state: &State, boot_by: Option<Instant>) {
        // A source does tick, since its move may take hours and abort. Its blackout needs no folder.
        let is_arriving = matches!(state.tenure, Tenure::Incoming(_) | Tenure::Arrived(_));
        let Some(files) = self.files_of(copy.machine.shape()).filter(|_| !is_arriving) else {
            return;
        };
        // This boot must not pass for that of an earlier tick, which the folder may have lost.
        self.settle_boot(files.set, Some(state), true);
        let own = self.tenant_of(copy, state, &files);
        let unused = self.registry.lock().notes.boot_ticks.get(&files.set).map(|it| it.tenant);
        let (mut from, mut ticked) = (None, None);
        // Read first, since the VM that is asked next vouches only for files that were there by then.
        if files.read_anew().await.is_err() {
            return;
        }
        let follows_rest = !self.has_open_run(&files);
        let is_noted = files.known.lock().is_noted_in_use();
        let found = files.known.lock().found.clone();
        let are_its = match boot_by {
            Some(_) => follows_rest,
            None => !is_noted && self.has_its_files_open(copy).await,
        };
        let count = |known: &mut Known| {
            from = known.label.tenants.of(own.guest).filter(|_| follows_rest);
            ticked = known.label.tenants.tick(own, unused);
            if ticked.is_some() && are_its {
                known.label.in_use.clone_from(&found);
            }
            ticked.is_some()
        };
        let Some(tenant) = files.amend_note(count).await.ok().and(ticked) else { return };
        files.known.lock().owes_tick = false;
        let Some(deadline) = boot_by else { return self.count_tick(&files, tenant) };
        let (reboots, rest) = (Some(state.reboots), from.and_then(|it| files.rest_since(it)));
        self.note(|notes| {
            // A repeated start replaces a tick that is still open.
            let open = notes.boot_ticks.get(&files.set).filter(|it| it.reboots.is_some());
            let rest = rest.map(|rest| rest.after(open.and_then(|it| it.rest)));
            notes.boot_ticks.insert(files.set, BootTick { tenant, reboots, rest });
        });
        self.follow_boot(files.set, tenant, deadline);
        copy.machine.require_folder(FolderDate { note: files.note_path(), tenant }).await;
    }

    pub(super) async fn has_its_files_open(&self, copy: &GuestCopy) -> bool {
        let Some(files) = self.vm_files() else { return true };
        matches!(files.replaced_disk(&*copy.machine).await, Ok(None))
            && copy.machine.status().await.is_ok_and(|it| !it.state.is_off())
    }

    pub(super) fn count_tick(&self, files: &Files, tenant: Tenant) {
        let tenant = tenant.at_least(self.last_tick(files.set));
        self.note(|notes| {
            notes.boot_ticks.remove(&files.set);
            notes.disk_ticks.insert(files.set, tenant);
        });
    }
}

impl Files {
    /// Returns once the folder has the note, with what `change` does to it if that says so.
    pub(super) async fn amend_note(
        self: &Arc<Self>,
        change: impl FnOnce(&mut Known) -> bool,
    ) -> Result<(), Hindrance> {
        let mut change = Some(change);
        let amend = |folder: &Folder, known: &mut Known| match folder.note() {
            None => Next::Refuse,
            // A start, or a move to here, has the files.
            _ if known.processes == 0 && known.parts > 0 => Next::Refuse,
            Some(note) if folder.sync() == Next::Proceed => {
                match change.take().is_some_and(|change| change(known)) {
                    true => Next::Do(Step::Write(note)),
                    false => Next::Proceed,
                }
            }
            _ => folder.sync(),
        };
        self.follow(amend).await
    }
}
