//! No two VMs on one bridge or network have the same MAC address or port, and a VM claims every
//! file that it names until it is deleted.

use std::collections::BTreeMap;
use std::path::Path;

use stillpoint_api::{Code, Problem, Result, Vm, VmFile, VmNic, is_device};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::GuestFacts;

use crate::key::{Key, hash};
use crate::records::{GuestRecord, Life};
use crate::store::Edit;
use crate::view::View;
use crate::view::cards::{disk_number, whole_disk};

/// Takes the addresses that a new VM names. A lost VM keeps its own, since it may be recovered.
pub fn claim_addresses(edit: &mut Edit, vm: &Vm, own: GuestId) -> Result<()> {
    let view = edit.view;
    claim_ports(edit, vm, own)?;
    for (place, card) in vm.nics.iter().enumerate() {
        let bridge = card.attachment();
        let Some(mac) = card.mac.as_deref().map(str::to_lowercase) else { continue };
        let is_same = |nic: &VmNic| {
            nic.attachment() == bridge
                && nic.mac.as_ref().is_some_and(|it| it.eq_ignore_ascii_case(&mac))
        };
        if vm.nics[..place].iter().any(is_same) {
            return Err(Problem::invalid(format!("two cards on {bridge} have the address {mac}")));
        }
        let mut owners = view.cards.owners(&mac).flat_map(|id| editions(view, id, own));
        if let Some(owner) =
            owners.find(|it| Vm::shown(&it.machine).is_none_or(|vm| vm.nics.iter().any(is_same)))
        {
            let detail = format!("{} already has the address {mac} on {bridge}", owner.name);
            return Err(Problem::new(Code::AlreadyExists, detail));
        }
        edit.touch(Key::name_guard(hash(&mac)));
    }
    Ok(())
}

/// A second card with a port's id would draw the first one's traffic, on whatever network.
pub fn claim_ports(edit: &mut Edit, vm: &Vm, own: GuestId) -> Result<()> {
    let view = edit.view;
    for (place, card) in vm.nics.iter().enumerate() {
        let Some(port) = &card.port else { continue };
        let has_it = |nics: &[VmNic]| nics.iter().any(|nic| nic.port == card.port);
        if has_it(&vm.nics[..place]) {
            return Err(Problem::invalid(format!("two cards have the port {port}")));
        }
        let others = view.cards.with_port(port).filter(|id| *id != own);
        let mut owners = others.flat_map(|id| editions(view, id, own));
        if let Some(owner) =
            owners.find(|it| Vm::shown(&it.machine).is_none_or(|vm| has_it(&vm.nics)))
        {
            let detail = format!("{} already has the port {port}", owner.name);
            return Err(Problem::new(Code::AlreadyExists, detail));
        }
        edit.touch(Key::name_guard(hash(port)));
    }
    Ok(())
}

/// A guest's own next edition is no obstacle to the repeat of its change.
fn editions(view: &View, id: GuestId, own: GuestId) -> impl Iterator<Item = &GuestFacts> {
    let guest = &view.guests[&id];
    guest.next_edition().filter(|_| id != own).into_iter().chain([&guest.facts])
}

/// No other host sees a lock on a device, and one on a file ends with its host's power.
pub fn claim_disks(edit: &mut Edit, vm: &Vm, own: GuestId) -> Result<()> {
    let view = edit.view;
    for file @ VmFile { path, .. } in vm.files().filter(|file| !file.is_local()) {
        if let Some(rival) = view.rivals_for(file, |it| it.facts.id != own).next() {
            let name = &rival.facts.name;
            return Err(match is_device(path) {
                true => Problem::new(
                    Code::AlreadyExists,
                    format!("{name} already has the device {path}"),
                ),
                // As a host refuses it.
                false => Problem::new(
                    Code::NoCapacity,
                    format!(
                        "cannot use {path}: another VM is using it; change or delete {name} first"
                    ),
                ),
            });
        }
        // Many VMs may be made from one base at once.
        if file.is_written() || is_device(path) {
            edit.touch(Key::name_guard(disk_number(path) >> 1));
        }
    }
    Ok(())
}

