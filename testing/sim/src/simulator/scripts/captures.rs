//! A snapshot that fails leaves no hold behind.

use stillpoint_runstate::{Command, HoldKind, snapshot_try_id};

use super::*;

fn snapshot() -> GuestCall {
    GuestCall::Snapshot { request_id: "snapshot".into(), caller: None, max_hold: ms(30_000) }
}

fn is_captured(copy: &Copy) -> bool {
    copy.state().hold_of(HoldKind::Snapshot).is_some()
}

#[test]
fn a_hold_whose_answer_never_came_is_released() {
    play(|scene| async move {
        scene.lose_answer(A, snapshot(), is_captured, ms(3000)).await;
        assert!(scene.until_copy(A, runs).await < ms(100));
        let id = scene.start(move_to(B)).await;
        assert_eq!(scene.outcome_of(&id).await, Outcome::Committed);
    });
}

#[test]
fn a_daemon_can_die_while_it_releases_a_hold() {
    play(|scene| async move {
        let kill = async {
            sleep(ms(2000)).await;
            scene.fault(Kind::KillHost, A, ms(100)).await;
        };
        tokio::join!(biased; scene.lose_answer(A, snapshot(), is_captured, ms(3000)), kill);
        assert!(scene.until_copy(A, runs).await < ms(100));
    });
}

#[test]
fn one_lost_message_does_not_hold_up_the_lookup_of_a_snapshot() {
    play(|scene| async move {
        let GuestReply::Snapshot(taken) = scene.call(A, snapshot()).await.unwrap() else {
            panic!("a snapshot is answered with the snapshot")
        };
        let began = Instant::now();
        scene.fleet.wires.lose_next("snapshot");
        scene
            .operator
            .ask("snapshot", |api| async move { api.snapshot(&taken.id).await })
            .await
            .unwrap();
        assert!((ms(1000)..ms(30_000)).contains(&began.elapsed()));
    });
}

#[test]
fn the_repeat_of_a_snapshot_whose_file_is_gone_is_too_late_on_any_host() {
    play(|scene| async move {
        let GuestReply::Snapshot(taken) = scene.call(CONTROLLER, snapshot()).await.unwrap() else {
            panic!("a snapshot is answered with the snapshot")
        };
        let delete =
            |api: Arc<dyn FleetService>| async move { api.delete_snapshot(&taken.id).await };
        scene.operator.ask("delete", delete).await.unwrap();
        assert_eq!(scene.call(CONTROLLER, snapshot()).await.unwrap_err().code, Code::TooLate);
        let id = scene.start(move_to(B)).await;
        assert_eq!(scene.outcome_of(&id).await, Outcome::Committed);
        assert_eq!(scene.call(CONTROLLER, snapshot()).await.unwrap_err().code, Code::TooLate);
    });
}

#[test]
fn the_repeat_of_a_snapshot_whose_disk_was_lost_takes_no_other_and_says_why() {
    play(|scene| async move {
        scene.call(A, snapshot()).await.unwrap();
        scene.swap_disk(A, Files::new()).await;
        sleep(ms(3000)).await;
        let refusal = scene.call(CONTROLLER, snapshot()).await.unwrap_err();
        assert_eq!(refusal.code, Code::TooLate);
        assert!(refusal.detail.contains("lost with its host's disk"), "{refusal}");
    });
}

#[test]
fn a_snapshot_whose_call_is_lost_is_not_waited_for_as_a_slow_one() {
    play(|scene| async move {
        scene.fleet.wires.lose_next("take_snapshot");
        let began = tokio::time::Instant::now();
        assert_eq!(scene.call(CONTROLLER, snapshot()).await.unwrap_err().code, Code::Unreachable);
        assert!(began.elapsed() < ms(70_000));
    });
}

#[test]
fn a_snapshot_that_is_called_off_in_its_last_flush_is_either_refused_or_kept() {
    play(|scene| async move {
        let disk = scene.node(A).disk.clone();
        let guest = scene.process().shape.id.to_string();
        let has_file = || disk.files.lock().keys().any(|name| name.contains(&guest));
        scene.record(A, Harm::HostDisturbed, ms(30_000));
        disk.troubles.slow.fetch_add(1, Relaxed);
        let call_off = async {
            while !has_file() {
                sleep(ms(1)).await;
            }
            let end = Command::CancelPause { request_id: "snapshot".into() };
            scene.call(A, GuestCall::Command(CommandCall::new("end", end))).await
        };
        let (taken, ended) = tokio::join!(biased; scene.call(A, snapshot()), call_off);
        disk.troubles.slow.fetch_sub(1, Relaxed);
        sleep(ms(5000)).await;
        assert_eq!(taken.is_ok(), has_file(), "{taken:?}");
        assert_eq!(ended.is_err(), has_file(), "{ended:?}");
    });
}

