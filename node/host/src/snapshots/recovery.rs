//! Starts a lost guest from its saved copy, which may lie on another host.

use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use stillpoint_api::{Code, Guest, Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_handoff::restart::Pass;
use stillpoint_machine::snapshot::Verifier;
use stillpoint_machine::{MachineError, Origin, Status};
use stillpoint_protocol::{
    COMMAND_BUDGET, Chunk, CopyReport, Identity, PeerClient, Recovery, Role,
};
use stillpoint_runstate::Stops;
use tokio::sync::{Notify, OnceCell};
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::keeper::CHUNK_BYTES;
use crate::Host;
use crate::copy::GuestCopy;
use crate::describe::describe;
use crate::disk::PARTIAL;
use crate::lifecycle::Reservation;

const CALL_BUDGET: Duration = Duration::from_secs(10);
/// For the calls that wait for the keeper's disk, as long as the keeper answers others.
const DISK_BUDGET: Duration = Duration::from_secs(120);
const GREET_EVERY: Duration = Duration::from_secs(2);
const CHUNKS_AT_ONCE: usize = 8;
/// A slow disk keeps commands from a guest that runs for no longer.
const UNSHOWN_AT_MOST: Duration = Duration::from_secs(1);

/// One greeting may be lost, or wait behind the file. A keeper that has restarted refuses them all.
async fn until_silent(keeper: PeerClient<'_>, guest: GuestId) -> Problem {
    let mut has_missed = false;
    loop {
        sleep(GREET_EVERY).await;
        match keeper.greet(Some(guest)).await {
            Err(problem) if has_missed => return problem,
            answer => has_missed = answer.is_err(),
        }
    }
}

/// A call that waits long for a disk may as well have been lost, so it is sent again meanwhile.
async fn hedged<T, F: Future<Output = Result<T>>>(call: impl Fn() -> F) -> Result<T> {
    let again = async |budgets| {
        sleep(CALL_BUDGET * budgets).await;
        call().await
    };
    tokio::select! {
        biased;
        answer = call() => answer,
        answer = again(1) => answer,
        answer = again(3) => answer,
    }
}

impl Host {
    pub(crate) async fn recover_guest(
        &self,
        recovery: &Recovery,
        stops: Option<Stops>,
        pass: Option<Pass>,
    ) -> Result<Guest> {
        let (store, name, rescue) = (&self.snapshots, &self.config.name, &recovery.rescue);
        let launch = CopyReport {
            guest: rescue.guest.clone(),
            generation: rescue.generation,
            role: Role::Starting,
        };
        let id = rescue.guest.id;
        let is_keeper = recovery.keeper.identity == Identity::Host(name.clone());
        self.update(|registry| {
            pass.map_or(Ok(()), |pass| registry.passes.admit(id, pass))?;
            if registry.is_launching(id) || !registry.copies_of(id).is_empty() {
                return Err(Problem::unsent(format!("a copy of the guest is on {name} already")));
            }
            // A host with a last copy has not been called safe to reboot.
            match recovery.in_place && is_keeper {
                true => self.reserve_room(registry, &launch),
                false => self.reserve(registry, &launch),
            }
        })?;
        let reservation = Reservation(self, &launch);

        let keeper =
            PeerClient { network: &*self.network, peer: &recovery.keeper, budget: CALL_BUDGET };
        // The next daemon clears a file of this name.
        let fetched = format!("{id}.{}{PARTIAL}", recovery.generation);
        let path = if is_keeper {
            store.claim(name, recovery).await?;
            store.get(&rescue.snapshot).await?.path
        } else {
            let fetch = async {
                let keeper = PeerClient { budget: DISK_BUDGET, ..keeper };
                hedged(|| keeper.claim_rescue(recovery.clone())).await?;
                self.fetch_rescue(keeper, recovery, &fetched).await
            };
            tokio::select! {
                biased;
                fetched = fetch => fetched?,
                silence = until_silent(keeper, id) => return Err(silence),
            }
            self.disk.path(&fetched)
        };
        // The launch ends the reservation, and another recovery may then make its own.
        std::mem::forget(reservation);
        let Recovery { generation, needs_memory, .. } = *recovery;
        let origin = Origin::Rescue {
            path,
            generation,
            needs_memory,
            fits_local_disks: false,
            stops: stops.unwrap_or_default(),
        };
        self.registry.lock().unshown.insert(id);
        let started = match self.start_process(&launch, origin).await {
            Ok(process) => self.settle_start(recovery, &launch, process, keeper, is_keeper).await,
            Err(problem) => {
                self.registry.lock().unshown.remove(&id);
                drop(Reservation(self, &launch));
                Err(problem)
            }
        };
        if !is_keeper {
            let _ = self.disk.remove(&fetched).await;
        }
        let guest = started?;
        warn!(
            guest = rescue.guest.name,
            snapshot = rescue.snapshot,
            "recovered from its saved copy"
        );
        self.beat_now.notify_one();
        self.copy_first_stops(id).await;
        Ok(guest)
    }

    /// Uses up the saved copy, unless the process has died by the time that this host has noted its
    /// start. Until then it shows as starting, so no command, move or ledger depends on it.
    async fn settle_start(
        &self,
        recovery: &Recovery,
        launch: &CopyReport,
        (copy, status): (Arc<GuestCopy>, Status),
        keeper: PeerClient<'_>,
        is_keeper: bool,
    ) -> Result<Guest> {
        let (store, machine, verdict) = (&self.snapshots, &copy.machine, OnceCell::new());
        let id = launch.guest.id;
        let show_if_alive = async || {
            if let Ok(Err(MachineError::Gone)) = timeout(COMMAND_BUDGET, machine.status()).await {
                machine.destroy().await;
                self.registry.lock().unshown.remove(&id);
                return false;
            }
            let _ = self.end_launch(launch, Ok(copy.clone()), |it, _| it.unshown.remove(&id));
            self.note_residents();
            true
        };
        let has_lived = async || *verdict.get_or_init(show_if_alive).await;
        let has_tried = Notify::new();
        let ours = async {
            let noted = store.note_start(recovery, has_lived()).await;
            has_tried.notify_one();
            store.look_for_rescues().await;
            noted
        };
        let theirs = async {
            let _ = timeout(UNSHOWN_AT_MOST, has_tried.notified()).await;
            has_lived().await && !is_keeper && keeper.use_up_rescue(recovery.clone()).await.is_ok()
        };
        let (noted, has_keeper_noted) = tokio::join!(biased; ours, theirs);

        if !has_lived().await {
            let died = format!("the guest has died as it started on {}", self.config.name);
            drop(Reservation(self, launch));
            return Err(match noted {
                Ok(()) => Problem::new(Code::Failed, format!("{died}; its saved copy is kept")),
                Err(problem) => Problem::unreachable(format!("{died}, and {problem}")),
            });
        }
        match noted {
            // If this fails, it stays as an ordinary snapshot.
            Ok(()) if is_keeper => _ = store.delete(&recovery.rescue.snapshot).await,
            // Either host's record refuses the next recovery, since that asks them all.
            Err(problem) if !has_keeper_noted => {
                let detail = format!("the guest has started, but no host has noted it: {problem}");
                return Err(Problem::unreachable(detail));
            }
            _ => {}
        }
        Ok(describe(self, machine.shape(), machine.pid(), status))
    }

    /// Ends because the file does.
    async fn fetch_rescue(
        &self,
        keeper: PeerClient<'_>,
        recovery: &Recovery,
        name: &str,
    ) -> Result<()> {
        let unwritten = |error| {
            Problem::new(Code::Failed, format!("cannot write {}: {error}", self.disk.path(name)))
        };
        let mut file = self.disk.create(name).await.map_err(unwritten)?;
        let (guest, mut verifier) = (recovery.rescue.guest.id, Verifier::default());
        let reads = (0..)
            .step_by(CHUNK_BYTES)
            .map(|offset| hedged(move || keeper.read_rescue(guest, offset)));
        let mut chunks = stream::iter(reads).buffered(CHUNKS_AT_ONCE);
        while let Some(Chunk(bytes)) = chunks.next().await.transpose()? {
            if bytes.is_empty() {
                break;
            }
            verifier.add(&bytes).map_err(Problem::invalid)?;
            file.append(bytes).await.map_err(unwritten)?;
        }
        verifier.finish().map_err(Problem::invalid)?;
        file.commit().await.map_err(unwritten)
    }
}
