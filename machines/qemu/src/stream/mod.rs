//! A stream of QEMU's and the pages in it: their form, their state and the proof that they are whole.

pub mod comparison;
pub mod feeder;
pub mod flash;
pub mod intake;
pub mod kernel_log;
pub mod laps;
pub mod mending;
pub mod outgoing;
pub mod preface;
pub mod records;
pub mod saved;
pub mod tally;
pub mod terms;
pub mod trapped;
