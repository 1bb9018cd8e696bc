//! For how long what the ledger lacks was never written.

use serde::{Deserialize, Serialize};

use crate::Incarnation;

/// Changes whenever the ledger may have lost a write: with its incarnation, and at each election.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Era {
    pub incarnation: Incarnation,
    /// None for a ledger that has no elections.
    pub term: Option<u64>,
}
