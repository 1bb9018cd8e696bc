//! Guests, their holds and their snapshots.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stillpoint_runstate::RunState;
use utoipa::ToSchema;

use crate::machine::read_shown;
use crate::{Doubts, Limit, MachineKind, Problem, Rate, Rules, Size, Span, Spread, Vm};

pub const VCPUS: std::ops::RangeInclusive<u16> = 1..=64;
pub const MEMORY_BYTES: std::ops::RangeInclusive<u64> = 1 << 20..=1 << 40;
/// Firmware alone needs some.
const LEAST_VM_BYTES: u64 = 16 << 20;

/// Names of guests and hosts appear in paths and certificates, so they are DNS labels.
pub fn check_name(what: &str, name: &str) -> Result<(), Problem> {
    let allowed = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'-' || byte == b'_';
    if !(1..=63).contains(&name.len()) || !name.bytes().all(allowed) || name.starts_with('-') {
        return Err(Problem::invalid(format!(
            "a {what}'s name is 1 to 63 letters, digits, '-' or '_', and does not start with '-'"
        )));
    }
    if name.len() == 32 && name.bytes().all(|byte| byte.is_ascii_hexdigit()) {
        return Err(Problem::invalid(format!("a {what}'s name must not look like an id")));
    }
    Ok(())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Content {
    /// Cannot be compressed.
    Random,
    /// Compresses about 2:1.
    Mixed,
}

/// What the stand-in's vCPUs do. The engine passes this on unread.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Workload {
    /// Seeds the guest's content. By default its id does.
    pub seed: Option<u64>,
    /// The share of pages that are not zero.
    pub fill: f64,
    pub content: Content,
    /// The share of pages that get written.
    pub working_set: f64,
    /// The Zipf exponent over the working set.
    pub skew: f64,
    /// How often other pages become the hot ones.
    pub drift: Option<Span>,
    /// Page writes a second times 4 KiB, or `max`.
    #[schema(value_type = String)]
    pub write_rate: Limit<Rate>,
    /// The bytes that one write changes, 8 to 4096.
    pub write_bytes: u16,
    /// The mean running time between the guest's own reboots, or `never`.
    #[schema(value_type = String)]
    pub reboot_every: Limit<Span>,
}

impl Default for Workload {
    fn default() -> Self {
        Self {
            seed: None,
            fill: 0.7,
            content: Content::Random,
            working_set: 0.1,
            skew: 1.0,
            drift: None,
            write_rate: Limit(Some(Rate(4 << 20))),
            write_bytes: 64,
            reboot_every: Limit(None),
        }
    }
}

