//! Guests: the production `Authority` over a few pages of memory.

mod devices;
mod lane;
mod machine;
mod marks;
mod process;
mod vcpus;

pub use devices::Log;
pub use machine::{Computer, Driver};
pub use process::{Copy, Process};
pub use vcpus::Memory;
