//! The clocks and counters that a guest's threads share, from which a [`Meter`] is read.

use std::collections::VecDeque;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stillpoint_runstate::{Admission, State};

use super::Meter;
use super::progress::Progress;
use super::timeline::Timeline;
use crate::clock::{boot_id, process_cpu_ns, thread_cpu_ns};
use crate::protocol::monotonic_ns;

/// They travel in the final pause, so they are few.
const REMEMBERED_RESTARTS: usize = 16;

/// One moment on three clocks. The last two belong to the guest, and travel with it.
#[derive(Clone, Copy)]
pub struct Instants {
    pub monotonic_ns: u64,
    /// Goes while the gate is open.
    pub running_ns: u64,
    /// Also goes while only a migration keeps the gate closed.
    pub meant_ns: u64,
}

/// Totals over a guest's whole life.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Counts {
    pub writes: u64,
    pub reboots_due: u64,
    pub reboots: u64,
}

/// Where the meter's period began.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Origin {
    counts: Counts,
    meant_ns: u64,
    #[serde(default)]
    stalled_ns: u64,
}

#[derive(Default)]
pub struct Gauges {
    /// Only the control thread takes these three locks.
    timeline: Mutex<Timeline>,
    origin: Mutex<Origin>,
    /// The latest requests to restart, with their answers.
    restarts: Mutex<VecDeque<(String, Meter)>>,
    /// What vCPUs need of the timeline. It is set before the gate opens.
    running_offset_ns: AtomicU64,
    stalled_ns: AtomicU64,
    progress: Mutex<Progress>,
    /// Spares vCPUs the lock on `progress` until a sample is due.
    next_sample_ns: AtomicU64,
    longest_throttle_ns: AtomicU64,
    /// All vCPUs at once, with the gate open, since the origin.
    throttled_ns: AtomicU64,
    copy_cpu_ns: AtomicU64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedGauges {
    boot_id: String,
    timeline: Timeline,
    origin: Origin,
    #[serde(default)]
    restarts: VecDeque<(String, Meter)>,
    progress: Progress,
    longest_throttle_ns: u64,
    #[serde(default)]
    throttled_ns: u64,
    copy_cpu_ns: u64,
}

impl Gauges {
    pub fn observe(&self, state: &State, admission: Admission) {
        let (mut timeline, now_ns) = (self.timeline.lock(), monotonic_ns());
        timeline.observe(state, admission, now_ns);
        if admission == Admission::Open {
            self.running_offset_ns.store(now_ns.wrapping_sub(timeline.running_ns), Relaxed);
            self.stalled_ns.store(timeline.stalled_ns, Relaxed);
        }
    }

    #[inline]
    pub fn instants_inside_gate(&self) -> Instants {
        // The offset first: one from after a later reopening could put the time before its start.
        let offset_ns = self.running_offset_ns.load(Relaxed);
        let monotonic_ns = monotonic_ns();
        let running_ns = monotonic_ns.wrapping_sub(offset_ns);
        let meant_ns = running_ns.saturating_add(self.stalled_ns.load(Relaxed));
        Instants { monotonic_ns, running_ns, meant_ns }
    }

    /// The running time as of the authority's last call, and whether it is going.
    pub fn running_time(&self) -> (u64, bool) {
        let timeline = self.timeline.lock();
        (timeline.running_ns, timeline.is_running())
    }

    pub fn sample_progress(&self, meant_ns: u64, total_writes: impl FnOnce() -> u64) {
        if meant_ns >= self.next_sample_ns.load(Relaxed)
            && let Some(mut progress) = self.progress.try_lock()
        {
            progress.sample(meant_ns, total_writes());
            self.next_sample_ns.store(progress.next_sample_ns, Relaxed);
        }
    }

    /// All vCPUs have been kept back for so long, with the gate open.
    pub fn note_stall(&self, length_ns: u64) {
        self.throttled_ns.fetch_add(length_ns, Relaxed);
        self.note_vcpu_stall(length_ns);
    }

    /// One vCPU has.
    pub fn note_vcpu_stall(&self, length_ns: u64) {
        self.longest_throttle_ns.fetch_max(length_ns, Relaxed);
    }

    /// Charges the CPU time of `work` to copying.
    pub fn copying<T>(&self, work: impl FnOnce() -> T) -> T {
        let before = thread_cpu_ns();
        let result = work();
        self.copy_cpu_ns.fetch_add(thread_cpu_ns() - before, Relaxed);
        result
    }

