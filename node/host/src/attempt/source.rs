//! The source's pages, from the first until the guest is held for its seal.

use std::sync::Arc;
use std::sync::atomic::{
    AtomicBool,
    Ordering::{Relaxed, SeqCst},
};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::select_ok;
use parking_lot::Mutex;
use stillpoint_api::{Code, Problem, Result};
use stillpoint_handoff::{AttemptId, Mark, Side};
use stillpoint_machine::MachineError;
use stillpoint_protocol::{COMMAND_BUDGET, Mandate, Peer, PeerClient, Plan, Shortfall, spawn};
use stillpoint_runstate::Order;
use stillpoint_transfer::{Outbound, TransferError};
use tokio::sync::{Notify, OwnedMutexGuard};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::final_pause::{FinalPause, Tries};
use super::label::Label;
use super::{Failure, Part, Step};
use crate::{Host, shutdown_for_move};

const CLEAR_AGAIN_AFTER: Duration = Duration::from_millis(50);
/// A shorter one is spared two writes to the disk.
const LONG_COPY: Duration = Duration::from_millis(200);
/// So is one that its link can carry in half of this, unless it lasts this long all the same.
const BRIEF_COPY: Duration = Duration::from_millis(1500);
const DISK_PATIENCE: Duration = Duration::from_secs(1);
const STORED_WITHIN: Duration = Duration::from_secs(10);
/// Longer than it usually takes from the clearance to the final pause.
const SHUT_OUT_FOR: Duration = Duration::from_secs(1);

/// How the ledger's clearance stands.
#[derive(Default)]
struct Clearance {
    is_given: AtomicBool,
    /// While it is awaited: what holds it up.
    hindrance: Mutex<Option<String>>,
}

impl Failure {
    fn shortfall(&self) -> Option<Shortfall> {
        use TransferError::{Blackout, Deadline, MinProgress, TooFar};
        Some(match self {
            Self::Transfer(
                Blackout { blackout: needed, .. } | MinProgress { blackout: needed, .. },
            ) => Shortfall::Writes(*needed),
            Self::Transfer(TooFar { needed, .. }) => Shortfall::Distance(*needed),
            Self::Transfer(Deadline { .. }) | Self::Deadline => Shortfall::Deadline,
            Self::Overrun(..) => Shortfall::Overrun,
            _ => return None,
        })
    }
}

impl Host {
    pub(crate) fn start_sending(&self, plan: Plan, mandate: Mandate) -> Result<()> {
        let (guest, ticket) = (plan.attempt.guest.id, &plan.attempt.ticket);
        let part = self.update(|registry| {
            if registry.attempts.has_seen(ticket.attempt) {
                return Ok(None);
            }
            let owner = registry.addressee(guest).cloned().filter(|copy| {
                let generation = copy.state().map(|state| state.generation);
                copy.has_right() && !copy.is_doomed() && generation == Some(ticket.generation)
            });
            let owner = owner.ok_or_else(|| {
                Problem::new(
                    Code::NotHere,
                    format!("{} does not run the copy that the attempt names", self.config.name),
                )
            })?;
            // Two copies would each take pages out of the other's dirty log.
            let mut parts = registry.attempts.parts.values();
            if parts.any(|part| part.side() == Side::Source && Arc::ptr_eq(&part.copy, &owner)) {
                return Err(Problem::new(
                    Code::AlreadyMigrating,
                    "the source has not finished an earlier attempt",
                ));
            }
            let label = Label::new(&plan.attempt, mandate.clone(), Side::Source, &owner);
            let part = Part::new(self.make_mark(registry, label, Mark::Open)?, &owner, None);
            Ok(Some(registry.attempts.begin(part)))
        })?;
        if let Some(part) = part {
            part.trace.disks().iter().for_each(|it| it.known.lock().has_restarted = false);
            let host = self.shared();
            spawn(
                async move { host.play(&part, host.send_pages(&part, &plan, mandate.peer)).await },
            );
        }
        Ok(())
    }

    pub(crate) fn may_have_asked_for_clearance(&self, id: AttemptId) -> Result<bool> {
        let part = self.registry.lock().attempts.parts.get(&id).cloned();
        let part = part.filter(|part| part.side() == Side::Source);
        let none = || Problem::new(Code::NotFound, "no such copy");
        part.map(|part| part.may_be_cleared.load(SeqCst)).ok_or_else(none)
    }

