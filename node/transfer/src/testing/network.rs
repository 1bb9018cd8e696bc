//! Streams from one source to one [`Inbound`], which fail where a test says.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use stillpoint_api::Problem;
use stillpoint_protocol::{Network, Path, PathState, Peer, Stream, spawn};
use tokio::io::{
    AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream, ReadBuf, copy, duplex, split,
};
use tokio::time::{Instant, sleep, sleep_until};

use crate::{Inbound, read_greeting};

const PIPE_BYTES: usize = 1 << 20;

/// What happens to a stream at some bytes from its source.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Delivered,
    /// They are delivered at this many bytes a second.
    Trickled(u32),
    /// They are lost, and both ends see the stream close.
    Reset,
    /// They are lost, and neither end hears anything again.
    Silenced,
    /// The source sees the stream close. These bytes and those behind them arrive this much later.
    Late(Duration),
}

/// Is given the bytes, and how many all streams have carried before them.
type Judge = Box<dyn FnMut(&[u8], u64) -> Fate + Send>;

pub struct MemoryNetwork {
    inbound: Arc<Inbound>,
    wire: Arc<Mutex<Wire>>,
}

struct Wire {
    judge: Judge,
    /// Of each of the destination's writes.
    delay: Box<dyn FnMut() -> Duration + Send>,
    carried: u64,
    log: Vec<(Instant, u64)>,
    claims_to_pace: bool,
    /// In milliseconds, for 80 of each 200. Without it, TCP tells nothing.
    worst_round_trip: Option<u64>,
}

impl MemoryNetwork {
    pub fn new(inbound: Arc<Inbound>) -> Arc<Self> {
        let wire = Wire {
            judge: Box::new(|_, _| Fate::Delivered),
            delay: Box::new(Duration::default),
            carried: 0,
            log: Vec::new(),
            claims_to_pace: false,
            worst_round_trip: None,
        };
        Arc::new(Self { inbound, wire: Arc::new(Mutex::new(wire)) })
    }

    pub fn decide_fates(&self, judge: impl FnMut(&[u8], u64) -> Fate + Send + 'static) {
        self.wire.lock().judge = Box::new(judge);
    }

    /// Replies stay in order.
    pub fn delay_replies(&self, delay: impl FnMut() -> Duration + Send + 'static) {
        self.wire.lock().delay = Box::new(delay);
    }

    /// Makes later streams accept a pace, as a socket does. Their bytes still arrive at once.
    pub fn claim_to_pace(&self) {
        self.wire.lock().claims_to_pace = true;
    }

    /// The same, and their round trips swing as on a host that is short of processors.
    pub fn show_false_queues(&self) {
        self.claim_to_pace();
        self.wire.lock().worst_round_trip = Some(60);
    }

    pub fn show_a_clear_path(&self) {
        self.claim_to_pace();
        self.wire.lock().worst_round_trip = Some(1);
    }

    /// When bytes left the source, and how many.
    pub fn log(&self) -> Vec<(Instant, u64)> {
        self.wire.lock().log.clone()
    }
}

#[async_trait]
impl Network for MemoryNetwork {
    async fn call(&self, _: &Peer, _: Bytes, _: Duration) -> stillpoint_api::Result<Bytes> {
        Err(Problem::unreachable("a network in memory carries only streams"))
    }

    async fn open_stream(&self, _: &Peer) -> std::io::Result<Box<dyn Stream>> {
        let ((source, near), (far, mut destination)) = (duplex(PIPE_BYTES), duplex(PIPE_BYTES));
        spawn(relay(near, far, self.wire.clone()));
        let inbound = self.inbound.clone();
        spawn(async move {
            if let Ok(greeting) = read_greeting(&mut destination).await {
                inbound.serve(greeting, Box::new(destination)).await;
            }
        });
        let paced = self.wire.lock().claims_to_pace;
        Ok(if paced { Box::new(Paced(source, self.wire.clone())) } else { Box::new(source) })
    }

    fn stream_bytes(&self) -> u64 {
        self.wire.lock().carried
    }
}

