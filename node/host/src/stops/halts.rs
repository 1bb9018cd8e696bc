//! Which VMs are off, also by the notes that supervisors leave of stops which no daemon has seen.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use stillpoint_handoff::GuestId;
use stillpoint_machine::HaltNote;
use stillpoint_protocol::StopsCopy;
use tokio::time::timeout;

use crate::Host;

const MAX_BYTES: usize = 16 << 20;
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

    pub(super) async fn add_unseen_halt(&self, copy: &mut StopsCopy) {
        if copy.host != self.config.name || self.vms().is_none() {
            return;
        }
        let name = HaltNote::file_of(copy.guest);
        if let Ok(Ok(bytes)) = timeout(PATIENCE, self.disk.read(&name, 0, MAX_BYTES)).await
            && let Ok(HaltNote { generation, stops }) = serde_json::from_slice(&bytes)
            && generation == copy.generation
            && stops.epoch > copy.stops.epoch
        {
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
