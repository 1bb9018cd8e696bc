//! What the ledger records of hosts' power, and of where a lost guest may be.

pub mod budget;
mod index;
pub mod record;
pub mod request;
pub mod roll_call;
pub mod trail;

pub use self::index::Power;
