//! Attempts to move a guest, from their recording until both hosts have finished their parts.

mod age;
mod api;
mod bring_back;
mod calls;
pub(crate) mod launch;
pub mod orders;
mod oversee;
mod question;
mod repeats;
mod rollbacks;
mod rules;
mod slow_down;
mod unseen;
mod words;

pub use api::describe;
pub use rollbacks::{Panel, RuledOut};
pub use rules::{Move, check_times, is_in_transit, is_movable, rebuild, record};
pub use unseen::Unseen;
#[cfg(test)]
pub use {oversee::is_lost, rules::amend};

/// What an attempt is signed as.
pub const TICKETS: &str = "ticket";
