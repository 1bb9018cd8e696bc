//! The kernel's count of what page streams have sent.

use std::collections::BTreeSet;
use std::os::fd::RawFd;

use parking_lot::Mutex;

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

    pub fn unsent(&self, socket: RawFd) -> u64 {
        let counts = self.0.lock();
        counts.open.get(&socket).map_or(0, |socket| tcp_info(*socket).tcpi_notsent_bytes.into())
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

#[allow(unsafe_code)]
fn tcp_info(socket: RawFd) -> libc::tcp_info {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` holds only integers, so zeros are valid, and the kernel writes at most
    // `length` bytes of it. A failure leaves the zeros.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let place = (&raw mut info).cast();
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, place, &mut length);
        info
    }
}
