//! A TCP proxy in front of each node, which breaks the network between them.
//!
//! Nodes dial from their own address, so the proxy knows both ends of each connection. A partition
//! is silent: nothing is refused or closed, data waits in the buffers, and it arrives late on heal.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::{oneshot, watch};
use tokio::task::spawn_blocking;
use tokio_util::sync::CancellationToken;

use crate::diallers::Diallers;

const CHUNK_BYTES: usize = 128 << 10;
const PING_BYTES: usize = 100;
const MAX_THREADS: usize = 8;

/// What is wrong with one node's network.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Condition {
    /// What it sends is held.
    pub mute: bool,
    /// What is sent to it is held.
    pub deaf: bool,
    /// Its connections are reset as they are made.
    pub resetting: bool,
}

/// A sender and a receiver.
type Way = (IpAddr, IpAddr);

#[derive(Default)]
struct Traffic {
    bytes: u64,
    /// When more than a ping last passed on a connection that the sender had dialled.
    last_call: Option<Instant>,
    cut: Option<(u64, oneshot::Sender<()>)>,
    /// Resets the connections that were dialled this way.
    reset: CancellationToken,
}

#[derive(Default)]
struct Switch {
    conditions: watch::Sender<HashMap<IpAddr, Condition>>,
    traffic: Mutex<HashMap<Way, Traffic>>,
}

pub struct Proxy {
    switch: Arc<Switch>,
    /// Its own threads, so that copying never delays the lab's clients.
    runtime: Option<Runtime>,
}

/// A link that will be cut once.
pub struct Cut(oneshot::Receiver<()>);

impl Cut {
    pub fn has_fired(&mut self) -> bool {
        self.0.try_recv().is_ok()
    }
}

