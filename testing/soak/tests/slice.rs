//! A short slice of `stillpoint soak`.

use stillpoint_soak::{Args, soak};

#[test]
fn contended_pauses_neither_hang_nor_let_a_vcpu_step() {
    let report = soak(&Args { operations: 600_000, guests: Some(2), seed: 1 }, |_| {});
    assert_eq!(report.failure, None);
    let tally = report.tally;
    assert!(report.operations >= 600_000 && tally.pauses == tally.resumes, "{report}");
    let reached = [
        tally.stops_that_found_a_vcpu_executing,
        tally.holds_left_to_lapse,
        tally.suspensions,
        tally.snapshots,
        tally.migration_holds,
        tally.resets,
        tally.stale_calls_refused,
    ];
    assert!(reached.iter().all(|count| *count > 0), "{report}");
}
