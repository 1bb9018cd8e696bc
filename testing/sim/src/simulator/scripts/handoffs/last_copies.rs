//! Two faults that leave one copy of a guest, which nothing but fresh evidence may end.

use super::*;

#[test]
fn the_state_of_a_source_that_died_sealed_outlasts_a_reset() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Sealed, unhurried(B)).await;
        scene.fault(Kind::KillGuest, A, ms(0)).await;
        scene.fault(Kind::ResetLinks, A, ms(0)).await;
        sleep(ms(10)).await;
        drop(reached);
        assert_eq!(scene.end_of(&id).await, (Some(Outcome::Committed), Landed::Destination));
    });
}

#[test]
fn the_state_of_a_source_that_died_sealed_outlasts_a_cut_and_the_deadline() {
    play(|scene| async move {
        let order = NewMigration { deadline: Some(Span(ms(3000))), ..move_to(B) };
        let (id, reached) = scene.hold_at(Step::Sealed, order).await;
        scene.fault(Kind::KillGuest, A, ms(0)).await;
        scene.cut_off(B, ms(12_000)).await;
        drop(reached);
        assert_eq!(scene.end_of(&id).await, (Some(Outcome::Committed), Landed::Destination));
    });
}

#[test]
fn a_call_off_does_not_end_the_pages_of_a_source_that_died_sealed() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Sealed, unhurried(B)).await;
        scene.fault(Kind::KillGuest, A, ms(0)).await;
        scene.call_off(&id).await;
        drop(reached);
        assert_eq!(scene.end_of(&id).await, (Some(Outcome::Committed), Landed::Destination));
    });
}

#[test]
fn a_source_that_hangs_sealed_past_its_limit_still_sends_its_state() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Sealed, move_to(B)).await;
        scene.fault(Kind::FreezeGuest, A, ms(5000)).await;
        sleep(ms(1000)).await;
        drop(reached);
        sleep(ms(1000)).await;
        scene.fault(Kind::KillGuest, A, ms(0)).await;
        assert_eq!(scene.end_of(&id).await, (Some(Outcome::Committed), Landed::Destination));
    });
}

impl Scene {
    async fn assert_ends_saved(&self, host: &str) {
        let computer = self.node(host).computer.clone();
        while !computer.processes().is_empty() {
            sleep(ms(100)).await;
        }
        assert_eq!(computer.mark_values(), [Mark::Saved]);
    }
}

#[test]
fn a_source_saves_a_guest_that_has_died_since_the_ledger_heard_that_it_ran() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Committed, move_to(B)).await;
        scene.cut_off(A, ms(6000)).await;
        drop(reached);
        assert_eq!(scene.end_of(&id).await.1, Landed::Destination);
        sleep(ms(500)).await;
        scene.fault(Kind::PowerOff, B, ms(8000)).await;
        scene.assert_ends_saved(A).await;
    });
}

#[test]
fn a_destination_saves_a_guest_that_has_died_since_the_ledger_heard_that_it_stayed() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Verified, move_to(B)).await;
        scene.cut_off(B, ms(6000)).await;
        drop(reached);
        assert_eq!(scene.end_of(&id).await.1, Landed::Source);
        sleep(ms(500)).await;
        scene.fault(Kind::PowerOff, A, ms(100)).await;
        scene.assert_ends_saved(B).await;
    });
}

#[test]
fn a_copy_is_not_saved_if_the_ledger_knows_that_its_guest_has_moved_on() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Verified, move_to(B)).await;
        let copy = scene.node(B).computer.processes().remove(0);
        scene.cut_off(B, ms(8000)).await;
        drop(reached);
        scene.end_of(&id).await;
        sleep(ms(500)).await;
        assert_eq!(scene.end_of(&scene.start(move_to("h2")).await).await.1, Landed::Destination);
        scene.fault(Kind::PowerOff, A, ms(100)).await;
        copy.gone.cancelled().await;
        assert_eq!(scene.node(B).computer.mark_values(), [Mark::Dropped]);
    });
}

#[test]
fn a_source_saves_a_guest_that_has_died_while_a_cut_held_up_the_word_that_it_ran() {
    play(|scene| async move {
        let (_, reached) = scene.hold_at(Step::Committed, move_to(B)).await;
        scene.cut_off(A, ms(600)).await;
        drop(reached);
        scene.until_copy(B, runs).await;
        sleep(ms(100)).await;
        scene.fault(Kind::KillGuest, B, ms(0)).await;
        scene.assert_ends_saved(A).await;
    });
}

