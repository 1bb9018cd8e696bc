//! The client against servers that are down, frozen or slow.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use stillpoint_api::Code;
use stillpoint_http::{Pause, Plain, Resume};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::rig::{CONTESTED_ID, Rig, forever, listener, until};

const PROMISE: Duration = Duration::from_secs(2);

#[tokio::test]
async fn a_pause_gets_past_a_dead_and_a_frozen_server() {
    let rig = Rig::start().await;
    let (dead, (_frozen, frozen)) = (listener().await.1, listener().await);
    // Each client starts at a server of its own choice.
    for _ in 0..8 {
        let client = rig.client_of(&[dead, frozen, rig.address]);
        let began = Instant::now();
        let paused = client.pause("vm", forever()).await.unwrap();
        assert!(began.elapsed() < PROMISE);
        assert_eq!(client.resume("vm", Resume::of(&paused)).await.unwrap().holds_left, 0);
    }
}

#[tokio::test]
async fn only_one_call_tries_a_server_that_was_silent() {
    let rig = Rig::start().await;
    let (_frozen, frozen) = listener().await;
    let client = rig.client_of(&[frozen, rig.address]);
    let waited = async |_| {
        let began = Instant::now();
        client.guest("vm").await.unwrap();
        began.elapsed() >= PROMISE
    };
    let count_waits = async || {
        let calls = futures_util::future::join_all((0..20).map(waited)).await;
        calls.into_iter().filter(|waited| *waited).count()
    };
    assert!(count_waits().await >= 10);
    // It is shunned for so long.
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert!(count_waits().await < 10);
}

#[tokio::test]
async fn a_pause_that_reached_nobody_says_so_and_may_be_repeated() {
    let rig = Rig::start().await;
    let client = rig.client_of(&[listener().await.1]);
    let problem = client.pause("vm", forever()).await.unwrap_err();
    assert!(problem.retryable && !problem.outcome_unknown(), "{problem:?}");
    client.withdrawn().await;
}

#[tokio::test]
async fn a_pause_at_a_frozen_server_is_refused_in_time_and_cancelled_after_the_thaw() {
    let rig = Rig::start().await;
    let (frozen, address) = listener().await;
    let client = rig.client_of(&[address]);
    let began = Instant::now();
    let problem = client.pause("vm", forever()).await.unwrap_err();
    assert!(began.elapsed() < PROMISE);
    assert!(problem.outcome_unknown() && !problem.retryable, "{problem:?}");
    let late = client.withdrawn_within(Duration::ZERO).await.remove(0);
    let pause = Pause { request_id: Some(late.request_id), ..forever() };
    rig.serve_on(frozen);
    assert_eq!(client.withdrawn().await, []);
    assert_eq!(rig.client().pause("vm", pause).await.unwrap_err().code, Code::TooLate);
    assert_eq!(rig.guest.holds(), 0);
}

#[tokio::test]
async fn a_pause_that_is_served_after_its_caller_gave_up_leaves_no_hold() {
    let rig = Rig::start().await;
    let client = rig.client();
    let dropped = tokio::select! {
        _ = client.pause("slow", forever()) => false,
        () = until(|| rig.guest.arrived.load(Ordering::SeqCst) == 1) => true,
    };
    assert!(dropped && client.pause("slow", forever()).await.unwrap_err().outcome_unknown());
    rig.guest.gate.send_replace(true);
    client.withdrawn().await;
    until(|| rig.guest.gate.receiver_count() == 0).await;
    assert_eq!(rig.guest.holds(), 0);
}

#[tokio::test]
async fn a_pause_that_two_servers_deliver_takes_one_hold() {
    let rig = Rig::start().await;
    let (second, address) = listener().await;
    rig.serve_on(second);
    let client = rig.client_of(&[rig.address, address]);
    let open_for_both = async {
        until(|| rig.guest.arrived.load(Ordering::SeqCst) == 2).await;
        rig.guest.gate.send_replace(true);
        until(|| rig.guest.gate.receiver_count() == 0).await;
    };
    let (paused, ()) = tokio::join!(client.pause("slow", forever()), open_for_both);
    assert_eq!((paused.unwrap().epoch, rig.guest.holds()), (1, 1));
}

#[tokio::test]
async fn a_refusal_by_the_guest_is_not_taken_to_another_server() {
    let rig = Rig::start().await;
    let client = rig.client_of(&[rig.address, rig.address]);
    assert_eq!(client.pause("sealed", forever()).await.unwrap_err().code, Code::SwitchingOver);
    assert_eq!(rig.guest.arrived.load(Ordering::SeqCst), 1);
}

#[tokio::test]
async fn a_call_runs_to_its_end_when_its_client_leaves() {
    let rig = Rig::start().await;
    let mut stream = rig.connect().await;
    stream.write_all(rig.head("POST /v1/guests/slow/suspend", 0).as_bytes()).await.unwrap();
    until(|| rig.guest.arrived.load(Ordering::SeqCst) == 1).await;
    drop(stream);
    tokio::time::sleep(Duration::from_millis(200)).await;
    rig.guest.gate.send_replace(true);
    until(|| rig.guest.epoch() == 1).await;
}

