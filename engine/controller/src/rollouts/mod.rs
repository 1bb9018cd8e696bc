//! Rollouts. One is a drain that empties only the hosts whose turn it is.
//!
//! A host's turn is in its mark, beside the cordon that it takes, so the two change in one small
//! write and come back together after a lost ledger. The order is not rewritten as turns pass.

mod api;
mod choice;
mod foresight;
mod line;
mod patching;
pub(crate) mod record;
pub(crate) mod report;
pub(crate) mod standing;
pub(crate) mod tend;
pub(crate) mod turns;
