//! Dates a VM's files within its stay, so that a folder which has gone back in time shows.
//!
//! A tick is durable in the folder first. Then the host's notes have it, and then the ledger.

use std::sync::Arc;
use std::time::Duration;

use stillpoint_handoff::disks::{Folder, Next, Step, Tenant};
use stillpoint_runstate::State;
use tokio::time::sleep;

use super::files::{Files, Known};
use crate::Host;
use crate::copy::GuestCopy;

/// Each round is a write of the host's record in the ledger.
const TICK_EVERY: Duration = Duration::from_secs(300);

impl Host {
    /// How far the guest is known to have got on its files.
    pub(super) fn tenant_of(&self, copy: &GuestCopy, state: &State, files: &Files) -> Tenant {
        let noted = self.registry.lock().notes.disk_ticks.get(&files.set).copied();
        Tenant::new(copy.machine.shape().id, state.generation).at_least(noted)
    }

    /// A folder that fails is left a tick behind, which makes no current copy look old.
    pub(super) async fn tick(&self, copy: &GuestCopy) {
        let Some((files, state)) = self.files_of(copy.machine.shape()).zip(copy.state()) else {
            return;
        };
        // A move must not wait for it, and ends the stay.
        if files.known.lock().parts > 0 || files.read_anew().await.is_err() {
            return;
        }
        let (own, mut ticked) = (self.tenant_of(copy, &state, &files), None);
        let tick = |folder: &Folder, known: &mut Known| match folder.note() {
            Some(note)
                if ticked.is_none() && known.parts == 0 && folder.sync() == Next::Proceed =>
            {
                ticked = known.label.tenants.tick(own);
                ticked.map_or(Next::Proceed, |_| Next::Do(Step::Write(note)))
            }
            _ => folder.sync(),
        };
        if let (Ok(()), Some(tenant)) = (files.follow(tick).await, ticked) {
            self.note(|notes| notes.disk_ticks.insert(files.set, tenant));
        }
    }

    /// A VM at rest gets none, so that a copy of its folder stays current.
    pub(crate) async fn tick_while_vms_run(self: Arc<Self>) {
        loop {
            sleep(TICK_EVERY).await;
            let copies = Vec::from_iter(self.registry.lock().copies().cloned());
            for copy in copies.iter().filter(|it| self.files_of(it.machine.shape()).is_some()) {
                if self.refresh(copy).await.is_ok_and(|it| !it.is_off() && !it.is_at_rest()) {
                    self.tick(copy).await;
                }
            }
        }
    }
}
