//! The scenario file.

use std::num::NonZero;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use serde::Deserialize;
use stillpoint_api::{
    Content, Firmware, GuestState, IfPinned, Limit, MAX_GROUP, MachineKind, NewGuest, Problem,
    RackChange, Rate, Size, Span, Workload, check_name,
};
use stillpoint_lab::{DiskKind, FaultKind, Network, Step, VM_KERNEL_BYTES, host_name};
use toml::Spanned;

use crate::population::guest_name;
use crate::sick::Sick;
use crate::venue::vms;

const MAX_FILE_BYTES: u64 = 1 << 20;
const MAX_HOSTS: usize = 100_000;
const MAX_GUESTS: usize = 1_000_000;
const MAX_CALLS_PER_SECOND: f64 = 100_000.0;

/// Larger guests get no snapshots from the storm.
pub const MAX_SNAPSHOT_BYTES: u64 = 256 << 20;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    #[serde(default)]
    pub seed: u64,
    fleet: Spanned<Fleet>,
    network: Option<Spanned<Network>>,
    drain: Spanned<Drain>,
    pub rollout: Option<Rolling>,
    guests: Vec<Spanned<Group>>,
    storm: Option<Spanned<Storm>>,
    #[serde(default)]
    faults: Vec<Spanned<Fault>>,
    #[serde(default)]
    sick: Vec<Spanned<Sick>>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fleet {
    pub hosts: usize,
    pub link: Limit<Rate>,
    pub host_memory: Size,
    pub racks: Option<NonZero<usize>>,
    #[serde(default)]
    pub shuffle_racks: bool,
    pub uplink: Option<Limit<Rate>>,
    pub fence: Option<stillpoint_lab::Fencing>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Drain {
    hosts: Option<usize>,
    racks: Option<usize>,
    pub deadline: Option<Span>,
    pub blackout_ceiling: Option<Span>,
    #[serde(default)]
    pub if_stuck: stillpoint_api::IfStuck,
    pub max_in_flight: Option<u32>,
    pub per_host: Option<u32>,
}

/// Makes the drained hosts take turns.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rolling {
    pub max_hosts_down: NonZero<u32>,
    pub patch_time: Span,
    pub max_failures: Option<u32>,
    pub patch_timeout: Option<Span>,
    /// So many hosts stay off after their patches.
    #[serde(default)]
    pub never_return: usize,
    #[serde(default)]
    pub replace_failed: bool,
    pub canary: Option<NonZero<u32>>,
    pub max_down_per_rack: Option<NonZero<u32>>,
    /// Each host is checked, and those of the first rack are refused for this long.
    pub veto_for: Option<Span>,
    /// So many patches fail, and their hosts are tried again.
    #[serde(default)]
    pub fail_once: usize,
}

/// Like guests. The workload's keys are spelt out, since `flatten` would hide where an error is.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    pub name: String,
    pub per_host: usize,
    #[serde(default)]
    pub on: On,
    /// It is on only one in so many of those hosts.
    pub one_in: Option<NonZero<usize>>,
    pub vcpus: u16,
    pub memory: Size,
    pub replicas: Option<usize>,
    #[serde(default)]
    pub machine: MachineKind,
    compare_memory: Option<bool>,
    pub(crate) firmware: Option<Firmware>,
    pub(crate) disk: Option<DiskKind>,
    pub(crate) disk_size: Option<Size>,
    pub(crate) disk_fill: Option<f64>,
    pub(crate) disk_write_rate: Option<Limit<Rate>>,
    state: Option<GuestState>,
    #[serde(default)]
    restart: stillpoint_api::Restart,
    if_stuck: Option<stillpoint_api::IfStuck>,
    /// A rollout may shut it down.
    #[serde(default)]
    pub pinned: bool,
    notice: Option<Span>,
    fill: Option<f64>,
    content: Option<Content>,
    working_set: Option<f64>,
    skew: Option<f64>,
    drift: Option<Span>,
    write_rate: Option<Limit<Rate>>,
    write_bytes: Option<u16>,
    reboot_every: Option<Limit<Span>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum On {
    #[default]
    Drained,
    All,
}

