//! Gives hosts their shares of the [signed record](stillpoint_state::carried), and takes back
//! what the ledger has forgotten.

mod allowance;
mod exchange;
mod frugal;
mod living;
mod muster;
mod names;
mod publish;
pub mod restore;
mod retirements;
mod rules;

pub use self::allowance::Allowance;
pub use self::frugal::Frugal;
pub use self::publish::Keepers;
pub use self::retirements::Ranks;