    /// `throttled_since` is when the longest throttle that still lasts began.
    pub fn read(&self, counts: Counts, throttled_since: Option<u64>) -> Meter {
        let (timeline, origin) = (self.timeline.lock(), *self.origin.lock());
        let meant_ns = timeline.meant_ns();
        let mut progress = self.progress.lock();
        progress.sample(meant_ns, counts.writes);
        let longest_stall_ns = throttled_since
            .map_or(0, |since| meant_ns.saturating_sub(since.max(origin.meant_ns)))
            .max(timeline.longest_stall_ns)
            .max(self.longest_throttle_ns.load(Relaxed));
        let stalled_ns = timeline.stalled_ns.saturating_sub(origin.stalled_ns);
        let ms = |ns: u64| ns as f64 / 1e6;
        Meter {
            asked_writes_per_s: None,
            meant_to_run_s: ms(meant_ns.saturating_sub(origin.meant_ns)) / 1e3,
            stopped_s: ms(stalled_ns.saturating_add(self.throttled_ns.load(Relaxed))) / 1e3,
            writes: counts.writes.saturating_sub(origin.counts.writes),
            reboots_due: counts.reboots_due.saturating_sub(origin.counts.reboots_due),
            reboots: counts.reboots.saturating_sub(origin.counts.reboots),
            blackouts_ms: timeline.blackouts_ns.iter().map(|blackout| blackout.map(ms)).collect(),
            longest_stall_ms: ms(longest_stall_ns),
            fewest_writes: progress.fewest_writes,
            copy_cpu_s: ms(self.copy_cpu_ns.load(Relaxed)) / 1e3,
        }
    }

    /// Answers a call for the meter with what `read` gives, unless it is a repeat.
    pub fn answer(
        &self,
        counts: Counts,
        restart: bool,
        request_id: Option<String>,
        read: impl FnOnce() -> Meter,
    ) -> Meter {
        request_id.as_ref().and_then(|id| self.reading_for(id)).unwrap_or_else(|| {
            let meter = read();
            if restart {
                self.restart(counts, request_id.map(|id| (id, meter.clone())));
            }
            meter
        })
    }

    /// The answer to an earlier delivery of a request to restart.
    fn reading_for(&self, request_id: &str) -> Option<Meter> {
        let restarts = self.restarts.lock();
        restarts.iter().find(|(id, _)| id == request_id).map(|(_, meter)| meter.clone())
    }

    fn restart(&self, counts: Counts, answered: Option<(String, Meter)>) {
        let mut restarts = self.restarts.lock();
        restarts.extend(answered);
        if restarts.len() > REMEMBERED_RESTARTS {
            restarts.pop_front();
        }
        let mut timeline = self.timeline.lock();
        timeline.longest_stall_ns = 0;
        timeline.blackouts_ns.clear();
        let meant_ns = timeline.meant_ns();
        *self.origin.lock() = Origin { counts, meant_ns, stalled_ns: timeline.stalled_ns };
        *self.progress.lock() = Progress::starting_at(meant_ns);
        self.next_sample_ns.store(meant_ns, Relaxed);
        self.longest_throttle_ns.store(0, Relaxed);
        self.throttled_ns.store(0, Relaxed);
        self.copy_cpu_ns.store(0, Relaxed);
    }

    pub fn save(&self) -> SavedGauges {
        SavedGauges {
            boot_id: boot_id().into(),
            timeline: self.timeline.lock().clone(),
            origin: *self.origin.lock(),
            restarts: self.restarts.lock().clone(),
            progress: self.progress.lock().clone(),
            longest_throttle_ns: self.longest_throttle_ns.load(Relaxed),
            throttled_ns: self.throttled_ns.load(Relaxed),
            copy_cpu_ns: self.copy_cpu_ns.load(Relaxed),
        }
    }

    pub fn load(&self, mut saved: SavedGauges) {
        saved.timeline.arrive(saved.boot_id == boot_id(), monotonic_ns());
        *self.timeline.lock() = saved.timeline;
        *self.origin.lock() = saved.origin;
        *self.restarts.lock() = saved.restarts;
        *self.progress.lock() = saved.progress;
        self.longest_throttle_ns.store(saved.longest_throttle_ns, Relaxed);
        self.throttled_ns.store(saved.throttled_ns, Relaxed);
        // Until now this process has done nothing but receive.
        self.copy_cpu_ns.store(saved.copy_cpu_ns.saturating_add(process_cpu_ns()), Relaxed);
    }
}
