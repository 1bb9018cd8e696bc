//! The records of tokens. A token itself is signed, and is stored nowhere.

use std::time::{Duration, Instant};

use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Code, Problem, Result};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Token {
    pub id: String,
    /// Null, like `scope`, for a revoked token of which only the id is known.
    pub name: Option<String>,
    pub scope: Option<String>,
    /// The guest whose console it opens. Release 0.5.0 records none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub guest_id: Option<String>,
    /// In seconds since 1970. Null if it does not expire.
    pub expires_at_s: Option<u64>,
    pub revoked: bool,
    /// The id of the keys that signed it. It is left out for a cluster's first.
    #[serde(default, skip_serializing_if = "is_first_key_set")]
    pub key_set: u64,
    /// In the list: a rotation has dropped those keys, so no node takes it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub key_dropped: bool,
    /// It stays on the controller.
    #[serde(skip)]
    pub descent: Option<Descent>,
}

/// The token of `init` or `token sign` that has made this one, or its maker, and when it did.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "(String, u64)", into = "(String, u64)")]
pub struct Descent {
    pub founder: String,
    pub at_ms: u64,
}

impl From<(String, u64)> for Descent {
    fn from((founder, at_ms): (String, u64)) -> Self {
        Self { founder, at_ms }
    }
}

impl From<Descent> for (String, u64) {
    fn from(descent: Descent) -> Self {
        (descent.founder, descent.at_ms)
    }
}

pub fn is_first_key_set(id: &u64) -> bool {
    *id == 0
}

pub fn is_token_id(text: &str) -> bool {
    text.len() == 32 && text.bytes().all(|digit| matches!(digit, b'0'..=b'9' | b'a'..=b'f'))
}

pub fn revoked_token() -> Problem {
    Problem::new(Code::Unauthorized, "the token has been revoked")
}

pub fn foreign_token() -> Problem {
    let detail = "the token is not from this cluster, or a rotation has dropped its key";
    Problem::new(Code::Unauthorized, detail)
}

/// The token behind a client's call. It travels with the call, to the host that acts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bearer {
    pub token_id: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expires_at_s: Option<u64>,
    /// It ends when the keys of this id are dropped. Release 0.5.0 does not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key_set: Option<u64>,
    /// It is refused if its founder had been revoked by then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub descent: Option<Box<Descent>>,
    /// Who has taken the token in the place of a ledger that was out of reach.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub judge: Option<Judge>,
    /// The id of the guest that the call is for, if the token is confined, and the labels that it needs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub confined_to: Option<Box<(String, crate::Labels)>>,
    /// For the event log. It stays on the node that the client has called.
    #[serde(skip)]
    pub cause: Option<std::sync::Arc<crate::Cause>>,
}

impl Bearer {
    pub fn of(token_id: &str) -> Self {
        Self { token_id: token_id.into(), ..Self::default() }
    }

    pub fn check_key(&self, oldest_keys: u64) -> Result<()> {
        if self.key_set.is_some_and(|it| it < oldest_keys) { Err(foreign_token()) } else { Ok(()) }
    }

    /// Nobody remembers which of the tokens that expire by `floor` were revoked.
    pub fn check_outlives(&self, floor: Option<u64>) -> Result<()> {
        if self.expires_at_s.is_none() || self.expires_at_s > floor {
            return Ok(());
        }
        Err(Problem::new(Code::Unauthorized, "the token has expired, by a controller's clock"))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Judge {
    pub host: String,
    #[serde(skip)]
    pub answered: Option<Instant>,
}

/// What a call is about, which says who can judge its token.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Concern<'a> {
    /// By name or id. Its host could serve the call alone.
    Guest(&'a str),
    /// The same, for a command that leaves nothing behind on its way. Its host can judge it on arrival.
    Command(&'a str),
    /// By id. Its host could serve the call alone.
    Snapshot(&'a str),
    /// They matter most when the ledger is away, so any host may judge.
    Metrics,
    Fleet,
}

/// What may make a token good although no host has said which are revoked.
#[derive(Clone, Copy, Debug, Default)]
pub struct Origin {
    /// It is taken in a cluster that has never had a host.
    pub is_founding: bool,
    /// A controller that has run since then would know of its revocation.
    pub signed_at_ms: Option<u64>,
}

/// A controller's word on tokens.
#[async_trait]
pub trait TokenCheck: Send + Sync {
    /// Whether its view of the ledger is current, so that it serves every call.
    fn is_ready(&self) -> bool;

    /// Refuses a token that is revoked, or may be. Unless the call concerns the fleet, it returns by
    /// `due` and needs no ledger: a host may judge instead.
    async fn check_token(
        &self,
        bearer: &Bearer,
        concern: Concern<'_>,
        due: Instant,
    ) -> Result<Option<Judge>>;

    /// Refuses a token that an empty or old ledger cannot vouch for, since only hosts may know that
    /// it was revoked.
    fn check_origin(&self, id: &str, origin: Origin) -> Result<()>;

    /// Refuses if it may have missed revocations for longer than [`OUT_OF_TOUCH_AFTER`].
    fn check_in_touch(&self) -> Result<()>;
}

/// A node that has had no current word of revocations for so long destroys no guest for any token.
pub const OUT_OF_TOUCH_AFTER: Duration = Duration::from_secs(60);

pub fn out_of_touch() -> Problem {
    Problem::unsent(format!(
        "this node has had no word of revoked tokens for over {OUT_OF_TOUCH_AFTER:?}, so it \
         deletes no guest and no last copy until it has"
    ))
}
