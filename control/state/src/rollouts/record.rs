//! A rollout, as the ledger has it.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stillpoint_api::Blocker;
use stillpoint_handoff::GuestId;

use super::baseline::Baseline;
use crate::drains::record::DrainRecord;
use crate::records::{DrainId, Stamp};
use crate::request::Digests;

/// What a rollout's order has beyond a drain's.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rollout {
    pub max_hosts_down: u32,
    pub max_emptying: Option<u32>,
    pub max_failures: u32,
    /// These two need format 3.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub replace_failed: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub canary: Option<Canary>,
    /// These three need controllers of 0.6.0.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub max_down_per: BTreeMap<String, u32>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub checks: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub soak: Option<Soak>,
    pub patch_timeout: Duration,
    pub until_ms: Option<u64>,
    /// A hash of the window and the failures that its request allowed, which a resume can change.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_budget: Option<u64>,
    /// The same for its other limits, once a resume has changed any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_limits: Option<u64>,
    /// Why it hands out no host until it is resumed.
    pub stop: Option<Stop>,
    /// A halt takes the place of a pause in `stop`, and may end without a resume.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_paused: bool,
    /// Hashes of the last few pauses and resumes, so that a late repeat does not undo the next.
    pub requests: Vec<u64>,
    #[serde(default, skip_serializing_if = "Digests::is_empty")]
    pub digests: Digests,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stop {
    Paused,
    WindowEnded,
    TooManyFailures,
    CanariesFailed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Canary {
    pub hosts: u32,
    /// Each resume after they have all failed begins another trial.
    pub trial: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Soak {
    pub length: Duration,
    /// The canaries to which plans send guests first.
    pub idle: Vec<String>,
    /// Only for show. The controller that tends the rollout keeps the time.
    pub until_ms: Option<u64>,
    /// What has halted the rollout.
    pub trouble: Option<String>,
    pub is_over: bool,
    /// By canary. Only a resume after trouble takes them anew.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub watched: BTreeMap<String, Watch>,
}

/// How a canary stood when its soak first looked at it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Watch {
    /// Of its machine, and of its daemon.
    pub boots: [u64; 2],
    /// The guests that it had lost, with their generations if they were lost still.
    pub lost: BTreeMap<GuestId, Option<u64>>,
}

impl Rollout {
    /// Whether only canaries may be patched.
    pub fn awaits_soak(&self) -> bool {
        self.soak.as_ref().is_some_and(|soak| !soak.is_over)
    }

    pub fn soak_trouble(&self) -> Option<&String> {
        self.soak.as_ref()?.trouble.as_ref()
    }
}

/// A host's part in one rollout. A host that waits for its first turn has none.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Turn {
    pub rollout: DrainId,
    pub stage: Stage,
    pub emptying_ms: u64,
    pub patching_ms: Option<u64>,
    pub ended_ms: Option<u64>,
    /// A hash of the request that began its patch.
    pub claim: Option<u64>,
    /// Why it has failed or, while it is returning, what it lacks of its baseline. After a retry it
    /// stays until the next hand-out, for as long as the cordon of that failure does.
    pub failure: Option<String>,
    /// From its first hand-out until it is done, unless an operator has accepted what has changed. A
    /// canary that is to soak then gets a new one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub baseline: Option<Box<Baseline>>,
    /// It has failed because the host was fenced before its patch.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_fenced: bool,
    /// The trial in which it began, if no host had returned healthy by then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub trial: Option<u32>,
    /// While it is `Emptying`: why no guest moves yet.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub check: Option<Check>,
    /// While it is `Failed`, which is what 0.5.1 takes it for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub steered: Option<Steered>,
    #[serde(default, skip_serializing_if = "crate::drains::record::is_zero")]
    pub retries: u32,
    /// It leads to no patch while the rollout has checks. It began without one, or its check only lets
    /// the host give its domains.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unchecked: bool,
    /// A client has read the rollout since only guests that stay were left on the host.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_attended: bool,
    /// Hashes of the latest requests that it or an earlier try has served, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub requests: Vec<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Check {
    /// With its ticket.
    Awaited(Stamp),
    Refused(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Steered {
    /// It waits for another turn.
    Retry,
    Skip,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    Emptying,
    Patching,
    /// The runner has said ok, and the daemon has not answered since, or falls short of its baseline.
    Returning,
    Done,
    Failed,
}

/// Why waiting hosts get no turn, where every controller can report it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Obstacles {
    pub blockers: Vec<Blocker>,
    /// The hosts that are to be tried again, and wait after a setback.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub resting: Vec<String>,
    /// The hosts that have long been waiting for a runner.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unattended: Vec<String>,
    /// Whether a turn is vacant, and no host can take it.
    pub is_stuck: bool,
    /// How many hosts were down then. Once that has changed, the refusals may no longer hold.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stuck_with_down: Option<u32>,
}

impl Turn {
    pub fn new(rollout: DrainId, wall_ms: u64) -> Self {
        Self {
            rollout,
            stage: Stage::Emptying,
            emptying_ms: wall_ms,
            patching_ms: None,
            ended_ms: None,
            claim: None,
            failure: None,
            baseline: None,
            was_fenced: false,
            trial: None,
            check: None,
            steered: None,
            retries: 0,
            is_unchecked: false,
            is_attended: false,
            requests: Vec::new(),
        }
    }

    /// Whether it only says that the host was retired before it was handed out.
    pub fn is_retirement(&self) -> bool {
        self.stage == Stage::Done && self.ended_ms.is_none()
    }

    pub fn awaits_retry(&self) -> bool {
        self.steered == Some(Steered::Retry)
    }

    pub fn is_skipped(&self) -> bool {
        self.steered == Some(Steered::Skip)
    }

    /// Whether it has ended, or waits, with no failure that would keep the host cordoned.
    pub fn is_set_aside(&self) -> bool {
        self.steered.is_some() && self.failure.is_none()
    }

    /// Rises as it gets on. A hand-out outranks whatever was decided without knowing of it.
    pub fn progress(&self) -> (u32, u8) {
        let rank = match self.stage {
            Stage::Failed if self.awaits_retry() => 0,
            Stage::Emptying if self.check.is_some() => 1,
            Stage::Emptying => 2,
            Stage::Failed if self.is_set_aside() => 3,
            Stage::Patching => 4,
            Stage::Returning => 5,
            Stage::Failed => 6 + u8::from(self.is_skipped()),
            Stage::Done => 8,
        };
        (self.retries, rank)
    }

    pub fn is_handed_out(&self) -> bool {
        matches!(self.stage, Stage::Patching | Stage::Returning)
    }
}

impl DrainRecord {
    /// Whether it is a rollout that must start no move for now.
    pub fn is_stopped(&self) -> bool {
        self.rollout.as_ref().is_some_and(|rollout| rollout.stop.is_some())
    }
}