/// Calls a second, over all guests.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Storm {
    pub pause: f64,
    pub suspend: f64,
    pub snapshot: f64,
    pub late_resume: f64,
    pub hold_for: Span,
    pub skew: f64,
    /// Commands go straight to the hosts that the controllers have named.
    pub direct: bool,
}

impl Default for Storm {
    fn default() -> Self {
        let hold_for = Span(Duration::from_millis(10));
        Self {
            pause: 0.0,
            suspend: 0.0,
            snapshot: 0.0,
            late_resume: 0.0,
            hold_for,
            skew: 0.0,
            direct: false,
        }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at: Span,
    pub when: Option<Step>,
    pub kind: FaultKind,
    pub target: Target,
    pub duration: Limit<Span>,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(from = "String")]
pub enum Target {
    Source,
    Destination,
    Controller,
    Ledger,
    Node(String),
}

impl From<String> for Target {
    fn from(text: String) -> Self {
        match text.as_str() {
            "source" => Self::Source,
            "destination" => Self::Destination,
            "controller" => Self::Controller,
            "ledger" => Self::Ledger,
            _ => Self::Node(text),
        }
    }
}

/// What is wrong, and in which bytes of the file.
type Flaw = (Option<Range<usize>>, String);

fn rule<T>(table: &Spanned<T>, kept: bool, cause: impl std::fmt::Display) -> Result<(), Flaw> {
    if kept { Ok(()) } else { Err((Some(table.span()), cause.to_string())) }
}

impl Group {
    pub fn workload(&self) -> Workload {
        let default = Workload::default();
        Workload {
            seed: None,
            fill: self.fill.unwrap_or(default.fill),
            content: self.content.unwrap_or(default.content),
            working_set: self.working_set.unwrap_or(default.working_set),
            skew: self.skew.unwrap_or(default.skew),
            drift: self.drift,
            write_rate: self.write_rate.unwrap_or(default.write_rate),
            write_bytes: self.write_bytes.unwrap_or(default.write_bytes),
            reboot_every: self.reboot_every.unwrap_or(default.reboot_every),
        }
    }

    pub fn is_vm(&self) -> bool {
        self.machine == MachineKind::Qemu
    }

    fn check_machine(&self) -> Result<(), Problem> {
        let shapes_writes = self.working_set.or(self.skew).is_some()
            || self.drift.is_some()
            || self.write_bytes.is_some();
        let cause = match self.machine {
            MachineKind::Synthetic if self.compare_memory.is_some() => "compare_memory is for VMs",
            MachineKind::Qemu if shapes_writes => {
                "a VM has no working_set, skew, drift or write_bytes"
            }
            MachineKind::Qemu if self.memory.0 <= VM_KERNEL_BYTES => "a VM needs more than 112MiB",
            _ => return self.check_disk().and(self.workload().check()),
        };
        Err(Problem::invalid(cause))
    }

    /// The group's guest number `index` on a host.
    pub fn guest(&self, host: usize, index: usize) -> NewGuest {
        let (workload, compares) = (self.workload(), self.compare_memory.unwrap_or(true));
        let vm = self.is_vm().then(|| vms::sketch(self.memory, &workload, compares, self.firmware));
        NewGuest {
            host: Some(host_name(host)),
            state: self.state,
            restart: self.restart,
            if_stuck: self.if_stuck,
            pinned: self.pinned,
            if_pinned: if self.pinned { IfPinned::Shutdown } else { IfPinned::Wait },
            notice: self.notice,
            machine: self.machine,
            workload: if self.is_vm() { Workload::default() } else { workload },
            vm,
            ..NewGuest::new(guest_name(&self.name, host, index), self.vcpus, self.memory)
        }
    }
}

impl Scenario {
    pub fn load(path: &Path) -> Result<Self, Problem> {
        let refuse = |cause: &dyn std::fmt::Display| {
            Problem::invalid(format!("the scenario {}: {cause}", path.display()))
        };
        let mut text = String::new();
        std::fs::File::open(path)
            .map(|file| std::io::Read::take(file, MAX_FILE_BYTES + 1))
            .and_then(|mut file| std::io::Read::read_to_string(&mut file, &mut text))
            .map_err(|cause| refuse(&cause))?;
        if text.len() as u64 > MAX_FILE_BYTES {
            return Err(refuse(&format!("it is longer than {}", Size(MAX_FILE_BYTES))));
        }
        text.parse().map_err(|problem: Problem| refuse(&problem))
    }

