//! The control plane at full size, on one machine or several.
//!
//! The controllers and etcd are the real processes. Each host is a few kilobytes in a worker
//! process, with its own certificate, address and TLS connections, and speaks the real protocol.
//! What is simulated is its guests, which are records, and their copy, which is a wait.

mod copies;
mod deaths;
mod guests;
mod host;
mod machines;
mod moves;
mod night;
mod options;
mod outage;
mod report;
mod rollout;
mod storm;
mod switches;
#[cfg(test)]
mod tests;
mod worker;
mod workers;

pub use options::SwarmArgs;
pub use worker::WorkerArgs;
