//! Changes a stopped VM's vCPUs, memory or definition.
//!
//! The ledger first keeps room for it. Only its host can tell whether the new one starts, so that
//! takes the change next. The ledger then takes any later edition that the VM's own host names, here
//! or in an audit.

use std::time::Duration;

use stillpoint_api::{Code, Guest, GuestChange, MachineKind, NewGuest, Problem, Result, Size, Vm};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::{COMMAND_BUDGET, GuestFacts, Inventory, Role};
use stillpoint_state::events::current_cause;
use stillpoint_state::key::Key;
use stillpoint_state::placement::{Demand, claim_addresses, claim_disks, claim_ports, complete};
use stillpoint_state::records::{GuestRecord, Life, PendingChange, RulesRecord};
use stillpoint_state::store::Edit;
use tokio::time::Instant;

use crate::Controller;

/// A QEMU starts, grows the disks and ends.
const CHANGES_WITHIN: Duration = Duration::from_secs(20);

fn is_made_as(asked: &GuestFacts, made: &GuestFacts) -> bool {
    let vms = Vm::shown(&asked.machine).zip(Vm::shown(&made.machine));
    vms.is_some_and(|(asked, made)| asked.is_filled_in_as(&made))
        && *made == GuestFacts { machine: made.machine.clone(), ..asked.clone() }
}

fn lacks_device_ids(facts: &GuestFacts) -> bool {
    Vm::shown(&facts.machine).is_some_and(|vm| vm.lacks_device_ids())
}

/// What its host has made of a definition that lacked them.
pub fn with_device_ids(asked: &GuestFacts, shown: &Guest) -> Option<GuestFacts> {
    let machine = Some(shown.vm.as_ref().filter(|_| lacks_device_ids(asked))?.describe());
    let (vcpus, memory_bytes) = (shown.vcpus, shown.memory_bytes);
    Some(GuestFacts { vcpus, memory_bytes, machine, ..asked.clone() })
}

/// Returns whether that was news.
pub fn note_edition(edit: &mut Edit, host: Option<&str>, facts: &GuestFacts) -> bool {
    let known = edit.view.guests.get(&facts.id).filter(|known| {
        known.facts.edition() < facts.edition()
            && known.life != Life::Deleted
            && host.is_none_or(|host| known.host == host)
    });
    let Some(known) = known else { return false };
    let made = known.change.as_ref().filter(|change| is_made_as(&change.facts, facts));
    let is_latest = |new: &&RulesRecord| {
        edit.view.rules.record(facts.id).is_none_or(|old| old.stamp < new.stamp)
    };
    if let Some(new) = made.and_then(|change| change.rules.as_ref()).filter(is_latest) {
        edit.guard_rules(facts.id, &new.rules);
        edit.put(Key::Rules(facts.id), new);
    }
    edit.touch(Key::HostGuard(known.host.clone()));
    edit.put(
        Key::Guest(facts.id),
        &GuestRecord { facts: facts.clone(), change: None, ..known.record.clone() },
    );
    true
}

/// Ends the edit if the host knows of a change that the ledger has missed.
pub fn note_editions(edit: &mut Edit, host: &str, inventory: &Inventory) {
    let owners = inventory.copies.iter().filter(|it| matches!(it.role, Role::Owner(_)));
    let mut all = owners.map(|it| &it.guest).chain(inventory.dead.iter().map(|it| &it.0));
    if all.any(|facts| note_edition(edit, Some(host), facts)) {
        return edit.close();
    }
    // Its controller has died, or never got the host's answer.
    let view = edit.view;
    let unsettled = view.hosts.get(host).filter(|host| host.starting > 0);
    let mut guests = unsettled.iter().flat_map(|it| it.guests.iter()).map(|it| &view.guests[&it.1]);
    if let Some(guest) =
        guests.find(|it| it.change.is_some() && it.written.elapsed() > 2 * CHANGES_WITHIN)
    {
        release_room(edit, guest);
        edit.close();
    }
}

/// For the edition that [`next_edition`] has just allowed.
pub fn keep_room(edit: &mut Edit, facts: &GuestFacts, rules: RulesRecord) {
    let known = &edit.view.guests[&facts.id];
    // An earlier request for the same edition may be the one that makes it.
    let rules = known.change.as_ref().and_then(|earlier| earlier.rules.clone()).or(Some(rules));
    let change = Some(PendingChange { facts: facts.clone(), cause: current_cause(), rules }.into());
    edit.touch(Key::HostGuard(known.host.clone()));
    edit.require(Key::Rules(facts.id));
    edit.require(Key::Intent(known.host.clone()));
    edit.put(Key::Guest(facts.id), &GuestRecord { change, ..known.record.clone() });
}

/// Other rules would overtake those that come with the change.
pub fn check_no_change_under_way(edit: &Edit, id: GuestId) -> Result<()> {
    let guest = &edit.view.guests[&id];
    if guest.change.is_some() && guest.written.elapsed() <= 2 * CHANGES_WITHIN {
        let name = &guest.facts.name;
        return Err(Problem::unsent(format!("another change of {name} is under way")));
    }
    Ok(())
}