/// Returns while it is still cut off.
async fn restart_cut_off(scene: &Scene) -> tokio::task::JoinHandle<()> {
    let cut = scene.cut(Some("c1"), Some(crate::simulator::ledger::LEDGER), ms(30_000)).await;
    scene.fault(Kind::KillController, "c1", ms(10_000)).await.await.unwrap();
    sleep(ms(10_000)).await;
    cut
}

#[test]
fn a_controller_that_restarts_while_it_alone_is_cut_off_finds_a_guest_and_serves_commands() {
    play_with_three_controllers(|scene| async move {
        // It must have read the ledger once.
        sleep(ms(2000)).await;
        let cut = restart_cut_off(&scene).await;
        assert!(scene.call("c1", GuestCall::Show).await.is_ok(), "it serves nothing");
        let mut moved = Err(Problem::unsent("not yet"));
        // The operator may pick the controller that is cut off.
        while moved.is_err() {
            moved = scene
                .operator
                .ask("migrate", |api| async move { api.migrate(move_to(B)).await })
                .await;
        }
        scene.until_copy(B, runs).await;
        sleep(ms(4000)).await;
        let pause = Command::Pause { ttl: Some(ms(100)), holder: "test".into() };
        scene.call("c1", GuestCall::Command(CommandCall::new("pause", pause))).await.unwrap();
        cut.await.unwrap();
    });
}

#[test]
fn a_controller_that_restarts_while_it_alone_is_cut_off_takes_a_snapshot() {
    play_with_three_controllers(|scene| async move {
        sleep(ms(2000)).await;
        let cut = restart_cut_off(&scene).await;
        let id = async || match scene.call("c1", snapshot()).await {
            Ok(GuestReply::Snapshot(taken)) => taken.id,
            other => panic!("it takes no snapshot: {other:?}"),
        };
        assert_eq!(id().await, id().await);
        cut.await.unwrap();
    });
}

#[test]
fn a_snapshot_that_is_called_off_before_it_arrives_is_too_late() {
    play(|scene| async move {
        let end = Command::CancelPause { request_id: "snapshot".into() };
        scene.call(A, GuestCall::Command(CommandCall::new("end", end))).await.unwrap();
        assert_eq!(scene.call(A, snapshot()).await.unwrap_err().code, Code::TooLate);
    });
}

#[test]
fn a_controller_that_restarts_while_it_alone_is_cut_off_finds_a_guest_among_1025_hosts() {
    play_with_hosts(1025, false, 2, |scene| async move {
        sleep(ms(2000)).await;
        assert!(scene.call("c1", GuestCall::Show).await.is_ok());
        let cut = restart_cut_off(&scene).await;
        assert!(scene.call("c1", GuestCall::Show).await.is_ok(), "it finds no guest");
        let pause = Command::Pause { ttl: Some(ms(100)), holder: "test".into() };
        scene.call("c1", GuestCall::Command(CommandCall::new("pause", pause))).await.unwrap();
        cut.await.unwrap();
    });
}

#[test]
fn a_lone_controller_that_restarts_without_its_ledger_serves_the_1025th_host_that_it_hears() {
    play_with_hosts(1025, false, 1, |scene| async move {
        sleep(ms(2000)).await;
        let ledger = Some(crate::simulator::ledger::LEDGER);
        let outage = scene.cut(Some(CONTROLLER), ledger, ms(24_000)).await;
        let late = scene.cut(Some(A), Some(CONTROLLER), ms(6000)).await;
        scene.fault(Kind::KillController, CONTROLLER, ms(100)).await.await.unwrap();
        late.await.unwrap();
        // Opening the ledger may take 15 s to fail.
        sleep(ms(14_000)).await;
        let pause = Command::Pause { ttl: Some(ms(100)), holder: "test".into() };
        let paused = scene.call(CONTROLLER, GuestCall::Command(CommandCall::new("pause", pause)));
        paused.await.expect("it finds no guest");
        outage.await.unwrap();
    });
}

fn call_off() -> GuestCall {
    let end = Command::CancelPause { request_id: "snapshot".into() };
    GuestCall::Command(CommandCall::new("end", end))
}

fn has_file(scene: &Scene) -> bool {
    let guest = scene.client.guest.to_string();
    scene.node(A).disk.files.lock().keys().any(|name| name.contains(&guest))
}

