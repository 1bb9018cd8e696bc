//! One guest process, and what the daemon last heard from it.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use stillpoint_api::Vm;
use stillpoint_handoff::AttemptId;
use stillpoint_machine::{Machine, Result, Shape, Status};
use stillpoint_protocol::{CopyReport, GuestFacts, Recovery, Role};
use stillpoint_runstate::{State, Tenure};

use crate::Host;

use crate::attempt::Commands;
use crate::capture::Captures;
use crate::local_disks::Lease;

pub struct GuestCopy {
    pub machine: Arc<dyn Machine>,
    /// None until an adopted process first answers. Only its tenure and generation are kept current.
    state: Mutex<Option<State>>,
    /// Held from a seal until `state` shows it.
    pub sealing: tokio::sync::Mutex<()>,
    pub reading_stops: crate::stops::Readings,
    /// One for each pause that is with the process.
    pub turns: tokio::sync::Semaphore,
    /// Its guest is being deleted, so it begins no attempt.
    pub is_doomed: AtomicBool,
    /// As its last [`Status`] said.
    saves_latest: AtomicBool,
    pub capturing: Captures,
    pub commands: Commands,
    /// Set once this copy is known to have been replaced by one on another host.
    pub moved_to: Mutex<Option<String>>,
    /// Its local disks, until the process is gone.
    pub disks: Mutex<Option<Lease>>,
}

impl GuestCopy {
    pub fn new(
        machine: Arc<dyn Machine>,
        status: Option<Status>,
        disks: Option<Lease>,
    ) -> Arc<Self> {
        Arc::new(Self {
            machine,
            saves_latest: status.as_ref().is_some_and(|it| it.saves_latest).into(),
            state: Mutex::new(status.map(|it| it.state)),
            sealing: Default::default(),
            reading_stops: Default::default(),
            turns: tokio::sync::Semaphore::new(crate::commands::PAUSES_AT_ONCE),
            is_doomed: Default::default(),
            capturing: Default::default(),
            commands: Default::default(),
            moved_to: Default::default(),
            disks: Mutex::new(disks),
        })
    }

    pub fn state(&self) -> Option<State> {
        self.state.lock().clone()
    }

    /// A guest that a recovery has only loaded has none yet.
    pub fn has_right(&self) -> bool {
        let state = self.state.lock();
        state.as_ref().is_some_and(|it| it.tenure.has_right() && it.loaded_by.is_none())
    }

    /// Its recovery has let it run.
    pub fn note_start(&self) {
        self.state.lock().iter_mut().for_each(|state| state.loaded_by = None);
    }

    /// The attempt for which it was last seen sealed.
    pub fn seal(&self) -> Option<AttemptId> {
        match &self.state.lock().as_ref()?.tenure {
            Tenure::Sealed(ticket) => Some(ticket.attempt),
            _ => None,
        }
    }

    pub fn is_doomed(&self) -> bool {
        self.is_doomed.load(Relaxed)
    }

    pub fn writes_disks(&self) -> bool {
        let vm = Vm::shown(&self.machine.shape().machine);
        vm.iter().any(|vm| vm.writes_disks())
    }

    pub fn can_save_whole(&self) -> bool {
        !self.writes_disks() || self.saves_latest.load(Relaxed)
    }

    pub fn has_ended(&self) -> bool {
        self.state.lock().as_ref().is_some_and(|state| state.tenure == Tenure::Ended)
    }

    /// How likely this copy is to be the one that takes commands. None if it cannot be.
    pub fn rank(&self) -> Option<u8> {
        match self.state.lock().as_ref().map(|state| &state.tenure) {
            Some(Tenure::Owner | Tenure::Leaving(_)) => Some(3),
            None => Some(2),
            Some(Tenure::Arrived(_)) => Some(1),
            Some(Tenure::Sealed(_)) if self.moved_to.lock().is_none() => Some(0),
            Some(_) => None,
        }
    }

    pub fn report(&self) -> CopyReport {
        let state = self.state.lock();
        // A ledger that heard of its new generation would have its saved copy deleted.
        if let Some(recovery) = state.as_ref().and_then(recovery_of) {
            return launch_of(&recovery);
        }
        let role = match state.as_ref().map(|state| &state.tenure) {
            Some(Tenure::Owner) => Role::Owner(None),
            Some(Tenure::Leaving(ticket)) => Role::Owner(Some(ticket.clone())),
            Some(Tenure::Sealed(ticket)) => Role::Sealed(ticket.clone()),
            Some(Tenure::Incoming(ticket) | Tenure::Arrived(ticket)) => {
                Role::Incoming(ticket.clone())
            }
            // An ended copy is still a process, and proves nothing about its guest.
            Some(Tenure::Ended) | None => Role::Unknown,
        };
        let generation = state.as_ref().map_or(0, |state| state.generation);
        CopyReport { guest: facts_of(self.machine.shape()), generation, role }
    }
}

/// The recovery that has loaded the guest, and has yet to let it run.
fn recovery_of(state: &State) -> Option<Recovery> {
    serde_json::from_str(state.loaded_by.as_deref().filter(|_| state.tenure.has_right())?).ok()
}

/// How a guest is reported until its recovery has let it run.
pub fn launch_of(Recovery { rescue, .. }: &Recovery) -> CopyReport {
    CopyReport { guest: rescue.guest.clone(), generation: rescue.generation, role: Role::Starting }
}

pub fn facts_of(shape: &Shape) -> GuestFacts {
    let Shape { id, name, vcpus, memory_bytes, machine } = shape.clone();
    GuestFacts { id, name, vcpus, memory_bytes, machine }
}

pub fn shape_of(facts: &GuestFacts) -> Shape {
    let GuestFacts { id, name, vcpus, memory_bytes, machine } = facts.clone();
    Shape { id, name, vcpus, memory_bytes, machine }
}

impl Host {
    /// Asks the process for its state. It waits for as long as the process is frozen.
    pub(crate) async fn refresh(&self, copy: &GuestCopy) -> Result<State> {
        let Status { state, saves_latest, .. } = copy.machine.status().await?;
        copy.saves_latest.store(saves_latest, Relaxed);
        self.update(|_| {
            // This answer may have crossed a later one.
            let known = &mut *copy.state.lock();
            if known.as_ref().is_none_or(|it| it.tenure != Tenure::Ended && it.epoch <= state.epoch)
            {
                // A start takes no epoch.
                let has_started = known.as_ref().is_some_and(|it| it.loaded_by.is_none());
                let loaded_by = state.loaded_by.clone().filter(|_| !has_started);
                *known = Some(State { loaded_by, ..state.clone() });
            }
        });
        Ok(state)
    }

    /// Notes a change that the process has confirmed.
    pub(crate) fn set_tenure(&self, copy: &GuestCopy, tenure: Tenure) {
        self.update(|_| {
            if let Some(state) = copy.state.lock().as_mut() {
                state.tenure = tenure;
            }
        });
    }
}
