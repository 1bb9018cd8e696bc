//! Release 0.2 closed no snapshot's request: each had one try. So of a process that it started, the
//! tries from before the upgrade are closed when they are repeated.

use stillpoint_handoff::GuestId;
use stillpoint_machine::{Machine, MachineError};
use stillpoint_runstate::Epoch;

use super::SnapshotStore;

pub(super) const UPGRADED_AT: &str = "upgraded-at.json";

impl SnapshotStore {
    /// Comes before each hold for a snapshot.
    pub(super) async fn note_upgrade(&self, machine: &dyn Machine) -> Result<(), MachineError> {
        let guest = machine.shape().id;
        if !self.upgraded_at.lock().contains_key(&guest) && machine.is_version_1().await? {
            let epoch = machine.status().await?.state.epoch;
            let mut all = self.upgraded_at.lock();
            all.entry(guest).or_insert(epoch);
            let _ = self.runtime_files.write(UPGRADED_AT, &*all);
        }
        Ok(())
    }

    pub(super) fn is_from_before_upgrade(&self, guest: GuestId, hold: Epoch) -> bool {
        self.upgraded_at.lock().get(&guest).is_some_and(|epoch| hold <= *epoch)
    }
}
