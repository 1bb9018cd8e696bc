//! How far a VM is slowed for a move, and for how long it has been.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use stillpoint_machine::{Flow, Sample, Slices};
use stillpoint_runstate::{Admission, State, Tenure};

use crate::process::vcpus::Vcpus;
use crate::stream::outgoing::Outgoing;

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
    /// The share of the time that the guest has, and the stream for whose sake.
    pub order: Option<(f64, Arc<Outgoing>)>,
    pub has_thread: bool,
    pub held_since: Option<Instant>,
    /// In this process's life, and before the latest stream.
    pub held: (Duration, Duration),
    pub longest: Duration,
    pub sample: Option<Sample>,
}

impl Inner {
    fn held(&self) -> Duration {
        self.held.0 + self.held_since.map(|since| since.elapsed()).unwrap_or_default()
    }
}

impl Throttle {
    pub fn use_on(&self, vcpus: Option<Vcpus>) {
        self.inner.lock().vcpus = vcpus;
    }

    pub fn can_slice(&self) -> bool {
        self.inner.lock().vcpus.is_some()
    }

    pub fn is_on(&self) -> bool {
        self.inner.lock().order.is_some()
    }

    /// For how long it has kept the vCPUs back, in all.
    pub fn held(&self) -> Duration {
        self.inner.lock().held()
    }

    /// A vCPU that is held could not answer a stop, so this comes before the gate closes.
    pub fn follow(&self, state: &State, admission: Admission) {
        let is_leaving = matches!(state.tenure, Tenure::Leaving(_));
        let mut inner = self.inner.lock();
        let is_allowed = is_leaving && admission == Admission::Open;
        let is_lifted = !is_leaving && inner.order.take().is_some();
        if std::mem::replace(&mut inner.is_allowed, is_allowed) != is_allowed || is_lifted {
            self.changed.notify_all();
        }
    }

    /// For a new stream.
    pub fn reset(&self) {
        let inner = &mut *self.inner.lock();
        (inner.held.1, inner.longest, inner.sample) = (inner.held(), Duration::ZERO, None);
        inner.order = None;
    }

    pub fn add_to(&self, flow: Flow) -> Flow {
        let inner = self.inner.lock();
        let slices = Slices { held: inner.held() - inner.held.1, longest: inner.longest };
        Flow { slices: inner.vcpus.as_ref().map(|_| slices), sample: inner.sample, ..flow }
    }
}
