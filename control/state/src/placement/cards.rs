//! No two VMs on one bridge have the same MAC address, and a block device has one writer.

use std::path::Path;

use stillpoint_api::{Code, Problem, Result, Vm, VmDisk, VmNic, is_device};
use stillpoint_handoff::GuestId;

use crate::key::{Key, hash};
use crate::store::Edit;

/// Takes the addresses and devices that a new VM names. A lost VM keeps its own, since it may be recovered.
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
        let mut owners = view.cards.owners(&mac).map(|id| &view.guests[&id].facts);
        if let Some(owner) =
            owners.find(|it| Vm::shown(&it.machine).is_none_or(|vm| vm.nics.iter().any(is_same)))
        {
            let detail = format!("{} already has the address {mac} on {bridge}", owner.name);
            return Err(Problem::new(Code::AlreadyExists, detail));
        }
        edit.touch(Key::name_guard(hash(&mac)));
    }
    claim_devices(edit, vm, own)
}

/// No other host sees a lock on a device.
fn claim_devices(edit: &mut Edit, vm: &Vm, own: GuestId) -> Result<()> {
    let view = edit.view;
    for disk in vm.disks.iter().filter(|disk| is_device(&disk.path)) {
        let conflicts = |other: &VmDisk| {
            Path::new(&other.path) == Path::new(&disk.path) && !(other.read_only && disk.read_only)
        };
        let others = view.cards.users_of(&disk.path).filter(|id| *id != own);
        let mut users = others.map(|id| &view.guests[&id].facts);
        if let Some(user) =
            users.find(|it| Vm::shown(&it.machine).is_none_or(|vm| vm.disks.iter().any(conflicts)))
        {
            let detail = format!("{} already has the device {}", user.name, disk.path);
            return Err(Problem::new(Code::AlreadyExists, detail));
        }
        edit.touch(Key::name_guard(hash(&disk.path)));
    }
    Ok(())
}