#[test]
fn a_call_off_bars_the_repeat_of_a_try_that_left_no_file() {
    play(|scene| async move {
        for _ in 0..2 {
            scene.lose_answer(A, snapshot(), is_captured, ms(3000)).await;
            sleep(ms(1000)).await;
        }
        scene.call(A, call_off()).await.unwrap();
        assert_eq!(scene.call(A, snapshot()).await.unwrap_err().code, Code::TooLate);
    });
}

#[test]
fn a_snapshot_is_called_off_while_its_guest_is_slow_to_stop() {
    play(|scene| async move {
        let process = scene.process();
        process.freeze();
        scene.record(A, Harm::HostDisturbed, ms(500));
        let after = async |time, call| {
            sleep(ms(time)).await;
            scene.call(A, call).await
        };
        let thaw = async {
            sleep(ms(500)).await;
            process.thaw();
        };
        let (taken, ended, ()) =
            tokio::join!(biased; after(0, snapshot()), after(200, call_off()), thaw);
        ended.unwrap();
        assert_eq!(taken.unwrap_err().code, Code::TooLate);
        assert!(scene.until_copy(A, runs).await < ms(100));
        assert!(!has_file(&scene));
    });
}

#[test]
fn a_repeat_that_waits_for_its_first_try_does_not_outrun_a_call_off() {
    play(|scene| async move {
        let disk = scene.node(A).disk.clone();
        scene.record(A, Harm::HostDisturbed, ms(30_000));
        disk.troubles.slow.fetch_add(1, Relaxed);
        disk.troubles.least_delay.store(60, Relaxed);
        let end = async {
            sleep(ms(50)).await;
            scene.call(A, call_off()).await
        };
        let (first, repeat, ended) =
            tokio::join!(biased; scene.call(A, snapshot()), scene.call(A, snapshot()), end);
        disk.troubles.slow.fetch_sub(1, Relaxed);
        disk.troubles.least_delay.store(0, Relaxed);
        ended.unwrap();
        assert_eq!((first.is_ok(), repeat.is_ok()), (has_file(&scene), has_file(&scene)));
    });
}

#[test]
fn a_host_does_not_claim_that_another_has_served_a_snapshot() {
    play(|scene| async move {
        scene.lose_answer(A, snapshot(), is_captured, ms(3000)).await;
        let id = scene.start(move_to(B)).await;
        assert_eq!(scene.outcome_of(&id).await, Outcome::Committed);
        let refusal = scene.call(B, snapshot()).await.unwrap_err();
        assert!(refusal.detail.contains("may have left"), "{refusal}");
        scene.call(CONTROLLER, snapshot()).await.unwrap();
    });
}

#[test]
fn a_call_off_is_too_late_for_a_file_that_is_kept_wherever_the_guest_is() {
    play(|scene| async move {
        scene.call(A, snapshot()).await.unwrap();
        scene.fault(Kind::KillHost, A, ms(100)).await.await.unwrap();
        sleep(ms(3000)).await;
        let id = scene.start(move_to(B)).await;
        assert_eq!(scene.end_of(&id).await.1, Landed::Destination);
        let refusal = scene.call(B, call_off()).await.expect_err("it is said to be called off");
        assert_eq!(refusal.code, Code::TooLate);
        scene.call(CONTROLLER, snapshot()).await.unwrap();
    });
}

#[test]
fn only_its_caller_calls_off_a_snapshot_between_tries() {
    play(|scene| async move {
        let (request_id, caller) = ("snapshot".to_owned(), Some("job".to_owned()));
        let jobs = GuestCall::Snapshot { request_id, caller, max_hold: ms(30_000) };
        scene.lose_answer(A, jobs.clone(), is_captured, ms(3000)).await;
        sleep(ms(1000)).await;
        for id in ["snapshot".into(), snapshot_try_id("snapshot", 1)] {
            let outcome = scene.call(A, call_off_as("other", &id)).await;
            assert!(outcome.is_err(), "another token has called it off");
        }
        scene.lose_answer(A, jobs.clone(), is_captured, ms(3000)).await;
        sleep(ms(1000)).await;
        scene.call(A, call_off_as("job", "snapshot")).await.unwrap();
        assert_eq!(scene.call(A, jobs).await.unwrap_err().code, Code::TooLate);
    });
}

fn call_off_as(caller: &str, request_id: &str) -> GuestCall {
    let call = CommandCall::new(
        format!("{caller}-{}", request_id.len()),
        Command::CancelPause { request_id: request_id.into() },
    );
    GuestCall::Command(CommandCall { caller: Some(caller.into()), ..call })
}
