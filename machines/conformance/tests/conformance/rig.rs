//! One host with one guest, which moves to that same host. Its local disks go to and fro between the
//! folders `0` and `1`.

use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use stillpoint_api::{INCOMING_SUFFIX, Progress, Vm, VmDisk};
use stillpoint_handoff::{GuestId, Mark};
use stillpoint_machine::{Hypervisor, Machine, Origin, Result, Saved, Shape, Start, StoredMark};
use stillpoint_protocol::{Attempt, GuestFacts, Identity, Peer, Plan};
use stillpoint_qemu::definition::Policy;
use stillpoint_qemu::probe;
use stillpoint_runstate::{Answer, AttemptId, Command, Epoch, Order, Request, State, Ticket};
use stillpoint_supervisor::witness::Witness;
use stillpoint_supervisor::{ProcessHypervisor, find_guests, remove_runtime_folders};
use stillpoint_transfer::testing::MemoryNetwork;
use stillpoint_transfer::{Inbound, Link, Outbound, Timer, TransferError};
use tempfile::TempDir;
use tokio::time::{Instant, sleep};

/// These tests judge no speed, and share their machine with many others.
pub const PATIENCE: Duration = Duration::from_secs(180);
const PROGRAM: &str = env!("CARGO_BIN_EXE_stillpoint-conformance");

pub type Guest = Arc<dyn Machine>;

pub struct Rig {
    cluster: String,
    hypervisor: Option<ProcessHypervisor>,
    folder: TempDir,
    settings: Option<String>,
    shape: Shape,
    pub max_blackout: Duration,
    pub link_bytes_s: Option<u64>,
    /// The latest attempt, which has left any incoming files.
    pub left_by: Mutex<Option<AttemptId>>,
}

impl Drop for Rig {
    fn drop(&mut self) {
        find_guests(&self.cluster, None).into_iter().for_each(|pid| signal(pid, Signal::KILL));
        remove_runtime_folders(&self.cluster, None).unwrap();
        if std::thread::panicking() {
            eprintln!("{}", std::fs::read_to_string(self.path("serial")).unwrap_or_default());
        }
    }
}

impl Rig {
    pub fn stand_in() -> Option<Self> {
        let id = GuestId(rand::random());
        let mut rig = Self {
            cluster: format!("test-{id}"),
            hypervisor: None,
            // A VM's disk needs direct I/O, which the temporary folder may lack.
            folder: TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap(),
            settings: None,
            max_blackout: PATIENCE,
            link_bytes_s: None,
            left_by: Mutex::default(),
            shape: Shape { id, name: "g".into(), vcpus: 2, memory_bytes: 8 << 20, machine: None },
        };
        rig.restart_daemon();
        Some(rig)
    }

    /// None if this machine lacks QEMU or the test guest.
    pub fn qemu() -> Option<Self> {
        let mut rig = Self::stand_in()?;
        let built = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../target/guest").canonicalize();
        let built = built.ok().filter(|folder| folder.join("vmlinuz").exists());
        let program = probe::locate(Path::new(probe::PROGRAM));
        let folders = built.iter().cloned().chain([rig.path("")]).collect();
        ["0", "1"].iter().for_each(|name| std::fs::create_dir(rig.path(name)).unwrap());
        symlink("0", rig.path("local")).unwrap();
        let local_folder = Some(rig.path("local"));
        let policy = Policy { program, folders, local_folder, ..Policy::default() };
        let offer = probe::offer(&policy);
        let (None, Some(built)) = (&offer.unusable, built) else {
            let cause = offer.unusable.unwrap_or("testing/guest/build has not been run".into());
            probe::leave_out(std::thread::current().name().unwrap_or_default(), &cause);
            return None;
        };
        std::fs::write(rig.path("disk"), vec![0; 1 << 20]).unwrap();
        let vm = json!({
            "kernel": built.join("vmlinuz"),
            "initrd": built.join("initrd"),
            "cmdline": "console=ttyS0 quiet no_timer_check tsc=reliable mitigations=off",
            "disks": [{"path": rig.path("disk")}],
            "serial_log": rig.path("serial"),
            "compare_memory": true,
        });
        let vm = serde_json::from_value::<Vm>(vm).unwrap().completed(rig.shape.id.0, &offer);
        (rig.shape.memory_bytes, rig.shape.machine) = (128 << 20, Some(vm.describe()));
        rig.settings = Some(json!(policy).to_string());
        rig.restart_daemon();
        Some(rig)
    }

    pub fn without_disks(self) -> Self {
        self.with_vm(|vm| vm.disks.clear())
    }

