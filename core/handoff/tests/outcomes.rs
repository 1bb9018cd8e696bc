//! Outcomes that the record owes, or must not give, after several faults.

use stillpoint_handoff::Side::{Destination, Source};
use stillpoint_handoff::Verdict::{Aborted, Committed};
use stillpoint_handoff::part::{Action, Condition, Part};
use stillpoint_handoff::{Decision, Incarnation, Mark, Side, Word};

const NOW: Incarnation = Incarnation(1);

/// A cleared move that has been called off.
fn heard(words: &[(Side, Word)]) -> Decision {
    let mut decision = Decision::pending(NOW);
    assert!(decision.clear(NOW));
    decision.call_off(NOW);
    words.iter().for_each(|(side, word)| decision.hear(*side, *word));
    decision
}

/// Whether it has an outcome at its deadline, or a host to ask for one.
fn can_end(words: &[(Side, Word)]) -> bool {
    let mut decision = heard(words);
    decision.expire();
    decision.verdict().is_some() || Side::BOTH.iter().any(|side| decision.may_appoint(*side, NOW))
}

/// It may wake and run, or die unverified.
#[test]
fn the_outcome_waits_for_a_hung_destination_whose_source_died_sealed() {
    let hung = (Destination, Mark::Open.into());
    assert!(can_end(&[(Source, Mark::Frozen.into()), hung]));
    let dead = Word { died: true, finished: true, ..Mark::Frozen.into() };
    assert!(!can_end(&[(Source, dead), hung]));
    for (next, verdict) in [(Mark::Ran, Committed), (Mark::Dropped, Aborted)] {
        let decision = heard(&[(Source, dead), hung, (Destination, next.into())]);
        assert_eq!(decision.verdict(), Some(verdict));
    }
}

/// It may wake and run, or die and leave the guest to its destination.
#[test]
fn the_outcome_waits_for_a_hung_source_that_takes_its_guest_back() {
    assert!(can_end(&[(Source, Mark::Given.into())]));
    let hung = (Source, Mark::Recalled.into());
    assert!(!can_end(&[hung]));
    for (side, next, verdict) in
        [(Source, Mark::Kept, Aborted), (Destination, Mark::Ran, Committed)]
    {
        assert_eq!(heard(&[hung, (side, next.into())]).verdict(), Some(verdict));
    }
}

#[test]
fn a_later_incarnation_takes_a_pledge_only_from_a_destination_that_has_not_said_ready() {
    let later = Incarnation(2);
    assert!(heard(&[(Destination, Mark::Open.into())]).may_appoint(Destination, later));
    assert!(!heard(&[(Destination, Mark::Renounced.into())]).may_appoint(Destination, later));
    assert!(!heard(&[(Source, Mark::Open.into())]).may_appoint(Source, later));
}

#[test]
fn only_a_pledged_copy_whose_other_never_ran_is_recovered_unasked() {
    let saved = |side| (side, Word::from(Mark::Saved).with_pledge(side));
    let died = |mark: Mark| Word { died: true, finished: true, ..mark.into() };
    for (words, side) in [
        ([saved(Source), (Destination, Mark::Dropped.into())], Some(Source)),
        ([saved(Source), (Destination, died(Mark::Ran))], None),
        ([saved(Source), (Destination, died(Mark::Renounced))], None),
        ([saved(Source), (Destination, Mark::NoTrace.into())], None),
        ([saved(Destination), (Source, died(Mark::Given))], Some(Destination)),
        ([saved(Destination), (Source, died(Mark::Kept))], None),
        ([(Destination, Mark::Saved.into()), (Source, died(Mark::Given))], None),
    ] {
        assert_eq!(heard(&words).saved_for_pledge(), side, "{words:?}");
    }
}

#[test]
fn a_source_that_has_finished_sealed_has_died_though_it_does_not_say_so() {
    let finished = Word { finished: true, ..Mark::Recalled.into() };
    let mut destination = Part::new(Destination);
    destination.hear(finished);
    let next = destination.next(Condition::Verified, Mark::Renounced, Default::default());
    assert_eq!(next, Action::Mark(Mark::Revived));
    let saved = (Destination, Word::from(Mark::Saved).with_pledge(Destination));
    assert_eq!(heard(&[(Source, finished), saved]).saved_for_pledge(), Some(Destination));
}

#[test]
fn a_move_that_an_old_disk_shows_uncleared_gets_no_outcome_once_both_hosts_lost_their_marks() {
    let mut decision = Decision::pending(Incarnation(0));
    decision.call_off(NOW);
    for side in Side::BOTH {
        decision.hear(side, Word { finished: true, ..Mark::NoTrace.into() });
    }
    assert_eq!(decision.verdict(), None);
    decision.close(true, NOW);
    assert_eq!(decision.verdict(), None, "it may have been committed");
}

#[test]
fn a_move_is_not_called_aborted_if_its_destination_may_have_revived_the_guest_and_lost_power() {
    let dead = Word { died: true, finished: true, ..Mark::Frozen.into() };
    let mut destination = Part::new(Destination);
    destination.hear(dead);
    assert!(destination.needs_witness(Mark::Revived));

    let (dead, gone) = ((Source, dead), (Destination, Mark::NoTrace.into()));
    let mut told_by_source = heard(&[dead, gone]);
    told_by_source.hear_of_revival();
    for (mut decision, verdict) in [
        (heard(&[dead, (Destination, Mark::Revived.into()), gone]), Committed),
        (told_by_source, Committed),
        (heard(&[dead, gone]), Aborted),
    ] {
        decision.close(true, NOW);
        assert_eq!(decision.verdict(), Some(verdict));
    }
}
