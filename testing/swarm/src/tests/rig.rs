//! The cluster, with a network and a ledger that take a few milliseconds.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::stream::{self, BoxStream, StreamExt};
use parking_lot::Mutex;
pub use stillpoint_api::*;
pub use stillpoint_controller::{Controller, ControllerConfig, Limits};
use stillpoint_handoff::{GuestId, Incarnation};
use stillpoint_lab::host_name;
use stillpoint_ledger::{
    self as ledger, Change, Entry, Ledger, LedgerSource, Memory, Revision, Transaction,
};
use stillpoint_protocol::{
    Endpoint, Entropy, GuestFacts, HostFacts, Identity, Network, Peer, Scope, SigningKey, Stream,
    spawn_in,
};
use tokio::task::AbortHandle;
use tokio::time::sleep_until;
pub use tokio::time::{Instant, sleep};

use crate::copies::Copies;
use crate::host::LightHost;
use crate::report::{HostLog, Sending};

const LATENCY: Duration = Duration::from_millis(1);
pub const SECOND: Duration = Duration::from_secs(1);

/// A node's tasks, which can be frozen.
#[derive(Default)]
pub struct Tasks(Mutex<Option<Vec<Waker>>>);

impl Tasks {
    pub fn freeze(&self) {
        *self.0.lock() = Some(Vec::new());
    }

    pub fn thaw(&self) {
        self.0.lock().take().into_iter().flatten().for_each(Waker::wake);
    }
}

impl Scope for Tasks {
    fn poll_awake(&self, context: &mut Context<'_>) -> Poll<()> {
        let Some(waiting) = &mut *self.0.lock() else { return Poll::Ready(()) };
        waiting.push(context.waker().clone());
        Poll::Pending
    }

    fn adopt(&self, _: AbortHandle) {}
}

type Node = (Arc<dyn Endpoint>, Arc<Tasks>);

struct Socket {
    identity: Identity,
    nodes: Arc<Mutex<BTreeMap<String, Node>>>,
    calls: Arc<AtomicUsize>,
}

#[async_trait]
impl Network for Socket {
    async fn call(&self, to: &Peer, request: Bytes, budget: Duration) -> Result<Bytes> {
        self.calls.fetch_add(1, Relaxed);
        let node = self.nodes.lock().get(&to.address).cloned();
        let ((endpoint, tasks), from) =
            (node.ok_or_else(|| Problem::unsent("refused"))?, self.identity.clone());
        let served = spawn_in(tasks, async move {
            sleep(LATENCY).await;
            endpoint.serve_call(&from, request, budget).await
        });
        Ok(tokio::time::timeout(budget, served).await.map_err(Problem::unreachable)?.unwrap())
    }

    async fn open_stream(&self, to: &Peer) -> io::Result<Box<dyn Stream>> {
        let ((endpoint, tasks), from) =
            (self.nodes.lock()[&to.address].clone(), self.identity.clone());
        let (near, far) = tokio::io::duplex(64);
        spawn_in(tasks, async move { endpoint.serve_stream(&from, Box::new(far)).await });
        Ok(Box::new(near))
    }

    fn stream_bytes(&self) -> u64 {
        0
    }
}

#[derive(Default)]
pub struct Writes {
    pub made: AtomicUsize,
    pub refused: AtomicUsize,
    /// The ledger answers, but takes no write.
    pub is_disk_full: AtomicBool,
}

/// How late one controller's watch brings each change.
pub type Lag = Arc<Mutex<Duration>>;

struct SlowLedger(Arc<dyn Ledger>, Arc<Writes>, Lag);

struct SlowSource(Arc<Memory>, Arc<Writes>, Lag);

#[async_trait]
impl LedgerSource for SlowSource {
    async fn open(&self) -> ledger::Result<Arc<dyn Ledger>> {
        Ok(Arc::new(SlowLedger(self.0.open().await?, self.1.clone(), self.2.clone())))
    }
}

#[async_trait]
impl Ledger for SlowLedger {
    fn incarnation(&self) -> Incarnation {
        self.0.incarnation()
    }

    async fn range(&self, prefix: &str) -> ledger::Result<(Vec<Entry>, Revision)> {
        self.0.range(prefix).await
    }

    async fn commit(&self, transaction: Transaction) -> ledger::Result<Option<Revision>> {
        sleep(LATENCY * 3).await;
        if self.1.is_disk_full.load(Relaxed) {
            return Err(ledger::LedgerError::Unavailable("its disk is full".into()));
        }
        let revision = self.0.commit(transaction).await?;
        if revision.is_some() { &self.1.made } else { &self.1.refused }.fetch_add(1, Relaxed);
        Ok(revision)
    }

    fn watch(&self, revision: Revision) -> BoxStream<'static, ledger::Result<Change>> {
        let (mut changes, lag) = (self.0.watch(revision), self.2.clone());
        let (sender, mut delayed) = tokio::sync::mpsc::unbounded_channel();
        tokio::spawn(async move {
            while let Some(change) = changes.next().await {
                let _ = sender.send((Instant::now() + *lag.lock(), change));
            }
        });
        let when_due = |(due, change)| async move {
            if due > Instant::now() {
                sleep_until(due).await;
            }
            change
        };
        stream::poll_fn(move |context| delayed.poll_recv(context)).then(when_due).boxed()
    }
}