impl View {
    /// Those of the `eligible` VMs that name the file's path, for a use that rules out this one.
    fn rivals_for<'a>(
        &'a self,
        file: VmFile<'a>,
        eligible: impl Fn(&GuestRecord) -> bool,
    ) -> impl Iterator<Item = &'a GuestRecord> {
        let is_within = |part: &str, whole: &str| {
            [part, whole_disk(part)].iter().any(|it| Path::new(it) == Path::new(whole))
        };
        let conflicts = move |other: VmFile| {
            !file.may_share_with(&other)
                && (is_within(file.path, other.path) || is_within(other.path, file.path))
        };
        let readers = self.cards.users_of(file.path, false).take_while(move |_| file.is_written());
        let users = self.cards.users_of(file.path, true).chain(readers);
        users.map(|id| &self.guests[&id].record).filter(move |guest| {
            let mut editions = guest.next_edition().into_iter().chain([&guest.facts]);
            eligible(guest)
                && editions
                    .any(|it| Vm::shown(&it.machine).is_none_or(|vm| vm.files().any(conflicts)))
        })
    }

    /// The hosts in whose local folders the guest may need its files.
    fn homes_of<'a>(&'a self, guest: &'a GuestRecord) -> impl Iterator<Item = &'a str> {
        let last = self.last_hosts_of(guest).take_while(|_| guest.life == Life::Lost);
        self.hosts_of(guest).chain(last)
    }

    /// The VMs that read a file of this path, on any host.
    pub fn clones_on<'a>(&'a self, path: &'a str) -> impl Iterator<Item = &'a GuestRecord> {
        self.cards.users_of(path, false).map(|id| &self.guests[&id].record)
    }

    /// A VM that has this file of the host's local folder as a base.
    pub fn clone_of<'a>(&'a self, host: &str, path: &'a str) -> Option<&'a GuestRecord> {
        let is_clone = |guest: &GuestRecord| {
            self.homes_of(guest).any(|it| it == host)
                && Vm::shown(&guest.facts.machine)
                    .is_none_or(|vm| vm.local_bases().any(|base| base.path == path))
        };
        self.clones_on(path).find(|it| is_clone(it))
    }

    /// The hosts on which another VM claims one of this one's local files, each with words that read
    /// on from its name. It leaves out those for which a host and a path do not `count`.
    pub(crate) fn local_rivals(
        &self,
        name: &str,
        vm: &Vm,
        count: impl Fn(&str, &str) -> bool,
    ) -> BTreeMap<String, String> {
        let mut barred = BTreeMap::new();
        for file in vm.files().filter(VmFile::is_local) {
            for rival in self.rivals_for(file, |it| it.facts.name != name) {
                let is_base = Vm::shown(&rival.facts.machine)
                    .is_some_and(|vm| vm.local_bases().any(|base| base.path == file.path));
                let what = if is_base { "base" } else { "disk" };
                let cause = format!("has {} as a {what} of {}", file.path, rival.facts.name);
                barred.extend(
                    self.homes_of(rival)
                        .filter(|host| count(host, file.path))
                        .map(|host| (host.into(), cause.clone())),
                );
            }
        }
        barred
    }

    /// The VMs that write a shared image of this identity, each with its path for that.
    pub fn writers_of<'a>(&'a self, id: &'a str) -> impl Iterator<Item = (&'a GuestFacts, String)> {
        self.cards.users_of(id, true).filter_map(move |guest| {
            let facts = &self.guests[&guest].facts;
            let mut ids = Vm::shown(&facts.machine)?.device_ids?.into_iter();
            Some((facts, ids.find(|(_, own)| own == id)?.0))
        })
    }

    /// The VMs whose locks may have ended with their process, or with their host's power.
    pub fn unlocked_vms(&self) -> impl Iterator<Item = &GuestFacts> {
        let silent = self.hosts.values().filter(|host| !host.is_usable());
        let ids =
            self.losses.guests().chain(silent.flat_map(|host| host.guests.iter().map(|it| it.1)));
        ids.map(|id| &self.guests[&id].facts).filter(|facts| facts.machine.is_some())
    }
}
