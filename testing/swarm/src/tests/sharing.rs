use std::sync::atomic::Ordering::Relaxed;

use super::rig::*;

/// To the others, a frozen controller is a dead one that does not even refuse connections.
#[tokio::test(start_paused = true)]
async fn a_frozen_controllers_drains_go_on_within_2_s_and_its_thaw_does_no_harm() {
    let rig = Rig::start(3, Limits::default(), &roomy(30, 20)).await;
    let id = rig.drain(0..30, NewDrain { per_host: Some(1), ..NewDrain::default() }).await;
    sleep(SECOND * 3).await;
    let longest_wait = || rig.logs().iter().map(|log| log.longest_idle_s()).fold(0.0, f64::max);
    let usual = longest_wait();
    rig.controllers[1].1.freeze();
    sleep(SECOND / 2).await;
    assert_eq!(rig.api().census().await.unwrap().controllers_aside, 0);
    sleep(SECOND * 19 / 2).await;
    assert_eq!(rig.api().live_controllers().len(), 2);
    rig.controllers[1].1.thaw();

    assert_eq!(rig.outcome(&id).await.state, DrainState::Done);
    assert_eq!(rig.api().live_controllers().len(), 3);
    let (logs, longest) = (rig.logs(), longest_wait());
    assert!(
        usual + 0.1 < longest && longest < 2.0,
        "a source waited for {longest} s, and {usual} s before"
    );
    assert_eq!(logs.iter().map(|log| log.copies).sum::<usize>(), 600);
    assert_eq!(rig.sent().iter().filter(|sending| sending.handoff_ms.is_some()).count(), 600);
    assert_eq!(rig.api().census().await.unwrap().hosts_up, 60);
}

