//! The TCP connection beneath TLS, and the kernel's count of what page streams have sent.

use std::collections::BTreeSet;
use std::ffi::c_int;
use std::io::{self, IoSlice};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use rustix::net::sockopt;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};

use crate::pki::Pass;

use crate::records::Records;

/// The kernel lowers this to `net.core.somaxconn`.
const BACKLOG: u32 = 16_384;

/// rustls asks for 4 KiB at a time, which would cost a stream one system call a page.
const READ_AHEAD_BYTES: usize = 128 << 10;

/// What a stream may leave unsent in the kernel. The last pages of a guest queue behind it.
const UNSENT_BYTES: u32 = 128 << 10;

/// Has room for all the clients of a dead controller, who come at once.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = socket_for(address)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Connects to `HOST:PORT`. Each `turn` starts at another of the name's addresses, in case one of
/// them is silent.
pub async fn connect_tcp(from: IpAddr, address: &str, turn: usize) -> io::Result<TcpStream> {
    let addresses: Vec<_> = lookup_host(address).await?.collect();
    let mut failure = io::Error::other("its name has no address");
    for to in addresses.iter().cycle().skip(turn).take(addresses.len()) {
        match connect_from(from, *to).await {
            Ok(tcp) => return Ok(tcp),
            Err(error) => failure = error,
        }
    }
    Err(failure)
}

/// Dials from the node's own address where that can work, so that its traffic keeps to the network
/// on which it listens.
async fn connect_from(from: IpAddr, to: SocketAddr) -> io::Result<TcpStream> {
    let socket = socket_for(to)?;
    let can_reach =
        from.is_ipv4() == to.is_ipv4() && (to.ip().is_loopback() || !from.is_loopback());
    if can_reach && !from.is_unspecified() {
        // Otherwise `bind` reserves a port for this connection alone, and a controller runs out.
        set_option(&socket, libc::IPPROTO_IP, libc::IP_BIND_ADDRESS_NO_PORT, 1)?;
        socket.bind(SocketAddr::new(from, 0))?;
    }
    socket.connect(to).await
}

fn socket_for(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}

pub(crate) struct Socket {
    tcp: TcpStream,
    /// Only streams pay for a buffer and a place in the count.
    stream: Option<StreamState>,
    /// Reads fail once the peer's certificate is revoked.
    pub pass: Option<Pass>,
}

struct StreamState {
    tally: Arc<Tally>,
    read_ahead: Box<[u8]>,
    unread: std::ops::Range<usize>,
    /// How many bytes should wake the reader, and how many the kernel has been told.
    wake_for: usize,
    kernel_wakes_for: usize,
    records: Records,
    /// The most that one system call sends, if the kernel paces the stream.
    piece_bytes: Option<usize>,
}

impl Socket {
    pub fn new(tcp: TcpStream) -> io::Result<Self> {
        tcp.set_nodelay(true)?;
        Ok(Self { tcp, stream: None, pass: None })
    }

    /// The path's MTU.
    pub fn packet_bytes(&self) -> io::Result<u32> {
        let is_ipv4 = self.tcp.peer_addr()?.is_ipv4();
        Ok(if is_ipv4 { sockopt::ip_mtu(&self.tcp) } else { sockopt::ipv6_mtu(&self.tcp) }?)
    }

    /// Makes this the socket of a page stream. Called at most once.
    pub fn carry_pages(&mut self, tally: Arc<Tally>) -> io::Result<()> {
        SockRef::from(&self.tcp).set_tcp_notsent_lowat(UNSENT_BYTES)?;
        tally.0.lock().open.insert(self.tcp.as_raw_fd());
        let read_ahead = vec![0; READ_AHEAD_BYTES].into();
        self.stream = Some(StreamState {
            tally,
            read_ahead,
            unread: 0..0,
            wake_for: 1,
            kernel_wakes_for: 1,
            records: Records::default(),
            piece_bytes: None,
        });
        Ok(())
    }

    /// Wakes the reader only when the records that have come can hold so many more `bytes`.
    pub fn wake_for(&mut self, bytes: usize) {
        if let Some(stream) = &mut self.stream {
            stream.wake_for = bytes;
        }
    }

