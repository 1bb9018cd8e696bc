//! The arguments and replies of the calls about snapshots and saved last copies.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stillpoint_api::{Code, Problem, Snapshot};
use stillpoint_runstate::{Command, Epoch, Request, snapshot_capture_id, snapshot_try_id};

use crate::{GuestFacts, Peer};

/// One try at a caller's snapshot.
///
/// A guest takes one hold for each request id. So a try that left no file is followed by one under
/// a derived id, and a request that has been answered has the guest refuse that id.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SnapshotTry {
    pub request_id: String,
    /// The name of the caller's token.
    pub caller: Option<String>,
    pub max_hold: Duration,
    /// The hold of the try before this one.
    pub after: Option<Epoch>,
}

/// Leaves a receipt under that id, in a guest of any release.
fn bar(request_id: String) -> Request {
    Request::new(format!("no {request_id}"), Command::CancelPause { request_id })
}

impl SnapshotTry {
    /// The request id that the guest sees.
    pub fn id(&self) -> String {
        match self.after {
            None => self.request_id.clone(),
            Some(epoch) => snapshot_try_id(&self.request_id, epoch),
        }
    }

    pub fn following(&self, hold: Epoch) -> Self {
        Self { after: Some(hold), ..self.clone() }
    }

    /// Asks for the hold. An administrator's is under a name that no token has.
    pub fn opening(&self, host: &str) -> Request {
        let caller = Some(self.caller.clone().unwrap_or_default());
        Request { caller, ..Request::new(self.id(), Command::Snapshot { host: host.into() }) }
    }

    /// Tells the guest that the try which took `hold` may leave a file.
    pub fn captured(&self, hold: Epoch) -> Request {
        bar(snapshot_capture_id(&self.request_id, hold))
    }

    /// Has the guest remember the `max_hold` of the try that took `hold`, and refuse another as a
    /// reused id. A wake from an epoch that no guest reaches does only that, in every release.
    pub fn terms(&self, hold: Epoch) -> Request {
        let epoch = 1 << 52 | Epoch::from(self.max_hold.as_millis() as u32);
        Request::new(self.following(hold).id() + ", terms", Command::Wake { epoch })
    }

    /// Makes the try that took `hold` the last.
    pub fn closing(&self, hold: Epoch) -> Request {
        bar(self.following(hold).id())
    }

    /// What became of [`closing`](Self::closing). Without it, a repeat could take a second snapshot.
    pub fn check_closed<T>(snapshot: &str, outcome: Result<T, Problem>) -> Result<(), Problem> {
        match outcome {
            Err(problem) if !matches!(problem.code, Code::NotFound | Code::Lost) => {
                Err(Problem::unreachable(format!(
                    "{snapshot} is on disk, but its guest has not heard that; repeat the request: {}",
                    problem.detail
                )))
            }
            _ => Ok(()),
        }
    }

    /// The answer to a repeat after that, if there is no file.
    pub fn closed() -> Problem {
        Problem::new(
            Code::TooLate,
            "this request's snapshot was deleted, called off, or lost with its host's disk; \
             use a new request id",
        )
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SnapshotTaken {
    Here(Snapshot),
    /// The same, but the guest has not heard [`SnapshotTry::closing`], as when it has left.
    Unclosed(Snapshot),
    /// An earlier try took this hold on another host, and would have made this snapshot.
    Elsewhere {
        id: String,
        hold: Epoch,
    },
}

/// As many of a host's snapshots as it could read in a moment, by id.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SnapshotBatch {
    pub snapshots: Vec<Snapshot>,
    /// What was wrong with each file that is left out.
    pub unreadable: Vec<String>,
    /// The id after which to go on.
    pub next: Option<String>,
}

/// A guest's last copy, saved on a host and not yet used up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RescueReport {
    pub snapshot: String,
    pub guest: GuestFacts,
    /// Of its attempt's source. The destination may have run as the next.
    pub generation: u64,
    pub epoch: Epoch,
    /// The other host of its attempt. It is left out of [`Traces`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lost_with: Option<String>,
}

/// All that one host knows of a guest, read afresh and without an error.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Traces {
    /// In any role, or about to start.
    pub has_process: bool,
    pub rescues: Vec<RescueReport>,
    /// It has some, and in none is the guest suspended or shut down. Release 0.5.1 does not say.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub are_rescues_awake: bool,
    /// The guest has gone on since any rescue of a lower generation.
    pub outdated_below: u64,
    /// The generation of the latest recovery that claimed a rescue here, or 0.
    pub claimed: u64,
    /// The request of the latest recovery that is known to have started the guest.
    pub recovered_by: Option<String>,
    /// The request of the recovery that `claimed`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub claimed_by: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stops: Option<crate::KeptStops>,
    /// It may have a copy of them on its disk, which it has yet to read.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub are_stops_unread: bool,
    /// Set if it has no copy, and its daemon began without any, so long ago.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stops_kept_for: Option<std::time::Duration>,
}

/// For any other guest, and any other name, the host's [`Traces`] are empty.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Acquaintances {
    pub ids: std::collections::BTreeSet<stillpoint_handoff::GuestId>,
    pub names: std::collections::BTreeSet<String>,
}

/// An order to start a lost guest from its saved copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    pub rescue: RescueReport,
    /// The host that has the file.
    pub keeper: Peer,
    /// The host that starts the guest.
    pub to: String,
    /// The keeper's [`Traces::claimed`]. The order is void once that has changed.
    pub claimed: u64,
    pub generation: u64,
    pub request_id: String,
    /// The keeper starts it, cordoned or not, since it saved the guest only for a pledge.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub in_place: bool,
    /// Nobody has asked for it, so it must not boot a VM afresh.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub needs_memory: bool,
}

/// Part of a file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chunk(#[serde(with = "base64_text")] pub Vec<u8>);

/// JSON would write bytes as an array of numbers.
mod base64_text {
    use base64::Engine;
    use base64::engine::general_purpose::STANDARD;
    use serde::{Deserialize, Deserializer, Serializer, de};

    pub fn serialize<S: Serializer>(bytes: &[u8], to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(&STANDARD.encode(bytes))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<u8>, D::Error> {
        STANDARD.decode(String::deserialize(from)?).map_err(de::Error::custom)
    }
}
