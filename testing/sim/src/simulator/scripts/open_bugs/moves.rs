//! Moves and restarts that wait too long, and last copies that are lost.

use super::*;

#[test]
#[should_panic(expected = "a copy that never ran is used up")]
fn a_last_copy_outlives_a_recovery_whose_guest_dies_before_its_first_step() {
    play(|scene| async move {
        scene.lose_in_a_move().await;
        scene.record(A, Harm::HostDisturbed, ms(30_000));
        scene.node(A).disk.lags.lock().1 = ms(700);
        let kill = async {
            scene.until_copy(A, |_| true).await;
            sleep(ms(100)).await;
            scene.process().freeze();
            sleep(ms(3000)).await;
            assert!(!scene.process().peek(runs));
            scene.fault(Kind::KillGuest, A, ms(0)).await;
        };
        drop(tokio::join!(biased; scene.recover_on(A), kill));
        *scene.node(A).disk.lags.lock() = Default::default();
        sleep(ms(20_000)).await;
        scene.recover_on(A).await.expect("a copy that never ran is used up");
        scene.fleet.truth.acknowledge_recovery(scene.client.guest);
    });
}

#[test]
fn a_move_whose_source_dies_after_a_lifted_seal_does_not_say_lost_beside_a_saved_copy() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Verified, move_to(B)).await;
        scene.until_copy(A, runs).await;
        scene.fault(Kind::KillHost, A, ms(500)).await;
        scene.fault(Kind::KillGuest, A, ms(0)).await;
        sleep(ms(3000)).await;
        drop(reached);
        let (_, landed) = scene.end_of(&id).await;
        sleep(ms(5000)).await;
        let is_saved = scene.client.show().await.unwrap().rescued.is_some();
        assert!(landed != Landed::Lost || !is_saved, "it says lost, although a copy is saved");
    });
}

#[test]
#[should_panic(expected = "the silent source blocks the destination's drain")]
fn the_destination_of_a_source_that_falls_silent_after_its_last_pages_is_drained() {
    play(|scene| async move {
        let order = NewMigration { deadline: Some(Span(ms(3000))), ..unhurried(B) };
        let (_, _reached) = scene.hold_at(Step::Sealed, order).await;
        scene.fault(Kind::PowerOff, A, ms(90_000)).await;
        let id = scene.begin_to_drain(B).await;
        sleep(ms(60_000)).await;
        let state = scene.api().drain(&id).await.unwrap().state;
        assert!(state == DrainState::Done, "the silent source blocks the destination's drain");
    });
}

#[test]
#[should_panic(expected = "the restart waits although the locks have gone")]
fn a_guest_restarts_soon_after_a_dead_hosts_locks_have_gone() {
    play(|scene| async move {
        let change = GuestChange { restart: Some(Some(Restart::OnFailure)), ..Default::default() };
        scene.api().change_guest("g", change).await.unwrap();
        sleep(ms(5000)).await;
        let lock_out = |is_locked| {
            let hosts = scene.fleet.hosts.iter();
            hosts.for_each(|it| it.computer.is_locked_out.store(is_locked, Relaxed));
        };
        lock_out(true);
        scene.fault(Kind::KillGuest, A, ms(0)).await;
        sleep(ms(600_000)).await;
        lock_out(false);
        sleep(ms(60_000)).await;
        let is_back = scene.fleet.hosts.iter().any(|it| !it.computer.processes().is_empty());
        assert!(is_back, "the restart waits although the locks have gone");
    });
}
