//! The threads that send a VM, receive one, and slow it meanwhile.

pub mod disks;
pub mod incoming;
mod lanes;
mod relay;
pub mod throttle;
pub mod unguarded;
