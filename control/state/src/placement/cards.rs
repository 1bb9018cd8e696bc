//! No two VMs on one bridge have the same MAC address.

use stillpoint_api::{Code, Problem, Result, Vm, VmNic};

use crate::key::{Key, hash};
use crate::store::Edit;

/// Takes the addresses that a new VM names. A lost VM keeps its own, since it may be recovered.
pub fn claim_addresses(edit: &mut Edit, vm: &Vm) -> Result<()> {
    let view = edit.view;
    for (place, VmNic { bridge, mac }) in vm.nics.iter().enumerate() {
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
    Ok(())
}
