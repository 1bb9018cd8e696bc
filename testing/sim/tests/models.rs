//! The models, at sizes that take seconds. The `stillpoint-sim` command runs larger ones.

use std::thread::available_parallelism;

use stillpoint_runstate::RECEIPT_WINDOW;
use stillpoint_sim::model::authority::Caller::{self, *};
use stillpoint_sim::model::{Findings, authority, disks, explore, fencing, handoff, takeover};

fn threads() -> usize {
    available_parallelism().map_or(1, |cores| cores.get().min(4))
}

fn assert_clean(findings: Findings) {
    println!("{findings}");
    assert!(findings.failures.is_empty());
}

fn check_authority(callers: [Caller; 2], crashes: u8) {
    let (callers, window) = (callers.into(), RECEIPT_WINDOW);
    let bounds = authority::Bounds { callers, reboots: 1, crashes, repeats: 1, window };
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
fn authority_with_a_sleeper_and_a_pause_that_is_run_again() {
    check_authority([Sleeper, Rerunner], 0);
}

#[test]
fn authority_that_keeps_one_receipt_whole() {
    for callers in [vec![Sleeper, Lessee], vec![Operator, Rerunner]] {
        let bounds = authority::Bounds { callers, reboots: 1, crashes: 0, repeats: 1, window: 1 };
        assert_clean(explore(bounds, threads()));
    }
}

#[test]
fn authority_with_shutdowns_starts_and_a_late_press() {
    assert_clean(explore(stillpoint_sim::model::power::Bounds { commands: 3 }, threads()));
}

fn check_handoff(change: impl FnOnce(&mut handoff::Bounds)) {
    let mut bounds = handoff::Bounds { attempts: 1, faults: 1, ..Default::default() };
    change(&mut bounds);
    assert_clean(explore(bounds, threads()));
}

#[test]
fn handoff_with_two_faults() {
    check_handoff(|it| it.faults = 2);
}

#[test]
fn handoff_with_a_fault_and_the_ledgers_record() {
    check_handoff(|it| it.ledger = true);
}

#[test]
fn handoff_with_a_ledger_that_loses_writes() {
    check_handoff(|it| (it.faults, it.ledger, it.ledger_faults) = (0, true, 1));
}

#[test]
fn handoff_with_leases_a_deletion_and_a_fault() {
    check_handoff(|it| it.commands = 2);
}

#[test]
fn handoff_with_a_late_seal_and_two_faults() {
    check_handoff(|it| (it.reopenings, it.faults) = (1, 2));
}

#[test]
fn handoff_with_a_late_seal_and_the_ledgers_record() {
    check_handoff(|it| (it.reopenings, it.faults, it.ledger) = (1, 0, true));
}

#[test]
fn handoff_twice() {
    check_handoff(|it| (it.attempts, it.faults) = (2, 0));
}

#[test]
fn handoff_of_a_guest_of_the_released_build() {
    check_handoff(|it| (it.released, it.ledger) = (true, true));
}

fn check_disks(change: impl FnOnce(&mut disks::Bounds)) {
    let mut bounds = disks::Bounds { hosts: 2, attempts: 1, faults: 1, ..Default::default() };
    change(&mut bounds);
    assert_clean(explore(bounds, threads()));
}

#[test]
fn disks_with_two_faults() {
    check_disks(|it| it.faults = 2);
}

#[test]
fn disks_with_a_fault_and_a_retry_or_a_move_back() {
    check_disks(|it| it.attempts = 2);
}

#[test]
fn disks_with_a_fault_and_a_late_seal() {
    check_disks(|it| it.reopenings = 1);
}

#[test]
fn disks_beside_namesakes() {
    check_disks(|it| it.namesakes = true);
}

#[test]
fn disks_in_three_attempts() {
    check_disks(|it| (it.attempts, it.faults) = (3, 0));
}

#[test]
fn disks_on_three_hosts() {
    check_disks(|it| (it.hosts, it.attempts, it.faults) = (3, 2, 0));
}

#[test]
fn disks_with_two_rollbacks_and_a_lost_ledger() {
    check_disks(|it| (it.rollbacks, it.ledger_faults) = (2, 1));
}

#[test]
fn disks_with_a_rollback_and_a_lost_ledger_that_excuses_every_host() {
    check_disks(|it| (it.rollbacks, it.ledger_faults, it.carriers) = (1, 1, true));
}

fn check_fencing(change: impl FnOnce(&mut fencing::Bounds)) {
    let mut bounds = fencing::Bounds { hosts: 2, calls: 1, restarts: 1, ..Default::default() };
    change(&mut bounds);
    assert_clean(explore(bounds, threads()));
}

#[test]
fn fencing_by_two_controllers_at_once() {
    check_fencing(|it| it.calls = 2);
}

#[test]
fn fencing_with_a_fault_and_two_restarts() {
    check_fencing(|it| (it.restarts, it.faults) = (2, 1));
}

#[test]
fn fencing_rules_for_two_restarts_and_a_ledger_that_forgets() {
    check_fencing(|it| (it.calls, it.restarts, it.faults, it.ledger_faults) = (0, 2, 1, 1));
}

#[test]
fn fencing_with_a_fault_and_a_ledger_that_forgets() {
    check_fencing(|it| (it.faults, it.ledger_faults) = (1, 1));
}

#[test]
fn fencing_rules_for_saved_memory_and_a_ledger_that_forgets() {
    check_fencing(|it| {
        (it.saved, it.calls, it.restarts, it.faults, it.ledger_faults) = (true, 0, 2, 1, 1);
    });
}

#[test]
fn fencing_of_either_end_of_a_move() {
    check_fencing(|it| it.moves = true);
}

#[test]
fn fencing_rules_for_a_restart_after_a_move_with_two_faults() {
    check_fencing(|it| (it.calls, it.moves, it.faults) = (0, true, 2));
}

#[test]
fn fencing_rules_for_a_move_that_the_ledger_forgets() {
    check_fencing(|it| (it.calls, it.moves, it.faults, it.ledger_faults) = (0, true, 1, 1));
}

#[test]
fn fencing_that_the_owners_forbid() {
    check_fencing(|it| (it.forbidden, it.faults) = (true, 1));
}

#[test]
fn takeover_and_return_with_three_faults_and_three_commands() {
    assert_clean(explore(takeover::Bounds { faults: 3, commands: 3, planted: None }, threads()));
}

#[test]
fn takeover_in_a_wrong_order_breaks_a_rule() {
    for planted in <takeover::Planted as clap::ValueEnum>::value_variants() {
        let bounds = takeover::Bounds { faults: 2, commands: 2, planted: Some(*planted) };
        let findings = explore(bounds, threads());
        assert!(findings.failures.iter().any(|it| it.starts_with("broken")), "{planted:?}");
    }
}
