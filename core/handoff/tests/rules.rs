//! The handoff's rules, one at a time. The model in `stillpoint-sim` checks them together.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::time::Duration;

use stillpoint_handoff::Mark::*;
use stillpoint_handoff::Side::{Destination, Source};
use stillpoint_handoff::Verdict::{Aborted, Committed};
use stillpoint_handoff::part::{Action, Condition, PATIENCE, Part};
use stillpoint_handoff::{
    AttemptId, Decision, Incarnation, Landing, Mark, MarkCell, Marker, Side, Word,
};
use stillpoint_runstate::Order;

const NOW: Incarnation = Incarnation(1);
const ATTEMPT: AttemptId = AttemptId(1);
const START: Duration = Duration::ZERO;

fn died(mark: Mark) -> Word {
    Word { died: true, finished: true, ..mark.into() }
}

fn finished(mark: Mark) -> Word {
    Word { finished: true, ..mark.into() }
}

fn next(side: Side, mark: Mark, heard: impl Into<Word>) -> Action {
    let mut part = Part::new(side);
    part.hear(heard.into());
    part.next(Condition::Engaged, mark, START)
}

fn cleared() -> Decision {
    let mut decision = Decision::pending(NOW);
    assert!(decision.clear(NOW));
    decision
}

struct Cell(AtomicU32);

impl MarkCell for Cell {
    fn get(&self) -> Mark {
        Mark::from_number(self.0.load(SeqCst)).unwrap()
    }

    fn replace(&self, old: Mark, new: Mark) -> bool {
        self.0.compare_exchange(old as u32, new as u32, SeqCst, SeqCst).is_ok()
    }
}

/// The mark after the order, if the process may carry it out.
fn permitted(mark: Mark, order: Order) -> Option<Mark> {
    let cell = Arc::new(Cell((mark as u32).into()));
    Marker::new(ATTEMPT, cell.clone()).permit(&order).ok().map(|()| cell.get())
}

#[test]
fn a_source_gives_only_to_a_ready_destination_and_only_in_time() {
    assert_eq!(next(Source, Frozen, Open), Action::Wait(None));
    assert_eq!(next(Source, Frozen, Ready), Action::Mark(Given));
    let mut part = Part::new(Source);
    part.give_by(PATIENCE);
    part.hear(Ready.into());
    assert_eq!(part.next(Condition::Engaged, Frozen, PATIENCE), Action::Mark(Recalled));
}

#[test]
fn only_the_destination_gives_a_guest_back() {
    let mut part = Part::new(Source);
    part.give_by(START);
    part.call_off();
    assert_eq!(part.next(Condition::Engaged, Given, PATIENCE), Action::Wait(None));
    assert_eq!(permitted(Given, Order::Unseal(ATTEMPT)), None);
    assert_eq!(next(Source, Given, Renounced), Action::Mark(Recalled));
    assert_eq!(next(Source, Given, Dropped), Action::Mark(Recalled));
    assert_eq!(permitted(Recalled, Order::Unseal(ATTEMPT)), Some(Kept));
}

#[test]
fn a_destination_that_was_told_to_go_does_not_renounce_to_a_daemon_that_is_down() {
    let late = |heard: Mark, then: fn(&mut Part)| {
        let mut part = Part::new(Destination);
        part.hear(heard.into());
        part.next(Condition::Engaged, Ready, START);
        part.lose_peer();
        then(&mut part);
        part.next(Condition::Engaged, Ready, PATIENCE)
    };
    assert_eq!(late(Given, |_| {}), Action::Run(None));
    assert_eq!(late(Frozen, |_| {}), Action::Mark(Renounced));
    assert_eq!(late(Given, |part| part.hear(Given.into())), Action::Mark(Renounced));
    assert_eq!(late(Given, Part::call_off), Action::Mark(Renounced));
}

#[test]
fn a_destination_runs_on_go_until_it_renounces() {
    assert_eq!(next(Destination, Ready, Frozen), Action::Wait(Some(PATIENCE)));
    assert_eq!(next(Destination, Ready, Given), Action::Run(Some(PATIENCE)));
    assert_eq!(permitted(Ready, Order::Activate(ATTEMPT)), Some(Ran));
    assert_eq!(permitted(Ready, Order::Activate(AttemptId(2))), None);
    assert_eq!(next(Destination, Renounced, Given), Action::Wait(None));
    assert_eq!(permitted(Renounced, Order::Activate(ATTEMPT)), None);
}

#[test]
fn a_verified_copy_goes_on_if_the_source_died_stopped() {
    for stopped in [Frozen, Given, Recalled] {
        assert_eq!(next(Destination, Ready, died(stopped)), Action::Mark(Revived));
        assert_eq!(next(Destination, Renounced, died(stopped)), Action::Mark(Revived));
        assert_eq!(next(Destination, Open, died(stopped)), Action::Mark(Dropped));
    }
}

#[test]
fn a_whole_copy_ends_only_while_the_guest_lives_on_and_is_else_saved() {
    for (side, waiting, went_on, ended) in
        [(Source, Given, Ran, Left), (Destination, Renounced, Kept, Dropped)]
    {
        assert_eq!(next(side, waiting, finished(went_on)), Action::Mark(ended));
        for word in [died(went_on), Saved.into(), NoTrace.into()] {
            assert_eq!(next(side, waiting, word), Action::Save);
        }
    }
    assert_eq!(next(Source, Given, Ran), Action::Mark(Left));
}

