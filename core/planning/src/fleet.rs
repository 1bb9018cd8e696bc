//! Hosts and guests as a plan sees them, with the indexes that keep a choice from walking the fleet.

use std::cell::OnceCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hash;
use std::ops::{Add, Sub};

use crate::backlog::Backlog;
use crate::links::ASSUMED_BYTES_S;
use crate::rules::{Breach, Labels, Needs, Offer, RACK, Spread, check};
use crate::turns::Quorum;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Standing {
    #[default]
    Open,
    /// It takes guests, but a rollout will empty it again.
    Waiting,
    Closed,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct Host {
    pub name: String,
    pub labels: Labels,
    pub standing: Standing,
    /// The drain that empties it, whose limits the moves of its guests must keep.
    pub drain: Option<u128>,
    pub memory_bytes: u64,
    pub free_bytes: u64,
    /// In its local folder. It is negative if more is planned than fits.
    pub free_disk_bytes: i64,
    /// What is in that folder. No plan counts on a guest's space or names before it has left.
    pub disks: Vec<Disks>,
    /// Its release cannot start a stopped guest, so newer hosts' guests come only if they must.
    pub is_outdated: bool,
    pub used_vcpus: i64,
    /// None is no limit.
    pub free_vcpus: Option<u32>,
    /// By how much it is over a limit. So much must leave before anything is free.
    pub excess_bytes: u64,
    pub excess_vcpus: u32,
    pub link_bytes_s: Option<u64>,
    /// The rate to expect of it, if it stalls or has been found slow.
    pub slow_bytes_s: Option<u64>,
    /// What is on its way to it, or planned to be.
    pub inbound_bytes: u64,
    /// The controller that it reports to. Two that record one move's end get in each other's way.
    pub keeper: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Mobility {
    #[default]
    Free,
    /// It has a move under way or planned, and room for it.
    Moving,
    Pinned,
    /// Its moves keep failing.
    Failing,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct Guest {
    pub id: u128,
    pub host: usize,
    pub bytes: u64,
    pub vcpus: u32,
    /// It keeps its room, but has no memory to send.
    pub is_stopped: bool,
    pub disks: Disks,
    /// Hosts on which another VM has a claim on one of its files.
    pub barred: BTreeSet<usize>,
    pub requires: Labels,
    /// Its group, and what that is spread by.
    pub spread: Option<(String, String)>,
    pub mobility: Mobility,
    /// Where a move that is under way or planned takes it.
    pub bound_for: Option<usize>,
    /// Hosts that it goes to only if no other will do.
    pub shuns: Vec<usize>,
    /// Hosts to which its source has been slow. It shuns those, and a little less their racks.
    pub suspects: Vec<usize>,
    /// Its moves keep failing, so it takes a last resort before a host that is shunned.
    pub is_desperate: bool,
}

/// A guest's local disks, or as much of them as a host has.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Disks {
    /// The same for all copies of them.
    pub set: u64,
    pub bytes: u64,
    /// A hash of each path.
    pub names: Vec<u64>,
    /// The same of each folder on those paths.
    pub folders: Vec<u64>,
}

impl Disks {
    fn clash_with(&self, other: &Self) -> bool {
        let meet = |ours: &[u64], theirs: &[u64]| ours.iter().any(|name| theirs.contains(name));
        self.set != other.set
            && (meet(&self.names, &other.names)
                || meet(&self.names, &other.folders)
                || meet(&self.folders, &other.names))
    }

    fn lacking_on(&self, host: &Host) -> i64 {
        let mut copies = host.disks.iter().take_while(|_| self.bytes > 0);
        let present = copies.find(|it| it.set == self.set);
        self.bytes.saturating_sub(present.map_or(0, |it| it.bytes)) as i64
    }
}

impl Guest {
    /// What a move of it sends.
    pub fn wire_bytes(&self) -> u64 {
        self.disks.bytes + if self.is_stopped { 0 } else { self.bytes }
    }
}

/// Hosts are known by their places in the list that it was made from, and guests by what
/// [`add_guest`](Self::add_guest) returns.
#[derive(Clone, Default)]
pub struct Fleet {
    pub(crate) hosts: Vec<Host>,
    pub(crate) guests: Vec<Guest>,
    pub(crate) residents: Vec<Vec<usize>>,
    rack_of: Vec<Option<usize>>,
    racks: Vec<Rack>,
    /// Where the members of each spread group are, or will be.
    groups: BTreeMap<String, BTreeSet<(u128, usize)>>,
    /// The hosts that take guests: whether they are waiting, and their room.
    pub(crate) by_room: BTreeSet<(bool, u64, usize)>,
    /// The same, the idlest link first. Slow hosts are apart, since they would always be the idlest.
    pub(crate) by_load: BTreeSet<LoadKey>,
    labelled: OnceCell<BTreeMap<(String, String), Vec<usize>>>,
    pub(crate) backlog: Backlog,
    pub(crate) quorum: Quorum,
    /// The hosts that are no longer as they were described.
    changed: Vec<usize>,
    is_changed: Vec<bool>,
    /// The memory of the largest host that has taken guests.
    pub(crate) largest_bytes: u64,
    /// The same for [`Host::most_vcpus`].
    pub(crate) most_vcpus: i64,
}

/// It begins with whether the host is waiting, and whether it is slow.
type LoadKey = ((bool, bool), u64, Reverse<u64>, u32, usize);

#[derive(Clone, Default)]
struct Rack {
    name: String,
    hosts: Vec<usize>,
    uplink_bytes_s: Option<u64>,
    /// As it was measured.
    inflow_bytes_s: Option<u64>,
    /// Its hosts' together, wherever that comes from.
    inbound_bytes: u64,
}

impl Fleet {
    /// `uplink` gives the rate of a rack's.
    pub fn new(hosts: Vec<Host>, uplink: impl Fn(&str) -> Option<u64>) -> Self {
        let (mut numbers, mut racks) = (BTreeMap::new(), Vec::new());
        let mut file = |index: usize, name: &'_ str, number: &mut Option<usize>| {
            let number = *number.get_or_insert_with(|| {
                racks.push(Rack {
                    name: name.into(),
                    uplink_bytes_s: uplink(name),
                    ..Rack::default()
                });
                racks.len() - 1
            });
            racks[number].hosts.push(index);
            racks[number].inbound_bytes += hosts[index].inbound_bytes;
            number
        };
        let rack_of = hosts.iter().enumerate().map(|(index, host)| {
            host.labels.get(RACK).map(|name| file(index, name, numbers.entry(name).or_default()))
        });
        let rack_of = rack_of.collect();
        let open = || hosts.iter().zip(0..).filter(|(host, _)| host.standing != Standing::Closed);
        Self {
            by_room: open().map(|(host, index)| host.room_key(index)).collect(),
            by_load: open().map(|(host, index)| host.load_key(index)).collect(),
            residents: vec![Vec::new(); hosts.len()],
            largest_bytes: open().map(|(host, _)| host.memory_bytes).max().unwrap_or(0),
            most_vcpus: open().map(|(host, _)| host.most_vcpus()).max().unwrap_or(0),
            is_changed: vec![false; hosts.len()],
            hosts,
            rack_of,
            racks,
            ..Self::default()
        }
    }

    /// `measured` gives what reaches a rack from others, if its uplink is slow or crowded.
    pub fn rate_uplinks(
        &mut self,
        limit: impl Fn(&str) -> Option<u64>,
        measured: impl Fn(&str) -> Option<u64>,
    ) {
        for rack in &mut self.racks {
            (rack.uplink_bytes_s, rack.inflow_bytes_s) = (limit(&rack.name), measured(&rack.name));
        }
    }

    /// Drops all guests and limits. Returns the hosts that plans have changed, which must be
    /// [replaced](Self::replace_host) before the next.
    pub fn forget_plans(&mut self) -> BTreeSet<usize> {
        self.guests.drain(..).for_each(|guest| self.residents[guest.host] = Vec::new());
        (self.groups, self.backlog, self.quorum) = Default::default();
        let changed = self.changed.drain(..).inspect(|host| self.is_changed[*host] = false);
        changed.collect()
    }

    /// It must stay in its rack.
    pub fn replace_host(&mut self, index: usize, new: Host) {
        if new.labels != self.hosts[index].labels {
            self.labelled.take();
        }
        self.refile(index, |host| *host = new);
    }

    /// The hosts that take guests and are waiting, or are not, in the order in which room is made.
    pub fn roomiest(&self, waits: bool) -> impl Iterator<Item = usize> {
        let all = self.by_room.range((waits, 0, 0)..=(waits, u64::MAX, usize::MAX));
        all.rev().map(|(.., host)| *host)
    }

    /// Its host's free room must already leave it out. Only a guest that is added can be moved, so
    /// a large fleet needs just those of the hosts to empty, and of some that could make room.
    pub fn add_guest(&mut self, guest: Guest) -> usize {
        if let Some((group, _)) = &guest.spread {
            self.add_member(group, guest.id, guest.host);
        }
        self.residents[guest.host].push(self.guests.len());
        self.guests.push(guest);
        self.guests.len() - 1
    }

    /// A host that has, or is getting, this member of a spread group.
    pub fn add_member(&mut self, group: &str, id: u128, host: usize) {
        match self.groups.get_mut(group) {
            Some(places) => _ = places.insert((id, host)),
            None => _ = self.groups.insert(group.to_owned(), [(id, host)].into()),
        }
    }

    /// Gives these hosts a label with an empty value.
    pub fn add_label(&mut self, key: &str, hosts: impl Iterator<Item = usize>) {
        hosts.for_each(|host| _ = self.hosts[host].labels.insert(key.into(), String::new()));
        self.labelled.take();
    }

    /// All that a plan depends on, but the hosts.
    pub fn circumstances(&self) -> impl Hash {
        let rates = self.racks.iter().map(|rack| (rack.uplink_bytes_s, rack.inflow_bytes_s));
        (&self.guests, Vec::from_iter(rates), &self.groups, &self.backlog)
    }

    pub fn hosts(&self) -> &[Host] {
        &self.hosts
    }

    pub fn guests(&self) -> &[Guest] {
        &self.guests
    }

    /// The rate of the slowest link between two hosts.
    pub fn path_bytes_s(&self, from: usize, to: usize) -> u64 {
        let ends = [from, to].into_iter();
        let racks = ends.clone().filter(|_| self.leaves_rack(from, to));
        let uplinks = racks.filter_map(|host| Some(self.uplink_of(host)?.1));
        let links = ends.filter_map(|host| self.hosts[host].link_bytes_s);
        links.chain(uplinks).min().unwrap_or(ASSUMED_BYTES_S).max(1)
    }

    pub fn set_standing(&mut self, host: usize, standing: Standing) {
        self.change(host, |host| host.standing = standing);
    }

    /// Frees the host's guests whose moves keep failing.
    pub fn try_again(&mut self, host: usize) {
        for guest in &self.residents[host] {
            if let mobility @ Mobility::Failing = &mut self.guests[*guest].mobility {
                *mobility = Mobility::Free;
            }
        }
    }

    /// No plan moves these guests.
    pub fn hold_back(&mut self, stays: impl Fn(&Guest) -> bool) {
        let held = self.guests.iter_mut().filter(|it| it.mobility == Mobility::Free && stays(it));
        held.for_each(|guest| guest.mobility = Mobility::Failing);
    }

    /// A move that was under way or planned is over. Its room on `to` had been reserved.
    pub fn land(&mut self, guest: usize, to: usize) {
        let Guest { host: from, bytes, vcpus, .. } = self.guests[guest];
        let disk_bytes = self.guests[guest].disks.lacking_on(&self.hosts[to]);
        self.change(to, |host| {
            host.give_back(bytes, vcpus);
            host.free_disk_bytes += disk_bytes;
        });
        self.shift(guest, to);
        self.clear_disks(guest, from);
    }

    /// The guest has left `from`, which removes its disks.
    pub(crate) fn clear_disks(&mut self, guest: usize, from: usize) {
        let Guest { host, disks, .. } = &self.guests[guest];
        let left = self.hosts[from].disks.iter().position(|it| it.set == disks.set);
        if let Some(at) = left.filter(|_| from != *host) {
            self.change(from, |host| host.free_disk_bytes += host.disks.remove(at).bytes as i64);
        }
    }

    /// Whether the host has, or is to get, another disk under the name of one of the guest's.
    fn has_namesake(&self, guest: usize, host: usize) -> bool {
        let own = &self.guests[guest].disks;
        let arriving = self.residents[host].iter().map(|it| &self.guests[*it].disks);
        self.guests[guest].barred.contains(&host)
            || !own.names.is_empty()
                && self.hosts[host].disks.iter().chain(arriving).any(|other| own.clash_with(other))
    }

    /// A move has ended, and the copy that it left on `host` is gone.
    pub fn clear_copy(&mut self, guest: usize, host: usize) {
        let Guest { id, host: home, bytes, vcpus, .. } = self.guests[guest];
        self.change(host, |host| host.give_back(bytes, vcpus));
        self.set_member(guest, (id, host), host == home);
    }

    /// Nothing is on its way any more, and all guests that were moving are free, but those that `stay`.
    pub fn come_to_rest(&mut self, stay: impl Fn(&Guest) -> bool) {
        for guest in self.guests.iter_mut().filter(|it| it.mobility == Mobility::Moving) {
            guest.mobility = if stay(guest) { Mobility::Moving } else { Mobility::Free };
        }
        for host in 0..self.hosts.len() {
            if self.hosts[host].inbound_bytes > 0 {
                self.change(host, |host| host.inbound_bytes = 0);
            }
        }
    }

    /// The host's rack and the rate of its uplink, if that has one.
    pub(crate) fn uplink_of(&self, host: usize) -> Option<(usize, u64)> {
        let rack = self.rack_of[host]?;
        Some((rack, self.racks[rack].uplink_bytes_s?))
    }

    /// The seconds for which the uplink into the rack of `to` would hold up a source's `bytes`.
    pub(crate) fn uplink_delay(&self, from: usize, to: usize, bytes: u64) -> f64 {
        let rack = |host: usize| Some(&self.racks[self.rack_of[host]?]);
        let delay = |entered: &Rack| {
            let rate = entered.uplink_bytes_s.into_iter().chain(entered.inflow_bytes_s).min()?;
            let own = rack(from).and_then(|rack| rack.uplink_bytes_s).unwrap_or(u64::MAX);
            let alone = bytes as f64 / self.path_bytes_s(from, from).min(own).max(1) as f64;
            Some((entered.inbound_bytes + bytes) as f64 / rate.max(1) as f64 - alone)
        };
        rack(to).filter(|_| self.leaves_rack(from, to)).and_then(delay).unwrap_or(0.0).max(0.0)
    }

    pub(crate) fn leaves_rack(&self, from: usize, to: usize) -> bool {
        self.rack_of[from] != self.rack_of[to]
    }

    pub(crate) fn rack_mates(&self, host: usize) -> &[usize] {
        self.rack_of[host].map_or(&[], |rack| &self.racks[rack].hosts)
    }

    /// The hosts with the rarest of the labels that a guest requires, if it requires any.
    pub(crate) fn labelled_for(&self, guest: usize) -> Option<&[usize]> {
        let index = || {
            let mut labelled: BTreeMap<_, Vec<usize>> = BTreeMap::new();
            for (index, host) in self.hosts.iter().enumerate() {
                for label in host.labels.clone() {
                    labelled.entry(label).or_default().push(index);
                }
            }
            labelled
        };
        let lists = self.guests[guest].requires.iter().map(|(key, value)| {
            let hosts = self.labelled.get_or_init(index).get(&(key.clone(), value.clone()));
            hosts.map_or(&[][..], Vec::as_slice)
        });
        lists.min_by_key(|hosts| hosts.len())
    }

    pub(crate) fn check(&self, guest: usize, host: usize) -> Result<(), Breach> {
        let disk_bytes = self.guests[guest].disks.lacking_on(&self.hosts[host]);
        let has_namesake = self.has_namesake(guest, host);
        let (guest, host) = (&self.guests[guest], &self.hosts[host]);
        let spread = guest.spread.as_ref().map(|(group, by)| Spread { group, by });
        let needs =
            Needs { bytes: guest.bytes, vcpus: guest.vcpus, requires: &guest.requires, spread };
        let Host { name, labels, free_bytes, free_vcpus, .. } = host;
        let offer = Offer { name, labels, free_bytes: *free_bytes, free_vcpus: *free_vcpus };
        let places = spread.into_iter().flat_map(|spread| &self.groups[spread.group]);
        let peers = places.filter(|(id, _)| *id != guest.id).map(|(_, host)| &self.hosts[*host]);
        match check(&needs, &offer, peers.map(|host| (host.name.as_str(), &host.labels))) {
            Ok(()) | Err(Breach::Memory | Breach::Vcpus) if has_namesake => Err(Breach::DiskName),
            Ok(()) | Err(Breach::Memory | Breach::Vcpus)
                if disk_bytes > host.free_disk_bytes.max(0) =>
            {
                Err(Breach::Disk)
            }
            verdict => verdict,
        }
    }

    /// Puts a guest on another host, whatever that has room for.
    pub fn shift(&mut self, guest: usize, to: usize) {
        let Guest { id, host: from, bytes, vcpus, .. } = self.guests[guest];
        let [freed, taken] =
            [from, to].map(|host| self.guests[guest].disks.lacking_on(&self.hosts[host]));
        self.change(from, |host| {
            host.give_back(bytes, vcpus);
            host.free_disk_bytes += freed;
        });
        self.change(to, |host| {
            host.take(bytes, vcpus);
            host.free_disk_bytes -= taken;
        });
        self.residents[from].retain(|other| *other != guest);
        self.residents[to].push(guest);
        (self.guests[guest].host, self.guests[guest].bound_for) = (to, None);
        self.set_member(guest, (id, from), false);
        self.set_member(guest, (id, to), true);
    }

    pub(crate) fn set_member(&mut self, guest: usize, place: (u128, usize), is_there: bool) {
        let group = self.guests[guest].spread.as_ref();
        if let Some(places) = group.and_then(|(group, _)| self.groups.get_mut(group)) {
            _ = if is_there { places.insert(place) } else { places.remove(&place) };
        }
    }

    pub(crate) fn change(&mut self, index: usize, change: impl FnOnce(&mut Host)) {
        if !std::mem::replace(&mut self.is_changed[index], true) {
            self.changed.push(index);
        }
        self.refile(index, change);
    }

    /// The only way to change a host, so that the indexes cannot fall out of step.
    fn refile(&mut self, index: usize, change: impl FnOnce(&mut Host)) {
        let host = &mut self.hosts[index];
        if host.standing != Standing::Closed {
            self.by_room.remove(&host.room_key(index));
            self.by_load.remove(&host.load_key(index));
        }
        let before = host.inbound_bytes;
        change(host);
        if let Some(rack) = self.rack_of[index].map(|rack| &mut self.racks[rack]) {
            rack.inbound_bytes = rack.inbound_bytes + host.inbound_bytes - before;
        }
        if host.standing != Standing::Closed {
            self.largest_bytes = self.largest_bytes.max(host.memory_bytes);
            self.most_vcpus = self.most_vcpus.max(host.most_vcpus());
            self.by_room.insert(host.room_key(index));
            self.by_load.insert(host.load_key(index));
        }
    }
}

/// Takes `amount` from `first`, and adds to `rest` what that does not cover.
fn shift<T: Copy + Ord + Add<Output = T> + Sub<Output = T>>(
    first: &mut T,
    rest: &mut T,
    amount: T,
) {
    let covered = amount.min(*first);
    (*first, *rest) = (*first - covered, *rest + (amount - covered));
}

impl Host {
    pub(crate) fn is_waiting(&self) -> bool {
        self.standing == Standing::Waiting
    }

    /// Its limit, or else what its guests have.
    fn most_vcpus(&self) -> i64 {
        self.used_vcpus + i64::from(self.free_vcpus.unwrap_or(0))
    }

    pub(crate) fn take(&mut self, bytes: u64, vcpus: u32) {
        self.used_vcpus += i64::from(vcpus);
        shift(&mut self.free_bytes, &mut self.excess_bytes, bytes);
        if let Some(free) = &mut self.free_vcpus {
            shift(free, &mut self.excess_vcpus, vcpus);
        }
    }

    pub(crate) fn give_back(&mut self, bytes: u64, vcpus: u32) {
        self.used_vcpus -= i64::from(vcpus);
        shift(&mut self.excess_bytes, &mut self.free_bytes, bytes);
        if let Some(free) = &mut self.free_vcpus {
            shift(&mut self.excess_vcpus, free, vcpus);
        }
    }

    fn room_key(&self, index: usize) -> (bool, u64, usize) {
        (self.is_waiting(), self.free_bytes, index)
    }

    /// Equals are shuffled. Neighbours by name often share a switch, and sources that took them in
    /// order would send all that one switch carries to one other.
    fn load_key(&self, index: usize) -> LoadKey {
        let shuffled = (index as u32).wrapping_mul(0x9e37_79b9);
        let kind = (self.is_waiting(), self.slow_bytes_s.is_some());
        (kind, self.inbound_bytes, Reverse(self.free_bytes), shuffled, index)
    }
}
