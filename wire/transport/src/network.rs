//! The [`Network`] of a real node.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use stillpoint_protocol::{Endpoint, Identity, Network, Peer, Stream};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use crate::call_back::Inviters;
use crate::caller::Pool;
use crate::dial::Dialer;
use crate::hello::Purpose;
use crate::names::NAMES;
use crate::own_lines::OwnLines;
use crate::path::Marks;
use crate::pki::{Credentials, describe};
use crate::server::Server;
use crate::tally::Tally;
use crate::{stream, tcp};

/// Ethernet's, for a path that has carried no stream yet.
const USUAL_PACKET_BYTES: u32 = 1500;

const MAX_REMEMBERED_PATHS: usize = 4096;

/// More would make each other late, on a node that is short of CPU.
const PROBES_AT_ONCE: usize = 32;

/// Streams hold back part of what is written until they are flushed, and report an end without a
/// shutdown as an error.
pub struct TlsNetwork {
    address: SocketAddr,
    /// Until [`serve`](Self::serve) takes it, callers wait in its backlog.
    listener: Mutex<Option<TcpListener>>,
    credentials: Credentials,
    pool: Arc<Pool>,
    inviters: Arc<Inviters>,
    tally: Arc<Tally>,
    marks: Marks,
    packet_bytes: Mutex<HashMap<String, u32>>,
    probes: Semaphore,
    closed: CancellationToken,
}

impl TlsNetwork {
    /// Each peer takes up to two open files, so raise the limit on them first.
    pub async fn bind(listen: SocketAddr, credentials: &Credentials) -> io::Result<Arc<Self>> {
        Self::bind_marked(listen, credentials, Marks::default()).await
    }

    pub async fn bind_marked(
        listen: SocketAddr,
        credentials: &Credentials,
        marks: Marks,
    ) -> io::Result<Arc<Self>> {
        let listener = tcp::listen(listen)?;
        let closed = CancellationToken::new();
        Ok(Arc::new(Self {
            address: listener.local_addr()?,
            listener: Mutex::new(Some(listener)),
            credentials: credentials.clone(),
            pool: Pool::new(Dialer::new(credentials, listen.ip(), marks), closed.clone()),
            inviters: Arc::default(),
            tally: Arc::default(),
            marks,
            packet_bytes: Mutex::default(),
            probes: Semaphore::new(PROBES_AT_ONCE),
            closed,
        }))
    }

    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    /// Serves `endpoint` in the background, until this network is closed or dropped.
    ///
    /// # Panics
    /// If it is called twice.
    pub fn serve(&self, endpoint: Arc<dyn Endpoint>) {
        let listener = self.listener.lock().take().expect("a network serves one endpoint");
        if *self.credentials.identity() != Identity::Controller {
            self.pool
                .dialer
                .served
                .get_or_init(|| (Arc::downgrade(&endpoint), self.address.port()));
        }
        let (tally, inviters) = (self.tally.clone(), self.inviters.clone());
        let server = Server::new(&self.credentials, endpoint, tally, inviters, self.marks);
        let task = server.accept(listener, self.closed.clone());
        tokio::spawn(self.closed.clone().run_until_cancelled_owned(task));
    }

    /// Spares the runtime on which this was bound the handshakes of other runtimes' calls, which
    /// come in bursts.
    pub fn shake_hands_on(&self, runtime: tokio::runtime::Handle) {
        self.pool.handshakes.get_or_init(|| runtime);
    }

    /// Those that it has called lately.
    pub fn connected_controllers(&self) -> Vec<Peer> {
        self.pool.connected_controllers()
    }

    /// Stops listening and calling. Calls that are being served run to their end.
    pub fn close(&self) {
        self.closed.cancel();
    }
}

impl Drop for TlsNetwork {
    fn drop(&mut self) {
        self.close();
    }
}

#[async_trait]
impl Network for TlsNetwork {
    async fn call(
        &self,
        to: &Peer,
        request: Bytes,
        budget: Duration,
    ) -> stillpoint_api::Result<Bytes> {
        self.pool.call(to, request, budget).await
    }

    async fn call_back(
        &self,
        to: &Peer,
        request: Bytes,
        budget: Duration,
    ) -> stillpoint_api::Result<Bytes> {
        self.inviters.call(to, request, budget).await
    }

    fn with_own_connections(&self) -> Option<Arc<dyn Network>> {
        let dialer = Dialer::new(&self.credentials, self.address.ip(), self.marks);
        Some(Arc::new(OwnLines::new(dialer, self.closed.child_token())))
    }

    fn is_connected(&self, to: &Peer) -> bool {
        self.pool.has_line(to)
    }

    fn lacks_files(&self) -> bool {
        self.pool.dialer.lacks_files()
    }

    async fn greets(&self, to: &Peer, patience: Duration) -> bool {
        let _turn = self.probes.acquire().await;
        self.pool.dialer.probe(to, patience).await.is_ok()
    }

    async fn open_stream(&self, to: &Peer) -> io::Result<Box<dyn Stream>> {
        let dialled = self.pool.dialer.dial(to, Purpose::Stream, || true).await;
        let connection =
            dialled.map_err(|error| io::Error::new(error.kind(), cannot_reach(to, error)))?;
        let (mut socket, session) = connection.into_inner();
        socket.carry_pages(self.tally.clone())?;
        let mut paths = self.packet_bytes.lock();
        if paths.len() >= MAX_REMEMBERED_PATHS {
            paths.clear();
        }
        paths.insert(to.address.clone(), socket.packet_bytes().unwrap_or(USUAL_PACKET_BYTES));
        stream::boxed(socket, session)
    }

    async fn knock(&self, address: &str, patience: Duration) -> stillpoint_api::Result<bool> {
        let knocked = crate::knock::knock(self.address.ip(), address, patience).await;
        knocked.map_err(|cause| {
            stillpoint_api::Problem::unsent(format!("cannot knock at {address}: {cause}"))
        })
    }

    async fn is_dialled_by(
        &self,
        address: &str,
        others: &[IpAddr],
    ) -> stillpoint_api::Result<bool> {
        crate::half_open::has_any(self.address.port(), address, others).await.map_err(|cause| {
            stillpoint_api::Problem::unsent(format!("cannot look for {address}: {cause}"))
        })
    }

    async fn find_deaf_callers(&self, time: Duration) -> stillpoint_api::Result<Vec<IpAddr>> {
        let found = crate::half_open::find_stalled(self.address.port(), time).await;
        found.map_err(stillpoint_api::Problem::unsent)
    }

    fn hang_up(&self, to: &Peer) {
        self.pool.hang_up(to);
    }

    fn packet_bytes(&self, to: &Peer) -> u32 {
        self.packet_bytes.lock().get(&to.address).copied().unwrap_or(USUAL_PACKET_BYTES)
    }

    fn resolved(&self, address: &str) -> Vec<SocketAddr> {
        NAMES.known(address)
    }

    fn suggest(&self, address: &str, resolved: &[SocketAddr]) {
        // A machine's own name often stands for a loopback address there.
        let serves_here =
            |it: &&SocketAddr| !it.ip().is_loopback() || self.address.ip().is_loopback();
        NAMES.suggest(address, resolved.iter().filter(serves_here).copied().collect());
    }

    fn stream_bytes(&self) -> u64 {
        self.tally.total()
    }
}

pub(crate) fn cannot_reach(peer: &Peer, reason: impl std::fmt::Display) -> String {
    format!("cannot reach {} at {}: {reason}", describe(&peer.identity), peer.address)
}
