//! What a history is made of. None of these types comes from the engine, so that a mistake in its
//! definitions cannot hide in the checker's.

use serde::{Deserialize, Serialize};

/// Nanoseconds on the recorder's clock, unless a field says otherwise.
pub type Nanos = u64;

/// A guest's count of accepted changes.
pub type Epoch = u64;

/// One fact. The order of events in a history means nothing; their times do.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// A guest before any command. The pause and suspension that it shows count as granted.
    Created(Look),
    Call(Call),
    Looked(Look),
    Summed(Sum),
    Migration(MigrationLook),
    Ran(Execution),
    RanUnbroken(Stretches),
    Arrived(Arrival),
    Fault(Fault),
    /// From this time on, faults have healed or are final, and no migration or snapshot is under
    /// way. A guest's last look after it must show nothing left of the engine.
    Settled(Nanos),
    Missing(Missing),
    /// The guest's owner has allowed it to be started again.
    MayRestart {
        guest: String,
    },
    /// An operator brought the guest back from its saved memory, before the history began.
    Recovered {
        guest: String,
    },
    /// A guest's id, by which the vCPUs' records of other machines are matched to it later.
    Identified {
        guest: String,
        id: String,
    },
}

/// A copy got the right to run, as a witness on its host saw. No client may ever be shown it there.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Arrival {
    pub guest: String,
    pub host: String,
    pub at: Nanos,
    pub epoch: Epoch,
}

/// When a call was sent, and when it returned.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct During(pub Nanos, pub Nanos);

impl During {
    pub fn sent(self) -> Nanos {
        self.0
    }

    pub fn returned(self) -> Nanos {
        self.1
    }
}

/// One try of a command. A retry is another call with the same `request`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Call {
    /// Any name for the guest that is never reused, and is the same in all events.
    pub guest: String,
    pub request: String,
    pub during: During,
    pub command: Command,
    pub reply: Reply,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Command {
    Pause {
        ttl: Option<Nanos>,
    },
    Renew {
        epoch: Epoch,
        ttl: Option<Nanos>,
    },
    Resume {
        epoch: Epoch,
    },
    /// A resume that names the pause's request id.
    CancelPause {
        request: String,
    },
    Suspend,
    Wake {
        epoch: Epoch,
    },
    Reboot,
    Snapshot,
    Delete,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reply {
    /// The stamp of a pause, renewed hold, suspension, reboot or snapshot.
    Stamped(Epoch),
    /// A resume or wake was accepted. `epoch` is the guest's afterwards, if the reply gave it.
    Released {
        state: RunState,
        epoch: Option<Epoch>,
    },
    Deleted,
    /// This try changed nothing, and never will. It holds the API's code, such as `stale_epoch`.
    Refused(String),
    /// It may have taken effect, or still may.
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RunState {
    Running,
    Paused,
    Suspended,
    Stopped,
}

/// A guest as a client was shown it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Look {
    pub guest: String,
    pub during: During,
    pub host: String,
    pub epoch: Epoch,
    pub state: RunState,
    pub executing: bool,
    pub holds: Vec<Hold>,
    pub suspended_at: Option<Epoch>,
    /// A count for each vCPU.
    pub steps: Vec<u64>,
    pub reboots: u64,
    pub moves: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hold {
    pub epoch: Epoch,
    pub kind: HoldKind,
    pub request: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HoldKind {
    Pause,
    Reboot,
    Snapshot,
    Checksum,
    Migration,
    /// It has powered itself off, or panicked.
    Halt,
    DiskError,
}

/// A guest's checksum under the hold `epoch`, from a checksum call or a snapshot's file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sum {
    pub guest: String,
    pub during: During,
    pub epoch: Epoch,
    /// Kept by the vCPUs as they wrote.
    pub running: String,
    /// Recomputed from every page.
    pub recomputed: String,
}

/// A migration as a client was shown it. Record at least the first and the last look that found it
/// undecided, and every outcome.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MigrationLook {
    pub id: String,
    pub guest: String,
    pub during: During,
    pub from: String,
    pub to: String,
    /// The time that it was given.
    pub deadline: Nanos,
    /// The time that the engine admits to. It can convict the engine, but not acquit it.
    pub elapsed: Nanos,
    /// A time before it began, if the tester knows one.
    #[serde(default)]
    pub not_before: Option<Nanos>,
    pub outcome: Option<Outcome>,
    #[serde(default)]
    pub landed: Option<Landed>,
    pub source_checksum: Option<String>,
    pub destination_checksum: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Committed,
    Aborted,
    Unknown,
}

/// Where a migration left its guest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Landed {
    Source,
    Destination,
    Saved,
    Lost,
}

/// A span in which one copy of a guest executed, by its vCPUs' own record. A copy may have one such
/// span or many. It may have stood still inside one, but it stepped at both ends.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Execution {
    pub guest: String,
    pub host: String,
    /// The migration that made this copy, if there was one and it is known.
    pub arrived_by: Option<String>,
    /// How many moves lie behind this copy, and above 32 bits, how many restarts.
    pub generation: u64,
    /// The clock of `first_step` and `last_step`. Times are compared only on one clock.
    pub clock: String,
    pub first_step: Nanos,
    pub last_step: Nanos,
    /// All vCPUs' steps in the guest's life, before and after the span.
    pub steps_before: u64,
    pub steps_after: u64,
}

impl Execution {
    pub fn moves(&self) -> u64 {
        self.generation & u64::from(u32::MAX)
    }

    pub fn restarts(&self) -> u64 {
        self.generation >> 32
    }
}

/// Stretches, each from a step to a step, in which a copy's vCPUs found the gate open throughout.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stretches {
    pub guest: String,
    pub host: String,
    pub clock: String,
    pub stretches: Vec<(Nanos, Nanos)>,
}

/// A fault that the tester caused. It excuses some delays and losses, and never a wrong answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    pub node: String,
    pub harm: Harm,
    /// No later than it began.
    pub from: Nanos,
    /// No earlier than it ended; `None` is never.
    pub until: Option<Nanos>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Harm {
    /// A host's daemon was killed, wiped, frozen or cut off. Its guests live.
    HostDisturbed,
    /// A host's machine died with its guests.
    HostDied,
    /// The operator may take the host for dead and retire it, though it may only be cut off.
    HostGivenUp,
    /// A guest's process on this host was killed, and nothing else was.
    ProcessDied,
    /// The ledger or the only controller was out of reach, so decisions may have waited.
    ControlDisturbed,
    /// One of several controllers was out of reach. That excuses nothing, unless another was too.
    ControllerDisturbed,
    /// One of etcd's members was out of reach. Unless another was too, that excuses only an election.
    MemberDisturbed,
    /// As `ControlDisturbed`, and the ledger may have forgotten decisions.
    LedgerForgot,
    /// The ledger took a new incarnation. That excuses a late outcome only while a host is silent.
    LedgerRestarted,
}

impl Harm {
    /// Whether nothing that the host knew can be counted on any more.
    pub fn ends_machine(self) -> bool {
        matches!(self, Self::HostDied | Self::HostGivenUp)
    }

    /// Whether the ledger may be unable to tell afterwards that it has lost nothing.
    pub fn may_restart_ledger(self) -> bool {
        matches!(self, Self::MemberDisturbed | Self::LedgerForgot | Self::LedgerRestarted)
    }

    pub fn ends_copies(self) -> bool {
        self.ends_machine() || self == Self::ProcessDied
    }
}

/// A guest that was reported lost, or could not be found once the run had settled.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Missing {
    pub guest: String,
    pub at: Nanos,
    /// Where the engine says that it was, if it says.
    pub host: Option<String>,
}
