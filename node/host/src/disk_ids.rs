//! Guards the disks of VMs that were made without their identities.
//!
//! A running VM's definition cannot change. So the host reads the identities from the files that the VM
//! has open, notes them, and tells each ledger. It also checks them for a process that does not.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stillpoint_api::{Code, Problem, Result, Vm, is_placeholder_id};
use stillpoint_handoff::GuestId;
use stillpoint_machine::{Machine, Shape};
use stillpoint_protocol::COMMAND_BUDGET;
use stillpoint_runstate::Command;
use tokio::time::{Instant, timeout, timeout_at};
use tracing::{info, warn};

use crate::Host;
use crate::registry::Registry;
use crate::vm_files::ANSWERS_WITHIN;

const LOOK_EVERY: Duration = Duration::from_secs(30);
/// A new ledger refuses them until it has filed the VM.
const FIRST_RETRY: Duration = Duration::from_millis(250);

/// By path. See [`Vm::device_ids`].
pub type DiskIds = BTreeMap<String, String>;

/// A change ends them, since it may be the operator's word for other files.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct FoundIds {
    edition: u32,
    ids: DiskIds,
}

fn unidentified(vm: &Vm) -> Option<&String> {
    let id_of = |path| vm.device_ids.as_ref()?.get(path).filter(|id| !is_placeholder_id(id));
    vm.identified_disks().map(|disk| &disk.path).find(|path| id_of(*path).is_none())
}

impl Registry {
    /// The definition with what the notes add to it, and whether they add anything.
    fn with_noted_ids(&self, shape: &Shape) -> Option<(Vm, bool)> {
        let mut vm = Vm::shown(&shape.machine)?;
        let found = self.notes.disk_ids.get(&shape.id).filter(|it| it.edition == vm.edition);
        let has_more = found.is_some_and(|it| vm.learn_ids(&it.ids));
        Some((vm, has_more))
    }

    /// Those of the guests that run here, or have died here unknown to the ledger.
    fn ids_to_tell(&self) -> Vec<(GuestId, FoundIds)> {
        let is_current = |(guest, found): &&(GuestId, FoundIds)| {
            self.notes.resident(*guest).is_some_and(|it| it.edition() == found.edition)
        };
        self.notes.disk_ids.newest_first().filter(is_current).cloned().collect()
    }
}

impl Host {
    pub(crate) async fn follow_disk_ids(self: Arc<Self>) {
        let (mut told, mut warned) = (BTreeSet::new(), BTreeSet::new());
        let mut retry = FIRST_RETRY;
        loop {
            let (ledger, vms) = {
                let registry = self.registry.lock();
                (registry.auditor, Vec::from_iter(registry.copies().map(|it| it.machine.clone())))
            };
            warned.retain(|guest| vms.iter().any(|it| it.shape().id == *guest));
            for machine in vms {
                if let Some(path) = self.find_disk_ids(&*machine).await
                    && let vm = machine.shape()
                    && warned.insert(vm.id)
                {
                    warn!(guest = vm.name, path, "another disk could pass for this one");
                }
            }
            let (due, mut has_failed) = (self.registry.lock().ids_to_tell(), false);
            let earlier = std::mem::take(&mut told);
            for (guest, FoundIds { edition, ids }) in due {
                let call = || {
                    self.uplink.call(|to| Box::pin(to.note_disk_ids(guest, edition, ids.clone())))
                };
                let entry = (guest, edition, ids.clone());
                if !earlier.contains(&entry) {
                    if call().await.is_err() {
                        has_failed = true;
                        continue;
                    }
                    info!(%guest, "the ledger now has its disks' identities");
                }
                told.insert(entry);
            }
            let rest = if has_failed { retry } else { LOOK_EVERY };
            retry = LOOK_EVERY.min(rest * 2);
            let has_new_ledger = self.until(|it| (it.auditor != ledger).then_some(()));
            if timeout(rest, has_new_ledger).await.is_ok() {
                (told, retry) = (BTreeSet::new(), FIRST_RETRY);
            }
        }
    }

    /// Notes those that the VM lacks. Returns the path of a disk that has none.
    async fn find_disk_ids(&self, machine: &dyn Machine) -> Option<String> {
        unidentified(&Vm::shown(&machine.shape().machine)?)?;
        // Until an adopted process has answered, its shape is the one that it was launched with.
        timeout(COMMAND_BUDGET, machine.status()).await.ok()?.ok()?;
        let shape = machine.shape();
        let (mut vm, _) = self.registry.lock().with_noted_ids(shape)?;
        unidentified(&vm)?;
        if vm.learn_ids(&self.vm_files()?.disk_ids(shape).await.ok()?) {
            let found = FoundIds { edition: vm.edition, ids: vm.device_ids.clone()? };
            self.note(|notes| notes.disk_ids.insert(shape.id, found));
            // At once, since a stopped VM may have other files open by the next daemon's time.
            self.keep_in_memory();
        }
        unidentified(&vm).cloned()
    }

    /// Before a launch, whose order may come from a ledger that has lost them.
    pub(crate) async fn check_noted_ids(&self, shape: &Shape) -> Result<()> {
        let noted = self.registry.lock().with_noted_ids(shape);
        match noted {
            Some((vm, true)) => self.check_disk_ids(vm, Instant::now() + ANSWERS_WITHIN).await,
            _ => Ok(()),
        }
    }

    /// Refuses to boot a stopped VM from other disks, where its process would not.
    pub(crate) async fn check_ids_before(
        &self,
        guest: GuestId,
        command: &Command,
        deadline: Instant,
    ) -> Result<()> {
        let boots = matches!(command, Command::Start { .. } | Command::Reboot);
        let copy = boots.then(|| self.registry.lock().addressee(guest).cloned()).flatten();
        let Some(copy) = copy.filter(|it| it.machine.shape().machine.is_some()) else {
            return Ok(());
        };
        let late = |_| Problem::unsent("the VM's process does not answer");
        // The command finds out by itself if the process has gone.
        let Ok(status) = timeout_at(deadline, copy.machine.status()).await.map_err(late)? else {
            return Ok(());
        };
        if status.state.is_off() {
            self.check_ages(copy.machine.shape(), deadline).await?;
        }
        let noted = self.registry.lock().with_noted_ids(copy.machine.shape());
        let Some((vm, has_more)) = noted else { return Ok(()) };
        // A supervisor of 0.5.1 checks no image.
        let is_current =
            status.build.as_deref() == self.config.platform.as_ref().map(|it| it.build());
        if !status.state.is_off() || is_current && !has_more {
            return Ok(());
        }
        self.check_disk_ids(vm, deadline).await
    }

    async fn check_disk_ids(&self, vm: Vm, deadline: Instant) -> Result<()> {
        let Some(files) = self.vm_files() else { return Ok(()) };
        let foreign =
            self.answer_of_storage(timeout_at(deadline, files.foreign_disk(vm)).await.ok())?;
        foreign.map_or(Ok(()), |cause| Err(Problem::new(Code::NoCapacity, cause)))
    }
}
