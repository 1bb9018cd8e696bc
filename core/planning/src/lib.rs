//! Plans how hosts are emptied. It has no I/O, threads or clocks.

mod rules;

pub use rules::{Breach, Labels, Needs, Offer, RACK, Spread, check, domain};
