//! Starting, adopting and ending guest processes.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use stillpoint_api::{Code, GuestState, NewGuest, Problem, Result, Vm};
use stillpoint_handoff::copy::was_deleted;
use stillpoint_handoff::{GuestId, Incarnation};
use stillpoint_machine::takeover::is_with_libvirt;
use stillpoint_machine::{Machine, MachineError, Origin, Start, Status, StoredMark};
use stillpoint_protocol::{CopyReport, GuestFacts, HostTime, Role, spawn};
use stillpoint_runstate::{Stops, Tenure};
use tokio::time::{sleep, timeout};
use tracing::warn;

use crate::copy::{GuestCopy, shape_of};
use crate::local_disks::{Lease, User};
use crate::registry::Registry;
use crate::{Host, problem_of};

/// A start may have failed on a disk that hangs, which must not hold up the answer.
const SECOND_LOOK: Duration = Duration::from_secs(2);

/// Shows the guest as starting on this host, and keeps its room.
pub(crate) struct Reservation<'a>(pub &'a Host, pub &'a CopyReport);

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        let Self(host, ours) = self;
        let is_ours = |other: &CopyReport| (&other.guest, &other.role) == (&ours.guest, &ours.role);
        host.update(|registry| registry.launching.retain(|other| !is_ours(other)));
    }
}

pub(crate) fn start_in(state: Option<GuestState>) -> Start {
    match state {
        Some(GuestState::Paused) => Start::Paused,
        Some(GuestState::Suspended) => Start::Suspended,
        Some(GuestState::Stopped) => Start::Stopped,
        _ => Start::Running,
    }
}

impl Host {
    /// Starts a new guest, or waits for the one that an earlier call with this id started. It inherits the
    /// `stops` of a lost guest whose successor it is, or only the requests of an earlier namesake.
    pub(crate) async fn create_guest(
        &self,
        id: GuestId,
        mut guest: NewGuest,
        first_epoch: u64,
        auditor: Option<Incarnation>,
        (stops, is_successor): (Stops, bool),
        lapses: Option<HostTime>,
    ) -> Result<()> {
        // The controller has refused misspelt keys, so these are a later release's.
        guest.unknown.clear();
        guest.check()?;
        // A ledger that has forgotten it would take one that is starting for its own.
        let (start, role) = match guest.domain {
            Some(_) => (Start::Awaiting, Role::Unknown),
            None => (start_in(guest.state), Role::Starting),
        };
        let launch = CopyReport { guest: GuestFacts::of(id, &guest), generation: 0, role };
        let is_repeat = self.update(|registry| {
            let known = registry.created.get(&id).is_some()
                || registry.is_launching(id)
                || !registry.copies_of(id).is_empty()
                || registry.notes.departed.get(&id).is_some();
            if !known {
                if auditor.is_some_and(|auditor| auditor != registry.auditor) {
                    return Err(Problem::new(
                        Code::TooLate,
                        "the ledger or the daemon has restarted",
                    ));
                }
                if lapses.is_some_and(|it| {
                    it.boot != self.boot || it.since_start <= self.started.elapsed()
                }) {
                    return Err(Problem::new(Code::TooLate, "the order has lapsed"));
                }
                // Even if it is refused, since the controller then creates the guest elsewhere.
                registry.created.insert(id, ());
                match guest.domain {
                    Some(_) => self.reserve_room(registry, &launch)?,
                    None => self.reserve_for(registry, &launch, is_successor)?,
                }
            }
            Ok::<_, Problem>(known)
        })?;
        if is_repeat {
            self.until(|registry| (!registry.is_launching(id)).then_some(())).await;
        } else {
            // Only now, or the order would lapse while a slow disk is read.
            let reservation = Reservation(self, &launch);
            let origin = match &guest.snapshot {
                Some(snapshot) => Origin::Snapshot {
                    path: self.snapshots.get(snapshot).await?.path,
                    start,
                    first_epoch,
                    stops,
                },
                None => Origin::New {
                    workload: serde_json::to_string(&guest.workload).map_err(Problem::invalid)?,
                    start,
                    first_epoch,
                    is_successor,
                    generation: 0,
                    stops,
                },
            };
            let started = match &guest.domain {
                Some(domain) => Box::pin(self.import_domain(reservation, domain, origin)).await,
                None => {
                    std::mem::forget(reservation);
                    self.launch(&launch, origin, |_, _| ()).await
                }
            };
            if let Err(problem) = started {
                // The process opens the file, which may have been deleted by then.
                if let Some(snapshot) = guest.snapshot.filter(|_| problem.code == Code::Failed)
                    && let Ok(Err(gone)) = timeout(SECOND_LOOK, self.snapshots.get(&snapshot)).await
                    && gone.code == Code::NotFound
                {
                    return Err(gone);
                }
                return Err(problem);
            }
            self.note_residents();
        }
        self.copy_first_stops(id).await;
        Ok(())
    }

