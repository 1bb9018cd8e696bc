//! Tries final pauses until one has time left for the handoff. The copy outlasts those that do not.

use std::pin::pin;
use std::time::Duration;

use parking_lot::Mutex;
use stillpoint_api::Vm;
use stillpoint_machine::MachineError;
use stillpoint_protocol::{COMMAND_BUDGET, Plan};
use stillpoint_runstate::{Answer, Epoch, HoldKind, Order, Refusal};
use stillpoint_transfer::{Comparing, Miss, Outbound, Pauses, Terms, TransferError};
use tokio::time::{Instant, timeout};

use super::blackout::Blackout;
use super::rest::Stopwatch;
use super::{Failure, Part, Step};
use crate::Host;

/// A copy's rate falls below this only for want of pages to send.
const IDLE_BYTES_S: u64 = 64 << 10;

/// The source's hold on a guest that is about to move.
pub struct FinalPause {
    pub hold: Epoch,
    pub stopwatch: Stopwatch,
    pub terms: Terms,
    /// If the copy can outlast a seal that comes too late.
    pub reopens_until: Option<Instant>,
}

/// One attempt's tries.
pub struct Tries<'a> {
    pub host: &'a Host,
    pub part: &'a Part,
    pub plan: &'a Plan,
    pub deadline: Instant,
    policy: Pauses,
    comparing: Mutex<Comparing>,
    /// The policy's times count from here.
    born: Instant,
}

impl<'a> Tries<'a> {
    pub fn new(host: &'a Host, part: &'a Part, plan: &'a Plan, deadline: Instant) -> Self {
        let (policy, comparing) = Default::default();
        Self { host, part, plan, deadline, policy, comparing, born: Instant::now() }
    }

    pub fn next_at(&self) -> Instant {
        self.born + self.policy.next_at()
    }

    pub fn count(&self) -> u32 {
        self.part.trace.progress.lock().final_pauses
    }

    /// Returns with the guest held and all of its memory on the destination, or else with it running.
    pub async fn try_once(
        &mut self,
        outbound: &mut Outbound,
    ) -> Result<Option<FinalPause>, Failure> {
        let (part, stopwatch) = (self.part, Stopwatch::start(&self.part.copy).await);
        let terms = self.begin(outbound, &stopwatch);
        outbound.compare_all_if(|expected| self.compares(expected, terms, &stopwatch));
        let may_reopen = !terms.is_last && outbound.can_reopen();
        let reopens_until = may_reopen.then(|| outbound.pause_by());
        let Some(hold) = self.hold(&stopwatch, terms.patience(), terms.is_last).await? else {
            return self.miss_the_stop(outbound, &stopwatch, terms).await.map(|()| None);
        };
        let (answer, took, overrun, stopped);
        {
            let mut last_pages = pin!(async {
                self.host.reached(Step::FinalPause, part).await;
                let answer = send_last_pages(part, outbound).await?;
                let took = stopwatch.began.elapsed();
                self.comparing.lock().note_try(outbound.compared_in(), took.saturating_sub(answer));
                Ok::<_, Failure>((answer, took, outbound.round_trip()))
            });
            // A lapse is known beforehand, so its guest need not wait at all.
            let lapse = stopwatch.lapse_after(terms.patience()).filter(|_| !terms.is_last);
            let by = lapse.map_or(self.deadline, |at| at.min(self.deadline));
            let landed = stopwatch.within(terms.patience(), by, &mut last_pages).await;
            let landed = landed.transpose()?;
            if let Some((answer, _, round_trip)) = landed {
                part.lap();
                if stopwatch.is_at_rest() || terms.may_seal(stopwatch.stopped(), answer, round_trip)
                {
                    let stopwatch = stopwatch.clone();
                    return Ok(Some(FinalPause { hold, stopwatch, terms, reopens_until }));
                }
            }
            overrun = part.overrun(self.plan.max_blackout);
            if terms.is_last {
                return Err(overrun);
            }
            let lift = async {
                release(part, hold).await?;
                self.end_stop(&stopwatch).await
            };
            // They are now just one more round.
            let land =
                async { if let Some(landed) = landed { Ok(landed) } else { last_pages.await } };
            (stopped, (answer, took, _)) = tokio::try_join!(biased; lift, land)?;
        }
        self.note(outbound, stopped, took.saturating_sub(answer), terms, overrun).map(|()| None)
    }

    fn compares(&self, expected: Duration, terms: Terms, stopwatch: &Stopwatch) -> bool {
        let steps = self.host.config.steps.as_ref();
        let expected = steps.and_then(|it| it.time_to_compare()).unwrap_or(expected);
        let rest = stopwatch.time_of(Duration::ZERO, self.deadline) - stopwatch.began;
        // Both hosts then sum all memory anyway.
        !Vm::shown(&self.part.copy.machine.shape().machine).is_some_and(|vm| vm.compare_memory)
            && self.comparing.lock().is_due(expected, terms, rest)
    }

