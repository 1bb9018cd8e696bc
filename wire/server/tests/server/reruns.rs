//! A pause that is run again under its caller's request id.

use std::sync::atomic::Ordering;

use stillpoint_api::Code;
use stillpoint_http::access::Scope;
use stillpoint_http::{Client, Pause, Plain, Resume};
use tokio::net::TcpSocket;

use crate::rig::{Rig, forever, until};

fn nightly() -> Pause {
    Pause { request_id: Some("nightly".into()), ..forever() }
}

async fn lose_the_reply(rig: &Rig, client: &Client) {
    rig.guest.gate.send_replace(false);
    assert!(client.pause("mute", nightly()).await.unwrap_err().outcome_unknown());
    rig.guest.gate.send_replace(true);
    client.withdrawn().await;
    until(|| rig.guest.gate.receiver_count() == 0).await;
}

#[tokio::test]
async fn a_rerun_that_fails_leaves_the_hold_that_was_granted() {
    let rig = Rig::start().await;
    rig.client().pause("vm", nightly()).await.unwrap();
    lose_the_reply(&rig, &rig.client()).await;
    assert_eq!(rig.guest.holds(), 1);
}

#[tokio::test]
async fn a_rerun_of_a_pause_that_failed_takes_a_hold() {
    let rig = Rig::start().await;
    lose_the_reply(&rig, &rig.client()).await;
    assert_eq!(rig.guest.holds(), 0);
    let paused = rig.client().pause("vm", nightly()).await.unwrap();
    assert_eq!((rig.guest.holds(), rig.guest.epoch()), (1, paused.epoch));
}

#[tokio::test]
async fn a_rerun_is_refused_once_its_hold_has_ended() {
    for resume in
        [Resume::at(1), Resume { pause_request_id: nightly().request_id, ..Resume::default() }]
    {
        let rig = Rig::start().await;
        let client = rig.client();
        client.pause("vm", nightly()).await.unwrap();
        client.resume("vm", resume).await.unwrap();
        assert_eq!(client.pause("vm", nightly()).await.unwrap_err().code, Code::TooLate);
        assert_eq!(rig.guest.holds(), 0);
    }
}

#[tokio::test]
async fn a_withdrawal_that_is_refused_is_not_taken_as_confirmed() {
    for pause in [forever(), nightly()] {
        let rig = Rig::start().await;
        let client = rig.client();
        let problem = client.pause("leaving", pause).await.unwrap_err();
        let [left] = &client.withdrawn().await[..] else { panic!("one hold is left") };
        assert!(problem.detail.contains(&left.request_id) && rig.guest.holds() == 1, "{problem}");
    }
}

#[tokio::test]
async fn only_its_own_caller_can_withdraw_a_try() {
    let rig = Rig::start().await;
    let pause = r#"{"ttl": "forever", "request_id": "nightly", "try_id": "1"}"#;
    assert_eq!(rig.call("POST /v1/guests/vm/pause", pause).await.status, 200);
    let (pause_request_id, try_id) = (nightly().request_id, Some("1".into()));
    let withdrawal = Resume { pause_request_id, try_id, ..Resume::default() };
    let other = rig.client_with(rig.token("other", Scope::Holds), &[rig.address]);
    assert_eq!(other.resume("vm", withdrawal.clone()).await.unwrap().holds_left, 1);
    assert_eq!(rig.client().resume("vm", withdrawal).await.unwrap().holds_left, 0);
}

