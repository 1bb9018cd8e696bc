//! Rollouts of hosts that the ledger's majority needs.

use stillpoint_store::Member;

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
        let moved = look().await.moved_guests;
        for _ in 0..120 {
            sleep(ms(500)).await;
            let rollout = look().await;
            assert!(rollout.moved_guests <= moved, "a guest has moved in vain");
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
