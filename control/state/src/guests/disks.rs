//! What the ledger knows of VMs' local disks, which is what their hosts last said.

use std::path::Path;

use stillpoint_api::{DiskState, Size};
use stillpoint_handoff::disks::Tenant;
use stillpoint_protocol::{DiskFacts, DiskReport, DiskSet, FilesAre, GuestFacts, LocalDisks};

use crate::records::{GuestRecord, Life};
use crate::view::{HostEntry, View};

fn set_of(guest: &GuestFacts) -> Option<DiskSet> {
    LocalDisks::set_of(&guest.machine)
}

impl GuestRecord {
    pub fn tenant(&self) -> Tenant {
        Tenant { guest: self.facts.id, generation: self.generation }
    }
}

impl HostEntry {
    pub fn local_folder(&self) -> Option<&DiskFacts> {
        self.record.as_ref()?.facts.disks.as_deref()
    }

    pub fn has_unread_folder(&self) -> bool {
        let offer = self.record.as_ref().and_then(|record| record.facts.qemu.as_ref());
        self.local_folder().is_none() && offer.is_some_and(|offer| offer.local_folder.is_some())
    }

    pub fn disk_copies(&self) -> &[DiskReport] {
        self.local_folder().map_or(&[], |folder| &folder.copies)
    }

    pub fn disk_copy(&self, set: DiskSet) -> Option<&DiskReport> {
        self.local_folder()?.copy(set)
    }

    /// Of the VMs that are on it, or on their way.
    pub fn used_disk_bytes(&self) -> u64 {
        let used = self.disk_copies().iter().filter(|copy| copy.state == FilesAre::InUse);
        used.map(|copy| copy.data_bytes).sum()
    }
}

impl View {
    /// While a lost guest is being booted afresh, its successor.
    pub fn owner_of_disks(&self, set: DiskSet, name: &str) -> Option<&GuestRecord> {
        let named = self.guests_named(name).map(|guest| &guest.record);
        let owners = named.filter(|it| it.life != Life::Deleted && set_of(&it.facts) == Some(set));
        owners.min_by_key(|guest| guest.life == Life::Lost)
    }

    pub fn disk_bytes(&self, guest: &GuestRecord) -> u64 {
        self.disk_bytes_on(&guest.host, guest)
    }

    pub fn disk_bytes_on(&self, host: &str, guest: &GuestRecord) -> u64 {
        let copy = set_of(&guest.facts).and_then(|set| self.hosts.get(host)?.disk_copy(set));
        copy.map_or(0, |copy| copy.data_bytes)
    }

    /// Its memory, and the data on its local disks.
    pub fn bytes_to_move(&self, guest: &GuestRecord) -> u64 {
        guest.facts.memory_bytes + self.disk_bytes(guest)
    }

    /// Less what the moves need of which the host has yet to tell.
    pub fn free_disk_bytes(&self, host: &HostEntry) -> u64 {
        let Some(folder) = host.local_folder() else { return 0 };
        let untold = self.attempts_of(host).filter_map(|record| {
            let set = set_of(&record.attempt.guest).filter(|_| record.is_undecided())?;
            let is_told = folder.copy(set).is_some_and(|copy| copy.state == FilesAre::InUse);
            self.hosts.get(&record.ticket().from)?.disk_copy(set).filter(|_| !is_told)
        });
        folder.free_bytes.saturating_sub(untold.map(|copy| copy.data_bytes).sum())
    }

    /// The hosts on which the ledger has last seen the guest, or that it was moving between.
    pub fn last_hosts_of<'a>(&'a self, guest: &'a GuestRecord) -> impl Iterator<Item = &'a str> {
        let id = guest.facts.id;
        let last = self.losses.attempts(id).next_back().map(|id| &self.attempts[&id]);
        let moves = self.open_attempts(id).chain(last).map(|record| record.ticket());
        let ends = moves.flat_map(|ticket| [&*ticket.from, &*ticket.to]);
        [&*guest.host].into_iter().chain(guest.lost_with.as_deref()).chain(ends)
    }

