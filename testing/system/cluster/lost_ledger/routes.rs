//! Repeats each mutating route of `openapi.json`: after its effect was undone, after a lost ledger,
//! and with each field changed. Each file in `routes/` has the walks of one lab.

mod steps;

use std::collections::BTreeMap;

use serde::Deserialize;
use stillpoint_transport::pki::Authority;

use self::steps::{Call, Walker};
use super::*;
use crate::vm_copies::lab_for;
use crate::vm_files::{on_disk, publish};

const FOLDER: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/system/cluster/lost_ledger/routes");

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Walks {
    walk: Vec<Walk>,
}

/// Its strings are [`steps`], in which `first` names the first answer.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Walk {
    route: String,
    #[serde(default)]
    before: Vec<String>,
    first: String,
    /// Leaves things so that the same call would act again if it were new.
    undo: Vec<String>,
    repeat: Proof,
    /// Each is refused under the used id.
    #[serde(default)]
    other_terms: BTreeMap<String, Value>,
    /// The fields that may differ in a repeat, with why.
    #[serde(default)]
    free: BTreeMap<String, String>,
}

/// What shows that a repeat has not acted.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Proof {
    /// A call, and the place in its answer that would change.
    Leaves(String, String),
    /// This place in its answer is as in the first.
    Gets(String),
    IsRefused,
}

fn walks(group: &str) -> Vec<Walk> {
    let text = std::fs::read_to_string(format!("{FOLDER}/{group}.toml")).unwrap();
    toml::from_str::<Walks>(&text).unwrap().walk
}

/// With the fields of their bodies.
fn mutating_routes() -> BTreeMap<String, Vec<String>> {
    let api: Value = serde_json::from_str(include_str!("../../../../docs/openapi.json")).unwrap();
    let fields = |route: &Value| {
        let body = route["requestBody"].to_string();
        let schema = body.split_once("schemas/")?.1.split('"').next()?;
        let fields = api["components"]["schemas"][schema]["properties"].as_object().unwrap();
        Some(fields.keys().cloned().collect())
    };
    let mut routes = BTreeMap::new();
    for (path, methods) in api["paths"].as_object().unwrap() {
        for (method, route) in methods.as_object().unwrap().iter().filter(|it| it.0 != "get") {
            routes.insert(format!("{method} {path}"), fields(route).unwrap_or_default());
        }
    }
    routes
}

/// A call that has been made and undone.
struct Made {
    walk: Walk,
    call: Call,
    answer: Value,
    look: Option<Call>,
}

impl Made {
    async fn new(walker: &mut Walker<'_>, walk: Walk) -> Self {
        walker.follow(&walk.before).await;
        let mut call = walker.call(&walk.first);
        assert!(call.is_of(&walk.route), "{call:?} is not {}", walk.route);
        if mutating_routes()[&walk.route].contains(&"request_id".into()) {
            let id = walk.route.replace(|it: char| !it.is_alphanumeric(), "-");
            call = call.with("request_id", &json!(id));
        }
        let answer = walker.must(&call).await;
        walker.name("first", answer.clone());
        let look = None;
        let mut made = Self { walk, call, answer, look };
        made.change_each_field(walker).await;
        walker.follow(&made.walk.undo).await;
        if let Proof::Leaves(look, _) = &made.walk.repeat {
            made.look = Some(walker.call(look));
        }
        made
    }

    async fn change_each_field(&self, walker: &mut Walker<'_>) {
        for (field, value) in &self.walk.other_terms {
            let other = walker.settle(&self.call.with(field, value)).await;
            let refusals = [("invalid", "request id"), ("unauthorized", "this invitation")];
            let is_refused = refusals.iter().any(|(code, cause)| {
                other["code"] == *code
                    && other["detail"].as_str().is_some_and(|it| it.contains(cause))
            });
            if other["code"].is_null() || self.call.has("request_id") && !is_refused {
                walker.fail(format!("{} takes another {field}: {other}", self.walk.route));
            }
        }
    }

    async fn repeat(&self, walker: &mut Walker<'_>, when: &str) {
        let others = self.walk.other_terms.iter().map(|(field, it)| self.call.with(field, it));
        for call in [self.call.clone()].into_iter().chain(others) {
            let before = self.look(walker).await;
            let answer = walker.settle(&call).await;
            let is_refused = !answer["code"].is_null();
            let is_harmless = match &self.walk.repeat {
                Proof::Leaves(..) => self.look(walker).await == before,
                Proof::Gets(place) => {
                    is_refused || answer.pointer(place) == Some(self.answer.pointer(place).unwrap())
                }
                Proof::IsRefused => is_refused,
            };
            if !is_harmless {
                walker.fail(format!("{call:?} acts again {when}: {answer}"));
            }
        }
    }

