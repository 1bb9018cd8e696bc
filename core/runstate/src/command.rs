//! What can be asked of an authority, and how it answers.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{AttemptId, DeliveryId, Epoch, RunState, Ticket, is_automatic_id};

/// A caller's command, with what makes it safe to repeat.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Request {
    /// A repeat under the same id gets the first answer and does not act again.
    pub id: String,
    /// This trip of the request.
    pub delivery: DeliveryId,
    /// An epoch that the guest had reached before the request was first sent. If receipts from
    /// that time are forgotten, the request is refused as [`Refusal::TooOld`].
    pub seen_epoch: Option<Epoch>,
    /// Who asks, as its credentials prove. It owns the holds that it takes, and can end or renew no
    /// others. `None` can end any.
    pub caller: Option<String>,
    /// What to do.
    pub command: Command,
    /// A repeated pause whose hold has ended is refused, instead of getting the first answer.
    #[serde(default)]
    pub needs_hold: bool,
    /// The daemon has called off the snapshot that this resume names, so only the answer is left to file.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_called_off: bool,
    /// A withdrawal also ends its caller's hold for the tries before it, unless a later one has it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub with_earlier_tries: bool,
    /// Its `seen_epoch` is a daemon's, and says nothing of when its caller first sent it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_undated: bool,
    /// A rollout's shutdown. It is refused unless the guest runs freely, and is marked as such.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_for_patch: bool,
}

impl Request {
    /// A request that is handed over directly, and so cannot be lost or delayed.
    pub fn new(id: impl Into<String>, command: Command) -> Self {
        Self {
            id: id.into(),
            delivery: DeliveryId::default(),
            seen_epoch: None,
            caller: None,
            command,
            needs_hold: false,
            has_called_off: false,
            with_earlier_tries: false,
            is_undated: false,
            is_for_patch: false,
        }
    }

    /// Whether it has or cancels a [`snapshot_try_id`].
    pub fn names_snapshot_try(&self) -> bool {
        let is_try = |id: &str| id.contains(", after epoch ");
        is_try(&self.id)
            || matches!(&self.command, Command::CancelPause { request_id } if is_try(request_id))
    }

    /// Whether it only bars a snapshot's next try, and so asks about no pause.
    pub fn closes_snapshot(&self) -> bool {
        matches!(&self.command, Command::CancelPause { request_id }
            if request_id.contains(", after epoch ") && self.id == format!("no {request_id}"))
    }
}

/// The id of the try at a snapshot that follows the one that took `hold`.
pub fn snapshot_try_id(request_id: &str, hold: Epoch) -> String {
    format!("{request_id}, after epoch {hold}")
}

/// The id that a daemon cancels once the try that took `hold` may leave a file.
pub fn snapshot_capture_id(request_id: &str, hold: Epoch) -> String {
    snapshot_try_id(request_id, hold) + ", captured"
}

/// What callers can ask.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Command {
    /// Takes a hold. Answered with [`Answer::Held`].
    Pause {
        /// How long it lasts; `None` is forever.
        ttl: Option<Duration>,
        /// The caller's name for itself.
        holder: String,
    },
    /// Gives a hold a new time to live, from now. Answered with [`Answer::Accepted`].
    Renew {
        /// The hold's stamp.
        epoch: Epoch,
        /// How long it lasts; `None` is forever.
        ttl: Option<Duration>,
    },
    /// Ends one caller's hold. Answered with [`Answer::Released`].
    Resume {
        /// The hold's stamp.
        epoch: Epoch,
    },
    /// Ends the hold of a pause request, or refuses that request if it comes later. Answered with
    /// [`Answer::Released`].
    CancelPause {
        /// The pause's request id.
        request_id: String,
    },
    /// Takes back the delivery that this request names, whose answer was lost. It carries the
    /// pause's own request and delivery ids. Answered with [`Answer::Released`].
    Withdraw,
    /// Puts the guest to sleep. Answered with [`Answer::Accepted`].
    Suspend,
    /// Ends a suspension. Answered with [`Answer::Released`].
    Wake {
        /// The suspension's stamp.
        epoch: Epoch,
    },
    /// Asks for a reset. Answered with [`Answer::Accepted`].
    Reboot,
    /// Takes a snapshot's hold, which the engine ends with [`Order::Release`]. Answered with
    /// [`Answer::Held`], and a repeat with [`Answer::CapturedBefore`].
    Snapshot {
        /// The host that will keep the file.
        host: String,
    },
    /// Presses the power button, once the guest runs. Answered with [`Answer::Accepted`].
    Shutdown {
        /// How long the guest has to power off.
        timeout: Duration,
        /// Its power is then cut. Otherwise the shutdown is given up.
        force: bool,
    },
    /// Boots a stopped guest, and calls off a shutdown. Answered with [`Answer::Accepted`].
    Start {
        /// It is refused unless this is the stamp of the latest shutdown.
        after: Option<Epoch>,
    },
}

impl Command {
    /// Whether only its request id keeps a repeat from acting. The others name what they end, or
    /// leave a file.
    pub fn could_act_twice(&self) -> bool {
        matches!(self, Self::Pause { .. } | Self::Renew { .. } | Self::Suspend | Self::Reboot)
            || matches!(self, Self::Shutdown { .. } | Self::Start { .. })
    }

