//! What an answer about a guest cannot vouch for.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Each is left out unless it is true.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Doubts {
    /// Its host is silent, awaited or cannot be called, so it may have died or been deleted since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unconfirmed: bool,
    /// It may have been deleted, and not lost. Recover it only if you know better.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub maybe_deleted: bool,
    /// It was once on `host`, and may have made moves since that the ledger has forgotten.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub host_unknown: bool,
    /// The host that answers has yet to be told its labels and rules, as after the loss of its disk.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub rules_unknown: bool,
}
