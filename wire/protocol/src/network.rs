//! Calls and streams between nodes.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stillpoint_api::{Problem, Result};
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

/// What TCP knows of a stream's path.
#[derive(Clone, Copy, Debug, Default)]
pub struct PathState {
    /// These count from the stream's beginning, as TCP does.
    pub written_bytes: u64,
    /// With those that came out of order.
    pub acknowledged_bytes: u64,
    pub repeated_bytes: u64,
    /// Smoothed over about eight acknowledgements.
    pub round_trip: Duration,
    /// Its mean deviation.
    pub jitter: Duration,
    pub least_round_trip: Duration,
}

/// The kernel's side of a stream. It keeps the connection open.
pub trait Path: Send + Sync {
    fn state(&self) -> PathState;

    /// Says how the network should treat what is written from now on. A new stream is urgent.
    fn set_urgent(&self, is_urgent: bool);

    /// What is written leaves at no more than `bytes_s`, and a writer waits once about
    /// `unsent_bytes` have not left.
    fn pace(&self, bytes_s: Option<u64>, unsent_bytes: usize);
}

/// An ordered byte stream of its own, for pages.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {
    /// From now on it waits on the caller's runtime, and no longer on the one that opened it.
    fn move_here(&mut self) -> std::io::Result<()> {
        Ok(())
    }

    /// So many more bytes are sure to come, and a reader need not be woken for fewer.
    fn expect(&mut self, _bytes: usize) {}

    /// `None` where no kernel is beneath it.
    fn path(&mut self) -> Option<Box<dyn Path>> {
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

    /// Like `call`, over a connection that the host `to` has made to this controller. It never dials.
    async fn call_back(&self, to: &Peer, _request: Bytes, _budget: Duration) -> Result<Bytes> {
        Err(Problem::unsent(format!("no connection from {} takes calls", to.address)))
    }

    /// A network for calls whose connections carry no others, and close with it. None where one call
    /// cannot hold up another.
    fn with_own_connections(&self) -> Option<Arc<dyn Network>> {
        None
    }

    /// False if a `call` would cost a handshake.
    fn is_connected(&self, _to: &Peer) -> bool {
        true
    }

    /// Whether a call has lately had to wait for an open file, and so may never have left.
    fn lacks_files(&self) -> bool {
        false
    }

    /// Whether the node finishes a handshake. Its `patience` counts from when this one has a file for it.
    async fn greets(&self, _to: &Peer, _patience: Duration) -> bool {
        false
    }

    async fn open_stream(&self, to: &Peer) -> std::io::Result<Box<dyn Stream>>;

    /// Whether a machine answers at `address` within `patience`, if only by refusing a connection. It
    /// fails if this node cannot tell.
    async fn knock(&self, address: &str, _patience: Duration) -> Result<bool> {
        Err(stillpoint_api::Problem::unsent(format!("this network cannot knock at {address}")))
    }

    /// Whether the machine at `address`, which may send from `others`, has lately begun a connection
    /// to this node and not completed it. It fails if this node cannot tell.
    async fn is_dialled_by(&self, address: &str, _others: &[std::net::IpAddr]) -> Result<bool> {
        Err(stillpoint_api::Problem::unsent(format!("this network cannot listen for {address}")))
    }

    /// Listens for so long, and returns the sources of all such connections that have stalled. It
    /// fails if this node cannot tell.
    async fn find_deaf_callers(&self, _time: Duration) -> Result<Vec<std::net::IpAddr>> {
        Err(Problem::unsent("this network cannot listen for callers"))
    }

    /// Closes the connection for calls to `to`, if it is idle.
    fn hang_up(&self, _to: &Peer) {}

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