struct Paced(DuplexStream, Arc<Mutex<Wire>>);

impl Stream for Paced {
    fn path(&mut self) -> Option<Box<dyn Path>> {
        Some(Box::new(Seen(self.1.clone())))
    }
}

struct Seen(Arc<Mutex<Wire>>);

impl Path for Seen {
    fn state(&self) -> PathState {
        let wire = self.0.lock();
        let Some(worst) = wire.worst_round_trip else { return PathState::default() };
        let age = wire.log[0].0.elapsed().as_millis();
        PathState {
            // So that no write is known to have been acknowledged.
            written_bytes: u64::MAX,
            acknowledged_bytes: wire.carried,
            round_trip: Duration::from_millis(if age % 200 < 80 { worst } else { 1 }),
            least_round_trip: Duration::from_millis(1),
            ..PathState::default()
        }
    }

    fn set_urgent(&self, _: bool) {}

    fn pace(&self, _: Option<u64>, _: usize) {}
}

impl AsyncRead for Paced {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, into: &mut ReadBuf) -> Polled<()> {
        self.pipe().poll_read(cx, into)
    }
}

impl AsyncWrite for Paced {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Polled<usize> {
        self.pipe().poll_write(cx, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Polled<()> {
        self.pipe().poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Polled<()> {
        self.pipe().poll_shutdown(cx)
    }
}

type Polled<T> = Poll<std::io::Result<T>>;

impl Paced {
    fn pipe(self: Pin<&mut Self>) -> Pin<&mut DuplexStream> {
        Pin::new(&mut self.get_mut().0)
    }
}

async fn relay(near: DuplexStream, far: DuplexStream, wire: Arc<Mutex<Wire>>) -> Option<()> {
    let ((mut from_source, mut to_source), (mut from_far, mut to_far)) = (split(near), split(far));
    let mut bytes = Vec::with_capacity(PIPE_BYTES);
    let forward = async {
        while from_source.read_buf(&mut bytes).await.ok()? > 0 {
            let fate = {
                let Wire { judge, carried, log, .. } = &mut *wire.lock();
                log.push((Instant::now(), bytes.len() as u64));
                judge(&bytes, std::mem::replace(carried, *carried + bytes.len() as u64))
            };
            match fate {
                Fate::Delivered => to_far.write_all(&bytes).await.ok()?,
                Fate::Trickled(bytes_s) => {
                    for packet in bytes.chunks(1448) {
                        sleep(Duration::from_secs(packet.len() as u64) / bytes_s).await;
                        to_far.write_all(packet).await.ok()?;
                    }
                }
                _ => return Some(fate),
            }
            bytes.clear();
        }
        None
    };
    let (sent, mut on_the_way) = tokio::sync::mpsc::unbounded_channel();
    let take_replies = async {
        let (sent, mut reply) = (sent, Vec::new());
        while from_far.read_buf(&mut reply).await.is_ok_and(|bytes| bytes > 0) {
            _ = sent.send((Instant::now() + (wire.lock().delay)(), std::mem::take(&mut reply)));
        }
    };
    let deliver_replies = async {
        while let Some((at, reply)) = on_the_way.recv().await {
            if at > Instant::now() {
                sleep_until(at).await;
            }
            _ = to_source.write_all(&reply).await;
        }
    };
    let fate = tokio::select! {
        biased;
        _ = async { tokio::join!(biased; take_replies, deliver_replies) } => None,
        fate = forward => fate,
    };
    match fate? {
        Fate::Delivered | Fate::Trickled(_) | Fate::Reset => {}
        Fate::Silenced => sleep(Duration::from_secs(60)).await,
        Fate::Late(delay) => {
            to_source.shutdown().await.ok()?;
            from_source.read_to_end(&mut bytes).await.ok()?;
            sleep(delay).await;
            to_far.write_all(&bytes).await.ok()?;
            copy(&mut from_far, &mut tokio::io::sink()).await.ok()?;
        }
    }
    None
}
