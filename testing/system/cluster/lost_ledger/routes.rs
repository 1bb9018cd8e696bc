//! How each mutating route of `openapi.json` treats a repeat. `routes.json` must list them all.

use std::collections::BTreeMap;
use std::process::Stdio;

use serde::Deserialize;
use tokio::process::Command;

use super::*;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Routes {
    walked: BTreeMap<String, Walk>,
    /// With what a repeat does. This test does not call them.
    others: BTreeMap<String, String>,
}

/// A method and a path, with a body. `$id` is the id in the first answer, and `$rollout` that of a
/// standing rollout.
type Call = (String, Value);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Walk {
    before: Option<Call>,
    first: Call,
    undo: Call,
    /// A path, and the place in its answer that would show the effect.
    effect: (String, String),
    /// Each is refused under the used id.
    other_terms: BTreeMap<String, Value>,
    /// The fields that may differ in a repeat, with why.
    #[serde(default)]
    free: BTreeMap<String, String>,
}

fn routes() -> Routes {
    serde_json::from_str(include_str!("routes.json")).unwrap()
}

/// One try. A refusal has a `code`.
async fn send(lab: &Lab, (line, body): &Call) -> Value {
    let ((method, path), config) = (line.split_once(' ').unwrap(), lab.client_config());
    let mut curl = Command::new("curl");
    curl.args(["-s", "--noproxy", "*", "-X", method, "--oauth2-bearer", &config.token]);
    curl.arg("--cacert").arg(&config.ca).arg(format!("{}/v1{path}", config.api[0]));
    curl.args(body.is_object().then(|| ["--json".into(), body.to_string()]).into_iter().flatten());
    serde_json::from_str(run(curl.stdout(Stdio::piped())).await.done()).unwrap_or_default()
}

async fn settle(lab: &Lab, call: &Call) -> Value {
    eventually("the call is decided", async || {
        let answer = send(lab, call).await;
        ensure!(answer["retryable"] != true, "{call:?}: {answer}");
        Ok(answer)
    })
    .await
}

async fn must(lab: &Lab, call: &Call) -> Value {
    let answer = settle(lab, call).await;
    assert!(answer["code"].is_null(), "{call:?}: {answer}");
    answer
}

fn with((line, body): &Call, field: &str, value: Value) -> Call {
    let mut body = body.clone();
    body[field] = value;
    (line.clone(), body)
}

#[test]
fn every_mutating_route_and_each_of_its_fields_is_listed() {
    let api: Value = serde_json::from_str(include_str!("../../../../docs/openapi.json")).unwrap();
    let Routes { mut walked, mut others } = routes();
    for (path, methods) in api["paths"].as_object().unwrap() {
        let methods = methods.as_object().unwrap().iter();
        for (method, route) in methods.filter(|(method, _)| *method != "get") {
            let name = format!("{method} {path}");
            let Some(walk) = walked.remove(&name) else {
                assert!(others.remove(&name).is_some(), "how does {name} treat a repeat?");
                continue;
            };
            let body = route["requestBody"].to_string();
            let schema = body.split_once("schemas/").unwrap().1.split('"').next().unwrap();
            for field in
                api["components"]["schemas"][schema]["properties"].as_object().unwrap().keys()
            {
                let is_listed =
                    walk.other_terms.contains_key(field) || walk.free.contains_key(field);
                assert!(
                    is_listed || field == "request_id",
                    "may a repeat of {name} change {field}?"
                );
            }
        }
    }
    assert_eq!(walked.keys().chain(others.keys()).next(), None, "there is no such route");
}

#[tokio::test]
async fn no_repeat_acts_after_its_undoing_or_a_lost_ledger_and_other_terms_are_refused() {
    let lab = &Lab::with(|config| config.hosts = 6).await;
    for name in ["g", "held", "asleep"] {
        lab.create(small(name)).await;
    }
    let rollout = must(lab, &("POST /rollouts".into(), json!({ "hosts": ["host-4"] }))).await;
    let (mut repeats, mut passed) = (Vec::new(), Vec::new());
    for (number, walk) in routes().walked.into_values().enumerate() {
        let fill = |(line, body): &Call, answer: &Value| {
            let line = line.replace("$rollout", rollout["id"].as_str().unwrap());
            let body = body.to_string().replace("\"$epoch\"", &answer["epoch"].to_string());
            let line = line.replace("$id", answer["id"].as_str().unwrap_or_default());
            (line, serde_json::from_str(&body).unwrap())
        };
        if let Some(before) = &walk.before {
            must(lab, &fill(before, &Value::Null)).await;
        }
        let first =
            with(&fill(&walk.first, &Value::Null), "request_id", json!(format!("walk-{number}")));
        let answer = must(lab, &first).await;
        for (field, value) in walk.other_terms {
            let other = settle(lab, &with(&first, &field, value)).await;
            let is_refused = other["detail"].as_str().is_some_and(|it| it.contains("request id"));
            if !is_refused || other["code"] != "invalid" {
                passed.push(format!(
                    "{} with another {field}: {:.200}",
                    first.0,
                    other.to_string()
                ));
            }
        }
        if first.0 == "POST /migrations" {
            lab.assert_commits(answer["id"].as_str().unwrap()).await;
        }
        let undone = must(lab, &fill(&walk.undo, &answer)).await;
        if first.0 == "POST /migrations" {
            lab.assert_commits(undone["id"].as_str().unwrap()).await;
        }
        let look = fill(&(format!("GET {}", walk.effect.0), Value::Null), &answer);
        assert_does_not_act(lab, &first, &look, &walk.effect.1).await;
        repeats.push((first, look, walk.effect.1));
    }
    assert!(passed.is_empty(), "{}", passed.join("\n"));
    lab.bounce(FaultKind::Wipe, CONTROLLER).await;
    for (first, look, place) in &repeats {
        assert_does_not_act(lab, first, look, place).await;
    }
}

async fn assert_does_not_act(lab: &Lab, repeat: &Call, look: &Call, place: &str) {
    let before = settle(lab, look).await;
    let answer = settle(lab, repeat).await;
    let after = settle(lab, look).await;
    assert!(before.pointer(place).is_some(), "{} has no {place}: {before}", look.0);
    assert_eq!(after.pointer(place), before.pointer(place), "{}: {answer}", repeat.0);
}

/// See `journal/bugs/reused-request-id-drops-other-terms.md`.
#[tokio::test]
#[should_panic(expected = "other terms pass")]
async fn a_snapshots_id_is_refused_with_another_max_hold() {
    let lab = &Lab::start().await;
    lab.create(small("g")).await;
    let first = ("POST /guests/g/snapshots".into(), json!({ "request_id": "once" }));
    must(lab, &first).await;
    let other = settle(lab, &with(&first, "max_hold", json!("1s"))).await;
    assert_eq!(other["code"], "invalid", "other terms pass");
}

/// See `journal/bugs/request-ids-are-shared-by-all-tokens.md`.
#[tokio::test]
#[should_panic(expected = "another token has barred it")]
async fn one_tokens_call_off_does_not_bar_anothers_first_snapshot() {
    let lab = &Lab::start().await;
    lab.create(small("g")).await;
    let other =
        lab.bearing(&lab.issue("other", stillpoint_http::access::Scope::Holds).await, CONTROLLER);
    let own_job = Resume { pause_request_id: Some("nightly".into()), ..Resume::default() };
    other.resume("g", own_job).await.unwrap();
    let first = ("POST /guests/g/snapshots".into(), json!({ "request_id": "nightly" }));
    assert_ne!(settle(lab, &first).await["code"], "too_late", "another token has barred it");
}
