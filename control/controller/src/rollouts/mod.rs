//! Rollouts. One is a drain that empties only the hosts whose turn it is.
//!
//! A host's turn is in its intent, beside the cordon that it takes, so the two change in one small
//! write and come back together after a lost ledger. The order is not rewritten as turns pass.

mod api;
mod checks;
mod choice;
pub mod counter;
mod foresight;
mod imports;
mod limits;
mod line;
mod notices;
mod patching;
pub mod report;
mod soak;
pub mod stays;
pub mod steering;
pub mod tend;
pub mod turns;
