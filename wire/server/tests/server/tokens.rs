//! Who gets in, and how far.

use std::os::unix::fs::PermissionsExt;

use stillpoint_api::Code;
use stillpoint_http::access::{self, Checker, Claims, Scope, Signer};
use stillpoint_http::{Plain, Resume};

use crate::rig::{GUEST_ID, Rig, UNREADABLE, forever};

#[tokio::test]
async fn every_route_but_health_needs_a_token() {
    let rig = Rig::start().await;
    let document = stillpoint_server::openapi();
    for (path, operations) in document["paths"].as_object().unwrap() {
        for method in operations.as_object().unwrap().keys() {
            let line = format!("{} {}", method.to_uppercase(), path.replace(['{', '}'], ""));
            let reply = rig.send(&format!("{line} HTTP/1.1\r\nconnection: close\r\n\r\n")).await;
            match path.as_str() {
                "/healthz" | "/readyz" => assert_eq!(reply.json, serde_json::json!({"ok": true})),
                _ => reply.assert_problem(401, "unauthorized", "Bearer"),
            }
        }
    }
}

#[tokio::test]
async fn only_this_clusters_living_tokens_count() {
    let rig = Rig::start().await;
    let admin = Claims::new("admin", Scope::Admin, None);
    let (reader, foreign) = (rig.token("reader", Scope::Read), Signer::generate().sign(&admin));
    let (claims, signature) = (foreign.rsplit_once('.').unwrap().0, reader.rsplit('.').next());
    let cases = [
        (foreign.clone(), "not from this cluster"),
        (format!("{claims}.{}", signature.unwrap()), "not from this cluster"),
        (format!("{claims}."), "not from this cluster"),
        ("letmein".into(), "not from this cluster"),
        (rig.signer.sign(&Claims { expires_at: Some(1), ..admin }), "expired"),
    ];
    for (token, cause) in cases {
        let client = rig.client_with(token, &[rig.address]);
        let problem = client.pause("vm", forever()).await.unwrap_err();
        assert!(problem.code == Code::Unauthorized && problem.detail.contains(cause), "{problem}");
    }
    assert_eq!(rig.guest.epoch(), 0);
}

#[tokio::test]
async fn a_scope_allows_its_own_calls_and_no_more() {
    let rig = Rig::start().await;
    let reader = rig.client_with(rig.token("page", Scope::Read), &[rig.address]);
    let backup = rig.client_with(rig.token("backup", Scope::Holds), &[rig.address]);
    reader.meter::<()>("vm").await.unwrap();
    let refusals = [
        reader.pause("vm", forever()).await.err(),
        reader.checksum("vm").await.err(),
        reader.snapshot_file("any").await.err(),
        reader.restart_meter::<()>("vm").await.err(),
        backup.suspend("vm", Plain::default()).await.err(),
        backup.reboot("vm", Plain::default()).await.err(),
        backup.delete_guest(GUEST_ID).await.err(),
        backup.cordon("any").await.err(),
    ];
    assert_eq!(refusals.map(|refusal| refusal.unwrap().code), [Code::Forbidden; 8]);
    let paused = backup.pause("vm", forever()).await.unwrap();
    backup.resume("vm", Resume::of(&paused)).await.unwrap();
}

#[tokio::test]
async fn the_token_that_a_host_is_shown_for_one_file_opens_nothing_else() {
    let rig = Rig::start().await;
    let only = Some("/v1/snapshots/a b/file".into());
    let token = rig.signer.sign(&Claims { only, ..Claims::new("controller", Scope::Holds, None) });
    let host = rig.client_with(token, &[rig.address]);
    assert_eq!(host.snapshot_file("a b").await.err().unwrap().code, Code::NotFound);
    assert_eq!(host.snapshot_file("other").await.err().unwrap().code, Code::Forbidden);
    assert_eq!(host.pause("vm", forever()).await.unwrap_err().code, Code::Forbidden);
}

