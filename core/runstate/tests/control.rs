//! The authority and the gate together, on real threads.

mod common;

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use common::*;
use stillpoint_runstate::*;

fn send(control: &RunControl, id: &str, command: Command) -> Result<Answer, Refusal> {
    control.submit(&Request::new(id, command), Instant::now() + 30 * SECOND)
}

#[test]
fn a_wedged_vcpu_gets_a_pause_refused_with_no_hold_left() {
    let control = RunControl::new(Authority::owner());
    let wedged = control.gate().enter();
    let (request, started) = (Request::new("id", pause(None)), Instant::now());
    let deadline = started + Duration::from_millis(50);
    thread::scope(|scope| {
        let callers = [(); 8].map(|()| scope.spawn(|| control.submit(&request, deadline)));
        for caller in callers {
            assert_eq!(caller.join().unwrap(), Err(Refusal::VcpuUnresponsive));
        }
    });
    assert!(started.elapsed() < 2 * SECOND);
    assert_eq!(control.with(|authority| authority.state().epoch), 0);
    assert!(control.gate().try_enter().is_some(), "the other vCPUs go on");

    drop(wedged);
    assert!(send(&control, "id", pause(None)).is_ok(), "a retry gets a new try");
}

#[test]
fn a_reset_that_is_put_off_stays_wanted_and_keeps_no_pause_waiting() {
    let control = RunControl::new(Authority::owner());
    send(&control, "reboot", Command::Reboot).unwrap();
    for _ in 0..2 {
        let reset = control.gate().enter();
        assert!(reset.is_reset());
        reset.put_off();
        control.settle();
    }
    send(&control, "pause", pause(None)).unwrap();
    assert!(control.gate().try_enter().is_none());
    assert_eq!(control.with(|authority| authority.state().reboots), 0);
}

#[test]
fn a_pause_waits_for_a_running_reset_which_then_erases_nothing() {
    let control = RunControl::new(Authority::owner());
    send(&control, "reboot", Command::Reboot).unwrap();
    let reset = control.gate().enter();
    assert!(reset.is_reset() && control.gate().try_enter().is_none());
    thread::scope(|scope| {
        let caller = scope.spawn(|| send(&control, "pause", pause(None)));
        while control.interruptions() == 0 {
            thread::yield_now();
        }
        assert!(!caller.is_finished());
        drop(reset);
        control.settle();
        caller.join().unwrap().unwrap();
    });
    assert!(control.gate().try_enter().is_none());
    assert_eq!(control.with(|authority| authority.state().reboots), 1);
}

#[test]
fn a_lapsed_hold_opens_the_gate_and_not_early() {
    let control = RunControl::new(Authority::owner());
    let (ttl, started) = (Duration::from_millis(30), Instant::now());
    send(&control, "lease", pause(Some(ttl))).unwrap();
    while let Some(left) = control.settle() {
        thread::sleep(left);
    }
    assert!(started.elapsed() >= ttl && control.gate().try_enter().is_some());
}

#[test]
fn no_vcpu_steps_under_contended_holds_and_reboots() {
    static CONTROL: LazyLock<RunControl> = LazyLock::new(|| RunControl::new(Authority::owner()));
    static STEPS: AtomicU64 = AtomicU64::new(0);
    let vcpu = || {
        loop {
            let pass = CONTROL.gate().enter();
            STEPS.fetch_add(1, Relaxed);
            if pass.is_reset() {
                drop(pass);
                CONTROL.settle();
            }
        }
    };
    let caller = |caller: u32| {
        for round in 0..500u32 {
            let id = |verb| format!("{verb}-{caller}-{round}");
            let epoch = stamp(send(&CONTROL, &id("pause"), pause(None)));
            let before = STEPS.load(Relaxed);
            if round.is_multiple_of(7) {
                send(&CONTROL, &id("reboot"), Command::Reboot).unwrap();
            }
            thread::yield_now();
            assert_eq!(STEPS.load(Relaxed), before);
            send(&CONTROL, &id("resume"), Command::Resume { epoch }).unwrap();
        }
    };
    // The vCPUs are never joined, so that a failure cannot turn into a hang.
    (0..4).for_each(|_| drop(thread::spawn(vcpu)));
    let callers = [0, 1, 2].map(|index| thread::spawn(move || caller(index)));
    callers.into_iter().for_each(|caller| caller.join().unwrap());
    send(&CONTROL, "the end", Command::Suspend).unwrap();
}