    pub fn pace(&mut self, bytes_s: u32, piece_bytes: usize) -> io::Result<()> {
        let socket = SockRef::from(&self.tcp);
        // The link's schedule bounds what is queued.
        socket.set_tcp_notsent_lowat(u32::MAX >> 1)?;
        set_option(&self.tcp, libc::SOL_SOCKET, libc::SO_MAX_PACING_RATE, bytes_s as _)?;
        self.stream.iter_mut().for_each(|stream| stream.piece_bytes = Some(piece_bytes));
        Ok(())
    }

    /// Registers the socket with the current runtime instead.
    pub fn move_here(&mut self) -> io::Result<()> {
        let twin = TcpStream::from_std(self.tcp.as_fd().try_clone_to_owned()?.into())?;
        if let Some(stream) = &self.stream {
            let open = &mut stream.tally.0.lock().open;
            open.remove(&self.tcp.as_raw_fd());
            open.insert(twin.as_raw_fd());
        }
        self.tcp = twin;
        Ok(())
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        if let Some(stream) = &self.stream {
            let mut counts = stream.tally.0.lock();
            counts.open.remove(&self.tcp.as_raw_fd());
            counts.closed_bytes += bytes_sent(self.tcp.as_raw_fd());
        }
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { tcp, stream, pass } = &mut *self;
        pass.as_mut().map_or(Ok(()), Pass::check).map_err(io::Error::other)?;
        let Some(StreamState { read_ahead, unread, wake_for, kernel_wakes_for, records, .. }) =
            stream
        else {
            return Pin::new(tcp).poll_read(context, into);
        };
        if unread.start == unread.end {
            let mut buffer = ReadBuf::new(read_ahead);
            if Pin::new(&mut *tcp).poll_read(context, &mut buffer)?.is_pending() {
                // The kernel wakes the reader at once if that many are there already.
                let missing = wake_for.saturating_sub(records.unfinished_bytes()).max(1);
                if std::mem::replace(kernel_wakes_for, missing) != missing {
                    set_option(tcp, libc::SOL_SOCKET, libc::SO_RCVLOWAT, missing as _)?;
                }
                return Poll::Pending;
            }
            *unread = 0..buffer.filled().len();
            records.follow(buffer.filled());
        }
        let count = unread.len().min(into.remaining());
        into.put_slice(&read_ahead[unread.start..][..count]);
        unread.start += count;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let Some(mut room) = self.stream.as_ref().and_then(|stream| stream.piece_bytes) else {
            return Pin::new(&mut self.tcp).poll_write_vectored(context, slices);
        };
        let piece = slices.iter().map_while(|slice| {
            let length = (room > 0).then_some(slice.len().min(room))?;
            room -= length;
            Some(IoSlice::new(&slice[..length]))
        });
        let (piece, socket): (Vec<_>, _) = (piece.collect(), SockRef::from(&self.tcp));
        // Without the mark the kernel would join pieces, and pace them 64 KiB at a time.
        let send = || socket.send_vectored_with_flags(&piece, libc::MSG_EOR | libc::MSG_NOSIGNAL);
        loop {
            ready!(self.tcp.poll_write_ready(context))?;
            match self.tcp.try_io(Interest::WRITABLE, send) {
                Err(cause) if cause.kind() == io::ErrorKind::WouldBlock => {}
                sent => return Poll::Ready(sent),
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_shutdown(context)
    }
}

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
    pub fn total(&self) -> u64 {
        let counts = self.0.lock();
        counts.closed_bytes + counts.open.iter().copied().map(bytes_sent).sum::<u64>()
    }
}

/// Includes what the kernel has accepted and not sent yet, which it still sends after a close.
#[allow(unsafe_code)]
fn bytes_sent(socket: RawFd) -> u64 {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` holds only integers, so zeros are valid, and the kernel writes at most
    // `length` bytes of it. A failure leaves the zeros.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let place = (&raw mut info).cast();
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, place, &mut length);
        info
    };
    info.tcpi_bytes_sent + u64::from(info.tcpi_notsent_bytes)
}

/// For the options that neither rustix nor socket2 has.
#[allow(unsafe_code)]
fn set_option(socket: &impl AsRawFd, level: c_int, option: c_int, value: c_int) -> io::Result<()> {
    let (place, length) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: the socket is open, and the kernel reads `length` bytes at `place`, which is `value`.
    match unsafe { libc::setsockopt(socket.as_raw_fd(), level, option, place, length) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