#[tokio::test]
async fn a_server_that_thaws_does_not_serve_what_was_given_up_meanwhile() {
    let mut rig = Rig::start().await;
    let (address, freezer) = rig.serve_freezably();
    rig.address = address;
    let (http2, mut http1) = (rig.client(), rig.connect().await);
    // Enough calls to open each of the client's connections, or to follow the thaw on each.
    let use_all_connections = async || {
        for _ in 0..12 {
            http2.resume("vm", Resume::at(9)).await.unwrap_err();
        }
    };
    use_all_connections().await;
    let kept_alive = rig.head("GET /healthz", 0).replace("close", "keep-alive");
    http1.write_all(kept_alive.as_bytes()).await.unwrap();
    assert!(http1.read(&mut [0; 1024]).await.unwrap() > 0);

    let frozen = freezer.freeze().await;
    let pause = r#"{"ttl": "forever"}"#;
    let request = rig.head("POST /v1/guests/vm/pause", pause.len()) + pause;
    http1.write_all(request.as_bytes()).await.unwrap();
    http1.shutdown().await.unwrap();
    assert!(http2.suspend("vm", Plain::default()).await.unwrap_err().outcome_unknown());
    tokio::time::sleep(Duration::from_millis(200)).await;
    drop(frozen);

    use_all_connections().await;
    assert_eq!((rig.guest.holds(), rig.guest.epoch()), (0, 0));
}

#[tokio::test]
async fn a_refusal_that_nobody_remembers_does_not_settle_a_trip_that_is_still_open() {
    let rig = Rig::start().await;
    let client = rig.client_of(&[rig.address, rig.address]);
    let problem = client.meter::<()>(CONTESTED_ID).await.unwrap_err();
    assert!(problem.outcome_unknown() && problem.detail.contains("not now"), "{problem:?}");
    assert_eq!(client.meter::<()>(CONTESTED_ID).await.unwrap_err().code, Code::NoCapacity);
}

#[tokio::test]
async fn a_delete_succeeds_if_its_own_unanswered_trip_may_be_why_the_guest_is_gone() {
    let rig = Rig::start().await;
    let client = rig.client_of(&[rig.address, rig.address]);
    client.delete_guest(CONTESTED_ID).await.unwrap();
    assert_eq!(client.delete_guest(CONTESTED_ID).await.unwrap_err().code, Code::NotFound);
}

#[tokio::test]
async fn a_delete_of_a_missing_guest_fails_if_its_other_trip_has_no_connection_yet() {
    let (rig, (_frozen, frozen)) = (Rig::start().await, listener().await);
    // Each client starts at a server of its own choice.
    let clients = Vec::from_iter((0..24).map(|_| rig.client_of(&[frozen, rig.address])));
    let deletions = clients.iter().map(|client| client.delete_snapshot("host.typo"));
    for outcome in futures_util::future::join_all(deletions).await {
        assert_eq!(outcome.unwrap_err().code, Code::NotFound);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_withdrawal_outlives_the_runtime_that_began_it() {
    let rig = Rig::start().await;
    let client = rig.client();
    let job = client.clone();
    let on_its_own_runtime = move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        assert!(runtime.block_on(job.pause("mute", forever())).unwrap_err().outcome_unknown());
    };
    tokio::task::spawn_blocking(on_its_own_runtime).await.unwrap();
    rig.guest.gate.send_replace(true);
    let left = client.withdrawn_within(Duration::from_secs(20)).await;
    assert_eq!((left, rig.guest.holds()), (vec![], 0));
}

/// As a controller does that is cut off from the hosts, but not from the ledger.
#[tokio::test]
async fn a_command_leaves_a_server_that_answers_only_other_calls() {
    let rig = Rig::start().await;
    let client = rig.client_of(&[rig.address, rig.address]);
    let keep_reading = async {
        until(|| rig.guest.arrived.load(Ordering::SeqCst) > 0).await;
        loop {
            client.own_token().await.unwrap();
        }
    };
    let problem = tokio::select! {
        outcome = client.reboot(CONTESTED_ID, Plain::default()) => outcome.unwrap_err(),
        never = keep_reading => never,
    };
    assert!(problem.detail.contains("not now"), "the second server was not asked: {problem}");
}

#[tokio::test]
async fn a_pause_whose_second_trip_finds_the_guest_lost_is_withdrawn() {
    let rig = Rig::start().await;
    let client = rig.client_of(&[rig.address, rig.address]);
    client.pause("saved", forever()).await.unwrap_err();
    client.withdrawn().await;
    assert_eq!((rig.guest.epoch() > 0, rig.guest.holds()), (true, 0));
}

#[tokio::test]
async fn a_dead_server_does_not_hide_why_a_living_one_refuses() {
    let (rig, dead) = (Rig::start().await, listener().await.1);
    *rig.guest.token_refusal.lock() = Some(stillpoint_api::Problem::unsent("the reason"));
    // Each client starts at a server of its own choice.
    for _ in 0..16 {
        let problem = rig.client_of(&[dead, rig.address]).guest("vm").await.unwrap_err();
        assert!(problem.detail == "the reason" && !problem.outcome_unknown(), "{problem:?}");
    }
}
