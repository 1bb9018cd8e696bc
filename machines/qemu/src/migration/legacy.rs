//! Takes in a VM from a supervisor of 0.5.1, whose QEMU writes all of it as one stream.
//!
//! That stream may leave the pages of RAM to lanes. This file can go with that release.

use std::io::{self, BufRead, Write};
use std::os::unix::net::UnixStream;

use crate::board::Shared;
use crate::stream::feeder::Feeder;

/// Returns when either hangs up. `start` has been read of the stream already.
pub fn feed(
    shared: &Shared,
    start: &[u8],
    mut daemon: impl BufRead,
    qemu: &UnixStream,
) -> io::Result<()> {
    // Emulated devices write nothing as they load, and need not wait for the sum.
    let sums_early = shared.compares_memory && !shared.ram.read().is_emulated;
    let mut qemu = Feeder::new(qemu, sums_early.then_some(|| shared.sum_early()));
    qemu.write_all(start)?;
    while let piece @ [_, ..] = daemon.fill_buf()? {
        let length = qemu.write_all(piece).map(|()| piece.len())?;
        daemon.consume(length);
    }
    Ok(())
}
