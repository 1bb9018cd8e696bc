//! The part of a guest's run state that outlives its process.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::digests::LASTS_FOR;
use crate::receipts::{Key, fingerprint};
use crate::served::Kind;
use crate::{
    Archive, Command, Epoch, Hold, HoldKind, RunState, Served, Shutdown, State, is_automatic_id,
};

/// What keeps a guest from running until somebody ends it. No recovery undoes these.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Stops {
    /// The guest's epoch when they were read.
    pub epoch: Epoch,
    /// Its halts, and its pauses without a time to live.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub holds: Vec<Arc<Hold>>,
    /// The epoch that a wake must name.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub suspended_at: Option<Epoch>,
    /// One that is under way, or has left the guest off.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub shutdown: Option<Shutdown>,
    /// Its pauses with a time to live. They matter only to a guest that keeps its id.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub leases: Vec<Arc<Hold>>,
    /// The stamp of a reboot that has yet to happen. It matters only to saved memory.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reboot: Option<Epoch>,
    /// The guest's [clock](State::clock), if any of this has a time on it.
    #[serde(skip_serializing_if = "Duration::is_zero")]
    pub clock: Duration,
    /// Like a battery, it outlasts a power cut.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub clock_offset_s: Option<i32>,
    /// An effect and its request's id survive together.
    #[serde(skip_serializing_if = "Served::is_empty")]
    pub served: Served,
    /// Where a successor gets the requests that `served` has only in sieves. No copy has it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub archive: Option<Box<Archive>>,
    /// They are those of an earlier guest of the name, so they bar only what a caller sends by name.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_a_namesakes: bool,
    /// It may have had others, so a recovery holds it until somebody decides.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_in_doubt: bool,
    /// Its saved memory is of a guest that had lost writes, so a recovery holds it. No copy has it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub lacks_writes: bool,
    /// No copy of the guest has run since its memory was saved. No copy has it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_stood_still: bool,
    /// Becomes the successor's [`State::loaded_by`]. No copy has it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub loaded_by: Option<String>,
    /// They are [only a change](Self::as_patch_of), on its way to a neighbour or in a file.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub patch: Option<Box<crate::Patch>>,
}

impl Stops {
    /// Whether they let the guest run, at least once its leases have lapsed.
    pub fn is_empty(&self) -> bool {
        self.lasting() == Self::default().lasting() && !self.is_in_doubt
    }

    /// What a later guest of the name needs, so that no repeat acts on it. None if that is nothing.
    pub fn for_namesake(self) -> Option<Self> {
        let (served, clock, archive) = (self.served, self.clock, self.archive);
        (!served.is_empty()).then(|| Self {
            served,
            clock,
            archive,
            is_a_namesakes: true,
            ..Self::default()
        })
    }

    /// The same if every record of the earlier guest is gone, so that any id may be one of its own.
    pub fn of_forgotten_namesake() -> Self {
        let mut served = Served::default();
        served.inherit_anything(LASTS_FOR, Duration::ZERO);
        Self { served, is_a_namesakes: true, ..Self::default() }
    }

    /// For a request that [stops for good](Command::stops_for_good). A pause counts only while its hold lasts.
    pub fn may_have_served(&self, request_id: &str, command: &Command) -> bool {
        let is_stopped = match command {
            Command::Suspend => self.suspended_at.is_some(),
            Command::Shutdown { .. } => self.is_off(),
            _ => return self.holds.iter().any(|hold| hold.is_pause_of(request_id)),
        };
        let (digest, is_chosen) = (Key::request(request_id).short(), !is_automatic_id(request_id));
        let kind = Kind::of(fingerprint(command), is_chosen);
        self.served.latest_drastic().iter().any(|list| list.contains(&digest))
            || is_stopped && self.served.may_have_dropped(digest, kind)
    }

    /// Whether a guest that boots afresh with them is stopped.
    pub fn is_off(&self) -> bool {
        let is_off = |hold: &Arc<Hold>| matches!(hold.kind, HoldKind::PowerOff | HoldKind::Panic);
        self.shutdown.is_some() || self.holds.iter().any(is_off)
    }

    /// The same, but not for one that has yet to obey a shutdown, and so still has its memory.
    pub fn is_powered_off(&self) -> bool {
        self.is_off() && self.shutdown.is_none_or(|it| !it.is_pending())
    }

