//! A host of its own for each test, and the least engine that can move a guest.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use stillpoint_handoff::{GuestId, Mark};
use stillpoint_machine::{
    Hypervisor, LANE_PAGES, Machine, Origin, PAGE_BYTES, PageNumber, Result, Saved, Shape, Start,
    StoredMark,
};
use stillpoint_runstate::{Answer, AttemptId, Command, Epoch, Order, Request, Ticket};
use stillpoint_supervisor::{ProcessHypervisor, find_guests, remove_runtime_folders};
use stillpoint_synthetic::Meter;
use tempfile::TempDir;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_stillpoint-synthetic");
pub const BUDGET: Duration = Duration::from_secs(2);

pub type Guest = Arc<dyn Machine>;

pub struct Rig {
    pub cluster: String,
    pub hypervisor: Option<ProcessHypervisor>,
    pub witnesses: TempDir,
}

impl Drop for Rig {
    fn drop(&mut self) {
        for pid in find_guests(&self.cluster, None) {
            signal(pid, Signal::KILL);
        }
        remove_runtime_folders(&self.cluster, None).unwrap();
    }
}

impl Rig {
    pub fn new() -> Self {
        Self::with_witnesses_in(&std::env::temp_dir())
    }

    pub fn with_witnesses_in(folder: &Path) -> Self {
        let cluster = format!("test-{:x}", rand::random::<u64>());
        let mut rig =
            Self { cluster, hypervisor: None, witnesses: TempDir::new_in(folder).unwrap() };
        rig.restart_daemon();
        rig
    }

    pub fn restart_daemon(&mut self) {
        self.hypervisor = None;
        let witnesses = Some(self.witnesses.path().into());
        self.hypervisor =
            Some(ProcessHypervisor::new(&self.cluster, "a", PROGRAM, witnesses).unwrap());
    }

    pub async fn launch(&self, shape: &Shape, origin: Origin) -> Result<Guest> {
        self.hypervisor.as_ref().unwrap().launch(shape, origin).await
    }

    pub async fn adopt(&self) -> Vec<Guest> {
        self.hypervisor.as_ref().unwrap().adopt().await.unwrap()
    }

    pub async fn guest(&self, shape: Shape, start: Start, workload: Value) -> Guest {
        self.launch(
            &shape,
            Origin::New {
                workload: workload.to_string(),
                start,
                first_epoch: 0,
                is_successor: false,
                generation: 0,
                stops: Default::default(),
            },
        )
        .await
        .unwrap()
    }

    pub async fn running(&self, workload: Value) -> Guest {
        self.guest(shape(2, 16), Start::Running, workload).await
    }

    pub async fn busy(&self) -> Guest {
        self.running(json!({"write_rate": "40MiB/s"})).await
    }

    pub async fn prepare(&self, source: &Guest) -> Move {
        let generation = source.status().await.unwrap().state.generation;
        let attempt = AttemptId(rand::random());
        let ticket = Ticket { attempt, from: "a".into(), to: "a".into(), generation };
        let destination =
            self.launch(source.shape(), Origin::Incoming(ticket.clone())).await.unwrap();
        order(source, Order::Begin(ticket)).await.unwrap();
        let mark = self.mark(source, attempt, Mark::Open).await;
        self.mark(&destination, attempt, Mark::Ready).await;
        Move { source: source.clone(), destination, attempt, mark }
    }

    pub async fn mark(&self, copy: &Guest, attempt: AttemptId, mark: Mark) -> Arc<dyn StoredMark> {
        let mark = self.hypervisor.as_ref().unwrap().create_mark(b"", mark).unwrap();
        copy.follow_mark(attempt, mark.clone()).await.unwrap();
        mark
    }

    /// Begins an attempt, and copies all memory once.
    pub async fn begin(&self, source: &Guest) -> Move {
        let attempt = self.prepare(source).await;
        source.pages().take_dirty().await.unwrap();
        attempt.copy(&(0..source.shape().pages()).collect::<Vec<_>>()).await;
        attempt
    }
}

pub struct Move {
    pub source: Guest,
    pub destination: Guest,
    pub attempt: AttemptId,
    /// The source's.
    pub mark: Arc<dyn StoredMark>,
}

impl Move {
    pub async fn copy(&self, pages: &[PageNumber]) {
        let mut from = self.source.pages().open_lane().await.unwrap();
        let mut to = self.destination.pages().open_lane().await.unwrap();
        for batch in pages.chunks(LANE_PAGES) {
            let mut is_zero = from.read(batch).await.unwrap().into_iter();
            let (zeroed, full): (Vec<_>, Vec<_>) =
                batch.iter().partition(|_| is_zero.next().unwrap());
            to.buffer().copy_from_slice(from.buffer());
            to.write(&full, &zeroed).await.unwrap();
        }
    }