    /// For a guest that has just been let go on. Returns for how long it could not run.
    pub async fn end_stop(&self, stopwatch: &Stopwatch) -> Result<Duration, Failure> {
        timeout(COMMAND_BUDGET, self.part.until_started())
            .await
            .or(Err(MachineError::Silent))??;
        let stopped = stopwatch.stopped();
        self.part.end_lifted_pause(true).await;
        Ok(stopped)
    }

    /// Counts a try, whose guest is about to be held.
    fn begin(&self, outbound: &Outbound, stopwatch: &Stopwatch) -> Terms {
        let Self { part, plan, .. } = self;
        part.trace.note_overrun(true);
        part.trace.progress.lock().final_pauses += 1;
        part.blackout.lock().get_or_insert_with(|| {
            Blackout::begin(plan.max_blackout, stopwatch.clone(), &mut part.trace.progress.lock())
        });
        let pause_by = outbound.pause_by().saturating_duration_since(self.born);
        self.policy.terms(outbound.longest_pause(), self.born.elapsed(), pause_by)
    }

    /// None if the guest was too slow to stop, and may be tried again.
    async fn hold(
        &self,
        stopwatch: &Stopwatch,
        patience: Duration,
        is_last: bool,
    ) -> Result<Option<Epoch>, Failure> {
        let (part, order) = (self.part, Order::HoldForMigration(self.part.id()));
        let budget = if stopwatch.is_at_rest() { COMMAND_BUDGET } else { patience };
        match part.copy.machine.order(&order, budget.min(COMMAND_BUDGET)).await {
            Ok(Answer::Held { epoch, .. }) => {
                part.lap();
                part.trace.progress.lock().phase = stillpoint_api::Phase::FinalPause;
                Ok(Some(epoch))
            }
            Ok(_) => Err(MachineError::Failed("the guest took no hold".into()).into()),
            Err(MachineError::Refused(Refusal::VcpuUnresponsive) | MachineError::Silent)
                if !is_last =>
            {
                Ok(None)
            }
            Err(
                late @ (MachineError::Refused(Refusal::VcpuUnresponsive) | MachineError::Silent),
            ) if budget < COMMAND_BUDGET => {
                Err(Failure::Overrun(self.plan.max_blackout, late.to_string()))
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Ends a try that has sent nothing, even one whose hold was never answered.
    async fn miss_the_stop(
        &mut self,
        outbound: &Outbound,
        stopwatch: &Stopwatch,
        terms: Terms,
    ) -> Result<(), Failure> {
        let (part, overrun) = (self.part, self.part.overrun(self.plan.max_blackout));
        let status = timeout(COMMAND_BUDGET, part.copy.machine.status()).await;
        let status = status.or(Err(MachineError::Silent))??;
        if let Some(hold) = status.state.hold_of(HoldKind::Migration) {
            release(part, hold.epoch).await?;
        }
        let stopped = stopwatch.stopped();
        // A stop that was refused may have halted the vCPUs all the same.
        part.end_lifted_pause(status.stalled_for.is_none()).await;
        self.note(outbound, stopped, terms.limit, terms, overrun)
    }

    /// Fails with `overrun` if there is no time for another try.
    pub fn note(
        &mut self,
        outbound: &Outbound,
        stopped: Duration,
        own: Duration,
        terms: Terms,
        overrun: Failure,
    ) -> Result<(), Failure> {
        let miss = Miss { stopped, own, quickest_answer: outbound.answers().quickest };
        self.policy.note(miss, terms.limit, self.born.elapsed());
        self.comparing.lock().note_miss(terms.limit);
        tracing::debug!(attempt = %self.part.id(), ?miss, "a final pause was lifted");
        if self.next_at() < outbound.pause_by() { Ok(()) } else { Err(overrun) }
    }
}

/// Returns how long the destination took to answer, which the handoff is likely to take again.
async fn send_last_pages(part: &Part, outbound: &mut Outbound) -> Result<Duration, TransferError> {
    let (began, before) = (Instant::now(), part.trace.progress.lock().clone());
    outbound.send_last_pages().await?;
    let bytes = part.trace.progress.lock().sent_bytes.saturating_sub(before.sent_bytes);
    let on_the_wire = bytes as f64 / before.rate_bytes_s.max(IDLE_BYTES_S) as f64;
    // The first includes the reading of the dirty log, and the second a wait behind other pages.
    let unaccounted = began.elapsed().saturating_sub(Duration::from_secs_f64(on_the_wire));
    Ok(unaccounted.min(outbound.answers().slowest))
}

async fn release(part: &Part, hold: Epoch) -> Result<(), MachineError> {
    match part.copy.machine.order(&Order::Release(hold), COMMAND_BUDGET).await {
        Ok(_) | Err(MachineError::Refused(Refusal::HoldLapsed(_) | Refusal::StaleEpoch(_))) => {
            Ok(())
        }
        Err(error) => Err(error),
    }
}
