//! A slice of the simulator's campaign.

use std::{iter, thread};

use stillpoint_sim::simulator::{
    run_cuts, run_devices, run_disks, run_fenced, run_mixed_cuts, run_night, run_partial_cuts,
    run_seed, run_seeds,
};

fn threads() -> usize {
    thread::available_parallelism().map_or(1, |cores| cores.get().min(8))
}

#[test]
fn no_seed_breaks_a_promise_and_the_rare_cases_are_reached() {
    let campaign = run_seeds(run_seed, 0..1000, threads(), 1);
    assert!(campaign.failures.is_empty(), "{campaign}");
    for case in [
        "drain: a job patches a host",
        "drain: done",
        "guest: Unseal is accepted",
        "guest: a pause is withdrawn",
        "guest: a sealed copy is salvaged",
        "guest: it is throttled",
        "handoff: question is answered given",
        "host: a daemon refuses to start",
        "ledger: a restart shows a write that had failed",
        "ledger: a write meets a new incarnation",
        "network: a connection waits behind a lost message",
        "network: a stream is reset inside a frame",
        "recovery: it loses later writes",
        "recovery: it loses no write",
        "refusal: SwitchingOver",
        "step: a fault at Committed",
        "token: a revoked one is shown",
    ] {
        assert!(campaign.marks.contains_key(case), "no seed reached {case:?}");
    }

    // About one seed in 350 reaches each of these, so the campaign goes on until one has.
    let mut rarest =
        vec!["recovery: it keeps a durable stop", "handoff: exchange is answered renounced"];
    let later = (1000..3000).step_by(100).map(|it| run_seeds(run_seed, it..it + 100, threads(), 1));
    let is_reached = iter::once(campaign).chain(later).any(|campaign| {
        assert!(campaign.failures.is_empty(), "{campaign}");
        rarest.retain(|case| !campaign.marks.contains_key(*case));
        rarest.is_empty()
    });
    assert!(is_reached, "no seed reached {rarest:?}");
}

#[test]
fn no_seed_loses_a_write_of_a_guest_with_devices() {
    let campaign = run_seeds(run_devices, 0..200, threads(), 1);
    assert!(campaign.failures.is_empty(), "{campaign}");
    for case in [
        "devices: a comparison finds a missed write",
        "devices: a disk fills a page after its scan",
        "devices: a source is compared after the handoff",
        "devices: a wait for the disk outlasts a round",
    ] {
        assert!(campaign.marks.contains_key(case), "no seed reached {case:?}");
    }
}

#[test]
fn no_seeds_rollout_breaks_a_limit_a_rule_or_a_promise() {
    let campaign = run_seeds(run_night, 0..200, threads(), 1);
    assert!(campaign.failures.is_empty(), "{campaign}");
    for case in [
        "rollout: a host is asked for while it is over its budget of failures",
        "rollout: a host is asked for while it is paused",
        "rollout: a check says false",
        "rollout: a host is skipped",
        "rollout: a host is tried again",
        "rollout: a host never returns",
        "rollout: its canaries soak",
        "rollout: there are 2 at once",
        "rollout: a runner dies",
        "rollout: it is Done",
        "rollout: it is Halted",
        "stay: a rollout shuts a guest down",
        "stay: a rollout starts a guest again",
        "notice: it has run, and the guest is moved",
    ] {
        assert!(campaign.marks.contains_key(case), "no seed reached {case:?}");
    }
}

#[test]
fn no_seeds_fence_or_restart_breaks_a_promise() {
    let campaign = run_seeds(run_fenced, 0..200, threads(), 1);
    assert!(campaign.failures.is_empty(), "{campaign}");
    for case in [
        "switch: it says off",
        "recovery: it keeps a durable stop",
        "restart: an old request is repeated",
        "restart: the history is judged across it",
    ] {
        assert!(campaign.marks.contains_key(case), "no seed reached {case:?}");
    }
}