    async fn send_pages(&self, part: &Part, plan: &Plan, to: Peer) {
        // A process that is recalled may hang, and die before it has the guest back.
        tokio::select! {
            biased;
            () = part.until_marked(Mark::is_final) => {}
            sent = self.send_guest(part, plan, to) => {
                if let Err(failure) = sent {
                    failure.shortfall().inspect(|it| _ = part.trace.shortfall.set(*it));
                    part.fail_unless_dead(failure).await;
                }
            }
        }
    }

    async fn send_guest(&self, part: &Part, plan: &Plan, to: Peer) -> Result<(), Failure> {
        let deadline = Instant::now() + *part.trace.time_given.get_or_init(|| plan.time_left);
        let _threads = self.reserve_threads_to_send(&part.copy.report(), deadline).await?;
        let machine = &part.copy.machine;
        let mut outbound = Outbound::new(
            self.config.link.clone(),
            self.network.clone(),
            machine.clone(),
            to.clone(),
            plan,
            deadline,
            part.trace.progress.clone(),
        )
        .trusting_log(self.trust_in_log_for(machine.shape()));
        let (clearance, mut tries) = (Clearance::default(), Tries::new(self, part, plan, deadline));
        // Each pass after the first follows a seal that came too late, and waits for a later time.
        loop {
            let (pause, _no_captures) =
                self.until_paused(&mut tries, &mut outbound, &clearance).await?;
            if self.switch_over(&mut tries, &mut outbound, &pause).await?.is_break() {
                return Ok(());
            }
        }
    }

    async fn until_paused(
        &self,
        tries: &mut Tries<'_>,
        outbound: &mut Outbound,
        clearance: &Clearance,
    ) -> Result<(FinalPause, OwnedMutexGuard<()>), Failure> {
        let Tries { part, plan, deadline, .. } = *tries;
        let machine = &part.copy.machine;
        let copy = async {
            if tries.count() == 0 {
                shutdown_for_move::shut_down(&**machine, plan).await?;
            }
            let pause = tokio::select! {
                biased;
                pause = self.copy_until_paused(tries, outbound, clearance) => pause?,
                cause = shutdown_for_move::until_roused(&**machine, plan) => return Err(cause.into()),
            };
            shutdown_for_move::check_at_rest(&**machine, plan).await?;
            Ok(pause)
        };
        let pause = tokio::select! {
            biased;
            pause = copy => pause,
            () = machine.gone() => Err(MachineError::Gone.into()),
            () = sleep_until(deadline) => Err(Failure::Deadline),
            never = self.note_a_long_copy(part, plan) => never,
        };
        pause.map_err(|failure| match (failure, clearance.hindrance.lock().take()) {
            (Failure::Deadline | Failure::Transfer(TransferError::Late(_)), Some(hindrance)) => {
                Failure::NoClearance(hindrance)
            }
            (failure, _) => failure,
        })
    }

    async fn begin_copy(&self, part: &Part, plan: &Plan) -> Result<(), Failure> {
        let begin = Order::Begin(plan.attempt.ticket.clone());
        let begin = part.copy.machine.order(&begin, COMMAND_BUDGET);
        tokio::try_join!(biased; begin, part.share_mark(), self.refresh(&part.copy))?;
        part.copy.check_edition(&plan.attempt.guest)?;
        self.check_disks_are_current(&part.copy).await?;
        self.reached(Step::Copying, part).await;
        Ok(())
    }

    /// Returns with the guest held, all of its memory on the destination, and captures shut out.
    ///
    /// Each pass waits for a later time than the one before, and the caller stops it at the deadline.
    async fn copy_until_paused(
        &self,
        tries: &mut Tries<'_>,
        outbound: &mut Outbound,
        clearance: &Clearance,
    ) -> Result<(FinalPause, OwnedMutexGuard<()>), Failure> {
        let part = tries.part;
        if tries.count() == 0 {
            self.begin_copy(part, tries.plan).await?;
        }
        loop {
            let no_captures = self.converge(part, outbound, clearance, tries.next_at()).await?;
            if let Some(pause) = tries.try_once(outbound).await? {
                return Ok((pause, no_captures));
            }
        }
    }