    pub(crate) fn reserve(&self, registry: &mut Registry, launch: &CopyReport) -> Result<()> {
        self.reserve_for(registry, launch, launch.generation > 0)
    }

    fn reserve_for(
        &self,
        registry: &mut Registry,
        launch: &CopyReport,
        was_lost: bool,
    ) -> Result<()> {
        // A host that is a lost VM's only place has not been called safe to reboot.
        let is_pinned = || registry.notes.record.rules(launch.guest.id).is_some_and(|it| it.pinned);
        let has_local_base = || {
            let vm = Vm::shown(&launch.guest.machine);
            vm.is_some_and(|it| it.local_bases().count() > 0 && it.local_disks().count() == 0)
        };
        let returns = launch.role == Role::Starting
            && (self.has_only_disks_of(&launch.guest)
                || was_lost && (is_pinned() || has_local_base()));
        if !returns || !registry.notes.locked_guests(&self.config.name).is_empty() {
            registry.check_open(&self.config.name)?;
        }
        self.reserve_room(registry, launch)
    }

    /// Whatever its cordons say.
    pub(crate) fn reserve_room(&self, registry: &mut Registry, launch: &CopyReport) -> Result<()> {
        self.check_fit(self.lack_of_threads(registry, launch))?;
        let capacity = self.config.facts.memory_bytes;
        registry.check_room(&self.config.name, capacity, launch.guest.memory_bytes)?;
        registry.launching.push(launch.clone());
        Ok(())
    }

    /// Turns a reservation into a process. `enrol` runs at the instant at which the copy appears.
    pub(crate) async fn launch<T>(
        &self,
        launch: &CopyReport,
        origin: Origin,
        enrol: impl FnOnce(&mut Registry, &Arc<GuestCopy>) -> T,
    ) -> Result<T> {
        let started = self.start_process(launch, origin).await;
        self.end_launch(launch, started.map(|(copy, _)| copy), enrol)
    }

    /// Nothing reaches the process, and it shows as starting, until [`Self::end_launch`].
    pub(crate) async fn start_process(
        &self,
        launch: &CopyReport,
        mut origin: Origin,
    ) -> Result<(Arc<GuestCopy>, Status)> {
        let shape = shape_of(&launch.guest);
        if let Origin::New { stops, .. }
        | Origin::Snapshot { stops, .. }
        | Origin::Rescue { stops, .. } = &mut origin
        {
            Box::pin(self.fetch_archive(stops)).await;
        }
        let is_move = matches!(origin, Origin::Incoming(_));
        // A move has done so before it made its files.
        if !is_move {
            self.check_image_folders(&shape, &origin).await?;
        }
        let disks = self.start_disks(&launch.guest, &mut origin).await?;
        let started = self.launch_process(launch, origin).await;
        self.end_start_of_disks(disks, started.as_ref().ok().map(|(_, it)| &it.state)).await;
        if started.is_ok() && self.vms().is_some() {
            self.remember_image_folders(shape, is_move).await;
        }
        started
    }

    fn new_copy(&self, machine: Arc<dyn Machine>, status: Option<Status>) -> Arc<GuestCopy> {
        let disks =
            self.lease_disks(&machine.shape().name, &machine.shape().machine, User::Process);
        GuestCopy::new(machine, status, disks)
    }

