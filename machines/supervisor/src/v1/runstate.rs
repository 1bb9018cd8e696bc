//! Version 1's run state and receipts. Never change these types.

use std::time::Duration;

use serde::{Deserialize, Serialize, Serializer};

/// 32 hex digits.
pub type Id = String;

#[derive(Serialize, Deserialize)]
pub enum Answer {
    Held { epoch: u64, was_executing: bool },
    Accepted { epoch: u64 },
    Released { epoch: u64, state: RunState, holds_left: u32 },
    CapturedBefore { epoch: u64, host: String },
}

#[derive(Serialize, Deserialize)]
pub enum Refusal {
    StaleEpoch(u64),
    HoldLapsed(u64),
    Suspended(u64),
    HeldByAnother(u64),
    VcpuUnresponsive,
    SwitchingOver,
    Capturing,
    TooManyHolds,
    Cancelled,
    TooOld(u64),
    RequestIdReused,
    WrongAttempt,
    Ended,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RunState {
    Running,
    Paused,
    Suspended,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum HoldKind {
    Pause,
    Reboot,
    Snapshot,
    Checksum,
    Migration,
}

#[derive(Serialize, Deserialize)]
struct Hold {
    epoch: u64,
    kind: HoldKind,
    holder: String,
    owner: Option<String>,
    request_id: Option<String>,
    since: Duration,
    until: Option<Duration>,
    deliveries: Vec<Id>,
}

#[derive(Serialize, Deserialize)]
pub struct Ticket {
    attempt: Id,
    from: String,
    to: String,
    generation: u64,
}

#[derive(Serialize, Deserialize)]
enum Tenure {
    Owner,
    Leaving(Ticket),
    Sealed(Ticket),
    Incoming(Ticket),
    Arrived(Ticket),
    Ended,
}

#[derive(Serialize, Deserialize)]
pub struct State {
    epoch: u64,
    holds: Vec<Hold>,
    suspended_at: Option<u64>,
    reboots: u64,
    tenure: Tenure,
    generation: u64,
    arrived_by: Option<Id>,
    shut_out: Option<Id>,
    clock: Duration,
}

#[derive(Serialize, Deserialize)]
pub struct Event {
    epoch: u64,
    at: Duration,
    change: Change,
}

#[derive(Serialize, Deserialize)]
enum Change {
    Held(HoldName),
    Released(HoldName),
    Lapsed(HoldName),
    Suspended,
    Woken,
    MovedFrom(String),
}

#[derive(Serialize, Deserialize)]
struct HoldName {
    epoch: u64,
    kind: HoldKind,
    holder: String,
}

#[derive(Serialize, Deserialize)]
pub struct Parcel {
    state: State,
    receipts: ReceiptBatch,
    history: Vec<Event>,
}

#[derive(Serialize, Deserialize)]
pub struct ReceiptBatch {
    first: u64,
    horizon: Option<u64>,
    entries: Vec<Entry>,
}

/// A key, an epoch and a receipt. Receipts only leave version 1, so this is written in the live
/// form, and read in the old.
#[derive(Serialize, Deserialize)]
struct Entry([u8; 16], u64, #[serde(serialize_with = "whole")] Receipt);

fn whole<S: Serializer>(receipt: &Receipt, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_newtype_variant("Packed", 0, "Whole", receipt)
}

#[derive(Serialize, Deserialize)]
enum Receipt {
    Answered { fingerprint: u32, outcome: Result<Answer, Refusal> },
    Noted,
    Void,
}
