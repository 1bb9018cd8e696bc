//! Whole copies between machines in memory, on a simulated clock.

mod copying;
mod faults;
mod rig;
mod sharing;