    async fn launch_process(
        &self,
        launch: &CopyReport,
        origin: Origin,
    ) -> Result<(Arc<GuestCopy>, Status)> {
        self.fetch_labels_for_hook(&launch.guest).await?;
        let started = async {
            let machine = self.hypervisor.launch(&shape_of(&launch.guest), origin).await?;
            match machine.status().await {
                Ok(status) => Ok((self.new_copy(machine, Some(status.clone())), status)),
                Err(error) => {
                    machine.destroy().await;
                    Err(error)
                }
            }
        };
        // A shutdown waits only for processes, and the reservation may be minutes old.
        self.check_stays_up()?;
        match started.await {
            Ok(started) => Ok(started),
            Err(error @ (MachineError::Invalid(_) | MachineError::NoRoom(_))) => {
                Err(problem_of(error))
            }
            Err(error) => Err(self.explain_failed_start(error).await),
        }
    }

    pub(crate) fn end_launch<T>(
        &self,
        launch: &CopyReport,
        started: Result<Arc<GuestCopy>>,
        enrol: impl FnOnce(&mut Registry, &Arc<GuestCopy>) -> T,
    ) -> Result<T> {
        self.update(|registry| {
            registry
                .launching
                .retain(|other| (&other.guest, &other.role) != (&launch.guest, &launch.role));
            let copy = started?;
            registry.add(copy.clone());
            spawn(self.shared().mourn(copy.clone()));
            Ok(enrol(registry, &copy))
        })
    }

    /// Takes over what an earlier daemon left.
    pub(crate) fn adopt(
        &self,
        machines: Vec<Arc<dyn Machine>>,
        marks: Vec<Arc<dyn StoredMark>>,
    ) -> Result<()> {
        // Any of them may be in a move, and have lost its mark.
        let shapes = machines.iter().map(|machine| machine.shape());
        let unsure =
            Vec::from_iter(shapes.map(|it| self.lease_disks(&it.name, &it.machine, User::Part)));
        let copies: Vec<_> = machines.into_iter().map(|it| self.new_copy(it, None)).collect();
        self.update(|registry| copies.iter().for_each(|copy| registry.add(copy.clone())));
        self.adopt_marks(marks);
        for (copy, disks) in copies.into_iter().zip(unsure) {
            spawn(self.shared().mourn(copy.clone()));
            spawn(self.shared().resume_care(copy, disks));
        }
        Ok(())
    }

    /// Finishes whatever the last daemon had under way with this copy.
    async fn resume_care(self: Arc<Self>, copy: Arc<GuestCopy>, _disks: Option<Lease>) {
        let state = loop {
            let adopted = match self.refresh(&copy).await {
                Ok(state) if state.tenure.ticket().is_some_and(is_with_libvirt) => Ok(state),
                Ok(state) => self.adopt_unmarked(&copy, &state).map(|()| state),
                // Its hypervisor may linger, and a delete must wait for that.
                Err(MachineError::Gone) => return copy.is_doomed.store(true, Relaxed),
                Err(error) => Err(problem_of(error)),
            };
            match adopted {
                Ok(state) => break state,
                Err(error) => warn!(guest = copy.machine.shape().name, %error, "could not adopt"),
            }
            sleep(Duration::from_secs(1)).await;
        };
        self.beat_now.notify_one();
        if state.tenure == Tenure::Ended {
            if was_deleted(&state) {
                self.note_deletion(&copy);
            }
            self.discard(&copy).await;
        } else if let Some(Ok(recovery)) = state.loaded_by.as_deref().map(serde_json::from_str) {
            spawn(self.finish_recovery(recovery, copy));
        }
    }

    async fn mourn(self: Arc<Self>, copy: Arc<GuestCopy>) {
        tokio::select! {
            biased;
            () = copy.machine.gone() => {}
            never = self.follow_stops(&copy) => match never {},
            never = self.archive_requests(&copy) => match never {},
        }
        if copy.has_right() {
            warn!(guest = copy.machine.shape().name, "the guest's process has died");
            self.beat_now.notify_one();
        }
        copy.disks.lock().take();
        self.update(|registry| registry.remove(&copy));
    }

    pub(crate) async fn discard(&self, copy: &Arc<GuestCopy>) {
        self.until_deletion_is_recorded(copy.machine.shape().id).await;
        copy.machine.destroy().await;
        self.update(|registry| registry.remove(copy));
    }
}