#[test]
fn a_source_that_refuses_to_resume_is_told_again() {
    for mark in [Recalled, Kept] {
        assert_eq!(Part::new(Source).next(Condition::Broken, mark, START), Action::Resume);
    }
}

#[test]
fn a_controller_aborts_alone_only_what_cannot_have_been_cleared() {
    let mut open = Decision::pending(NOW);
    open.call_off(NOW);
    assert_eq!((open.verdict(), open.clear(NOW)), (Some(Aborted), false));
    for mut decision in [cleared(), Decision::pending(Incarnation(0)), Decision::rebuilt()] {
        decision.call_off(NOW);
        decision.expire();
        assert_eq!((decision.verdict(), decision.clear(NOW)), (None, false));
    }
}

#[test]
fn at_the_deadline_one_word_gives_an_outcome_only_if_nothing_can_overturn_it() {
    let pledged = |mark: Mark, side| Word::from(mark).with_pledge(side);
    for (side, word, verdict) in [
        (Source, Given.into(), None),
        (Source, pledged(Given, Source), Some(Committed)),
        (Source, died(Given), Some(Committed)),
        (Source, Recalled.into(), None),
        (Source, died(Frozen), None),
        (Destination, Renounced.into(), None),
        (Destination, pledged(Renounced, Destination), Some(Aborted)),
        (Destination, pledged(Open, Destination), Some(Aborted)),
        (Destination, Revived.into(), Some(Committed)),
    ] {
        let mut decision = cleared();
        decision.hear(side, word);
        assert!(word.pledged || decision.verdict().is_none(), "{word:?}");
        decision.expire();
        assert_eq!((decision.verdict(), decision.landed()), (verdict, None), "{word:?}");
    }
}

#[test]
fn only_one_host_is_asked_for_a_pledge_and_only_by_the_ledger_that_recorded_the_move() {
    let mut decision = cleared();
    decision.call_off(NOW);
    decision.hear(Source, Given.into());
    decision.hear(Destination, Renounced.into());
    assert!(!decision.may_appoint(Source, Incarnation(2)));
    Side::BOTH.into_iter().for_each(|side| decision.appoint(side, NOW));
    assert_eq!(Side::BOTH.map(|side| decision.awaits_pledge(side)), [true, false]);
}

#[test]
fn a_destination_of_the_last_release_takes_a_pledged_source_for_one_that_died_stopped() {
    let word = Word { pledged: false, ..Word::from(Given).with_pledge(Source) };
    assert_eq!(next(Destination, Renounced, word), Action::Mark(Revived));
}

#[test]
fn the_first_outcome_stands_and_the_landing_follows_the_marks() {
    let mut decision = Decision::pending(NOW);
    decision.call_off(NOW);
    decision.hear(Destination, Ran.into());
    assert_eq!(
        (decision.verdict(), decision.landed()),
        (Some(Aborted), Some(Landing::Destination))
    );
}

#[test]
fn two_hosts_without_a_trace_give_no_outcome() {
    let mut decision = cleared();
    Side::BOTH.into_iter().for_each(|side| decision.hear(side, NoTrace.into()));
    decision.expire();
    decision.close(true, NOW);
    assert_eq!((decision.verdict(), decision.landed()), (None, Some(Landing::Lost)));
}

#[test]
fn a_guest_is_not_called_lost_on_the_strength_of_a_missing_clearance() {
    let mut decision = Decision::pending(NOW);
    decision.call_off(NOW);
    decision.hear(Source, NoTrace.into());
    decision.close(true, NOW);
    assert_eq!(decision.landed(), None);
    decision.hear(Destination, Dropped.into());
    decision.close(true, NOW);
    assert_eq!(decision.landed(), Some(Landing::Lost));
}

#[test]
fn a_host_that_finds_only_the_file_of_an_overtaken_save_has_finished() {
    let file = finished(Saved);
    for mark in [Kept, Ran, Dropped] {
        assert_eq!(file.merged_with(Some(mark.into())), died(mark));
        assert_eq!(Word::from(mark).merged_with(Some(file)), died(mark));
    }
}

#[test]
fn a_destination_that_never_began_gives_an_outcome_but_no_leave_to_resume() {
    let mut decision = Decision::rebuilt();
    decision.never_began(Destination);
    assert_eq!(decision.verdict(), Some(Aborted));
    assert_eq!(next(Source, Given, decision.word(Destination).unwrap()), Action::Save);
}

/// A daemon marks `Kept` for a process of version 0.2 before that has gone on.
#[test]
fn a_whole_copy_outlasts_a_source_that_has_yet_to_confirm_that_it_keeps_the_guest() {
    assert_eq!(next(Destination, Renounced, Kept), Action::Wait(None));
}

#[test]
fn the_last_pages_are_kept_until_the_daemon_that_has_the_state_is_known_to_be_dead() {
    let mut part = Part::new(Destination);
    part.call_off();
    assert_eq!(part.next(Condition::Filled, Open, START), Action::Wait(None));
    part.lose_peer();
    assert_eq!(part.next(Condition::Filled, Open, START), Action::Mark(Dropped));
    part.hear(Word { died: true, ..Frozen.into() });
    part.lose_peer();
    assert_eq!(part.next(Condition::Filled, Open, START), Action::Wait(None));
}
