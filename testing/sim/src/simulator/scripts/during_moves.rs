//! What is asked of a guest while it moves.

use super::*;

async fn change(scene: &Scene, json: &'static str) -> Result<Guest> {
    let change = serde_json::from_str(json).unwrap();
    scene.operator.ask("set", |api| async move { api.change_guest("g", change).await }).await
}

#[test]
fn the_limits_of_a_moving_guest_can_only_be_loosened() {
    play(|scene| async move {
        change(&scene, r#"{"max_blackout": "1s"}"#).await.unwrap();
        let (id, reached) = scene.hold_at(Step::Copying, move_to(B)).await;
        let stricter = [r#"{"max_blackout": "100ms"}"#, r#"{"min_progress": 0.9}"#];
        for json in stricter {
            assert_eq!(change(&scene, json).await.unwrap_err().code, Code::AlreadyMigrating);
        }
        change(&scene, r#"{"max_blackout": "2s"}"#).await.unwrap();
        drop(reached);
        assert_eq!(scene.outcome_of(&id).await, Outcome::Committed);
    });
}

#[test]
fn new_labels_are_acknowledged_only_once_both_hosts_of_a_move_have_them() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Copying, move_to(B)).await;
        scene.record(B, Harm::HostDisturbed, ms(30_000));
        scene.fleet.wires.lose_all(r#"h1 {"exchange""#, ms(30_000));
        let refusal = change(&scene, r#"{"labels": {"tenant": "bob"}}"#).await.unwrap_err();
        assert!(refusal.detail.contains("h1 has not stored"), "{refusal}");
        drop(reached);
        scene.outcome_of(&id).await;
    });
}
