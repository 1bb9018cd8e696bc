//! Dates a VM's files within its stay, so that a folder which has gone back in time shows.
//!
//! A tick is durable in the folder first. Then the host's notes have it, and then the ledger.

use std::sync::Arc;
use std::time::Duration;

use stillpoint_handoff::disks::{Folder, Next, Step, Tenant};
use stillpoint_runstate::State;
use tokio::time::{Instant, sleep};

use super::BootTick;
use super::files::{Files, Known};
use crate::Host;
use crate::copy::GuestCopy;

/// Each round is a write of the host's record in the ledger.
const TICK_EVERY: Duration = Duration::from_secs(300);

impl Host {
    /// How far the guest is known to have got on its files.
    pub(super) fn tenant_of(&self, copy: &GuestCopy, state: &State, files: &Files) -> Tenant {
        self.settle_boot(files.set, Some(state), false);
        let noted = self.registry.lock().notes.disk_ticks.get(&files.set).copied();
        Tenant::new(copy.machine.shape().id, state.generation).at_least(noted)
    }

    /// A folder that fails is left a tick behind, which makes no current copy look old.
    /// `boot_by` is the deadline of the command that is to boot a VM whose `state` is off.
    pub(super) async fn tick(&self, copy: &GuestCopy, state: &State, boot_by: Option<Instant>) {
        let Some(files) = self.files_of(copy.machine.shape()) else { return };
        // This boot must not pass for that of an earlier tick, which the folder may have lost.
        self.settle_boot(files.set, Some(state), true);
        // A move must not wait for it, and ends the stay.
        if files.known.lock().parts > 0 || files.read_anew().await.is_err() {
            return;
        }
        let (own, mut ticked) = (self.tenant_of(copy, state, &files), None);
        let unused = self.registry.lock().notes.boot_ticks.get(&files.set).map(|it| it.tenant);
        let tick = |folder: &Folder, known: &mut Known| match folder.note() {
            Some(note)
                if ticked.is_none() && known.parts == 0 && folder.sync() == Next::Proceed =>
            {
                ticked = known.label.tenants.tick(own, unused);
                ticked.map_or(Next::Proceed, |_| Next::Do(Step::Write(note)))
            }
            _ => folder.sync(),
        };
        let (Ok(()), Some(tenant)) = (files.follow(tick).await, ticked) else { return };
        let Some(deadline) = boot_by else {
            return self.note(|notes| {
                notes.boot_ticks.remove(&files.set);
                notes.disk_ticks.insert(files.set, tenant);
            });
        };
        let reboots = Some(state.reboots);
        self.note(|notes| notes.boot_ticks.insert(files.set, BootTick { tenant, reboots }));
        self.follow_boot(files.set, tenant, deadline);
    }

    /// A VM at rest gets none, so that a copy of its folder stays current.
    pub(crate) async fn tick_while_vms_run(self: Arc<Self>) {
        self.follow_the_last_daemons_boots();
        loop {
            sleep(TICK_EVERY).await;
            let copies = Vec::from_iter(self.registry.lock().copies().cloned());
            for copy in copies.iter().filter(|it| self.files_of(it.machine.shape()).is_some()) {
                let state = self.refresh(copy).await.ok();
                if let Some(state) = state.filter(|it| !it.is_off() && !it.is_at_rest()) {
                    self.tick(copy, &state, None).await;
                }
            }
        }
    }
}
