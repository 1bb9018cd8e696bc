//! The records of tokens. A token itself is signed, and is stored nowhere.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Token {
    pub id: String,
    /// Null, like `scope`, for a revoked token of which only the id is known.
    pub name: Option<String>,
    pub scope: Option<String>,
    /// In seconds since 1970. Null if it does not expire.
    pub expires_at_s: Option<u64>,
    pub revoked: bool,
}

pub fn is_token_id(text: &str) -> bool {
    text.len() == 32 && text.bytes().all(|digit| matches!(digit, b'0'..=b'9' | b'a'..=b'f'))
}