    pub fn fleet(&self) -> &Fleet {
        self.fleet.as_ref()
    }

    pub fn network(&self) -> Option<&Network> {
        self.network.as_ref().map(AsRef::as_ref)
    }

    pub fn drain(&self) -> &Drain {
        self.drain.as_ref()
    }

    pub fn groups(&self) -> impl Iterator<Item = &Group> {
        self.guests.iter().map(AsRef::as_ref)
    }

    pub fn storm(&self) -> Storm {
        self.storm.as_ref().map(|storm| storm.as_ref().clone()).unwrap_or_default()
    }

    pub fn faults(&self) -> impl Iterator<Item = &Fault> {
        self.faults.iter().map(AsRef::as_ref)
    }

    pub(crate) fn sick(&self) -> impl Iterator<Item = &Sick> {
        self.sick.iter().map(AsRef::as_ref)
    }

    pub fn is_drained(&self, host: usize) -> bool {
        match (self.drain().racks, self.fleet().racks) {
            (Some(drained), Some(racks)) => host % racks < drained,
            _ => Some(host) < self.drain().hosts,
        }
    }

    pub fn drained(&self) -> impl Iterator<Item = usize> {
        (0..self.fleet().hosts).filter(|host| self.is_drained(*host))
    }

    /// The hosts that have this group.
    pub fn hosts_of(&self, group: &Group) -> Vec<usize> {
        let hosts =
            (0..self.fleet().hosts).filter(|it| group.on == On::All || self.is_drained(*it));
        hosts.step_by(group.one_in.map_or(1, NonZero::get)).collect()
    }

    fn check(&self) -> Result<(), Flaw> {
        self.check_hosts()?;
        self.check_guests()?;
        self.check_storm()?;
        self.check_sick()?;
        self.faults.iter().try_for_each(|fault| self.check_fault(fault))
    }

