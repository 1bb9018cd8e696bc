//! How far a VM is slowed for a move, and for how long it has been.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use stillpoint_machine::{Flow, Slices};
use stillpoint_runstate::{Admission, State, Tenure};

use super::allowance::Allowance;
use crate::process::vcpus::Vcpus;

#[derive(Default)]
pub struct Throttle {
    pub inner: Mutex<Inner>,
    /// The present slice is over.
    pub changed: Condvar,
}

#[derive(Default)]
pub struct Inner {
    pub vcpus: Option<Vcpus>,
    /// The authority's word.
    pub is_allowed: bool,
    /// The runner is parking the vCPUs, and only one thread can hold them.
    pub makes_way: bool,
    pub allowance: Allowance,
    /// The move's blackout limit.
    pub patience: Duration,
    pub has_thread: bool,
    pub held_since: Option<Instant>,
    /// In this process's life, and before the latest move.
    pub held: (Duration, Duration),
    pub longest: Duration,
}

impl Inner {
    pub fn held(&self) -> Duration {
        self.held.0 + self.held_since.map(|since| since.elapsed()).unwrap_or_default()
    }

    pub fn may_hold(&self) -> bool {
        self.is_allowed && !self.makes_way
    }

    pub fn is_slicing(&self) -> bool {
        self.allowance.share() < 1.0
    }
}

impl Throttle {
    pub fn use_on(&self, vcpus: Option<Vcpus>) {
        self.inner.lock().vcpus = vcpus;
    }

    /// Whether the guest has a limit, even one that it does not reach.
    pub fn is_on(&self) -> bool {
        self.inner.lock().allowance.has_limit()
    }

    /// For how long it has kept the vCPUs back, in all.
    pub fn held(&self) -> Duration {
        self.inner.lock().held()
    }

    /// A vCPU that is held could not answer a stop, so this comes before the gate closes.
    pub fn follow(&self, state: &State, admission: Admission) {
        let is_leaving = matches!(state.tenure, Tenure::Leaving(_));
        let is_allowed = is_leaving && admission == Admission::Open;
        if std::mem::replace(&mut self.inner.lock().is_allowed, is_allowed) != is_allowed {
            self.changed.notify_all();
        }
        if !is_leaving {
            self.lift();
        }
    }

    pub fn make_way(&self, makes_way: bool) {
        self.inner.lock().makes_way = makes_way;
        self.changed.notify_all();
    }

    /// The vCPUs have been kept back by other means.
    pub fn note_hold(&self, time: Duration) {
        let inner = &mut *self.inner.lock();
        (inner.held.0, inner.longest) = (inner.held.0 + time, inner.longest.max(time));
    }

    /// The blackout limit of the move, while the guest runs in one.
    pub fn patience(&self) -> Option<Duration> {
        let inner = self.inner.lock();
        Some(inner.patience).filter(|it| inner.is_allowed && !it.is_zero())
    }

    pub fn lift(&self) {
        self.inner.lock().allowance.limit(None);
        self.changed.notify_all();
    }

    /// For a new move.
    pub fn reset(&self, patience: Duration, least_percent: u8) {
        let inner = &mut *self.inner.lock();
        (inner.held.1, inner.longest) = (inner.held(), Duration::ZERO);
        (inner.allowance, inner.patience) = (Allowance::new(least_percent), patience);
    }

    pub fn add_to(&self, flow: Flow) -> Flow {
        let inner = self.inner.lock();
        let slices = Slices { held: inner.held() - inner.held.1, longest: inner.longest };
        let is_slowest = inner.allowance.is_slowest() || inner.vcpus.is_none();
        Flow { slices: inner.vcpus.as_ref().map(|_| slices), is_slowest, ..flow }
    }
}
