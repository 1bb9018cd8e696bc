//! Changes a stopped VM's definition. Its process decides, and the notes and the ledger follow.

use stillpoint_api::{Problem, Result};
use stillpoint_machine::MachineError;
use stillpoint_protocol::GuestFacts;
use tokio::time::{Instant, timeout_at};

use crate::Host;
use crate::copy::{GuestCopy, facts_of, shape_of};

/// Keeps room for what a change adds.
struct Growth<'a>(&'a Host, u64);

impl Drop for Growth<'_> {
    fn drop(&mut self) {
        self.0.registry.lock().growing_bytes -= self.1;
    }
}

impl GuestCopy {
    /// For a move that has begun, after which no change is taken. Its destination has `planned`.
    pub fn check_edition(&self, planned: &GuestFacts) -> Result<(), MachineError> {
        match facts_of(self.machine.shape()).edition() == planned.edition() {
            true => Ok(()),
            false => Err(MachineError::Failed("the VM's definition has just been changed".into())),
        }
    }
}

impl Host {
    pub(crate) async fn redefine_guest(&self, new: GuestFacts, deadline: Instant) -> Result<()> {
        let shape = &shape_of(&new);
        let growth = self.keep_room_for(&new)?;
        let reshape =
            |copy: std::sync::Arc<GuestCopy>| async move { copy.machine.reshape(shape).await };
        self.at_owner(new.id, deadline, reshape).await?;
        drop(growth);
        self.note_residents();
        // Its supervisor cannot change a tap's filter.
        if let Some(vms) = self.vms() {
            self.tend_network(vms).await;
        }
        let noted = self.until(|it| {
            let is_new = |noted: &GuestFacts| noted.edition() >= new.edition();
            it.stored_notes.resident(new.id).is_some_and(is_new).then_some(())
        });
        let name = &self.config.name;
        let late = |_| Problem::unreachable(format!("{name} cannot write its notes"));
        timeout_at(deadline, noted).await.map_err(late)
    }

    fn keep_room_for(&self, new: &GuestFacts) -> Result<Growth<'_>> {
        let mut registry = self.registry.lock();
        let old = registry.addressee(new.id).map(|copy| copy.machine.shape().memory_bytes);
        let more = old.map_or(0, |old| new.memory_bytes.saturating_sub(old));
        registry.check_room(&self.config.name, self.config.facts.memory_bytes, more)?;
        registry.growing_bytes += more;
        Ok(Growth(self, more))
    }
}
