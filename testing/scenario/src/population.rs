//! The guests that a scenario asks for, and what follows from them.

use std::time::Duration;

use rand::RngExt;
use stillpoint_api::{NewGuest, default_deadline};
use stillpoint_lab::{DataDisk, DiskKind, Needs, host_name};
use stillpoint_machine::PAGE_BYTES;

use crate::Scenario;
use crate::format::Group;
use crate::seed::{Purpose, stream};
use crate::venue::vms;

const QEMU: Needs = Needs { memory_bytes: 128 << 20, threads: 8, open_files: 0 };

pub fn guest_name(group: &str, host: usize, index: usize) -> String {
    format!("{group}-{host}-{index}")
}

pub struct Member {
    pub spec: NewGuest,
    pub group: String,
    pub host: usize,
    /// Whether it starts on a drained host.
    pub to_move: bool,
    pub disk: Option<DataDisk>,
    nonzero_bytes: u64,
}

impl Member {
    pub fn name(&self) -> &str {
        &self.spec.name
    }

    pub fn nonzero_bytes(&self) -> u64 {
        self.nonzero_bytes
    }
}

impl Group {
    fn local_bytes(&self) -> u64 {
        self.data_disk().filter(|it| it.kind != DiskKind::Shared).map_or(0, |it| it.data_bytes())
    }

    /// A VM's leaves out its kernel's, so that a floor stays a floor.
    fn nonzero_bytes(&self) -> u64 {
        let (pages, workload) = (self.memory.0 / PAGE_BYTES as u64, self.workload());
        match self.is_vm() {
            true => (vms::checked_mib(self.memory, &workload) << 20) + self.local_bytes(),
            false => (pages as f64 * workload.fill).round() as u64 * PAGE_BYTES as u64,
        }
    }
}

impl Scenario {
    /// Neighbours in the list are on different hosts, so that making them loads all hosts alike.
    pub(crate) fn population(&self) -> Vec<Member> {
        let mut seeds = stream(self.seed, Purpose::Contents);
        let mut members = Vec::new();
        for group in self.groups() {
            let (hosts, first) = (self.hosts_of(group), members.len());
            for index in 0..group.per_host {
                for &host in &hosts {
                    let mut spec = group.guest(host, index);
                    spec.workload.seed = Some(seeds.random()).filter(|_| !group.is_vm());
                    let to_move = self.is_drained(host) && !group.pinned;
                    members.push(Member {
                        spec,
                        group: group.name.clone(),
                        host,
                        to_move,
                        disk: group.data_disk(),
                        nonzero_bytes: group.nonzero_bytes(),
                    });
                }
            }
            self.form_spread_groups(group, &mut members[first..]);
        }
        members
    }

    pub(crate) fn drained_hosts(&self) -> Vec<String> {
        self.drained().map(host_name).collect()
    }

    pub(crate) fn longest_deadline(&self) -> Duration {
        let largest =
            self.groups().map(|group| group.memory.0 + group.local_bytes()).max().unwrap_or(0);
        self.drain().deadline.map_or(default_deadline(largest), |deadline| deadline.0)
    }

    /// Every guest once, and a second copy of those that can be moving at one time.
    pub(crate) fn needs(&self, members: &[Member]) -> Needs {
        // Zero pages are scattered, so huge pages back nearly all of a guest's memory.
        let of = |Member { spec, .. }: &Member| {
            let own = Needs::guest(spec.vcpus, spec.memory.0);
            if spec.vm.is_some() { own + QEMU } else { own }
        };
        let mut moving: Vec<Needs> = members.iter().filter(|it| it.to_move).map(of).collect();
        moving.sort_by_key(|needs| std::cmp::Reverse(needs.memory_bytes));
        // One more than is copied, since the next is prepared meanwhile.
        let at_once = self.drained().count() * (self.drain().per_host.unwrap_or(1) as usize + 1);
        let copies = members.iter().map(of).chain(moving.into_iter().take(at_once));
        copies.fold(Needs::default(), |sum, needs| sum + needs)
    }
}
