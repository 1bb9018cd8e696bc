//! Pauses, resumes and suspension on a guest that stays where it is.

use std::time::Duration;

use futures_util::future::join_all;
use itertools::Itertools;

use crate::harness::*;

#[tokio::test]
async fn overlapping_holds_and_a_suspension_end_in_every_order() {
    const SUSPENSION: usize = 3;
    let lab = &Lab::start().await;
    let orders = (0..4).permutations(4).enumerate().map(async |(number, order)| {
        let guest = &lab.create(small(&format!("guest-{number}"))).await.name;
        lab.assert_runs(guest).await;
        let mut epochs = Vec::new();
        for _ in 0..SUSPENSION {
            epochs.push(lab.pause(guest).await.epoch);
        }
        epochs.push(lab.suspend(guest).await);
        assert!(epochs.is_sorted_by(|earlier, later| earlier < later), "{epochs:?}");
        let steps = lab.show(guest).await.steps;
        for (done, &next) in order.iter().enumerate() {
            assert_eq!(lab.assert_still(guest).await.steps, steps, "in order {order:?}");
            let released = match next {
                SUSPENSION => lab.wake(guest, epochs[next]).await,
                _ => lab.resume(guest, epochs[next]).await,
            };
            let expected = match &order[done + 1..] {
                [] => (GuestState::Running, 0),
                left if left.contains(&SUSPENSION) => (GuestState::Suspended, left.len() - 1),
                left => (GuestState::Paused, left.len()),
            };
            assert_eq!((released.state, released.holds_left as usize), expected, "{order:?}");
        }
        lab.assert_runs(guest).await;
    });
    assert_eq!(join_all(orders).await.len(), 24);
}

#[tokio::test]
async fn nothing_stale_wakes_a_sleeper() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let used_hold = lab.pause("g").await.epoch;
    lab.resume("g", used_hold).await;
    let used_sleep = lab.suspend("g").await;
    lab.wake("g", used_sleep).await;
    let live_hold = lab.pause("g").await.epoch;
    let sleep = lab.suspend("g").await;
    let steps = lab.show("g").await.steps;

    assert_eq!(lab.resume("g", live_hold).await.state, GuestState::Suspended);
    lab.api.reboot("g", Plain::default()).await.unwrap();
    for host in [A, B] {
        for epoch in [used_hold, used_sleep, live_hold, sleep, sleep + 1000] {
            let problem = lab.api.resume("g", Resume::at(epoch)).await.unwrap_err();
            assert!(matches!(problem.code, Code::StaleEpoch | Code::Suspended), "{problem}");
        }
        for epoch in [used_hold, used_sleep, live_hold, sleep + 1000] {
            refused(lab.api.wake("g", Wake::at(epoch)).await, Code::StaleEpoch);
        }
        let asleep = lab.assert_at("g", host, GuestState::Suspended).await;
        assert_eq!((&asleep.steps, asleep.suspended_at, asleep.reboots), (&steps, Some(sleep), 0));
        lab.move_to("g", if host == A { B } else { C }).await;
    }
    lab.wake("g", sleep).await;
    assert_eq!(lab.assert_runs("g").await.reboots, 1, "the reset waited for the wake");
}

#[tokio::test]
async fn a_hold_lapses_no_sooner_than_its_renewal_allows_and_its_holder_is_told() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let hold = lab.api.pause("g", Pause::lasting(unit("1h"))).await.unwrap().epoch;
    let (_, held_for) = timed(async {
        lab.api.renew("g", Renew::new(hold, unit("500ms"))).await.unwrap();
        lab.assert_runs("g").await
    })
    .await;
    assert!(held_for >= unit::<Span>("500ms").0, "{held_for:?}");
    refused(lab.api.resume("g", Resume::at(hold)).await, Code::HoldLapsed);
    refused(lab.api.renew("g", Renew::new(hold, unit("1h"))).await, Code::HoldLapsed);
}

#[tokio::test]
async fn a_pause_that_was_cancelled_in_transit_takes_no_hold() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let cancel = Resume { pause_request_id: Some("late".into()), ..Resume::default() };
    lab.api.resume("g", cancel).await.unwrap();
    let late = Pause { request_id: Some("late".into()), ..forever() };
    refused(lab.api.pause("g", late).await, Code::TooLate);
    lab.assert_runs("g").await;
}

#[tokio::test]
async fn a_resume_leaves_a_later_guest_of_the_same_name_alone() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let first = lab.pause("g").await;
    lab.api.delete_guest("g").await.unwrap();
    lab.create(small("g")).await;
    let second = lab.pause("g").await;
    assert_ne!(first.guest_id, second.guest_id);
    let late = Resume { epoch: Some(second.epoch), ..Resume::of(&first) };
    lab.api.resume("g", late).await.unwrap_err();
    lab.assert_at("g", A, GuestState::Paused).await;
}

