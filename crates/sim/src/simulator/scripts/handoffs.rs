//! Faults in the switch-over.

use stillpoint_runstate::Command;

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

#[test]
fn a_shut_out_outlives_a_daemon_whose_disk_is_full_and_a_ledger_that_restarts() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Verified, move_to(B)).await;
        let copy = scene.node(B).computer.processes().remove(0);
        // The restarted controller has the copy shut out, and never hears that it was.
        scene.node(B).disk.troubles.full.fetch_add(1, Relaxed);
        scene.fault(Kind::KillController, CONTROLLER, ms(100)).await;
        scene.until_copy(B, |copy| copy.state().shut_out.is_some()).await;
        drop(reached);
        scene.fault(Kind::KillController, CONTROLLER, ms(4000)).await;
        sleep(ms(3000)).await;
        assert!(!copy.gone.is_cancelled());
        scene.fault(Kind::KillHost, B, ms(100)).await;
        sleep(ms(3000)).await;
        scene.node(B).disk.troubles.full.fetch_sub(1, Relaxed);
        scene.until_copy(A, runs).await;
        assert_eq!(scene.outcome_of(&id).await, Outcome::Aborted);
    });
}

/// The exception to P5. The source sees exactly the same whether the guest ran or not.
#[test]
fn a_source_that_cannot_know_whether_the_guest_ran_saves_it_and_says_where() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Sealed, move_to(B)).await;
        scene.fault(Kind::PowerOff, B, ms(1000)).await;
        scene.fault(Kind::KillController, CONTROLLER, ms(1000)).await;
        drop(reached);
        scene.outcome_of(&id).await;
        sleep(ms(5000)).await;
        assert_eq!(scene.client.show().await.unwrap().state, GuestState::Lost);
        let list =
            |api: Arc<dyn FleetService>| async move { api.snapshots(Filter::default()).await };
        let saved = scene.operator.ask("snapshots", list).await.unwrap().items.remove(0);
        let (migrations, _) = scene.operator.watch().await.unwrap();
        assert!(migrations[0].reason.as_ref().unwrap().contains(&saved.id), "{migrations:?}");
    });
}

#[test]
fn a_source_that_is_cut_off_under_its_hold_does_not_seal_even_with_no_page_to_send() {
    play(|scene| async move {
        let pause = Command::Pause { ttl: Some(ms(2000)), holder: "client".into() };
        scene.client.command("pause", pause).await.unwrap();
        let (id, reached) = scene.hold_at(Step::FinalPause, move_to(B)).await;
        scene.cut(Some(A), None, ms(10_000)).await;
        drop(reached);
        assert!(scene.until_copy(A, runs).await < ms(2000));
        assert_eq!(scene.outcome_of(&id).await, Outcome::Aborted);
    });
}

#[test]
fn a_destination_that_reboots_before_it_has_heard_of_the_move_aborts_it() {
    play(|scene| async move {
        scene.fleet.wires.lose_next("prepare");
        let (id, began) = (scene.start(move_to(B)).await, Instant::now());
        scene.fault(Kind::PowerOff, B, ms(10)).await;
        assert_eq!(scene.outcome_of(&id).await, Outcome::Aborted);
        assert!(began.elapsed() < ms(2000));
    });
}

#[test]
fn a_source_does_not_seal_after_its_only_controller_has_died() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::FinalPause, move_to(B)).await;
        scene.fault(Kind::KillController, CONTROLLER, ms(2000)).await;
        drop(reached);
        assert!(scene.until_copy(A, runs).await < ms(100));
        scene.fault(Kind::PowerOff, B, ms(30_000)).await;
        assert_eq!(scene.outcome_of(&id).await, Outcome::Aborted);
    });
}