impl Proxy {
    pub fn new() -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(std::thread::available_parallelism()?.get().min(MAX_THREADS))
            .thread_name("proxy")
            .enable_all()
            .build()?;
        Ok(Self { switch: Arc::default(), runtime: Some(runtime) })
    }

    /// Passes connections from `front` on to `back`, which has the same IP address. Those from
    /// 127.0.0.1 are traced to one of the `diallers`, if there are any.
    pub fn forward(
        &self,
        front: SocketAddr,
        back: SocketAddr,
        diallers: Option<Arc<Diallers>>,
    ) -> io::Result<()> {
        let runtime = self.runtime.as_ref().expect("only drop takes the runtime");
        let _context = runtime.enter();
        runtime.spawn(self.switch.clone().accept(stillpoint_net::listen(front)?, back, diallers));
        Ok(())
    }

    pub fn set(&self, node: IpAddr, condition: Condition) {
        self.switch.conditions.send_modify(|all| {
            all.insert(node, condition);
        });
        if condition.resetting {
            self.switch.reset(|(from, to)| from == node || to == node);
        }
    }

    /// Lets `bytes` more pass from one node to another, then ends every connection between them.
    pub fn cut_after(&self, way: Way, bytes: u64) -> Cut {
        let (fired, cut) = oneshot::channel();
        let mut traffic = self.switch.traffic.lock();
        let traffic = traffic.entry(way).or_default();
        traffic.cut = Some((traffic.bytes + bytes, fired));
        Cut(cut)
    }

    pub fn last_call(&self, way: Way) -> Option<Instant> {
        self.switch.traffic.lock().get(&way)?.last_call
    }

    pub fn bytes_passed(&self, way: Way) -> u64 {
        self.switch.traffic.lock().get(&way).map_or(0, |traffic| traffic.bytes)
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

/// Why a connection ended early.
enum Break {
    Reset,
    /// Closed in order, so that every byte before the cut arrives.
    Cut,
}

impl Switch {
    async fn accept(
        self: Arc<Self>,
        listener: TcpListener,
        back: SocketAddr,
        diallers: Option<Arc<Diallers>>,
    ) {
        loop {
            let Ok((dialler, from)) = listener.accept().await else {
                tokio::time::sleep(Duration::from_millis(10)).await;
                continue;
            };
            let switch = self.clone();
            let diallers = diallers.clone().filter(|_| from.ip() == Ipv4Addr::LOCALHOST);
            tokio::spawn(async move {
                let front = dialler.local_addr().ok()?;
                // One that cannot be traced is closed, lest it cross a partition.
                let from = match diallers {
                    Some(it) => spawn_blocking(move || it.trace(from, front)).await.ok()??,
                    None => from.ip(),
                };
                switch.connect(dialler, from, back).await;
                Some(())
            });
        }
    }

    async fn connect(self: Arc<Self>, mut dialler: TcpStream, from: IpAddr, back: SocketAddr) {
        let (there, home) = ((from, back.ip()), (back.ip(), from));
        let reset = self.traffic.lock().entry(there).or_default().reset.clone();
        let mut target = None;
        let relay = async {
            if self.condition(from).resetting || self.condition(back.ip()).resetting {
                return Err(Break::Reset);
            }
            // A handshake needs both ways.
            self.passable(there).await;
            self.passable(home).await;
            let target = target.insert(TcpStream::connect(back).await.or(Err(Break::Reset))?);
            dialler.set_nodelay(true).and(target.set_nodelay(true)).or(Err(Break::Reset))?;
            let ((from_dialler, to_dialler), (from_target, to_target)) =
                (dialler.split(), target.split());
            tokio::try_join!(
                self.pump(there, true, &reset, from_dialler, to_target),
                self.pump(home, false, &reset, from_target, to_dialler)
            )
        };
        match reset.run_until_cancelled(relay).await {
            Some(Ok(_)) => {}
            Some(Err(Break::Cut)) => self.reset(|way| way == there || way == home),
            Some(Err(Break::Reset)) | None => {
                for stream in target.iter().chain([&dialler]) {
                    let _ = stream.set_zero_linger();
                }
            }
        }
    }

    async fn pump(
        &self,
        way: Way,
        sender_dialled: bool,
        reset: &CancellationToken,
        mut sender: ReadHalf<'_>,
        mut receiver: WriteHalf<'_>,
    ) -> Result<(), Break> {
        let mut chunk = Vec::with_capacity(CHUNK_BYTES);
        loop {
            chunk.clear();
            let read = sender.read_buf(&mut chunk).await;
            // The news of a close or a reset is held like any other.
            self.passable(way).await;
            // What was sent after a reset must not pass, even if this task is woken late.
            if reset.is_cancelled() {
                return Err(Break::Reset);
            }
            if read.or(Err(Break::Reset))? == 0 {
                let _ = receiver.shutdown().await;
                return Ok(());
            }
            if sender_dialled && chunk.len() > PING_BYTES {
                self.traffic.lock().entry(way).or_default().last_call = Some(Instant::now());
            }
            let before_cut = self.count(way, chunk.len());
            let written = receiver.write_all(&chunk[..before_cut.unwrap_or(chunk.len())]).await;
            if before_cut.is_some() {
                let _ = receiver.shutdown().await;
                return Err(Break::Cut);
            }
            if written.is_err() {
                // The other pump reads the receiver's last words, and then that it is gone.
                return Ok(());
            }
        }
    }

    /// If a cut falls within these bytes, returns how many come before it.
    fn count(&self, way: Way, bytes: usize) -> Option<usize> {
        let mut traffic = self.traffic.lock();
        let traffic = traffic.entry(way).or_default();
        let start = traffic.bytes;
        traffic.bytes += bytes as u64;
        let (at, fired) = traffic.cut.take_if(|(at, _)| *at < traffic.bytes)?;
        traffic.bytes = at;
        let _ = fired.send(());
        Some((at - start) as usize)
    }

    fn condition(&self, node: IpAddr) -> Condition {
        self.conditions.borrow().get(&node).copied().unwrap_or_default()
    }

    async fn passable(&self, (from, to): Way) {
        let mut changes = self.conditions.subscribe();
        while from != to && (self.condition(from).mute || self.condition(to).deaf) {
            let _ = changes.changed().await;
        }
    }

    fn reset(&self, is_hit: impl Fn(Way) -> bool) {
        for (_, traffic) in self.traffic.lock().iter_mut().filter(|(way, _)| is_hit(**way)) {
            std::mem::take(&mut traffic.reset).cancel();
        }
    }
}

#[cfg(test)]
mod tests;
