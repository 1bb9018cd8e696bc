//! The event log, and the report of a night that is made from it.

use std::collections::BTreeMap;
use std::time::Duration;

use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{Result, Span};

/// The actor of what Stillpoint did or saw by itself. No token can have such a name.
pub const BY_ITSELF: &str = "@stillpoint";
/// The actor of what a caller did, where only a host's report has told of it.
pub const BY_UNKNOWN: &str = "@unknown";

/// The kind of the event that stands for missing ones. Only `since` filters it out.
pub const GAP: &str = "gap";

pub const MAX_EVENTS_WAIT: Duration = Duration::from_secs(60);
pub const MAX_EVENTS: u32 = 10_000;
pub const DEFAULT_EVENTS: u32 = 1000;

/// Who asked for something.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cause {
    pub actor: String,
    pub request_id: Option<String>,
}

/// Keys that do not apply are left out.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct LogEvent {
    /// Pass it as `after`, to any controller, for the events that follow.
    pub cursor: String,
    /// In seconds since 1970, by one controller's clock. The log's order does not rest on it.
    pub time: f64,
    /// A token's name, `@stillpoint` or `@unknown`.
    pub actor: String,
    /// Later releases may add kinds.
    pub kind: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub request_id: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub guest: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub guest_id: Option<String>,
    /// For a migration, its source.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub host: Option<String>,
    /// A migration's destination.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub to: Option<String>,
    /// A drain's or a rollout's id.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub drain: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub migration: Option<String>,
    /// The id of a cordon, snapshot, backup or token, a rack's name, a problem's code, or a shutdown's or start's epoch.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub subject: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub detail: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub blackout_ms: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stall_ms: Option<f64>,
    /// At the end of a drain or a rollout, how many of its own guests were lost.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lost: Option<u32>,
}

impl LogEvent {
    const MAX_DETAIL_BYTES: usize = 400;

    pub fn new(kind: &str) -> Self {
        Self { kind: kind.into(), ..Self::default() }
    }

    pub fn by(self, actor: &str) -> Self {
        Self { actor: actor.into(), ..self }
    }

    pub fn caused_by(self, cause: &Cause) -> Self {
        Self { request_id: cause.request_id.clone(), ..self.by(&cause.actor) }.without_secrets()
    }

    /// Whoever repeats the request for a token gets that token.
    pub fn without_secrets(self) -> Self {
        Self { request_id: self.request_id.filter(|_| self.kind != "token_created"), ..self }
    }

    pub fn guest(self, name: &str, id: impl ToString) -> Self {
        Self { guest: Some(name.into()), guest_id: Some(id.to_string()), ..self }
    }

    pub fn host(self, name: &str) -> Self {
        Self { host: Some(name.into()), ..self }
    }

    pub fn drain(self, id: Option<impl ToString>) -> Self {
        Self { drain: id.map(|id| id.to_string()), ..self }
    }

    pub fn subject(self, subject: impl ToString) -> Self {
        Self { subject: Some(subject.to_string()), ..self }
    }

    pub fn detail<'a>(self, text: impl Into<Option<&'a str>>) -> Self {
        let cut = |text: &str| text[..text.floor_char_boundary(Self::MAX_DETAIL_BYTES)].to_owned();
        Self { detail: text.into().map(cut), ..self }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct EventQuery {
    /// An event's `cursor`, or an answer's `next`. By default the log is read from its start.
    pub after: Option<String>,
    /// How long to wait for a first event, as a duration of at most `60s`.
    #[param(value_type = Option<String>)]
    pub wait: Option<Span>,
    /// Seconds since 1970, an RFC 3339 time, or a duration before now such as `12h`.
    pub since: Option<String>,
    /// By name or id.
    pub guest: Option<String>,
    pub host: Option<String>,
    /// A drain's or a rollout's id.
    pub drain: Option<String>,
    pub actor: Option<String>,
    /// Any of these, as `KIND,KIND`.
    pub kind: Option<String>,
    /// 1,000 by default.
    #[param(minimum = 1, maximum = 10_000)]
    pub limit: Option<u32>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct EventPage {
    /// Oldest first.
    pub events: Vec<LogEvent>,
    /// The `after` of the next call.
    pub next: String,
    /// The page is full, so there may be more already.
    pub is_full: bool,
}

/// What the log has on one rollout or drain. Times are in seconds since 1970.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Night {
    pub id: String,
    /// Its start, its pauses and its end.
    pub course: Vec<LogEvent>,
    /// How many events of each kind name it.
    pub counts: BTreeMap<String, u64>,
    /// In the order of their turns.
    pub turns: Vec<NightTurn>,
    pub failures: Vec<LogEvent>,
    /// For each of those hosts that was done after all, its `patch_done`, with whoever said so.
    #[serde(default)]
    pub repairs: Vec<LogEvent>,
    pub aborts: Vec<LogEvent>,
    pub worst_blackouts: Vec<LogEvent>,
    pub worst_stalls: Vec<LogEvent>,
    /// The guests that were lost, restarted or stopped while it ran, anywhere in the fleet.
    pub guests: Vec<LogEvent>,
    /// The same for hosts that were fenced or retired, tokens and gaps in the log; then hosts' problems.
    pub incidents: Vec<LogEvent>,
    /// The lists that end at 1,000 events. The log has the rest.
    pub cut_short: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NightTurn {
    pub host: String,
    pub emptying_at: Option<f64>,
    pub patching_at: Option<f64>,
    pub ended_at: Option<f64>,
    pub failed: bool,
    /// The token that began its patch.
    pub patched_by: Option<String>,
}

#[async_trait]
pub trait EventService: Send + Sync {
    async fn events(&self, query: EventQuery) -> Result<EventPage>;
    async fn night(&self, id: &str) -> Result<Night>;
}
