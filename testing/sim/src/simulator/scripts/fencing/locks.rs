//! A dead host's locks on shared storage, which outlive it.

use super::*;

#[test]
fn a_restart_whose_every_start_fails_says_why() {
    play_fenced(6, |scene| async move {
        let lock_out = |is_locked| {
            scene
                .fleet
                .hosts
                .iter()
                .for_each(|it| it.computer.is_locked_out.store(is_locked, Relaxed))
        };
        lock_out(true);
        scene.fault(Kind::PowerOff, A, s(200)).await;
        sleep(s(100)).await;
        let query =
            stillpoint_api::EventQuery { kind: Some("restart_waits".into()), ..Default::default() };
        let controller = scene.node(CONTROLLER).fleet_door().unwrap().service;
        let told = controller.events(query).await.unwrap().events;
        assert!(told.iter().flat_map(|it| &it.detail).any(|it| it.contains("lock")), "{told:?}");
        lock_out(false);
        scene.within(s(200), "the guest is back", || scene.restarts() == 1).await;
    });
}