#[test]
fn a_destinations_saved_copy_is_not_recovered_once_its_guest_has_made_another_move() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Verified, move_to(B)).await;
        scene.cut_off(B, ms(8000)).await;
        drop(reached);
        scene.end_of(&id).await;
        sleep(ms(500)).await;
        assert_eq!(scene.end_of(&scene.start(move_to("h2")).await).await.1, Landed::Destination);
        // Nobody is left who knows that the guest stayed.
        scene.fault(Kind::PowerOff, A, ms(1000)).await;
        scene.roll_back(Backup::default()).await;
        scene.assert_ends_saved(B).await;
        sleep(ms(5000)).await;
        scene.fault(Kind::KillGuest, "h2", ms(0)).await;
        sleep(ms(5000)).await;
        let recovered = scene.operator.recover(&scene.client).await;
        assert!(recovered.is_err_and(|it| !it.retryable), "it goes on from before its move");
    });
}

#[test]
fn a_sources_saved_copy_is_recovered_though_a_later_move_has_aborted() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Committed, move_to(B)).await;
        scene.cut_off(A, ms(8000)).await;
        drop(reached);
        assert_eq!(scene.end_of(&id).await.1, Landed::Destination);
        let (later, reached) = scene.hold_at(Step::Copying, move_to("h2")).await;
        scene.call_off(&later).await;
        drop(reached);
        assert_eq!(scene.end_of(&later).await.1, Landed::Source);
        scene.fault(Kind::KillGuest, B, ms(0)).await;
        sleep(ms(15_000)).await;
        scene.assert_ends_saved(A).await;
        scene.operator.recover(&scene.client).await.expect("its last copy is refused");
    });
}

#[test]
fn a_recovery_does_not_wait_for_a_call_that_its_keeper_has_lost_in_a_reboot() {
    play(|scene| async move {
        scene.lose_in_a_move().await;
        scene.fleet.wires.lose_next("claim_rescue");
        let (began, reboot) = (Instant::now(), async {
            sleep(ms(500)).await;
            scene.fault(Kind::PowerOff, A, ms(500)).await;
        });
        let (refused, ()) = tokio::join!(biased; scene.recover_on("h2"), reboot);
        assert!(refused.is_err() && began.elapsed() < ms(8000), "it waits for a lost call");
    });
}

#[test]
fn a_recovery_does_not_wait_for_a_call_that_was_lost_on_its_way() {
    async fn losing(scene: Scene, call: &'static str) {
        scene.lose_in_a_move().await;
        scene.record(A, Harm::HostDisturbed, ms(15_000));
        scene.fleet.wires.lose_next(call);
        let began = Instant::now();
        scene.recover_on("h2").await.unwrap();
        scene.fleet.truth.acknowledge_recovery(scene.client.guest);
        assert!(began.elapsed() < ms(15_000), "it waits for a lost call");
    }
    play(|scene| losing(scene, "claim_rescue"));
    play(|scene| losing(scene, "read_rescue"));
}