    fn check_hosts(&self) -> Result<(), Flaw> {
        let (fleet, drain) = (self.fleet(), self.drain());
        let size = format!("fleet.hosts is from 2 to {MAX_HOSTS}, not {}", fleet.hosts);
        rule(&self.fleet, (2..=MAX_HOSTS).contains(&fleet.hosts), size)?;
        rule(&self.fleet, fleet.link != Limit(Some(Rate(0))), "fleet.link must be above zero")?;
        let racks = fleet.racks.map(NonZero::get);
        rule(&self.fleet, racks <= Some(fleet.hosts), "fleet.racks is at most fleet.hosts")?;
        let needs_racks = fleet.uplink.is_some() || fleet.shuffle_racks;
        let cause = "fleet.uplink and fleet.shuffle_racks need fleet.racks";
        rule(&self.fleet, racks.is_some() || !needs_racks, cause)?;
        let cause = "fleet.shuffle_racks needs drain.hosts";
        rule(&self.fleet, !fleet.shuffle_racks || drain.racks.is_none(), cause)?;
        let told = RackChange { uplink: fleet.uplink, request_id: None }.check("r0");
        told.map_err(|problem| (Some(self.fleet.span()), format!("fleet.{problem}")))?;
        if let Some(table) = &self.network {
            let checked = table.as_ref().check(racks.is_some());
            checked.map_err(|problem| (Some(table.span()), problem.detail))?;
        }
        let (key, drained, all) = match (drain.hosts, drain.racks, racks) {
            (Some(drained), None, _) => ("hosts", drained, fleet.hosts),
            (None, Some(drained), Some(racks)) => ("racks", drained, racks),
            (None, Some(_), None) => {
                return rule(&self.drain, false, "drain.racks needs fleet.racks");
            }
            _ => return rule(&self.drain, false, "give either drain.hosts or drain.racks"),
        };
        let (most, why) = match self.rollout {
            Some(_) => (all, ""),
            None => (all - 1, ", so that a host is left to take the guests"),
        };
        let share = format!("drain.{key} is from 1 to {most}{why}, not {drained}");
        rule(&self.drain, (1..=most).contains(&drained), share)?;
        if let Some(table) = &self.rollout {
            let excess = "rollout.never_return is at most the number of drained hosts";
            rule(&self.drain, table.never_return <= self.drained().count(), excess)?;
            let by_racks = table.max_down_per_rack.is_some() || table.veto_for.is_some();
            let cause = "rollout.max_down_per_rack and rollout.veto_for need fleet.racks";
            rule(&self.drain, racks.is_some() || !by_racks, cause)?;
            let failures = table.max_failures.unwrap_or(0) as usize;
            let allows = table.fail_once == 0 || failures >= table.fail_once + table.never_return;
            rule(&self.drain, allows, "rollout.fail_once needs a max_failures that allows it")?;
            let fits = table.canary <= Some(table.max_hosts_down);
            rule(&self.drain, fits, "rollout.canary is at most rollout.max_hosts_down")?;
        }
        let zero = drain.deadline == Some(Span(Duration::ZERO));
        rule(&self.drain, !zero, "drain.deadline must be above zero")?;
        rule(&self.drain, drain.max_in_flight != Some(0), "drain.max_in_flight is at least 1")?;
        rule(&self.drain, drain.per_host != Some(0), "drain.per_host is at least 1")
    }

    fn check_guests(&self) -> Result<(), Flaw> {
        let (mut count, mut bytes_per_host) = (0usize, 0u64);
        for (index, table) in self.guests.iter().enumerate() {
            let group = table.as_ref();
            let about = |cause: &dyn std::fmt::Display| format!("group {:?}: {cause}", group.name);
            let hosts = self.hosts_of(group);
            // The last guest has the longest name.
            check_name("group", &group.name)
                .and_then(|()| group.check_machine())
                .and_then(|()| group.guest(hosts[hosts.len() - 1], group.per_host).check())
                .map_err(|problem| (Some(table.span()), about(&problem)))?;
            let repeated = self.groups().take(index).any(|other| other.name == group.name);
            rule(table, !repeated, about(&"an earlier group has this name"))?;
            let places = self.fleet().racks.map_or(self.fleet().hosts, NonZero::get).min(MAX_GROUP);
            let range = format!("replicas is from 1 to {places}, since each needs its own place");
            let fits = group.replicas.is_none_or(|replicas| (1..=places).contains(&replicas));
            rule(table, fits, about(&range))?;
            count = count.saturating_add(group.per_host.saturating_mul(hosts.len()));
            let too_many = format!("a scenario has at most {MAX_GUESTS} guests");
            rule(table, count <= MAX_GUESTS, about(&too_many))?;
            bytes_per_host += group.memory.0 * group.per_host as u64;
            let too_large = format!(
                "a drained host's guests have {} with this group, but fleet.host_memory is {}",
                Size(bytes_per_host),
                self.fleet().host_memory
            );
            rule(table, bytes_per_host <= self.fleet().host_memory.0, about(&too_large))?;
        }
        if count == 0 { Err((None, "it has no guests".into())) } else { Ok(()) }
    }