    pub async fn hold(&self) -> Epoch {
        epoch(order(&self.source, Order::HoldForMigration(self.attempt)).await)
    }

    pub async fn seal(&self, hold: Epoch) -> Saved {
        self.copy(&self.source.pages().take_dirty().await.unwrap()).await;
        let ahead = self.source.save_ahead(0).await.unwrap();
        self.destination.load_ahead(&ahead.bytes).await.unwrap();
        self.source.seal(self.attempt, hold, ahead.next).await.unwrap()
    }

    pub async fn commit(self, saved: &Saved) -> Guest {
        assert_eq!(self.destination.arrive(saved).await.unwrap(), saved.checksum);
        order(&self.destination, Order::Activate(self.attempt)).await.unwrap();
        self.source.destroy().await;
        self.destination
    }

    pub async fn finish(self) -> Guest {
        let saved = self.seal(self.hold().await).await;
        self.commit(&saved).await
    }
}

pub fn shape(vcpus: u16, mib: u64) -> Shape {
    Shape {
        id: GuestId(rand::random()),
        name: "guest".into(),
        vcpus,
        memory_bytes: mib << 20,
        machine: None,
    }
}

pub fn request(command: Command) -> Request {
    Request::new(rand::random::<u64>().to_string(), command)
}

pub fn pause_for(ttl: Option<Duration>) -> Command {
    Command::Pause { ttl, holder: "test".into() }
}

pub async fn submit(guest: &Guest, command: Command) -> Result<Answer> {
    guest.submit(&request(command), BUDGET).await
}

pub async fn order(guest: &Guest, order: Order) -> Result<Answer> {
    guest.order(&order, BUDGET).await
}

pub fn epoch(answer: Result<Answer>) -> Epoch {
    match answer.unwrap() {
        Answer::Held { epoch, .. } | Answer::Accepted { epoch, .. } => epoch,
        other => panic!("{other:?} has no stamp"),
    }
}

pub async fn pause(guest: &Guest) -> Epoch {
    epoch(submit(guest, pause_for(None)).await)
}

pub async fn resume(guest: &Guest, epoch: Epoch) {
    submit(guest, Command::Resume { epoch }).await.unwrap();
}

pub async fn steps(guest: &Guest) -> Vec<u64> {
    guest.status().await.unwrap().steps
}

pub async fn holds(guest: &Guest) -> usize {
    guest.status().await.unwrap().state.holds.len()
}

pub async fn meter(guest: &Guest, restart: bool) -> Meter {
    let request_id = restart.then(|| stillpoint_synthetic::monotonic_ns().to_string());
    serde_json::from_str(&guest.meter(request_id.as_deref()).await.unwrap()).unwrap()
}

pub async fn read_pages(guest: &Guest) -> Vec<[u8; PAGE_BYTES]> {
    let (mut lane, mut pages) = (guest.pages().open_lane().await.unwrap(), Vec::new());
    for batch in (0..guest.shape().pages()).collect::<Vec<_>>().chunks(LANE_PAGES) {
        let is_zero = lane.read(batch).await.unwrap();
        let mut slots = lane.buffer().as_chunks().0.iter();
        pages
            .extend(is_zero.iter().map(|zero| if *zero { [0; _] } else { *slots.next().unwrap() }));
    }
    pages
}

pub async fn assert_checksums_agree(guest: &Guest) -> u64 {
    let hold = epoch(order(guest, Order::HoldForChecksum).await);
    let sums = guest.checksums().await.unwrap();
    order(guest, Order::Release(hold)).await.unwrap();
    assert_eq!(sums.running, sums.memory);
    sums.memory
}

pub fn signal(pid: u32, signal: Signal) {
    let _ = kill_process(Pid::from_raw(pid as i32).unwrap(), signal);
}

pub fn proc_status(pid: u32, key: &str) -> String {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix(key)).unwrap();
    line.split_whitespace().next().unwrap().into()
}

pub async fn freeze(guest: &Guest) {
    signal(guest.pid(), Signal::STOP);
    until("the process stops", async || proc_status(guest.pid(), "State:") == "T").await;
}

pub async fn sleep_ms(ms: u64) {
    tokio::time::sleep(Duration::from_millis(ms)).await;
}

pub async fn until(what: &str, mut condition: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(30);
    while !condition().await {
        assert!(Instant::now() < deadline, "waited in vain until {what}");
        sleep_ms(5).await;
    }
}

pub async fn until_every_vcpu_steps(guest: &Guest) {
    let before = steps(guest).await;
    let all_stepped = async || steps(guest).await.iter().zip(&before).all(|(now, then)| now > then);
    until("every vCPU steps", all_stepped).await;
}
