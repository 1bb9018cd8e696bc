//! Hosts: their health, what they hold, and what operators have said of them.
//!
//! Hosts are the truth. A heartbeat is only a hint that the ledger may be wrong; an audit asks for a
//! fresh inventory and puts the ledger right.

mod api;
mod audit;
pub mod confirm;
pub mod cordons;
mod fetched;
mod hearing;
pub mod machine;
pub mod majority;
mod presence;
mod reinstate;
pub mod repair;
mod retire;
mod returns;
pub mod safety;
mod settings;
pub mod shutdown;
pub mod strays;
mod tend;
pub mod uncalled;

pub use self::hearing::Callers;
pub use self::presence::Presence;
