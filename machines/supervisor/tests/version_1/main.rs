//! The bytes of release 0.2.1, which its guest processes go on speaking.
//!
//! That release wrote `messages.txt`: a kind, a message in hex, and the same message as JSON.

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use stillpoint_machine::encoding::DecodeError;
use stillpoint_supervisor::protocol::{Call, Hello, LaneCall, LaneReply, Numbered, Outcome};
use stillpoint_supervisor::v1;

fn pinned(kind: &str) -> Vec<(Vec<u8>, Value)> {
    let parse = |line: &str| {
        let (hex, json) = line.strip_prefix(kind)?.strip_prefix(' ')?.split_once(' ')?;
        let byte = |at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap();
        Some(((0..hex.len()).step_by(2).map(byte).collect(), json.parse().unwrap()))
    };
    let messages: Vec<_> = include_str!("messages.txt").lines().filter_map(parse).collect();
    assert!(!messages.is_empty());
    messages
}

/// Whether `live` says all that `old` did. It may have gained fields.
fn keeps(live: &Value, old: &Value) -> bool {
    match (live, old) {
        (Value::Object(live), Value::Object(old)) => {
            old.iter().all(|(key, old)| live.get(key).is_some_and(|live| keeps(live, old)))
        }
        (Value::Array(live), Value::Array(old)) => {
            live.len() == old.len() && live.iter().zip(old).all(|(live, old)| keeps(live, old))
        }
        _ => live == old,
    }
}

trait Message: Serialize + DeserializeOwned {}
impl<T: Serialize + DeserializeOwned> Message for T {}

fn assert_written<Old: Message, Live: Message>(kind: &str) {
    for (bytes, json) in pinned(kind) {
        let live = Live::deserialize(&json).unwrap_or_else(|cause| panic!("{json}: {cause}"));
        assert_eq!(v1::encode::<Old>(&live), Ok(bytes), "{json}");
    }
}

fn assert_read<Old: Message, Live: Message>(kind: &str) {
    for (bytes, json) in pinned(kind) {
        let live: Live = v1::decode::<Old, _>(&bytes).unwrap_or_else(|e| panic!("{json}: {e}"));
        let live = serde_json::to_value(live).unwrap();
        assert!(keeps(&live, &json), "{json} is read as {live}");
    }
}

#[test]
fn every_call_is_written_as_it_was() {
    assert_written::<v1::Call, Numbered<Call>>("call");
    assert_written::<v1::LaneCall, LaneCall>("lane-call");
}

#[test]
fn every_reply_is_read_as_it_was_meant() {
    assert_read::<v1::Outcome, Numbered<Outcome>>("reply");
    assert_read::<v1::LaneReply, LaneReply>("lane-reply");
    assert_eq!(Hello::parse(&pinned("hello")[0].0).unwrap(), Hello { version: 1 });
}

#[test]
fn a_later_field_is_left_out_and_a_later_call_is_refused_by_name() {
    #[derive(Serialize)]
    enum Later {
        Meter { unit: &'static str, restart: bool },
        Hibernate,
    }
    let write = |body| v1::encode::<v1::Call>(&Numbered { number: 1, body });
    assert_eq!(write(Later::Meter { unit: "ms", restart: true }), Ok(vec![1, 7, 1]));
    assert_eq!(write(Later::Hibernate), Err(DecodeError::Unknown("Hibernate".into())));
}
