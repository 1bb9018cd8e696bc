//! Which VMs are off, also by the notes that supervisors leave of stops which no daemon has seen.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use stillpoint_handoff::GuestId;
use stillpoint_machine::{HaltNote, lines};
use stillpoint_protocol::KeptStops;
use tokio::time::timeout;
use tracing::warn;

use crate::Host;

/// Within the time for which a controller waits.
const PATIENCE: Duration = Duration::from_millis(1500);

impl Host {
    /// By their stops as last read, which a VM that has just powered off may lack.
    pub(crate) fn stopped_vms(&self) -> BTreeSet<GuestId> {
        let mut vms = BTreeSet::new();
        for copy in self.registry.lock().copies().filter(|it| it.has_right()) {
            let shape = copy.machine.shape();
            vms.extend(shape.machine.as_ref().map(|_| shape.id));
        }
        let (shelf, _) = &*self.stops.state.lock();
        vms.retain(|id| shelf.copy_of(*id).is_some_and(|it| it.stops.is_powered_off()));
        vms
    }

    pub(super) async fn add_unseen_halt(&self, kept: &mut KeptStops) {
        let KeptStops { copy, is_fresh, may_have_halted } = kept;
        if copy.host != self.config.name || self.vms().is_none() {
            return;
        }
        let name = HaltNote::file_of(copy.guest);
        let file = match timeout(PATIENCE, self.disk.read(&name, 0, usize::MAX)).await {
            Ok(Ok(file)) => file,
            Ok(Err(it)) if matches!(it.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
                return;
            }
            // A host that has stayed up has most likely seen all, and its disk is not to hold up each restart.
            _ => {
                *may_have_halted = !*is_fresh;
                return;
            }
        };
        let Ok(HaltNote { generation, stops }) = lines::from_file(&file) else {
            warn!(file = self.disk.path(&name), "the note of a VM's own stop is damaged");
            *may_have_halted = true;
            return;
        };
        if generation == copy.generation && stops.epoch > copy.stops.epoch {
            let is_in_doubt = std::mem::replace(&mut copy.stops, stops).is_in_doubt;
            copy.stops.is_in_doubt = is_in_doubt;
        }
    }

    /// The notes and archives of guests that have been deleted, or have gone on elsewhere.
    pub(super) async fn remove_old_files(self: Arc<Self>) {
        let is_old = |guest| {
            let (shelf, _) = &*self.stops.state.lock();
            shelf.is_whole && shelf.copy_of(guest).is_none_or(|it| it.host != self.config.name)
        };
        for (name, _) in self.disk.list().await.unwrap_or_default() {
            if HaltNote::guest_of(&name).is_some_and(is_old) {
                let _ = self.disk.remove(&name).await;
            }
            self.remove_if_old_archive(&name).await;
        }
    }
}
