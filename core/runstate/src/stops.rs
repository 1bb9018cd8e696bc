//! The part of a guest's run state that outlives its process.

use serde::{Deserialize, Serialize};

use crate::{Command, Epoch, Hold, HoldKind, Shutdown, State};

/// What keeps a guest from running until somebody ends it. No recovery undoes these.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Stops {
    /// The guest's epoch when they were read.
    pub epoch: Epoch,
    /// Its halts, and its pauses without a time to live.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub holds: Vec<Hold>,
    /// The epoch that a wake must name.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub suspended_at: Option<Epoch>,
    /// One that is under way.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub shutdown: Option<Shutdown>,
    /// It may have had others, so a recovery holds it until somebody decides.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_in_doubt: bool,
}

impl Stops {
    /// Whether they let the guest run.
    pub fn is_empty(&self) -> bool {
        self.is_like(&Self::default()) && !self.is_in_doubt
    }

    /// Whether a guest that boots afresh with them is stopped.
    pub fn is_off(&self) -> bool {
        let is_off = |hold: &Hold| matches!(hold.kind, HoldKind::PowerOff | HoldKind::Panic);
        self.shutdown.is_some() || self.holds.iter().any(is_off)
    }

    /// Whether the two differ at most in when they were read.
    pub fn is_like(&self, other: &Self) -> bool {
        (&self.holds, self.suspended_at, self.shutdown)
            == (&other.holds, other.suspended_at, other.shutdown)
    }

    /// Whether a request with this id and command can end or shorten one of them.
    pub fn may_be_ended_by(&self, request_id: &str, command: &Command) -> bool {
        let mut holds = self.holds.iter();
        match command {
            Command::Resume { epoch } | Command::Renew { epoch, .. } => {
                holds.any(|hold| hold.epoch == *epoch)
            }
            Command::CancelPause { request_id } => holds.any(|it| it.is_pause_of(request_id)),
            Command::Withdraw => holds.any(|hold| hold.is_pause_of(request_id)),
            Command::Wake { epoch } => self.suspended_at == Some(*epoch),
            Command::Reboot | Command::Start { .. } => {
                self.shutdown.is_some() || holds.any(|hold| hold.kind.is_halt())
            }
            Command::Shutdown { .. } => false,
            Command::Pause { .. } | Command::Suspend | Command::Snapshot { .. } => false,
        }
    }
}

impl Hold {
    /// Whether it is one of the guest's [`Stops`].
    pub fn is_lasting(&self) -> bool {
        self.kind.is_halt() || self.kind == HoldKind::Pause && self.until.is_none()
    }
}

impl Command {
    /// Whether it acts only on a hold or suspension that it names.
    pub fn names_a_stop(&self) -> bool {
        !matches!(self, Self::Pause { .. } | Self::Suspend | Self::Reboot | Self::Snapshot { .. })
            && !matches!(self, Self::Shutdown { .. } | Self::Start { .. })
    }

    /// Whether it adds to the guest's [`Stops`].
    pub fn stops_for_good(&self) -> bool {
        matches!(
            self,
            Self::Pause { ttl: None, .. }
                | Self::Renew { ttl: None, .. }
                | Self::Suspend
                | Self::Shutdown { .. }
        )
    }
}

impl State {
    /// As of now.
    pub fn stops(&self) -> Stops {
        let is_a_moves = |hold: &Hold| hold.kind == HoldKind::PowerOff && self.is_restarting();
        let holds =
            self.holds.iter().filter(|it| it.is_lasting() && !is_a_moves(it)).cloned().collect();
        let shutdown = self
            .pending_shutdown()
            .filter(|_| !self.is_restarting())
            .map(|it| Shutdown { is_pressed: false, ..it });
        Stops {
            epoch: self.epoch,
            holds,
            shutdown,
            suspended_at: self.suspended_at,
            is_in_doubt: false,
        }
    }
}
