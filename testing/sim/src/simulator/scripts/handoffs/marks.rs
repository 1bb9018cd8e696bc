//! How many marks a host keeps.

use super::*;

#[test]
fn the_marks_of_moves_that_never_began_are_forgotten_too() {
    play(|scene| async move {
        for _ in 0..1200 {
            let id = scene.start(NewMigration { deadline: Some(Span(ms(10))), ..move_to(B) }).await;
            let id = &id;
            let show = || {
                let id = id.clone();
                |api: Arc<dyn FleetService>| async move { api.migration(&id).await }
            };
            while scene.operator.ask("migration", show()).await.unwrap().landed.is_none() {
                sleep(ms(20)).await;
            }
        }
        sleep(ms(1000)).await;
        // A new daemon's list leaves out those that were removed.
        scene.fault(Kind::KillHost, A, ms(10)).await.await.unwrap();
        sleep(ms(100)).await;
        let kept = scene.node(A).computer.mark_values().len();
        assert!((1024..1100).contains(&kept), "it keeps {kept} marks");
    });
}
