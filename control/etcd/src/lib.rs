//! A fleet's ledger on etcd.
//!
//! [`Etcd`] is the controllers' side. The public modules are shared with `stillpoint-etcd-member`.
//! Stillpoint compacts the whole store's history, so the store should be its alone.

mod batch;
pub mod compare;
pub mod connection;
mod guard;
mod identity;
pub mod layout;
mod leadership;
mod ledger;
pub mod program;
pub mod proto;
mod pulses;
mod roster;
pub mod rotation;
mod scan;
pub mod session;
mod shunning;
pub mod trust;
mod upkeep;
pub mod watch;
mod witnesses;

pub use connection::{Health, probe};
pub use identity::{FORMED_FILE, TLS_FOLDER, provision};
pub use ledger::{Etcd, EtcdConfig};
pub use program::find_program;
pub use roster::active_peers;
