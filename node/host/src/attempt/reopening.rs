//! Takes back a seal that has come too late, so that the copy outlasts it.
//!
//! The source's guest goes on at once. The destination forgets its state when it is told, and only
//! then may another final pause begin.

use std::future::pending;
use std::time::Duration;

use stillpoint_handoff::part::Condition;
use stillpoint_machine::MachineError;
use stillpoint_protocol::{COMMAND_BUDGET, Shortfall};
use stillpoint_runstate::{Order, Tenure};
use stillpoint_transfer::{Inbound, Outbound};
use tokio::time::{Instant, sleep_until, timeout};

use super::final_pause::{FinalPause, Tries};
use super::{Failure, Part};
use crate::Host;

/// No guest waits for it, and its host has just been slow.
const FORGETS_WITHIN: Duration = Duration::from_secs(10);

/// A final pause whose guest has gone on from its seal.
pub struct Reopened {
    stopped: Duration,
    pub overrun: Failure,
}

impl Tries<'_> {
    /// Tells the rules when the destination must be ready, as things stand, and what to do otherwise.
    pub fn limit_handoff(&self, pause: &FinalPause) {
        let FinalPause { stopwatch, terms, reopens_until, .. } = pause;
        let reopens_at = stopwatch.time_of(terms.handoff_within(), self.deadline);
        match reopens_until.is_some_and(|until| reopens_at < until) {
            true => self.part.give_by(reopens_at, true),
            false => self.part.give_by(stopwatch.time_of(terms.limit, self.deadline), false),
        }
    }

    /// Waits until the rules want the guest back, and lets it go on. None if that ends the attempt.
    pub async fn reopen_when_late(&self, pause: &FinalPause) -> Option<Reopened> {
        let Self { host, part, .. } = *self;
        let hurry_once_wanted = async {
            pause.stopwatch.until_wanted().await;
            self.limit_handoff(pause);
            pending().await
        };
        tokio::select! { biased; () = part.until_reopening(true) => {}, never = hurry_once_wanted => never }
        let overrun = part.overrun(self.plan.max_blackout);
        let go_on = async {
            part.copy.machine.order(&Order::Reopen(part.id()), COMMAND_BUDGET).await?;
            let stopped = self.end_stop(&pause.stopwatch).await?;
            // With its epoch, so that no earlier answer can show it as sealed.
            let refreshed = timeout(COMMAND_BUDGET, host.refresh(&part.copy)).await;
            refreshed.or(Err(MachineError::Silent))??;
            Ok::<_, Failure>(stopped)
        };
        let Ok(stopped) = go_on.await else {
            _ = part.trace.shortfall.set(Shortfall::Overrun);
            part.fail(overrun);
            return None;
        };
        part.note_reopened();
        Some(Reopened { stopped, overrun })
    }

    /// Returns when a guest that has gone on from its seal can have no other.
    pub async fn until_none_is_left(&self, pause: &FinalPause) {
        let is_gone = |part: &Part| (part.condition() == Condition::Gone).then_some(());
        tokio::select! {
            biased;
            () = self.part.until(is_gone) => {}
            () = sleep_until(pause.reopens_until.unwrap_or_else(Instant::now)) => {}
        }
    }

    /// Returns when another final pause may follow. The destination `has_state` if it has said ready.
    pub async fn go_on_copying(
        &mut self,
        outbound: &mut Outbound,
        pause: &FinalPause,
        Reopened { stopped, overrun }: Reopened,
        has_state: bool,
    ) -> Result<(), Failure> {
        // A handoff that is always as slow is a cost of every try.
        let took = pause.stopwatch.stopped();
        if has_state && let Err(cause) = outbound.reopen().await {
            tracing::info!(attempt = %self.part.id(), %cause, "cannot go on from a late seal");
            return Err(overrun);
        }
        self.note(outbound, stopped, took, pause.terms, overrun)
    }
}

impl Host {
    /// Has a ready destination's process forget its state, as its source has asked.
    pub(super) async fn forget_state(&self, part: &Part, inbound: &Inbound) -> Result<(), Failure> {
        part.hear_of_reopening();
        part.until_reopening(true).await;
        let machine = &part.copy.machine;
        machine.order(&Order::Reopen(part.id()), FORGETS_WITHIN).await?;
        self.set_tenure(&part.copy, Tenure::Incoming(part.attempt().ticket.clone()));
        let lost = machine.pages().reopen().await?;
        part.note_reopened();
        inbound.reopened(lost);
        Ok(())
    }
}