#[test]
fn hosts_can_check_tokens_but_not_make_them() {
    let dir = tempfile::tempdir().unwrap();
    let (controller, host) = (dir.path().join("controller"), dir.path().join("host"));
    let signer = Signer::generate();
    signer.save_for_controller(&controller).unwrap();
    signer.save_for_host(&host).unwrap();
    let token = signer.sign(&Claims::new("admin", Scope::Admin, None));
    assert_eq!(Checker::load(&host).unwrap().check(&token).unwrap().scope, Scope::Admin);
    assert!(Signer::load(&host).is_err());
    Signer::load(&controller).unwrap().checker().check(&token).unwrap();
    let key = controller.join(access::SIGNING_KEY_FILE).metadata().unwrap();
    assert_eq!(key.permissions().mode() & 0o777, 0o600);
}

#[tokio::test]
async fn only_an_administrator_can_delete_a_snapshot_that_cannot_be_read() {
    let rig = Rig::start().await;
    let job = rig.client_with(rig.token("backup", Scope::Holds), &[rig.address]);
    assert_eq!(job.delete_snapshot(UNREADABLE).await.unwrap_err().code, Code::Unreachable);
    rig.client().delete_snapshot(UNREADABLE).await.unwrap();
}

#[tokio::test]
async fn a_call_is_served_on_behalf_of_its_token() {
    let (rig, claims) = (Rig::start().await, Claims::new("page", Scope::Read, None));
    let client = rig.client_with(rig.signer.sign(&claims), &[rig.address]);
    let bearer =
        stillpoint_api::Bearer { key_set: Some(0), ..stillpoint_api::Bearer::of(&claims.id) };
    assert_eq!(client.meter("whose").await, Ok(Some(bearer)));
}

#[tokio::test]
async fn a_confined_call_takes_its_labels_along_to_the_host() {
    let (rig, claims) = (Rig::start().await, Claims::new("alice", Scope::Holds, None));
    let labels = stillpoint_api::Labels::from([("tenant".into(), "alice".into())]);
    let token = rig.signer.sign(&Claims { labels: labels.clone(), ..claims });
    rig.client_with(token, &[rig.address]).pause("vm", forever()).await.unwrap();
    let bearer = rig.guest.bearer.lock().take().unwrap();
    assert_eq!(bearer.confined_to, Some((GUEST_ID.into(), labels).into()));
}

#[tokio::test]
async fn a_node_that_doubts_its_revocations_serves_nothing_but_withdrawals() {
    let rig = Rig::start().await;
    let pause = r#"{"ttl": "forever", "request_id": "nightly", "try_id": "1"}"#;
    assert_eq!(rig.call("POST /v1/guests/vm/pause", pause).await.status, 200);
    // Under another path, so that the server does not remember the pause.
    let resume = format!("POST /v1/guests/{GUEST_ID}/resume");
    let withdrawal = r#"{"pause_request_id": "nightly", "try_id": "1"}"#;

    *rig.guest.token_refusal.lock() = Some(stillpoint_api::revoked_token());
    rig.call(&resume, withdrawal).await.assert_problem(401, "unauthorized", "revoked");
    *rig.guest.token_refusal.lock() = Some(stillpoint_api::Problem::unsent("an old list"));
    for other in [r#"{"epoch": 1}"#, r#"{"pause_request_id": "nightly"}"#] {
        rig.call(&resume, other).await.assert_problem(503, "unreachable", "an old list");
    }
    assert_eq!((rig.call(&resume, withdrawal).await.status, rig.guest.holds()), (200, 0));
}

#[tokio::test]
async fn a_node_that_is_out_of_touch_serves_commands_and_destroys_no_guest() {
    let rig = Rig::start().await;
    rig.guest.is_out_of_touch.store(true, std::sync::atomic::Ordering::SeqCst);
    for doomed in ["guests/vm".to_owned(), format!("snapshots/{UNREADABLE}")] {
        let reply = rig.call(&format!("DELETE /v1/{doomed}"), "").await;
        reply.assert_problem(503, "unreachable", "no word of revoked tokens");
    }
    let job = rig.client_with(rig.token("job", Scope::Holds), &[rig.address]);
    let hold = job.pause("vm", forever()).await.unwrap();
    rig.client().resume("vm", Resume::of(&hold)).await.unwrap();
    rig.client().suspend("vm", Plain::default()).await.unwrap();
}
