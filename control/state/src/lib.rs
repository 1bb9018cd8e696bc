//! The control plane's state: the ledger's keys and records, the view of them, and their edits.
//!
//! Only the ledger's watch changes the [`view`]. A decision is a function from the view to one
//! conditional transaction ([`store`]). Nothing here can call a host or another controller.

pub mod alarm;
pub mod attempts;
pub mod carried;
pub mod drains;
pub mod events;
pub mod fencing;
pub mod format;
pub mod gathering;
pub mod guests;
pub mod hosts;
pub mod key;
pub mod members;
pub mod placement;
pub mod records;
pub mod request;
pub mod retention;
pub mod rollouts;
pub mod store;
pub mod tokens;
pub mod view;