/// The pause reaches the frozen process's socket, and is read after the thaw.
async fn refuses_in_time_while_frozen(lab: &Lab, client: Client, frozen: Process) {
    Process::freeze_all(&[frozen]).unwrap();
    let (outcome, took) = timed(client.pause("g", forever())).await;
    frozen.thaw();
    let problem = outcome.unwrap_err();
    assert!(matches!(problem.code, Code::Unreachable | Code::VcpuUnresponsive), "{problem}");
    assert!(took < PAUSE_LIMIT, "{took:?}");
    patiently("the withdrawal", client.withdrawn()).await;
    sleep(A_WHILE).await;
    lab.assert_runs("g").await;
    let hold = lab.pause("g").await;
    assert_eq!(lab.resume("g", hold.epoch).await.holds_left, 0);
}

async fn refuses_while_daemon_is_frozen(node: &str) {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let daemon = Process::find(lab.node(node).unwrap().pid.unwrap()).unwrap();
    refuses_in_time_while_frozen(&lab, lab.client(), daemon).await;
}

#[tokio::test]
async fn a_frozen_guest_refuses_a_pause_in_time_and_keeps_no_hold() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    for client in [lab.client(), lab.host_client(A).unwrap()] {
        refuses_in_time_while_frozen(&lab, client, lab.process_of("g").await).await;
    }
}

#[tokio::test]
async fn a_frozen_host_daemon_refuses_a_pause_in_time_and_keeps_no_hold() {
    refuses_while_daemon_is_frozen(A).await;
}

#[tokio::test]
async fn a_frozen_controller_refuses_a_pause_in_time_and_keeps_no_hold() {
    refuses_while_daemon_is_frozen(CONTROLLER).await;
}

#[tokio::test]
async fn a_frozen_guest_delays_none_of_its_neighbours() {
    let lab = Lab::start().await;
    lab.create(small("frozen")).await;
    lab.create(small("g")).await;
    Process::freeze_all(&[lab.process_of("frozen").await]).unwrap();
    let stuck = join_all((0..50).map(|_| lab.api.pause("frozen", forever())));
    let neighbour = async {
        let hold = lab.pause("g").await;
        lab.move_to("g", B).await;
        lab.resume("g", hold.epoch).await;
    };
    let (stuck, ()) = tokio::join!(stuck, neighbour);
    assert!(stuck.iter().all(Result::is_err));
    lab.assert_at("g", B, GuestState::Running).await;
}

#[tokio::test]
async fn a_host_serves_its_own_guests_while_no_controller_is_up() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let outage = lab.fault(FaultKind::Kill, CONTROLLER).await;
    let hold = lab.host_client(A).unwrap().pause("g", forever()).await.unwrap();
    refused(lab.host_client(B).unwrap().pause("g", forever()).await, Code::NotHere);
    lab.recover(outage).await;
    lab.assert_at("g", A, GuestState::Paused).await;
    lab.resume("g", hold.epoch).await;
    lab.assert_runs("g").await;
}

#[tokio::test]
async fn the_withdrawer_waits_for_a_lost_guest_that_is_recovered_with_its_hold() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    lab.api.pause("g", Pause { request_id: Some("failed".into()), ..forever() }).await.unwrap();
    let (_, held) = lab.hold_at(Step::Given, unhurried("g", B)).await;
    let dead = lab.fault(FaultKind::PowerOff, B).await;
    drop(held);
    lab.recover(dead).await;
    lab.assert_lost("g").await;

    // The CLI's own first withdrawal is refused.
    let (cli, owed) = (lab.client(), serde_json::json!({"g": [{"request_id": "failed"}]}));
    cli.take_over(serde_json::from_value(owed).unwrap());
    assert_eq!(cli.withdrawn().await.len(), 1);
    let task = serde_json::json!({
        "config": lab.client_config(),
        "owed": cli.owed(),
        "limit": 3 * PATIENCE,
    });
    let mut command = std::process::Command::new(PROGRAM);
    let mut process = command.arg("withdraw").stdin(std::process::Stdio::piped()).spawn().unwrap();
    serde_json::to_writer(process.stdin.take().unwrap(), &task).unwrap();
    sleep(Duration::from_secs(3)).await;
    assert!(process.try_wait().unwrap().is_none(), "it has given up");
    let recover = async || Ok(lab.api.recover("g", Recover::default()).await?);
    eventually("it is recovered", recover).await;
    let ended = tokio::task::spawn_blocking(move || process.wait());
    assert!(patiently("the withdrawal", ended).await.unwrap().unwrap().success());
    lab.assert_runs("g").await;
}
