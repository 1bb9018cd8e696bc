//! A TLS connection as a [`Stream`] for pages.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use rustls::Connection;
use stillpoint_protocol::{Path, Stream};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::sealed::Sealed;
use crate::socket::Socket;

pub(crate) struct PageStream {
    records: Sealed<Socket>,
    expected_bytes: usize,
}

/// Call it just after the hellos. The side that dialled speaks first.
pub(crate) fn boxed(socket: Socket, session: impl Into<Connection>) -> io::Result<Box<dyn Stream>> {
    Ok(Box::new(PageStream { records: Sealed::new(socket, session.into())?, expected_bytes: 0 }))
}

impl Stream for PageStream {
    fn move_here(&mut self) -> io::Result<()> {
        self.records.socket.move_here()
    }

    fn expect(&mut self, bytes: usize) {
        self.expected_bytes = bytes;
    }

    fn path(&mut self) -> Option<Box<dyn Path>> {
        Some(Box::new(self.records.socket.path().ok()?))
    }
}

impl AsyncRead for PageStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { records, expected_bytes } = &mut *self;
        let read = Pin::new(&mut *records).poll_read(context, into);
        if read.is_pending() {
            records.socket.wake_for(expected_bytes.saturating_sub(records.unfinished_bytes()))?;
        }
        read
    }
}

impl AsyncWrite for PageStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.records).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.records).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.records).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.records).poll_shutdown(context)
    }
}
