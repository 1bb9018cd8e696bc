//! The fleet's hosts as the planning crate sees them. They are kept from one plan to the next, and
//! only those that the view or the last plan has changed are copied again.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::Path;

use stillpoint_planning::{Disks, Fleet, Host, RACK, Standing};
use stillpoint_protocol::DiskReport;
use stillpoint_state::drains::changes::Bookmark;
use stillpoint_state::view::{HostEntry, View};
use tokio::time::Instant;

use super::fitness::Fitness;
use super::pace::Pace;

/// What is needed to bring a [`Fleet`] up to date.
#[derive(Default)]
pub struct Survey {
    bookmark: Bookmark,
    controllers: Vec<String>,
    /// The hosts whose links were taken to be slow. That ends with no change of the view.
    slow: Vec<String>,
    pub fitness: Fitness,
    digests: Vec<u64>,
    /// Of all hosts, as they were surveyed.
    pub digest: u64,
    /// How many hosts the last update copied.
    pub copied: usize,
}

pub fn index(fleet: &Fleet, name: &str) -> Option<usize> {
    fleet.hosts().binary_search_by(|host| host.name.as_str().cmp(name)).ok()
}

pub fn digest(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

/// Its bridges change while its daemon runs, and decide which VMs it takes.
fn digest_of((host, entry): (&Host, &HostEntry)) -> u64 {
    digest((host, entry.qemu().map(|offer| &offer.bridge_states)))
}

impl Survey {
    /// Leaves the fleet with the view's hosts, in the order of their names, and with no guests.
    pub fn update(&mut self, fleet: &mut Fleet, view: &View, pace: &Pace) {
        let now = Instant::now();
        if self.amend(fleet, view, pace, now).is_none() {
            self.controllers = view.members.keys().cloned().collect();
            self.fitness = Fitness::new(view.hosts.values());
            let hosts = Vec::from_iter(view.hosts.values().map(|it| describe(view, pace, it, now)));
            self.digests = hosts.iter().zip(view.hosts.values()).map(digest_of).collect();
            self.digest = self.digests.iter().fold(0, |all, one| all ^ one);
            self.copied = hosts.len();
            *fleet = Fleet::new(hosts, |_| None);
        }
        self.slow = pace.slow_hosts(now).cloned().collect();
        fleet.rate_uplinks(|rack| view.uplink(rack), |rack| pace.inflow_bytes_s(rack, now));
    }

    /// None if all must be copied: a host or a controller has come, or a host is in another rack.
    fn amend(&mut self, fleet: &mut Fleet, view: &View, pace: &Pace, now: Instant) -> Option<()> {
        let changed = view.progress.changes.since(&mut self.bookmark)?;
        view.members.keys().eq(&self.controllers).then_some(())?;
        let names = changed.iter().chain(&self.slow).chain(pace.slow_hosts(now));
        let mut stale = names.map(|name| index(fleet, name)).collect::<Option<BTreeSet<_>>>()?;
        stale.append(&mut fleet.forget_plans());
        self.copied = stale.len();
        for at in stale {
            let entry = &view.hosts[&fleet.hosts()[at].name];
            let mut host = describe(view, pace, entry, now);
            (host.labels.get(RACK) == fleet.hosts()[at].labels.get(RACK)).then_some(())?;
            let new = digest_of((&host, entry));
            self.digest ^= std::mem::replace(&mut self.digests[at], new) ^ new;
            self.fitness.relabel(at, entry, &mut host.labels)?;
            fleet.replace_host(at, host);
        }
        Some(())
    }
}

pub fn disks_in(copy: &DiskReport) -> Disks {
    let names = copy.paths.iter().map(|path| digest(Path::new(path))).collect();
    let folders = copy.paths.iter().flat_map(|path| Path::new(path).ancestors().skip(1));
    let folders = folders.filter(|it| it.file_name().is_some()).map(digest).collect();
    Disks { set: digest(copy.set), bytes: copy.data_bytes, names, folders }
}

fn describe(view: &View, pace: &Pace, host: &HostEntry, now: Instant) -> Host {
    let keeper = view.keeper_of(host);
    Host {
        name: host.name.clone(),
        labels: host.labels().clone(),
        standing: match (host.takes_guests(), host.is_waiting()) {
            (false, _) => Standing::Closed,
            (true, true) => Standing::Waiting,
            (true, false) => Standing::Open,
        },
        drain: host.drain().map(|id| id.0),
        memory_bytes: host.memory_bytes(),
        free_bytes: host.free_bytes(),
        free_disk_bytes: view.free_disk_bytes(host) as i64 - host.planned_disk_bytes as i64,
        disks: host.disk_copies().iter().map(disks_in).collect(),
        is_outdated: view.ignores_stops(&host.name),
        used_vcpus: (host.used_vcpus + host.reserved_vcpus + host.planned_vcpus).into(),
        free_vcpus: host.vcpus().map(|_| host.free_vcpus()),
        excess_bytes: (host.used_bytes + host.reserved_bytes + host.planned_bytes)
            .saturating_sub(host.memory_bytes()),
        excess_vcpus: (host.used_vcpus + host.reserved_vcpus + host.planned_vcpus)
            .saturating_sub(host.vcpus().unwrap_or(u32::MAX)),
        keeper: view.members.keys().position(|it| Some(it.as_str()) == keeper).unwrap_or(0),
        link_bytes_s: pace.link_bytes_s(host, now),
        slow_bytes_s: pace.slow_bytes_s(host, now),
        inbound_bytes: host.planned_bytes
            + host.planned_disk_bytes
            + if host.inbound > 0 { host.reserved_bytes - host.kept_bytes } else { 0 },
    }
}
