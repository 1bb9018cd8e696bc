//! Why a VM cannot be given to libvirt, and the start of its export.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::path::Path;
use std::sync::Arc;

use stillpoint_api::{Code, Export, Problem, Result, Storage, Vm};
use stillpoint_handoff::takeover::{Direction, Record};
use stillpoint_libvirt::{Leaving, write_domain};
use stillpoint_protocol::{COMMAND_BUDGET, GuestFacts};
use stillpoint_runstate::{HoldKind, State, Tenure};
use tokio::sync::OwnedMutexGuard;
use tokio::time::timeout;

use super::driver::{Driver, Task};
use super::libvirt::{Definition, Domain};
use super::record::Stored;
use super::{failed, rpc};
use crate::copy::{GuestCopy, facts_of};
use crate::vm_files::ANSWERS_WITHIN;
use crate::{Host, problem_of};

/// What only an export's first daemon knows, and needs.
pub struct Departure {
    pub copy: Arc<GuestCopy>,
    /// The XML of a domain that waits for a stream.
    pub incoming: String,
    _no_captures: OwnedMutexGuard<()>,
}

fn busy(guest: &str) -> Problem {
    Problem::new(Code::AlreadyMigrating, format!("{guest} is being moved, saved or deleted"))
}

fn refusal(guest: &str, cause: impl Display) -> Problem {
    Problem::invalid(format!("{guest} cannot go to libvirt: {cause}"))
}

/// libvirt has no local folder.
fn spell_out_paths(vm: &mut Vm, local_folder: &Path) {
    for disk in vm.disks.iter_mut().chain(&mut vm.nvram) {
        disk.storage = Storage::Shared;
        for path in disk.backing.iter_mut().map(|it| &mut it.path).chain([&mut disk.path]) {
            *path = local_folder.join(&*path).display().to_string();
        }
    }
}

/// Whether its domain is to run. libvirt knows one pause, which never ends by itself.
pub fn runs_under_libvirt(guest: &str, state: &State) -> Result<bool> {
    let has = |kind| state.holds.iter().any(|hold| hold.kind == kind);
    let cause = if state.tenure != Tenure::Owner || state.loaded_by.is_some() {
        return Err(busy(guest));
    } else if has(HoldKind::PowerOff) || has(HoldKind::Panic) {
        "is stopped"
    } else if state.suspended_at.is_some() {
        "is suspended"
    } else if state.pending_shutdown().is_some() {
        "is shutting down"
    } else if state.holds.iter().any(|it| it.kind != HoldKind::Pause || it.until.is_some()) {
        "has a hold that libvirt could not end"
    } else {
        return Ok(state.holds.is_empty());
    };
    Err(Problem::new(Code::NotReady, format!("{guest} {cause}, so libvirt cannot take it live")))
}

impl Host {
    /// libvirt is given paths, whatever files they lead to. Returns the size of each disk.
    pub(super) async fn check_files_for_domain(
        &self,
        copy: &GuestCopy,
    ) -> Result<BTreeMap<String, u64>> {
        let shape = copy.machine.shape();
        let Some((files, vm)) = self.vm_files().zip(Vm::shown(&shape.machine)) else {
            return Ok(BTreeMap::new());
        };
        let looked = timeout(ANSWERS_WITHIN, files.check_those_for_domain(vm, copy.machine.pid()));
        let looked = looked.await.map_err(|_| failed("its storage does not answer"))?;
        looked.map_err(|cause| refusal(&shape.name, cause))
    }