impl Workload {
    pub fn check(&self) -> Result<(), Problem> {
        let at_least_1ms = |span: Option<Span>| span.is_none_or(|span| span.0.as_millis() >= 1);
        let rules = [
            ((0.0..=1.0).contains(&self.fill), "fill is a share from 0 to 1"),
            ((0.0..=1.0).contains(&self.working_set), "working_set is a share from 0 to 1"),
            ((0.0..=10.0).contains(&self.skew), "skew is from 0 to 10"),
            ((8..=4096).contains(&self.write_bytes), "write_bytes is from 8 to 4096"),
            (at_least_1ms(self.drift), "drift is at least 1ms"),
            (at_least_1ms(self.reboot_every.0), "reboot_every is at least 1ms"),
        ];
        rules.iter().find(|(kept, _)| !kept).map_or(Ok(()), |(_, rule)| Err(Problem::invalid(rule)))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NewGuest {
    pub name: String,
    /// The stand-in needs at least 2.
    pub vcpus: u16,
    pub memory: Size,
    #[serde(default, skip_serializing_if = "MachineKind::is_default")]
    pub machine: MachineKind,
    /// Defines a `qemu` machine, which has no workload.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub vm: Option<Vm>,
    /// How far ahead of UTC a VM's battery clock begins, in whole quarters of an hour.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub clock_offset_s: Option<i32>,
    pub host: Option<String>,
    /// `running` by default. A guest that starts `paused` has one hold, which never lapses.
    pub state: Option<GuestState>,
    pub request_id: Option<String>,
    // The rules are spelt out, since `flatten` would hide which key is wrong.
    /// For selecting guests.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub labels: BTreeMap<String, String>,
    /// Labels that its host must have.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub requires: BTreeMap<String, String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub spread: Option<Spread>,
    /// It is never moved, and blocks a drain by name.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub pinned: bool,
    /// No move of it gets a higher limit on its blackout.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_blackout: Option<Span>,
    /// The least share of its speed that a throttle leaves it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(minimum = 0, maximum = 1)]
    pub min_progress: Option<f64>,
    /// Whether it is started again once its process is known to be gone.
    #[serde(default, skip_serializing_if = "crate::Restart::is_never")]
    pub restart: crate::Restart,
    /// What a drain may do if live moves keep failing. By default the drain says.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub if_stuck: Option<crate::IfStuck>,
    /// What a rollout does with it while it is pinned.
    #[serde(default, skip_serializing_if = "crate::IfPinned::is_wait")]
    pub if_pinned: crate::IfPinned,
    /// How long before a drain moves it or shuts it down it is told so. At most an hour.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub notice: Option<Span>,
    /// Set by a restore: the snapshot on `host` that supplies memory and workload.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(ignore)]
    pub snapshot: Option<String>,
    /// Set by an import.
    #[serde(skip)]
    pub domain: Option<Box<crate::LiveDomain>>,
    #[serde(flatten)]
    pub workload: Workload,
    /// Catches misspelt keys, which `deny_unknown_fields` cannot do beside `flatten`.
    #[serde(flatten)]
    #[schema(ignore)]
    pub unknown: BTreeMap<String, serde_json::Value>,
}

impl NewGuest {
    /// A running guest with the default workload, on any host.
    pub fn new(name: impl Into<String>, vcpus: u16, memory: Size) -> Self {
        Self {
            name: name.into(),
            vcpus,
            memory,
            machine: MachineKind::Synthetic,
            vm: None,
            clock_offset_s: None,
            host: None,
            state: None,
            request_id: None,
            labels: BTreeMap::new(),
            requires: BTreeMap::new(),
            spread: None,
            pinned: false,
            max_blackout: None,
            min_progress: None,
            restart: crate::Restart::Never,
            if_stuck: None,
            if_pinned: crate::IfPinned::Wait,
            notice: None,
            snapshot: None,
            domain: None,
            workload: Workload::default(),
            unknown: BTreeMap::new(),
        }
    }

    pub fn rules(&self) -> Rules {
        let Self { labels, requires, spread, pinned, max_blackout, min_progress, .. } =
            self.clone();
        Rules {
            labels,
            requires,
            spread,
            pinned,
            max_blackout,
            min_progress,
            restart: self.restart,
            if_stuck: self.if_stuck,
            if_pinned: self.if_pinned,
            notice: self.notice,
        }
    }

    pub fn check(&self) -> Result<(), Problem> {
        if let Some(key) = self.unknown.keys().next() {
            return Err(Problem::invalid(format!("unknown key {key:?}")));
        }
        check_name("guest", &self.name)?;
        let is_stand_in = self.machine == MachineKind::Synthetic;
        let (kind, least) = if is_stand_in { ("stand-in", 2) } else { ("VM", *VCPUS.start()) };
        if !(least..=*VCPUS.end()).contains(&self.vcpus) {
            let vcpus = self.vcpus;
            return Err(Problem::invalid(format!("a {kind} has {least} to 64 vCPUs, not {vcpus}")));
        }
        if !MEMORY_BYTES.contains(&self.memory.0) || !self.memory.0.is_multiple_of(4096) {
            return Err(Problem::invalid(format!(
                "memory is a multiple of 4KiB from 1MiB to 1TiB, not {}",
                self.memory
            )));
        }
        let is_stopped = self.state == Some(GuestState::Stopped);
        if self.state == Some(GuestState::Lost) || is_stopped && self.vm.is_none() {
            return Err(Problem::invalid(
                "state is running, paused or suspended, or for a VM stopped",
            ));
        }
        self.rules().check()?;
        self.check_machine()
    }

    fn check_machine(&self) -> Result<(), Problem> {
        let is_no_zone = |offset_s: i32| offset_s % 900 != 0 || offset_s.unsigned_abs() > 14 * 3600;
        let cause = match (self.machine, &self.vm) {
            (MachineKind::Synthetic, _) if self.clock_offset_s.is_some() => {
                "only a VM has a battery clock"
            }
            _ if self.clock_offset_s.is_some_and(is_no_zone) => {
                "clock_offset_s is a multiple of 900, from -50400 to 50400"
            }
            (MachineKind::Synthetic, None) => return self.workload.check(),
            (MachineKind::Synthetic, Some(_)) => "a VM's definition needs the machine qemu",
            _ if self.workload != Workload::default() => "only the stand-in has a workload",
            _ if self.memory.0 < LEAST_VM_BYTES || !self.memory.0.is_multiple_of(1 << 20) => {
                "a VM's memory is a multiple of 1MiB, and at least 16MiB"
            }
            (MachineKind::Qemu, vm) => {
                let vm = vm.clone().unwrap_or_default();
                return vm.check().and_then(|()| vm.check_vcpus(self.vcpus));
            }
        };
        Err(Problem::invalid(cause))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum GuestState {
    Running,
    Paused,
    Suspended,
    /// It is off, or has panicked. A VM then has no QEMU. A start or a reboot boots it.
    Stopped,
    /// Its process is known to be gone.
    Lost,
}

impl From<RunState> for GuestState {
    fn from(state: RunState) -> Self {
        match state {
            RunState::Running => Self::Running,
            RunState::Paused => Self::Paused,
            RunState::Suspended => Self::Suspended,
            RunState::Stopped => Self::Stopped,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Guest {
    pub id: String,
    pub name: String,
    pub host: String,
    /// Null for a lost guest.
    pub pid: Option<u32>,
    pub vcpus: u16,
    pub memory_bytes: u64,
    #[serde(default)]
    pub machine: MachineKind,
    /// A real VM's definition, with all that was left open filled in.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "read_shown")]
    pub vm: Option<Vm>,
    pub state: GuestState,
    /// Whether the vCPUs may step now.
    pub executing: bool,
    pub epoch: u64,
    pub holds: Vec<Hold>,
    pub suspended_at: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shutdown: Option<PendingShutdown>,
    /// A count for each vCPU, never reset. A real VM has one: the milliseconds that it has run.
    pub steps: Vec<u64>,
    pub reboots: u64,
    /// How many times it has moved.
    pub moves: u64,
    /// Of Stillpoint, in its process: a version and an id, such as `0.3.0+1f2e3d4c`. Null for a lost guest.
    #[serde(default)]
    pub build: Option<String>,
    /// That is not its host's build, or its QEMU's file has been replaced. A move gives it the destination's.
    #[serde(default)]
    pub outdated: bool,
    /// For a lost guest, the snapshot of its last copy, from which it can be recovered.
    #[serde(default)]
    pub rescued: Option<String>,
    #[serde(flatten)]
    pub rules: Rules,
    /// A rule that it breaks where it is now, because rules or labels have changed since it got
    /// there. Only a controller can tell.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub broken_rule: Option<String>,
    /// It stays through its host's patch, and cannot be started until that host's turn has ended.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub locked: bool,
    #[serde(flatten)]
    pub doubts: Doubts,
}

/// A shutdown that the guest has yet to obey.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PendingShutdown {
    pub epoch: u64,
    /// The guest boots again if it powers off, since a move ordered this or a start called it off.
    pub starts_again: bool,
    /// Its power is cut when the time is up. Otherwise the shutdown is given up then.
    pub force: bool,
    pub left_s: f64,
}

/// A guest as the ledger knows it. Listing asks no host.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct GuestSummary {
    pub id: String,
    pub name: String,
    pub host: String,
    pub vcpus: u16,
    pub memory_bytes: u64,
    #[serde(default)]
    pub machine: MachineKind,
    /// A real VM's definition.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "read_shown")]
    pub vm: Option<Box<Vm>>,
    pub lost: bool,
    /// For a lost guest, the snapshot of its last copy.
    #[serde(default)]
    pub rescued: Option<String>,
    /// The migration that is under way, if any.
    pub migration: Option<String>,
    #[serde(flatten)]
    pub rules: Rules,
    /// A rule that it breaks where it is now.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub broken_rule: Option<String>,
    #[serde(flatten)]
    pub doubts: Doubts,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Hold {
    pub epoch: u64,
    pub holder: String,
    /// The name of the token that took it.
    pub owner: Option<String>,
    /// `pause`, `snapshot`, `checksum`, `reboot` or `migration`; for a VM also `power_off`, `panic`
    /// or `disk_error`.
    #[schema(value_type = String)]
    pub kind: stillpoint_runstate::HoldKind,
    pub request_id: Option<String>,
    pub age_s: f64,
    /// Null if it does not lapse.
    pub ttl_left_s: Option<f64>,
}

/// One of a guest's latest changes of run state.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Event {
    pub epoch: u64,
    /// `held`, `released`, `lapsed`, `suspended`, `woken` or `arrived`.
    pub what: String,
    /// The stamp of the hold concerned. An arrival ends the migration's hold.
    pub hold: Option<u64>,
    /// The hold's kind. When a `reboot` is released, its reset has run.
    #[schema(value_type = Option<String>)]
    pub kind: Option<stillpoint_runstate::HoldKind>,
    pub holder: Option<String>,
    /// Where the guest was just afterwards.
    pub host: String,
    pub age_s: f64,
}

/// A checksum as 16 hex digits, since JSON's numbers lose the low bits.
pub fn checksum_text(checksum: u64) -> String {
    format!("{checksum:016x}")
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Checksums {
    /// Kept by the vCPUs.
    pub running: String,
    /// Recomputed from every page.
    pub memory: String,
    /// The hold under which both were read.
    pub epoch: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Snapshot {
    /// `HOST.GUEST_ID.EPOCH`.
    pub id: String,
    pub guest_id: String,
    pub guest: String,
    pub host: String,
    pub epoch: u64,
    pub checksum: String,
    pub vcpus: u16,
    pub memory_bytes: u64,
    /// The definition of the real VM that it is of.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "read_shown")]
    pub vm: Option<Box<Vm>>,
    pub file_bytes: u64,
    /// Where the file is on its host.
    pub path: String,
    /// It was saved when its guest was lost, and is no backup. Only an administrator can delete it.
    #[serde(default)]
    pub last_copy: bool,
}

pub fn snapshot_id(host: &str, guest_id: &str, epoch: u64) -> String {
    format!("{host}.{guest_id}.{epoch}")
}

/// The id of a snapshot's guest.
pub fn snapshot_guest(id: &str) -> Option<&str> {
    id.split('.').nth(1)
}

/// The host that keeps a snapshot's file.
pub fn snapshot_host(id: &str) -> Option<&str> {
    id.split_once('.').map(|(host, _)| host)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stand_ins_limit_is_not_given_as_every_guests() {
        let refusal = NewGuest::new("a", 1, Size(1 << 20)).check().unwrap_err();
        assert_eq!(refusal.detail, "a stand-in has 2 to 64 vCPUs, not 1");
    }
}
