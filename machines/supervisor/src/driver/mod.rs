//! The daemon's side: starts guest processes, and finds them again.

mod calls;
mod connection;
mod groups;
mod lane;
mod machine;
mod outdated;
mod pipe;
mod process;
mod room;
mod shapes;
mod socket;
mod stall;
mod takeover;

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use stillpoint_api::Problem;
use stillpoint_handoff::Mark;
use stillpoint_machine::{
    Hypervisor, Loan, Machine, MachineError, Origin, Result, Shape, Start, StoredMark,
};
use stillpoint_os::off_thread;
use tokio::sync::watch;

use self::machine::ProcessMachine;
use self::process::Process;
use self::room::Room;
use crate::protocol::Call;
use crate::runtime_folder::RuntimeFolder;
use crate::scan::{Found, inspect, own_guests};
use crate::{Badge, MarkFile, SUBCOMMAND};

const LOOK_AT_FOLDER_EVERY: Duration = Duration::from_secs(2);
const ENDS_WITHIN: Duration = Duration::from_secs(10);

/// Runs one host's guests as processes that outlive it.
pub struct ProcessHypervisor {
    cluster: String,
    host: String,
    program: PathBuf,
    witness_dir: Option<PathBuf>,
    machine_settings: watch::Receiver<Option<String>>,
    data_folder: Option<PathBuf>,
    room: Arc<Room>,
    runtime_folder: Arc<RuntimeFolder>,
}

impl ProcessHypervisor {
    /// Guests are started as `program guest-process ...`. With a `witness_dir`, their vCPUs record
    /// there when they ran. Fails if another daemon of this host lives on this machine.
    pub fn new(
        cluster_id: impl Into<String>,
        host_name: impl Into<String>,
        program: impl Into<PathBuf>,
        witness_dir: Option<PathBuf>,
    ) -> io::Result<Self> {
        let (cluster, host) = (cluster_id.into(), host_name.into());
        Ok(Self {
            runtime_folder: RuntimeFolder::lock(&cluster, &host)?.into(),
            program: program.into(),
            machine_settings: watch::channel(None).1,
            data_folder: None,
            room: Arc::default(),
            witness_dir: witness_dir.map(std::path::absolute).transpose()?,
            cluster,
            host,
        })
    }

    /// A private folder in memory. It outlives the daemon, and is empty after a reboot.
    pub fn runtime_folder(&self) -> &Path {
        self.runtime_folder.path()
    }

    /// Runs new guests in the cgroup that has this folder, and not in the daemon's own.
    pub fn with_cgroup(self, folder: Option<PathBuf>) -> Self {
        Self { room: Room::in_cgroup(folder), ..self }
    }

    /// What each real machine is told of this host. Only it reads them.
    pub fn with_machine_settings(self, machine_settings: Option<String>) -> Self {
        self.following_machine_settings(watch::channel(machine_settings).1)
    }

    /// Each new process gets those of that moment.
    pub fn following_machine_settings(
        self,
        machine_settings: watch::Receiver<Option<String>>,
    ) -> Self {
        Self { machine_settings, ..self }
    }

    /// Where a VM's supervisor notes a stop that no daemon has seen.
    pub fn with_data_folder(self, folder: &Path) -> io::Result<Self> {
        Ok(Self { data_folder: Some(std::path::absolute(folder)?), ..self })
    }

    /// Fails if a release that is too old started one of the host's guests, and names them. Call it
    /// before anything is stored, so that the previous daemon can come back.
    pub async fn check_guests_are_supported(&self) -> io::Result<Result<(), Problem>> {
        let mut machines = Vec::new();
        for Found { pid, badge, .. } in own_guests(&self.cluster, Some(&self.host))? {
            if !outdated::runs_this_program(pid)
                && let Some(process) = Process::find(pid)?
            {
                let lock = Arc::downgrade(&self.runtime_folder);
                machines.push(ProcessMachine::start(badge, process, None, lock));
            }
        }
        Ok(outdated::check(&self.host, &machines).await)
    }

    async fn spawn(&self, badge: &Badge, imports: bool) -> io::Result<(Unfinished, UnixStream)> {
        let (ours, theirs) = UnixStream::pair()?;
        let mut command = Command::new(&self.program);
        command.arg(SUBCOMMAND).args(badge.to_args());
        // The daemon's environment may hold secrets. One malloc arena keeps 64 threads small.
        command.env_clear().env("MALLOC_ARENA_MAX", "1");
        command.envs(stillpoint_priority::is_raised().then_some((stillpoint_priority::RAISE, "1")));
        command.stdin(OwnedFd::from(theirs)).stdout(Stdio::null()).stderr(Stdio::null());
        let runtime = tokio::runtime::Handle::current();
        let spawn = move || {
            let _within = runtime.enter();
            let child = match imports {
                true => crate::capabilities::lending_to_import(|| command.spawn()),
                false => command.spawn(),
            };
            Process::reaping(child?).map(|p| Unfinished(Some(p)))
        };
        Ok((off_thread(spawn).await?, ours))
    }
}

fn failed(action: &str, cause: impl std::fmt::Display) -> MachineError {
    MachineError::Failed(format!("cannot {action}: {cause}"))
}

/// Cleaners of /dev/shm remove it. The daemon reports the trouble for as long as this fails.
async fn keep_folder(folder: Weak<RuntimeFolder>) {
    while folder.upgrade().map(|folder| folder.remake()).is_some() {
        tokio::time::sleep(LOOK_AT_FOLDER_EVERY).await;
    }
}

