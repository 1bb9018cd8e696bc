//! Hosts whose heartbeats arrive, behind a firewall that drops calls to them.

use stillpoint_ledger::Member;

use super::*;
use crate::simulator::scripts::recoveries::Shutdown;

/// Each controller, and its calls to B.
const PATHS: [(&str, &str); 3] = [("c0", "c0>h1 "), ("c1", "c1>h1 "), ("c2", "c2>h1 ")];

impl Scene {
    async fn drop_calls(&self, to: &str, text: &'static str, time: Duration) -> JoinHandle<()> {
        self.record(to, Harm::HostDisturbed, time);
        self.fleet.wires.lose_all(text, time);
        self.begin(sleep(time)).await
    }

    async fn ask_at<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        controller: &str,
        call: impl FnOnce(Arc<dyn FleetService>) -> F,
    ) -> T {
        let door = self.node(controller).fleet_door().unwrap();
        door.life.spawn(call(door.service)).await.unwrap()
    }

    pub(in crate::simulator::scripts) async fn cancel_rollout(&self, id: String) {
        let cancel = |api: Arc<dyn FleetService>| async move {
            api.steer_rollout(&id, RolloutOrder::Cancel, "cancel").await
        };
        self.operator.ask("cancel", cancel).await.unwrap();
    }
}

#[test]
fn a_controller_that_cannot_call_a_ready_host_leaves_its_begin_to_another() {
    play_with_three_controllers(|scene| async move {
        let id = scene.roll(&[B]).await;
        scene.until_turn(&id, TurnState::Ready, ms(10_000)).await;
        let dropped = scene.drop_calls(B, PATHS[0].1, ms(15_000)).await;
        sleep(ms(10_000)).await;
        let begin = async |at| {
            let id = id.clone();
            scene.ask_at(at, |api| async move { api.begin_patch(&id, B, "r").await }).await
        };
        let refusal = begin("c0").await.unwrap_err();
        assert!(refusal.retryable && !refusal.outcome_unknown(), "{refusal:?}");
        begin("c1").await.unwrap();
        dropped.await.unwrap();
        let ok = Finish::new(Ok(()));
        scene.ask_at("c1", |api| async move { api.finish_patch(&id, B, ok).await }).await.unwrap();
    });
}

#[test]
fn a_host_that_its_controller_cannot_call_stops_being_safe_when_another_member_fails() {
    play_with_three_controllers(|scene| async move {
        // The first may be on any host, since its name cannot be looked up.
        scene.fleet.store.members.lock().extend((0..3).map(|number| Member {
            name: format!("m{number}"),
            addresses: vec![format!("m{number}")],
            local_addresses: Vec::new(),
            is_unresolved: number == 0,
            is_voter: true,
            unreached: Vec::new(),
            is_serving: true,
            is_unlisted: false,
        }));
        let serve = |is_serving| scene.fleet.store.members.lock()[1].is_serving = is_serving;
        for (cut_off, path) in PATHS {
            let id = scene.roll(&[B]).await;
            scene.until_turn(&id, TurnState::Ready, ms(20_000)).await;
            let dropped = scene.drop_calls(B, path, ms(20_000)).await;
            sleep(ms(8000)).await;
            serve(false);
            sleep(ms(4000)).await;
            for (at, _) in PATHS {
                let host = scene.ask_at(at, |api| async move { api.host(B).await }).await.unwrap();
                assert!(!host.safe_to_reboot, "{at} calls it safe, with {cut_off} cut off");
            }
            serve(true);
            dropped.await.unwrap();
            scene.until_turn(&id, TurnState::Ready, ms(90_000)).await;
            scene.cancel_rollout(id).await;
            sleep(ms(3000)).await;
        }
        scene.fleet.store.members.lock().clear();
    });
}

#[test]
fn a_host_that_is_heard_but_cannot_be_called_blocks_its_drain_and_says_why() {
    play(|scene| async move {
        for (host, path) in [(B, "c0>h1 "), (A, "c0>h0 ")] {
            let dropped = scene.drop_calls(host, path, ms(200_000)).await;
            let order = NewDrain { hosts: vec![host.into()], ..NewDrain::default() };
            let start =
                |api: Arc<dyn FleetService>| async move { api.start_drain(order, OWNER).await };
            let id = scene.operator.ask("drain", start).await.unwrap().id;
            let look = async || {
                let id = id.clone();
                scene.operator.ask("look", |api| async move { api.drain(&id).await }).await.unwrap()
            };
            let is_true = |it: &Blocker| it.reason.contains("calls to it get no answer");
            sleep(ms(15_000)).await;
            let drain = look().await;
            assert!(drain.blockers.iter().any(is_true), "{drain:?}");
            assert!(host == A || drain.state == DrainState::Blocked, "{drain:?}");
            sleep(ms(180_000)).await;
            let drain = look().await;
            assert!(
                drain.blockers.iter().all(|it| !it.reason.contains("its process")),
                "{drain:?}"
            );
            dropped.await.unwrap();
            let mended = Instant::now();
            while look().await.state != DrainState::Done {
                assert!(mended.elapsed() < ms(90_000), "the drain does not go on");
                sleep(ms(200)).await;
            }
            let shown = scene.ask_at(CONTROLLER, |api| async move { api.host(host).await }).await;
            assert_eq!(shown.unwrap().problems, []);
        }
    });
}