#[test]
fn a_keeper_that_falls_silent_as_soon_as_it_has_saved_is_listed_with_its_copy() {
    play(|scene| async move {
        let (_, reached) = scene.hold_at(Step::Given, move_to(B)).await;
        scene.fault(Kind::PowerOff, A, ms(1000)).await;
        drop(reached);
        scene.record(B, Harm::HostDisturbed, ms(20_000));
        scene.fleet.wires.lose_all(r#"h1 {"inventory""#, ms(20_000));
        while !scene.client.show().await.is_ok_and(|it| it.rescued.is_some()) {
            sleep(ms(100)).await;
        }
        let (_, hosts) = scene.operator.watch().await.unwrap();
        assert_eq!(hosts[1].last_copies.len(), 1, "its last copy is not listed");
    });
}

impl Scene {
    async fn assert_saved_after_a_death_at(&self, step: Step) {
        self.assert_saved_by_a_keeper_away_for(ms(8000), step).await;
    }

    /// A keeps its stopped copy, and both copies of the next move die at `step`.
    async fn assert_saved_by_a_keeper_away_for(&self, time: Duration, step: Step) {
        let (id, reached) = self.hold_at(Step::Committed, move_to(B)).await;
        self.cut_off(A, time).await;
        drop(reached);
        assert_eq!(self.end_of(&id).await.1, Landed::Destination);
        let (later, reached) = self.hold_at(step, unhurried("h2")).await;
        for host in [B, "h2"] {
            self.fault(Kind::KillGuest, host, ms(0)).await;
        }
        drop(reached);
        assert_eq!(self.end_of(&later).await.1, Landed::Lost);
        sleep(time + ms(7000)).await;
        self.assert_ends_saved(A).await;
    }
}

#[test]
fn a_source_saves_a_guest_that_has_died_in_the_switch_over_of_a_later_move() {
    play(|scene| async move { scene.assert_saved_after_a_death_at(Step::Sealed).await });
    play(|scene| async move { scene.assert_saved_after_a_death_at(Step::Given).await });
}

#[test]
fn a_copy_that_was_saved_in_a_later_moves_switch_over_is_recovered() {
    async fn after_a_death_at(scene: Scene, step: Step) {
        scene.assert_saved_after_a_death_at(step).await;
        scene.operator.recover(&scene.client).await.expect("its last copy is refused");
    }
    play(|scene| after_a_death_at(scene, Step::Sealed));
    play(|scene| after_a_death_at(scene, Step::Given));
}

#[test]
fn a_saved_copy_is_recovered_after_the_other_records_have_been_trimmed() {
    play(|scene| async move {
        scene.assert_saved_after_a_death_at(Step::Sealed).await;
        sleep(ms(200_000)).await;
        scene.operator.recover(&scene.client).await.expect("its last copy is refused");
    });
}

#[test]
fn a_saved_copy_is_recovered_if_the_records_were_trimmed_before_its_host_returned() {
    play(|scene| async move {
        scene.assert_saved_by_a_keeper_away_for(ms(200_000), Step::Sealed).await;
        scene.operator.recover(&scene.client).await.expect("its last copy is refused");
        sleep(ms(100_000)).await;
        assert_eq!(scene.operator.watch().await.unwrap().0, [], "a record is kept for ever");
    });
}

#[test]
fn a_destination_that_had_renounced_a_guest_saves_it_after_its_death_in_a_later_move() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Verified, move_to(B)).await;
        scene.cut_off(B, ms(8000)).await;
        drop(reached);
        assert_eq!(scene.end_of(&id).await.1, Landed::Source);
        let (later, reached) = scene.hold_at(Step::Sealed, unhurried("h2")).await;
        for host in [A, "h2"] {
            scene.fault(Kind::KillGuest, host, ms(0)).await;
        }
        drop(reached);
        assert_eq!(scene.end_of(&later).await.1, Landed::Lost);
        scene.assert_ends_saved(B).await;
    });
}

#[test]
fn a_source_ends_its_copy_while_the_guest_runs_on_the_destination() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Committed, move_to(B)).await;
        scene.cut_off(A, ms(4000)).await;
        drop(reached);
        assert_eq!(scene.end_of(&id).await.1, Landed::Destination);
        sleep(ms(8000)).await;
        assert_eq!(scene.node(A).computer.mark_values(), [Mark::Left]);
    });
}

#[test]
fn a_saved_copy_outlasts_an_error_in_reading_it() {
    use std::sync::atomic::Ordering::Relaxed;
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Given, move_to(B)).await;
        let (disk, attempt) = (scene.node(A).disk.clone(), id.parse().unwrap());
        scene.record(A, Harm::HostDisturbed, ms(30_000));
        disk.lags.lock().0 = ms(50);
        scene.fault(Kind::PowerOff, B, ms(100)).await;
        drop(reached);
        while !disk.has_rescue(attempt) {
            sleep(ms(1)).await;
        }
        disk.troubles.unreadable.fetch_add(1, Relaxed);
        for _ in 0..8000 {
            sleep(ms(1)).await;
            assert!(disk.has_rescue(attempt), "a power cut would now cost the guest");
        }
        disk.troubles.unreadable.fetch_sub(1, Relaxed);
        *disk.lags.lock() = Default::default();
        assert_eq!(scene.end_of(&id).await.1, Landed::Saved);
    });
}
