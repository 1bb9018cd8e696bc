//! Joins an authority to its gate.
//!
//! One lock orders every change. A pause closes the gate, waits for the vCPUs and only then takes
//! its hold, all under that lock. So nobody can reopen the gate under a waiting pause, and a pause
//! that times out has nothing to undo. No vCPU needs the lock while it is inside the gate.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::{Admission, Answer, Authority, Gate, Order, Refusal, Request, State};

type Observer = Box<dyn FnMut(&State, Admission) + Send>;

/// A guest's authority and gate, shared by its vCPUs and by whoever commands it.
pub struct RunControl {
    gate: Gate,
    inner: Mutex<Inner>,
    interruptions: AtomicU64,
}

struct Inner {
    authority: Authority,
    advanced_at: Instant,
    observer: Observer,
}

impl RunControl {
    /// Opens the gate at once if `authority` lets the guest run.
    pub fn new(authority: Authority) -> Self {
        Self::observed(authority, |_, _| {})
    }

    /// Like [`new`](Self::new), and calls `observer` under the lock just before the gate is set,
    /// with what it is about to admit. That is `Closed`, whatever the state says, while a pause
    /// waits for the vCPUs.
    pub fn observed(
        authority: Authority,
        observer: impl FnMut(&State, Admission) + Send + 'static,
    ) -> Self {
        let inner = Inner { authority, advanced_at: Instant::now(), observer: Box::new(observer) };
        let control =
            Self { gate: Gate::default(), inner: Mutex::new(inner), interruptions: 0.into() };
        control.settle();
        control
    }

    /// The gate that the vCPUs pass.
    pub fn gate(&self) -> &Gate {
        &self.gate
    }

    /// Carries out a caller's command. One `deadline` covers queueing and the wait for the vCPUs;
    /// past it, a stop is refused and has changed nothing.
    pub fn submit(&self, request: &Request, deadline: Instant) -> Result<Answer, Refusal> {
        self.change(deadline, |authority| authority.stops(request), |a| a.submit(request))
    }

    /// Carries out one of the engine's orders, under the same bound as [`submit`](Self::submit).
    pub fn order(&self, order: &Order, deadline: Instant) -> Result<Answer, Refusal> {
        self.change(deadline, |_| Authority::order_stops(order), |a| a.order(order))
    }

    /// Ends a shutdown for a machine that has no power to cut, by stopping its vCPUs.
    pub fn power_off(&self, deadline: Instant) -> Result<Answer, Refusal> {
        let cut = |it: &mut Authority| it.power_cut().map(|()| Answer::accepted(it.state().epoch));
        self.change(deadline, |_| true, cut)
    }

    /// Gives `work` the authority, brought up to date. It must not take a hold or wait.
    pub fn with<T>(&self, work: impl FnOnce(&mut Authority) -> T) -> T {
        let mut inner = self.inner.lock();
        self.catch_up(&mut inner);
        let result = work(&mut inner.authority);
        self.derive_gate(&mut inner);
        result
    }

    /// Takes note of a finished reset and of lapsed holds. Returns how soon to call it again.
    pub fn settle(&self) -> Option<Duration> {
        self.with(|authority| authority.state().next_lapse())
    }

    /// How many stops have found a vCPU inside guest code.
    pub fn interruptions(&self) -> u64 {
        self.interruptions.load(Relaxed)
    }

    fn change(
        &self,
        deadline: Instant,
        stops: impl FnOnce(&Authority) -> bool,
        apply: impl FnOnce(&mut Authority) -> Result<Answer, Refusal>,
    ) -> Result<Answer, Refusal> {
        // The lock is only ever held for long by a pause that waits for a vCPU.
        let mut inner = self.inner.try_lock_until(deadline).ok_or(Refusal::VcpuUnresponsive)?;
        self.catch_up(&mut inner);
        let outcome = if !stops(&inner.authority) || self.stop_vcpus(&mut inner, deadline) {
            apply(&mut inner.authority)
        } else {
            Err(Refusal::VcpuUnresponsive)
        };
        self.derive_gate(&mut inner);
        outcome
    }

    fn stop_vcpus(&self, inner: &mut Inner, deadline: Instant) -> bool {
        if Instant::now() > deadline {
            return false;
        }
        if self.set_gate(inner, Admission::Closed) > 0 {
            self.interruptions.fetch_add(1, Relaxed);
            if !self.gate.wait_until_empty(deadline) {
                return false;
            }
        }
        // A reset may just have finished, and a time to live counts from now.
        self.catch_up(inner);
        true
    }

    fn catch_up(&self, inner: &mut Inner) {
        if self.gate.take_finished_reset() {
            inner.authority.reset_finished();
        }
        let now = Instant::now();
        inner.authority.advance(now - std::mem::replace(&mut inner.advanced_at, now));
    }

    fn derive_gate(&self, inner: &mut Inner) {
        self.set_gate(inner, inner.authority.state().admission());
    }

    fn set_gate(&self, inner: &mut Inner, admission: Admission) -> u32 {
        (inner.observer)(inner.authority.state(), admission);
        self.gate.set(inner.authority.state().epoch, admission)
    }
}
