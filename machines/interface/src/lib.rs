//! The interface between the migration engine and a guest.
//!
//! Every [`Machine`] has run control and opaque state. It moves its [`Memory`] as pages, which the
//! engine chooses. A VM also has [`Devices`], and a stream for its files, which the engine only carries.
//! The engine never learns what a guest does.
//!
//! No call has a time limit of its own unless it takes a `budget`. Dropping its future stops the
//! wait, but the guest may still act on it. Calls take effect in the order in which they were
//! first polled.

pub mod checksum;
mod devices;
pub mod encoding;
mod halt;
pub mod lines;
mod marks;
mod memory;
pub mod snapshot;
pub mod takeover;
pub mod tracker;

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
pub use devices::{Devices, Findings, LastPages};
pub use halt::HaltNote;
pub use marks::StoredMark;
pub use memory::{
    DEVICE_PAGES, DiskFlow, Flow, LANE_PAGES, Lane, Memory, Pages, Pipe, Purpose, Slices, Streaming,
};
use serde::{Deserialize, Serialize};
use stillpoint_handoff::disks::Tenant;
use stillpoint_handoff::{GuestId, Mark};
use stillpoint_runstate::{
    Answer, ArchivePart, AttemptId, Epoch, Event, Order, Refusal, Request, State, Stops, Ticket,
};

pub const PAGE_BYTES: usize = 4096;

/// A guest ends the engine's holds and dirty limit when it has not heard from the engine for this
/// long. A [`Machine`] keeps them alive for as long as its runtime does.
pub const ENGINE_SILENCE: Duration = Duration::from_secs(1);

/// A page's index in guest memory.
pub type PageNumber = u32;

/// Real memory that no new guest is given.
#[derive(Default)]
pub struct Loan {
    pub bytes: u64,
    pub guard: Option<Box<dyn Send + Sync>>,
}

/// What only [`Machine::reshape`] changes about a guest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    pub id: GuestId,
    pub name: String,
    pub vcpus: u16,
    /// A multiple of [`PAGE_BYTES`].
    pub memory_bytes: u64,
    /// Describes a real machine, and is opaque to the engine. None is the stand-in.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub machine: Option<String>,
}

impl Shape {
    pub fn pages(&self) -> PageNumber {
        (self.memory_bytes / PAGE_BYTES as u64) as PageNumber
    }
}

/// How a copy of a guest starts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Origin {
    /// A new guest. Only the machine reads `workload`, the JSON of the API's workload keys.
    New {
        workload: String,
        start: Start,
        first_epoch: Epoch,
        /// It takes the place and the files of a lost guest.
        #[serde(default)]
        is_successor: bool,
        /// Those of that guest.
        #[serde(default)]
        stops: Stops,
        /// Zero, unless it has that guest's id too.
        #[serde(default)]
        generation: u64,
    },
    /// Empty memory, to receive a migration.
    Incoming(Ticket),
    /// A new guest with the memory and vCPUs of a [`snapshot`] file on this host. It must have the
    /// snapshot's vCPU count and memory size.
    Snapshot {
        path: String,
        start: Start,
        first_epoch: Epoch,
        /// The requests of an earlier guest of its name.
        #[serde(default)]
        stops: Stops,
    },
    /// The same guest, with its run state, from a [`snapshot`] file that has a rescue.
    Rescue {
        path: String,
        generation: u64,
        /// It is refused if the guest would have to boot afresh.
        #[serde(default)]
        needs_memory: bool,
        /// This host's local disks are as the final pause of the file's attempt left them.
        #[serde(default)]
        fits_local_disks: bool,
        /// Those that it had when it was lost, if that was later.
        #[serde(default)]
        stops: Stops,
    },
}

/// A new guest's first run state. It is stopped before its first step.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Start {
    Running,
    Paused,
    Suspended,
    Stopped,
    /// A VM that has no right to run until a [`Takeover`](takeover::Takeover) has loaded it. Its
    /// launch proves access to its files, locks no image, and leaves the network alone.
    Awaiting,
}

/// The date that a local folder has had at a VM's start.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FolderDate {
    /// The path of the note that has it, within the folder.
    pub note: String,
    pub tenant: Tenant,
}

