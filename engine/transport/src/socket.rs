//! The TCP connection beneath TLS.

use std::io::{self, IoSlice};
use std::os::fd::{AsFd, AsRawFd};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use rustix::net::sockopt;
use socket2::SockRef;
use stillpoint_protocol::Unsent;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;

use crate::pki::Pass;
use crate::records::Records;
use crate::tally::Tally;
use crate::tcp::set_option;

/// rustls asks for 4 KiB at a time, which would cost a stream one system call a page.
const READ_AHEAD_BYTES: usize = 128 << 10;

/// What a stream may leave unsent in the kernel. The last pages of a guest queue behind it.
const UNSENT_BYTES: u32 = 128 << 10;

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
        tally.add(self.tcp.as_raw_fd());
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

    pub fn pace(&mut self, bytes_s: u32, piece_bytes: usize) -> io::Result<Arc<Unsent>> {
        let stream = self.stream.as_mut().ok_or(io::ErrorKind::Unsupported)?;
        let socket = SockRef::from(&self.tcp);
        // The link's schedule bounds what is queued.
        socket.set_tcp_notsent_lowat(u32::MAX >> 1)?;
        set_option(&self.tcp, libc::SOL_SOCKET, libc::SO_MAX_PACING_RATE, bytes_s as _)?;
        stream.piece_bytes = Some(piece_bytes);
        let (tally, socket) = (stream.tally.clone(), self.tcp.as_raw_fd());
        Ok(Arc::new(move || tally.unsent(socket)))
    }

    /// Registers the socket with the current runtime instead.
    pub fn move_here(&mut self) -> io::Result<()> {
        let twin = TcpStream::from_std(self.tcp.as_fd().try_clone_to_owned()?.into())?;
        if let Some(stream) = &self.stream {
            stream.tally.replace(self.tcp.as_raw_fd(), twin.as_raw_fd());
        }
        self.tcp = twin;
        Ok(())
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        if let Some(stream) = &self.stream {
            stream.tally.note_closing(self.tcp.as_raw_fd());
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