#[tokio::test]
async fn an_id_from_a_reply_does_not_act_again_once_the_guest_has_forgotten_it() {
    let rig = Rig::start().await;
    let client = rig.client();
    let by_server = rig.call("POST /v1/guests/vm/reboot", "").await.json["request_id"].clone();
    let by_client = client.reboot("vm", Plain::default()).await.unwrap().request_id;
    rig.guest.forget();
    for id in [by_server.as_str().unwrap(), &by_client] {
        let repeat = Plain { request_id: Some(id.into()), ..Plain::default() };
        assert_eq!(client.reboot("vm", repeat).await.unwrap_err().code, Code::TooOld);
    }
    client.reboot("vm", Plain::default()).await.unwrap();
    assert_eq!(rig.call("POST /v1/guests/vm/reboot", "").await.status, 200);
    lose_the_reply(&rig, &client).await;
    client.pause("slow", forever()).await.unwrap();
}

#[tokio::test]
async fn a_token_that_is_revoked_during_a_pause_can_withdraw_that_pause_and_no_other() {
    for pause in [forever(), nightly()] {
        let rig = Rig::start().await;
        let others = r#"{"ttl": "forever", "request_id": "other", "try_id": "1"}"#;
        assert_eq!(rig.call("POST /v1/guests/vm/pause", others).await.status, 200);
        let client = rig.client();
        let granted = client.pause("vm", forever()).await.unwrap();
        let revoke = async {
            until(|| rig.guest.holds() == 3).await;
            rig.guest.revokes_all.store(true, Ordering::SeqCst);
        };
        let (outcome, ()) = tokio::join!(client.pause("mute", pause), revoke);
        assert!(outcome.unwrap_err().outcome_unknown());
        rig.guest.gate.send_replace(true);
        assert_eq!((client.withdrawn().await, rig.guest.holds()), (vec![], 2));

        let by_id = |id: &str| Resume { pause_request_id: Some(id.into()), ..Resume::default() };
        let anothers_try = Resume { try_id: Some("1".into()), ..by_id("other") };
        for resume in [Resume::of(&granted), by_id(&granted.request_id), anothers_try] {
            assert_eq!(client.resume("vm", resume).await.unwrap_err().code, Code::Unauthorized);
        }
    }
}

#[tokio::test]
async fn a_revoked_administrator_cannot_withdraw_a_pause_that_it_has_only_repeated() {
    let rig = Rig::start().await;
    let job = rig.client_with(rig.token("job", Scope::Holds), &[rig.address]);
    job.pause("vm", nightly()).await.unwrap();
    let head = rig.head("POST /v1/guests/vm/VERB", 0);
    let call = async |verb: &str, body: &str| {
        let fields = format!("stillpoint-own-id: 1\r\ncontent-length: {}", body.len());
        let head = head.replacen("VERB", verb, 1).replace("content-length: 0", &fields);
        rig.send(&(head + body)).await.status
    };
    assert_eq!(call("pause", r#"{"ttl": "forever", "request_id": "nightly"}"#).await, 200);
    rig.guest.revokes_all.store(true, Ordering::SeqCst);
    let status = call("resume", r#"{"pause_request_id": "nightly"}"#).await;
    assert_eq!((status, rig.guest.holds()), (403, 1));
}

/// Only the server that took a pause lets a revoked token withdraw it.
#[tokio::test]
async fn a_withdrawal_outlasts_the_silence_of_the_server_that_took_its_pause() {
    let rig = Rig::start().await;
    let ((taker, freezer), other) = (rig.serve_freezably(), TcpSocket::new_v4().unwrap());
    other.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let client = rig.client_of(&[taker, other.local_addr().unwrap()]);
    let freeze = async {
        until(|| rig.guest.holds() == 1).await;
        let frozen = freezer.freeze().await;
        rig.guest.revokes_all.store(true, Ordering::SeqCst);
        rig.serve_on(other.listen(16).unwrap());
        frozen
    };
    let (outcome, frozen) = tokio::join!(client.pause("mute", nightly()), freeze);
    outcome.unwrap_err();
    rig.guest.gate.send_replace(true);
    tokio::time::sleep(std::time::Duration::from_secs(7)).await;
    drop(frozen);
    assert_eq!((client.withdrawn().await, rig.guest.holds()), (vec![], 0));
}