#[test]
fn a_host_that_is_heard_but_cannot_be_called_gives_its_turn_back() {
    play(|scene| async move {
        let dropped = scene.drop_calls(B, "c0>h1 ", ms(60_000)).await;
        let id = scene.roll(&[B]).await;
        scene.until_turn(&id, TurnState::Emptying, ms(5000)).await;
        scene.until_turn(&id, TurnState::Waiting, ms(45_000)).await;
        sleep(ms(2000)).await;
        let rollout = scene.until_turn(&id, TurnState::Waiting, ms(0)).await;
        assert_eq!(rollout.state, RolloutState::Blocked);
        assert!(rollout.blockers[0].reason.contains("calls to it get no answer"), "{rollout:?}");
        dropped.await.unwrap();
        scene.until_turn(&id, TurnState::Ready, ms(90_000)).await;
        scene.cancel_rollout(id).await;
    });
}

#[test]
fn no_controller_retires_a_silent_host_that_another_hears_but_cannot_call() {
    play_with_three_controllers(|scene| async move {
        let down = scene.fault(Kind::KillHost, B, ms(10_000)).await;
        let dropped = scene.drop_calls(B, "h1 {", ms(60_000)).await;
        down.await.unwrap();
        sleep(ms(10_000)).await;
        for (at, _) in PATHS {
            let retired = scene.ask_at(at, |api| async move { api.retire(B, "r").await }).await;
            assert!(retired.is_err(), "a host that is heard was retired");
        }
        let problems = async || {
            let host = scene.ask_at(CONTROLLER, |api| async move { api.host(B).await }).await;
            host.unwrap().problems.len()
        };
        assert_eq!(problems().await, 1);
        // Nothing must keep it from being retired once it is really dead.
        let down = scene.fault(Kind::KillHost, B, ms(10_000)).await;
        sleep(ms(6000)).await;
        assert_eq!(problems().await, 0);
        down.await.unwrap();
        dropped.await.unwrap();
    });
}

impl Scene {
    async fn problems_of_b(&self) -> Vec<String> {
        let host = self.ask_at(CONTROLLER, |api| async move { api.host(B).await }).await;
        host.unwrap().problems.into_iter().map(|problem| problem.code).collect()
    }

    async fn assert_b_is_not_retired(&self) {
        for (at, _) in PATHS {
            let retired = self.ask_at(at, |api| async move { api.retire(B, "r").await }).await;
            assert!(retired.is_err(), "a host that is heard was retired");
        }
    }
}

#[test]
fn a_shutdown_that_is_due_on_a_host_that_cannot_be_called_is_recorded() {
    play(|scene| async move {
        let shutdown = Arc::new(Shutdown::default());
        *scene.node(B).platform.lock() = Some(shutdown.clone());
        scene.fault(Kind::KillHost, B, ms(100)).await.await.unwrap();
        sleep(ms(3000)).await;
        let dropped = scene.drop_calls(B, "c0>h1 ", ms(20_000)).await;
        shutdown.0.store(true, Relaxed);
        sleep(ms(6000)).await;
        assert_eq!(scene.problems_of_b().await, ["shutdown_due"]);
        shutdown.0.store(false, Relaxed);
        sleep(ms(6000)).await;
        assert!(scene.problems_of_b().await.is_empty(), "it is still due");
        dropped.await.unwrap();
    });
}

#[test]
fn a_shutdown_that_is_due_on_a_silent_host_is_recorded_once_that_is_heard_again() {
    play(|scene| async move {
        let shutdown = Arc::new(Shutdown::default());
        *scene.node(B).platform.lock() = Some(shutdown.clone());
        let down = scene.fault(Kind::KillHost, B, ms(10_000)).await;
        let dropped = scene.drop_calls(B, "c0>h1 ", ms(40_000)).await;
        down.await.unwrap();
        shutdown.0.store(true, Relaxed);
        sleep(ms(10_000)).await;
        assert!(scene.problems_of_b().await.contains(&"shutdown_due".into()));
        shutdown.0.store(false, Relaxed);
        dropped.await.unwrap();
    });
}

#[test]
fn a_host_that_cannot_be_called_loses_that_problem_with_its_cordon() {
    play(|scene| async move {
        let dropped = scene.drop_calls(B, "c0>h1 ", ms(60_000)).await;
        let cordon = |api: Arc<dyn FleetService>| async move {
            api.cordon(B, NewCordon::default(), OWNER).await
        };
        scene.ask_at(CONTROLLER, cordon).await.unwrap();
        sleep(ms(15_000)).await;
        assert_eq!(scene.problems_of_b().await, ["unreachable"]);
        let uncordon = |api: Arc<dyn FleetService>| async move {
            api.uncordon(B, Uncordon::default(), OWNER).await
        };
        scene.ask_at(CONTROLLER, uncordon).await.unwrap();
        sleep(ms(5000)).await;
        assert!(scene.problems_of_b().await.is_empty(), "it takes no guests");
        dropped.await.unwrap();
    });
}

#[test]
fn no_controller_retires_a_host_that_has_just_returned_behind_a_firewall() {
    play_with_three_controllers(|scene| async move {
        let down = scene.fault(Kind::KillHost, B, ms(10_000)).await;
        let dropped = scene.drop_calls(B, "h1 {", ms(60_000)).await;
        down.await.unwrap();
        sleep(ms(500)).await;
        scene.assert_b_is_not_retired().await;
        dropped.await.unwrap();
    });
}

#[test]
fn no_controller_retires_a_host_behind_a_firewall_after_a_lost_ledger() {
    play_with_three_controllers(|scene| async move {
        sleep(ms(5000)).await;
        let dropped = scene.drop_calls(B, "h1 {", ms(90_000)).await;
        scene.roll_back(Backup::default()).await;
        sleep(ms(25_000)).await;
        scene.assert_b_is_not_retired().await;
        dropped.await.unwrap();
    });
}
