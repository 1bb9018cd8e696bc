//! A TLS connection as a [`Stream`] for pages.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use stillpoint_protocol::{Path, Stream};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::TlsStream;

use crate::socket::Socket;

pub(crate) struct PageStream(TlsStream<Socket>);

pub(crate) fn boxed(connection: impl Into<TlsStream<Socket>>) -> Box<dyn Stream> {
    Box::new(PageStream(connection.into()))
}

impl Stream for PageStream {
    fn move_here(&mut self) -> io::Result<()> {
        self.0.get_mut().0.move_here()
    }

    fn expect(&mut self, bytes: usize) {
        self.0.get_mut().0.wake_for(bytes);
    }

    fn path(&mut self) -> Option<Box<dyn Path>> {
        Some(Box::new(self.0.get_mut().0.path().ok()?))
    }
}

impl AsyncRead for PageStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(context, into)
    }
}

impl AsyncWrite for PageStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}
