//! What the ledger records of rollouts.

pub mod baseline;
pub mod domains;
pub(crate) mod events;
pub mod gate;
pub mod logs;
pub mod record;
pub mod standing;
pub mod stays;
pub mod turns;
