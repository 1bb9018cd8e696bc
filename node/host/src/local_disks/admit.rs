//! Gets a VM's files ready for a process: a new VM's, those of one that starts again, or empty ones
//! for a move.

use std::mem::take;
use std::time::Duration;

use stillpoint_api::{Code, Problem, Result, birthmark};
use stillpoint_handoff::AttemptId;
use stillpoint_handoff::disks::{Claim, Folder, Next, Step, Tenant, Tenants};
use stillpoint_machine::snapshot::Header;
use stillpoint_machine::{Origin, PAGE_BYTES};
use stillpoint_protocol::{Attempt, FilesAre, GuestFacts, Peer};
use stillpoint_runstate::{RunState, State};
use tokio::time::timeout;

use super::files::{Files, Hindrance, Known};
use super::paths::Bequest;
use super::{Lease, User};
use crate::Host;

/// For the end of an earlier part or process, which the ledger may have heard of first.
const TURN_WITHIN: Duration = Duration::from_secs(3);

/// A start under way.
pub struct Start {
    lease: Lease,
    /// For a new VM, the disks that its process is to make.
    to_make: Option<Vec<usize>>,
    bequests: Vec<Bequest>,
    /// The files' date before the start, if the same guest has had them.
    earlier: Option<Tenant>,
}

/// Once the rules ask for no more, has the note written again if `change` says that it must be.
fn and_note(next: Next, folder: &Folder, change: impl FnOnce() -> bool) -> Next {
    match folder.note() {
        Some(note) if next == Next::Proceed && change() => Next::Do(Step::Write(note)),
        _ => next,
    }
}

fn tidy(folder: &Folder, known: &mut Known) -> Next {
    known.keeping_note(folder.tidy(None))
}

/// Whether the VM is certain to come back stopped.
fn stays_off(origin: &Origin) -> bool {
    let Origin::New { start, stops, .. } = origin else { return false };
    stops.is_off() || matches!(start, stillpoint_machine::Start::Stopped) && stops.epoch == 0
}

impl Host {
    /// For every origin but a move. None for a guest without local disks.
    pub(crate) async fn start_disks(
        &self,
        guest: &GuestFacts,
        origin: &mut Origin,
    ) -> Result<Option<Start>> {
        if matches!(origin, Origin::Incoming(_)) {
            return Ok(None);
        }
        let Some(lease) = self.lease_alone(guest).await? else { return Ok(None) };
        let files = &lease.files;
        let is_first = files.set.0 == guest.id.0
            && matches!(origin, Origin::New { is_successor: false, .. } | Origin::Snapshot { .. });
        let generation = match origin {
            Origin::New { generation, .. } | Origin::Rescue { generation, .. } => *generation,
            Origin::Snapshot { .. } | Origin::Incoming(_) => 0,
        };
        let (tenant, mut to_make) = (Tenant::new(guest.id, generation), None);
        let (mut bequests, mut earlier) = (Vec::new(), None);
        if is_first {
            bequests = self.free_paths_of(files, true).await?;
            let adopt = |folder: &Folder, known: &mut Known| {
                known.label.tenants = Tenants::only(tenant);
                known.set_in_use(true);
                let missing = (0..).zip(folder.names()).filter(|(_, name)| name.is_none());
                to_make = Some(missing.map(|(disk, _)| disk).collect());
                folder.adopt()
            };
            files.follow(adopt).await.map_err(|it| self.in_the_way(files, it))?;
        } else {
            let refuse = |cause| self.cannot_start(files, cause);
            files.follow(tidy).await.map_err(refuse)?;
            self.settle_boot(files.set, None, true);
            let has_run = self.has_open_run(files);
            if has_run && files.known.lock().is_restored() {
                return Err(refuse(Hindrance::Refused));
            }
            if let Origin::Rescue { path, fits_local_disks, needs_memory, .. } = origin {
                let saved_in = self.attempt_saved_at(path).await?;
                let compare = |folder: &Folder, _: &mut Known| {
                    *fits_local_disks = saved_in.is_some_and(|id| folder.fits(id));
                    Next::Proceed
                };
                files.follow(compare).await.map_err(refuse)?;
                if *needs_memory && !*fits_local_disks {
                    return Err(Problem::invalid(
                        "its saved memory does not go with its local disks",
                    ));
                }
            }
            files.known.lock().has_restarted = true;
            let last = files.known.lock().label.tenants.of(guest.id);
            // A rest begins after the end of a run, which no daemon may have noted.
            let ended = |date| Tenants::only(date).half_tick(date);
            earlier = if has_run { last.and_then(ended) } else { last };
            let may_run = !stays_off(origin);
            let start = |folder: &Folder, known: &mut Known| {
                let enter = || known.label.tenants.enter(tenant) | known.set_in_use(may_run);
                and_note(folder.start(), folder, enter)
            };
            files.follow(start).await.map_err(refuse)?;
            // The folder keeps its new date even if the launch fails.
            match earlier.filter(|_| stays_off(origin)) {
                Some(from) => earlier = self.note_rest(files, from),
                None => self.forget_rest_until(files.set, tenant),
            }
        }
        Ok(Some(Start { lease, to_make, bequests, earlier }))
    }

