//! Whole copies between machines in memory, on a simulated clock.

mod bound;
mod copying;
mod faults;
mod limits;
mod malformed;
mod packing;
mod rig;
mod sharing;
mod stalls;