/// For a VM's next start. It goes on while the process is frozen.
async fn send_settings(machine: std::sync::Weak<ProcessMachine>, settings: String) {
    while let Some(machine) = machine.upgrade()
        && matches!(
            machine.perform(Call::Settings(settings.clone())).await,
            Err(MachineError::Silent)
        )
    {
        drop(machine);
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
}

/// Kills a process whose launch was dropped.
struct Unfinished(Option<Arc<Process>>);

impl Drop for Unfinished {
    fn drop(&mut self) {
        if let Some(process) = &self.0 {
            process.kill();
        }
    }
}

#[async_trait]
impl Hypervisor for ProcessHypervisor {
    async fn launch(&self, shape: &Shape, mut origin: Origin) -> Result<Arc<dyn Machine>> {
        if let Origin::Snapshot { path, .. } | Origin::Rescue { path, .. } = &mut origin {
            // A guest does not share the daemon's working directory.
            let absolute =
                std::path::absolute(&path).map_err(|e| failed("find the snapshot", e))?;
            *path = absolute.display().to_string();
        }
        let badge = Badge {
            cluster: self.cluster.clone(),
            host: self.host.clone(),
            shape: shape.clone(),
            socket: rand::random(),
        };
        let imports = matches!(origin, Origin::New { start: Start::Awaiting, .. });
        let (mut unfinished, socket) = self
            .spawn(&badge, imports)
            .await
            .map_err(|cause| failed("start a guest process", cause))?;
        let process = unfinished.0.clone().expect("it is taken only below");
        groups::note(self.runtime_folder(), &badge, &process);
        let lock = Arc::downgrade(&self.runtime_folder);
        let machine = ProcessMachine::start(badge, process, Some(socket), lock);
        let (room, pid, bytes) = (self.room.clone(), machine.pid(), room::needed_by(shape));
        let fills_later = matches!(origin, Origin::Incoming(_)) || shape.machine.is_some();
        let has_terms = matches!(origin, Origin::Incoming(_)) && shape.machine.is_some();
        let settings = shape.machine.as_ref().and(self.machine_settings.borrow().clone());
        let data_folder = shape.machine.as_ref().and(self.data_folder.clone());
        let launch = Call::Launch {
            origin: origin.into(),
            witness_dir: self.witness_dir.clone(),
            settings,
            data_folder,
        };
        let launched = async {
            let reservation = off_thread(move || room.admit(pid, bytes)).await?;
            tokio::select! {
                biased;
                performed = machine.perform(launch) => performed?,
                stall = stall::until_stalled(pid) => return Err(stall),
            }
            if has_terms {
                machine.learn_terms().await?;
            }
            *machine.reservation.lock() = fills_later.then_some(reservation);
            Ok(())
        };
        if let Err(error) = launched.await {
            // A process cannot end within some reads, but once killed it runs no guest.
            let _ = tokio::time::timeout(ENDS_WITHIN, machine.destroy()).await;
            return Err(error);
        }
        unfinished.0 = None;
        Ok(Arc::new(machine))
    }

    async fn lend_memory(&self, bytes: u64) -> Loan {
        let room = self.room.clone();
        off_thread(move || room.lend(bytes)).await
    }

    fn create_mark(&self, label: &[u8], mark: Mark) -> Result<Arc<dyn StoredMark>> {
        let create = || MarkFile::create(self.runtime_folder(), rand::random(), label, mark);
        let made = create().or_else(|_| self.runtime_folder.remake().and_then(|()| create()));
        Ok(Arc::new(made.map_err(|cause| failed("store a handoff's mark", cause))?))
    }

    fn marks(&self) -> Result<Vec<Arc<dyn StoredMark>>> {
        let files = MarkFile::all_in(self.runtime_folder());
        let files = files.map_err(|cause| failed("read the handoffs' marks", cause))?;
        Ok(files.into_iter().map(|file| Arc::new(file) as _).collect())
    }

    async fn adopt(&self) -> Result<Vec<Arc<dyn Machine>>> {
        let (cluster, host) = (self.cluster.clone(), self.host.clone());
        let lock = Arc::downgrade(&self.runtime_folder);
        tokio::spawn(keep_folder(lock.clone()));
        let find = move || {
            let mut found = Vec::new();
            for Found { pid, badge, .. } in own_guests(&cluster, Some(&host))? {
                let Some(process) = Process::find(pid)? else { continue };
                // Read again now that the process is pinned, in case its pid was reused.
                if inspect(pid)?.is_some_and(|again| again.is_own() && again.badge == badge) {
                    found.push((badge, process));
                }
            }
            let living = Vec::from_iter(found.iter().map(|(badge, _)| badge.clone()));
            found.extend(groups::leaderless(self.runtime_folder(), &living));
            let mut machines: Vec<Arc<dyn Machine>> = Vec::new();
            for (badge, process) in found {
                groups::note(self.runtime_folder(), &badge, &process);
                let reserve =
                    |_| self.room.clone().keep(process.pid(), room::needed_by(&badge.shape));
                let reservation = badge.shape.machine.as_ref().map(reserve);
                let machine = ProcessMachine::start(badge, process, None, lock.clone());
                *machine.reservation.lock() = reservation;
                let machine = Arc::new(machine);
                if let Some(settings) =
                    machine.shape().machine.as_ref().and(self.machine_settings.borrow().clone())
                {
                    tokio::spawn(send_settings(Arc::downgrade(&machine), settings));
                }
                machines.push(machine);
            }
            io::Result::Ok(machines)
        };
        // Nothing else runs yet, and there may be no thread to spare.
        find().map_err(|cause| failed("look for guest processes", cause))
    }
}