    /// Returns once the guest is libvirt's, or is Stillpoint's as before.
    pub(crate) async fn export_guest(
        &self,
        guest: GuestFacts,
        autostart: bool,
        dry_run: bool,
    ) -> Result<Export> {
        let turn = self.takeovers.take().await?;
        let copy = self.registry.lock().addressee(guest.id).cloned();
        let guest = copy.as_ref().map_or(guest, |it| facts_of(it.machine.shape()));
        let GuestFacts { id, name, vcpus, memory_bytes, machine } = &guest;
        let refuse = |cause: String| refusal(name, cause);
        let mut vm = Vm::shown(machine).ok_or_else(|| refuse("it is no VM".into()))?;
        let has_local_disks = vm.local_disks().next().is_some();
        let folder = self.qemu().and_then(|offer| offer.local_folder.clone());
        folder.iter().for_each(|folder| spell_out_paths(&mut vm, Path::new(folder)));
        let (vcpus, memory_bytes) = (*vcpus, *memory_bytes);
        let leaving = Leaving {
            name,
            id: id.0,
            vcpus,
            memory_bytes,
            vm: &vm,
            sizes: &BTreeMap::new(),
            clock_offset_s: 0,
        };
        let written = write_domain(&leaving).map_err(refuse)?;
        let domain = Domain { name: written.name, uuid: written.uuid };
        let answer = |xml| Export { host: self.config.name.clone(), domain: name.clone(), xml };

        let (mut libvirt, socket) = self.open_libvirt().await?;
        let has_its_uuid = libvirt.power(&domain).await?.is_some();
        let Some(copy) = copy else {
            if !has_its_uuid || self.registry.lock().notes.deleted_below(*id).is_none() {
                return Err(self.not_here(*id));
            } else if autostart
                && !libvirt.definition(&domain).await?.is_some_and(|it| it.autostart)
            {
                let detail = format!("libvirt already has {name}, without autostart");
                return Err(Problem::new(Code::AlreadyExists, detail));
            }
            return Ok(answer(written.defined));
        };
        if has_its_uuid || libvirt.find(&domain.name).await?.is_some() {
            let detail = format!("libvirt already has a domain with the name or UUID of {name}");
            return Err(Problem::new(Code::AlreadyExists, detail));
        }
        let state = timeout(COMMAND_BUDGET, self.refresh(&copy)).await;
        let state = state.map_err(|_| Problem::unsent(format!("{name} does not answer")))?;
        let state = state.map_err(problem_of)?;
        let runs = runs_under_libvirt(name, &state)?;
        // After a move, they get their own names a moment later.
        if has_local_disks && !self.has_only_disks_of(&guest) {
            return Err(busy(name));
        }
        let _no_captures = copy.capturing.try_shut_out().ok_or_else(|| busy(name))?;
        let folder = Path::new(folder.as_deref().unwrap_or_default());
        let sizes = self.check_files_for_domain(&copy).await?.into_iter();
        let sizes =
            &sizes.map(|(path, bytes)| (folder.join(path).display().to_string(), bytes)).collect();
        let clock_offset_s = state.clock_offset_s.unwrap_or(0);
        let written =
            write_domain(&Leaving { sizes, clock_offset_s, ..leaving }).map_err(refuse)?;
        let (answer, xml) = (answer(written.defined.clone()), written.defined);
        match libvirt.rehearse(&written.incoming).await {
            Err(cause @ rpc::Error::Refused { .. }) => return Err(refusal(name, cause)),
            rehearsed => rehearsed?,
        }
        if dry_run {
            return Ok(answer);
        }

        libvirt.follow(&domain).await?;
        let stored = Stored {
            record: Record { direction: Direction::Export, is_committed: false, runs },
            guest: guest.clone(),
            generation: state.generation,
            is_listed: true,
            socket,
            domain,
            images: stillpoint_libvirt::drift::images_of(&xml).map_err(refuse)?,
            definition: Some(Definition { xml, autostart }),
            theirs: None,
            machine_boot: self.config.facts.machine.boot,
            cause: crate::event_log::current_cause(),
        };
        self.update(|registry| {
            // A later daemon must find just one process, and no move may be about to begin.
            let moves = registry.attempts.under_way();
            let mut moving = moves.iter().filter_map(|it| it.unverified());
            let is_alone = registry.copies_of(*id).len() == 1 && !registry.is_launching(*id);
            if copy.is_doomed() || !is_alone || moving.any(|it| it.guest.id == *id) {
                return Err(busy(name));
            }
            registry.with_libvirt = Some(stored.report());
            Ok(())
        })?;
        let task = Task::Export(Departure { copy, incoming: written.incoming, _no_captures });
        Driver::begin(self.shared(), (stored, Default::default()), task, libvirt, turn)
            .await
            .map(|()| answer)
    }
}