/// A copy's run state and what its vCPUs have done, at one instant.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub state: State,
    /// A count for each vCPU, never reset. Empty if the machine keeps none.
    pub steps: Vec<u64>,
    /// Of the copy's process, if it says.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub build: Option<String>,
    /// How long its vCPUs have not run, although `state` lets them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stalled_for: Option<Duration>,
    /// How long its vCPUs have run since they were last stopped, if they can lag behind `state`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub running_for: Option<Duration>,
    /// It has writable disks, and can [save its memory](Purpose::SaveLatest) without writing to them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub saves_latest: bool,
    /// It is still hashing a read-only image, which a snapshot could not yet name by its content.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_hashing: bool,
    /// If it is not the one that the copy was launched with.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shape: Option<Box<Shape>>,
}

/// The part of a stopped guest that is not memory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Saved {
    /// Opaque to the engine.
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
    /// The running checksum of memory, or else what the machine compares in its place.
    pub checksum: u64,
}

/// Opaque state that can be sent while the guest runs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedAhead {
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
    /// The cursor from which to go on.
    pub next: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Checksums {
    /// Kept by the writers. A machine that keeps none repeats `memory`.
    pub running: u64,
    /// Recomputed from every page.
    pub memory: u64,
}

/// For a guest's console. A repeat under the same id types nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Typed {
    pub request_id: String,
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

/// From a guest's console.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Printed {
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
    /// The cursor from which to go on, on any host.
    pub next: u64,
    /// They do not begin at the cursor that was given.
    pub skipped: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
pub enum MachineError {
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The outcome is unknown.
    #[error("the guest process did not answer in time")]
    Silent,
    /// The process is known to have ended.
    #[error("the guest process is gone")]
    Gone,
    #[error("memory differs: the source's checksum is {expected:016x}, this copy's {found:016x}")]
    Mismatch { expected: u64, found: u64 },
    /// Bad input, such as a workload or a page number, which changed nothing.
    #[error("{0}")]
    Invalid(String),
    /// The real machine lacks the memory for another copy.
    #[error("{0}")]
    NoRoom(String),
    #[error("{0}")]
    Failed(String),
    /// The process runs a release that lacks the named call, or part of one. Nothing was done.
    #[error("the guest process runs another release, which does not know `{0}`")]
    Unsupported(String),
}

impl From<encoding::DecodeError> for MachineError {
    fn from(error: encoding::DecodeError) -> Self {
        match error {
            encoding::DecodeError::Unknown(name) => Self::Unsupported(name),
            encoding::DecodeError::Malformed(cause) => {
                Self::Invalid(format!("a call to the guest process is malformed: {cause}"))
            }
        }
    }
}

pub type Result<T, E = MachineError> = std::result::Result<T, E>;

/// Starts guests on one host, and finds them again.
#[async_trait]
pub trait Hypervisor: Send + Sync {
    /// Returns once a new guest's memory is filled, or an incoming copy can take pages. If it fails
    /// or is dropped, no process stays behind.
    async fn launch(&self, shape: &Shape, origin: Origin) -> Result<Arc<dyn Machine>>;

    /// Takes over every copy that an earlier daemon of this host left, without reading the disk and
    /// without waiting for them: a frozen one is returned too.
    async fn adopt(&self) -> Result<Vec<Arc<dyn Machine>>>;

    /// Sets aside for the daemon as much of `bytes` as no guest needs, until the loan is dropped.
    async fn lend_memory(&self, bytes: u64) -> Loan {
        Loan { bytes, guard: None }
    }

    /// Stores a mark, whole or not at all. It never waits for a disk.
    fn create_mark(&self, label: &[u8], mark: Mark) -> Result<Arc<dyn StoredMark>>;

    /// Every mark that earlier daemons of this host left.
    fn marks(&self) -> Result<Vec<Arc<dyn StoredMark>>>;
}

/// One copy of a guest. It outlives this handle.
#[async_trait]
pub trait Machine: Send + Sync {
    fn shape(&self) -> &Shape;

    fn pid(&self) -> u32;

    /// Tells this copy from every other, even one that has its pid later.
    fn instance(&self) -> u64;