    fn lasting(&self) -> (&[Arc<Hold>], Option<Epoch>, Option<Shutdown>) {
        (&self.holds, self.suspended_at, self.shutdown)
    }

    /// Those of its holds, leases, suspension and shutdown.
    pub fn stamps(&self) -> Vec<Epoch> {
        let holds = self.holds.iter().chain(&self.leases).map(|hold| hold.epoch);
        holds.chain(self.suspended_at).chain(self.shutdown.map(|it| it.epoch)).collect()
    }

    /// Whether the two agree in their lasting stops and drastic requests.
    pub fn is_like(&self, other: &Self) -> bool {
        self.lasting() == other.lasting()
            && self.served.latest_drastic() == other.served.latest_drastic()
    }

    /// Whether the two differ at most in when they were read.
    pub fn is_same_as(&self, other: &Self) -> bool {
        self.is_like(other)
            && (&self.leases, &self.served) == (&other.leases, &other.served)
            && self.clock_offset_s == other.clock_offset_s
    }

    /// Drops each stop that `other` lacks, or has for a shorter time. Returns whether there was one.
    pub fn keep_only_those_of(&mut self, other: &Self) -> bool {
        let count = |it: &Self| {
            it.holds.len()
                + it.leases.len()
                + it.suspended_at.iter().len()
                + it.shutdown.iter().len()
        };
        let end = |hold: &Hold| hold.until.unwrap_or(Duration::MAX);
        let stands = |hold: &Arc<Hold>| {
            let mut theirs = other.holds.iter().chain(&other.leases);
            theirs.any(|it| it.epoch == hold.epoch && end(it) >= end(hold))
        };
        let before = count(self);
        self.holds.retain(stands);
        self.leases.retain(stands);
        self.suspended_at.take_if(|stamp| other.suspended_at != Some(*stamp));
        self.shutdown.take_if(|own| other.shutdown.is_none_or(|it| it.epoch != own.epoch));
        count(self) < before
    }

    /// Catches up with a start or a reboot that was answered with this stamp, and that no copy has.
    pub fn follow_boot(&mut self, stamp: Epoch, is_reboot: bool) {
        if stamp > self.epoch {
            if is_reboot || self.is_powered_off() {
                self.holds.retain(|hold| !hold.kind.is_halt());
                self.reboot = Some(stamp);
            }
            self.shutdown = None;
        }
    }

    /// Whether a request with this id and command can end or shorten one of them.
    pub fn may_be_ended_by(&self, request_id: &str, command: &Command) -> bool {
        let mut holds = self.holds.iter().chain(&self.leases);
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
    /// Whether it acts only on a hold, suspension or shutdown that it names.
    pub fn names_a_stop(&self) -> bool {
        !matches!(self, Self::Pause { .. } | Self::Suspend | Self::Reboot | Self::Snapshot { .. })
            && !matches!(self, Self::Shutdown { .. } | Self::Start { after: None })
    }

    /// Whether it only ends what it names, so that it may be sent any number of times.
    pub fn ends_a_stop(&self) -> bool {
        self.names_a_stop() && !matches!(self, Self::Renew { .. })
    }

    /// Whether a repeat would do so much harm that its id is copied before it is answered.
    pub fn is_drastic(&self) -> bool {
        matches!(self, Self::Suspend | Self::Reboot | Self::Shutdown { .. } | Self::Start { .. })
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
            .shutdown
            .filter(|it| it.is_pending() || self.run_state() == RunState::Stopped)
            .filter(|_| !self.is_restarting())
            .map(|it| Shutdown { is_pressed: false, may_obey_until: None, ..it });
        let is_lease = |hold: &&Arc<Hold>| hold.kind == HoldKind::Pause && !hold.is_lasting();
        let leases = Vec::from_iter(self.holds.iter().filter(is_lease).cloned());
        let has_times = !leases.is_empty() || !self.served.is_empty();
        Stops {
            epoch: self.epoch,
            clock: if has_times { self.clock } else { Duration::ZERO },
            leases,
            served: self.served.clone(),
            clock_offset_s: self.clock_offset_s,
            holds,
            shutdown,
            suspended_at: self.suspended_at,
            reboot: self.hold_of(HoldKind::Reboot).map(|hold| hold.epoch),
            ..Stops::default()
        }
    }
}