/// A host's memory and its guests', in GiB.
pub type Shape = (u64, Vec<u64>);

pub struct Rig {
    pub controllers: Vec<(Arc<Controller>, Arc<Tasks>)>,
    pub hosts: Vec<(Arc<LightHost>, Arc<Tasks>)>,
    pub writes: Arc<Writes>,
    pub ledger: Arc<Memory>,
    /// Between any two nodes.
    pub calls: Arc<AtomicUsize>,
    /// For each controller.
    pub lags: Vec<Lag>,
}

impl Rig {
    /// Copies take about a second.
    pub async fn start(controllers: usize, limits: Limits, shapes: &[Shape]) -> Self {
        let rig = Self::begin(controllers, limits, shapes).await;
        sleep(SECOND * 5).await;
        rig
    }

    /// Returns before any host has reported.
    pub async fn begin(controllers: usize, limits: Limits, shapes: &[Shape]) -> Self {
        let (nodes, writes) =
            (Arc::<Mutex<BTreeMap<String, Node>>>::default(), Arc::<Writes>::default());
        let (ledger, calls) = (Arc::new(Memory::new()), Arc::<AtomicUsize>::default());
        let socket =
            |identity| Arc::new(Socket { identity, nodes: nodes.clone(), calls: calls.clone() });
        let addresses: Vec<String> =
            (0..controllers).map(|number| format!("controller-{number}")).collect();
        let lags = addresses.iter().map(|_| Lag::default()).collect();
        let mut rig = Self {
            controllers: Vec::new(),
            hosts: Vec::new(),
            writes,
            lags,
            ledger: ledger.clone(),
            calls: calls.clone(),
        };
        for (address, seed) in addresses.iter().zip(0..) {
            let (config, tasks) = (
                ControllerConfig {
                    limits,
                    ..ControllerConfig::new(address, SigningKey::insecure(0))
                },
                Arc::<Tasks>::default(),
            );
            let start = Controller::start(
                config,
                socket(Identity::Controller),
                Arc::new(SlowSource(
                    ledger.clone(),
                    rig.writes.clone(),
                    rig.lags[seed as usize].clone(),
                )),
                Entropy::seeded(seed).into(),
            );
            let controller = spawn_in(tasks.clone(), start).await.unwrap();
            nodes.lock().insert(address.clone(), (controller.clone(), tasks.clone()));
            rig.controllers.push((controller, tasks));
        }
        let ids = Entropy::seeded(u64::MAX);
        for ((memory, guests), number) in shapes.iter().zip(0..) {
            let (name, tasks) = (host_name(number), Arc::<Tasks>::default());
            let facts = HostFacts {
                address: name.clone(),
                api: String::new(),
                memory_bytes: memory << 30,
                link_bytes_s: Some(100 << 30),
                labels: [("parity".to_owned(), (number % 2).to_string())].into(),
                release: Some(stillpoint_protocol::Release::CURRENT),
                ..HostFacts::default()
            };
            let guests = guests.iter().map(|size| {
                let id = GuestId(ids.draw());
                GuestFacts {
                    id,
                    name: format!("g{id}"),
                    vcpus: 2,
                    memory_bytes: size << 30,
                    machine: None,
                }
            });
            let host = LightHost::new(
                name.clone(),
                facts,
                socket(Identity::Host(name.clone())),
                addresses.clone(),
                Copies { copy_time: Span(SECOND), link: None, prepare_time: None },
                guests,
            );
            nodes.lock().insert(name, (host.clone(), tasks.clone()));
            spawn_in(tasks.clone(), host.clone().beat());
            rig.hosts.push((host, tasks));
        }
        rig
    }

    pub fn api(&self) -> &Controller {
        &self.controllers[0].0
    }

    pub async fn drain(&self, hosts: std::ops::Range<u32>, terms: NewDrain) -> String {
        self.api()
            .start_drain(NewDrain { hosts: hosts.map(host_name).collect(), ..terms }, "ops")
            .await
            .unwrap()
            .id
    }

    /// Returns when the drain has stopped running.
    pub async fn outcome(&self, id: &str) -> Drain {
        let deadline = Instant::now() + SECOND * 600;
        loop {
            let drain = self.api().drain(id).await.unwrap();
            if drain.state != DrainState::Running {
                return drain;
            }
            assert!(Instant::now() < deadline, "{drain:?}");
            sleep(SECOND / 10).await;
        }
    }

    pub fn logs(&self) -> Vec<HostLog> {
        self.hosts.iter().map(|(host, _)| HostLog::of(&host.state.lock())).collect()
    }

    pub fn sent(&self) -> Vec<Sending> {
        self.logs().into_iter().flat_map(|log| log.sent).collect()
    }
}

/// `sources` hosts with `guests` guests each, and as many empty ones.
pub fn roomy(sources: usize, guests: usize) -> Vec<Shape> {
    [vec![(256, vec![1; guests]); sources], vec![(256, vec![]); sources]].concat()
}
