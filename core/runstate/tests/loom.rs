//! Every schedule of the gate, under the C11 memory model. A lost wakeup shows as a deadlock, and a
//! step beside a finished pause as a data race on guest memory.
//!
//! `RUSTFLAGS="--cfg loom" cargo test --release -p stillpoint-runstate --test loom`
#![cfg(loom)]

use std::sync::Arc;
use std::time::{Duration, Instant};

use loom::cell::UnsafeCell;
use loom::thread::{JoinHandle, spawn};
use stillpoint_runstate::{Admission, Gate, Pass};

/// loom's waits never time out, so each must be ended by a wakeup.
const NEVER: Duration = Duration::from_secs(3600);

#[derive(Default)]
struct Guest {
    gate: Gate,
    /// One page for each vCPU. loom checks every access for a race.
    pages: [UnsafeCell<()>; 2],
}

impl Guest {
    fn run(&self, vcpu: usize, pass: Pass<'_>) -> bool {
        match pass.is_reset() {
            true => self.touch_all(),
            false => self.pages[vcpu].with_mut(|_| ()),
        }
        pass.is_reset()
    }

    fn touch_all(&self) {
        self.pages.iter().for_each(|page| page.with_mut(|_| ()));
    }

    fn stop(&self, epoch: u64) {
        if self.gate.set(epoch, Admission::Closed) > 0 {
            assert!(self.gate.wait_until_empty(Instant::now() + NEVER));
        }
        self.touch_all();
    }
}

/// `LOOM_MAX_PREEMPTIONS` overrides `preemptions`.
fn check(preemptions: usize, test: fn(Arc<Guest>)) {
    let mut model = loom::model::Builder::new();
    model.preemption_bound.get_or_insert(preemptions);
    model.check(move || test(Arc::default()));
}

/// Starts two vCPUs that each run one burst. They return whether it was the reset.
fn start_vcpus(guest: &Arc<Guest>, enter: fn(&Gate) -> Option<Pass<'_>>) -> [JoinHandle<bool>; 2] {
    [0, 1].map(|vcpu| {
        let guest = guest.clone();
        spawn(move || enter(&guest.gate).is_some_and(|pass| guest.run(vcpu, pass)))
    })
}

fn resets(vcpus: [JoinHandle<bool>; 2]) -> usize {
    vcpus.into_iter().map(|vcpu| usize::from(vcpu.join().unwrap())).sum()
}

#[test]
fn nothing_runs_after_a_pause_returns() {
    check(3, |guest| {
        guest.gate.set(1, Admission::Open);
        let vcpus = start_vcpus(&guest, Gate::try_enter);
        guest.stop(2);
        assert_eq!(resets(vcpus), 0);
    });
}

#[test]
fn a_resume_wakes_every_vcpu_even_with_a_pause_between() {
    check(3, |guest| {
        let vcpus = start_vcpus(&guest, |gate| Some(gate.enter()));
        guest.gate.set(1, Admission::Open);
        guest.stop(2);
        guest.gate.set(3, Admission::Open);
        assert_eq!(resets(vcpus), 0);
    });
}

#[test]
fn a_reset_runs_at_most_once_alone_and_a_pause_waits_for_it() {
    check(3, |guest| {
        guest.gate.set(1, Admission::Open);
        let vcpus = start_vcpus(&guest, Gate::try_enter);
        guest.gate.set(2, Admission::Reset);
        guest.stop(3);
        let finished = guest.gate.take_finished_reset();
        assert_eq!(resets(vcpus), usize::from(finished));
    });
}

#[test]
fn the_last_vcpu_to_leave_wakes_another_for_the_reset() {
    check(3, |guest| {
        guest.gate.set(1, Admission::Open);
        let pass = guest.gate.enter();
        guest.gate.set(2, Admission::Reset);
        let sleeper = guest.clone();
        let sleeper = spawn(move || sleeper.run(1, sleeper.gate.enter()));
        guest.run(0, pass);
        assert!(sleeper.join().unwrap() && guest.gate.take_finished_reset());
    });
}

#[test]
fn a_reset_wakes_an_idle_vcpu() {
    check(3, |guest| {
        let idler = guest.clone();
        let idler = spawn(move || {
            idler.gate.nap(NEVER);
            idler.run(0, idler.gate.enter())
        });
        guest.gate.set(1, Admission::Reset);
        assert!(idler.join().unwrap());
    });
}

#[test]
fn the_vcpus_go_on_after_a_reset() {
    check(3, |guest| {
        let vcpus = [0, 1].map(|vcpu| {
            let guest = guest.clone();
            spawn(move || {
                let was_reset = guest.run(vcpu, guest.gate.enter());
                if was_reset {
                    assert!(guest.gate.take_finished_reset());
                    guest.gate.set(2, Admission::Open);
                }
                was_reset
            })
        });
        guest.gate.set(1, Admission::Reset);
        assert_eq!(resets(vcpus), 1);
    });
}

#[test]
fn three_sleepers_that_wake_to_a_closed_gate_are_woken_again() {
    check(1, |guest| {
        let sleepers = [(); 3].map(|()| {
            let guest = guest.clone();
            spawn(move || drop(guest.gate.enter()))
        });
        for (epoch, admission) in (1..).zip([Admission::Open, Admission::Closed, Admission::Open]) {
            guest.gate.set(epoch, admission);
        }
        sleepers.into_iter().for_each(|sleeper| sleeper.join().unwrap());
    });
}