    /// Whether it takes back a pause by a name that only the pause's caller can know.
    pub fn is_withdrawal(&self) -> bool {
        match self {
            Self::CancelPause { request_id } => is_automatic_id(request_id),
            command => *command == Self::Withdraw,
        }
    }
}

/// What the engine can ask. Each order names its hold or attempt, so a repeat is harmless.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Order {
    /// The guest reboots itself.
    Reboot,
    /// Takes a hold under which to sum memory.
    HoldForChecksum,
    /// Ends one of the engine's holds. Refused if that hold did not last until now.
    Release(Epoch),
    /// The engine died or went silent, so its holds end.
    EngineGone,
    /// Starts an attempt on the source, and abandons an earlier one that is not sealed.
    Begin(Ticket),
    /// Takes the final pause.
    HoldForMigration(AttemptId),
    /// Offers the right to run, if the final pause has lasted unbroken.
    Seal {
        /// The attempt.
        attempt: AttemptId,
        /// The final pause's stamp.
        hold: Epoch,
    },
    /// Makes sure that the attempt never seals. Refused if it has.
    Abandon(AttemptId),
    /// The attempt was aborted: a sealed source takes its right back.
    Unseal(AttemptId),
    /// The attempt was committed: an arrived copy takes the right.
    Activate(AttemptId),
    /// Ends a destination's copy for good. Refused if it has taken the right.
    ShutOut(AttemptId),
    /// Ends a sealed source's copy for good.
    Relinquish(AttemptId),
    /// Shuts a running guest down, and starts it when the attempt has ended, on either host.
    ShutDownFor {
        /// The attempt, which has yet to begin.
        attempt: AttemptId,
        /// It is started by then even if nobody ends the attempt.
        within: Duration,
    },
    /// Ends the guest. Refused unless this copy has the right.
    Delete,
    /// The saved copy from which a recovery has loaded the guest is used up.
    LetRun,
    /// The seal came too late: a sealed source runs on, or an arrived copy forgets its state. The
    /// attempt goes on.
    Reopen(AttemptId),
}

/// How an accepted command or order is answered.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Answer {
    /// A hold is in force, and every vCPU is out of guest code.
    Held {
        /// The hold's stamp.
        epoch: Epoch,
        /// Whether this hold is the one that stopped the guest.
        was_executing: bool,
        /// Whether a command that [stops for good](Command::stops_for_good) has been copied to other
        /// hosts. The authority leaves that to its daemon.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        durable: Option<bool>,
    },
    /// The change is made.
    Accepted {
        /// The stamp of the hold or suspension concerned, or else the current epoch.
        epoch: Epoch,
        /// As for [`Answer::Held`].
        #[serde(default, skip_serializing_if = "Option::is_none")]
        durable: Option<bool>,
    },
    /// A hold or suspension has ended.
    Released {
        /// The guest's epoch afterwards.
        epoch: Epoch,
        /// The run state afterwards.
        state: RunState,
        /// How many holds remain.
        holds_left: u32,
        /// False if a recovery may bring back what has ended. The authority leaves that to its daemon.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        durable: Option<bool>,
    },
    /// This snapshot request has been served before.
    CapturedBefore {
        /// The stamp of its hold.
        epoch: Epoch,
        /// The host that keeps the file.
        host: Box<str>,
    },
}

impl Answer {
    /// Whether its daemon says that a recovery may undo it.
    pub fn is_uncopied(&self) -> bool {
        match self {
            Self::Held { durable, .. }
            | Self::Accepted { durable, .. }
            | Self::Released { durable, .. } => *durable == Some(false),
            Self::CapturedBefore { .. } => false,
        }
    }

    /// As an authority gives it.
    pub fn held(epoch: Epoch, was_executing: bool) -> Self {
        Self::Held { epoch, was_executing, durable: None }
    }

    /// As an authority gives it.
    pub fn accepted(epoch: Epoch) -> Self {
        Self::Accepted { epoch, durable: None }
    }

    /// As an authority gives it.
    pub fn released(epoch: Epoch, state: RunState, holds_left: u32) -> Self {
        Self::Released { epoch, state, holds_left, durable: None }
    }
}

/// Why a command or order changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each message says what its variant means")]
pub enum Refusal {
    #[error("nothing that this call can end is stamped with epoch {0}")]
    StaleEpoch(Epoch),
    #[error(
        "the hold at epoch {0} is over, and did not last: it lapsed, or the guest died under it"
    )]
    HoldLapsed(Epoch),
    #[error("the guest is suspended; only a wake that names epoch {0} ends that")]
    Suspended(Epoch),
    #[error("the hold at epoch {0} is another caller's; only an administrator can break it")]
    HeldByAnother(Epoch),
    #[error("the guest got to the command too late, or a vCPU did not leave guest code in time")]
    VcpuUnresponsive,
    #[error("the guest is switching over to another host")]
    SwitchingOver,
    #[error("a snapshot or checksum is being captured")]
    Capturing,
    #[error("the guest has as many holds as it can take")]
    TooManyHolds,
    #[error("the guest must remember too many request ids of the last 12 hours; leave yours out")]
    TooManyIds,
    #[error("the pause was cancelled before it arrived, or its hold has ended")]
    Cancelled,
    #[error("the request is older than the guest remembers; it is now at epoch {0}")]
    TooOld(Epoch),
    #[error("the request id was used before for another command")]
    RequestIdReused,
    #[error("this copy of the guest is not at that step of that attempt")]
    WrongAttempt,
    #[error("this copy of the guest has ended")]
    Ended,
}
