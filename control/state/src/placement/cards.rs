//! No two VMs on one bridge have the same MAC address, and a shared disk has one writer.

use std::path::Path;

use stillpoint_api::{Code, Problem, Result, Vm, VmNic, is_device};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::GuestFacts;

use crate::key::{Key, hash};
use crate::store::Edit;
use crate::view::View;
use crate::view::cards::{disk_number, whole_disk};

/// Takes the addresses that a new VM names. A lost VM keeps its own, since it may be recovered.
pub fn claim_addresses(edit: &mut Edit, vm: &Vm, own: GuestId) -> Result<()> {
    let view = edit.view;
    for (place, VmNic { bridge, mac, .. }) in vm.nics.iter().enumerate() {
        let Some(mac) = mac.as_deref().map(str::to_lowercase) else { continue };
        let is_same = |nic: &VmNic| {
            nic.bridge == *bridge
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

/// A guest's own next edition is no obstacle to the repeat of its change.
fn editions(view: &View, id: GuestId, own: GuestId) -> impl Iterator<Item = &GuestFacts> {
    let guest = &view.guests[&id];
    guest.next_edition().filter(|_| id != own).into_iter().chain([&guest.facts])
}

/// No other host sees a lock on a device, and one on a file ends with its host's power.
pub fn claim_disks(edit: &mut Edit, vm: &Vm, own: GuestId) -> Result<()> {
    let view = edit.view;
    for (path, writes) in uses_of(vm).filter(|(path, _)| path.starts_with('/')) {
        let is_within = |part: &str, whole: &str| {
            [part, whole_disk(part)].iter().any(|it| Path::new(it) == Path::new(whole))
        };
        let conflicts = |other: Vm| {
            let mut uses = uses_of(&other).filter(|(_, also_writes)| writes || *also_writes);
            uses.any(|(other, _)| is_within(path, other) || is_within(other, path))
        };
        let readers = view.cards.users_of(path, false).take_while(|_| writes);
        let others = view.cards.users_of(path, true).chain(readers).filter(|id| *id != own);
        let mut users = others.flat_map(|id| editions(view, id, own));
        if let Some(GuestFacts { name, .. }) =
            users.find(|it| Vm::shown(&it.machine).is_none_or(conflicts))
        {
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
        if writes || is_device(path) {
            edit.touch(Key::name_guard(disk_number(path) >> 1));
        }
    }
    Ok(())
}

/// Each image's path, and whether the VM writes it.
fn uses_of(vm: &Vm) -> impl Iterator<Item = (&str, bool)> {
    let drives = vm.drives().map(|disk| (&*disk.path, !disk.read_only));
    drives.chain(vm.bases().map(|base| (&*base.path, false)))
}
