//! The source's part, from the first page until the destination runs.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use stillpoint_api::{Code, Phase, Problem, Result, checksum_text};
use stillpoint_handoff::host::is_party;
use stillpoint_handoff::{Ruling, Side};
use stillpoint_machine::MachineError;
use stillpoint_runstate::{Order, Refusal, Tenure};
use stillpoint_transfer::Outbound;
use stillpoint_wire::{COMMAND_BUDGET, Peer, Plan, spawn};
use tokio::sync::OwnedMutexGuard;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::final_pause::{self, FinalPause};
use super::{Failure, Part, Step};
use crate::Host;

/// How lately the ledger must have answered for the final pause to be taken.
const A_MOMENT: Duration = Duration::from_millis(250);
const PROBE_AGAIN_AFTER: Duration = Duration::from_millis(50);
/// How many final pauses may be too slow before the attempt is given up.
const FINAL_PAUSE_TRIES: u32 = 4;
/// The share of the blackout limit after which a final pause is lifted, unless it is the last. A
/// guest that is sealed later would likely overrun when nothing can be tried again.
const SEAL_WITHIN: f64 = 0.75;

impl Host {
    pub(crate) fn start_sending(&self, plan: Plan, destination: Peer) -> Result<()> {
        let (guest, id) = (plan.attempt.guest.id, plan.attempt.ticket.attempt);
        let part = self.update(|registry| {
            if registry.parts.contains_key(&id)
                || registry.reports.get(&(id, Side::Source)).is_some()
            {
                return Ok(None);
            }
            let owner = registry.addressee(guest).filter(|copy| {
                copy.state().is_some_and(|state| {
                    state.tenure.has_right() && is_party(Side::Source, &plan.attempt.ticket, &state)
                })
            });
            let owner = owner.ok_or_else(|| {
                Problem::new(
                    Code::NotHere,
                    format!("{} does not run the copy that the attempt names", self.config.name),
                )
            })?;
            // Two copies would each take pages out of the other's dirty log.
            if registry
                .parts
                .values()
                .any(|part| part.side == Side::Source && Arc::ptr_eq(&part.copy, owner))
            {
                return Err(Problem::new(
                    Code::AlreadyMigrating,
                    "the source has not finished an earlier attempt",
                ));
            }
            let part = Part::new(plan.attempt.clone(), Side::Source, owner, None);
            registry.parts.insert(id, part.clone());
            Ok::<_, Problem>(Some(part))
        })?;
        if let Some(part) = part {
            spawn(self.shared().play_source(part, plan, destination));
        }
        Ok(())
    }

    async fn play_source(self: Arc<Self>, part: Arc<Part>, plan: Plan, destination: Peer) {
        let failure = tokio::select! {
            biased;
            moved = self.send_guest(&part, &plan, destination) => moved.err(),
            failure = self.stopped(&part) => Some(failure),
        };
        self.conclude(&part, failure).await;
    }

    async fn send_guest(&self, part: &Part, plan: &Plan, destination: Peer) -> Result<(), Failure> {
        let deadline = Instant::now() + plan.time_left;
        let machine = &part.copy.machine;
        let mut outbound = Outbound::new(
            self.config.link.clone(),
            self.network.clone(),
            machine.clone(),
            destination,
            plan,
            deadline,
            part.progress.clone(),
        );
        let awaits_ledger = AtomicBool::new(false);
        let pause = tokio::select! {
            biased;
            pause = self.copy_until_paused(part, plan, &mut outbound, &awaits_ledger) => pause,
            () = machine.gone() => Err(MachineError::Gone.into()),
            () = sleep_until(deadline) => Err(Failure::Deadline),
        };
        let pause = pause.map_err(|failure| match failure {
            Failure::Deadline | Failure::Transfer(_) if awaits_ledger.load(Relaxed) => {
                Failure::NoLedger
            }
            failure => failure,
        })?;

        let limit = deadline.min(pause.began + plan.max_blackout);
        let switched = timeout_at(limit, self.switch_over(part, &mut outbound, pause)).await;
        switched.map_err(|_| Failure::Overrun(plan.max_blackout))??;
        self.send_callers_on(part);
        Ok(())
    }

