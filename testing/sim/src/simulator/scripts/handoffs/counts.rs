//! One controller counts each move's outcome.

use super::*;
use crate::simulator::ledger::LEDGER;

#[test]
fn an_outcome_that_comes_after_both_hosts_last_words_is_counted() {
    play_on_etcd(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Sealed, unhurried(B)).await;
        scene.fault(Kind::KillGuest, A, ms(0)).await;
        scene.fault(Kind::PowerOff, B, ms(10)).await;
        drop(reached);
        assert_eq!(scene.end_of(&id).await, (Some(Outcome::Aborted), Landed::Lost));
        assert_eq!(*scene.fleet.counted.lock(), [Outcome::Aborted]);
    });
}

#[test]
fn a_move_is_counted_although_another_controller_rewrites_it_before_its_writer_has_read_it() {
    play_with_three_controllers(|scene| async move {
        sleep(ms(3000)).await;
        let (sprung, token) = oneshot::channel();
        *scene.fleet.storm.trap.lock() = Some((Step::Committed, sprung));
        let door = scene.node(CONTROLLER).fleet_door().unwrap();
        let start = door.life.spawn(async move { door.service.migrate(unhurried(B)).await });
        let (id, reached) = (start.await.unwrap().unwrap().id, token.await.unwrap());
        // The destination's word commits it, and the source's settles it much later.
        for controller in [CONTROLLER, "c1", "c2"] {
            scene.cut(Some(A), Some(controller), ms(8000)).await;
        }
        scene.record(CONTROLLER, Harm::ControllerDisturbed, ms(40_000));
        let deafness = scene.cut(Some(LEDGER), Some(CONTROLLER), ms(40_000)).await;
        drop(reached);
        sleep(ms(30_000)).await;
        // This ends every watch, and the ledger is read afresh.
        scene.fleet.store.memory.restart();
        deafness.await.unwrap();
        sleep(ms(15_000)).await;
        assert_eq!(scene.outcome_of(&id).await, Outcome::Committed);
        assert_eq!(*scene.fleet.counted.lock(), [Outcome::Committed]);
    });
}
