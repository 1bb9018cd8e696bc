//! What events, drains and rebalances make of a guest that comes back.

use super::*;
use crate::simulator::operator::OWNER;

#[test]
fn a_restart_under_a_new_id_is_logged_as_a_restart() {
    play_on_etcd(|scene| async move {
        let [_, last] = scene.clone().restart_twice_with(|_| Files::new()).await;
        sleep(ms(3000)).await;
        let mut events = scene.events_of_kind("guest_restarted,guest_recovered").await;
        events.retain(|it| it.guest_id.as_ref() == Some(&last.id));
        let found = Vec::from_iter(events.iter().map(|it| (&*it.kind, &*it.actor)));
        assert_eq!(found, [("guest_restarted", BY_ITSELF)]);
    });
}

impl Scene {
    /// Begins while `h` waits to be started again, which takes longer after each of its deaths.
    async fn rebalance_after(self, deaths: usize) -> (Rebalance, Self) {
        let scene = self.with_restarting_h().await;
        for _ in 1..deaths {
            scene.kill_h().await;
        }
        scene.fault(Kind::KillGuest, &scene.until_h(|_| true).await.host, ms(1)).await;
        sleep(ms(1500)).await;
        let order = NewDrain { hosts: [A, B, C].map(Into::into).into(), ..NewDrain::default() };
        let api = scene.node(CONTROLLER).fleet_door().unwrap().service;
        let mut rebalance = api.start_rebalance(order, OWNER).await.unwrap();
        while rebalance.state == DrainState::Running {
            sleep(ms(50)).await;
            rebalance = api.rebalance(&rebalance.id).await.unwrap();
        }
        (rebalance, scene)
    }
}

#[test]
fn a_rebalance_waits_for_a_guest_that_is_coming_back() {
    play(|scene| async move {
        let (ended, _) = scene.rebalance_after(4).await;
        let used = ended.hosts.iter().map(|host| host.used_bytes).sum();
        assert_eq!((used, ended.given_up), (2 * GUEST_BYTES, vec![]));
    });
}

#[test]
fn a_rebalance_names_a_guest_that_takes_too_long_to_come_back() {
    play(|scene| async move {
        let (ended, scene) = scene.rebalance_after(7).await;
        assert_eq!(ended.given_up, ["h is lost, and has yet to come back"]);
        scene.until_h(|it| it.pid.is_some()).await;
    });
}

#[test]
fn a_guest_that_is_booted_afresh_keeps_off_the_hosts_that_its_hosts_drain_avoids() {
    async fn script(scene: Scene, avoided: &str) {
        let scene = scene.with_h().await;
        scene.create_idle("stays", "h3").await;
        scene.reboot_host(B).await;
        let api = scene.node(CONTROLLER).fleet_door().unwrap().service;
        let pin = GuestChange { pinned: Some(Some(true)), ..GuestChange::default() };
        api.change_guest("stays", pin).await.unwrap();
        let (hosts, avoid) = ([B, "h3"].map(Into::into).into(), vec![avoided.into()]);
        let order = NewDrain { hosts, avoid, ..NewDrain::default() };
        let drain = api.start_drain(order, OWNER).await.unwrap();
        assert_ne!(scene.boot_h(&[]).await.host, avoided);
        api.cancel_drain(&drain.id).await.unwrap();
    }
    play_with_hosts(4, true, 1, |scene| script(scene, A));
    play_with_hosts(4, true, 1, |scene| script(scene, C));
}

#[test]
fn a_guest_that_restarts_after_its_hosts_drain_keeps_off_the_hosts_that_this_avoided() {
    async fn script(scene: Scene, avoided: &str) {
        let scene = scene.with_h().await;
        scene.reboot_host(B).await;
        scene.until_h(|it| it.state == GuestState::Lost).await;
        let api = scene.node(CONTROLLER).fleet_door().unwrap().service;
        let (hosts, avoid) = (vec![B.into()], vec![avoided.into()]);
        let order = NewDrain { hosts, avoid, ..NewDrain::default() };
        let id = api.start_drain(order, OWNER).await.unwrap().id;
        sleep(ms(5000)).await;
        assert_eq!(api.drain(&id).await.unwrap().state, DrainState::Done);
        scene.let_h_restart().await;
        let back = scene.until_h(|it| it.pid.is_some()).await;
        scene.let_run(&back).await;
        assert_ne!(back.host, avoided);
    }
    play(|scene| script(scene, A));
    play(|scene| script(scene, C));
}
