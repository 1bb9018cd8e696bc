//! Changes a stopped VM's vCPUs, memory or definition.
//!
//! Only its host can tell whether the new one starts, so that takes the change first. The ledger
//! then takes any later edition that the VM's own host names, here or in an audit.

use std::time::Duration;

use stillpoint_api::{Code, GuestChange, MachineKind, NewGuest, Problem, Result, Size, Vm};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::{GuestFacts, Inventory, Role};
use stillpoint_state::key::Key;
use stillpoint_state::placement::{Demand, claim_addresses, complete};
use stillpoint_state::records::{GuestRecord, Life};
use stillpoint_state::store::Edit;
use tokio::time::Instant;

use crate::Controller;

/// A QEMU starts, grows the disks and ends.
const CHANGES_WITHIN: Duration = Duration::from_secs(20);

/// Returns whether that was news.
fn note_edition(edit: &mut Edit, host: Option<&str>, facts: &GuestFacts) -> bool {
    let known = edit.view.guests.get(&facts.id).filter(|known| {
        known.facts.edition() < facts.edition()
            && known.life != Life::Deleted
            && host.is_none_or(|host| known.host == host)
    });
    let Some(known) = known else { return false };
    edit.touch(Key::HostGuard(known.host.clone()));
    edit.put(Key::Guest(facts.id), &GuestRecord { facts: facts.clone(), ..known.record.clone() });
    true
}

/// Ends the edit if the host knows of a change that the ledger has missed.
pub fn note_editions(edit: &mut Edit, host: &str, inventory: &Inventory) {
    let owners = inventory.copies.iter().filter(|it| matches!(it.role, Role::Owner(_)));
    let mut all = owners.map(|it| &it.guest).chain(inventory.dead.iter().map(|it| &it.0));
    if all.any(|facts| note_edition(edit, Some(host), facts)) {
        edit.close();
    }
}

/// The VM's next edition, if its host may have that. None if it would be the same.
pub fn next_edition(
    edit: &mut Edit,
    id: GuestId,
    change: &GuestChange,
) -> Result<Option<GuestFacts>> {
    let view = edit.view;
    let guest = &view.guests[&id];
    let (old, host) = (&guest.facts, &view.hosts[&guest.host]);
    let (name, no_vm) = (&old.name, || Problem::invalid("only a real VM can be changed so"));
    let old_vm = Vm::described_by(old.machine.as_deref().ok_or_else(no_vm)?)?;
    let vm = old_vm.changed(&change.vm.clone().unwrap_or_default())?;
    let vm = match host.qemu() {
        Some(offer) => complete(view, vm, id.0, offer, &view.rules.of(id).requires),
        None => vm,
    };
    let vcpus = change.vcpus.unwrap_or(old.vcpus);
    let memory = change.memory.unwrap_or(Size(old.memory_bytes));
    if (vcpus, memory.0, &vm) == (old.vcpus, old.memory_bytes, &old_vm) {
        return Ok(None);
    }
    view.check_upgraded("a change of a VM")?;
    if view.is_moving(id) {
        let detail = format!("{name} is moving; wait for that, or cancel it");
        return Err(Problem::new(Code::AlreadyMigrating, detail));
    }
    let added = vm.nics.iter().filter(|nic| {
        let is_same = |it: &stillpoint_api::VmNic| (&it.bridge, &it.mac) == (&nic.bridge, &nic.mac);
        !old_vm.nics.iter().any(is_same) || vm.nics.iter().filter(|it| is_same(it)).count() > 1
    });
    let disks = vm.disks.iter().filter(|disk| !old_vm.disks.contains(disk)).cloned().collect();
    claim_addresses(edit, &Vm { nics: added.cloned().collect(), disks, ..Vm::default() }, id)?;
    let (machine, vm) = (MachineKind::Qemu, Some(Vm { edition: vm.edition + 1, ..vm }));
    let whole = NewGuest { machine, vm, ..NewGuest::new(name, vcpus, memory) };
    whole.check()?;
    let new = GuestFacts::of(id, &whole);
    let no_rules = Default::default();
    let demand = Demand::new(view, &new, &no_rules)?;
    let free_vcpus = host.vcpus().map(|_| host.free_vcpus() + u32::from(old.vcpus));
    demand.check_with(host, host.free_bytes() + old.memory_bytes, free_vcpus).map_err(
        |breach| {
            let cause = demand.describe(host, &breach);
            Problem::new(
                Code::NoCapacity,
                format!("{cause}; move {name} first, if another host would do"),
            )
        },
    )?;
    Ok(Some(new))
}

impl Controller {
    pub(crate) async fn redefine(&self, new: &GuestFacts) -> Result<()> {
        let call = |peer, budget| async move {
            self.host_client(&peer, budget).redefine(new.clone()).await
        };
        self.follow(new.id, Instant::now() + CHANGES_WITHIN, call).await?;
        let noted = self.store.transact(|edit| Ok(note_edition(edit, None, new))).await;
        let unfinished = |problem| {
            Problem::unreachable(format!("the VM is changed, but {problem}; repeat the call"))
        };
        noted.map_err(unfinished)?;
        self.entrust_guest(new.id).await.map_err(unfinished)
    }
}
