//! Counts a VM's steps: the milliseconds for which QEMU said that it ran, whoever let it,
//! without those for which the throttle kept it back.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use stillpoint_supervisor::clock::nanos;
use stillpoint_supervisor::protocol::monotonic_ns;
use stillpoint_supervisor::witness::{Recorder, VcpuWitness};

use crate::board::Signals;

const TICK: Duration = Duration::from_millis(250);
/// What a killed supervisor has not recorded looks like a stall.
const WITNESSED_TICK: Duration = Duration::from_millis(10);

pub struct Odometer {
    steps: Arc<AtomicU64>,
    signals: Arc<Signals>,
    recorder: Option<Recorder>,
    /// While it runs.
    counted_until_ns: Option<u64>,
    /// The throttle's total at the last count.
    held_ms: u64,
    stretches: u64,
}

impl Odometer {
    pub fn new(steps: Arc<AtomicU64>, signals: Arc<Signals>, recorder: Option<Recorder>) -> Self {
        Self { steps, signals, recorder, counted_until_ns: None, held_ms: 0, stretches: 0 }
    }

    pub fn start(&mut self) {
        self.stop();
        self.stretches += 1;
        self.counted_until_ns = Some(monotonic_ns());
        self.count(0);
    }

    pub fn stop(&mut self) {
        self.count(0);
        self.counted_until_ns = None;
    }

    /// Leaves out the time since the last count.
    pub fn skip(&mut self) {
        self.counted_until_ns = self.counted_until_ns.map(|_| monotonic_ns());
    }

    /// Returns how soon to call it again.
    pub fn tick(&mut self) -> Option<Duration> {
        let tick = if self.recorder.is_some() { WITNESSED_TICK } else { TICK };
        self.count(tick.as_nanos() as u64 / 2);
        self.counted_until_ns.map(|_| tick)
    }

    fn count(&mut self, least_ns: u64) {
        let last_ns = monotonic_ns();
        let Some(first_ns) = self.counted_until_ns.filter(|ns| last_ns - ns >= least_ns) else {
            return;
        };
        self.counted_until_ns = Some(last_ns);
        let held_ms = nanos(self.signals.throttle.held()) / 1_000_000;
        let lost = held_ms - std::mem::replace(&mut self.held_ms, held_ms);
        let made = (last_ns / 1_000_000 - first_ns / 1_000_000).saturating_sub(lost).max(1);
        let steps_before = self.steps.fetch_add(made, Relaxed);
        if let Some(recorder) = &self.recorder {
            let steps_after = steps_before + made;
            let burst = VcpuWitness { steps_before, steps_after, first_ns, last_ns };
            recorder.record(0, self.stretches, burst);
        }
    }
}