#[tokio::test(start_paused = true)]
async fn heartbeats_do_not_write_to_the_ledger() {
    for (controllers, own_beats) in [(1, 0), (3, 3 * 2 * 60)] {
        let rig = Rig::start(controllers, Limits::default(), &roomy(20, 2)).await;
        let before = rig.writes.made.load(Relaxed);
        sleep(SECOND * 60).await;
        assert!(rig.writes.made.load(Relaxed) - before <= own_beats);
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_that_reaches_every_controller_at_once_acts_once() {
    let rig = Rig::start(3, Limits::default(), &roomy(2, 1)).await;
    let guest = rig.api().guests(Filter::default()).await.unwrap().items.remove(0).name;
    let migration =
        NewMigration { guest, request_id: Some("move".into()), ..NewMigration::default() };
    let drain = NewDrain {
        hosts: vec!["host-0".into()],
        request_id: Some("drain".into()),
        ..NewDrain::default()
    };
    let calls = rig.controllers.iter().map(async |(api, _)| {
        (
            api.migrate(migration.clone()).await.unwrap().id,
            api.start_drain(drain.clone(), "ops").await.unwrap().id,
        )
    });
    let answers = futures_util::future::join_all(calls).await;
    assert!(answers.iter().all(|answer| *answer == answers[0]), "{answers:?}");
    let other = NewDrain { hosts: vec!["host-1".into()], ..drain };
    assert_eq!(rig.api().start_drain(other, "ops").await.unwrap_err().code, Code::Invalid);
}

/// The API server refuses what is beyond a token's share, and this rig has none.
#[tokio::test(start_paused = true)]
async fn a_pause_is_served_amid_a_flood_of_calls_that_all_end() {
    let rig = Rig::start(1, Limits::default(), &roomy(2, 1)).await;
    let guests = rig
        .api()
        .guests(Filter { host: Some("host-0".into()), ..Filter::default() })
        .await
        .unwrap();
    rig.hosts[1].1.freeze();
    let flood = futures_util::future::join_all((0..5000).map(|_| rig.api().host_stats("host-1")));
    let pause = async {
        sleep(SECOND / 10).await;
        let pause = stillpoint_runstate::Command::Pause { ttl: None, holder: "test".into() };
        rig.api()
            .guest_call(&guests.items[0].name, GuestCall::Command(CommandCall::new("pause", pause)))
            .await
    };
    let (flood, pause) = tokio::join!(flood, pause);
    pause.unwrap();
    assert!(flood.into_iter().all(|outcome| outcome.unwrap_err().code == Code::Unreachable));
}

#[tokio::test(start_paused = true)]
async fn finished_records_are_trimmed() {
    let rig = Rig::start(1, Limits::default(), &roomy(1, 3)).await;
    let id = rig.drain(0..1, NewDrain::default()).await;
    assert_eq!(rig.outcome(&id).await.state, DrainState::Done);
    assert_eq!(rig.api().migrations(Filter::default()).await.unwrap().items.len(), 3);
    sleep(ControllerConfig::KEEP_FINISHED + SECOND * 60).await;
    assert_eq!(rig.api().migrations(Filter::default()).await.unwrap().items, []);
    assert_eq!(rig.api().drain(&id).await.unwrap_err().code, Code::NotFound);
    assert!(rig.api().hosts(Filter::default()).await.unwrap().items[0].safe_to_reboot);
}

/// Every host calls the first controller first, so the others learn only from the ledger.
#[tokio::test(start_paused = true)]
async fn no_controller_takes_an_empty_ledger_for_a_new_cluster_before_all_hosts_could_report() {
    for guests in [1, 0] {
        let rig = Rig::begin(3, Limits::default(), &roomy(2, guests)).await;
        for (wait, code) in [(SECOND / 2, Code::Unreachable), (SECOND * 3, Code::NotFound)] {
            sleep(wait).await;
            for (api, _) in &rig.controllers {
                let shown = api.guest_call("unheard-of", GuestCall::Show).await;
                assert_eq!(shown.unwrap_err().code, code);
            }
        }
    }
}

/// Without seats and destinations of its own, it loses about one race for every move of the drain.
#[tokio::test(start_paused = true)]
async fn a_controller_whose_watch_lags_does_not_lose_every_race() {
    let rig = Rig::start(5, Limits::default(), &roomy(300, 15)).await;
    *rig.lags[1].lock() = SECOND / 20;
    let terms = NewDrain { max_in_flight: Some(500), per_host: Some(2), ..NewDrain::default() };
    assert_eq!(rig.outcome(&rig.drain(0..300, terms).await).await.state, DrainState::Done);
    let refused = rig.writes.refused.load(Relaxed);
    assert!(refused < 2700, "{refused} transactions were refused");
}

#[tokio::test(start_paused = true)]
async fn a_guest_moves_after_two_writes_while_the_view_stands_still() {
    let rig = Rig::start(1, Limits::default(), &roomy(1, 1)).await;
    let guest = rig.api().guests(Filter::default()).await.unwrap().items.remove(0).name;
    let before = rig.writes.made.load(Relaxed);
    *rig.lags[0].lock() = SECOND * 2;
    let (moved, ()) =
        tokio::join!(rig.api().migrate(NewMigration { guest, ..NewMigration::default() }), async {
            sleep(SECOND.mul_f64(1.9)).await;
            assert_eq!(rig.logs().iter().map(|log| log.owned).collect::<Vec<_>>(), [0, 1]);
            assert_eq!(rig.writes.made.load(Relaxed) - before, 2);
            *rig.lags[0].lock() = std::time::Duration::ZERO;
        });
    sleep(SECOND * 5).await;
    let moved = rig.api().migration(&moved.unwrap().id).await.unwrap();
    assert_eq!((moved.outcome, moved.progress.phase), (Some(Outcome::Committed), Phase::Done));
    assert_eq!(rig.sent().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn controllers_that_stay_starved_notice_a_dead_host_and_no_other() {
    let rig = Rig::start(3, Limits::default(), &roomy(10, 2)).await;
    let mut silent = Vec::new();
    for spell in 0..100 {
        if spell == 20 {
            rig.hosts[0].1.freeze();
        }
        rig.controllers.iter().for_each(|(_, tasks)| tasks.freeze());
        sleep(SECOND * 28 / 100).await;
        rig.controllers.iter().for_each(|(_, tasks)| tasks.thaw());
        sleep(SECOND * 2 / 100).await;
        silent.push(rig.api().census().await.unwrap().hosts_silent);
    }
    assert!(silent[..20] == [0; 20] && silent[60..] == [1; 40], "{silent:?}");
}
