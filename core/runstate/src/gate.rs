//! Keeps vCPU threads out of guest code.
//!
//! One atomic word holds both what the gate admits and how many vCPUs are inside. Entering and
//! closing change the same word, so one of them comes first and the other sees it. Sleepers test
//! the word under a mutex that every waker takes after changing it, so no wakeup is lost.
//!
//! Opening wakes every vCPU at once, so that a guest that is paused often gets to use the gaps. Run
//! vCPUs under `SCHED_BATCH`, or the crowd takes the core of whoever woke it.

#[cfg(loom)]
use loom::sync::{Condvar, Mutex, MutexGuard, atomic::AtomicU64};
use std::sync::PoisonError;
use std::sync::atomic::Ordering::{AcqRel, Acquire};
#[cfg(not(loom))]
use std::sync::{Condvar, Mutex, MutexGuard, atomic::AtomicU64};
use std::time::{Duration, Instant};

use crate::Epoch;

const INSIDE: u64 = 0xffff;
const OPEN: u64 = 1 << 16;
const RESET_WANTED: u64 = 1 << 17;
const RESET_RUNNING: u64 = 1 << 18;
const RESET_DONE: u64 = 1 << 19;
const EPOCH_SHIFT: u32 = 20;

/// Whom a gate lets in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Admission {
    /// Nobody.
    Closed,
    /// One vCPU, once and alone, to run the reset.
    Reset,
    /// Every vCPU.
    Open,
}

/// The gate of one guest, for up to 65,535 vCPUs. It starts closed.
///
/// A vCPU thread takes a [`Pass`] for each short burst of guest code, and sleeps and yields only
/// without one. A pause then waits only for the vCPUs that are really executing.
#[derive(Default)]
pub struct Gate {
    word: AtomicU64,
    sleepers: Mutex<()>,
    admitting: Condvar,
    reset_due: Condvar,
    emptied: Condvar,
}

/// The word after one more vCPU has entered, if it may.
fn admit(word: u64) -> Option<u64> {
    if word & (OPEN | RESET_RUNNING) == OPEN {
        Some(word + 1)
    } else {
        reset_may_start(word).then_some((word | RESET_RUNNING) + 1)
    }
}

fn reset_may_start(word: u64) -> bool {
    word & (RESET_WANTED | RESET_DONE | INSIDE) == RESET_WANTED
}

impl Gate {
    /// Enters guest code if the gate admits it now.
    pub fn try_enter(&self) -> Option<Pass<'_>> {
        let before = self.word.fetch_update(AcqRel, Acquire, admit).ok()?;
        Some(Pass {
            gate: self,
            epoch: before >> EPOCH_SHIFT,
            is_reset: before & OPEN == 0,
            is_put_off: false,
        })
    }

    /// Enters guest code, sleeping for as long as the gate is closed.
    pub fn enter(&self) -> Pass<'_> {
        loop {
            if let Some(pass) = self.try_enter() {
                return pass;
            }
            let mut guard = self.lock();
            while admit(self.word.load(Acquire)).is_none() {
                guard = self.admitting.wait(guard).unwrap_or_else(PoisonError::into_inner);
            }
        }
    }

    /// Sleeps outside the gate for at most `time`, and less if a reset needs a vCPU. An idle guest
    /// needs one vCPU that sleeps this way.
    pub fn nap(&self, time: Duration) {
        let guard = self.lock();
        if !reset_may_start(self.word.load(Acquire)) {
            drop(self.reset_due.wait_timeout(guard, time));
        }
    }

    /// Whether a vCPU that is inside may stay. Long bursts should poll this.
    pub fn is_open(&self) -> bool {
        self.word.load(Acquire) & OPEN != 0
    }

    /// Makes the gate admit what the authority derived at `epoch`. Returns how many vCPUs were
    /// inside. Calls must come in the authority's order.
    pub fn set(&self, epoch: Epoch, admission: Admission) -> u32 {
        let wanted = match admission {
            Admission::Closed => 0,
            Admission::Reset => RESET_WANTED,
            Admission::Open => OPEN,
        };
        let change =
            |word| word & (INSIDE | RESET_RUNNING | RESET_DONE) | wanted | epoch << EPOCH_SHIFT;
        let (Ok(before) | Err(before)) =
            self.word.fetch_update(AcqRel, Acquire, |word| Some(change(word)));
        if before & wanted != wanted {
            self.wake(change(before));
        }
        (before & INSIDE) as u32
    }

    /// Waits until no vCPU is inside, and tells whether that happened by `deadline`. What they
    /// wrote is then visible to the caller.
    pub fn wait_until_empty(&self, deadline: Instant) -> bool {
        let mut guard = self.lock();
        while self.word.load(Acquire) & INSIDE != 0 {
            let Some(left) = deadline.checked_duration_since(Instant::now()) else {
                return false;
            };
            guard =
                self.emptied.wait_timeout(guard, left).unwrap_or_else(PoisonError::into_inner).0;
        }
        true
    }

    /// Whether a reset has run since the last call. If so, the gate wants no other until it is
    /// [`set`](Self::set) again.
    pub fn take_finished_reset(&self) -> bool {
        let take = |word| (word & RESET_DONE != 0).then_some(word & !(RESET_DONE | RESET_WANTED));
        self.word.fetch_update(AcqRel, Acquire, take).is_ok()
    }

    fn wake(&self, word: u64) {
        drop(self.lock());
        if word & INSIDE == 0 {
            self.emptied.notify_all();
        }
        if reset_may_start(word) {
            self.reset_due.notify_one();
            self.admitting.notify_one();
        } else if admit(word).is_some() {
            self.admitting.notify_all();
        }
    }

    fn lock(&self) -> MutexGuard<'_, ()> {
        self.sleepers.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A vCPU's leave to run guest code, until it is dropped.
#[must_use]
pub struct Pass<'a> {
    gate: &'a Gate,
    epoch: Epoch,
    is_reset: bool,
    is_put_off: bool,
}

impl Pass<'_> {
    /// The epoch at which the gate let this vCPU in.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Whether this vCPU must run the reset, and call [`RunControl::settle`] after leaving.
    ///
    /// [`RunControl::settle`]: crate::RunControl::settle
    pub fn is_reset(&self) -> bool {
        self.is_reset
    }

    /// Leaves without having run the reset, which stays wanted.
    pub fn put_off(mut self) {
        self.is_put_off = true;
    }
}

impl Drop for Pass<'_> {
    fn drop(&mut self) {
        let leave = |word: u64| match self.is_reset {
            true if self.is_put_off => (word & !RESET_RUNNING) - 1,
            true => (word & !RESET_RUNNING | RESET_DONE) - 1,
            false => word - 1,
        };
        let (Ok(before) | Err(before)) =
            self.gate.word.fetch_update(AcqRel, Acquire, |word| Some(leave(word)));
        let after = leave(before);
        if self.is_reset || after & (INSIDE | OPEN) == 0 {
            self.gate.wake(after);
        }
    }
}
