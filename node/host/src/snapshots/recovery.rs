//! Starts a lost guest from its saved copy, which may lie on another host.

use std::sync::{Arc, Once};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use stillpoint_api::{Code, Guest, Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_handoff::restart::Pass;
use stillpoint_machine::snapshot::Verifier;
use stillpoint_machine::{MachineError, Origin, Status};
use stillpoint_protocol::{
    COMMAND_BUDGET, Chunk, CopyReport, Identity, PeerClient, Recovery, spawn,
};
use stillpoint_runstate::{Order, Stops};
use tokio::sync::{Notify, OnceCell};
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::keeper::CHUNK_BYTES;
use crate::copy::{GuestCopy, launch_of};
use crate::describe::describe;
use crate::disk::PARTIAL;
use crate::lifecycle::Reservation;
use crate::{Host, problem_of};

const CALL_BUDGET: Duration = Duration::from_secs(10);
/// For the calls that wait for the keeper's disk, as long as the keeper answers others.
const DISK_BUDGET: Duration = Duration::from_secs(120);
const GREET_EVERY: Duration = Duration::from_secs(2);
const CHUNKS_AT_ONCE: usize = 8;
/// A slow disk holds a guest up for no longer, if the keeper's is another.
const OWN_DISK_FIRST: Duration = Duration::from_secs(1);
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// How a try to let a loaded guest run has ended.
enum Start {
    Made,
    /// It has never run. With an error, its copy may count as used all the same.
    Died(Result<()>),
    Waits(Problem),
}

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
        let (id, launch) = (rescue.guest.id, launch_of(recovery));
        let loaded_by = serde_json::to_string(recovery).map_err(Problem::invalid)?;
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
            stops: Stops { loaded_by: Some(loaded_by), ..stops.unwrap_or_default() },
        };
        self.registry.lock().unshown.insert(id);
        let started = match self.start_process(&launch, origin).await {
            Ok(process) => self.settle_start(recovery, &launch, process).await,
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

    /// Answers after the first try, and goes on until the guest runs or has died.
    async fn settle_start(
        &self,
        recovery: &Recovery,
        launch: &CopyReport,
        (copy, mut status): (Arc<GuestCopy>, Status),
    ) -> Result<Guest> {
        match self.try_start(recovery, launch, &copy).await {
            Start::Made => {
                status.state.loaded_by = None;
                Ok(describe(self, copy.machine.shape(), copy.machine.pid(), status))
            }
            Start::Died(kept) => {
                let died = format!("the guest has died as it started on {}", self.config.name);
                Err(match kept {
                    Ok(()) => Problem::new(Code::Failed, format!("{died}; its saved copy is kept")),
                    Err(problem) => Problem::unreachable(format!("{died}, and {problem}")),
                })
            }
            Start::Waits(problem) => {
                let (host, recovery, launch) = (self.shared(), recovery.clone(), launch.clone());
                spawn(async move {
                    while let Start::Waits(_) = host.try_start(&recovery, &launch, &copy).await {
                        sleep(TRY_AGAIN_AFTER).await;
                    }
                });
                Err(Problem::unreachable(format!(
                    "the guest is loaded, and runs once a host has noted that: {problem}"
                )))
            }
        }
    }

    /// Until the guest runs it shows as starting, so no command, move or ledger depends on it.
    async fn try_start(
        &self,
        recovery: &Recovery,
        launch: &CopyReport,
        copy: &Arc<GuestCopy>,
    ) -> Start {
        let (id, shown) = (launch.guest.id, Once::new());
        let show = || {
            shown.call_once(|| {
                let _ = self.end_launch(launch, Ok(copy.clone()), |it, _| it.unshown.remove(&id));
                self.note_residents();
            })
        };
        let start = self.use_up_and_run(recovery, copy, show).await;
        if let Start::Died(_) = start {
            copy.machine.destroy().await;
            self.registry.lock().unshown.remove(&id);
            drop(Reservation(self, launch));
        }
        start
    }

    /// For a guest that an earlier daemon has left waiting.
    pub(crate) async fn finish_recovery(self: Arc<Self>, recovery: Recovery, copy: Arc<GuestCopy>) {
        let show = || {
            self.note_residents();
            self.beat_now.notify_one();
        };
        while let Start::Waits(problem) = self.use_up_and_run(&recovery, &copy, show).await {
            warn!(guest = recovery.rescue.guest.name, %problem, "a recovered guest cannot run yet");
            sleep(TRY_AGAIN_AFTER).await;
        }
    }

    /// Uses up the saved copy unless the process has died, and only then lets the guest run. This
    /// host's record will do, or the keeper's, since the next recovery asks them all.
    async fn use_up_and_run(
        &self,
        recovery: &Recovery,
        copy: &GuestCopy,
        on_run: impl Fn(),
    ) -> Start {
        let (store, machine) = (&self.snapshots, &copy.machine);
        let keeper =
            PeerClient { network: &*self.network, peer: &recovery.keeper, budget: CALL_BUDGET };
        let is_keeper = recovery.keeper.identity == Identity::Host(self.config.name.clone());
        let (verdict, let_run, has_tried) = (OnceCell::new(), OnceCell::new(), Notify::new());
        let is_alive = async || {
            !matches!(timeout(COMMAND_BUDGET, machine.status()).await, Ok(Err(MachineError::Gone)))
        };
        let has_lived = async || *verdict.get_or_init(is_alive).await;
        let run = async || {
            let order = async || match machine.order(&Order::LetRun, COMMAND_BUDGET).await {
                // It may have run before it died.
                Ok(_) | Err(MachineError::Gone) => Ok(()),
                Err(error) => Err(problem_of(error)),
            };
            if let_run.get_or_init(order).await.is_ok() {
                self.update(|_| copy.note_start());
                on_run();
            }
        };
        let ours = async {
            let noted = store.note_start(recovery, has_lived()).await;
            if noted.is_ok() && has_lived().await {
                // First, since the next daemon finishes only what a guest still waits for. If this
                // fails, it stays as an ordinary snapshot.
                if is_keeper {
                    let _ = store.delete(&recovery.rescue.snapshot).await;
                }
                run().await;
            }
            has_tried.notify_one();
            store.look_for_rescues().await;
            noted
        };
        let theirs = async {
            let _ = timeout(OWN_DISK_FIRST, has_tried.notified()).await;
            if !is_keeper
                && has_lived().await
                && keeper.use_up_rescue(recovery.clone()).await.is_ok()
            {
                run().await;
            }
        };
        let (noted, ()) = tokio::join!(biased; ours, theirs);

        if !has_lived().await {
            return Start::Died(noted);
        }
        let_run.into_inner().unwrap_or(noted).map_or_else(Start::Waits, |()| Start::Made)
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
