//! Version 1's calls and replies. Never change these types.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::runstate::{Answer, Event, Id, Order, Refusal, Request, State, Ticket};

#[derive(Serialize, Deserialize)]
pub struct Call {
    number: u64,
    body: CallBody,
}

#[derive(Serialize, Deserialize)]
enum CallBody {
    Launch { origin: Origin, witness_dir: Option<String> },
    Ping,
    Submit { request: Request, deadline_ns: u64 },
    Order { order: Order, deadline_ns: u64 },
    Status,
    History,
    Checksums,
    Meter { restart: bool },
    TakeDirty,
    LimitDirtying(Option<u32>),
    OpenLane,
    SaveAhead { cursor: u64 },
    LoadAhead(ByteBuf),
    Seal { attempt: Id, hold: u64, cursor: u64 },
    Arrive(Saved),
    SaveVcpus,
}

#[derive(Serialize, Deserialize)]
enum Origin {
    New { workload: String, start: Start },
    Incoming(Ticket),
    Snapshot { path: String, start: Start },
}

#[derive(Serialize, Deserialize)]
enum Start {
    Running,
    Paused,
    Suspended,
}

#[derive(Serialize, Deserialize)]
struct Saved {
    bytes: ByteBuf,
    checksum: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Outcome {
    number: u64,
    body: OutcomeBody,
}

#[derive(Serialize, Deserialize)]
struct OutcomeBody {
    result: Result<Reply, MachineError>,
    wants_pings: bool,
}

#[derive(Serialize, Deserialize)]
enum Reply {
    Done,
    Answer(Answer),
    Status { state: Box<State>, steps: Vec<u64> },
    History(Vec<Event>),
    Checksums { running: u64, memory: u64 },
    Meter(String),
    Dirty(Vec<(u32, u64)>),
    SavedAhead { bytes: ByteBuf, next: u64 },
    Saved(Saved),
    Arrived(u64),
}

#[derive(Serialize, Deserialize)]
enum MachineError {
    Refused(Refusal),
    Silent,
    Gone,
    Mismatch { expected: u64, found: u64 },
    Invalid(String),
    Failed(String),
}

#[derive(Serialize, Deserialize)]
pub enum LaneCall {
    Read(Vec<u32>),
    Write { pages: Vec<u32>, zeroed: Vec<u32> },
}

#[derive(Serialize, Deserialize)]
pub struct LaneReply(Result<Vec<bool>, MachineError>);