    /// Returns when the final pause may begin, with captures shut out. They are let in again if the
    /// end is no longer near. Each pass keeps them out for twice as long, so they cannot starve it.
    async fn converge(
        &self,
        part: &Part,
        outbound: &mut Outbound,
        clearance: &Clearance,
        not_before: Instant,
    ) -> Result<OwnedMutexGuard<()>, Failure> {
        let mut patience = SHUT_OUT_FOR;
        loop {
            let (no_captures, is_taken) = (Mutex::new(None), Notify::new());
            let take = async {
                if Instant::now() < not_before {
                    sleep_until(not_before).await;
                }
                let guard = self.clear_the_way(part, clearance).await?;
                *no_captures.lock() = Some(guard);
                is_taken.notify_one();
                Ok::<_, Problem>(())
            };
            let let_in = async {
                is_taken.notified().await;
                sleep(patience).await;
                no_captures.lock().take();
                std::future::pending().await
            };
            tokio::select! { biased; ready = outbound.converge(take) => ready??, () = let_in => {} }
            if let Some(guard) =
                no_captures.into_inner().or_else(|| part.copy.capturing.try_shut_out())
            {
                return Ok(guard);
            }
            patience *= 2;
        }
    }

    /// Lets the move have an outcome after a power cut, when neither marks nor the ledger can show
    /// that it was never cleared.
    async fn note_a_long_copy<T>(&self, part: &Part, plan: &Plan) -> T {
        let guest = &plan.attempt.guest;
        let fits = |rate| guest.memory_bytes as f64 <= rate as f64 * BRIEF_COPY.as_secs_f64() / 2.0;
        let is_brief = guest.machine.is_none() && plan.link_bytes_s.is_some_and(fits);
        sleep(if is_brief { BRIEF_COPY } else { LONG_COPY }).await;
        if !part.may_be_cleared.load(SeqCst) && self.disk_lag() < DISK_PATIENCE {
            self.note(|notes| notes.is_uncleared.insert(part.id(), true));
        }
        std::future::pending().await
    }

    /// The note would give a false abort, so one of the two hosts' disks must contradict it. A sick
    /// disk keeps no guest on its host, since the next attempt makes no note there.
    async fn take_back_the_note(&self, part: &Part) -> Result<()> {
        let id = part.id();
        if self.registry.lock().notes.is_uncleared.get(&id).is_none() {
            return Ok(());
        }
        let there = async {
            sleep(DISK_PATIENCE.saturating_sub(self.disk_lag())).await;
            let peer = part.trace.label.peer.as_ref().ok_or(Problem::unsent("it has no peer"))?;
            let to = PeerClient { network: &*self.network, peer, budget: STORED_WITHIN };
            to.note_clearance(id).await
        };
        let stored = select_ok([self.store_clearance(id).boxed(), there.boxed()]).await;
        let detail = "neither host's data folder can note that the move goes on";
        stored.map(drop).map_err(|_| Problem::new(Code::Failed, detail))
    }

    /// Has the disk show that the attempt may be cleared.
    pub(crate) async fn store_clearance(&self, id: AttemptId) -> Result<()> {
        self.note(|notes| notes.is_uncleared.insert(id, false));
        let is_stored =
            self.until(|it| it.stored_notes.is_uncleared.get(&id).filter(|it| !**it).map(drop));
        let late = |_| Problem::unreachable(format!("{} cannot write its notes", self.config.name));
        timeout(STORED_WITHIN, is_stored).await.map_err(late)
    }

    /// Waits for the ledger's clearance, and then for running captures to end.
    async fn clear_the_way(
        &self,
        part: &Part,
        clearance: &Clearance,
    ) -> Result<OwnedMutexGuard<()>> {
        if let Some(disks) = part.trace.disks() {
            disks.leave(part.id(), &part.trace.label.peer).await.map_err(|cause| {
                Problem::new(Code::Failed, format!("cannot rename the VM's local disks: {cause}"))
            })?;
        }
        // Only now can nothing else take the names by which the files will be removed.
        self.check_no_disk_is_replaced(&*part.copy.machine).await?;
        part.may_be_cleared.store(true, SeqCst);
        self.take_back_the_note(part).await?;
        while !clearance.is_given.load(Relaxed) {
            clearance
                .hindrance
                .lock()
                .get_or_insert_with(|| "the controllers had yet to answer".into());
            match self.uplink.call(|to| Box::pin(to.clear(part.attempt().clone()))).await {
                Ok(()) => clearance.is_given.store(true, Relaxed),
                Err(problem) if problem.retryable => {
                    *clearance.hindrance.lock() = Some(problem.detail);
                    sleep(CLEAR_AGAIN_AFTER).await;
                }
                Err(problem) => return Err(problem),
            }
        }
        *clearance.hindrance.lock() = None;
        Ok(part.copy.capturing.shut_out().await)
    }
}
