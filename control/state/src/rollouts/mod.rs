//! What the ledger records of rollouts.

pub mod baseline;
pub mod record;
pub mod standing;
pub mod turns;
