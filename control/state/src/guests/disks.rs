//! What the ledger knows of VMs' local disks, which is what their hosts last said.

use std::collections::BTreeMap;
use std::path::Path;

use stillpoint_api::{DiskState, Size, Vm};
use stillpoint_handoff::disks::{Lineage, Tenant};
use stillpoint_protocol::{
    DiskFacts, DiskReport, DiskSet, FilesAre, GuestFacts, HostFacts, LocalDisks,
};

use crate::records::{GuestRecord, Life};
use crate::view::{HostEntry, View};

pub const FORGOTTEN: &str = "every record of this VM is lost, and its last disks may be here; \
                             create it on them again, or remove their files";

fn set_of(guest: &GuestFacts) -> Option<DiskSet> {
    LocalDisks::set_of(&guest.machine)
}

/// Whether it has a base in its host's local folder, and no local disk whose note says where that is.
pub fn has_only_local_bases(guest: &GuestFacts) -> bool {
    set_of(guest).is_none()
        && guest.machine.as_ref().is_some_and(|it| it.contains(r#""backing":"#))
        && Vm::shown(&guest.machine).is_some_and(|vm| vm.local_bases().next().is_some())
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

    fn ticks(&self) -> impl Iterator<Item = Tenant> {
        let earlier = self.record.iter().flat_map(|record| &record.earlier_ticks);
        earlier
            .chain(self.local_folder().into_iter().flat_map(|it| it.ticks.iter().flatten()))
            .copied()
    }

    /// Of the VMs that are on it, or on their way.
    pub fn used_disk_bytes(&self) -> u64 {
        let used = self.disk_copies().iter().filter(|copy| copy.state == FilesAre::InUse);
        used.map(|copy| copy.data_bytes).sum()
    }
}

impl View {
    /// How far the guest is known to have got on its disks.
    pub fn tenant(&self, guest: &GuestRecord) -> Tenant {
        let seen = self.hosts.get(&guest.host).into_iter().flat_map(HostEntry::ticks);
        Tenant::new(guest.facts.id, guest.generation).at_least(seen)
    }

    /// What the host's record must keep, since all of its disks may have gone back in time.
    pub fn ticks_missing_from(&self, host: &str, facts: &HostFacts) -> Vec<Tenant> {
        if facts.disks.as_ref().is_some_and(|it| it.ticks.is_none()) {
            return Vec::new();
        }
        let told =
            facts.disks.iter().flat_map(|it| it.ticks.iter().flatten()).map(|it| (it.guest, *it));
        let (told, mut missing) = (BTreeMap::from_iter(told), BTreeMap::new());
        for seen in self.hosts.get(host).into_iter().flat_map(HostEntry::ticks) {
            let is_wanted = self
                .guests
                .get(&seen.guest)
                .is_some_and(|it| it.life != Life::Deleted && it.generation <= seen.generation);
            let now = Tenant { ticks: 0, ..seen }.at_least(told.get(&seen.guest).copied());
            if is_wanted && now.ticks < seen.ticks {
                let most = missing.entry((seen.guest, seen.generation)).or_insert(seen);
                *most = most.at_least([seen]);
            }
        }
        missing.into_values().collect()
    }

    /// Whether no known VM has the copy, and nothing shows that its VM was deleted either.
    pub fn has_forgotten_owner_of(&self, copy: &DiskReport) -> bool {
        let has_ended = |id| {
            self.used_names.may_contain_id(id) || self.has_grave(id) || self.was_deleted(id, 0)
        };
        self.owner_of_disks(copy.set).is_none()
            && copy.tenants.last_started().is_some_and(|id| !has_ended(id))
    }

    /// With all that hosts have said, since a ledger that has lost writes may lack an acceptance.
    pub fn lineage_of(&self, set: DiskSet) -> Lineage<String> {
        let recorded = self.owner_of_disks(set).and_then(|guest| guest.lineage.as_deref());
        let mut lineage = recorded.cloned().unwrap_or_default();
        let copies = self.hosts.values().filter_map(|host| host.disk_copy(set));
        copies.for_each(|copy| lineage.learn(copy.generation.line));
        self.lines_offered(set).for_each(|(host, line)| lineage.recall(host.clone(), line));
        lineage
    }

    /// The offers that hosts carry, each with the host that was to take it.
    pub fn lines_offered(&self, set: DiskSet) -> impl Iterator<Item = (&String, u64)> {
        self.hosts.values().flat_map(move |host| {
            let offers = host.intent.offered_lines.iter().filter(move |(it, _)| *it == set);
            offers.map(|(_, line)| (&host.name, *line))
        })
    }

    /// While a lost guest is being booted afresh, its successor.
    pub fn owner_of_disks(&self, set: DiskSet) -> Option<&GuestRecord> {
        let filed = self.cards.with_set(set).map(|id| &self.guests[&id].record);
        let owners = filed.filter(|it| it.life != Life::Deleted && set_of(&it.facts) == Some(set));
        owners.min_by_key(|guest| guest.life == Life::Lost)
    }

    /// Whether `new` was booted on the disks that `old` had. Their note outlives the ledger.
    pub fn has_taken_disks(&self, new: &GuestRecord, old: &GuestRecord) -> bool {
        let follows = |new: &GuestRecord, old: &GuestRecord| {
            let copy = set_of(&new.facts).and_then(|set| self.hosts.get(&new.host)?.disk_copy(set));
            copy.is_some_and(|DiskReport { tenants, .. }| {
                tenants.last().is_some_and(|last| last.guest == new.facts.id && last.ticks > 0)
                    && tenants.of(old.facts.id).is_some()
            })
        };
        follows(new, old) && !follows(old, new)
    }

    pub fn disk_bytes(&self, guest: &GuestRecord) -> u64 {
        self.disk_bytes_on(&guest.host, guest)
    }

    pub fn disk_bytes_on(&self, host: &str, guest: &GuestRecord) -> u64 {
        let copy = set_of(&guest.facts).and_then(|set| self.hosts.get(host)?.disk_copy(set));
        copy.map_or(0, |copy| copy.data_bytes)
    }

    /// Its memory, the data on its local disks, and the bases that a destination may lack.
    pub fn bytes_to_move(&self, guest: &GuestRecord) -> u64 {
        let copy = set_of(&guest.facts).and_then(|set| self.hosts.get(&guest.host)?.disk_copy(set));
        guest.facts.memory_bytes + copy.map_or(0, |it| it.data_bytes + it.base_bytes.unwrap_or(0))
    }

    /// What a forecast counts. A deadline must also do for a VM that is started meanwhile.
    pub fn bytes_to_expect(&self, guest: &GuestRecord) -> u64 {
        self.bytes_to_move(guest)
            - if self.is_stopped(guest) { guest.facts.memory_bytes } else { 0 }
    }

    /// As its host last said.
    pub fn is_stopped(&self, guest: &GuestRecord) -> bool {
        let record = self.hosts.get(&guest.host).and_then(|host| host.record.as_ref());
        record.is_some_and(|it| it.facts.stopped.contains(&guest.facts.id))
    }

    /// The memory of the host's guests that are stopped.
    pub fn stopped_bytes(&self, host: &HostEntry) -> u64 {
        let stopped = host.record.iter().flat_map(|record| &record.facts.stopped);
        let sizes = stopped.filter_map(|id| Some((self.guests.get(id)?.facts.memory_bytes, *id)));
        sizes.filter(|it| host.guests.contains(it)).map(|(bytes, _)| bytes).sum()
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

    /// A deleted VM's disk may have become a base. Gives its path, and the name of a clone.
    pub fn clone_on<'a>(&'a self, host: &str, copy: &'a DiskReport) -> Option<(&'a str, &'a str)> {
        let is_plain = matches!(copy.state, FilesAre::Whole | FilesAre::Damaged);
        let mut plain = copy.paths.iter().filter(|_| is_plain);
        plain.find_map(|path| Some((&**path, &*self.clone_of(host, path)?.facts.name)))
    }

    /// For operators. It looks at every host.
    pub fn listed_state_of_disks(&self, host: &str, copy: &DiskReport) -> DiskState {
        let (line, lineage) = (copy.generation.line, || self.lineage_of(copy.set));
        let is_away = |other: &String| other != host && !self.host_is(other, |it| it.is_up());
        match self.state_of_disks(host, copy) {
            DiskState::Current | DiskState::Outdated if line > 0 && lineage().is_contested() => {
                DiskState::InDoubt
            }
            DiskState::Orphaned if self.clone_on(host, copy).is_some() => DiskState::InUse,
            DiskState::Current if lineage().line() > line => DiskState::Outdated,
            DiskState::Current if self.awaited().next().is_some() => DiskState::InDoubt,
            DiskState::Current if lineage().awaited().any(is_away) => DiskState::InDoubt,
            state => state,
        }
    }

    pub fn state_of_disks(&self, host: &str, copy: &DiskReport) -> DiskState {
        let owner = self.owner_of_disks(copy.set);
        let others =
            owner.into_iter().flat_map(|it| self.last_hosts_of(it)).filter(|it| *it != host);
        let others = others.filter_map(|name| self.hosts.get(name)).filter(|it| !it.intent.retired);
        let known = owner.filter(|it| it.life != Life::Starting).map(|it| self.tenant(it));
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
            FilesAre::Incoming => DiskState::Partial,
            // Its note is unread.
            _ if copy.paths.is_empty() => DiskState::Damaged,
            // A VM that takes the file makes a note of its own.
            FilesAre::Whole if copy.guest == DiskReport::UPLOAD => DiskState::Orphaned,
            _ if self.has_forgotten_owner_of(copy) => DiskState::InDoubt,
            _ if owner.is_none() && self.has_all_answers() => DiskState::Orphaned,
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
    if host.has_unread_folder() {
        let name = &host.name;
        let reason =
            format!("{name} has not read its local folder, which may have a VM's only disks");
        return Some((String::new(), reason));
    }
    let reported = copies.iter().filter_map(|copy| {
        let owner = view.owner_of_disks(copy.set);
        let name = owner.map_or(&copy.guest, |guest| &guest.facts.name);
        Some((name, need_for(view, host, copy, owner)?))
    });
    let lost = host.lost.iter().map(|id| &view.guests[id].record);
    let expected =
        lost.filter_map(|it| Some((&it.facts.name, unaccounted(view, host, it, copies)?)));
    reported.chain(expected).next().map(|(guest, reason)| (guest.clone(), reason.into()))
}

/// Why a copy that the host has may be needed.
fn need_for(
    view: &View,
    host: &HostEntry,
    copy: &DiskReport,
    owner: Option<&GuestRecord>,
) -> Option<&'static str> {
    if owner.is_none() && view.has_all_answers() {
        return (view.state_of_disks(&host.name, copy) == DiskState::InDoubt).then_some(FORGOTTEN);
    }
    let life = owner.map(|guest| guest.life);
    let is_silent = |other: &HostEntry| !other.is_up() && !other.intent.retired;
    let may_be_gone = owner.is_some_and(|guest| match guest.life {
        Life::Lost => view.last_hosts_of(guest).any(|it| view.host_is(it, is_silent)),
        _ => view.host_is(&guest.host, |home| !home.is_up()),
    });
    match view.state_of_disks(&host.name, copy) {
        DiskState::Current => Some("this lost VM's only disks are here; recover it, or delete it"),
        DiskState::InUse if life != Some(Life::Lost) => None,
        DiskState::InUse | DiskState::InDoubt | DiskState::Damaged if life != Some(Life::Live) => {
            Some("this lost VM's latest disks may be here; recover it, or delete it")
        }
        DiskState::InDoubt | DiskState::Outdated if may_be_gone => Some(
            "this VM's later disks are on a silent host, so those here may be its last; bring \
             that host back, or retire it",
        ),
        _ => None,
    }
}

/// Why a lost guest's files may be on its host, although that reports none.
fn unaccounted(
    view: &View,
    host: &HostEntry,
    guest: &GuestRecord,
    copies: &[DiskReport],
) -> Option<&'static str> {
    if has_only_local_bases(&guest.facts) {
        return Some("this lost VM's base is here; recover it, or delete it");
    }
    let set = set_of(&guest.facts).filter(|set| copies.iter().all(|copy| copy.set != *set))?;
    let others = view.last_hosts_of(guest).filter(|name| *name != host.name);
    let others = others.filter_map(|name| view.hosts.get(name)).filter(|it| !it.intent.retired);
    let mut elsewhere = others.filter_map(|other| other.disk_copy(set));
    (!elsewhere.any(|copy| copy.is_fit_for(view.tenant(guest)))).then_some(
        "this lost VM's disks were last seen here; mount them and recover it, or delete it",
    )
}

/// What a VM's local disks ask of a host.
pub struct DiskDemand<'a> {
    view: &'a View,
    /// None if only its bases are local.
    disks: Option<LocalDisks>,
    /// None for a new VM.
    owner: Option<&'a GuestRecord>,
    /// By host, why other VMs' claims keep it out.
    barred: BTreeMap<String, String>,
}

