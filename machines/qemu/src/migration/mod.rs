//! The threads that send a VM, receive one, and slow it meanwhile.

pub mod copying;
pub mod departing;
pub mod disks;
pub mod incoming;
mod lanes;
mod relay;
pub mod reopening;
pub mod throttle;
pub mod unguarded;
