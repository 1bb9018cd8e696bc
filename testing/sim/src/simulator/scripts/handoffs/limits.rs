//! What a handoff cannot do. The table of faults in `docs/guarantees.md` states these limits.

use super::*;

async fn assert_ends_where_it_runs(scene: &Scene, id: &str) {
    let host = match scene.end_of(id).await {
        (Some(Outcome::Committed), Landed::Destination) => B,
        (Some(Outcome::Aborted), Landed::Source) => A,
        other => panic!("{other:?}"),
    };
    scene.until_copy(host, runs).await;
}

/// See journal/limit-recovery.md.
#[test]
fn a_recovery_lacks_what_the_guest_did_on_a_destination_that_lost_power_unheard() {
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
        let saved = Vec::from_iter(back.steps.iter().map(|it| it % 1_000_000_000_000));
        assert!(saved < seen.steps && back.steps > seen.steps, "{back:?}");
        assert_eq!(back.id, seen.id);
        assert!(back.epoch > seen.epoch, "a stamp of the lost run could match");
    });
}

/// See journal/limit-late-outcomes.md.
#[test]
fn the_outcome_of_a_cleared_move_waits_while_both_hosts_are_silent() {
    play(|scene| async move {
        let order = NewMigration { deadline: Some(Span(ms(3000))), ..move_to(B) };
        let (id, reached) = scene.hold_at(Step::Given, order).await;
        for host in [A, B] {
            scene.cut_off(host, ms(10_000)).await;
        }
        drop(reached);
        let early = tokio::time::timeout(ms(9000), scene.outcome_of(&id)).await;
        early.expect_err("its outcome is a guess");
        assert_ends_where_it_runs(&scene, &id).await;
    });
}

/// See journal/limit-late-outcomes.md.
#[test]
fn a_guest_stays_stopped_until_the_cut_that_lost_its_go_is_over() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Given, move_to(B)).await;
        scene.cut_off(B, ms(20_000)).await;
        drop(reached);
        sleep(ms(15_000)).await;
        let copies = scene.fleet.copies_of(scene.client.guest);
        assert_eq!(Vec::from_iter(copies.map(|it| it.inspect(runs))), [false, false]);
        assert_ends_where_it_runs(&scene, &id).await;
    });
}
