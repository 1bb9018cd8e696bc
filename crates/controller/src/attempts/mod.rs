//! Attempts to move a guest, from their recording until both hosts have confirmed the verdict.

mod api;
mod calls;
mod launch;
mod oversee;
mod question;
mod rules;

pub use api::describe;
#[cfg(test)]
pub use rules::amend;
pub use rules::{Move, check_times, is_in_transit, is_movable, rebuild, record};