    /// A new VM that did not start leaves the folder as it found it.
    pub(crate) async fn end_start_of_disks(&self, start: Option<Start>, started: Option<&State>) {
        let Some(Start { lease, to_make, bequests, earlier }) = start else { return };
        let files = &lease.files;
        if to_make.is_some() && files.read_anew().await.is_err() {
            return;
        } else if let Some(state) = started {
            let mut is_due = true;
            let note = |folder: &Folder, known: &mut Known| {
                and_note(folder.start(), folder, || {
                    known.set_in_use(state.run_state() != RunState::Stopped);
                    take(&mut is_due).then(|| known.label.tenants.note_start()).is_some()
                })
            };
            // If this fails, the next start or tick does it.
            let is_noted = files.follow(note).await.is_ok();
            let from = earlier.filter(|_| is_noted && state.run_state() == RunState::Stopped);
            return from.into_iter().for_each(|from| _ = self.note_rest(files, from));
        }
        let Some(to_make) = to_make else {
            // Nothing has run on the files, and an operator may now mend them.
            let unused = |folder: &Folder, known: &mut Known| {
                and_note(folder.sync(), folder, || known.set_in_use(false))
            };
            return drop(files.follow(unused).await);
        };
        let (paths, mut made) = (files.known.lock().label.paths.clone(), Vec::new());
        for disk in to_make {
            // Another file may have taken the name first.
            let is_its = files.storage.has_birthmark(&paths[disk], birthmark(files.set.0)).await;
            made.extend(is_its.unwrap_or(false).then_some(disk));
        }
        // If this fails, they are listed as orphaned.
        if files.follow(|folder, _| folder.disown(&made)).await.is_ok() {
            for bequest in bequests {
                let _ = bequest.undo().await;
            }
        }
    }

    /// For a VM that is libvirt's, so that nothing here will remove its disks or their bases.
    pub(crate) async fn disown_disks(&self, guest: &GuestFacts) -> Result<()> {
        let vm = stillpoint_api::Vm::shown(&guest.machine).unwrap_or_default();
        for path in Vec::from_iter(vm.local_bases().map(|base| base.path.clone())) {
            let Some(files) = self.vm_files() else { break };
            files.disown_base(path).await.map_err(|cause| self.unusable_folder(cause))?;
        }
        let Some(lease) = self.lease_alone(guest).await? else { return Ok(()) };
        let disowned = lease.files.follow(|folder, _| folder.disown(&[])).await;
        disowned.map_err(|it| self.in_the_way(&lease.files, it))
    }

