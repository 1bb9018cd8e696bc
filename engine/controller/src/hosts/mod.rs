//! Hosts: their health, what they hold, and what operators have said of them.
//!
//! Hosts are the truth. A heartbeat is only a hint that the ledger may be wrong; an audit asks for a
//! fresh inventory and puts the ledger right.

mod absence;
mod api;
mod audit;
mod confirm;
pub(crate) mod cordons;
mod fetched;
pub(crate) mod fork;
mod hearing;
pub mod hearsay;
pub(crate) mod holder;
mod host_settings;
pub(crate) mod machine;
pub(crate) mod majority;
pub(crate) mod mark;
pub mod ownership;
mod presence;
mod problems;
mod reinstate;
pub(crate) mod repair;
pub(crate) mod rescues;
mod retire;
pub(crate) mod retirees;
mod returns;
pub(crate) mod safety;
pub(crate) mod shutdown;
mod strays;
mod tend;
mod uncalled;

pub use hearing::Callers;
pub use presence::{Presence, heartbeat_interval};
pub use retire::Snapshots;
