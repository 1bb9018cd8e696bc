//! A fleet's ledger on etcd, and a safe way to start its members.
//!
//! [`Etcd`] is the controllers' side. [`member`] runs etcd so that a member whose disk may be old
//! or empty catches up before it votes. Stillpoint compacts the whole store's history, so the store
//! should be its alone.

mod batch;
mod compare;
mod connection;
mod guard;
mod identity;
mod layout;
mod leadership;
mod ledger;
pub mod member;
mod program;
mod proto;
mod roster;
mod scan;
mod session;
mod shunning;
mod trust;
mod upkeep;
mod watch;
mod witnesses;

pub use connection::{Health, probe};
pub use identity::{TLS_FOLDER, provision};
pub use ledger::{Etcd, EtcdConfig};
pub use member::FORMED_FILE;
pub use program::find_program;
