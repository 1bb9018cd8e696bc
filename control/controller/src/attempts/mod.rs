//! Attempts to move a guest, from their recording until both hosts have finished their parts.

mod adopt;
mod age;
mod api;
mod attend;
mod bring_back;
mod calls;
mod endings;
pub mod launch;
pub mod oversee;
mod question;
mod repeats;
mod rollbacks;
mod slow_down;
mod unseen;
mod words;

pub use self::api::describe;
pub use self::attend::Timers;
pub use self::endings::Endings;
pub use self::rollbacks::RuledOut;
pub use self::unseen::Unseen;

/// What an attempt is signed as.
pub const TICKETS: &str = "ticket";

/// In the reason of an attempt that its source was never told to begin.
pub const UNPREPARED: &str = "could not take the guest";