impl<'a> DiskDemand<'a> {
    pub fn of(view: &'a View, guest: &GuestFacts) -> Option<Self> {
        let disks = LocalDisks::of(&guest.machine);
        (disks.is_some() || has_only_local_bases(guest)).then_some(())?;
        let owner = disks.as_ref().and_then(|disks| view.owner_of_disks(disks.set));
        let barred = view.local_rivals(&guest.name, &Vm::shown(&guest.machine)?, |_, _| true);
        Some(Self { view, disks, owner, barred })
    }

    /// The hosts that other VMs' claims close to it, whatever a plan moves. A plan follows the
    /// copies that hosts report, such as its `own`, and so sees for itself where two of those clash.
    pub fn lasting_bars(view: &View, guest: &GuestFacts, own: Option<&DiskReport>) -> Vec<String> {
        let is_reported = |host: &str, path: &str| {
            let has = |copy: &DiskReport| copy.paths.iter().any(|it| it == path);
            let others = view.hosts.get(host).map_or(&[][..], HostEntry::disk_copies);
            own.is_some_and(|own| has(own) && others.iter().any(|it| it.set != own.set && has(it)))
        };
        let is_local = set_of(guest).is_some() || has_only_local_bases(guest);
        let Some(vm) = is_local.then(|| Vm::shown(&guest.machine)).flatten() else {
            return Vec::new();
        };
        let rivals = view.local_rivals(&guest.name, &vm, |host, path| !is_reported(host, path));
        rivals.into_keys().collect()
    }

    /// Whether the VM is lost, and its disks keep this host from being called safe.
    pub fn ties_to(&self, host: &HostEntry) -> bool {
        self.owner.is_some_and(|it| it.life == Life::Lost && !host.intent.is_shut_to(it.facts.id))
            && self.disks.as_ref().is_some_and(|disks| host.disk_copy(disks.set).is_some())
    }

    /// It reads on from the host's name.
    pub fn obstacle(&self, host: &HostEntry) -> Option<String> {
        let Self { view, disks, owner, barred } = self;
        if let Some(cause) = barred.get(&host.name) {
            return Some(cause.clone());
        }
        let disks = disks.as_ref()?;
        let in_the_way =
            host.disk_copies().iter().filter(|it| it.set != disks.set).find_map(|other| {
                let is_shared = |path: &&String| {
                    disks.paths.iter().any(|own| Path::new(own) == Path::new(path))
                };
                let path = other.paths.iter().find(is_shared)?;
                let is_inherited = owner.is_none() && view.owner_of_disks(other.set).is_none();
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
