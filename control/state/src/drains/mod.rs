//! What the ledger records of drains, and what the view can say of their moves.

pub mod blockers;
pub mod changes;
pub mod evacuation;
mod fit;
pub mod losses;
pub mod notices;
pub mod parts;
pub mod progress;
pub mod record;
mod traffic;
