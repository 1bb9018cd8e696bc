//! Calls and streams between nodes.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stillpoint_api::Result;
use tokio::io::{AsyncRead, AsyncWrite, DuplexStream, Join};

/// Who a node is, as its certificate proves.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Identity {
    Controller,
    Host(String),
}

/// A node to dial. The connection fails unless it proves this identity.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Peer {
    pub identity: Identity,
    /// `HOST:PORT`.
    pub address: String,
}

/// Linux sends the first ten segments of a connection at once, whatever its pace. The handshake and
/// its greeting are at least three of them.
pub const UNPACED_WRITES: u32 = 7;

/// Says how many bytes a paced stream has been given and has not sent yet.
pub type Unsent = dyn Fn() -> u64 + Send + Sync;

/// An ordered byte stream of its own, for pages.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {
    /// From now on it waits on the caller's runtime, and no longer on the one that opened it.
    fn move_here(&mut self) -> std::io::Result<()> {
        Ok(())
    }

    /// So many more bytes are sure to come, and a reader need not be woken for fewer.
    fn expect(&mut self, _bytes: usize) {}

    /// Asks that what is written leave in pieces of `piece_bytes`, at no more than `bytes_s`, while
    /// the writer sleeps. If it will, that begins after [`UNPACED_WRITES`] more writes.
    fn pace(&mut self, _bytes_s: u32, _piece_bytes: usize) -> Option<Arc<Unsent>> {
        None
    }
}

impl Stream for DuplexStream {}

impl<R: AsyncRead + Send + Unpin, W: AsyncWrite + Send + Unpin> Stream for Join<R, W> {}

#[async_trait]
pub trait Network: Send + Sync {
    /// Returns within `budget`. Every failure of the network is `unreachable`, and is marked
    /// `unsent` if the request is known not to be served. Requests may be served out of order, or
    /// twice. None is begun after `budget`, or after [`BEGIN_WITHIN`](crate::BEGIN_WITHIN) on its way.
    async fn call(&self, to: &Peer, request: Bytes, budget: Duration) -> Result<Bytes>;

    async fn open_stream(&self, to: &Peer) -> std::io::Result<Box<dyn Stream>>;

    /// The largest IP packet on the path of the newest stream to `to`.
    fn packet_bytes(&self, _to: &Peer) -> u32 {
        1500
    }

    /// What this node has found a `HOST:PORT` with a name to stand for.
    fn resolved(&self, _address: &str) -> Vec<SocketAddr> {
        Vec::new()
    }

    /// Takes what another node or an earlier daemon has resolved, in case no name server answers.
    fn suggest(&self, _address: &str, _resolved: &[SocketAddr]) {}

    /// Bytes sent so far on streams, by the kernel's count.
    fn stream_bytes(&self) -> u64;
}

/// The serving side of a node. Each call runs in a task of its own, to its end.
#[async_trait]
pub trait Endpoint: Send + Sync {
    /// `budget` is what remains of the time that the caller waits.
    async fn serve_call(&self, from: &Identity, request: Bytes, budget: Duration) -> Bytes;

    async fn serve_stream(&self, from: &Identity, stream: Box<dyn Stream>);
}