    async fn look(&self, walker: &Walker<'_>) -> Option<Value> {
        let Proof::Leaves(look, place) = &self.walk.repeat else { return None };
        let seen = walker.settle(self.look.as_ref()?).await;
        Some(seen.pointer(place).unwrap_or_else(|| panic!("{look} has no {place}: {seen}")).clone())
    }
}

async fn walk(lab: &Lab, group: &str) {
    let (mut walker, mut all) = (Walker::new(lab), Vec::new());
    for walk in walks(group) {
        let made = Made::new(&mut walker, walk).await;
        made.repeat(&mut walker, "once it is undone").await;
        all.push(made);
    }
    walker.lose_the_ledger().await;
    for made in all {
        made.repeat(&mut walker, "after a lost ledger").await;
    }
    walker.finish();
}

macro_rules! groups {
    ($($group:ident: $lab:expr,)*) => {
        const GROUPS: &[&str] = &[$(stringify!($group)),*];

        mod no_repeat_acts_on {
            use super::*;
            $(#[tokio::test]
            async fn $group() {
                let Some(lab) = $lab.await else { return };
                walk(&lab, stringify!($group)).await;
            })*
        }
    };
}

async fn hosts(count: usize) -> Option<Lab> {
    Some(Lab::with(|config| (config.hosts, config.racks) = (count, count.try_into().ok())).await)
}

/// Its controller has the lab's authority, as that of a real cluster does.
async fn joinable(count: usize) -> Option<Lab> {
    let lab = hosts(count).await?;
    let arguments = lab.node(CONTROLLER).unwrap().argv;
    let identity = arguments.iter().skip_while(|it| *it != "--identity").nth(1).unwrap();
    let identity = std::path::Path::new(identity);
    Authority::load(identity.parent().unwrap()).unwrap().save(identity).unwrap();
    lab.bounce(FaultKind::Kill, CONTROLLER).await;
    Some(lab)
}

/// The VM `g` prints `>`, and then echoes its serial port.
async fn with_vm() -> Option<Lab> {
    let lab = lab_for("the repeats of a VM's routes", |_| {}).await?;
    let code = b"\xba\xf8\x03\xb0>\xee\xba\xfd\x03\xec\xa8\x01\x74\xfb\xb2\xf8\xec\xee\xeb\xf2";
    lab.create(on_disk("g", &publish(&lab, "echo", code), false, None)).await;
    Some(lab)
}

groups! {
    guests: hosts(3),
    commands: hosts(3),
    settings: hosts(3),
    moves: hosts(4),
    rollouts: hosts(5),
    dead_hosts: joinable(5),
    fences: hosts(4),
    access: joinable(3),
    keys: joinable(3),
    real_vms: with_vm(),
    takeovers: crate::vms::libvirt::lab_with_domain(),
}

#[test]
fn every_mutating_route_and_each_of_its_fields_is_walked() {
    let mut routes = mutating_routes();
    for Walk { route, other_terms, free, .. } in GROUPS.iter().flat_map(|it| walks(it)) {
        let mut fields = routes.remove(&route).unwrap_or_else(|| panic!("there is no {route}"));
        fields.retain(|field| field != "request_id");
        fields.sort();
        let mut listed = Vec::from_iter(other_terms.into_keys().chain(free.into_keys()));
        listed.sort();
        assert_eq!(listed, fields, "which fields may a repeat of {route} change?");
    }
    assert_eq!(routes.keys().next(), None, "how does it treat a repeat?");
}

#[tokio::test]
async fn one_tokens_call_off_does_not_bar_anothers_first_snapshot() {
    let lab = &Lab::start().await;
    lab.create(small("g")).await;
    let other =
        lab.bearing(&lab.issue("other", stillpoint_http::access::Scope::Holds).await, CONTROLLER);
    let own_job = Resume { pause_request_id: Some("nightly".into()), ..Resume::default() };
    other.resume("g", own_job).await.unwrap();
    let walker = Walker::new(lab);
    let first = walker.call(r#"POST /guests/g/snapshots {"request_id": "nightly"}"#);
    assert_ne!(walker.settle(&first).await["code"], "too_late", "another token has barred it");

    let call_off = || Resume { pause_request_id: Some("weekly".into()), ..Resume::default() };
    other.resume("g", call_off()).await.unwrap();
    lab.api.resume("g", call_off()).await.unwrap();
    let late = walker.settle(&first.with("request_id", &json!("weekly"))).await;
    assert_eq!(late["code"], "too_late", "its own caller has called it off");
}
