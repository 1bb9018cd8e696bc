//! The switch's end of one node's cable: a packet socket.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::time::{Duration, UNIX_EPOCH};

use rustix::ioctl::{Getter, Opcode, ioctl, opcode};
use rustix::net::{AddressFamily, SocketFlags, SocketType, netdevice, socket_with, sockopt};

use super::frame::Frame;

/// The kernel lowers it to `net.core.rmem_max`.
const RECEIVE_BYTES: usize = 32 << 20;

pub struct Port(pub OwnedFd);

impl Port {
    /// On a device in this thread's namespace.
    pub fn open(device: &str) -> io::Result<Self> {
        let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
        let socket = socket_with(AddressFamily::PACKET, SocketType::RAW, flags, None)?;
        sockopt::set_socket_recv_buffer_size(&socket, RECEIVE_BYTES)?;
        let address = libc::sockaddr_ll {
            sll_family: libc::AF_PACKET as u16,
            sll_protocol: (libc::ETH_P_IP as u16).to_be(),
            sll_ifindex: netdevice::name_to_index(&socket, device)? as i32,
            sll_hatype: 0,
            sll_pkttype: 0,
            sll_halen: 0,
            sll_addr: [0; 8],
        };
        let (fd, on) = (socket.as_raw_fd(), 1i32);
        #[allow(unsafe_code)]
        // SAFETY: the socket is open, and the kernel reads only the two values, by their sizes.
        let failed = unsafe {
            let (level, option) = (libc::SOL_PACKET, libc::PACKET_VNET_HDR);
            libc::setsockopt(fd, level, option, (&raw const on).cast(), size_of_val(&on) as _) != 0
                || libc::bind(fd, (&raw const address).cast(), size_of_val(&address) as _) != 0
        };
        if failed { Err(io::Error::last_os_error()) } else { Ok(Self(socket)) }
    }

    /// The next frame that the node has sent, if there is one.
    pub fn receive(&self, scratch: &mut [u8]) -> Option<Frame> {
        loop {
            let length = rustix::io::read(&self.0, &mut *scratch).ok()?;
            if let Some(frame) = Frame::parse(&scratch[..length]) {
                return Some(frame);
            }
        }
    }

    /// For how long the frame that was last received had waited to be read.
    pub fn last_wait(&self) -> Option<Duration> {
        /// `SIOCGSTAMPNS_NEW`, which gives seconds and nanoseconds since 1970.
        const STAMP: Opcode = opcode::read::<[u64; 2]>(0x89, 0x07);
        #[allow(unsafe_code)]
        // SAFETY: the opcode names the type that the kernel writes.
        let [seconds, nanos] = unsafe { ioctl(&self.0, Getter::<STAMP, [u64; 2]>::new()) }.ok()?;
        (UNIX_EPOCH + Duration::new(seconds, nanos as u32)).elapsed().ok()
    }

    /// Whether the node's kernel took it.
    pub fn deliver(&self, frame: &Frame) -> bool {
        rustix::io::write(&self.0, frame.bytes()).is_ok()
    }

    /// How many frames the kernel has dropped since the last call, because nobody read them.
    pub fn take_overflows(&self) -> u64 {
        let mut counts = libc::tpacket_stats { tp_packets: 0, tp_drops: 0 };
        let mut length = size_of_val(&counts) as libc::socklen_t;
        let (fd, place) = (self.0.as_raw_fd(), (&raw mut counts).cast());
        #[allow(unsafe_code)]
        // SAFETY: the socket is open, and the kernel writes at most `length` bytes to `counts`.
        unsafe {
            libc::getsockopt(fd, libc::SOL_PACKET, libc::PACKET_STATISTICS, place, &raw mut length)
        };
        counts.tp_drops.into()
    }
}

impl AsFd for Port {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
