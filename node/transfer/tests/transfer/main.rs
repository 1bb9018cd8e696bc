//! Whole copies between machines in memory, on a simulated clock.

mod bound;
mod copying;
mod devices;
mod faults;
mod limits;
mod malformed;
mod packing;
mod rig;
mod sharing;
mod stalls;
