//! What the stand-in adds to the supervisor's control thread.

#[cfg(test)]
mod fuzz;
mod reboot_timer;
mod stand_in;

pub use self::reboot_timer::RebootTimer;
pub use self::stand_in::StandIn;
