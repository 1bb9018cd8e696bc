//! Of a guest that a controller of 0.4.0 has created, hosts carry only the name.

use super::*;

const NO_ENTRY: &[(&str, &str)] =
    &[(r#","entry_follows":true"#, ""), (r#""put":["#, r#""unknown":["#)];

#[test]
fn a_dead_hosts_guests_are_unknown_if_an_old_ledger_lacks_a_carried_name_and_only_then() {
    async fn script(scene: Scene, is_old: bool, is_excused: bool, restarts: bool) {
        sleep(ms(3000)).await;
        let (store, old) = (&scene.fleet.store.memory, scene.fleet.store.memory.backup());
        *scene.fleet.wires.dialect.lock() = Some((CONTROLLER, NO_ENTRY));
        scene.create_idle("h", B).await;
        sleep(ms(3000)).await;
        *scene.fleet.wires.dialect.lock() = None;
        scene.lose_b_and_restart_on(if is_old { old } else { store.backup() }).await;
        if is_excused {
            let excuse = |api: Arc<dyn FleetService>| async move { api.excuse(B, "excuse").await };
            scene.operator.ask("excuse", excuse).await.unwrap();
            sleep(ms(8000)).await;
        }
        if restarts {
            scene.roll_back(store.backup()).await;
            sleep(ms(8000)).await;
        }
        assert_eq!(scene.retire_b().await, is_old, "guests_unknown");
        assert_eq!(scene.listed("h").await.is_none(), is_old);
    }
    play(|scene| script(scene, true, false, false));
    play(|scene| script(scene, true, true, false));
    play(|scene| script(scene, true, true, true));
    play(|scene| script(scene, false, true, false));
}