fn release_room(edit: &mut Edit, guest: &GuestRecord) {
    edit.put(Key::Guest(guest.facts.id), &GuestRecord { change: None, ..guest.clone() });
}

/// The VM's next edition, if its host may have that. None if it would be the same.
pub fn next_edition(
    edit: &mut Edit,
    id: GuestId,
    change: &GuestChange,
) -> Result<Option<GuestFacts>> {
    let view = edit.view;
    let gone = || Problem::unsent("the ledger has just lost the guest");
    let guest = view.guests.get(&id).ok_or_else(gone)?;
    let (old, host) = (&guest.facts, &view.hosts[&guest.host]);
    let (name, no_vm) = (&old.name, || Problem::invalid("only a real VM can be changed so"));
    let old_vm = Vm::described_by(old.machine.as_deref().ok_or_else(no_vm)?)?;
    let mut vm = old_vm.changed(&change.vm.clone().unwrap_or_default())?;
    if vm.identified_disks().any(|new| old_vm.identified_disks().all(|old| old.path != new.path)) {
        vm.device_ids.get_or_insert_default();
    }
    let vm = match host.qemu() {
        Some(offer) => complete(view, vm, id.0, offer, &view.rules.of(id).requires),
        None => vm,
    };
    let vcpus = change.vcpus.unwrap_or(old.vcpus);
    let memory = change.memory.unwrap_or(Size(old.memory_bytes));
    if (vcpus, memory.0, &vm) == (old.vcpus, old.memory_bytes, &old_vm) && !change.grows_disks() {
        return Ok(None);
    }
    view.check_upgraded("a change of a VM")?;
    if view.is_moving(id) {
        let detail = format!("{name} is moving; wait for that, or cancel it");
        return Err(Problem::new(Code::AlreadyMigrating, detail));
    }
    if vm.describe().len() > old_vm.describe().len() {
        vm.check_size()?;
    }
    let added = vm.nics.iter().filter(|nic| {
        let is_same =
            |it: &stillpoint_api::VmNic| (it.attachment(), &it.mac) == (nic.attachment(), &nic.mac);
        !old_vm.nics.iter().any(is_same) || vm.nics.iter().filter(|it| is_same(it)).count() > 1
    });
    let disks = vm.disks.iter().filter(|disk| !old_vm.disks.contains(disk)).cloned().collect();
    let nvram = vm.nvram.clone().filter(|_| vm.nvram != old_vm.nvram);
    let if_new = |new: &Option<String>, old| new.clone().filter(|_| new != old);
    let added = Vm {
        nics: added.cloned().collect(),
        disks,
        nvram,
        kernel: if_new(&vm.kernel, &old_vm.kernel),
        initrd: if_new(&vm.initrd, &old_vm.initrd),
        serial_log: if_new(&vm.serial_log, &old_vm.serial_log),
        ..Vm::default()
    };
    claim_addresses(edit, &added, id)?;
    claim_ports(edit, &vm, id)?;
    claim_disks(edit, &added, id)?;
    let (machine, vm) = (MachineKind::Qemu, Some(Vm { edition: vm.edition + 1, ..vm }));
    let whole = NewGuest { machine, vm, ..NewGuest::new(name, vcpus, memory) };
    whole.check()?;
    let new = GuestFacts::of(id, &whole);
    match guest.next_edition() {
        Some(pending) if *pending == new => return Ok(Some(new)),
        Some(_) => return Err(Problem::unsent(format!("another change of {name} is under way"))),
        None => {}
    }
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
        let tried = async {
            let host = self.store.view().guests.get(&new.id).map(|guest| guest.host.clone());
            self.check_no_aliases(&host.unwrap_or_default(), new).await?;
            self.follow(new.id, Instant::now() + CHANGES_WITHIN, call).await
        };
        let tried = tried.await;
        if tried.as_ref().is_err_and(|refusal| refusal.unsent || !refusal.retryable) {
            let release = self.store.transact(|edit| {
                let is_ours =
                    |it: &GuestRecord| it.change.as_ref().is_some_and(|it| it.facts == *new);
                let known = edit.view.guests.get(&new.id).filter(|it| is_ours(it));
                known.into_iter().for_each(|guest| release_room(edit, guest));
                Ok(())
            });
            // Or else an audit does.
            let _ = release.await;
        }
        tried.map_err(|refusal| match refusal.code {
            Code::Invalid if refusal.detail.contains("the VM is moving") => {
                Problem::new(Code::AlreadyMigrating, refusal.detail)
            }
            _ => refusal,
        })?;
        let noted = async {
            let mut made = new.clone();
            if lacks_device_ids(new) {
                let shown = self.show_guest(new.id, Instant::now() + COMMAND_BUDGET).await?;
                made = with_device_ids(new, &shown).unwrap_or(made);
            }
            self.store.transact(|edit| Ok(note_edition(edit, None, &made))).await
        };
        let noted = noted.await;
        let unfinished = |problem| {
            Problem::unreachable(format!("the VM is changed, but {problem}; repeat the call"))
        };
        noted.map(drop).map_err(unfinished)
    }
}
