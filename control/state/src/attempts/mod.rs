//! What the ledger records of an attempt to move a guest.

mod age;
pub mod bring_back;
pub mod ending;
mod era;
pub mod orders;
mod panel;
pub mod rules;
pub mod terms;

pub use self::panel::Panel;
pub use self::rules::{Move, check_times, is_in_transit, is_movable, rebuild, record};
