//! Starts a failed guest again, on an order that is neither late nor repeated.

use std::collections::BTreeMap;
use std::time::Duration;

use stillpoint_api::{Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_handoff::fence::Boot;
use stillpoint_handoff::restart::{Door, Pass};
use stillpoint_machine::Origin;
use stillpoint_protocol::{CopyReport, RestartOrder, Role};
use tokio::time::Instant;

use crate::Host;
use crate::lifecycle::start_in;

/// Less than the time after which an audit frees the room that was kept for the guest.
const PASS_LASTS: Duration = Duration::from_secs(10);

/// The one good pass of each guest that has any.
#[derive(Default)]
pub struct Passes {
    door: Option<Door>,
    good: BTreeMap<GuestId, (Pass, Instant)>,
}

impl Passes {
    pub fn give(&mut self, boot: u64, guest: GuestId) -> Pass {
        self.good.retain(|_, (_, given)| given.elapsed() < PASS_LASTS);
        let pass = self.door.get_or_insert_with(|| Door::new(Boot(boot.into()))).renew();
        self.good.insert(guest, (pass, Instant::now()));
        pass
    }

    /// Comes before any word that the guest is absent.
    pub fn void(&mut self, guest: GuestId) {
        self.good.remove(&guest);
    }

    pub fn guests(&self) -> impl Iterator<Item = GuestId> {
        self.good.keys().copied()
    }

    pub fn void_all(&mut self) {
        self.good.clear();
    }

    pub fn admit(&mut self, guest: GuestId, pass: Pass) -> Result<()> {
        match self.good.get(&guest) {
            Some((good, given)) if *good == pass && given.elapsed() < PASS_LASTS => {
                self.void(guest);
                Ok(())
            }
            // A twin of this order may have used it.
            _ => Err(Problem::unreachable("the order to start the guest has been overtaken")),
        }
    }
}

impl Host {
    pub(crate) async fn restart_guest(&self, order: RestartOrder) -> Result<()> {
        let RestartOrder { guest, workload, generation, first_epoch, stops, state, pass } = order;
        let (id, launch) = (guest.id, CopyReport { guest, generation, role: Role::Starting });
        self.update(|registry| {
            registry.passes.admit(id, pass)?;
            if registry.is_launching(id) || !registry.copies_of(id).is_empty() {
                return Err(Problem::unreachable("a copy of the guest is here already"));
            }
            match stops.is_off() && registry.notes.locked_guests(&self.config.name).contains(&id) {
                true => self.reserve_room(registry, &launch),
                false => self.reserve(registry, &launch),
            }
        })?;
        let (start, is_successor) = (start_in(state), true);
        let origin = Origin::New { workload, start, first_epoch, is_successor, stops, generation };
        self.launch(&launch, origin, |_, _| ()).await?;
        tracing::warn!(guest = launch.guest.name, "started again");
        self.note_residents();
        self.beat_now.notify_one();
        self.copy_first_stops(id).await;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_pass_serves_once_unless_it_is_overtaken_voided_or_late() {
        let (mut passes, guest) = (Passes::default(), GuestId(1));
        let (first, second) = (passes.give(7, guest), passes.give(7, guest));
        assert!(passes.admit(guest, first).is_err() && passes.admit(GuestId(2), second).is_err());
        assert!(passes.admit(guest, second).is_ok() && passes.admit(guest, second).is_err());

        let voided = passes.give(7, guest);
        passes.void(guest);
        assert!(passes.admit(guest, voided).is_err());

        let late = passes.give(7, guest);
        tokio::time::sleep(PASS_LASTS).await;
        assert!(passes.admit(guest, late).is_err());
    }
}
