//! The kernel's count of what page streams have sent.

use std::collections::BTreeSet;
use std::os::fd::RawFd;

use parking_lot::Mutex;

use crate::tcp::tcp_info;

/// Sums the bytes that a node's streams have sent, TLS and retransmissions included.
#[derive(Default)]
pub(crate) struct Tally(Mutex<Counts>);

#[derive(Default)]
struct Counts {
    /// A socket leaves this set before it is closed.
    open: BTreeSet<RawFd>,
    closed_bytes: u64,
}

impl Tally {
    pub fn add(&self, socket: RawFd) {
        self.0.lock().open.insert(socket);
    }

    /// Both descriptors are of one socket.
    pub fn replace(&self, socket: RawFd, twin: RawFd) {
        let open = &mut self.0.lock().open;
        open.remove(&socket);
        open.insert(twin);
    }

    pub fn note_closing(&self, socket: RawFd) {
        let mut counts = self.0.lock();
        counts.open.remove(&socket);
        counts.closed_bytes += bytes_sent(socket);
    }

    pub fn total(&self) -> u64 {
        let counts = self.0.lock();
        counts.closed_bytes + counts.open.iter().copied().map(bytes_sent).sum::<u64>()
    }
}

/// Includes what the kernel has accepted and not sent yet, which it still sends after a close.
fn bytes_sent(socket: RawFd) -> u64 {
    let info = tcp_info(socket);
    info.tcpi_bytes_sent + u64::from(info.tcpi_notsent_bytes)
}