    /// Whether the file of a VM's hypervisor has been replaced since that started.
    fn has_replaced_hypervisor(&self) -> bool {
        false
    }

    /// From now on the copy obeys a [`Marker`](stillpoint_handoff::Marker) on this mark, and takes
    /// its guest back by itself if the engine falls silent before it has given it away.
    async fn follow_mark(&self, attempt: AttemptId, mark: Arc<dyn StoredMark>) -> Result<()>;

    /// Answers within `budget`. A command that reaches the guest later than that is not carried out.
    async fn submit(&self, request: &Request, budget: Duration) -> Result<Answer>;

    /// The same, and also gives a state from after the command, if that costs next to nothing.
    async fn submit_and_look(
        &self,
        request: &Request,
        budget: Duration,
    ) -> Result<(Answer, Option<State>)> {
        Ok((self.submit(request, budget).await?, None))
    }

    /// Answers within `budget`. An order that would take a hold later than that is not carried out.
    async fn order(&self, order: &Order, budget: Duration) -> Result<Answer>;

    async fn status(&self) -> Result<Status>;

    /// The latest changes of run state, oldest first.
    async fn history(&self) -> Result<Vec<Event>> {
        Ok(Vec::new())
    }

    /// What the archive of its requests lacks from `position` on. Start at 0.
    async fn archive(&self, _position: u64) -> Result<ArchivePart> {
        Err(MachineError::Unsupported("archive".into()))
    }

    /// Gives a stopped guest its next shape, whole or not at all. A repeat succeeds.
    async fn reshape(&self, _shape: &Shape) -> Result<()> {
        Err(MachineError::Unsupported("reshape".into()))
    }

    /// A start fails if the folder is older than this when the VM boots, which a hold can put off.
    async fn require_folder(&self, _date: FolderDate) {}

    /// For a guest that is being deleted. For so long, this copy obeys an order to claim the guest
    /// although its hypervisor does not answer.
    async fn claim_even_if_hung(&self, _within: Duration) {}

    /// Types on its console, and reads what it has printed after a cursor.
    async fn console(&self, _typed: Option<&Typed>, _after: Option<u64>) -> Result<Printed> {
        Err(MachineError::Unsupported("console".into()))
    }

    /// Serves a call on the backups of its disks. That and the answer are JSON. With a `disk`, the
    /// pipe gives the file of that.
    async fn backup(
        &self,
        _call: &str,
        _disk: Option<&str>,
    ) -> Result<(String, Option<Box<dyn Pipe>>)> {
        Err(MachineError::Unsupported("backup".into()))
    }

    /// Sums all memory. The caller keeps a hold meanwhile.
    async fn checksums(&self) -> Result<Checksums>;

    /// The guest's own measurements, as JSON that the engine passes on unread. `restart` is the id of
    /// a request to begin a new period afterwards. Its repeat gets the same reading, and begins none.
    async fn meter(&self, restart: Option<&str>) -> Result<String>;

    fn memory(&self) -> Memory<'_>;

    /// Only a VM has it.
    fn takeover(&self) -> Option<&dyn takeover::Takeover> {
        None
    }

    /// State that only grows, from `cursor` on. Start at 0.
    async fn save_ahead(&self, cursor: u64) -> Result<SavedAhead>;

    /// Takes in what [`save_ahead`](Self::save_ahead) gave, in order. Repeats are harmless.
    async fn load_ahead(&self, bytes: &[u8]) -> Result<()>;

    /// Carries out [`Order::Seal`] and saves all that was not saved ahead of `cursor`.
    async fn seal(&self, attempt: AttemptId, hold: Epoch, cursor: u64) -> Result<Saved>;

    /// Completes an incoming copy, only if the checksum that it has kept from its own memory equals
    /// the source's. Returns that checksum. From then on no lane can write. Its local disks are by
    /// then flushed, and equal to the source's.
    async fn arrive(&self, saved: &Saved) -> Result<u64>;

    /// The vCPU state of a held or sealed guest, for a snapshot.
    async fn save_vcpus(&self) -> Result<Saved>;

    /// Ends the process, even a frozen one, and returns when it is gone.
    async fn destroy(&self);

    /// Returns when the process is gone, for whatever reason.
    async fn gone(&self);
}
