//! Faults in the switch-over.

use super::*;

#[test]
fn a_destination_that_goes_deaf_when_verified_gives_the_guest_back() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Verified, move_to(B)).await;
        scene.cut(None, Some(B), ms(8000)).await;
        drop(reached);
        assert!(scene.until_copy(A, runs).await < ms(1000));
        assert_eq!(scene.outcome_of(&id).await, Outcome::Aborted);
    });
}

#[test]
fn a_destination_that_falls_silent_with_the_grant_keeps_the_guest() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Committed, move_to(B)).await;
        scene.cut(Some(B), None, ms(8000)).await;
        drop(reached);
        let began = Instant::now();
        assert_eq!(scene.outcome_of(&id).await, Outcome::Committed);
        assert!(began.elapsed() < ms(2000));
        assert!(scene.until_copy(B, runs).await.is_zero());
    });
}

#[test]
fn a_final_pause_that_overruns_is_lifted_and_tried_again() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::FinalPause, move_to(B)).await;
        scene.fault(Kind::FreezeDaemon, B, ms(600)).await;
        drop(reached);
        assert!(scene.until_copy(A, runs).await <= DEFAULT_MAX_BLACKOUT);
        assert_eq!(scene.outcome_of(&id).await, Outcome::Committed);
    });
}

#[test]
fn a_move_that_ran_is_not_called_aborted_when_all_three_machines_lose_power() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Committed, move_to(B)).await;
        scene.fault(Kind::KillController, CONTROLLER, ms(500)).await;
        drop(reached);
        scene.until_copy(B, |copy| runs(copy) && copy.state().generation == 1).await;
        sleep(ms(50)).await;
        for host in [A, B] {
            scene.fault(Kind::PowerOff, host, ms(500)).await;
        }
        assert_eq!(scene.outcome_of(&id).await, Outcome::Committed);
    });
}
