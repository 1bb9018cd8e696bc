//! One cell of the table.

use std::fmt;

use serde::{Deserialize, Serialize};
use stillpoint_api::{
    GuestState, Limit, MachineKind, NewGuest, Rate, Size, Span, Workload, variant, word,
};
use stillpoint_lab::{DiskKind, FaultKind, FolderFault, Step};

pub const SOURCE: &str = "host-0";
pub const DESTINATION: &str = "host-1";
pub const MOVER: &str = "mover";

pub const STEPS: [Step; 6] =
    [Step::Copying, Step::FinalPause, Step::Sealed, Step::Verified, Step::Given, Step::Committed];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
#[value(rename_all = "snake_case")]
pub enum Target {
    Source,
    Destination,
    /// The one that the source last called.
    Controller,
    /// etcd's leader, or the controller that embeds the ledger.
    Ledger,
    /// All of etcd's members.
    WholeLedger,
}

/// The lab's kinds of fault, and those that take several moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// The machine loses power for good, and is retired.
    Retire,
    /// The host is half a second late at its step.
    Delay,
    /// The node restarts with its disk as it was when the move began.
    RollBack,
    /// The node goes on, but its syncs keep nothing. At the end it loses all that it wrote meanwhile.
    FakeSyncs,
    #[serde(untagged)]
    Lab(FaultKind),
    #[serde(untagged)]
    Folder(FolderFault),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Fault {
    pub node: Target,
    #[serde(rename = "fault")]
    pub kind: Kind,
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

/// One fault, or two that land together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Row {
    #[serde(flatten)]
    pub first: Fault,
    pub with: Option<Fault>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Case {
    pub step: Step,
    #[serde(flatten)]
    pub row: Row,
    pub state: RunState,
    /// Of the guest that moves.
    pub machine: MachineKind,
    /// A VM's second disk, which it writes and checks.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub disk: Option<DiskKind>,
}

impl Target {
    pub fn is_host(self) -> bool {
        matches!(self, Self::Source | Self::Destination)
    }

    /// The host that waits at this step.
    pub fn waiting_at(step: Step) -> Self {
        match step {
            Step::Verified | Step::Committed => Self::Destination,
            _ => Self::Source,
        }
    }
}

impl Kind {
    pub fn parse(text: &str) -> Result<Self, String> {
        variant(text).map_err(|_| {
            let lab =
                <FaultKind as clap::ValueEnum>::value_variants().iter().map(|it| Self::Lab(*it));
            let own = [Self::Retire, Self::Delay, Self::RollBack, Self::FakeSyncs];
            let all: Vec<_> = lab
                .chain(own)
                .chain(FolderFault::ALL.map(Self::Folder))
                .map(|kind| word(&kind))
                .collect();
            format!("the faults are {}", all.join(", "))
        })
    }

    pub fn cuts_power(self) -> bool {
        self == Self::Retire || matches!(self, Self::Lab(kind) if kind.cuts_power())
    }

    /// Whether a ledger loses writes that it had acknowledged.
    pub fn forgets(self) -> bool {
        use FaultKind::{Reimage, Wipe};
        matches!(self, Self::RollBack | Self::FakeSyncs | Self::Lab(Wipe | Reimage))
    }
}

impl Fault {
    /// `NODE:FAULT`
    pub fn parse(text: &str) -> Result<Self, String> {
        let (node, kind) = text.split_once(':').ok_or("write NODE:FAULT, such as ledger:wipe")?;
        Ok(Self { node: variant(node).map_err(|it| it.to_string())?, kind: Kind::parse(kind)? })
    }

    pub fn makes_sense_at(self, step: Step) -> bool {
        match self.kind {
            Kind::Delay => self.node == Target::waiting_at(step),
            Kind::Retire | Kind::Lab(FaultKind::CutPath) => self.node.is_host(),
            Kind::Folder(_) => self.node == Target::Destination,
            Kind::RollBack | Kind::FakeSyncs => !self.node.is_host(),
            Kind::Lab(kind) => self.node.is_host() || !kind.needs_host(),
        }
    }
}

impl Row {
    pub fn faults(self) -> impl Iterator<Item = Fault> + Clone {
        [self.first].into_iter().chain(self.with)
    }

    pub fn has(self, kind: Kind) -> bool {
        self.faults().any(|fault| fault.kind == kind)
    }

    pub fn kinds_on(self, node: Target) -> impl Iterator<Item = Kind> {
        self.faults().filter(move |fault| fault.node == node).map(|fault| fault.kind)
    }

    pub fn cuts_power_of(self, host: Target) -> bool {
        self.kinds_on(host).any(Kind::cuts_power)
    }

    pub fn ends_copy_on(self, host: Target) -> bool {
        self.cuts_power_of(host)
            || self.kinds_on(host).any(|it| it == Kind::Lab(FaultKind::KillGuest))
    }
}

impl Case {
    pub fn spoils_a_folder(&self) -> bool {
        self.row.faults().any(|fault| matches!(fault.kind, Kind::Folder(_)))
    }

    pub fn has_local_disk(&self) -> bool {
        self.disk.is_some_and(|kind| kind != DiskKind::Shared)
    }

    /// The options that play it alone.
    pub fn options(&self) -> String {
        let Row { first, with } = self.row;
        let with = with.map(|it| format!(" --with {}:{}", word(&it.node), word(&it.kind)));
        let [step, node, fault, state] =
            [word(&self.step), word(&first.node), word(&first.kind), word(&self.state)];
        let machine = match (self.machine, self.disk) {
            (_, Some(disk)) => format!(" --disk {}", word(&disk)),
            (MachineKind::Qemu, None) => " --machine qemu".into(),
            _ => String::new(),
        };
        format!(
            "--step {step} --node {node} --fault {fault}{} --state {state}{machine}",
            with.unwrap_or_default()
        )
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

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let faults = self.faults().map(|it| format!("{}-{}", word(&it.node), word(&it.kind)));
        f.pad(&faults.collect::<Vec<_>>().join("+"))
    }
}

impl fmt::Display for Case {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{}", word(&self.step), self.row, word(&self.state))
    }
}
