//! The revoked tokens, as nodes keep and exchange them.

use serde::{Deserialize, Serialize};

use crate::Signed;
use crate::record::Entry;

/// Some of the revocations that a host may lack.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RevocationPage {
    pub entries: Vec<Signed<Entry>>,
    /// The subject after which more follow.
    pub next: Option<String>,
    /// Of all that the controller has.
    pub digest: u64,
    /// The ledger has no others.
    pub is_current: bool,
}
