//! What a daemon and a guest process say to each other, in [frames](crate::frame).
//!
//! ```text
//! daemon                        guest
//!   Hello ─────────────────────►        a good one cuts off the last daemon
//!         ◄───────────────────── Hello
//!   Numbered<Call> ────────────►        served in order; a new process wants Launch first
//!         ◄─────────── Numbered<Outcome>
//! ```
//!
//! A process gets its first connection as its standard input, and later ones on the socket that
//! its [`Badge`](crate::Badge) names. A lane has a socket of its own, on which each [`LaneCall`]
//! is answered with a [`LaneReply`].
//!
//! All but the hello is in the tagged [`encoding`], so the version need not rise for a new field or
//! call. A process refuses a call that it does not know, and serves the next.

use std::io;
use std::os::fd::AsFd;
use std::path::PathBuf;

use rustix::time::{ClockId, clock_gettime};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use stillpoint_machine::encoding;
use stillpoint_machine::{
    Checksums, Flow, LANE_PAGES, MachineError, Origin, PAGE_BYTES, PageNumber, Purpose, Saved,
    SavedAhead, Status,
};
use stillpoint_runstate::{Answer, AttemptId, Epoch, Event, Order, Request, State};

use crate::frame::{Frame, malformed};

/// The size of the memory that the two ends of a lane share.
pub const LANE_BYTES: usize = LANE_PAGES * PAGE_BYTES;

/// `CLOCK_MONOTONIC`, which all processes of a machine share.
pub fn monotonic_ns() -> u64 {
    let now = clock_gettime(ClockId::Monotonic);
    now.tv_sec as u64 * 1_000_000_000 + now.tv_nsec as u64
}

/// Abstract sockets have no file mode, so each end checks the other's user. Returns its pid.
pub fn require_same_user(socket: impl AsFd) -> io::Result<u32> {
    let peer = rustix::net::sockopt::socket_peercred(socket)?;
    if peer.uid != rustix::process::geteuid() {
        return Err(io::Error::new(io::ErrorKind::PermissionDenied, "the peer is another user"));
    }
    Ok(peer.pid.as_raw_pid() as u32)
}

/// The first frame each way. Its form never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hello {
    pub version: u8,
}

impl Hello {
    pub const OURS: Self = Self { version: 2 };
    const MAGIC: &[u8] = b"STLPGEST";

    pub fn frame(self) -> Frame {
        Frame::raw(&[Self::MAGIC, &[self.version]].concat()).expect("a hello is short")
    }

    pub fn parse(body: &[u8]) -> io::Result<Self> {
        match body.strip_prefix(Self::MAGIC) {
            Some(&[version]) => Ok(Self { version }),
            _ => Err(malformed("it is not a hello")),
        }
    }
}

/// A reply has its call's number.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Numbered<T> {
    pub number: u64,
    pub body: T,
}

/// What a daemon of 0.5.1 adds, as the field `addendum`, to the saved state of a VM that release 0.3.0 started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Addendum {
    /// The sum of its memory, if its stream cannot be trusted.
    pub memory: Option<u64>,
    pub read_only_disks: Vec<DiskFacts>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiskFacts {
    pub path: String,
    pub bytes: u64,
    /// In seconds and nanoseconds.
    pub modified: (i64, i64),
}

/// Reads a call, or why it must be refused. An error means that it has not even a number.
pub fn decode_call(body: &[u8]) -> io::Result<Numbered<Result<Call, MachineError>>> {
    match encoding::decode(body) {
        Ok(Numbered { number, body }) => Ok(Numbered { number, body: Ok(body) }),
        Err(cause) => {
            let Numbered { number, body: IgnoredAny } =
                encoding::decode(body).map_err(malformed)?;
            Ok(Numbered { number, body: Err(cause.into()) })
        }
    }
}