    /// Makes the incoming files of a move. Also returns the attempt whose data they still have.
    pub(crate) async fn receive_disks(
        &self,
        attempt: &Attempt,
        source: &Peer,
    ) -> Result<Option<(Lease, Option<AttemptId>)>> {
        let Some(lease) = self.lease_alone(&attempt.guest).await? else { return Ok(None) };
        let (files, ticket) = (&lease.files, &attempt.ticket);
        self.free_paths_of(files, false).await?;
        files.follow(tidy).await.map_err(|it| self.in_the_way(files, it))?;
        let own = files.known.lock().at_rest().and_then(Folder::claim);
        // A connection from before the source's reboot is found dead only by using it.
        let word = match self.swap_claims(files, source, own).await {
            Err(problem) if problem.retryable => self.swap_claims(files, source, own).await,
            word => word,
        };
        // A repeat of this attempt would only be told that it has been seen.
        let word = word.map_err(|problem| Problem::new(Code::Failed, problem.detail))?;
        let Some(Claim::Reached(from)) = word.claim else {
            let detail =
                format!("{} lacks one of the VM's local disks, or their note", ticket.from);
            return Err(Problem::new(Code::Failed, detail));
        };
        let (heard, mut reused) = (word.release.or(word.claim), None);
        let tenant = Tenant::new(attempt.guest.id, ticket.generation + 1);
        let receive = |folder: &Folder, known: &mut Known| {
            let next = folder.receive(ticket.attempt, from, heard);
            if matches!(next, Next::Do(Step::Write(_))) {
                (reused, known.released) = (folder.left_by(), None);
                known.label.peer = Some(source.clone());
                known.label.tenants = Tenants::only(tenant);
            }
            next
        };
        files.follow(receive).await.map_err(|it| self.in_the_way(files, it))?;
        let are_same = files.note_births().await.map_err(|it| self.unusable_folder(it))?;
        self.reserve_space(files, &word).await?;
        Ok(Some((lease, reused.filter(|_| are_same))))
    }

    /// Whether the guest can start nowhere else, so that no cordon keeps it out.
    pub(crate) fn has_only_disks_of(&self, guest: &GuestFacts) -> bool {
        let disks = stillpoint_protocol::LocalDisks::of(&guest.machine);
        let files = disks.and_then(|it| self.local_disks.all.lock().get(&it.set).cloned());
        files.is_some_and(|files| files.known.lock().state_of_names() == FilesAre::Whole)
    }

    /// The attempt in which the copy in this file of the data folder was saved.
    async fn attempt_saved_at(&self, path: &str) -> Result<Option<AttemptId>> {
        let name = path.rsplit('/').next().unwrap_or(path);
        let header = async {
            let length = Header::length(&self.disk.read(name, 0, PAGE_BYTES).await?)?;
            Header::decode(&self.disk.read(name, 0, length).await?)
        };
        let unreadable = |cause| Problem::new(Code::Failed, format!("cannot read {path}: {cause}"));
        Ok(header.await.map_err(unreadable)?.rescue.map(|rescue| rescue.ticket.attempt))
    }

    async fn lease_alone(&self, guest: &GuestFacts) -> Result<Option<Lease>> {
        let Some(lease) = self.lease_disks(&guest.name, &guest.machine, User::Part) else {
            return Ok(None);
        };
        let alone = lease.files.until(|it| (it.parts + it.processes == 1).then_some(()));
        timeout(TURN_WITHIN, alone).await.map_err(|_| {
            Problem::unsent(format!(
                "a process or a move on {} has the VM's disks",
                self.config.name
            ))
        })?;
        self.check_own_folder(true).await?;
        lease.files.read_anew().await.map_err(|cause| self.unusable_folder(cause))?;
        Ok(Some(lease))
    }

    async fn free_paths_of(&self, files: &Files, may_inherit: bool) -> Result<Vec<Bequest>> {
        self.check_room_in_list()?;
        let paths = files.known.lock().label.paths.clone();
        self.free_paths(&paths, Some(files.set), may_inherit).await
    }

    fn in_the_way(&self, files: &Files, hindrance: Hindrance) -> Problem {
        let Hindrance::Refused = hindrance else { return self.unusable_folder(hindrance) };
        let (name, paths) = (&self.config.name, files.known.lock().label.paths.join(" or "));
        let detail = format!("{name} already has a file for {paths}, and replaces none");
        Problem::new(Code::NoCapacity, detail)
    }

    fn cannot_start(&self, files: &Files, hindrance: Hindrance) -> Problem {
        let Hindrance::Refused = hindrance else { return self.unusable_folder(hindrance) };
        let (name, guest) = (&self.config.name, files.known.lock().label.guest.clone());
        let detail =
            format!("{name} has no copy of {guest}'s local disks that is known to be current");
        Problem::new(Code::NoCapacity, detail)
    }
}
