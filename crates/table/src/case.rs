//! One cell of the table.

use std::fmt;

use serde::Serialize;
use stillpoint_api::{GuestState, Limit, NewGuest, Rate, Size, Span, Workload, word};
use stillpoint_lab::{FaultKind, LabConfig, LedgerKind, Step};

pub const SOURCE: &str = "host-0";
pub const DESTINATION: &str = "host-1";

pub const STEPS: [Step; 5] =
    [Step::Copying, Step::FinalPause, Step::Sealed, Step::Verified, Step::Committed];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    Source,
    Destination,
    /// The one that the source last called; from the seal on, the destination.
    Controller,
    /// etcd's leader, or the controller that embeds it.
    Ledger,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum RunState {
    /// Left alone, so that no caller's hold hides a stall.
    Running,
    Paused,
    Suspended,
    /// Running, while it reboots itself and callers pause it.
    Stormed,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Case {
    pub step: Step,
    pub node: Target,
    pub fault: FaultKind,
    pub state: RunState,
}

impl Case {
    /// Whether the fault comes before commit and leaves the source a working ledger, or stops the
    /// source from sealing and so from needing one. The guest may then stall for 2 s at most.
    pub fn has_stall_limit(&self, lab: &LabConfig) -> bool {
        let is_spared = match self.node {
            Target::Source => self.step < Step::Sealed && self.fault != FaultKind::Freeze,
            Target::Destination => true,
            Target::Controller => lab.controllers > 1 || self.step < Step::Sealed,
            Target::Ledger => lab.ledger == LedgerKind::Etcd || self.step < Step::Sealed,
        };
        is_spared && self.step != Step::Committed
    }
}

impl RunState {
    pub fn runs(self) -> bool {
        matches!(self, Self::Running | Self::Stormed)
    }

    pub fn guest(self, name: &str, host: &str) -> NewGuest {
        let reboots = Span(std::time::Duration::from_millis(100));
        NewGuest {
            host: Some(host.into()),
            state: Some(match self {
                Self::Running | Self::Stormed => GuestState::Running,
                Self::Paused => GuestState::Paused,
                Self::Suspended => GuestState::Suspended,
            }),
            workload: Workload {
                write_rate: Limit(Some(Rate(2 << 20))),
                reboot_every: Limit((self == Self::Stormed).then_some(reboots)),
                ..Workload::default()
            },
            ..NewGuest::new(name, 2, Size(8 << 20))
        }
    }
}

impl fmt::Display for Case {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { step, node, fault, state } = self;
        write!(f, "{}-{}-{}-{}", word(step), word(node), word(fault), word(state))
    }
}
