//! The source's pages, from the first until the destination has been told to go.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{
    AtomicBool,
    Ordering::{Relaxed, SeqCst},
};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::select_ok;
use parking_lot::Mutex;
use stillpoint_api::{Code, Phase, Problem, Result, checksum_text};
use stillpoint_handoff::{AttemptId, Mark, Side};
use stillpoint_machine::MachineError;
use stillpoint_protocol::{COMMAND_BUDGET, Mandate, Peer, PeerClient, Plan, Shortfall, spawn};
use stillpoint_runstate::{Answer, Epoch, HoldKind, Order, Refusal, Tenure};
use stillpoint_transfer::{Outbound, TransferError};
use tokio::sync::{Notify, OwnedMutexGuard};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::blackout::Blackout;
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
/// How many final pauses may be too slow before the attempt is given up.
const FINAL_PAUSE_TRIES: u32 = 4;
/// The share of the blackout limit after which a final pause is lifted, unless it is the last. A
/// guest that is sealed later would likely overrun when nothing can be tried again.
const SEAL_WITHIN: f64 = 0.75;
/// A copy's rate falls below this only for want of pages to send.
const IDLE_BYTES_S: u64 = 64 << 10;
/// Longer than it usually takes from the clearance to the final pause.
const SHUT_OUT_FOR: Duration = Duration::from_secs(1);
/// How much longer than a round trip the answer to go may take, and still end this copy.
const FRESH_FOR: Duration = Duration::from_millis(200);

/// The source's hold on a guest that is about to move. Dropping it lets captures queue again.
struct FinalPause {
    hold: Epoch,
    began: Instant,
    _no_captures: OwnedMutexGuard<()>,
}

/// How the ledger's clearance stands.
#[derive(Default)]
struct Clearance {
    is_given: AtomicBool,
    /// While it is awaited: what holds it up.
    hindrance: Mutex<Option<String>>,
}

