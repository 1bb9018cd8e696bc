//! Judges that no recovery undoes a stop, or the end of one, that was copied before its answer.

use std::collections::{BTreeMap, BTreeSet};

use stillpoint_handoff::GuestId;
use stillpoint_runstate::{Answer, Command, DOUBT_HOLDER, Epoch, State};

use super::guest::Copy;

#[derive(Default)]
pub struct DurableStops {
    /// By their stamps.
    promised: BTreeSet<(GuestId, Epoch)>,
    /// Those that each guest had when it last had the right to run.
    in_force: BTreeMap<GuestId, Vec<Epoch>>,
    last_named: BTreeMap<String, GuestId>,
    ended: BTreeSet<(GuestId, Epoch)>,
    /// The request that made each suspension, by its stamp.
    pub suspenders: BTreeMap<(GuestId, Epoch), String>,
    /// The requests whose callers were told `lost`, and so that they had made no stop.
    pub told_lost: BTreeSet<(GuestId, String)>,
    /// The guests for which an answer has said `durable: false`.
    pub uncopied: BTreeSet<GuestId>,
    pub doubted: BTreeSet<GuestId>,
    pub replaced: BTreeSet<GuestId>,
}

fn stamps(state: &State) -> impl Iterator<Item = Epoch> {
    let holds = state.holds.iter().filter(|hold| hold.until.is_none());
    holds.map(|hold| hold.epoch).chain(state.suspended_at)
}

impl DurableStops {
    pub fn promise(&mut self, guest: GuestId, stamp: Epoch) {
        self.promised.insert((guest, stamp));
    }

    pub fn note_answer(&mut self, guest: GuestId, command: &Command, answer: &Answer) {
        if answer.is_uncopied() {
            self.uncopied.insert(guest);
        } else if let Command::Resume { epoch } | Command::Wake { epoch } = command {
            self.ended.insert((guest, *epoch));
        }
    }

    pub fn follow(&mut self, owner: &Copy) {
        if self.in_force.insert(owner.shape.id, stamps(owner.state()).collect()).is_none() {
            self.last_named.insert(owner.shape.name.clone(), owner.shape.id);
        }
    }

    /// `copy` is about to take a lost guest's place. Says how it keeps the promise, if one was made.
    pub fn judge(&mut self, copy: &Copy) -> Result<Option<&'static str>, String> {
        let (id, state) = (copy.shape.id, copy.state());
        let namesake = self.last_named.get(&copy.shape.name).copied();
        let lost = namesake.filter(|_| !self.in_force.contains_key(&id)).unwrap_or(id);
        let is_in_doubt = state.holds.iter().any(|hold| hold.holder == DOUBT_HOLDER);
        self.doubted.extend(is_in_doubt.then_some(lost));
        self.replaced.extend((lost != id).then_some(lost));
        let mut all = state.holds.iter().map(|hold| hold.epoch).chain(state.suspended_at);
        if let Some(stamp) = all.find(|it| self.ended.contains(&(lost, *it)) && !is_in_doubt) {
            return Err(format!("{copy} is recovered with the stop {stamp}, which was ended"));
        }
        let suspender = state.suspended_at.and_then(|stamp| self.suspenders.get(&(lost, stamp)));
        if let Some(by) = suspender.filter(|it| self.told_lost.contains(&(lost, (*it).clone()))) {
            return Err(format!(
                "{copy} is recovered with the suspension of {by}, which got `lost`"
            ));
        }
        let had = self.in_force.get(&lost).into_iter().flatten().copied();
        let owed = Vec::from_iter(had.filter(|stamp| self.promised.contains(&(lost, *stamp))));
        match owed.iter().find(|owed| stamps(state).all(|stamp| stamp != **owed)) {
            None => Ok((!owed.is_empty()).then_some("it keeps a durable stop")),
            Some(_) if is_in_doubt => Ok(Some("its doubt stands in for a durable stop")),
            Some(stamp) => Err(format!("{copy} is recovered without the durable stop {stamp}")),
        }
    }
}