#[test]
fn no_seeds_cut_of_a_hosts_power_breaks_a_promise() {
    let campaign = run_seeds(run_cuts, 0..200, threads(), 1);
    assert!(campaign.failures.is_empty(), "{campaign}");
    for case in ["switch: it says off", "switch: it cuts at once", "switch: it cuts late"] {
        assert!(campaign.marks.contains_key(case), "no seed reached {case:?}");
    }
}

#[test]
fn no_seed_cuts_a_host_that_a_partial_partition_leaves_a_sign_of_life() {
    let campaign = run_seeds(run_partial_cuts, 0..50, threads(), 1);
    assert!(campaign.failures.is_empty(), "{campaign}");
    assert!(campaign.marks.contains_key("switch: it cuts at once"));
}

#[test]
fn no_seed_with_mixed_faults_cuts_a_host_that_shows_a_sign_of_life() {
    let campaign = run_seeds(run_mixed_cuts, 0..50, threads(), 1);
    assert!(campaign.failures.is_empty(), "{campaign}");
    assert!(campaign.marks.contains_key("switch: it cuts at once"));
}

#[test]
fn no_seed_loses_a_write_to_a_local_disk_or_leaves_a_file() {
    let campaign = run_seeds(run_disks, 0..1000, threads(), 1);
    assert!(campaign.failures.is_empty(), "{campaign}");
    for case in [
        "local disks: a folder reads empty",
        "local disks: a host with a lost VM's only copy is drained",
        "local disks: a power cut undoes a step",
        "local disks: saved memory goes on",
    ] {
        assert!(campaign.marks.contains_key(case), "no seed reached {case:?}");
    }
}

#[test]
fn a_restart_counts_on_from_the_last_loss_that_any_host_carries() {
    let campaign = run_seeds(run_fenced, 90_001_081..90_001_082, 1, 1);
    assert!(campaign.failures.is_empty(), "{campaign}");
}

#[test]
fn a_guest_that_was_replaced_twice_does_not_return_with_a_lost_ledger() {
    let campaign = run_seeds(run_disks, 90_002_971..90_002_972, 1, 1);
    assert!(campaign.failures.is_empty(), "{campaign}");
}

#[test]
fn a_rollout_that_returns_to_an_empty_ledger_is_not_ended_as_a_drain() {
    let campaign = run_seeds(run_night, 91_007_473..91_007_474, 1, 1);
    assert!(campaign.failures.is_empty(), "{campaign}");
}

#[test]
fn a_vm_that_stays_comes_back_although_a_neighbour_has_rebooted_in_doubt_of_it() {
    let campaign = run_seeds(run_night, 73_007_424..73_007_425, 1, 1);
    assert!(campaign.failures.is_empty(), "{campaign}");
}

#[test]
fn a_repeated_skip_takes_effect_if_the_ledger_has_lost_the_first() {
    let campaign = run_seeds(run_night, 73_007_980..73_007_981, 1, 1);
    assert!(campaign.failures.is_empty(), "{campaign}");
}

/// See `journal/bugs/rollout-seeds-with-vms-that-stay.md`.
#[test]
fn a_soak_gives_notice_to_the_only_host_that_has_guests_for_its_canary() {
    let campaign = run_seeds(run_night, 94_008_169..94_008_170, 1, 1);
    assert!(campaign.failures.is_empty(), "{campaign}");
}

/// See `journal/bugs/rollout-seeds-with-vms-that-stay.md`.
#[test]
fn a_rollout_that_has_only_canaries_is_blocked_by_a_vm_that_has_not_come_back() {
    let campaign = run_seeds(run_night, 94_019_814..94_019_815, 1, 1);
    assert!(campaign.failures.is_empty(), "{campaign}");
}

#[test]
fn a_seed_replays_exactly_on_any_thread_with_or_without_a_trace() {
    for seed in 0..25 {
        let first = run_seed(seed, true);
        let second = thread::spawn(move || run_seed(seed, true)).join().unwrap();
        let difference = first.trace.iter().zip(&second.trace).find(|(one, other)| one != other);
        assert_eq!(difference, None, "seed {seed}");
        assert_eq!(first.trace.len(), second.trace.len(), "seed {seed}");
        assert_eq!(first.marks, run_seed(seed, false).marks, "seed {seed}");
    }
}