    pub fn state_of_disks(&self, host: &str, copy: &DiskReport) -> DiskState {
        let owner = self.owner_of_disks(copy.set, &copy.guest);
        let others =
            owner.into_iter().flat_map(|it| self.last_hosts_of(it)).filter(|it| *it != host);
        let others = others.filter_map(|name| self.hosts.get(name)).filter(|it| !it.intent.retired);
        let known = owner.filter(|it| it.life != Life::Starting).map(GuestRecord::tenant);
        let is_fit = |copy: &DiskReport| {
            known.map_or(copy.state == FilesAre::Whole, |known| copy.is_fit_for(known))
        };
        let has_guest = |other: &HostEntry, copy: &DiskReport| {
            is_fit(copy) || owner.is_some_and(|it| it.life == Life::Live && it.host == other.name)
        };
        let others =
            others.filter_map(|it| it.disk_copy(copy.set).filter(|copy| has_guest(it, copy)));
        let newest = others.map(|other| other.generation).max();
        match copy.state {
            FilesAre::InUse => DiskState::InUse,
            _ if owner.is_none() && self.has_all_answers() => DiskState::Orphaned,
            FilesAre::Incoming => DiskState::Partial,
            FilesAre::Sealed if newest.is_some() => DiskState::Partial,
            FilesAre::Damaged => DiskState::Damaged,
            _ if newest > Some(copy.generation) => DiskState::Outdated,
            FilesAre::Whole if is_fit(copy) => DiskState::Current,
            FilesAre::Whole | FilesAre::Leaving | FilesAre::Sealed => DiskState::InDoubt,
        }
    }
}

/// A guest's name, and why its disks keep an empty host from being called safe: whoever reboots a
/// host may also reinstall it.
pub fn obstacle(view: &View, host: &HostEntry, copies: &[DiskReport]) -> Option<(String, String)> {
    let (is_unread, host) = (host.has_unread_folder(), &host.name);
    if is_unread {
        let reason =
            format!("{host} has not read its local folder, which may have a VM's only disks");
        return Some((String::new(), reason));
    }
    copies.iter().find_map(|copy| {
        let owner = view.owner_of_disks(copy.set, &copy.guest);
        let is_live = owner.is_some_and(|guest| guest.life == Life::Live);
        let reason = match view.state_of_disks(host, copy) {
            DiskState::Current => "this lost VM's only disks are here; recover it, or delete it",
            DiskState::InUse if owner.is_none_or(|guest| guest.life != Life::Lost) => return None,
            DiskState::InUse | DiskState::InDoubt | DiskState::Damaged if !is_live => {
                "this lost VM's latest disks may be here; recover it, or delete it"
            }
            _ => return None,
        };
        Some((copy.guest.clone(), reason.into()))
    })
}

/// What a VM's local disks ask of a host.
pub struct DiskDemand<'a> {
    view: &'a View,
    disks: LocalDisks,
    /// None for a new VM.
    owner: Option<&'a GuestRecord>,
}

impl<'a> DiskDemand<'a> {
    pub fn of(view: &'a View, guest: &GuestFacts) -> Option<Self> {
        let disks = LocalDisks::of(&guest.machine)?;
        Some(Self { view, owner: view.owner_of_disks(disks.set, &guest.name), disks })
    }

    /// Whether the VM is lost, and its disks keep this host from being called safe.
    pub fn ties_to(&self, host: &HostEntry) -> bool {
        self.owner.is_some_and(|guest| guest.life == Life::Lost)
            && host.disk_copy(self.disks.set).is_some()
            && !host.intent.cordons.iter().any(|cordon| cordon.found_safe)
    }

    /// It reads on from the host's name.
    pub fn obstacle(&self, host: &HostEntry) -> Option<String> {
        let Self { view, disks, owner } = self;
        let in_the_way =
            host.disk_copies().iter().filter(|it| it.set != disks.set).find_map(|other| {
                let is_shared = |path: &&String| {
                    disks.paths.iter().any(|own| Path::new(own) == Path::new(path))
                };
                let path = other.paths.iter().find(is_shared)?;
                let is_inherited =
                    owner.is_none() && view.owner_of_disks(other.set, &other.guest).is_none();
                (!is_inherited).then(|| format!("has {path} as a disk of {}", other.guest))
            });
        let moving = owner.filter(|guest| guest.life == Life::Live);
        let there = host.disk_copy(disks.set).map_or(0, |copy| copy.data_bytes);
        let needed = moving.map_or(0, |guest| view.disk_bytes(guest)).saturating_sub(there);
        let free = view.free_disk_bytes(host);
        in_the_way.or_else(|| {
            let (free, needed) = (needed > free).then_some((Size(free), Size(needed)))?;
            Some(format!("has {free} free in its local folder, and the VM's disks need {needed}"))
        })
    }
}
