//! Checks for the faults that strike once in a million operations. They all run production code.
//!
//! - [`model`] visits every interleaving of the rules, within small bounds.
//! - [`simulator`] plays whole clusters under faults, each from a seed.

pub mod model;
pub mod simulator;
