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
