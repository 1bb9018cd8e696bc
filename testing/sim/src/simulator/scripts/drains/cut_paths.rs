//! Rollouts on a network in which only some paths are cut.

use super::*;

impl Scene {
    async fn roll(&self, hosts: &[&str]) -> String {
        let hosts = hosts.iter().map(|it| it.to_string()).collect();
        let new =
            NewRollout { hosts, patch_timeout: Some(Span(ms(20_000))), ..NewRollout::default() };
        let start = |api: Arc<dyn FleetService>| async move { api.start_rollout(new, OWNER).await };
        self.operator.ask("roll", start).await.unwrap().id
    }

    async fn until_turn(&self, id: &str, state: TurnState, within: Duration) -> Rollout {
        let began = Instant::now();
        loop {
            let id = id.to_owned();
            let rollout = self
                .operator
                .ask("rollout", |api| async move { api.rollout(&id, Seen::default()).await });
            match rollout.await {
                Ok(rollout) if rollout.hosts[0].state == state => return rollout,
                other => assert!(began.elapsed() < within, "it is not {state:?}: {other:?}"),
            }
            sleep(ms(200)).await;
        }
    }

    async fn part(&self, one: &str, other: &str, time: Duration) -> JoinHandle<()> {
        self.cut(Some(one), Some(other), time).await;
        self.cut(Some(other), Some(one), time).await
    }
}

#[test]
fn a_host_with_many_guests_that_reaches_no_other_gives_its_turn_back() {
    play(|scene| async move {
        // As many as fit: the seed gives the host its size.
        for name in (0..14).map(|it| format!("g{it}")) {
            let guest = NewGuest { request_id: Some(name.clone()), name, ..the_guest() };
            let create = |api: Arc<dyn FleetService>| async move { api.create_guest(guest).await };
            drop(scene.operator.ask("create", create).await);
        }
        scene.part(A, B, ms(90_000)).await;
        let cut = scene.part(A, "h2", ms(90_000)).await;
        let id = scene.roll(&[A]).await;
        scene.until_turn(&id, TurnState::Emptying, ms(5000)).await;
        let rollout = scene.until_turn(&id, TurnState::Waiting, ms(75_000)).await;
        assert_eq!(rollout.in_flight, 0);
        cut.await.unwrap();
        scene.until_turn(&id, TurnState::Ready, ms(90_000)).await;
    });
}

#[test]
fn a_patched_host_that_one_controller_cannot_reach_is_done() {
    play_with_three_controllers(|scene| async move {
        for controller in ["c0", "c1", "c2"] {
            let id = scene.roll(&[B]).await;
            scene.until_turn(&id, TurnState::Ready, ms(10_000)).await;
            let (first, second, ok) = (id.clone(), id.clone(), Finish::new(Ok(())));
            let begin =
                |api: Arc<dyn FleetService>| async move { api.begin_patch(&first, B, "r").await };
            scene.operator.ask("begin", begin).await.unwrap();
            let down = scene.fault(Kind::KillHost, B, ms(4000)).await;
            let finish =
                |api: Arc<dyn FleetService>| async move { api.finish_patch(&second, B, ok).await };
            drop(scene.operator.ask("finish", finish).await);
            let cut = scene.part(controller, B, ms(25_000)).await;
            down.await.unwrap();
            scene.until_turn(&id, TurnState::Done, ms(20_000)).await;
            cut.await.unwrap();
            sleep(ms(3000)).await;
        }
    });
}
