//! What leaves a QEMU or enters one: the form of its streams, and the state of a move or a save.

pub mod departure;
pub mod device_state;
pub mod feeder;
pub mod intake;
pub mod outgoing;
pub mod plain;
pub mod preface;
pub mod records;
pub mod saved;
pub mod terms;
