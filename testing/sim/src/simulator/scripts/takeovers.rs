//! Moves and hosts that a controller inherits.

use super::*;

/// Neither host was told of it, and the source is not yet called silent.
#[test]
fn a_restart_gives_no_new_deadline_to_a_move_whose_source_does_not_answer() {
    play_on_etcd(|scene| async move {
        sleep(ms(3000)).await;
        scene.record(A, Harm::HostDisturbed, ms(25_000));
        scene.fleet.wires.lose_all(r#""attempt":"#, ms(25_000));
        let id = scene.start(NewMigration { deadline: Some(Span(ms(12_000))), ..move_to(B) }).await;
        let began = Instant::now();
        sleep(ms(4000)).await;
        scene.fault(Kind::KillController, CONTROLLER, ms(100)).await;
        sleep(ms(3000)).await;
        scene.fleet.wires.lose_all(r#"h0 {"progress""#, ms(20_000));
        assert_eq!(scene.outcome_of(&id).await, Outcome::Aborted);
        assert!(began.elapsed() < ms(13_000), "it is aborted after {:?}", began.elapsed());
    });
}

#[test]
fn a_host_returns_to_a_controller_that_is_not_in_its_settings_and_was_away() {
    play_with_three_controllers(|scene| async move {
        scene.fleet.storm.names_one_controller.store(true, Relaxed);
        scene.swap_disk(B, Files::new()).await;
        sleep(ms(5000)).await;
        for later in ["c1", "c2"] {
            scene.fault(Kind::KillController, later, ms(15_000)).await;
        }
        sleep(ms(10_000)).await;
        let outage = scene.fault(Kind::KillController, CONTROLLER, ms(80_000)).await;
        sleep(ms(70_000)).await;
        scene
            .node(B)
            .host_door()
            .unwrap()
            .service
            .check_in_touch()
            .expect("it finds no controller");
        outage.await.unwrap();
    });
}
