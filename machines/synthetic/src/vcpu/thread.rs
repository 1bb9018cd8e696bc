//! A vCPU's thread. It holds a pass for one short burst at a time, and sleeps, yields and waits out
//! the dirty limit without one, so a pause seldom finds it inside the gate.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use stillpoint_priority::Role;
use stillpoint_runstate::Pass;

use super::Vcpu;
use super::allowance::Allowance;
use crate::guest::Guest;
use crate::workload::Program;
use crate::{VcpuWitness, monotonic_ns};
use stillpoint_supervisor::meter::Instants;

/// A burst writes about this much, in at most so many steps: some 20 µs of work.
const BURST_BYTES: usize = 64 << 10;
const BURST_STEPS: usize = 128;
/// A busy vCPU gives up its core this often, long before the scheduler would take it inside the
/// gate. Each yield costs it the rest of its time slice.
const TURN: Duration = Duration::from_micros(200);
/// A paced vCPU wakes no more often than this.
const TICK: Duration = Duration::from_millis(2);
const LONGEST_SLEEP: Duration = Duration::from_secs(3600);
/// A paced vCPU makes up for this much time that the host's scheduler kept it waiting.
const PACE_DEPTH: Duration = Duration::from_millis(50);
const THROTTLE_DEPTH: Duration = Duration::from_millis(4);
/// The longest nap is how late a vCPU may notice that the limit is gone.
const SHORTEST_NAP: Duration = Duration::from_micros(500);
const LONGEST_NAP: Duration = Duration::from_millis(2);

struct Thread<'a> {
    guest: &'a Guest,
    index: usize,
    vcpu: &'a Vcpu,
    /// The clean pages that it may dirty under a limit.
    throttle: Allowance,
    /// How long it has waited to run a reset under a limit.
    reset_waited: Duration,
}

/// Never returns. The process ends with it.
pub fn run(guest: &Guest, index: usize) {
    Role::Vcpu.assume();
    let mut thread = Thread {
        guest,
        index,
        vcpu: &guest.vcpus[index],
        throttle: Allowance::default(),
        reset_waited: Duration::ZERO,
    };
    let (gate, mut turn_began) = (guest.control.gate(), Instant::now());
    loop {
        let pass = gate.enter();
        let program = guest.program.get().expect("the gate opens only for a complete guest");
        if pass.is_reset() && thread.owes_for_a_reset() {
            pass.put_off();
            thread.wait_to_reset();
            continue;
        }
        thread.reset_waited = Duration::ZERO;
        if pass.is_reset() {
            thread.reset(program, &pass);
            drop(pass);
            guest.doorbell.ring();
            continue;
        }
        let rest = thread.burst(program, &pass);
        drop(pass);
        match rest {
            Duration::ZERO if turn_began.elapsed() < TURN => continue,
            Duration::ZERO => std::thread::yield_now(),
            // One vCPU must be within reach of a reset.
            _ if index == 0 => gate.nap(rest),
            _ => std::thread::sleep(rest),
        }
        turn_began = Instant::now();
    }
}

impl Thread<'_> {
    /// A reset cannot wait between two pages. So under a dirty limit, the next waits for them all.
    /// That stops every vCPU, so it is bounded.
    fn owes_for_a_reset(&self) -> bool {
        self.guest.dirty_limit.get().is_some()
            && self.reset_waited < self.guest.longest_reset_wait()
            && self.guest.resets_paid_at_ns.get() > Some(monotonic_ns())
    }

    fn wait_to_reset(&mut self) {
        let began = Instant::now();
        std::thread::sleep(SHORTEST_NAP * 2);
        self.reset_waited += began.elapsed();
        self.guest.gauges.note_vcpu_stall(self.reset_waited.as_nanos() as u64);
    }

    fn reset(&self, program: &Program, pass: &Pass) {
        let began_ns = monotonic_ns();
        let mut dice = program.dice(self.index, self.vcpu.steps());
        let dirtied = program.reset(&mut dice, &mut self.guest.memory.writer());
        let allowed =
            self.guest.dirty_limit.get().map(|limit| limit * self.guest.vcpus.len() as u64);
        let owed_ns = allowed.map(|allowed| dirtied * 1_000_000_000 / allowed.max(1));
        self.guest.resets_paid_at_ns.set(owed_ns.map(|owed_ns| began_ns + owed_ns));
        self.count_steps(1, began_ns, pass);
    }

    /// Makes the writes that are due and allowed. Returns how long to rest.
    fn burst(&mut self, program: &Program, pass: &Pass) -> Duration {
        let Self { guest, vcpu, .. } = *self;
        let now = guest.gauges.instants_inside_gate();
        guest.gauges.sample_progress(now.meant_ns, || guest.writes());

        let rate = program.writes_per_second().map(|rate| rate / guest.vcpus.len() as f64);
        let limit = guest.dirty_limit.get().map(|limit| limit as f64);
        let mut pace = vcpu.pace.lock();
        match rate {
            Some(rate) if vcpu.throttled_since().is_none() => {
                pace.earn(now.running_ns, rate, PACE_DEPTH);
            }
            _ => pace.forfeit(now.running_ns),
        }
        self.throttle.earn(now.monotonic_ns, limit.unwrap_or(0.0), THROTTLE_DEPTH);

        let mut writer = guest.memory.writer();
        let (mut made, mut rest, mut throttled) = (0, Duration::ZERO, false);
        let mut dice = program.dice(self.index, vcpu.steps());
        for _ in 0..BURST_STEPS.min(BURST_BYTES / program.write_bytes()) {
            if let Some(rate) = rate.filter(|rate| *rate == 0.0 || !pace.has_token()) {
                rest = pace.time_to_token(rate).clamp(TICK, LONGEST_SLEEP);
                break;
            }
            let page = program.choose_page(&mut dice, now.running_ns);
            let charged = limit.filter(|_| !guest.memory.dirty.is_dirty(page));
            if let Some(limit) = charged.filter(|_| !self.throttle.has_token()) {
                // The step's dice are the same next time, so it waits for this very page.
                rest = self.throttle.time_to_token(limit).clamp(SHORTEST_NAP, LONGEST_NAP);
                throttled = true;
                break;
            }
            // A page that another vCPU has is not waited for: the dice are thrown again.
            if program.try_write(&mut dice, page, &mut writer) {
                if charged.is_some() {
                    self.throttle.spend();
                }
                pace.spend();
                made += 1;
                dice = program.dice(self.index, vcpu.steps() + made);
            }
        }
        if made > 0 {
            vcpu.writes.fetch_add(made, Relaxed);
            self.count_steps(made, now.monotonic_ns, pass);
        }
        self.time_stall(made > 0, throttled, now);
        rest
    }

    /// A stall lasts from the first refusal to the next write, through any naps and blackout.
    fn time_stall(&self, wrote: bool, throttled: bool, now: Instants) {
        let mut since = self.vcpu.throttled_since();
        if let Some(since) = since.take_if(|_| wrote) {
            self.guest.gauges.note_vcpu_stall(now.meant_ns.saturating_sub(since));
        }
        self.vcpu.throttled_since.set(since.or(Some(now.meant_ns)).filter(|_| throttled));
    }

    fn count_steps(&self, count: u64, first_ns: u64, pass: &Pass) {
        let steps_before = self.vcpu.steps.fetch_add(count, Relaxed);
        if let Some(recorder) = &self.guest.recorder {
            let (steps_after, last_ns) = (steps_before + count, monotonic_ns());
            let burst = VcpuWitness { steps_before, steps_after, first_ns, last_ns };
            recorder.record(self.index, pass.epoch(), burst);
        }
    }
}
