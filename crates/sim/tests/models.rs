//! The models, at sizes that take seconds. The `stillpoint-sim` command runs larger ones.

use std::thread::available_parallelism;

use stillpoint_sim::model::authority::Caller::{self, *};
use stillpoint_sim::model::{Findings, authority, explore, handoff};

const ONE_MOVE: handoff::Bounds = handoff::Bounds {
    hosts: 3,
    attempts: 1,
    unruly: 1,
    restarts: 1,
    backups: 0,
    trims: 0,
    host_faults: 0,
    rivals: false,
};

fn threads() -> usize {
    available_parallelism().map_or(1, |cores| cores.get().min(4))
}

fn assert_clean(findings: Findings) {
    println!("{findings}");
    assert!(findings.failures.is_empty());
}

fn check_authority(callers: [Caller; 2], crashes: u8) {
    let bounds = authority::Bounds { callers: callers.into(), reboots: 1, crashes, repeats: 1 };
    assert_clean(explore(bounds, threads()));
}

#[test]
fn authority_with_an_operator_a_snapshot_and_an_engine_that_dies() {
    check_authority([Operator, Snapshot], 1);
}

#[test]
fn authority_with_a_sleeper_and_a_hold_that_lapses() {
    check_authority([Sleeper, Lessee], 0);
}

#[test]
fn authority_with_an_operator_and_a_withdrawal() {
    check_authority([Operator, Withdrawer], 0);
}

#[test]
fn handoff_with_a_ledger_that_comes_back_three_times_on_any_disk() {
    let bounds = handoff::Bounds { restarts: 3, backups: 2, trims: 1, ..ONE_MOVE };
    assert_clean(explore(bounds, threads()));
}

#[test]
fn handoff_with_two_hosts_that_die_forget_or_are_retired() {
    assert_clean(explore(handoff::Bounds { host_faults: 2, ..ONE_MOVE }, threads()));
}

#[test]
fn handoff_with_a_guest_that_moves_on_or_back() {
    assert_clean(explore(handoff::Bounds { attempts: 2, host_faults: 1, ..ONE_MOVE }, threads()));
}

#[test]
fn handoff_with_an_old_ledger_that_thaws_beside_the_new_one() {
    assert_clean(explore(handoff::Bounds { attempts: 2, rivals: true, ..ONE_MOVE }, threads()));
}