impl Failure {
    fn shortfall(&self) -> Option<Shortfall> {
        use TransferError::{Blackout, Deadline, MinProgress, Outrun, TooFar};
        Some(match self {
            Self::Transfer(
                Blackout { blackout: needed, .. }
                | MinProgress { blackout: needed, .. }
                | Outrun { needed, .. },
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
        );
        let clearance = Clearance::default();
        let copy = async {
            shutdown_for_move::shut_down(&**machine, plan).await?;
            let pause = tokio::select! {
                biased;
                pause = self.copy_until_paused(part, plan, &mut outbound, &clearance) => pause?,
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
        let pause =
            pause.map_err(|failure| match (failure, clearance.hindrance.lock().take()) {
                (
                    Failure::Deadline | Failure::Transfer(TransferError::Late(_)),
                    Some(hindrance),
                ) => Failure::NoClearance(hindrance),
                (failure, _) => failure,
            })?;
        let limit = deadline.min(pause.began + outbound.longest_pause());
        self.switch_over(part, &mut outbound, pause, limit).await
    }

    /// Returns with the guest held, and all of its memory on the destination.
    ///
    /// Ends because each turn uses one of the tries, and the caller stops it at the deadline.
    async fn copy_until_paused(
        &self,
        part: &Part,
        plan: &Plan,
        outbound: &mut Outbound,
        clearance: &Clearance,
    ) -> Result<FinalPause, Failure> {
        let begin = Order::Begin(plan.attempt.ticket.clone());
        let begin = part.copy.machine.order(&begin, COMMAND_BUDGET);
        tokio::try_join!(biased; begin, part.share_mark(), self.refresh(&part.copy))?;
        part.copy.check_edition(&plan.attempt.guest)?;
        self.check_disks_are_current(&part.copy).await?;
        self.reached(Step::Copying, part).await;
        let mut tries_left = FINAL_PAUSE_TRIES;
        loop {
            let no_captures = match self.converge(part, outbound, clearance).await {
                // A VM's stream may not survive a pause that was lifted.
                Err(Failure::Transfer(TransferError::Machine(MachineError::RanOn(_))))
                    if tries_left < FINAL_PAUSE_TRIES =>
                {
                    let advice = "the VM had to run on before its last pages had crossed; raise \
                                  max_blackout, or lower its min_progress";
                    return Err(Failure::Overrun(plan.max_blackout, advice.into()));
                }
                converged => converged?,
            };
            part.trace.note_overrun(true);
            tries_left -= 1;
            let is_last = tries_left == 0;
            // A machine's own stream cannot go on once it has been told to end.
            let is_final = is_last || part.copy.machine.streaming().is_ok();
            let longest = outbound.longest_pause();
            let limit = longest.mul_f64(if is_final { 1.0 } else { SEAL_WITHIN });
            let began = Instant::now() - outbound.stalled_for();
            part.blackout.lock().get_or_insert_with(|| {
                let new =
                    Blackout::begin(plan.max_blackout, began, &mut part.trace.progress.lock());
                if outbound.is_off() { new.while_off(longest) } else { new }
            });
            let pause = match take_final_pause(part, began, limit, no_captures).await {
                Err(MachineError::Refused(Refusal::VcpuUnresponsive) | MachineError::Silent)
                    if !is_last =>
                {
                    lift_final_pause(part).await?;
                    continue;
                }
                Err(
                    late
                    @ (MachineError::Refused(Refusal::VcpuUnresponsive) | MachineError::Silent),
                ) if limit < COMMAND_BUDGET => {
                    return Err(Failure::Overrun(plan.max_blackout, late.to_string()));
                }
                pause => pause?,
            };
            let left = longest.mul_f64(SEAL_WITHIN).saturating_sub(began.elapsed());
            if !is_last && outbound.would_overrun(left).await? {
                drop(pause);
                lift_final_pause(part).await?;
                continue;
            }
            let mut last_pages = pin!(async {
                self.reached(Step::FinalPause, part).await;
                send_last_pages(part, outbound).await
            });
            if let Ok(sent) = timeout_at(pause.began + limit, &mut last_pages).await {
                part.lap();
                // The handoff is one more round trip, and cannot be tried again.
                if pause.began.elapsed() + sent? <= longest || is_final {
                    return Ok(pause);
                }
                drop(pause);
                lift_final_pause(part).await?;
                continue;
            }
            drop(pause);
            if is_final {
                return Err(part.overrun(plan.max_blackout));
            }
            lift_final_pause(part).await?;
            // They are now just one more round.
            last_pages.await?;
        }
    }

    /// Returns when the final pause may begin, with captures shut out. They are let in again if the
    /// end is no longer near. Each pass keeps them out for twice as long, so they cannot starve it.
    async fn converge(
        &self,
        part: &Part,
        outbound: &mut Outbound,
        clearance: &Clearance,
    ) -> Result<OwnedMutexGuard<()>, Failure> {
        let mut patience = SHUT_OUT_FOR;
        loop {
            let (no_captures, is_taken) = (Mutex::new(None), Notify::new());
            let take = async {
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

    /// Goes on if the guest's process dies meanwhile, since the destination can then still have it.
    async fn switch_over(
        &self,
        part: &Part,
        outbound: &mut Outbound,
        pause: FinalPause,
        limit: Instant,
    ) -> Result<(), Failure> {
        let seal = async {
            let _sealing = part.copy.sealing.lock().await;
            let saved = part.copy.machine.seal(part.id(), pause.hold, outbound.cursor()).await?;
            self.set_tenure(&part.copy, Tenure::Sealed(part.attempt().ticket.clone()));
            part.look_for_start().await;
            Ok::<_, MachineError>(saved)
        };
        let overrun = |_| part.overrun(limit - pause.began);
        let saved = timeout_at(limit, seal).await.map_err(overrun)??;
        part.lap();
        part.give_by(limit);
        {
            let mut progress = part.trace.progress.lock();
            progress.phase = Phase::SwitchingOver;
            progress.source_checksum = Some(checksum_text(saved.checksum));
        }
        self.reached(Step::Sealed, part).await;
        let has_no_use_for_it =
            |part: &Part| part.peer().is_some_and(|word| word.finished || word.mark != Mark::Open);
        let until_needless = async {
            part.until(|part| part.is_called_off().then_some(())).await;
            self.ask_peer_until(part, has_no_use_for_it).await;
        };
        tokio::select! {
            biased;
            ready = outbound.hand_over(&saved, |cause| part.fail(cause.into())) => ready?,
            () = until_needless => return Ok(()),
        }
        part.trace.progress.lock().destination_checksum = Some(checksum_text(saved.checksum));
        part.hear(Mark::Ready.into(), None);

        let word = self.statement(&part.trace).word;
        if word.mark != Mark::Given && !word.died_stopped() {
            return Ok(());
        }
        self.reached(Step::Given, part).await;
        let go = async {
            let fresh_until = Instant::now() + FRESH_FOR + outbound.round_trip();
            let answer = outbound.go(word).await?;
            // One that a cut has held up may have outlived the guest. The destination is asked anew.
            if answer.mark != Mark::Ran || Instant::now() <= fresh_until {
                part.hear(answer, None);
            }
            Ok::<_, Failure>(())
        };
        let ask = async {
            self.ask_peer_in_doubt(part).await;
            std::future::pending().await
        };
        tokio::select! { biased; gone = go => gone, never = ask => never }
    }
}

/// Returns the time that their bytes do not account for.
async fn send_last_pages(part: &Part, outbound: &mut Outbound) -> Result<Duration, TransferError> {
    let (began, before) = (Instant::now(), part.trace.progress.lock().clone());
    outbound.send_last_pages().await?;
    let bytes = part.trace.progress.lock().sent_bytes.saturating_sub(before.sent_bytes);
    let on_the_wire = bytes as f64 / before.rate_bytes_s.max(IDLE_BYTES_S) as f64;
    Ok(began.elapsed().saturating_sub(Duration::from_secs_f64(on_the_wire)))
}

async fn take_final_pause(
    part: &Part,
    began: Instant,
    limit: Duration,
    no_captures: OwnedMutexGuard<()>,
) -> Result<FinalPause, MachineError> {
    let order = Order::HoldForMigration(part.id());
    let answer = part.copy.machine.order(&order, limit.min(COMMAND_BUDGET)).await?;
    let Answer::Held { epoch: hold, .. } = answer else {
        return Err(MachineError::Failed("the guest took no hold".into()));
    };
    part.lap();
    part.trace.progress.lock().phase = Phase::FinalPause;
    Ok(FinalPause { hold, began, _no_captures: no_captures })
}

/// Ends a final pause that has not been sealed, even one whose answer never came. The copy goes on.
async fn lift_final_pause(part: &Part) -> Result<(), MachineError> {
    let machine = &part.copy.machine;
    let status =
        timeout(COMMAND_BUDGET, machine.status()).await.or(Err(MachineError::Silent))??;
    if let Some(hold) = status.state.hold_of(HoldKind::Migration) {
        match machine.order(&Order::Release(hold.epoch), COMMAND_BUDGET).await {
            Ok(_) | Err(MachineError::Refused(Refusal::HoldLapsed(_) | Refusal::StaleEpoch(_))) => {
            }
            Err(error) => return Err(error),
        }
    }
    // A stop that was refused may have halted the vCPUs all the same.
    if status.stalled_for.is_none() {
        part.end_blackout_here().await;
    }
    part.trace.progress.lock().phase = Phase::Copying;
    Ok(())
}
