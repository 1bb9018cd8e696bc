//! A machine and a network in memory, which run on `tokio::time` alone.

mod devices;
mod machine;
mod network;

pub use machine::MemoryMachine;
pub use network::{Fate, MemoryNetwork};
