//! Takes the pages out of QEMU's own writes, which the [trap](crate::process::trap) catches, so that
//! the daemon's lanes can carry them.

pub mod naming;
mod sieve;
