//! What a handoff still cannot do. Each test fails for as long as that is so.

use super::*;

/// See journal/limit-recovery.md.
#[test]
#[should_panic(expected = "its later writes are gone")]
fn a_recovery_has_what_the_guest_did_on_a_destination_that_lost_power_unheard() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Committed, move_to(B)).await;
        scene.cut(Some(B), None, ms(3000)).await;
        drop(reached);
        scene.until_copy(B, runs).await;
        sleep(ms(1000)).await;
        let Ok(GuestReply::Guest(seen)) = scene.call(B, GuestCall::Show).await else { panic!() };
        scene.fault(Kind::PowerOff, B, ms(3000)).await;
        assert_eq!(scene.end_of(&id).await.1, Landed::Saved);
        sleep(ms(3000)).await;
        let back = scene.recover_on(A).await.unwrap();
        assert!(back.steps >= seen.steps, "its later writes are gone");
    });
}

/// See journal/limit-late-outcomes.md.
#[test]
#[should_panic(expected = "its outcome has waited for a host")]
fn a_cleared_move_ends_in_time_although_both_hosts_fall_silent() {
    play(|scene| async move {
        let order = NewMigration { deadline: Some(Span(ms(3000))), ..move_to(B) };
        let (id, reached) = scene.hold_at(Step::Given, order).await;
        for host in [A, B] {
            scene.cut_off(host, ms(10_000)).await;
        }
        drop(reached);
        let ended = tokio::time::timeout(ms(4000), scene.outcome_of(&id)).await;
        ended.expect("its outcome has waited for a host");
    });
}

/// See journal/limit-late-outcomes.md.
#[test]
#[should_panic(expected = "the guest stays stopped")]
fn a_guest_goes_on_although_go_is_lost_in_a_cut() {
    play(|scene| async move {
        let (_, reached) = scene.hold_at(Step::Given, move_to(B)).await;
        scene.cut_off(B, ms(20_000)).await;
        drop(reached);
        sleep(ms(15_000)).await;
        let mut copies = [A, B].into_iter().flat_map(|it| scene.node(it).computer.processes());
        assert!(copies.any(|it| it.inspect(runs)), "the guest stays stopped");
    });
}

/// See journal/bugs/paused-guest-overruns-a-blackout-that-it-does-not-have.md.
#[test]
#[should_panic(expected = "a guest that does not run has overrun")]
fn a_suspended_guest_moves_although_its_final_pause_is_slow() {
    play(|scene| async move {
        let suspend = CommandCall::new("suspend", stillpoint_runstate::Command::Suspend);
        scene.call(A, GuestCall::Command(suspend)).await.unwrap();
        let order = NewMigration { max_blackout: Some(Span(ms(300))), ..move_to(B) };
        let (id, reached) = scene.hold_at(Step::Sealed, order).await;
        sleep(ms(400)).await;
        drop(reached);
        let outcome = scene.outcome_of(&id).await;
        assert_eq!(outcome, Outcome::Committed, "a guest that does not run has overrun");
    });
}
