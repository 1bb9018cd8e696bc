//! A TLS connection as a [`Stream`] for pages.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use stillpoint_wire::Stream;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::TlsStream;

use crate::socket::Socket;

/// The most of a record that rustls can have taken from the socket without yielding any of it.
const RECORD_BYTES: usize = (16 << 10) + 256 + 5;

pub(crate) struct PageStream(TlsStream<Socket>);

pub(crate) fn boxed(connection: impl Into<TlsStream<Socket>>) -> Box<dyn Stream> {
    Box::new(PageStream(connection.into()))
}

impl Stream for PageStream {
    fn move_here(&mut self) -> io::Result<()> {
        self.0.get_mut().0.move_here()
    }

    fn expect(&mut self, bytes: usize) {
        self.0.get_mut().0.wake_for(bytes.saturating_sub(RECORD_BYTES));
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
    forward_writes!(0);
}
