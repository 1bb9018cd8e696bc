//! Follows each guest's right to run through every change of every copy, whatever the engine says.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use parking_lot::Mutex;
use stillpoint_handoff::GuestId;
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
    /// The last owner's stopped copy was saved as a snapshot.
    salvaged: bool,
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
            (false, true) => (lineage.owner, lineage.legacy) = (None, Some(Legacy::of(copy))),
            _ => {}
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
        }
        self.with(copy, |lineage| lineage.owner.take_if(|owner| *owner == copy.pid));
    }

    pub fn given_up_for_dead(&self, copy: &Copy) {
        let state = copy.state();
        let has_claim = !matches!(state.tenure, Tenure::Incoming(_) | Tenure::Ended);
        self.with(copy, |lineage| {
            lineage.owner_died |= has_claim && state.generation >= lineage.generation;
        });
    }

    pub fn owner_died(&self, guest: GuestId) -> bool {
        self.guests.lock().get(&guest).is_some_and(|lineage| lineage.owner_died)
    }

    pub fn salvaging(&self, copy: &Copy) {
        self.with(copy, |lineage| {
            lineage.salvaged |= copy.state().generation == lineage.generation
        });
    }

    pub fn relinquished(&self, copy: &Copy) {
        if self.with(copy, |it| it.generation == copy.state().generation && !it.salvaged) {
            self.stage.fail(format_args!("P5: {copy} is the newest, and is given up unsaved"));
        }
    }

    pub fn was_salvaged(&self, guest: GuestId) -> bool {
        self.guests.lock().get(&guest).is_some_and(|lineage| lineage.salvaged)
    }

    fn with<T>(&self, copy: &Copy, change: impl FnOnce(&mut Lineage) -> T) -> T {
        change(self.guests.lock().entry(copy.shape.id).or_default())
    }
}
