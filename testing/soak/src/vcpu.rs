//! A vCPU that does nothing but check that it is allowed to run.

use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use stillpoint_priority::Role;
use stillpoint_runstate::Order;

use crate::guest::{BUDGET, Guest};

/// Long enough for most stops of a running guest to find a vCPU inside.
pub const BURST_STEPS: u64 = 256;
const BURSTS_PER_NAP: u64 = 61;
const NAP: Duration = Duration::from_micros(100);
const BURSTS_PER_REBOOT: u64 = 251;

pub fn run(guest: &Guest, index: usize) {
    Role::Vcpu.assume();
    let gate = guest.control.gate();
    for burst in index as u64.. {
        let pass = gate.enter();
        let (is_reset, others) = (pass.is_reset(), guest.executing.fetch_add(1, SeqCst));
        for _ in 0..BURST_STEPS {
            step(guest, index);
        }
        let company = others + guest.executing.fetch_sub(1, SeqCst) - 1;
        if is_reset {
            guest.resets.fetch_add(1, SeqCst);
            if company > 0 {
                guest.fail("another vCPU ran during a reset");
            }
        }
        drop(pass);

        if guest.finished.load(SeqCst) {
            return;
        } else if is_reset {
            guest.control.settle();
        } else if burst % BURSTS_PER_REBOOT == 0 {
            reboot(guest);
        } else if burst % BURSTS_PER_NAP == 0 {
            gate.nap(NAP);
        } else {
            std::thread::yield_now();
        }
    }
}

fn step(guest: &Guest, index: usize) {
    guest.steps[index].0.fetch_add(1, SeqCst);
    if guest.holds.load(SeqCst) > 0 {
        guest.fail("a vCPU stepped under a hold");
    }
    if guest.suspensions.load(SeqCst) > 0 {
        guest.fail("a suspended guest was woken");
    }
}

fn reboot(guest: &Guest) {
    if let Some(_round) = guest.in_round.try_read().filter(|in_round| **in_round) {
        guest.note_reboot(guest.control.order(&Order::Reboot, Instant::now() + BUDGET));
    }
}
