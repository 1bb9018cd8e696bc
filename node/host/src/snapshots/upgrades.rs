//! Release 0.2 closed no snapshot's request: each had one try. So of a process that it started, the
//! tries from before the upgrade are closed when they are repeated.

use stillpoint_handoff::GuestId;
use stillpoint_machine::{Machine, MachineError};
use stillpoint_protocol::{COMMAND_BUDGET, Peer, PeerClient};
use stillpoint_runstate::Epoch;

use super::SnapshotStore;
use crate::Host;

pub(super) const UPGRADED_AT: &str = "upgraded-at.json";

impl SnapshotStore {
    /// Comes before each hold for a snapshot.
    pub(super) async fn note_upgrade(&self, machine: &dyn Machine) -> Result<(), MachineError> {
        let guest = machine.shape().id;
        if !self.upgraded_at.lock().contains_key(&guest) && machine.is_version_1().await? {
            self.note_upgrade_at(guest, machine.status().await?.state.epoch);
        }
        Ok(())
    }

    pub(crate) fn note_upgrade_at(&self, guest: GuestId, epoch: Epoch) {
        let mut all = self.upgraded_at.lock();
        all.entry(guest).or_insert(epoch);
        let _ = self.runtime_files.write(UPGRADED_AT, &*all);
    }

    pub(super) fn is_from_before_upgrade(&self, guest: GuestId, hold: Epoch) -> bool {
        self.upgraded_at.lock().get(&guest).is_some_and(|epoch| hold <= *epoch)
    }
}

impl Host {
    /// The guest's next process will not show which release served its requests.
    pub(crate) async fn pass_upgrade_on(&self, machine: &dyn Machine, peer: &Peer) {
        // The move's next step meets the same failure.
        let _ = self.snapshots.note_upgrade(machine).await;
        let guest = machine.shape().id;
        let Some(epoch) = self.snapshots.upgraded_at.lock().get(&guest).copied() else { return };
        let destination = PeerClient { network: &*self.network, peer, budget: COMMAND_BUDGET };
        // One of an earlier release refuses the call, and must get the guest all the same.
        let _ = destination.note_upgrade(guest, epoch).await;
    }
}
