//! The TCP connection beneath TLS.

use std::io::{self, IoSlice};
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use rustix::net::sockopt;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::path::{Bbr, Marks, TcpPath, mark, shorten_timeouts};
use crate::pki::Pass;
use crate::tally::Tally;
use crate::tcp::set_option;

/// What a stream may leave unsent in the kernel, until its path is told otherwise.
const UNSENT_BYTES: u32 = 128 << 10;

pub(crate) struct Socket {
    tcp: TcpStream,
    marks: Marks,
    pub has_short_timeouts: bool,
    /// Only streams pay for a place in the count.
    stream: Option<StreamState>,
    /// Reads fail once the peer's certificate is revoked.
    pub pass: Option<Pass>,
    /// The peer has offered to.
    pub calls_back: bool,
}

struct StreamState {
    tally: Arc<Tally>,
    /// How many bytes wake the reader.
    wakes_for: usize,
    bbr: Bbr,
}

impl Socket {
    pub fn new(tcp: TcpStream, marks: Marks) -> io::Result<Self> {
        tcp.set_nodelay(true)?;
        let has_short_timeouts = shorten_timeouts(&tcp);
        if marks.urgent != 0 {
            mark(&tcp, marks.urgent)?;
        }
        Ok(Self { tcp, marks, has_short_timeouts, stream: None, pass: None, calls_back: false })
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
        self.stream = Some(StreamState { tally, wakes_for: 1, bbr: Bbr::start(&self.tcp) });
        Ok(())
    }

    /// Wakes the reader only when so many `bytes` have come, and at once if they are there already.
    pub fn wake_for(&mut self, bytes: usize) -> io::Result<()> {
        if let Some(stream) = &mut self.stream
            && std::mem::replace(&mut stream.wakes_for, bytes.max(1)) != bytes.max(1)
        {
            set_option(
                &self.tcp,
                libc::SOL_SOCKET,
                libc::SO_RCVLOWAT,
                bytes.max(1) as libc::c_int,
            )?;
        }
        Ok(())
    }

    pub fn path(&self) -> io::Result<TcpPath> {
        TcpPath::of(&self.tcp, self.marks)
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

impl AsRawFd for Socket {
    fn as_raw_fd(&self) -> RawFd {
        self.tcp.as_raw_fd()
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
        self.pass.as_mut().map_or(Ok(()), Pass::check).map_err(io::Error::other)?;
        Pin::new(&mut self.tcp).poll_read(context, into)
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
        let Self { tcp, stream, .. } = &mut *self;
        stream.iter_mut().for_each(|stream| stream.bbr.keep_young(tcp));
        Pin::new(tcp).poll_write_vectored(context, slices)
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