/// Most are the methods of [`Machine`](stillpoint_machine::Machine). Deadlines are on
/// [`monotonic_ns`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Call {
    Launch {
        origin: Box<Origin>,
        witness_dir: Option<PathBuf>,
        #[serde(default)]
        settings: Option<String>,
        /// Where a VM's [`HaltNote`](stillpoint_machine::HaltNote) goes.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        data_folder: Option<PathBuf>,
    },
    /// Keeps the engine's holds and dirty limit alive, as any call does.
    Ping,
    Submit {
        request: Request,
        deadline_ns: u64,
    },
    /// Never for a snapshot.
    SubmitAndLook {
        request: Request,
        deadline_ns: u64,
        /// From now on, this connection's states may come with a [patch](Outcome::patch).
        #[serde(default)]
        takes_patches: bool,
    },
    Order {
        order: Order,
        deadline_ns: u64,
    },
    Status,
    History,
    Checksums,
    Meter {
        restart: bool,
        #[serde(default)]
        request_id: Option<String>,
    },
    TakeDirty,
    EverWritten,
    ExpectPages(PageNumber),
    LimitDirtying(Option<u32>),
    RespectBlackout {
        limit_ns: u64,
    },
    /// Comes with two descriptors: the lane's socket, and its buffer, sealed against shrinking.
    OpenLane,
    SaveAhead {
        cursor: u64,
    },
    LoadAhead(ByteBuf),
    Seal {
        attempt: AttemptId,
        hold: Epoch,
        cursor: u64,
    },
    Arrive(Saved),
    /// Names a [`MarkFile`](crate::MarkFile).
    FollowMark {
        attempt: AttemptId,
        path: PathBuf,
    },
    SaveVcpus,
    /// Comes with a socket for the stream, as does the next.
    OpenOutlet(Purpose),
    OpenInlet,
    Flow,
    ReuseDisks(AttemptId),
    Receipt,
    TakeReceipt(ByteBuf),
    Console {
        typed: Option<stillpoint_machine::Typed>,
        after: Option<u64>,
    },
    /// Comes with a socket for the file, if it names a disk.
    Backup {
        call: String,
        disk: Option<String>,
    },
    /// It is refused as `Capturing` until it has an outcome.
    Reshape(stillpoint_machine::Shape),
    Terms,
    /// Those of [`Call::Launch`], from a later daemon.
    Settings(String),
    ClaimEvenIfHung {
        deadline_ns: u64,
    },
    Archive {
        position: u64,
    },
    RequireFolder(stillpoint_machine::FolderDate),
    /// Comes with a socket for the stream.
    OpenSideStream {
        purpose: Purpose,
        terms: ByteBuf,
    },
    CheckLog,
    TakeLastDirty {
        trusts_log: bool,
    },
    Settle,
    Findings,
    Audit,
    Reopen,
    Takeover(TakeoverCall),
}

/// The methods of [`Takeover`](stillpoint_machine::takeover::Takeover).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TakeoverCall {
    Look,
    /// Comes with a socket for the stream, as does `BeginExport`.
    BeginImport,
    Receive(stillpoint_machine::takeover::TheirQemu),
    Mend,
    Start {
        runs: bool,
    },
    Doubt,
    BeginExport,
    SealAndSend {
        within: std::time::Duration,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    Done,
    Answer(Answer),
    Looked((Answer, Option<Box<State>>)),
    Status(Box<Status>),
    History(Vec<Event>),
    Checksums(Checksums),
    Meter(String),
    Dirty(Vec<DirtyWord>),
    Bitmap(ByteBuf),
    SavedAhead(SavedAhead),
    Saved(Saved),
    Arrived(u64),
    Flow(Flow),
    Receipt(Option<ByteBuf>),
    Printed(stillpoint_machine::Printed),
    Terms(ByteBuf),
    Backup(String),
    Archive(stillpoint_runstate::ArchivePart),
    Count(u64),
    Lost(Vec<PageNumber>),
    LastPages(stillpoint_machine::LastPages),
    Findings(stillpoint_machine::Findings),
    Takeover(stillpoint_machine::takeover::Look),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outcome {
    pub result: Result<Reply, MachineError>,
    /// Whether the engine has a hold or a dirty limit, which its silence would end.
    pub wants_pings: bool,
    /// The reply's state lists only what the connection's last one lacked.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub patch: Option<Box<stillpoint_runstate::Patch>>,
}

impl Outcome {
    pub fn new(result: Result<Reply, MachineError>, wants_pings: bool) -> Self {
        Self { result, wants_pings, patch: None }
    }

    pub fn state_mut(&mut self) -> Option<&mut State> {
        match self.result.as_mut().ok()? {
            Reply::Looked((_, state)) => state.as_deref_mut(),
            Reply::Status(status) => Some(&mut status.state),
            _ => None,
        }
    }
}

/// The first of 64 pages, and a bit for each that is dirty. A log has too many to name the two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirtyWord(pub PageNumber, pub u64);

impl DirtyWord {
    pub fn pages(self) -> impl Iterator<Item = PageNumber> {
        let Self(first, bits) = self;
        set_bits(bits).map(move |bit| first | bit)
    }
}

/// The positions of a word's ones, ascending.
pub fn set_bits(mut word: u64) -> impl Iterator<Item = u32> {
    (0..word.count_ones()).map(move |_| {
        let lowest = word.trailing_zeros();
        word &= word - 1;
        lowest
    })
}

/// The methods of [`Lane`](stillpoint_machine::Lane).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LaneCall {
    Read(Vec<PageNumber>),
    Write { pages: Vec<PageNumber>, zeroed: Vec<PageNumber> },
}

/// Whether each page that was read is zero. Empty for a write.
pub type LaneReply = Result<Vec<bool>, MachineError>;
