//! What the OpenAPI document says of values, beyond their Rust types.

use serde_json::{Map, Value, json};
use stillpoint_api::VCPUS;
use stillpoint_http::MAX_LABEL_BYTES;

const NUMBER: &str = r"[0-9]{1,12}(\.[0-9]{1,9})?";

pub fn add(document: &mut Value) {
    correct(document);
    let schemas = &mut document["components"]["schemas"];
    flatten_workload(schemas);
    let of_http = json!({"title": {"type": "string"}, "status": {"type": "integer"}});
    extend(&mut schemas["Problem"]["properties"], &of_http);
    let span = format!("({NUMBER}(ns|us|ms|s|m|h|d) ?)+");
    let size = format!("{NUMBER}([KMGT]iB?|[kMGT]?B)");
    let rate = format!("{size}/s|{NUMBER}[kMG](bit|bps)");
    let text = |pattern: &str, example: &str| {
        let whole = format!("^({pattern})$");
        json!({"pattern": whole, "examples": [example]})
    };
    let between = |least: u32, most: u32| json!({"minimum": least, "maximum": most});
    let rules = [
        ("Span", text(&span, "30s")),
        ("Size", text(&size, "4MiB")),
        (
            "Pause.ttl Renew.ttl NewGuest.reboot_every",
            text(&format!("{span}|forever|never"), "30s"),
        ),
        ("Invite.ttl", text(&span, "1h")),
        ("NewGuest.write_rate", text(&format!("{rate}|max|unlimited"), "4MiB/s")),
        (
            "NewGuest.name NewToken.name Restore.name",
            text("[A-Za-z0-9_][A-Za-z0-9_-]{0,62}", "web-1"),
        ),
        ("Resume.guest_id", json!({"pattern": "^[0-9a-fA-F]{32}$"})),
        ("NewGuest.vcpus", between((*VCPUS.start()).into(), (*VCPUS.end()).into())),
        ("NewGuest.fill NewGuest.working_set", between(0, 1)),
        ("NewGuest.skew", between(0, 10)),
        ("NewGuest.write_bytes", between(8, 4096)),
    ];
    for (places, rule) in rules {
        for place in places.split(' ') {
            let schema = schemas.pointer_mut(&format!("/{}", place.replace('.', "/properties/")));
            extend(schema.unwrap_or_else(|| panic!("the document has no {place}")), &rule);
        }
    }
    let label = json!({"minLength": 1, "maxLength": MAX_LABEL_BYTES});
    let bodies = object(schemas).values_mut().filter(|it| it["additionalProperties"] == false);
    for (key, schema) in bodies.flat_map(|body| object(&mut body["properties"])) {
        if key == "holder" || key.ends_with("request_id") {
            extend(schema, &label);
        }
    }
}

/// The generator gives unsigned numbers a signed format, and tuples a keyword that many tools lack.
fn correct(value: &mut Value) {
    match value {
        Value::Object(schema) => {
            if schema.contains_key("minimum") {
                schema.remove("format");
            }
            if let Some(Value::Array(items)) = schema.remove("prefixItems") {
                let length = json!({"minItems": items.len(), "maxItems": items.len()});
                schema.extend(length.as_object().cloned().unwrap_or_default());
                schema.insert("items".into(), json!({"anyOf": items}));
            }
            schema.values_mut().for_each(correct);
        }
        Value::Array(items) => items.iter_mut().for_each(correct),
        _ => {}
    }
}

/// `NewGuest` comes as all of two objects, one of which forbids the other's keys.
fn flatten_workload(schemas: &mut Value) {
    let workload = object(schemas).remove("Workload").expect("a new guest has a workload");
    let mut guest = schemas["NewGuest"]["allOf"][1].take();
    extend(&mut guest["properties"], &workload["properties"]);
    guest["additionalProperties"] = false.into();
    schemas["NewGuest"] = guest;
}

fn object(value: &mut Value) -> &mut Map<String, Value> {
    value.as_object_mut().expect("a schema is an object")
}

fn extend(schema: &mut Value, more: &Value) {
    object(schema).extend(more.as_object().cloned().unwrap_or_default());
}
