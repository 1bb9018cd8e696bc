//! Dates a VM's files within its stay, so that a folder which has gone back in time shows.
//!
//! A tick is durable in the folder first. Then the host's notes have it, and then the ledger.

use std::sync::Arc;

use stillpoint_handoff::disks::{DiskSet, Folder, Next, Step, Tenant, Tenants};
use stillpoint_machine::FolderDate;
use stillpoint_runstate::{State, Tenure};
use tokio::time::Instant;

use super::files::{Files, Hindrance, Known};
use super::{BootTick, Run};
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
    /// `boot_by` is the deadline of the command that is to boot a VM whose `state` is off.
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
        let mut from = None;
        let count = |tenants: &mut Tenants| {
            from = tenants.of(own.guest);
            tenants.tick(own, unused)
        };
        let Ok(Some(tenant)) = files.write_tick(count).await else { return };
        files.known.lock().watch.note_tick();
        let Some(deadline) = boot_by else {
            if !state.is_at_rest() {
                let run =
                    Run { tenant: Tenant { ticks: 0, ..tenant }, ticked_at: Some(state.clock) };
                self.note(|notes| notes.disks_in_use.insert(files.set, run));
            }
            return self.count_tick(&files, tenant);
        };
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

    pub(super) fn count_tick(&self, files: &Files, tenant: Tenant) {
        let tenant = tenant.at_least(self.last_tick(files.set));
        self.note(|notes| {
            notes.boot_ticks.remove(&files.set);
            notes.disk_ticks.insert(files.set, tenant);
        });
    }
}

impl Files {
    /// Returns what `count` gives, once the folder has that.
    pub(super) async fn write_tick(
        self: &Arc<Self>,
        mut count: impl FnMut(&mut Tenants) -> Option<Tenant>,
    ) -> Result<Option<Tenant>, Hindrance> {
        self.read_anew().await?;
        let mut ticked = None;
        let tick = |folder: &Folder, known: &mut Known| match folder.note() {
            None => Next::Refuse,
            // A start, or a move to here, has the files.
            _ if known.processes == 0 && known.parts > 0 => Next::Refuse,
            Some(note) if ticked.is_none() && folder.sync() == Next::Proceed => {
                ticked = count(&mut known.label.tenants);
                ticked.map_or(Next::Proceed, |_| Next::Do(Step::Write(note)))
            }
            _ => folder.sync(),
        };
        self.follow(tick).await.map(|()| ticked)
    }
}
