//! Outcomes that the record owes, or must not give, after several faults.

use stillpoint_handoff::Side::{Destination, Source};
use stillpoint_handoff::{Decision, Incarnation, Mark, Side, Word};

const NOW: Incarnation = Incarnation(1);

/// Whether a cleared move has an outcome at its deadline, or a host to ask for one.
fn can_end(words: &[(Side, Word)]) -> bool {
    let mut decision = Decision::pending(NOW);
    assert!(decision.clear(NOW));
    decision.call_off(NOW);
    words.iter().for_each(|(side, word)| decision.hear(*side, *word));
    decision.expire();
    decision.verdict().is_some() || Side::BOTH.iter().any(|side| decision.may_appoint(*side, NOW))
}

// Known issue: hung-destination-holds-outcome.
#[test]
#[should_panic(expected = "both hosts answer, and no outcome comes")]
fn a_move_ends_though_its_source_died_sealed_and_its_destinations_process_hangs() {
    let hung = (Destination, Mark::Open.into());
    assert!(can_end(&[(Source, Mark::Frozen.into()), hung]));
    let dead = Word { died: true, finished: true, ..Mark::Frozen.into() };
    assert!(can_end(&[(Source, dead), hung]), "both hosts answer, and no outcome comes");
}

// Known issue: hung-recalled-source-holds-outcome.
#[test]
#[should_panic(expected = "the source answers, and no outcome comes")]
fn a_move_ends_though_its_destination_is_silent_and_its_recalled_sources_process_hangs() {
    assert!(can_end(&[(Source, Mark::Given.into())]));
    assert!(
        can_end(&[(Source, Mark::Recalled.into())]),
        "the source answers, and no outcome comes"
    );
}

// Known issue: old-disk-aborts-forgotten-move.
#[test]
#[should_panic(expected = "it may have been committed")]
fn a_move_that_an_old_disk_shows_uncleared_gets_no_outcome_once_both_hosts_lost_their_marks() {
    let mut decision = Decision::pending(Incarnation(0));
    decision.call_off(NOW);
    for side in Side::BOTH {
        decision.hear(side, Word { finished: true, ..Mark::NoTrace.into() });
    }
    assert_eq!(decision.verdict(), None);
    decision.close(true);
    assert_eq!(decision.verdict(), None, "it may have been committed");
}
