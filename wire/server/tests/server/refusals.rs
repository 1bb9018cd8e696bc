//! Every error is a problem that names its cause, and changes nothing.

use crate::rig::{GUEST_ID, Rig};

#[tokio::test]
async fn bad_input_is_named_and_changes_nothing() {
    let rig = Rig::start().await;
    let long = |key: &str| format!(r#"{{"ttl": "1s", "{key}": "{}"}}"#, "é".repeat(65));
    let deep = format!(r#"{{"name": "a", "x": {}{}}}"#, "[".repeat(5000), "]".repeat(5000));
    let cases = [
        ("pause", "", "missing field `ttl`"),
        ("pause", "{", "EOF"),
        ("pause", r#"["1s"]"#, "not a JSON object"),
        ("pause", r#"{"ttl": "1s"} x"#, "trailing"),
        ("pause", r#"{"ttl": "1s", "tll": 1}"#, "unknown field `tll`"),
        ("pause", r#"{"ttl": "1s", "ttl": "2s"}"#, "duplicate field `ttl`"),
        ("pause", r#"{"ttl": 5}"#, "ttl: invalid type"),
        ("pause", r#"{"ttl": "5"}"#, "not a duration"),
        ("pause", r#"{"ttl": "18446744073709551615s 1000000000ns"}"#, "ten years"),
        ("pause", r#"{"ttl": "0s"}"#, "at least 1ms"),
        ("pause", &long("holder"), "holder is 1 to 128 bytes, not 130"),
        ("pause", &long("request_id"), "request_id is 1 to 128 bytes"),
        ("reboot", r#"{"request_id": ""}"#, "request_id is 1 to 128 bytes"),
        ("resume", "", "either epoch or pause_request_id"),
        ("resume", r#"{"epoch": 1, "pause_request_id": "a"}"#, "either"),
        ("resume", r#"{"epoch": -1}"#, "epoch: invalid value"),
        ("resume", r#"{"epoch": 1, "guest_id": "vm"}"#, "32 hex digits"),
    ];
    for (verb, body, cause) in cases {
        let reply = rig.call(&format!("POST /v1/guests/vm/{verb}"), body).await;
        reply.assert_problem(400, "invalid", cause);
    }
    rig.call("POST /v1/guests", &deep).await.assert_problem(400, "invalid", "recursion limit");
    rig.call("GET /v1/guests/%ff", "").await.assert_problem(400, "invalid", "UTF-8");
    rig.call("GET /v1/hosts?limt=1", "").await.assert_problem(400, "invalid", "`limt`");
    for query in ["hosts?guest", "drains?guest", "guests?drain", "snapshots?state"] {
        let reply = rig.call(&format!("GET /v1/{query}=x"), "").await;
        reply.assert_problem(400, "invalid", "cannot be narrowed");
    }
    assert_eq!(rig.guest.epoch(), 0);
}

#[tokio::test]
async fn wrong_routes_and_methods_are_problems_too() {
    let rig = Rig::start().await;
    rig.call("GET /v2/guests", "").await.assert_problem(404, "not_found", "/v2/guests");
    rig.call("GET /v1/hosts", "").await.assert_problem(404, "not_here", "ask a controller");
    rig.call("POST /healthz", "").await.assert_problem(405, "invalid", "POST");
    let reply = rig.call("GET /v1/guests/vm/pause", "").await;
    reply.assert_problem(405, "invalid", "GET");
    assert!(reply.head.contains("allow: POST"), "{}", reply.head);
}

#[tokio::test]
async fn a_post_needs_no_body_and_a_repeat_gets_the_first_answer() {
    let rig = Rig::start().await;
    let suspended = rig.call("POST /v1/guests/vm/suspend", "").await;
    assert_eq!((suspended.status, &suspended.json["epoch"]), (200, &1.into()));
    let repeat = format!(r#"{{"request_id": {}}}"#, suspended.json["request_id"]);
    assert_eq!(rig.call("POST /v1/guests/vm/suspend", &repeat).await.json, suspended.json);
    rig.call("POST /v1/guests/vm/suspend", "{}").await.assert_problem(409, "suspended", "epoch 1");
}

#[tokio::test]
async fn a_resume_with_a_guest_id_never_hits_another_guest_of_that_name() {
    let rig = Rig::start().await;
    rig.call("POST /v1/guests/vm/pause", r#"{"ttl": "forever"}"#).await;
    let resume = |id: &str| format!(r#"{{"epoch": 1, "guest_id": "{id}"}}"#);
    let earlier = resume(&"1".repeat(32));
    assert_eq!(rig.call("POST /v1/guests/vm/resume", &earlier).await.status, 404);
    assert_eq!(rig.call(&format!("POST /v1/guests/{GUEST_ID}/resume"), &earlier).await.status, 409);
    assert_eq!(rig.guest.holds(), 1);
    let released = rig.call("POST /v1/guests/vm/resume", &resume(GUEST_ID)).await;
    assert_eq!(released.json["state"], "running");
}

#[tokio::test]
async fn a_route_that_takes_no_query_or_no_body_refuses_one() {
    let rig = Rig::start().await;
    for call in ["POST /v1/guests/vm/suspend", "POST /v1/drains", "DELETE /v1/guests/vm"] {
        let reply = rig.call(&format!("{call}?dry_run=true"), "").await;
        reply.assert_problem(400, "invalid", "dry_run");
    }
    rig.call("GET /v1/tokens?name=a", "").await.assert_problem(400, "invalid", "takes no query");
    for call in ["DELETE /v1/guests/vm", "GET /v1/guests/vm/meter", "GET /v1/hosts"] {
        let reply = rig.call(call, r#"{"guest_id": "other"}"#).await;
        reply.assert_problem(400, "invalid", "takes no body");
    }
    assert_eq!(rig.guest.arrived.load(std::sync::atomic::Ordering::SeqCst), 0);
    for keyless in ["", "null", " { } "] {
        assert_eq!(rig.call("GET /v1/guests/vm/meter?", keyless).await.status, 200);
    }
}

#[tokio::test]
async fn a_panic_costs_only_its_own_call() {
    let rig = Rig::start().await;
    rig.call("GET /v1/guests/cursed/meter", "").await.assert_problem(503, "unreachable", "failed");
    assert_eq!(rig.call("GET /v1/guests/vm/meter", "").await.status, 200);
}
