//! Judges that no recovery undoes a stop that was called durable.

use std::collections::{BTreeMap, BTreeSet};

use stillpoint_handoff::GuestId;
use stillpoint_runstate::{DOUBT_HOLDER, Epoch, State};

use super::guest::Copy;

#[derive(Default)]
pub struct DurableStops {
    /// By their stamps.
    promised: BTreeSet<(GuestId, Epoch)>,
    /// Those that each guest had when it last had the right to run.
    in_force: BTreeMap<GuestId, Vec<Epoch>>,
    last_named: BTreeMap<String, GuestId>,
}

fn stamps(state: &State) -> impl Iterator<Item = Epoch> {
    let holds = state.holds.iter().filter(|hold| hold.until.is_none());
    holds.map(|hold| hold.epoch).chain(state.suspended_at)
}

impl DurableStops {
    pub fn promise(&mut self, guest: GuestId, stamp: Epoch) {
        self.promised.insert((guest, stamp));
    }

    pub fn follow(&mut self, owner: &Copy) {
        if self.in_force.insert(owner.shape.id, stamps(owner.state()).collect()).is_none() {
            self.last_named.insert(owner.shape.name.clone(), owner.shape.id);
        }
    }

    /// `copy` is about to take a lost guest's place. Says how it keeps the promise, if one was made.
    pub fn judge(&self, copy: &Copy) -> Result<Option<&'static str>, String> {
        let (id, state) = (copy.shape.id, copy.state());
        let namesake = self.last_named.get(&copy.shape.name).copied();
        let lost = namesake.filter(|_| !self.in_force.contains_key(&id)).unwrap_or(id);
        let had = self.in_force.get(&lost).into_iter().flatten().copied();
        let owed = Vec::from_iter(had.filter(|stamp| self.promised.contains(&(lost, *stamp))));
        match owed.iter().find(|owed| stamps(state).all(|stamp| stamp != **owed)) {
            None => Ok((!owed.is_empty()).then_some("it keeps a durable stop")),
            Some(_) if state.holds.iter().any(|hold| hold.holder == DOUBT_HOLDER) => {
                Ok(Some("its doubt stands in for a durable stop"))
            }
            Some(stamp) => Err(format!("{copy} is recovered without the durable stop {stamp}")),
        }
    }
}