    pub fn with_memory(mut self, bytes: u64) -> Self {
        self.shape.memory_bytes = bytes;
        self
    }

    /// Does a destination's part for the files. Returns each disk's path, and what it will be.
    fn make_incoming_files(&self, generation: u64) -> Vec<(PathBuf, PathBuf)> {
        let [from, to] = [generation, generation + 1].map(|it| self.path(&(it % 2).to_string()));
        let make = |disk: &VmDisk| {
            let path = to.join(&disk.path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::File::options().append(true).create(true).open(incoming(&path)).unwrap();
            (from.join(&disk.path), path)
        };
        _ = std::fs::remove_file(self.path("local"));
        symlink(&to, self.path("local")).unwrap();
        Vm::shown(&self.shape.machine).unwrap_or_default().local_disks().map(make).collect()
    }

    pub fn with_vm(mut self, change: impl FnOnce(&mut Vm)) -> Self {
        let mut vm = Vm::described_by(self.shape.machine.as_ref().unwrap()).unwrap();
        change(&mut vm);
        self.shape.machine = Some(vm.describe());
        self
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// The new daemon has yet to [`adopt`](Hypervisor::adopt).
    pub fn restart_daemon(&mut self) -> &dyn Hypervisor {
        self.hypervisor = None;
        let new = ProcessHypervisor::new(&self.cluster, "a", PROGRAM, Some(self.path("witnesses")));
        self.hypervisor.insert(new.unwrap().with_machine_settings(self.settings.clone()))
    }

    fn hypervisor(&self) -> &dyn Hypervisor {
        self.hypervisor.as_ref().unwrap()
    }

    pub async fn start(&self, start: Start) -> Guest {
        let workload = json!({"write_rate": "4MiB/s"}).to_string();
        let origin = Origin::New {
            workload,
            start,
            first_epoch: 0,
            is_successor: false,
            generation: 0,
            stops: Default::default(),
        };
        self.hypervisor().launch(&self.shape, origin).await.unwrap()
    }

    pub fn witnesses(&self) -> Vec<Witness> {
        Witness::read_all(&self.path("witnesses")).unwrap()
    }

    pub async fn begin(&self, source: &Guest) -> Move {
        let (attempt, generation) = (AttemptId(rand::random()), state(source).await.generation);
        let ticket = Ticket { attempt, from: "a".into(), to: "a".into(), generation };
        let disks = self.make_incoming_files(generation);
        let incoming = self.hypervisor().launch(&self.shape, Origin::Incoming(ticket.clone()));
        let destination = incoming.await.unwrap();
        let left_by = self.left_by.lock().replace(attempt);
        if let Some(left_by) = left_by.filter(|_| !disks.is_empty()) {
            destination.streaming().unwrap().reuse_disks(left_by).await.unwrap();
        }
        order(source, Order::Begin(ticket.clone())).await.unwrap();
        let [mark, theirs] =
            [Mark::Open, Mark::Ready].map(|it| self.hypervisor().create_mark(b"", it).unwrap());
        source.follow_mark(attempt, mark.clone()).await.unwrap();
        destination.follow_mark(attempt, theirs).await.unwrap();

        let Shape { id, name, vcpus, memory_bytes, machine } = self.shape.clone();
        let guest = GuestFacts { id, name, vcpus, memory_bytes, machine };
        let plan = Plan {
            attempt: Attempt { guest, ticket },
            time_left: PATIENCE * 2,
            max_blackout: self.max_blackout,
            min_progress: None,
            restarts: false,
            destination: None,
            // Such a link gets every other move, since its rate decides how a stream is packed.
            link_bytes_s: self.link_bytes_s.or(generation.is_multiple_of(2).then_some(100_000_000)),
            shares_link: false,
        };
        let link = || Link::new(None, Timer::Runtime);
        let inbound = Inbound::new(link(), destination.clone(), &plan);
        let network = MemoryNetwork::new(inbound.clone());
        let peer = Peer { identity: Identity::Host("a".into()), address: String::new() };
        let (deadline, progress) = (Instant::now() + plan.time_left, Arc::default());
        let (wire, source) = (network.clone(), source.clone());
        let outbound = Outbound::new(
            link(),
            wire,
            source.clone(),
            peer,
            &plan,
            deadline,
            Arc::clone(&progress),
        );
        Move { source, destination, attempt, mark, network, outbound, inbound, progress, disks }
    }

    pub async fn moved(&self, guest: &Guest) -> Guest {
        let mut attempt = self.begin(guest).await;
        let saved = attempt.seal().await.unwrap();
        attempt.commit(&saved).await
    }
}

pub struct Move {
    pub source: Guest,
    pub destination: Guest,
    pub attempt: AttemptId,
    /// The source's.
    pub mark: Arc<dyn StoredMark>,
    pub network: Arc<MemoryNetwork>,
    pub outbound: Outbound,
    inbound: Arc<Inbound>,
    pub progress: Arc<Mutex<Progress>>,
    disks: Vec<(PathBuf, PathBuf)>,
}

fn incoming(path: &Path) -> PathBuf {
    format!("{}{INCOMING_SUFFIX}", path.display()).into()
}

impl Move {
    pub async fn hold(&mut self) -> Result<Epoch, TransferError> {
        self.outbound.converge(async {}).await?;
        Ok(stamp(order(&self.source, Order::HoldForMigration(self.attempt)).await))
    }

    pub async fn seal_under(&mut self, hold: Epoch) -> Result<Saved, TransferError> {
        self.outbound.send_last_pages().await?;
        Ok(self.source.seal(self.attempt, hold, self.outbound.cursor()).await?)
    }

    pub async fn seal(&mut self) -> Result<Saved, TransferError> {
        let hold = self.hold().await?;
        self.seal_under(hold).await
    }

    /// Also compares all memory and each local disk, without trusting what the arrival compares.
    pub async fn arrive(&mut self, saved: &Saved) {
        assert_eq!(self.destination.arrive(saved).await.unwrap(), saved.checksum);
        let [ours, theirs] = [&self.source, &self.destination].map(|copy| copy.checksums());
        assert_eq!(ours.await.unwrap().memory, theirs.await.unwrap().memory);
        if let Some(devices) = self.source.pages().devices() {
            let missed = devices.findings().await.unwrap().missed;
            assert_eq!((missed, devices.audit().await.unwrap()), (0, 0));
        }
        for (from, to) in &self.disks {
            let mut compare = std::process::Command::new("qemu-img");
            let said =
                compare.args(["compare", "-U"]).arg(from).arg(incoming(to)).output().unwrap();
            assert!(said.status.success(), "{said:?}");
        }
    }

    pub async fn commit(mut self, saved: &Saved) -> Guest {
        self.arrive(saved).await;
        for (from, to) in &self.disks {
            std::fs::rename(incoming(to), to).and_then(|()| std::fs::remove_file(from)).unwrap();
        }
        order(&self.destination, Order::Activate(self.attempt)).await.unwrap();
        self.inbound.announce(Ok(Mark::Ran.into()));
        self.source.destroy().await;
        self.destination
    }

    pub async fn abort(self) {
        self.inbound.announce(Err("it was called off".into()));
        let _unless_unsealed = order(&self.source, Order::Unseal(self.attempt)).await;
        order(&self.source, Order::Abandon(self.attempt)).await.unwrap();
        self.destination.destroy().await;
    }
}

pub fn request(command: Command) -> Request {
    Request::new(rand::random::<u64>().to_string(), command)
}

pub fn pausing() -> Command {
    Command::Pause { ttl: None, holder: "test".into() }
}

pub async fn submit(guest: &Guest, command: Command) -> Result<Answer> {
    guest.submit(&request(command), PATIENCE).await
}

pub async fn order(guest: &Guest, order: Order) -> Result<Answer> {
    guest.order(&order, PATIENCE).await
}

pub fn stamp(answer: Result<Answer>) -> Epoch {
    let (Answer::Held { epoch, .. } | Answer::Accepted { epoch, .. }) = answer.unwrap() else {
        panic!("the answer has no stamp");
    };
    epoch
}

pub async fn state(guest: &Guest) -> State {
    guest.status().await.unwrap().state
}

/// All that would show if a stopped guest ran.
pub async fn traces(guest: &Guest) -> (Vec<u64>, u64, u64) {
    let (status, sums) = (guest.status().await.unwrap(), guest.checksums().await.unwrap());
    (status.steps, status.state.reboots, sums.memory)
}

pub fn signal(pid: u32, signal: Signal) {
    let _ = kill_process(Pid::from_raw(pid as i32).unwrap(), signal);
}

pub async fn until(what: &str, mut condition: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !condition().await {
            sleep(Duration::from_millis(10)).await;
        }
    };
    assert!(tokio::time::timeout(PATIENCE, wait).await.is_ok(), "waited in vain until {what}");
}

/// Its own word is not enough: its memory must change.
pub async fn until_it_runs(guest: &Guest) {
    let (steps, _, memory) = traces(guest).await;
    until("it runs", async || {
        let now = traces(guest).await;
        now.0 != steps && now.2 != memory
    })
    .await;
}