    fn check_storm(&self) -> Result<(), Flaw> {
        let Some(table) = &self.storm else { return Ok(()) };
        let Storm { pause, suspend, snapshot, late_resume, skew, .. } = *table.as_ref();
        let rates = [pause, suspend, snapshot, late_resume];
        for (key, rate) in ["pause", "suspend", "snapshot", "late_resume"].into_iter().zip(rates) {
            let range = format!("storm.{key} is from 0 to {MAX_CALLS_PER_SECOND}, not {rate}");
            rule(table, (0.0..=MAX_CALLS_PER_SECOND).contains(&rate), range)?;
        }
        rule(
            table,
            (0.0..=10.0).contains(&skew),
            format!("storm.skew is from 0 to 10, not {skew}"),
        )?;
        let nothing_to_repeat = "storm.late_resume repeats used resumes and wakes, so it needs \
                                 storm.pause or storm.suspend";
        rule(table, late_resume == 0.0 || pause + suspend > 0.0, nothing_to_repeat)?;
        let mut stand_ins = self.groups().filter(|it| !it.is_vm());
        let small = stand_ins.any(|it| it.per_host > 0 && it.memory.0 <= MAX_SNAPSHOT_BYTES);
        let cause = format!(
            "storm.snapshot needs a guest of at most {}, and no VM will do",
            Size(MAX_SNAPSHOT_BYTES)
        );
        rule(table, snapshot == 0.0 || small, cause)
    }

    fn check_sick(&self) -> Result<(), Flaw> {
        let mut sources = self.drained().count();
        let mut others = self.fleet().hosts - sources;
        for table in &self.sick {
            let sick = table.as_ref();
            sick.flaw().map_or(Ok(()), |cause| rule(table, false, cause))?;
            rule(table, self.rollout.is_none(), "sick hosts need a drain, and no rollout")?;
            let cause = format!("only {sources} sources and {others} destinations are left for it");
            rule(table, sick.sources <= sources && sick.destinations <= others, cause)?;
            (sources, others) = (sources - sick.sources, others - sick.destinations);
        }
        Ok(())
    }

    /// Controllers and ledger members are checked once the lab says how many it has.
    fn check_fault(&self, table: &Spanned<Fault>) -> Result<(), Flaw> {
        let Fault { kind, target, .. } = table.as_ref();
        let is_an_end = matches!(target, Target::Source | Target::Destination);
        let is_host = is_an_end || matches!(target, Target::Node(it) if it.starts_with("host-"));
        rule(
            table,
            is_host || !kind.needs_host(),
            "this kind of fault needs a host as its target",
        )?;
        let cause = "cut_path needs the target source or destination";
        rule(table, is_an_end || *kind != FaultKind::CutPath, cause)?;
        let has_racks = self.fleet().racks.is_some();
        rule(table, has_racks || *kind != FaultKind::CutRack, "cut_rack needs fleet.racks")?;
        let Target::Node(name) = target else { return Ok(()) };
        let number = |prefix| name.strip_prefix(prefix)?.parse::<usize>().ok();
        let known = number("host-").is_some_and(|host| host < self.fleet().hosts)
            || number("controller-").or(number("ledger-")).is_some();
        let cause = format!(
            "the target {name:?} is none of source, destination, controller, ledger, host-0 to {}, \
             controller-N and ledger-N",
            host_name(self.fleet().hosts - 1)
        );
        rule(table, known, cause)
    }
}

impl std::str::FromStr for Scenario {
    type Err = Problem;

    fn from_str(text: &str) -> Result<Self, Problem> {
        toml::from_str::<Self>(text)
            .map_err(|error| (error.span(), error.message().to_owned()))
            .and_then(|scenario| scenario.check().map(|()| scenario))
            .map_err(|flaw| Problem::invalid(describe(text, flaw)))
    }
}

/// Quotes the line, since a cause seldom names its key.
fn describe(text: &str, (span, cause): Flaw) -> String {
    let place = span.filter(|span| span.end > 0).and_then(|span| {
        let index = text.get(..span.start)?.matches('\n').count();
        let line: String = text.lines().nth(index).unwrap_or("").trim().chars().take(80).collect();
        Some(format!("line {} ({line}): ", index + 1))
    });
    (place.unwrap_or_default() + &cause).replace(char::is_control, "\u{fffd}")
}
