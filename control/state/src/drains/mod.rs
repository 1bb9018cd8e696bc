//! What the ledger records of drains, and what the view can say of their moves.

pub mod blockers;
pub mod evacuation;
mod fit;
pub mod losses;
pub mod record;
mod traffic;
