//! Rollouts of hosts that the ledger's majority needs.

use stillpoint_ledger::Member;

use super::*;

#[test]
fn a_rollout_that_waits_for_the_majority_moves_no_guest_back_and_forth() {
    play(|scene| async move {
        // Its name cannot be looked up, so it may be on any host.
        scene.fleet.store.members.lock().push(Member {
            name: "m".into(),
            addresses: vec!["m".into()],
            local_addresses: Vec::new(),
            is_unresolved: true,
            is_voter: true,
            unreached: Vec::new(),
            is_serving: true,
            is_unlisted: false,
        });
        let hosts = scene.fleet.hosts.iter().map(|host| host.name.clone()).collect();
        let new = NewRollout { hosts, ..NewRollout::default() };
        let start = |api: Arc<dyn FleetService>| async move { api.start_rollout(new, OWNER).await };
        let id = scene.operator.ask("roll", start).await.unwrap().id;
        let look = async || {
            let id = id.clone();
            let look =
                |api: Arc<dyn FleetService>| async move { api.rollout(&id, Seen::default()).await };
            scene.operator.ask("look", look).await.unwrap()
        };
        sleep(ms(30_000)).await;
        for _ in 0..120 {
            sleep(ms(500)).await;
            let rollout = look().await;
            assert_eq!(rollout.moved_guests, 0, "a guest has moved in vain");
            assert!(rollout.hosts_in(TurnState::Emptying).next().is_none(), "a turn in vain");
            assert_eq!(rollout.state, RolloutState::Blocked);
            assert!(rollout.blockers.iter().all(|it| it.reason.contains("no majority")));
        }
        scene.fleet.store.members.lock().clear();
        sleep(ms(10_000)).await;
        assert!(look().await.hosts_in(TurnState::Ready).next().is_some());
        let cancel = |api: Arc<dyn FleetService>| async move {
            api.steer_rollout(&id, RolloutOrder::Cancel, "cancel").await
        };
        scene.operator.ask("cancel", cancel).await.unwrap();
    });
}

impl Scene {
    async fn put_a_member_on_each_host(&self) {
        for (host, number) in [(A, 1), (B, 2), ("h2", 3)] {
            let address = format!("10.0.0.{number}");
            *self.node(host).machine.lock() = stillpoint_protocol::MachineFacts {
                boot: number,
                addresses: [address.clone()].into(),
                ..Default::default()
            };
            self.fault(Kind::KillHost, host, ms(100)).await.await.unwrap();
            self.fleet.store.members.lock().push(Member {
                name: host.into(),
                addresses: vec![address],
                local_addresses: Vec::new(),
                is_unresolved: false,
                is_voter: true,
                unreached: Vec::new(),
                is_serving: true,
                is_unlisted: false,
            });
        }
        sleep(ms(5000)).await;
    }
}

#[test]
fn a_rollout_is_not_blocked_as_a_turn_ends_if_a_members_host_has_another_cordon() {
    play_on_etcd(|scene| async move {
        scene.put_a_member_on_each_host().await;
        // A guest keeps B from being safe before its own turn.
        scene.create_idle("h", B).await;
        let cordon = |api: Arc<dyn FleetService>| async move {
            api.cordon(B, Default::default(), OWNER).await
        };
        scene.operator.ask("cordon", cordon).await.unwrap();
        let hosts = vec![A.into(), B.into()];
        let new = NewRollout { hosts, max_hosts_down: Some(2), ..NewRollout::default() };
        let start = |api: Arc<dyn FleetService>| async move { api.start_rollout(new, OWNER).await };
        let id = scene.operator.ask("roll", start).await.unwrap().id;
        let look = async || {
            let id = id.clone();
            let look =
                |api: Arc<dyn FleetService>| async move { api.rollout(&id, Seen::default()).await };
            scene.operator.ask("look", look).await.unwrap()
        };
        let turn = |rollout: &Rollout, host: &str| {
            rollout.hosts.iter().find(|it| it.name == host).unwrap().state
        };
        sleep(ms(5000)).await;
        let before = look().await;
        assert_eq!([A, B].map(|it| turn(&before, it)), [TurnState::Ready, TurnState::Waiting]);

        let own = id.clone();
        let patch = |api: Arc<dyn FleetService>| async move {
            api.begin_patch(&own, A, "a").await?;
            api.finish_patch(&own, A, Finish::new(Ok(()))).await
        };
        // Each write now outlasts many looks, so no state of the ledger passes unseen.
        scene.fleet.store.delays.lock().insert(CONTROLLER.into(), ms(20));
        let looks = futures_util::future::join_all((0..1500).map(async |number| {
            sleep(ms(2 * number)).await;
            look().await
        }));
        let (patched, looks) = tokio::join!(biased; scene.operator.ask("patch", patch), looks);
        patched.unwrap();
        let last = looks.last().unwrap();
        assert_eq!([A, B].map(|it| turn(last, it)), [TurnState::Done, TurnState::Ready]);
        let was_blocked = looks.iter().any(|it| it.state == RolloutState::Blocked);
        assert!(!was_blocked, "it is blocked by a turn that has ended");
        let cancel = |api: Arc<dyn FleetService>| async move {
            api.steer_rollout(&id, RolloutOrder::Cancel, "cancel").await
        };
        scene.operator.ask("cancel", cancel).await.unwrap();
    });
}
