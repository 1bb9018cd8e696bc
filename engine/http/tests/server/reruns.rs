//! A pause that is run again under its caller's request id.

use stillpoint_api::Code;
use stillpoint_http::access::Scope;
use stillpoint_http::{Client, Pause, Resume};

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