    /// Returns with the guest held, and all of its memory on the destination.
    ///
    /// Ends because each turn uses one of the tries or follows a fresh answer from the ledger, and
    /// the caller stops it at the deadline.
    async fn copy_until_paused(
        &self,
        part: &Part,
        plan: &Plan,
        outbound: &mut Outbound,
        awaits_ledger: &AtomicBool,
    ) -> Result<FinalPause, Failure> {
        let machine = &part.copy.machine;
        machine.order(&Order::Begin(plan.attempt.ticket.clone()), COMMAND_BUDGET).await?;
        self.refresh(&part.copy).await?;
        self.reached(Step::Copying, part).await;
        let mut tries_left = FINAL_PAUSE_TRIES;
        loop {
            let (answered, no_captures) =
                outbound.converge(self.clear_the_way(part, awaits_ledger)).await?;
            if answered.elapsed() > A_MOMENT {
                continue;
            }
            tries_left -= 1;
            let is_last = tries_left == 0;
            let limit = plan.max_blackout.mul_f64(if is_last { 1.0 } else { SEAL_WITHIN });
            let mut pause = match FinalPause::take(part, limit, no_captures).await {
                Err(MachineError::Refused(Refusal::VcpuUnresponsive) | MachineError::Silent)
                    if !is_last =>
                {
                    final_pause::lift(part).await?;
                    continue;
                }
                pause => pause?,
            };
            let mut last_pages = pin!(async {
                self.reached(Step::FinalPause, part).await;
                let (sent, answers) = tokio::join!(biased; outbound.send_last_pages(), self.ledger_still_answers(part));
                sent.map(|()| answers)
            });
            let in_time =
                timeout_at(pause.began + limit, &mut last_pages).await.ok().transpose()?;
            if in_time == Some(true) {
                pause.lap();
                return Ok(pause);
            }
            drop(pause);
            if is_last {
                return Err(Failure::Overrun(plan.max_blackout));
            }
            final_pause::lift(part).await?;
            if in_time.is_none() {
                // They are now just one more round.
                last_pages.await?;
            }
        }
    }

    /// A lone controller has no stand-in, so a guest that was sealed just after its death would stay
    /// stopped until it is back. It is therefore asked once more, while the last pages travel.
    async fn ledger_still_answers(&self, part: &Part) -> bool {
        !self.uplink.has_lone_controller()
            || matches!(self.probe(part).await, Ok(Ruling::Undecided))
    }

    async fn probe(&self, part: &Part) -> Result<Ruling> {
        self.uplink.call(|to| Box::pin(to.probe(part.attempt.clone()))).await
    }

    /// Waits for running captures to end and for the ledger to answer. Returns when it did.
    async fn clear_the_way(
        &self,
        part: &Part,
        awaits_ledger: &AtomicBool,
    ) -> (Instant, OwnedMutexGuard<()>) {
        loop {
            let no_captures = part.copy.capturing.clone().lock_owned().await;
            let probe = self.probe(part).await;
            awaits_ledger.store(probe.is_err(), Relaxed);
            match probe {
                Ok(Ruling::Undecided) => return (Instant::now(), no_captures),
                Ok(ruling) => self.tell(part, ruling, true),
                Err(_) => {}
            }
            // Snapshots go on while the ledger is away.
            drop(no_captures);
            sleep(PROBE_AGAIN_AFTER).await;
        }
    }

    async fn switch_over(
        &self,
        part: &Part,
        outbound: &mut Outbound,
        mut pause: FinalPause,
    ) -> Result<(), Failure> {
        let changing = part.copy.changing_tenure.lock().await;
        if !part.copy.has_right() {
            return Err(MachineError::from(Refusal::Ended).into());
        }
        let saved = part.copy.machine.seal(part.id(), pause.hold, outbound.cursor()).await?;
        self.set_tenure(&part.copy, Tenure::Sealed(part.attempt.ticket.clone()));
        drop(changing);
        pause.lap();
        {
            let mut progress = part.progress.lock();
            progress.phase = Phase::SwitchingOver;
            progress.source_checksum = Some(checksum_text(saved.checksum));
        }
        self.reached(Step::Sealed, part).await;
        Ok(outbound.hand_over(&saved).await?)
    }
}
