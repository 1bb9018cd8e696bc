//! Follows each guest's right to run through every change of every copy, whatever the engine says.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use parking_lot::Mutex;
use stillpoint_handoff::copy::{assumed_mark, was_deleted};
use stillpoint_handoff::{GuestId, Side, Ticket};
use stillpoint_history::Nanos;
use stillpoint_runstate::{Admission, Epoch, HoldKind, Tenure};

use super::guest::Copy;
use super::stage::Stage;

pub struct Truth {
    pub stage: Arc<Stage>,
    pids: AtomicU32,
    guests: Mutex<BTreeMap<GuestId, Lineage>>,
}

#[derive(Default)]
struct Lineage {
    /// The process that has the right to run.
    owner: Option<u32>,
    generation: u64,
    /// What the last owner had when it gave up the right.
    legacy: Option<Legacy>,
    /// A machine died with a copy that had the right, or a claim to it.
    owner_died: bool,
    /// The last owner's last attempt to leave.
    departure: Option<Departure>,
    deletion: Option<Deletion>,
}

#[derive(Clone)]
pub struct Departure {
    pub ticket: Ticket,
    /// When its stopped copy was saved as a snapshot.
    pub salvaged: Option<Nanos>,
    /// A fault ended the destination's copy.
    pub heir_died: bool,
}

#[derive(Clone)]
pub struct Deletion {
    pub host: String,
    pub at: Nanos,
    /// Whether the process agreed. One that did not answer was killed.
    pub was_agreed: bool,
    /// A fault ended the process before its daemon did.
    pub witness_died: bool,
}

impl Deletion {
    fn new(host: &str, at: Nanos, was_agreed: bool) -> Option<Self> {
        Some(Self { host: host.into(), at, was_agreed, witness_died: false })
    }
}

impl Lineage {
    fn is_salvaged(&self) -> bool {
        self.departure.as_ref().is_some_and(|departure| departure.salvaged.is_some())
    }
}

#[derive(Debug, PartialEq)]
struct Legacy {
    memory: Vec<u64>,
    steps: u64,
    /// The stamps of the suspension, and of every hold that is not the engine's.
    stops: Vec<(Option<HoldKind>, Epoch)>,
}

impl Legacy {
    fn of(copy: &Copy) -> Self {
        let holds = copy.state().holds.iter().filter(|hold| !hold.kind.is_engines());
        let holds = holds.map(|hold| (Some(hold.kind), hold.epoch));
        Self {
            memory: copy.memory.words.clone(),
            steps: copy.vcpus.steps,
            stops: holds.chain(copy.state().suspended_at.map(|epoch| (None, epoch))).collect(),
        }
    }
}

impl Truth {
    pub fn new(stage: Arc<Stage>) -> Arc<Self> {
        Arc::new(Self { stage, pids: 1.into(), guests: Mutex::default() })
    }

    pub fn next_pid(&self) -> u32 {
        self.pids.fetch_add(1, Relaxed)
    }

    /// Called after every change of `copy`.
    pub fn observe(&self, copy: &Copy) {
        let state = copy.state();
        let may_run = state.tenure.has_right() || state.admission() != Admission::Closed;
        self.with(copy, |lineage| match (may_run, lineage.owner == Some(copy.pid)) {
            (true, false) => self.take_right(lineage, copy),
            (false, true) => {
                (lineage.owner, lineage.legacy) = (None, Some(Legacy::of(copy)));
                if state.tenure == Tenure::Ended {
                    lineage.deletion = Deletion::new(&copy.host, self.stage.now(), true);
                }
            }
            (true, true) => {
                let known = lineage.departure.as_ref().map(|departure| &departure.ticket);
                if let Some(ticket) = state.tenure.ticket().filter(|it| Some(*it) != known) {
                    let ticket = ticket.clone();
                    lineage.departure =
                        Some(Departure { ticket, salvaged: None, heir_died: false });
                }
            }
            (false, false) => {}
        });
    }

    fn take_right(&self, lineage: &mut Lineage, copy: &Copy) {
        let generation = copy.state().generation;
        if let Some(other) = lineage.owner {
            self.stage.fail(format_args!("P3: {copy} may run while pid {other} may"));
        } else if generation < lineage.generation {
            self.stage.fail(format_args!("P5: {copy} may run again after a newer copy"));
        } else if let Some(legacy) = lineage.legacy.take() {
            let heir = Legacy::of(copy);
            if (&legacy.memory, legacy.steps) != (&heir.memory, heir.steps) {
                self.stage.fail(format_args!("P3: {copy} lacks writes from before the seal"));
            }
            if legacy.stops != heir.stops {
                let (sealed, now) = (legacy.stops, heir.stops);
                self.stage.fail(format_args!("P4: {copy} has the stops {now:?}, not {sealed:?}"));
            }
            if copy.state().holds.iter().any(|hold| hold.kind.is_engines()) {
                self.stage.fail(format_args!("P2: {copy} still has the engine's hold"));
            }
        }
        *lineage = Lineage { owner: Some(copy.pid), generation, ..Lineage::default() };
    }

    pub fn ended(&self, copy: &Copy, by_fault: bool) {
        if by_fault {
            self.given_up_for_dead(copy);
        } else if matches!(copy.state().tenure, Tenure::Sealed(_)) {
            self.relinquished(copy);
        }
        self.with(copy, |lineage| {
            if lineage.owner.take_if(|owner| *owner == copy.pid).is_some() && !by_fault {
                lineage.deletion = Deletion::new(&copy.host, self.stage.now(), false);
            }
        });
    }

    pub fn given_up_for_dead(&self, copy: &Copy) {
        let state = copy.state();
        let has_claim = !matches!(state.tenure, Tenure::Incoming(_) | Tenure::Ended);
        self.with(copy, |lineage| {
            lineage.owner_died |= has_claim && state.generation >= lineage.generation;
            if let Some(deletion) = &mut lineage.deletion {
                deletion.witness_died |= was_deleted(state);
            }
            if let Some(departure) = &mut lineage.departure {
                departure.heir_died |= assumed_mark(Side::Destination, &departure.ticket, state)
                    .is_some()
                    && copy.host == departure.ticket.to;
            }
        });
    }

    pub fn owner_died(&self, guest: GuestId) -> bool {
        self.guests.lock().get(&guest).is_some_and(|lineage| lineage.owner_died)
    }

    pub fn salvaging(&self, copy: &Copy) {
        self.with(copy, |lineage| {
            let is_its_own = |it: &&mut Departure| copy.state().tenure.ticket() == Some(&it.ticket);
            if let Some(departure) = lineage.departure.as_mut().filter(is_its_own) {
                departure.salvaged.get_or_insert(self.stage.now());
            }
        });
    }

    fn relinquished(&self, copy: &Copy) {
        if self.with(copy, |it| it.generation == copy.state().generation && !it.is_salvaged()) {
            self.stage.fail(format_args!("P5: {copy} is the newest, and is given up unsaved"));
        }
    }

    pub fn guests(&self) -> Vec<GuestId> {
        self.guests.lock().keys().copied().collect()
    }

    pub fn departure(&self, guest: GuestId) -> Option<Departure> {
        self.guests.lock().get(&guest)?.departure.clone()
    }

    pub fn deletion(&self, guest: GuestId) -> Option<Deletion> {
        self.guests.lock().get(&guest)?.deletion.clone()
    }

    fn with<T>(&self, copy: &Copy, change: impl FnOnce(&mut Lineage) -> T) -> T {
        change(self.guests.lock().entry(copy.shape.id).or_default())
    }
}
