//! Rollouts with many turns at once.

use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::join_all;
use stillpoint_lab::host_name;

use super::rig::*;

fn of_first(hosts: u32, max_hosts_down: u32) -> NewRollout {
    let hosts = (0..hosts).map(host_name).collect();
    NewRollout { hosts, max_hosts_down: Some(max_hosts_down), ..NewRollout::default() }
}

#[tokio::test(start_paused = true)]
async fn many_hosts_are_handed_out_in_few_writes_and_each_to_one_runner() {
    let rig = Rig::start(3, Limits::default(), &roomy(120, 1)).await;
    let id = rig.api().start_rollout(of_first(120, 100), "ops").await.unwrap().id;
    sleep(SECOND * 10).await;
    let rollout = rig.api().rollout(&id, Seen::default()).await.unwrap();
    let ready = Vec::from_iter(rollout.hosts_in(TurnState::Ready).map(|host| &host.name));
    assert_eq!(ready.len(), 100);

    let before = rig.writes.made.load(Relaxed);
    let race = async |host: &&String| {
        let runners = [(0, "a"), (0, "b"), (1, "c")];
        let begun =
            runners.map(|(at, runner)| rig.controllers[at].0.begin_patch(&id, host, runner));
        join_all(begun).await.iter().flatten().count()
    };
    assert_eq!(join_all(ready.iter().map(race)).await, [1; 100]);
    let writes = rig.writes.made.load(Relaxed) - before;
    assert!(writes <= 50, "{writes}");
}

#[tokio::test(start_paused = true)]
async fn a_dry_run_of_very_many_hosts_plans_the_first_and_says_so() {
    let rig = Rig::start(1, Limits::default(), &vec![(4, vec![1]); 2200]).await;
    let patch_time = Some(Span(SECOND * 100));
    let order = NewRollout { dry_run: true, patch_time, ..of_first(2200, 100) };
    let dry = rig.api().start_rollout(order, "ops").await.unwrap();
    assert_eq!(
        (dry.state, dry.waves.concat().len(), dry.waves.len()),
        (RolloutState::Done, 2200, 22)
    );
    assert!((2200.0..2210.0).contains(&dry.time_left_s.unwrap()) && dry.moved_guests >= 2200);
    assert!(dry.doubts.iter().any(|it| it.contains("only the first")), "{:?}", dry.doubts);
}
