//! Compares a source that its VM has left with what the destination was given.
//!
//! The part is not finished meanwhile, so the host is not safe to reboot, but the move has its
//! outcome and the link is free. A mark of `left` lets nothing run or save the copy. The label has
//! the result, so the next daemon compares again or goes on to hold the guest.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use stillpoint_api::{Code, Comparison, Problem, Result, Vm};
use stillpoint_handoff::{Mark, Side};
use stillpoint_machine::{Devices, Findings, MachineError};
use stillpoint_protocol::{Attempt, COMMAND_BUDGET, PeerClient};
use tokio::time::{Instant, sleep, timeout};
use tracing::{error, warn};

use super::Part;
use super::speak::keep_asking_until;
use super::trace::Trace;
use crate::Host;

const ASK_FOR_MISSES_EVERY: Duration = Duration::from_millis(500);

/// A busy host reads several times faster. A frozen process keeps its host from rebooting so long.
fn time_to_compare(memory_bytes: u64) -> Duration {
    Duration::from_secs(5).mul_f64(1.0 + memory_bytes as f64 / (1 << 30) as f64)
}

impl Part {
    /// Of a source whose log is the kernel's.
    fn devices(&self) -> Option<&dyn Devices> {
        self.copy.machine.pages().devices().filter(|_| self.side() == Side::Source)
    }
}

impl Trace {
    pub fn comparison(&self) -> Option<Comparison> {
        *self.label.comparison.lock().ok()?
    }

    fn note_comparison(&self, result: Comparison) {
        self.label.comparison.lock().into_iter().for_each(|mut it| *it = Some(result));
        // If that fails, the next daemon compares again, or does not know.
        let _ = self.store_label();
    }

    pub(super) fn give_up_comparison(&self) {
        if self.comparison() == Some(Comparison::Pending) {
            self.note_comparison(Comparison::NotMade);
        }
    }

    pub(super) fn owes_hold(&self) -> bool {
        self.comparison() == Some(Comparison::Differed) && !self.label.has_held_guest.load(SeqCst)
    }
}

impl Host {
    /// Other moves must not rely on a log that this one has found wanting.
    pub(super) async fn watch_log(&self, part: &Part) {
        while part.devices().is_some() {
            sleep(ASK_FOR_MISSES_EVERY).await;
            self.heed_misses(part).await;
        }
        pending().await
    }

    /// For a source that has kept its guest. The next attempt forgets what this one has found.
    pub(super) async fn heed_last_misses(&self, part: &Part) {
        if part.mark() == Mark::Kept {
            let _ = timeout(COMMAND_BUDGET, self.heed_misses(part)).await;
        }
    }

    async fn heed_misses(&self, part: &Part) -> Option<Findings> {
        let findings = part.devices()?.findings().await.ok()?;
        let vm = Vm::shown(&part.copy.machine.shape().machine);
        // The log is known not to cover those.
        if findings.missed > 0 && !vm.is_some_and(|vm| vm.offers_nested_guests()) {
            self.distrust_log(part.id());
        }
        Some(findings)
    }

    /// Returns when the copy may be ended.
    pub(super) async fn compare_after_handoff(&self, part: &Part) {
        let trace = &part.trace;
        let is_due = trace.comparison().is_none_or(|it| it == Comparison::Pending);
        if is_due && part.mark() == Mark::Left && part.devices().is_some() {
            trace.note_comparison(Comparison::Pending);
            let time = time_to_compare(part.copy.machine.shape().memory_bytes);
            let result =
                timeout(time, self.compare(part)).await.unwrap_or(Err(MachineError::Silent));
            trace.note_comparison(result.unwrap_or_else(|cause| {
                let guest = &part.attempt().guest.name;
                warn!(guest, attempt = %part.id(), %cause, "cannot compare a VM that has left");
                Comparison::NotMade
            }));
        }
        self.answer_for_difference(trace).await;
    }

    async fn compare(&self, part: &Part) -> Result<Comparison, MachineError> {
        if self.heed_misses(part).await.is_some_and(|it| it.is_compared) {
            return Ok(Comparison::EqualBeforeHandoff);
        }
        match part.devices().ok_or(MachineError::Gone)?.audit().await? {
            0 => Ok(Comparison::EqualAfterHandoff),
            pages => {
                let guest = &part.attempt().guest.name;
                error!(guest, attempt = %part.id(), pages, "a VM has lost writes in its move");
                Ok(Comparison::Differed)
            }
        }
    }

    /// Returns once the guest has had its hold, or has ended. Until then this host alone may know
    /// that it needs one, so silence ends no wait.
    pub(super) async fn answer_for_difference(&self, trace: &Arc<Trace>) {
        if !trace.owes_hold() {
            return;
        }
        let label = &trace.label;
        let directly = keep_asking_until(|| async {
            let (peer, network) = (label.peer.as_ref()?, &*self.network);
            let to = PeerClient { network, peer, budget: COMMAND_BUDGET };
            to.hold_for_lost_writes(label.attempt.clone()).await.ok()
        });
        let wherever_it_is = keep_asking_until(|| async {
            let held = self.uplink.call(|to| {
                Box::pin(to.hold_for_lost_writes(label.attempt.clone(), label.signed.clone()))
            });
            // The last two are a restarted guest's answers.
            let has_ended = [Code::NotFound, Code::Lost, Code::TooOld, Code::HoldLapsed];
            held.await.err().is_none_or(|it| has_ended.contains(&it.code)).then_some(())
        });
        self.distrust_log(label.attempt.ticket.attempt);
        self.report_in_background(trace.clone());
        tokio::select! { biased; () = directly => {}, () = wherever_it_is => {} }
        label.has_held_guest.store(true, SeqCst);
        // If that fails, the next daemon repeats the request, which does nothing.
        let _ = trace.store_label();
    }

    /// On a destination, for the source of that attempt.
    pub(crate) async fn hold_arrival(
        &self,
        caller: &str,
        attempt: &Attempt,
        deadline: Instant,
    ) -> Result<()> {
        let trace = self.registry.lock().attempts.traces.get(&attempt.ticket.attempt).cloned();
        let came_so = trace.is_some_and(|it| {
            let known = &it.label.attempt;
            (it.label.side, &known.ticket, known.guest.id)
                == (Side::Destination, &attempt.ticket, attempt.guest.id)
        });
        if !came_so || caller != attempt.ticket.from {
            return Err(Problem::new(Code::Forbidden, "the guest did not come from the caller"));
        }
        self.submit(attempt.guest.id, &attempt.hold_for_lost_writes(), deadline).await.map(drop)
    }
}
