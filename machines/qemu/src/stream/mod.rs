//! What leaves a QEMU or enters one: the form of its streams, and the state of a move or a save.

pub mod departure;
pub mod device_state;
pub mod failed_requests;
pub mod feeder;
pub mod intake;
pub mod loading;
pub mod outgoing;
mod pci;
pub mod plain;
pub mod preface;
pub mod records;
pub mod saved;
mod sections;
mod smram;
pub mod terms;
pub mod write_cache;
